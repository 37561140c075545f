# Killed commands of a rotation could not be repeated

This file also covers `killed_init_cannot_be_repeated`. Model-run tests of rotations and of the operator's tools found these.

| Killed command | How it showed | Fix |
|---|---|---|
| `rotation drain --wait` | The repetition dialled with the old manifest, and the node stayed cut off. | It installs the decided manifest, also if that appears while it drains. After a complete rotation it pauses nothing. |
| `rotation switch`, after the installation | "none is in progress" | It succeeds if the exchange directory's roster is installed, and finishes the erasure. |
| `rotation switch`, during the installation | The paused voter exited. | That voter finishes the installation. |
| `rotation abort`, on a replacement | "no keys.bin here" | It needs no key file once the keys are moved. |
| `setup init` | "the key file exists" | It resumes with keys that are bound to no roster. |

**Cause.** Each command assumed the state before its own last writes.

**Cost.** None.

**Tests.** `regressions/cases/rotation/repeated_drain_fails.py`, `regressions/cases/operator/killed_init_cannot_be_repeated.py`,
`paused_voter_finishes_the_installation_of_a_killed_switch` and `withheld_signature_cannot_split_the_devices_between_the_rosters`.
