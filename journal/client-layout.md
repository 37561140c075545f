# Decisions as types without I/O

## Problem

Three groups of decisions on an update's path were methods of `Client` or `ChannelTask`, between
locks, links and clock reads: vote collection, signer selection and the content of the next step.
Only a running cluster could test them, apart from the latency ranking. About half of each crate's
files were in one import cycle.

## Options

| Option | Outcome |
|---|---|
| One state machine for the whole client, with `handle_*` and `poll_*` | Not built. Slots would share one lock or one task, and each output would pass a queue. |
| A trait for the environment, with a mock | Not built. The tests would assert calls, not decisions. |
| Read all inputs first, then call one function | Not built. A route takes a ticket and an allowance, a revocation waits for a point, and cleanup takes locks. Each is needed only after an earlier decision. |
| A type for each group, on the caller's stack, with the time as an argument | Chosen. An input that costs a lock or changes a counter is a closure, which runs when the old code did that work. |

The types are `StepTally` with `Standby`, `SignerSelection` with `NoncePool`, and `Planner` with
`Rejections`. They add no allocation, lock or wakeup. They add a clock read for each response to a
step and each check of a nonce pool, and a clock read and a relaxed load for each plan. That is from
reading the code; no benchmark was run.

## Evidence

Seeds 0 to 299 ran before and after each group of commits, on the same parent. All event counts and
violations were equal each time, among them about 3.1 million responses.

There are 27 new unit tests. They were written for existing behaviour, so none failed first. One wrong
edit in each of `step_tally.rs`, `signer_selection.rs`, `nonce_pool.rs` and `plan.rs` failed one test
each.

| Count | Before (9b11595) | After (538c0c2) |
|---|---|---|
| client: files in a cycle | 23 of 43 | 13 of 51 |
| node: files in a cycle | 27 of 42 | 7 and 6 of 47 |
| files with `impl Client` | 34 | 33 |
| files with `impl ChannelTask` | 12 | 10 |
| client: lock sites | 142 | 143; partition detection added one meanwhile |
| node: lock sites | 85 | 85 |

A file imports another if a `use` or a `crate::` or `super::` path names an item that the other
defines. A cycle is a strongly connected component. A lock site is a call of `lock`, `read`, `write`
or `lock_link`.

The lock sites did not fall, because the locks belong to the code that calls the new types. The
client's remaining cycle is `client.rs` with the files that define both a field of `Shared` and
methods of `Client`. Splitting each in two would remove the imports but not the coupling, which is in
method calls that no import shows.

## `VoterSet`

It is a separate type with the methods and the encoding of `DeviceSet`, from one macro. A `DeviceSet`
converts to it, and no `From` converts back. An alias would check nothing, and a generic type would break
`DeviceSet(mask)` in callers.

## `Slot`, `Ticket` and `VoterIndex` stay aliases

A program that follows `docs/client.md` supplies each as an integer, and a newtype would stop it from
compiling.

| Alias | Where a program supplies it |
|---|---|
| `Ticket` | `SignRemote` has `Update::Add { funding: (ticket, backing), .. }`. The library has no allocator, so the caller counts tickets itself, and also puts them into `Route` and `CancelTicket`. |
| `Slot` | `StepRequest` and `resume_slot`, with the number that it has stored with its channel |
| `VoterIndex` | `connect_voter` and `request` |

These are public fields and parameters, and `From` does not apply to a field. Users would gain only
that a ticket cannot be confused with an HTLC id, which does not justify the break.
