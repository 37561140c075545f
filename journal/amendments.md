# Replaced keys and expired amendments

Both defects have one shape. A voter that was down must accept something old, and so it also accepted
something old that no honest voter had ever seen. The tests are in
`crates/client/tests/client/amendments.rs`; three of the five failed before the fixes.

## An expired amendment could be submitted

Voters ignored the expiry of an amendment, because one that was down must adopt it later. Anyone with
a copy of an abandoned proposal, and any participant's key, could therefore change the limits or the
node's key at any time. Worse, the consoles free a version once its proposal has expired, so the old
and the new amendment could split the voters.

| Option | Verdict |
|---|---|
| Check the expiry everywhere | A voter that is down for a day can never rejoin. |
| Check it only for the console's role | The node relays amendments, and may be hostile. |
| A certificate of the submission, stored with the amendment | A second round, a new stored format, and none exists for earlier amendments. |
| **Accept an expired one if K voters state that they have it** | Chosen. Reports are already signed and list amendments, so it needs one request and stores nothing new. |

The coordinators need the same rule. Otherwise one liar could hand the node an expired amendment, and
the node would name a settings version that no honest voter accepts. They do remember its node key,
so that a watchtower never overlooks a pending step.

The price: an amendment that expires with fewer than K voters stays with them. `propose` then builds
on the version before it, so that the same change can be approved again. The first draft built on the
longest list, which would have blocked every later amendment.

## A replaced node key and a liar stalled a restarted voter

A starting voter took over every valid step and close request that any past coordinator key had
signed, since it might have voted for it. In the test, the old key signs a conflicting step and a
close request, two liars report them, and the next update never finishes.

| Option | Verdict |
|---|---|
| Ignore replaced keys | Gives up the protection of a voter with an old disk even when every reporter has the item. |
| Require K-1 reporters | Exactly what a forgotten vote in a certificate guarantees, but also what K-1 liars can forge. |
| Wait for 2K-1 reports, which always decide | A start would then need more voters than P8 allows. |
| **Require K reporters** | Chosen. A tie of K-1 against K-1 is dropped. That matters only to a voter with an old disk, which P6 already counts as faulty. |

Counting alone is not enough. A voter that was down during the replacement takes the old key for the
current one until an honest report arrives, and the liars can report first. So the items are validated
as they arrive, and applied after the last report.

Left: a node that starts finishes any valid pending step that a voter reports, also from a replaced
key. It cannot tell a liar from the only honest voter that is locked on the step. The step passes the
policy, but the peer may then close the channel.
