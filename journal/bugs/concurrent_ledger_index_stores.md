# `recover status` sometimes could not store the ledger index

**Found by** a model-run test of the operator's tools.

**Symptom.** A warning with `File exists` or `database is locked`.

**Cause.** The explicit store and the background one ran at once.

**Fix.** A lock covers the copy of the state and its write.

**Test.** `concurrent_stores_of_a_new_index_all_succeed`.
