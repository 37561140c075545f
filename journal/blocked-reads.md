# What blocks a read

Four faults had one effect: an honest coordinator could not read what honest voters held, or a device
acted on something old. Each reproduction failed before its fix.

## Oversized steps

A voter accepted any step that fitted in a frame, and then could send no report or record that
carried it. `push_approval` of a channel that the peer funds and the points of a dispute statement
were never read, so either served as padding. One such step stopped the watchtower, restarts and
recovery, and a breach went unpunished.

The checks missed it because the simulation and the client's tests have no frames, and the fuzzer's
inputs have at most 16 KiB. Pages were limited by bytes, but always took one whole slot.

| Option | Verdict |
|---|---|
| Bound each list | Needs a proof for every future field. |
| **Bound the encoding of a step, a state and all amendments** | Chosen. The report's limit is their sum, and a compile-time assertion compares it with the frame. |

The limit is checked at the vote and not in the transition, because stored steps must replay. For an
oversized step that format 2 has stored:

| Option | Verdict |
|---|---|
| Larger frames | Every poll would carry 16 MiB for each such slot. |
| Leave it out | Its certificate may be hidden, and the watchtower would miss its forward. |
| Send it without the padding | Its digest cannot be checked, so one liar could invent a deadline and close a channel. |
| **List its header, and fetch it once in a frame of its own** | Chosen. It arrived in one frame, so it leaves in one. |

Siblings, in which a liar pads what the coordinator relays to an honest voter: a report, a report
request, a report of amendments, and the MACs of share points. The request exceeded the frame, and the
client closed the honest voter's connection. Each is now checked before it is relayed, and a request
that fits no frame fails alone.

One unreadable archived state also made a voter refuse its whole report. That stays so while other
voters can report instead. A frozen device now leaves the state out, because a recovery needs all K.

What remains: a hostile node can leave a step of 512 KiB pending on each slot, and every poll of a
watchtower carries them all. That slows the poll, which no longer times out while pages arrive.

## Reads that stop at a quorum

Two quorums share an honest voter, so a quorum of answers has every step that was certified, at least
as a pending one. A close certificate is different: only its K signers store it, and one of them may
be the only honest one. That device was 100 ms slow, the first five answers lacked the certificate,
and a split vote prevented a new one. The test of a split close had three honest signers, and equal
latencies.

Waiting for all voters would let a silent one add ten seconds to every read. So `certify_close` searches
all voters and collects new votes at the same time, and takes the first result. The poll of all records
had the same shape for certified states and close requests: it dropped the slowest two reports every
time. It now returns at the quorum, and one read for each slow voter goes on. History queries and the
operator's commands already asked every voter.

## An expired amendment in a report

A starting voter refused a whole report for one expired amendment, which an honest reporter can hold
for good. The test of that amendment left six reporters, of which four suffice. Now the rest of the
report counts, and the amendment is adopted once K reporters have it. Steps under it could not be
judged before, so the voter then asks for the reports again.

The client had a sibling: such a page waited for all voters to confirm the amendment, so two silent
voters made every poll time out.

## Replayed plans and freezes

A device compared an approval only with the current one, so any other unexpired one replaced it. The
recovery tests replaced plans and never went back.

| Option | Verdict |
|---|---|
| Remember replaced approvals | Misses one that the coordinator withheld until its replacement was recorded. |
| A version in the act | A new encoding, and a new recovery directory cannot know the last version. |
| **Order by expiry, and remember the acts with the latest one** | Chosen. With the default lifetime a later proposal expires later. |

A replacement with a shorter lifetime is refused, and the error names the time that it must exceed.
Amendments have versions, payments an expiry floor, pushes a slot and withdrawals their inputs.
