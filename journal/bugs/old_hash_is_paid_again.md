# A hash older than 8,192 parts was paid again

**Found by** a model-run reading of the [payment records](lost_history_pays_twice.md).

**Symptom.** A host without the first host's `data/payments` paid a hash whose record the voters had evicted.

**Cause.** An eviction left no trace, and a hash has no expiry: `pay` takes no BOLT 11 invoice.

**Fix.** An evicted hash enters a Bloom filter in slot 0. A host stores up to which step it has seen all records. If a later one was evicted before its start, it keeps a copy of the filter, and `pay` exits with 3 for a match.
A host that has missed nothing never consults the filter, and its own payments do not fill its copy.

**Rejected, by reasoning.** A host that refuses every unknown hash never pays again. A filter on every host fills up in plain use. An approval cannot be the override, because by default every payment has one.
No override at all would let a hostile node end all payments by filling the filter, so there is `--ignore-old-payments`.

**Cost.** Up to 132 KiB more in slot 0, and one write every 1,024 of its steps. On a host with a gap, 1 in 5,000 new hashes needs the override after 50,000 evictions, and 1 in 100 after 100,000.

**Tests.** `host_that_missed_an_evicted_record_does_not_pay_its_hash_again`, `every_paid_part_keeps_its_record_or_its_hash`, `coverage_survives_a_restart` and `filter_has_every_inserted_hash_and_few_others`.
