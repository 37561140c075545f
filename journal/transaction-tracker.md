# One tracker for unconfirmed transactions

## Problem

`wallet withdraw` exited with 0 twenty times, and nothing was paid. The test's miners took a transaction only from its second announcement on.

Two places in Bitcoin Core's source explain it. `submitpackage` first adds its transactions to the mempool, and then calls `BroadcastTransaction` for each (`src/rpc/mempool.cpp`).
That function adds a transaction to the unbroadcast set, which Core retries, only if it had to add it to the mempool itself (`src/node/transaction.cpp`). For one that the mempool has, it only relays.
So `submitpackage` announces once, even to no peer, and each repetition announces again. The source was read in stored copies of Core and its forks; no bitcoind was run.

Three earlier bugs had the same cause, and each got its own loop: a claim, a funding and its child. This is what each kind of transaction had:

| Kind | Announced again | Restored after an eviction | Checked for a conflict before its broadcast |
|---|---|---|---|
| funding | at each block, by the node or the gateway's caller | by a new signature, so only with K devices | yes |
| withdrawal | never | by a repeated command, until the approval expired | yes |
| payout | never | by a new payout | only before it was signed |
| split of the reserve | never | by a new split | yes |
| mutual close | at each block, by the node's task; never by a resolver that waited for it | the same | not needed |

## Options

| Option | Result |
|---|---|
| Call `sendrawtransaction` first | Rejected. Core then retries only until one peer has asked for the transaction, and restores nothing. With `-privatebroadcast` it skips the mempool, where fee bumps need it. |
| A fourth loop, for withdrawals | Rejected. The new cases show that payouts and the resolver's mutual closes had the same bug. |
| A tracker that stores its transactions | Rejected. A file does not reach a standby, and adds a format. The voters have a funding's terms, the node's log has its closes, and the mempool has a withdrawal. |
| A tracker that also signs fee bumps | Rejected. Each kind has its own signer, cap and authority: the gateway's caller pays for a funding's child, and an approval expires. A tracker without a signer also works without the voters. |
| **A tracker without keys or files** | Chosen. |

## Design

`onchain/src/tracker` has three parts:

- `ChainSnapshot` has one state for each input: spent at some depth, unspent, not in the mempool, or unknown. `compute_status` turns them into the transaction's status.
- `decide_action` maps that status to a submission, a wait, a retry or the removal. Unit tests check it for every pair of input states and every policy.
- `Tracker` runs both at each block, and 10 s after a failure.

An owner passes a signed transaction with two policies. `ConflictPolicy` says whether it may replace another spend. `Restoration` is asked at each check:

| Kind | Conflicts | Restored |
|---|---|---|
| funding | yields | while its inputs are reserved, its slot is not retired, and 2,016 blocks have not passed |
| withdrawal | yields | while no other transaction of the process has leased an input |
| payout, split | yields | never; its owner signs a new one at the current estimate, for the current destination |
| mutual close | replaces | until the channel closes on the ledger; the resolver then decides |

The node and the gateway also adopt each withdrawal in their mempool, which its lock time identifies. That covers a restart, a standby and a command that has exited.

Claims and commitments replace, and are never restored, because the resolver signs a new version at the current feerate. They had their own loop, which announced every 6 blocks, and their own
submission of a package; both are deleted. A commitment and its anchor spend have separate entries: with one entry, the tracker would keep submitting a child that another watchtower has replaced.
The sweeps of a recovery's key search remain outside. They run without a ledger index, and are submitted again in each round.

## Cost

Each block costs one `gettxspendingprevout` and one submission for each tracked transaction, and on the node one `gettxspendingprevout` for each 256 outputs of the accounts.
Core skips the peers that it has already told, so an announcement reaches only new connections.

## Wrong guesses

- That a tracked withdrawal should lease its inputs, as a funding does. A claim with a deadline could then not take them.
- That a check at each block suffices. A `channel open` before the next block took an evicted withdrawal's input, so it was never paid. So withdrawals were restored before a funding's inputs were selected.
- That this restoration suffices. It missed a second withdrawal, and a real mempool refuses what it has just evicted for its feerate. Fundings and withdrawals now skip or refuse the inputs of a tracked withdrawal, which needs no call
  (`onchain/funding_cancels_evicted_withdrawal`, `onchain/withdrawal_cancels_evicted_withdrawal`, `gateway/evicted_withdrawal_frees_its_input`).
  Exit status 3 until a confirmation would also cover a claim and a restart, but changes what every script sees.
- That the node never announced a reorganized mutual close. Its task resumes and does, so the first version of that case passed on the old programs. A watchtower did not.
- Three cases used an eviction to free a transaction's inputs, and failed because the tracker restored it. They now restart the node after the eviction.

## What remains

A withdrawal that is evicted while no node or gateway runs needs a repeated `wallet withdraw`. So does a higher fee.

## Tests

`onchain/withdrawal_is_never_announced_again`, `onchain/evicted_wallet_transactions_stay_absent`, `onchain/reorganized_mutual_close_is_never_announced` and
`operator/payout_is_never_announced_again` fail at `17c5a26e`, and pass there with `--control`.
