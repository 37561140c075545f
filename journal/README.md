# Journal

Each entry records one decision, with the options and figures of its time. The [manual](../README.md#documentation) describes the current product.

[`bugs/`](bugs) has one entry for each reproduced bug: its finder, symptom, cause, fix and test.

## Agreement

- [The quorum rule](quorum-rule.md)
- [Hold and revoke in one step](merged-step.md)
- [Checking merged steps and close ballots](ballot-model.md)
- [Agreeing on a step before voting on it](step-decisions.md)
- [Two node processes with one key](failover.md)
- [Electing the active host](election.md)
- [What a standby needs, and how it gets it](standby-data.md)
- [Dialing peers, and the proxy](outbound-connections.md)
- [Vote-locked outputs, and the rounds of a busy channel](vote-locked-outputs.md)
- [Evidence that a coordinator can compute alone](forgeable-evidence.md)
- [Replaced keys and expired amendments](amendments.md)
- [Detecting a silent partition](partition-detection.md)
- [What blocks a read](blocked-reads.md)

## Cryptography and keys

- [Weighted terms or share points (VPSS1) for per-commitment points](weighted-terms.md)
- [Which curve library does which operation](curve-libraries.md)
- [Less cryptography on a device, and its price in CPU time](less-cryptography.md)
- [Set-up over public files](set-up.md)
- [Set-up over the network](file-relay.md)
- [Rotation](rotation.md)
- [Fewer steps for the operator](operator-steps.md)

## Policy and forwards

- [Rules that span channels: routes and tickets](cross-channel-rules.md)
- [Forwards that outlive their checks](unused-routes.md)
- [A model of a forward's whole life](forward-model.md)
- [HTLCs that share a hash](shared-hashes.md)
- [Preimages outside the sequence](recorded-preimages.md)
- [One decision for each received payment](receipts.md)
- [Limits that hold for the cluster: the allowance book](allowances.md)
- [The allowance table at scale, and under peers that never resolve](allowance-table.md)
- [What a commitment fee can cost us](commitment-fees.md)

## On chain

- [Channel transactions and messages](channel-transactions.md)
- [Zero-fee commitments](zero-fee-commitments.md)
- [On-chain resolution without stored state](on-chain-resolution.md)
- [The fee reserve](fee-reserve.md)
- [Shares of the fee reserve](reserve-shares.md)
- [Half of a forward for each channel](half-shares.md)
- [The race between a signature and the reserve's fees](reserve-race.md)
- [Fee outputs: one budget for each HTLC](fee-outputs.md)
- [Budgets in the coordinator](budget-client.md)
- [Creating, counting and collecting fee outputs](fee-output-maintenance.md)
- [Splitting the pool](pool-splits.md)
- [One tracker for unconfirmed transactions](transaction-tracker.md)
- [Withdrawals after a failover or a reorganization](withdrawal-copies.md)
- [Paying claims from budgets](budget-claims.md)
- [Who pays on-chain fees](who-pays-fees.md)
- [Pinning and missing fee estimates](mempool-pinning.md)
- [Following Bitcoin Core 31](bitcoin-core-31.md)
- [A ledger that fails, old channels, and the index on disk](ledger-faults.md)

## Node, client and gateway

- [Many channels in one funding transaction](batch-opening.md)
- [Decisions as types without I/O](client-layout.md)
- [Choosing signers, and what is fetched ahead](signer-selection.md)
- [Merging a channel's work into steps](step-merging.md)
- [The node against BOLTs 1, 2 and 9 and the taproot BOLT](bolt-requirements.md)
- [Onions: the library, what is stored, and replays](onions.md)
- [BOLT 8, and bounds on connections](peer-transport.md)
- [Paying a hash once, and being paid once](paying-once.md)
- [Invoices, and routes without gossip](routing.md)
- [Rebalancing with a node that may be hostile](rebalancing.md)
- [Closes that survive a restart, and the rules that the gateway shares](durable-closes.md)
- [Admission control](overload.md)
- [The gateway's contract](gateway-contract.md)
- [One gateway call for a step](gateway-one-call.md)
- [The resolver behind the gateway](gateway-resolver.md)
- [The history of the balances](accounting.md)

## Voters and storage

- [The voter daemon's threads](voter-daemon.md)
- [The device binary](device-binary.md)
- [Voters without bitcoind](light-voters.md)
- [A phone that gets no steps](dormant-voters.md)
- [The record store](record-store.md)
- [The layout of peer secrets](secret-layout.md)
- [Catch-up, the history copy and set-up at 100,000 channels](catch-up.md)
- [Lost disks and damaged files](lost-disks.md)

## Operation

- [Approvals, the audit and recovery](operator-tools.md)
- [Commands that move funds](operator-commands.md)
- [How many slots a recovery searches](key-search.md)
- [Making failures visible](silent-failures.md)

## Performance

- [How the benchmark measures and checks](benchmark-method.md)
- [Where the time goes](where-the-time-goes.md)
- [4,000 arrivals a second on separate machines](separate-machines.md)
- [Figures that the manual no longer has](earlier-figures.md)
- [Standard names](standard-names.md)
- [The baseline](baseline.md)
- [Capacity on separate machines, with merged steps](capacity.md)
- [The cost of an update: memory, overhead and overload](cost-of-an-update.md)
- [Reducing the curve work of an update](curve-costs.md)
- [Curve arithmetic in AVX-512 lanes](vector-arithmetic.md)
- [A device's CPU time without curve code of our own](default-build-cpu.md)
- [What a voter spends besides secp256k1](voter-overhead.md)
- [Lighter devices](lighter-devices.md)
- [A device's memory, and the floors of its CPU time and writes](device-memory.md)
- [A node that repeats no curve work, and warm channels](thin-node.md)
- [The pace of warming](warming.md)
- [Devices that stand by](standby-devices.md)
- [What a round costs above its floor](round-latency.md)
- [Sending a step while the log syncs it](overlapped-log.md)
- [The rest of a step's overhead](step-overhead.md)
- [Signing a forward beside the incoming revocation](early-offer.md)
- [Waiting for the peer's messages, with merged steps](merged-step-latency.md)
- [Bytes written](bytes-written.md)
- [A voter's writes with many channels](value-log.md)
- [The states of idle channels stay on disk](idle-states.md)
- [A channel with 966 HTLCs, and the cost of the simulated peers](full-channel.md)
- [The node's serial bottlenecks](node-bottlenecks.md)
- [What a watchtower's pass reads](watchtower-passes.md)
- [The figures of 0.4.0, and those that they replace](release-figures.md)
- [Why a restart waited for a slow device](reconnect-storm.md)
- [A takeover with 100,000 channels](large-takeover.md)

## Tests

- [Deterministic simulation](deterministic-simulation.md)
- [Generated workloads, and 20 reverted fixes](simulated-workloads.md)
- [The draw of 20 fixed bugs](simulated-workloads-draw.md)
- [100,000 seeds on 0.4.0](seed-sweep.md)
- [Attacks by a hostile node](hostile-node.md)
- [The promise check on separate machines](promise-check.md)
- [The load check](load-check.md)
- [Running the CI's jobs concurrently](parallel-ci.md)
- [Tests that changed with format 6](format-6-test-changes.md)
- [Races in the process tests](test-races.md)
- [The manual, followed on separate machines](runbook-check.md)
- [A fixture that can be resumed](stored-fixture.md)

## Reviews by language models

- [Review of the voter side](voter-review.md)
- [Review of the on-chain side](on-chain-review.md)
- [Second review: the reviewers' fixes](second-review.md)
- [Review of merged steps and close ballots](ballot-review.md)
- [Review of decisions, forwards, allowances and invoices](failover-review.md)
- [Review of the thin node and the other throughput changes](throughput-review.md)
- [Review of the allowlist, the gateway's resolver, the history and the last fixes](late-changes-review.md)
- [Review of rotation and the relay](rotation-review.md)
- [Review of step checks, fee shares and aborts](paid-forward-review.md)
- [Review of the shares, the incremental watchtower and the shorter rotation](stale-table-review.md)
- [A check of the fee outputs](fee-outputs-review.md)
- [Simulating attacks on each rule of the budgets](fee-attacks.md)
- [A check of the failover](failover-check.md)
- [A check of light voters](light-voters-check.md)
- [A check of batch opening and onions](opening-and-onion-check.md)
- [A check of invoices, routed payments and rebalancing](payments-check.md)
- [A check of the value log and the eviction](value-log-check.md)
- [A check of the batched and the vector curve arithmetic](curve-check.md)
- [A check of the overlapped log and of admission](overlapped-log-check.md)
