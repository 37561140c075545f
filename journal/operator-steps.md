# Fewer steps for the operator

## Problem

A trial of the documentation took about 80 commands for the set-up, and 36 to replace one device, without the 11 new backups.
A proposal file had to visit the consoles one after the other.

The counts are of the documented commands for 3-of-5 with two witnesses, a node, two watchtowers and an operator, installed from packages.
They leave out the checks before a deposit, and copying files.

| Task | Before | After |
|---|---|---|
| set-up, for each of the ten services | 7: install, `useradd`, `enroll`, `backup`, `install -d`, `systemd-creds`, `systemctl` | 3: install, `enroll`, `install-service` |
| set-up, with the operator, the relay and the roster | 75; 85 without packages | 34 |
| replacement, on a voter that continues | 5: `init`, `show`, `keygen`, `switch`, `backup` | 1 |
| replacement, on the new device, without its installation | 6, with the start as one | 2 |
| replacement, with a standby, the relay and the backups | 47 | 14 |

Neither column counts the command that opens a shell as the participant's user. A host with two participants runs both sets.

## Approvals

`submit` merges the signatures of copies whose act and expiry are equal. The acts of `pay`, `channel open`, `wallet withdraw` and the gateway take one file,
so `approval merge` writes one; five options that each take a list would have changed the gateway's interface too. An existing output counts as a copy, so nothing else is overwritten.

## Rotation

`rotation run` calls the existing steps, and keeps no state of its own: the voter's files already tell whether it has confirmed a roster, is sealed, or has switched.

| Question | Decision |
|---|---|
| Can the wait for `The next keys are ready` go? | It stays, as a second question on each voter. A voter now shows a fingerprint only for a roster with its own key, which seems to imply it. But it is the only check that survives an operator who skips one console, and `node.drain` is not authenticated, so the node's console cannot enforce it. |
| Who builds the roster? | The active node. If every voter did, their `parent.bin` could differ in its signatures, which a relay reports as a conflict. |
| Which host drains? | The one with `--drain`. A stopped standby looks like a stopped active node, and its drain would fence the active one. |
| What does a replacement run? | `setup enroll --replace`, because it needs all of that command's options. |
| Where does the backup go? | To a required `--backup`. A default name would leave a copy of the keys that nobody knows to destroy. The path is checked before the first public file, and a repeated command accepts a backup of the same keys. |
| `--carriers`, `--abandon`, scripts | They keep the separate commands, which mix with `run`. |

## The service

| Option | Verdict |
|---|---|
| The package creates the user. | It knows no watchtower's name, and an archive has no script. |
| `enroll` also installs the service. | A standby and an offline host never enroll, and `config.toml` often needs an edit before the first start. |
| `DynamicUser` | The consoles' commands need a lasting user. |
| `install-service` calls `systemd-sysusers`, `chown`, `systemd-creds` and `systemctl`. | Chosen. It opens the key file first, so a mistyped passphrase never becomes a credential. |

The price is that `enroll` runs as root while it reads the relay's files. Creating the user first, and enrolling as that user, still works.
An operator who has enrolled as root will also rotate as root, and the voter could then not read its new key file during the pause.
So the rotation's commands, `enroll`, `approve` and `setup passphrase` refuse root in another user's directory.

## Checked, and wrong guesses

`operator_pages` runs the three pages' commands with eleven participants, encrypted keys and mocks of the four programs.
With systemd 252 and a scratch root, the real `systemd-sysusers`, `systemd-creds` and `systemctl enable` worked, the credential decrypted,
and `systemd-analyze verify` accepted the voter's and the watchtower's units. Nothing has run under systemd.

- `systemctl --root=DIR enable --now` was assumed to start nothing. It tries to reach the running system's manager, so the hidden `--root` omits `--now`.
- The set-up page checked the result with `status --dir operator`, which cannot see the phone, because that dials out. It now uses the node's directory.
