# `NewChannel` returned a used slot

**Found by** a model's reading of the gateway.

**Symptom.** It did so after a cancelled `SetupChannel` had taken effect.

**Cause.** Only the end of that call removed the reservation.

**Fix.** `NewChannel` drops a reservation whose slot has a channel, and reserves another slot.

**Test.** The case `gateway/cancelled_setup_keeps_reservation`.
