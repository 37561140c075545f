# Dialing peers, and the proxy

## Problem

The node only accepted connections. After a takeover from a paused host, forwards resumed after 24 s, when the peers' own timeouts expired.

## Two connections of one peer

| Implementation | Rule | Source that was read |
|---|---|---|
| lnd | Of two in opposite directions, the one that the smaller key has dialed stays, whatever its age. | `server.go`, `shouldDropLocalConnection` |
| LDK | The first stays. | `peer_handler.rs`, "Got second connection" |
| Core Lightning | The last stays. | `connectd.c`, `peer_reconnected` |

These were stored snapshots, not the latest releases, and no such peer was run.

| Option | Result |
|---|---|
| the last stays | Two sides can see different orders, and close both. |
| lnd's rule | If our id is the smaller, we refuse a peer's successor until our dead connection times out. That is the outage that dialing should end. |
| **lnd's rule within 2 s, and otherwise the last** | It agrees with lnd on simultaneous connections, and with a restarted peer. |

The rule applies when `init` arrives. LDK sends none on the connection that it refuses, so that case needs no rule.
With Core Lightning, or at the edge of the 2 s, both connections can close. The random part of the backoff then separates the next dials.

The winner can be the connection with the earlier handshake. Channels ignore a connection with a lower id than their last, so the id is now assigned at the registration.

## Dials

- **The epoch is confirmed before a dial,** which costs one round. A resumed old process would otherwise complete handshakes, and each would displace the successor's connection.
- **A peer whose inbound connection awaits `init` is not dialed.** After a crash, peers that redial are already waiting at the successor, and half of them would reestablish twice.
- **Addresses race in one task,** so only the winner sends the last act, and the peer never sees two connections.
- **Name look-ups are limited to 64,** because they block threads of the pool that writes to the disk.
- **`peer connect` stores nothing if the dial fails,** so a mistyped address does not replace a good one.
- Holding forwards for 5 s needed no code: a restored channel already counts its peer as offline only from the start.

## HAProxy

The usual configuration checks each host, with `on-marked-down shutdown-sessions`. But `/active` shares the node's runtime, so it answers late in a reconnection storm. The proxy would then close all sessions, and start the next storm.
So one backend only observes the hosts, and the sessions of a host close once it fails and the other passes. HAProxy's checks cannot have a condition, so they ask a frontend of the same process.
A late answer is then harmless, and the checks can be as short as 200 ms. The storm was argued, not reproduced.
