# An unconfirmed input ended a funding's reservation

**Found by** a model-run test of the gateway.

**Symptom.** A funding spent one confirmed output and unconfirmed change. A fee spike evicted it, `BroadcastFunding` was refused, and `Withdraw` then spent the confirmed input.

**Cause.** An input that the wallet lacked counted as spent. The [certified reservations](withdrawal_double_spends_evicted_funding.md) at first repeated that mistake.

**Fix.** A reservation ends at a confirmed spend. The ledger index forgets old spends, so a missing input also ends it from 144 blocks after the opening.

**Cost.** A process whose index lacks or has forgotten a conflict keeps the other inputs reserved until then. An input that stays unconfirmed for longer ends the reservation.

**Test.** The case `gateway/refusal_releases_unspent_funding_inputs`.
