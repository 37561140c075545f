# A withdrawal exited with 0 after paying 3%

**Found by** a model-run test of the operator's tools.

**Symptom.** A funding spent one part's inputs. `wallet withdraw` paid the other part, 999,885 of 31,000,000 sat, and exited with 0.

**Cause.** "Spent" did not say by which transaction. For the same reason, a repetition of a confirmed withdrawal exited with 1.

**Fix.** `find_confirmed_spends` reads blocks from the tip down to the spend. A part is confirmed only if that transaction is its own. A conflict reports what was paid.
The follower's search was not used, because the accounting and the resolver take each of its roots for a funding outpoint.
A first version required `txindex` to bound the search, and `recovery_completes_without_a_transaction_index` failed.

**Cost.** A repetition reads one block for each confirmation of the spend. Three tests expected a failure from a confirmed withdrawal; they now expect its txids, and still one payment.

**Test.** The case `operator/withdrawal_reports_unpaid_part_as_done`.
