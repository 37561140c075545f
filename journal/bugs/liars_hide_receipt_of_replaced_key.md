# Lying voters hid the receipt of a replaced node key

**Found by** a model's reading of the client.

**Symptom.** A node with a new key found no receipt for released parts. It would fail them at once, although another process may claim one.

**Cause.** Such a receipt needs K reporters. The read ended at the first quorum, which shares only K voters with the write's, and K-1 of those can lie.

**Fix.** While the voters that have not responded can bring a reported receipt to K reporters, the read waits for them, as a disputed read of preimages does.

**Cost.** Such a read can take one request timeout, or 1 s if those voters are down. Nothing on an update's path.

**Open.** If an honest holder is down as well, the receipt stays hidden. Fewer reporters cannot suffice: the node settles a reported receipt of its own invoice, so liars could have it fulfill a part of the amount.
Waiting without a timeout would stop all invoices while a voter is down, after a key's replacement during an unfinished write.

**Tests.** `two_lying_voters_cannot_hide_the_receipt_of_a_replaced_key`; `two_lying_voters_and_a_stopped_one_cannot_hide_the_receipt_of_a_replaced_key` is expected to fail. Both run the client and real voter state machines, because the programs cannot lie.
