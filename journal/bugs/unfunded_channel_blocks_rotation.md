# A step or ballot on a ready channel without a funding blocked every rotation

**Found by** a model-run review of rotation.

**Symptom.** A hostile node made a channel ready, withheld its funding, and left a ballot or a step that could not finish. A stolen device could then never be replaced.

**Cause.** The seals exempted such a slot only once it was resolved on the ledger.

**Fix.** A stopping voter stores which of its channels with unfinished votes or a close have no funding in its ledger view. If every seal says so, the slot is retired, and only its keys are carried.
No device has signed an HTLC on it, so dropping the step loses nothing, and the next roster cannot revoke anything. The node can still broadcast the funding, so the manifest names what may be signed:

| The seals have | The next roster signs |
|---|---|
| too few merged steps and ballots for a hidden quorum | the newest certified commitment, or a later one |
| more, and a close certificate that every voter can follow | only that commitment |

Before commitment 0 is certified no close is possible. Without witnesses such a slot is now retired with any step, and voters refuse to sign the peer's commitment 1 in the step that holds our commitment 0.

| Rejected, by reasoning | Why |
|---|---|
| Treat it as resolved. | Only the peer could close after a late funding. |
| Voters refuse `Ready`, or the first update, before the funding confirms. | It leaves existing slots, and puts an update quorum's bitcoinds on the path of an update. |
| Retire any channel with a close certificate. | On a funded one, the peer can broadcast the commitment of the dropped step, whose HTLCs no watchtower would know. |

**Cost.** One synced write at a voter's start and stop. The operator force closes the channel first, and the voters must be running when `switch` pauses them.

**Tests.** `rotation::unfunded_channel`, and the tests of unfunded channels in `scripted::rotation`. The model does not have this rule.

**Without a safe close.** These two pass only with `--abandon SLOT` on every console. The slot is then carried like a resolved one, and devices refuse its funding, which a hidden certificate of commitment 0 would otherwise allow:

- a merged step or ballot whose only close certificate is for a commitment that a continuing voter has voted to revoke in a step of its own;
- a step before commitment 0 is certified, if the cluster has witnesses but no update quorum continues.

Abandoning without consent was rejected: the funding may be withheld and appear later, and emptying the wallet does not void it. A separate error that advised the option was tried. It also appeared for a step that a second drain finishes, so it invited a needless loss.

By reading, a recovery closes a channel of the table's second row only if its plan has that commitment. Every device stores the certificate at the next roster's first force close.
