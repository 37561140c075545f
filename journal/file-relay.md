# Set-up over the network

Setting up ten hosts took 72 commands and 123 file copies. It now takes 13 commands up to the installed
manifests, at most 2 on a host, and no copy: a relay, the roster, and `setup enroll` for 11 participants.
Backups add one command for each participant.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Hosts dial each other | Each needs all addresses before a roster exists, and two phones cannot reach each other. |
| The voters' TLS transport | It pins keys, and none is known yet. Unpinned TLS would stop only passive readers of public files. Its frames end at 16 MiB, and a seal has 2.2 KB for each slot. |
| A password or token for the relay | It keeps strangers from reading or disrupting a run, but it is a second value to type on each host, and protects no key. |
| Typed messages for each round | Set-up and rotation would each have two implementations, and a mixed run would need a converter. |
| Synchronize the exchange directory | The rounds are unchanged, resumption and mixed runs need no code, and a rotation needs one wrapper. |

## Decisions

**The relay does not build the roster.** The first design saved a command that way. But a relay could
then add its own watchtower key or raise a limit, and all consoles would show one fingerprint. For the
same reason `setup roster --relay` takes a list of names, and not every identity file that arrives.

**Each host checks its own entry.** Equal fingerprints were assumed to suffice. They do not for a
coordinator: `setup join` accepts a manifest without its key, because a replaced node needs that. So
whoever carried the files could substitute the node's or a watchtower's key unnoticed. `setup enroll`
now shows no fingerprint in that case, and `setup show` compares the roster with the local identity files.
An address is also untrusted text that is printed above the fingerprint, so it is escaped.

**The first file of a name stays.** With replacement, two hosts with different files would overwrite
each other forever. A difference is an error instead. The exception is `node.drain`, which a repeated
drain rewrites: the higher epoch wins. A published roster is final too, so `setup roster` asks first.

**Every host uploads every file that the relay lacks.** So a relay can restart empty, and an offline
host's files can enter anywhere. The cost is that a bad file has to be deleted on all hosts at once.

**A listing has each file's trailing checksum, not a hash.** Hosts poll every 100 ms, and the files of a
rotation with 100,000 channels exceed 1 GB. The checksum only has to detect accidents.

**Consoles show the fingerprint.** Approvals showed the cluster id, the manifest's hash, which nobody had
compared. It cannot be the compared value, because it exists only after key generation. Signatures still
cover it, and the gateway still reports it.
