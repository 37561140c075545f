# Commands that move funds

An operator's trial of 5090ac4 found the faults below. The tests are in
`crates/lnquorum/tests/system/commands`. The earlier tests missed them because each ran a command
once, on a healthy cluster with four wallet outputs, and with files that the product had written.

## Withdrawals

An approval named one required input and left the others to the node's coin selection, which stops
at 128. A withdrawal of 2,000 outputs' worth passed three consoles and then failed.

| Option | Verdict |
|---|---|
| Raise the limit | A standard transaction holds about 1,700 inputs, and a signing request 256. |
| Let the node consolidate first | It needs no approval to be safe, but a hostile node could repeat it and burn fees without a bound, and merge the fee reserve's outputs. |
| Devices count what they have paid | That is state, which a rolled-back device loses, and different sets of K devices would each pay. |
| One required input for each transaction, the rest free | "Everything" has no fixed amount then, and the reserve's outputs can be merged. |
| A hash of each input list | The approval stays small, but the lists need a second carrier to the node. |
| **List each transaction's inputs, amount and fee limit** | No state. The ledger lets each transaction confirm once. `propose` finds out whether it can be paid. |

The costs: the approval has 44 bytes an input and travels with each signing request, and any spend of
one input voids its transaction. Selection takes the largest outputs, which the node's own selection
takes last. At the limit of 32,768 inputs, proposing and approving took 1.7 s and the 128
transactions 19 s, in a debug build on a 32-core machine that other work kept overloaded.

When all inputs of a transaction are spent, the node cannot tell by whom without an index of spends.
It says that instead of guessing. Proposals of the old form can be shown but not used, which keeps one
code path; they were valid for at most seven days.

## Failure that takes effect later

A close cannot be withdrawn once a voter may have voted for it, and an amendment spreads from one
voter. Checking the ledger or the quorum first would only narrow the window. So such commands say
`accepted, pending`. Exit status 0 was rejected, because `submit && start the new node` would go on
too early, and 1 is the fault; they exit with 3. A lost control connection counts as pending too.

One case remains: a lying voter can answer "refused" and keep the approval. If it was the only voter
reached, `submit` exits with 1 and the act, which K consoles did approve, can still spread.

## Force close after a mutual close

The node asks the ledger, not its memory, so the check survives a restart. A mutual close that pays
less than 90% of the 144-block estimate is replaced, or a peer could hold the funds with a low fee.
The first test passed on the unfixed code: at exactly the estimate, the resolver does not outbid the
mutual close. It fails once the estimate rises by 8% and the wallet can pay for anchors.

## Reading a store

Opening a store upgraded its marker, checkpointed SQLite's log and replayed the journal. A temporary
copy would put secrets and gigabytes on another disk. SQLite's read-only mode still creates a
shared-memory file and a missing log; `immutable=1` ignores the log, and so the last commits. The
reader uses `immutable=1` only without a log, and otherwise the exclusive locking mode without locks,
under the directory's own lock. The journal and the steps are replayed in memory. An existing test
had asserted that reading removes the stored steps; it now asserts the opposite.

`recover status` still writes the ledger's search index into the recovery's own directory, so that
the next step does not search again.

## Files and output

A manifest proves only that its own voters signed it. The key file has the fingerprint that the
operator confirmed, so `wallet address`, `backup` and `restore` now open it, at the price of a
passphrase. A second fingerprint outside the encryption could be replaced with the manifest.

Of 73 re-encoded variants of the two configurations and the limits file, 54 gave the same result after
the byte order mark was handled, and 17 were refused with the cause. A missing limit gives its
default, as documented; an empty limits file did so too, and is now refused. Of 22 passphrase
variants, three had the same words and were refused: decomposed accents, trailing spaces and a blank
line. Passphrases are now normalized, and the verbatim input is tried second, for older key files.

Restoring the default action of SIGPIPE would stop `channel close --all | head` halfway, and kill a
daemon on a socket write. The printing macros are replaced instead, so new commands are covered too.

## The operator's key

The cluster id hashes the settings, and the fingerprint the roster, so neither could get a plain new
field. Deriving the role from the participant's name would have changed existing cluster ids.
Settings with operator keys get a prefix, and the roster a bit in an existing byte. The key is not a
coordinator, so the existing checks of close requests in reports refuse it; a restricted watchtower
key counts like any replaced key. A cluster that 5090ac4 had set up kept its fingerprint and address
and took the amendment.
