# A gateway's restart around a refused part changed a later payment

**Found by** a model's reading of the gateway.

**Symptoms.** After a failover, a repeated refusal of a part ended a later payment of its hash. After a crash between the records of a refused part and of its sibling, a later payment claimed the sibling too.

**Causes.** A refusal that ended no payment was only in memory. The siblings were in no record of the refused part.

**Fix.** The refused part's record names its siblings, so one write ends the payment. A refusal that ends none gets a record that replaces no other, and that ranks below every other decision.

**Rejected.** Recording every refusal as final: such a part can pass later, as after a deposit. Writing the siblings first: after a crash the refused part could pass alone.

**Cost.** One synced round, of at most 1 s, for a refusal that ends no payment. Above the voters' memory budget, a refusal with siblings on a channel above 32 KiB returns `UNAVAILABLE`. Nothing on an update's path.

**Limits, by reading.** The record names at most 63 siblings. The record of a refusal that ends no payment is not repeated after its timeout.

**Tests.** `gateway/restart_repeats_refusal_of_later_payment`, `gateway/interrupted_refusal_keeps_accepted_part` and `isolated_refusal_replaces_no_decision_and_a_refusal_names_its_siblings`.
