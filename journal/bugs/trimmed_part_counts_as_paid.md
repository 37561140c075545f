# `pay` counted a part without an output as paid

**Found by** a model's reading of the resolver.

**Symptom.** The peer fulfilled one of two parts on a channel, and closed it. The other part was too small for an output, and `pay` exited with 0. The gateway sent `htlc_fulfilled` for it.

**Cause.** A part without an output counted as paid if the record had its preimage from any HTLC.

**Fix.** It counts only if the certified state, a pending step or a ballot's version fulfills that very HTLC.

**Limit, by reading.** A ballot's version names no ids. If one uncertified step fulfills one part and fails another, and a ballot closes with it, both count as paid.

**Tests.** `node/trimmed_part_counts_as_paid` and `gateway/pending_fulfillment_pays_trimmed_sibling`.
