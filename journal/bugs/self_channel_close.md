# A channel between two of our slots paid half of its funds to the node

**Found by** a model-run test of the policy, through the gateway.

**Symptom.** A hostile node opened two slots on one outpoint, each with the other's keys as the peer's, and closed them mutually with a foreign
script as the peer's. Four rounds took 7,493,000 of 8,100,000 sat, without a faulty voter or an approval.

**Cause.** Both slots built the same closing transaction, and each counted its one wallet output as its own balance.

**Fix.** Voters and the client index the funding key of every slot with a certified state, and refuse an `Open` whose peer has one.
If an earlier release has opened such a channel, a mutual close must pay its whole capacity, less the fee limit, to the wallet.

- The report argued for an index of funding outputs that includes pending votes, with the check and the vote atomic across slots. That is not needed.
  A voter checks an `Open` only once it has that slot's `Reserve`, so the honest voter in both quorums has both reservations at one of its two checks.
- The index has no record of its own: it is filled as states are loaded or adopted. So it survives a restart, archiving and a rotation, and a wiped voter gets it from the reports.
- A device that lacks the other slot would sign the old close. But an upgrade restarts it, and its reporters include an honest voter of that slot's quorum.
- Restricting only the peer's closing script fails: `CloserOnly` on one slot and `CloseeOnly` on the other burn half as the fee.

**Cost.** An index entry of 36 bytes, plus the tree's overhead, for each slot in each voter and coordinator. A cluster cannot open a channel to itself.

**Tests.** The regression case `self_channel_close`, and `own_keys` in `crates/sim/tests/sim`.
