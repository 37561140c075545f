# A node with a new key failed one part, and a watchtower claimed the other

**Found by** a model-run test of the node.

**Symptom.** One device had a receipt's preimage when the node's key was replaced. The new node failed the large part at once. A watchtower later revealed the preimage for the small part.

**Cause.** The node ignored a receipt that it could not decrypt. A reader finished a begun disclosure even after a part had failed.

**Fix.** The node holds the parts of such a receipt if K voters report it. It fulfills all once it has the preimage, or fails all at the failure height. No reader finishes a disclosure after a part has failed.

**Cost.** A starting node reads the receipts twice. After a change of its key, an undisclosed payment waits for a watchtower or the failure height.

**Tests.** `node/new_node_key_splits_receipt`, `reader_does_not_complete_a_disclosure_after_a_part_has_failed`.
