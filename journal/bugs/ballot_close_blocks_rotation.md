# A close by ballot was never resolved

A model-run test of rotations found it. 1,200 blocks after a watchtower's ballot had closed a channel, `rotation switch` still refused the slot.

**Cause.** The voter compared the closing transaction only with the certified state's commitments. It took the ballot's version for the peer's, and
waited for a spend of the peer's balance.

**Fix.** It also compares with its ballot locks and close certificates. A voter that missed the ballot gets the locks from the reports at its next start.

Recognizing our commitment by its output scripts was rejected by reasoning: the peer chooses some of their keys.

**Cost.** None measured.

**Test.** `regressions/cases/rotation/ballot_close_blocks_rotation.py`.

**Open, by reading.** The peer's own commitment is resolved only once its HTLC outputs are spent. A peer that leaves one unspent prolongs the effect of a ballot on that channel.
