# Reports never completed on a slow link

Also reported as `slow_link_blocks_recovery`.

## How it showed

A model-run test of the core restarted a watchtower with 500 channels behind 10 Mbit/s. It never finished a read, and a breach went unpunished.
A standby never started, and `recover plan` failed with one device at 1.5 Mbit/s.

## Cause

A page has 2 MiB, and every request expired after 10 s. The late page was discarded and requested again.

## Fix

- A transfer (a page, a state in a catch-up, a record, a list of preimages) expires only by the voter's own delay. Links keep their order, so the answer to a
  later request shows that the voter has it. The answer to one that was queued 10 s after that shows that no response is on its way.
- A read from a quorum goes on while frames arrive from enough voters to complete it. It never waits for a voter that it does not need.
- After a read whose pages took over 10 s, the next waits 20 s. The first version of the fix lacked that, and a penalty's requests waited 35 s behind the next read's pages.
- A console extends its timeout by the bytes that it has sent or received. The import of a recovery has one deadline for each source, which only verified states extend.

| Rejected | Why |
|---|---|
| No expiry of any request while bytes arrive | Some calls wait for every voter, so one that sends an endless frame would block them. Received bytes also say nothing about an upload. |
| Smaller pages | They only move the limit, and one state can have 4 MiB. |
| Waiting for the first reporter while its bytes arrive | It would save up to six copies of each state, but one voter could delay every read. |

History batches already shrink to 72 KB. The client's reads of amendments, and the searches that wait for every voter, keep the fixed timeout.

## Cost

On such a link, a watchtower's records are up to 20 s older.
A voter that a quorum needs, and that sends an endless frame, delays the error of a read: by up to 2 minutes for a record, and until another voter returns for reports.

## Tests

`slow_links.rs` of the client's tests, and `page_that_is_still_arriving_at_the_request_timeout_is_received`.
