# A device's memory, and the floors of its CPU time and writes

## Problem

A device's peak memory had grown from 66 to 100 MiB on `peak.toml`, and from 798 to 1,096 MiB with 100,000 channels. Their set-up
had gone from 160 to 215 s. **With 100,000 channels, `lnquorum-device` now takes 983 MiB, and the benchmark's voters 1,043, which
misses 1,024. The targets for CPU time and written bytes stay missed, and the set-up is no faster.**

Tables are from an otherwise idle 32-core AMD EPYC virtual machine. Profiles and timings of single operations are from one with a load
average of 200 to 700.

## Where the memory was

With 2,000 channels heaptrack found a peak heap of 35 MB in a device whose RSS was 97 MiB. A third of that heap was the watchtowers' report pages,
which the benchmark of 058acfe did not have. A page of 2 MiB was encoded into a doubling buffer to hash it, again to send it, and then copied
into the send queue. The allocators keep such memory for each thread.

| Busiest device, MiB | `ec8a7ff` | Hashing through 16 KiB, step counts in the slot's record | `3ad6a48` |
|---|---|---|---|
| `peak.toml`, 15 s | 110 | 94 | 89, 92, 88 |
| 12,000 channels, `lnquorum` (mimalloc) | 222 | 204 | |
| 12,000 channels, `lnquorum-device` (glibc) | 209 | 180 | |
| `capacity.toml`, `lnquorum` | | | 1,043 |
| `capacity.toml`, `lnquorum-device` | | | 983 |

Each figure is one run, and the first two columns alternated. `3ad6a48` also sends pages without a copy, and has the watchtowers ask one witness first;
those two were not measured apart. For the rows of `lnquorum-device`, a script in place of the benchmark's executable started the voters from it.

The guess was the allocator. It explains about 60 MiB with 100,000 channels, but little with 2,000: on the loaded machine, devices took 94 to 100 MiB with mimalloc, and one 92 with glibc.
`MIMALLOC_PURGE_DELAY=0` saved about 5 MiB.

About 10 KB a channel remain. The certificate has 1.3, the slot's keys 1.2, three term lists 0.9, the two logged releases 0.4 and the cached digests 0.3.
Not built: a denser digest cache, and boxing fields to fit mimalloc's size classes, each for an estimated 12 to 14 MiB. The benchmark still runs voters from
`lnquorum`, because `cargo run` does not build the other binary, and a stale one would be measured without notice.

## CPU time

| Change | Its own effect | Kept |
|---|---|---|
| Bounded hashing and cached step counts | `peak.toml` 2.69 to 2.53 ms an arrival, but the unchanged peers were 6% faster too; 12,000 channels 2.17 to 2.13 | yes |
| A batch's generator term from the table of tweaks | 169 to 158 us for a commitment with three HTLCs, interleaved in one process | yes |
| The revocation key as one `k256` multiplication of two points | 93 us against 55 to 79 | no |

At `3ad6a48` the busiest device took 2.75, 2.57 and 2.57 ms on `peak.toml` (target 2.3), and 2.4 to 2.5 ms on `capacity.toml`, which saturates
the machine and refuses forwards (target 1.5). **No gain on a whole device is shown.**

The profile of a signer on `peak.toml` before these changes, and what an update with h HTLCs requires of it:

| Operation | Required | us each | With h = 3 | Share of the profile |
|---|---|---|---|---|
| `secret * G` | 2h + 2 for nonces, 6 term points, their sum, the peer's secret | 18.6 | 298 | 18% |
| `a * P` | h + 2 to sign, 4 for two revocation keys, 1 to verify | 26.4 | 264 | 13% |
| `P + t * G` | 2h + 10 for two commitments, 2 for the verification nonce | 9.2 | 166 | 8% |
| multi-scalar multiplication | the peer's signatures; four other groups' terms | about 160; 93 | 253 | 15% |

That is 0.98 ms on a warm core. Only the terms' sum is repeated, by a device that votes on a point that others have summed (2%). The rest was the kernel (11%),
reports (7%), the allocator (5%), copies (3%), Ed25519 (3%) and BLAKE3 (2%). A step needs one round trip, one sync, one signature and five verifications, and steps share the last three.

On the idle machine a signer takes 1.8 to 1.9 ms more than a device that stands by, for about 0.85 ms of further curve operations by this table. Cold caches and sleeping
vCPUs are the presumed cause. In `capacity.md` the curve operations alone take 1.2 of the 1.5 ms. A large gain needs fewer operations, so other constructions, or a faster library.

## Written bytes

Nothing was changed, because the last two attempts in `bytes-written.md` had gained little or nothing. At `3ad6a48` on `peak.toml`, in KB an arrival:

| Voter | Three runs |
|---|---|
| a device that stands by | 6.1 to 6.2 |
| a witness | 11.4 to 11.7 |
| a signer | 10.7 to 16.0 |

A voter that votes writes the data of one that stands by, its votes, and for each sync a partial page of 4 KiB and two or three of SQLite's pages of 1 KiB.
Even a witness so exceeds 10 KB, unless votes wait to share a sync, which conflicts with the targets for latency. On `capacity.toml` a voter writes 26 to 28 KB.

## Set-up

It took 215 and 216 s at `3ad6a48`, of which the openings took 126 and 130. It is bound by CPU time: a device takes 7.5 ms a channel, a witness 2.7, and each voter writes 130 KB.
In a profile of all processes with 3,000 channels, term points and their sums were 14% and the watchtowers 8%, and the voters' reports to them about 4%. The benchmark of 5090ac4
had share points at a seventh of that cost, and no watchtower. Those three explain most of the 55 s; that commit was not profiled again.
