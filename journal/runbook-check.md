# The manual, followed on separate machines

A model that wrote none of the product followed the set-up, the upgrade and each runbook entry of `419a734`. It is not a human review.

## Method

Twelve virtual machines with 2 cores each ran a 3-of-5 cluster with two witnesses, two watchtowers, an operator, a failover host and a replacement.
The keys were encrypted, and each passphrase was entered on a terminal. `device4` dialed out. There were four channels, and one pending forward.

The units ran under systemd 252 with encrypted credentials. It was PID 1 of a namespace without cgroup controllers, so `MemorySwapMax` had no effect.
The other departures: copied release binaries in place of an installation, regtest, one simulated ledger for all hosts, and simulated peers.

## Commands

| Procedure | Commands | On one host | File copies |
|---|---|---|---|
| set-up, steps 1 to 5, for 11 participants | 24, of which 11 are backups; 12 confirmations | 2; 3 with the relay or the roster | 0 |
| set-up, step 6, for 10 services | 40 | 4 | 0 |
| rotation with `--replace`, steps 1 to 7 | 46, of which 11 are backups; 5 more start the replacement | 5 on a voter; 6 with the roster | 0 |
| recovery with a phone, steps 1 to 4 | 13, and the phone's edit and restart | 5 on the recovery's host | the manifest, and 2 proposals around 3 consoles |

## Results

| Entry | Result |
|---|---|
| a stolen device | The forward in flight survived, and new ones passed. The coordinators refused the old phone's key. |
| the upgrade from a running `058acfe` | With a watchtower added first. The pending forward settled, and a breach was punished. |
| recovery with a phone that dials out, after that rotation | 13,026,332 of 13,029,000 sat reached the destination, with one close by the peer and one breach. The rest paid fees. |
| only key backups are left, on one machine | 20,899,079 of 20,900,000 sat |
| moving all funds | Every channel closed, and 13,512,575 of 13,513,438 sat arrived. |
| a rotation that one voter never joined | After `abort`, forwards passed. |
| a failover and back; a dead node; a compromised node; a moved allowance table | Forwards passed after each. The watchtowers punished a breach while the node was dead. |
| a restarted voter; a second copy of it; a lost device on a new address; corrupt node stores | as documented |
| a damaged `keys.bin`, `manifest.bin`, `config.toml`, `control.token`, `approvals.bin` or `fee-budget.db` | as documented |
| the gateway's unit | It started, and stopped the node's. No caller used it. |
| a full disk; a lost disk | **failed as written**; see below |

## Failures found

- **`systemctl start` was refused after a repair.** A lasting error uses the unit's five starts in about 10 s. The runbook now says to run `reset-failed`.
  Removing the limit was rejected: a node that keeps restarting fences its standby each time, and a voter should not keep retrying a failing disk.
- **Passphrase prompts came during a rotation's pause.** `drain` asked again once the manifest had arrived, and `join` asked only then. `setup enroll` asked
  a third time, and published nothing until then. Tests had used unencrypted keys or a passphrase file. A process now tries the first typed passphrase on later key files,
  and `join` opens its keys before it waits.
- **A second backup under the same name was refused,** as intended, but the steps did not say so.
- Found by reading: the relay's example port was the gateway's default, and a changed passphrase needs a new systemd credential.

Set-up refused the first roster, correctly: the cloned machines had one machine id and host name.

Not followed: `cargo install` and the packages, a real bitcoind, Prometheus, set-up by file copies (except on `058acfe`), a damaged `gateway` directory or
watermark, and most rows of the three tables of interruptions.

## The repetition on 54f9234

The entries whose text or code had changed ran again in the same way, with the voters 20 ms from the rest. Each succeeded as written, with the same number of commands.

| Entry | Result |
|---|---|
| set-up | `enroll` asked for the new passphrase twice, and no more. |
| a stolen device | `drain` took 2.5 s. `switch`, `join` and `drain` each asked once, before their wait. |
| a lost disk, after the unit had failed | With `reset-failed`, the voter started and caught up. |
| recovery with a phone, after both of those | 13,022,332 of 13,025,000 sat |
| a dead node without a backup | `channel close --all --force` exited with 3, because the wallet had one output for four closes. Later the wallet had 2,468,773 of 2,470,000 sat; the pending HTLC was not followed to its expiry. |

The upgrade and the failover ran again only in the [promise check](promise-check.md#the-check-of-54f9234), without systemd.
