# Intact devices without a channel searched 1,000,000 slots

**Found by** a model-run test of the operator's tools.

**Symptom.** `recover sweep` took minutes to end, and warned of a lost state. Four regression cases avoided that with `--slot-count 100`.

**Cause.** Devices without the record of a slot may have been wiped under formats 1 to 3, and a cluster that never had a channel looked the same.

**Fix.** A node's stored epoch counts as a record. The first 16,384 slots are then still searched, in case a node of those formats started again on wiped devices.

**Wrong guess.** That the slot pool is reserved on the voters, so that their slot counts could decide. It is not, and the cases still failed.

**Reverted.** K old disks look intact too, and the short search omitted our balance in every later channel. All slots are the default again, and tests pass `--slot-count 0`.
A gap limit, as in BIP 44, was rejected: open and swept channels leave no output, so no gap proves that the search is complete.

**Test.** `operator/old_disks_hide_later_channel`.
