# Set-up over public files

## Problem

Seven hosts must generate group keys with no dealer. Some are phones or have no route to each other,
and the local cluster must not have a second, easier code path.

## Decisions

**Files, not connections.** Each round writes a signed public file, and `setup keygen` does whatever
the present files allow. A networked ceremony would need all hosts online at once and links between
voters, which nothing else needs. The price is four rounds of copying. A local cluster runs the same
commands as 21 processes, and is up in 0.45 s.

**The fingerprint covers the coordinators' keys and the limits.** The first version of the roster
hashed only the voters and the threshold. Whoever carried the files could then have named their own
node key, or raised the daily spending limit, without any console showing a difference.

**A device stores its contribution before it publishes it.** If a rerun made a fresh one, devices that
had read the first would derive other keys. The commitments would catch that, but an honest
interruption would cost the whole ceremony.

**A key file serves one fingerprint.** It makes a swapped manifest a start-up error. The price is a
new `setup init` after a mistake in the roster.

## The local cluster

- A pipe that children watch does not end a child that a `pause` fault has stopped. The parent death
  signal does, but Linux sends it when the spawning thread exits, so one static thread spawns all.
- A restarted voter needs its old port while thousands of peer connections take ephemeral ones. The
  harness holds each port with a bound socket that never listens, which the child shares through
  `SO_REUSEADDR`.

## Checked

`docs/setup.md` steps 1 to 6 were run with ten host names (UTS namespaces on one machine), separate
directories, copied files, passphrases on a terminal and one voter dialing out; the voters then started
with the passphrase in a credentials directory. The unit passes `systemd-analyze verify`, but has not
run under systemd. The alert rules pass `promtool check rules`.
