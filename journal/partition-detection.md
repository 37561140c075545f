# Detecting a silent partition

## Problem

A voter was silent after 5 s without a response, and the node dropped its peers a second later. Until then
new steps were logged and hung. A gateway call with a logged step hung until the partition healed.

## Options

| Option | Outcome |
|---|---|
| A shorter response timeout | Not built. A status request waits behind a sync, so a stalled disk would disconnect every peer. |
| `TCP_USER_TIMEOUT` and keepalive | Not built. They end the connection, have a granularity of seconds when idle, and see neither a stopped process nor a failure behind a proxy. |
| Ping and pong | Not built. A ping queues behind a large frame, and the timeout must cover the round trip. |
| Heartbeats from the writer task, and a timeout on any byte | chosen |

A constant delay does not change the gaps between heartbeats, and a part of a large frame counts like one.
With a heartbeat every 100 ms, 750 ms leave 650 for a change of delay or a retransmission. The 5 s timeout
stays for a voter that sends heartbeats and does no work.

The reader counts three periods of 250 ms, each started after the last, instead of one deadline. A process
that was stalled can see its timers before its sockets, and would otherwise declare all voters silent. Only
time spent waiting for bytes counts, so a voter that stops reading at its request budget does not redial.

## Healing

Silence closes nothing, and the next byte ends it. But TCP doubles its retransmission timeout, so the old
connection can stay quiet for as long again as the partition lasted. The dialing side therefore starts a
new SYN every 250 ms while the link is silent. Only the TCP handshakes race: several finished TLS handshakes
would replace each other at the side that accepts.

## Numbers

Through the gateway and the partitioning proxy, debug build, load average 170 to 260, two runs: a running
call returned `UNAVAILABLE` after 755 and 764 ms, and succeeded 51 and 380 ms after the partition ended.
Under virtual time, a link that turns to 300 ms of delay, 300 ms of jitter and 1 Mbit/s, with a frame of
4 MiB each way, is never silent, and a new connection follows the end of a partition within 250 ms.

## Costs and limits

- Ten heartbeats a second each way, beside the four status polls.
- A TLS record is decrypted only when complete. Below about 175 kbit/s, one of 16 KiB takes over 750 ms.
- A partition of 2 s now drops the peers; before, it took 6 s.
- The kernel's backoff was modelled, not run: the proxy delivers at once after a partition.
