# Intact devices without a channel searched 1,000,000 slots

**Found by** a model-run test of the operator's tools.

**Symptom.** `recover sweep` took minutes to end, and warned of a lost state. Four regression cases avoided that with `--slot-count 100`.

**Cause.** Devices without the record of a slot may have been wiped under formats 1 to 3, and a cluster that never had a channel looked the same.

**Fix.** A node's stored epoch counts as a record. The first 16,384 slots are then still searched, in case a node of those formats started again on wiped devices.

**Wrong guess.** That the slot pool is reserved on the voters, so that their slot counts could decide. It is not, and the cases still failed.

**Reverted.** K old disks look intact too, and the short search omitted our balance in every later channel. All slots are the default again, and tests pass `--slot-count 0`.
A gap limit, as in BIP 44, was rejected: open and swept channels leave no output, so no gap proves that the search is complete.

**Cost.** With the release build of `17c5a26e`, whose search is the same, 4 threads and a machine at a load of about 100, the closes confirmed after 2.5 s and the payout after 7.8 s.
The command exited after 244 s, with about 340 CPU seconds and 485 MB, and 41 CPU seconds on each device. Mainnet adds nine passes over its UTXO set. `wait`, `sweep` and each repetition paid that again.

**Second fix.** The keys and the last searched blocks are stored, so a later command reads only the blocks since. Storing only that the search had ended was rejected: an unknown channel can close later.

**Tests.** `operator/old_disks_hide_later_channel` and `operator/recovery_repeats_key_search`. With fee outputs the first passed whatever was missing, because its initial balance omitted their accounts. So did four other cases.
