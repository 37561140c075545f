# The node adopted an amendment that then expired on one voter

**Found by** a model-run reading of the amendments' fixes.

**Symptom.** During an outage, the node read an unexpired amendment from one voter. It expired there, and no quorum voted on the node's steps until it was approved again.

**Cause.** A coordinator adopted an unexpired amendment before it relayed it.

**Fix.** It relays first, and adopts any amendment only on K voters' reports. It sends those to all voters, who can so adopt it after its expiry.

**Cost.** Two more round trips before a coordinator uses an amendment.

**What remains.** The voters that have such an amendment keep it until any later one replaces it. With K-1 other voters silent, it can block forwards, or a ballot if it changes the coordinators' keys.
No voter may drop it then: the same answers arise if its submission succeeded, K-1 of those voters are silent and K-1 lie. Dropping it would readmit a stolen key.

**Test.** `node_does_not_adopt_an_amendment_that_expires_on_one_voter`.
