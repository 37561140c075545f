# What a standby needs, and how it gets it

## The problem

The voters had the channels, but fees, invoices, old payments, close requests and the history were on one disk. After a failover the node charged no fees, failed its own invoices, and showed the other host's forwards as
one `correction` a channel. Once takeovers became automatic, nobody would have been there to repair that.

The plan had five rules, which were only argued: a log in slot 0 for what a user was promised, trimmed once both hosts have it; a paid record in the step that removes a receipt; a size limit;
a stream of steps to the standby, with each step waiting for the previous one; and a merge of the histories.

## What the models found

`crates/model` has `data_log` (54,084 states) and `standby_history` (98,266 states). Each takes 0.1 s. The plan was wrong or incomplete in five places.

| Plan | Counterexample | Now |
|---|---|---|
| A host that is behind the trimmed index takes over on command. | Its disk has an open invoice whose paid record is trimmed, so the invoice is paid twice (9 actions). | It cancels its unpaid invoices. |
| The step that removes a receipt appends the paid record. | The log fills between the decision and the removal, and the receipt can never be removed (9 actions). | The step that adds the receipt appends it, and a full log refuses the parts. |
| A fulfilled HTLC is in a state before the step that removes it, so the standby has its entry. | The standby has notes, not states, and a note described only the parent state (11 actions). | The note of the fulfilling step has the entry. |
| An entry leaves the notes once the history has it. | Only the active host's history has it (10 actions). | It stays until an attached standby has synced it. |
| Waiting for the previous step suffices. | A successor lacks the note of the last certified step, and passes its older one to the next standby (10 actions). | A step that replaces an outdated note waits for itself. |

The first four were suspected before the model ran. The last was not: the first version of the model, with the corrected rules, failed on it.

Moving the paid record also removed a sync. The node used to write an invoice's parts to its disk before it proposed the receipt.

## What the tests found

- **A repeated `pay` exited with 3,** for an unknown outcome, in one of the first six runs with real processes and in 2 of 6 simulated runs of 25 takeovers.
  The first guess was a lost preimage: the state drops it with the HTLC, and its record on slot 0 can be later than that. A directed run shows that this can happen, so the notes now keep the preimage,
  and a returning host hands over its outbox. But 40 random takeovers never needed that, and the failure came back.
- **Its cause was a part that was never offered.** A process crashed while it recorded the part, and its successor, which never saw the record, raised the channel's ticket floor. The record then appeared, from a few voters or from the first host's disk,
  and the channel no longer showed that its ticket was unused. Owning slot 0 at each start voids the voters' copy, but not the one on the disk, so that change was dropped. Taking a missing record as proof of a failure
  would be wrong for a part of format 4, and could pay twice. [A later check](failover-check.md) fixed that.
- **The tests of the election did not wait for a ready standby.** They searched the metrics for `standby_ready 1`, which the help line has too. Nothing noticed until a standby could be incomplete.

## Options

**What to stream.** The plan streamed steps and certificates, from which the standby would compute the states: about 18 MB/s at 4,000 updates/s, and a transition for each step. The stream instead repeats the writes of the client's log,
which are already encoded. That adds a state of about 5.9 KB for each changed channel and second, so at most 24 MB/s more at that rate; these are estimates. In return a takeover is a restart from a log that is already decoded,
which the crash tests cover, and the states of the last second come from the voters' reports as after any restart.

**When to trim.** A lone host could trim at once, for one more step a record. Keeping the newest 32 KiB lets other steps do the trimming, and gives a manual failover the last 200 records or so. It also makes the tests of that deterministic.

**Outcomes before their confirmation.** Appending a payment's outcome before `pay` returns would add two rounds, although the voters' payment records already make it safe. Outcomes, close requests and the records of earlier formats
therefore go through an outbox on the disk. Such a record can be older than one in the log, so each kind has an order: a part's status only gains certainty, and a close request counts its changes.
A published invoice is the exception, because it is wrong without its receipt. So receipts are published first, and a host with a gap ignores published invoices.

**Merging the history.** Three designs were compared on paper:

1. An index of entries by slot, direction and HTLC id doubles the largest table, also on a lone host.
2. A record of each gap, with the missing ids, needs no index. It does not cover the block scanner's tables, the first balances, or the corrections of earlier formats, so the two hosts would never become equal.
3. A journal of batches with their previous values costs nothing without a standby. The former active host hands over the HTLC entries after the last shared batch, and undoes those batches. The journal since that batch
   also tells the active host which entries and corrections it has. This one is built.

Histories without a shared batch are not merged. The standby's is moved aside, because it may be the only copy of a manual failover's entries.

**A copy in place** would leave a store that a takeover cannot use for as long as the copy lasts. It goes into a second store, which replaces the first once it is consistent.

## Repairing a gap

After a forced takeover the active host lacked the trimmed records, even once the other host had returned with them. A host with a gap now gets the standby's records at each attachment.

| Option | Outcome |
|---|---|
| Hand over to the complete host by itself | Not built. It interrupts forwards, and is wrong if both hosts have gaps. |
| Prefer the standby's record if it is within the log | Not built. After two forced takeovers it replaces a new fee by an old one. |
| The same, only if the standby has no gap | Not built. A change of the node's key leaves a gap on every host for good. |
| **Store the entry's index beside each record that a later one can replace** | The higher index wins. It costs one more row for each setting and receipt. |

An invoice is adopted only if the log still has every entry after the standby's position, and only after all receipts. The gap stays recorded, because the standby may have one too.

## Results

The tests compare the history with what the peers saw, entry by entry and with fees. The simulation fails within 40 takeovers without the wait for the previous step,
without the entry in the fulfilling step's note, or without the merge. Only the model fails without the wait for the standby's history, because a simulated commit takes no time.

| Test, with 100 takeovers and seed 0 | Entries | Differences |
|---|---|---|
| real processes: kills, pauses and handovers; debug build on a busy machine, 805 s | 5,877 on each host, with 14,773,138 msat of fees | none |
| simulation: attached, and half of the takeovers lose the active disk | 1,640 | none |
| simulation: half of the takeovers are detached | 4,902 | none |

The run with real processes still had the change that owns slot 0 at each start.

Not measured: the stream's cost and the takeover's time in a release build, a copy of a large history, and a standby in another city. On the virtual clock, a step takes as long with an attached standby as without one.
A lone host's forward gains a hash of the preimage, a few uncontended locks, and about 100 bytes in one more note.
