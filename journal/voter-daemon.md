# The voter daemon's threads

## Problem

A voter must sync before it answers, keep each slot's requests in order, and not let a 100 ms
commitment with 966 HTLCs delay other channels. Its budget is 1.2 ms of CPU per update, most of it
cryptography, and 64 MiB at 2,000 channels.

## Decisions

**Writes come from the core, not from each request.** The first plan had every request return its
own writes, which the driver would queue. Reasoning about two workers showed that this is wrong: they
can reach the queue in the opposite order of their changes in memory, so a reply could leave before a
write that it had read. The core now marks records dirty under its lock, and the commit thread takes
replies, then writes, then syncs. That also merges repeated writes to one key for free.

**One queue with per-slot ordering**, not slots hashed to workers. With hashing, a long request
delays the other slots of its shard, an eighth of all channels with eight workers.

**Bulk requests have their own workers.** A page of slot points takes tens of milliseconds, and a
refill sends many, which would occupy every worker.

**Backpressure, not refusal.** Each key has a byte budget for unanswered requests; at the limit its
connections are not read. Refusing would make a reconnect storm retry, and one shared budget would let
a hostile node lock out the watchtower.

**Handshakes have their own thread and reactor**, and a full handshake table evicts the oldest entry
of the busiest source address. Refusing new connections instead would let 128 idle sockets lock
everyone out.

**Nonces come straight from the operating system**, because a generator in the process would be
copied with a memory snapshot.

## Measurements

The peak workload for 15 s, on 32 cores with a load average of 85 to 225 from other jobs. CPU times
there vary by 25% between runs, and latencies are meaningless. The guess that contention inflated the
CPU times was wrong: the `baseline` commit took 4.3 ms per update and 71 MiB on an idle machine. Both
miss the budget.

| Allocator | Busiest device, us per update | Peak RSS, MiB |
|---|---|---|
| glibc | 3,390; 4,250; 3,734 | 65.5; 66.0; 66.2 |
| mimalloc 0.1 | 3,164; 2,834; 3,324 | 133.7; 142.0; 152.6 |

mimalloc may save a sixth of the CPU, but the runs that it won also had the longest queues and so the
largest batches, and it doubles the memory. glibc stays. `MALLOC_ARENA_MAX=1` for all processes, tried
to see what arenas cost, made the cluster lose its quorum during set-up on that host and gave no
figure. One further glibc run failed in set-up with a dropped peer connection.

A profile of one device: workers 75% (nearly all curve arithmetic), commit thread 13%, network thread
6%, bulk workers 5%; the kernel is 15% of the total. It had about 3,800 wakeups a second, or 10 per
update. Of its 66 MiB, 21 were pages of the binary and libraries, and 45 anonymous. A witness used 62
MiB, so channel states and not nonces are the bulk.

## Not tried

- Waking the most recently idle worker first, for warmer caches and fewer malloc arenas.
- Letting a worker commit when the commit thread is idle, which saves one of four wakeups a request.
