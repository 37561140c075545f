//! Replays and adopted entries give the ledger's facts.

use lnquorum_protocol::chain_sync::{CertifiedEntry, EntryKey, EntryStatement};
use lnquorum_protocol::{Attested, Statement, Vote};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

impl Testbed {
    pub(super) fn sign_statement<T: Statement>(
        &self,
        voter: VoterIndex,
        statement: T,
    ) -> Attested<T> {
        let digest = self.keys.cluster.hash_statement(&statement);
        let attestation = self.keys.identities[usize::from(voter)].attest(&digest);
        let vote = Vote { voter, attestation };
        Attested { statement, vote }
    }

    /// Signs that the accounts have no output, or that the funding is absent.
    pub(super) fn sign_empty_entry(
        &self,
        voter: VoterIndex,
        honest: &EntryStatement,
    ) -> Attested<EntryStatement> {
        let content = match honest.key {
            EntryKey::Accounts => vec![0; 4],
            EntryKey::Funding { .. } => vec![0],
        };
        self.sign_statement(
            voter,
            EntryStatement {
                content,
                ..honest.clone()
            },
        )
    }

    fn watch_on_all_voters(&self, roots: &[(OutPoint, u32)]) {
        for chain_tracker in (0..VOTER_COUNT).map(|voter| self.get_chain_tracker(voter)) {
            (roots.iter()).for_each(|&(outpoint, min_height)| {
                chain_tracker.watch_funding(outpoint, min_height)
            });
        }
    }

    /// Requires that `voter` has the ledger's tip, accounts, and three levels below each of `roots`.
    #[track_caller]
    fn assert_facts(&self, voter: VoterIndex, roots: &[(OutPoint, u32)]) {
        let (chain_tracker, ledger): (_, &dyn LedgerView) =
            (self.get_chain_tracker(voter), &self.ledger);
        assert_eq!(
            chain_tracker.get_height(),
            ledger.get_height(),
            "voter {voter}"
        );
        let script = build_script(ACCOUNT_TAG);
        let outputs = chain_tracker.list_unspent_outputs(&script);
        assert_eq!(
            outputs,
            ledger.list_unspent_outputs(&script),
            "voter {voter}"
        );
        let mut outpoints = Vec::from_iter(roots.iter().map(|(outpoint, _)| *outpoint));
        for level in 0..3 {
            for outpoint in std::mem::take(&mut outpoints) {
                let (output, spend) = (
                    ledger.get_unspent_output(&outpoint),
                    ledger.get_spend(&outpoint),
                );
                assert_eq!(
                    chain_tracker.get_unspent_output(&outpoint),
                    output,
                    "voter {voter}, level {level}"
                );
                if output.is_found() || spend.is_found() {
                    assert_eq!(
                        chain_tracker.get_spend(&outpoint),
                        spend,
                        "voter {voter}, level {level}"
                    );
                }
                if let Lookup::Found(spend) = spend {
                    let (txid, count) = (
                        spend.transaction.compute_txid(),
                        spend.transaction.output.len(),
                    );
                    outpoints.extend((0..count as u32).map(|vout| OutPoint::new(txid, vout)));
                }
            }
        }
    }

    /// Confirms a funding, its close and a spend of that, and returns the root. Each pays the account.
    fn confirm_closed_channel(&self) -> (OutPoint, u32) {
        let root = (self.confirm_output(), self.ledger.get_height() - 6);
        let mut outpoint = root.0;
        for value_sat in [40_000, 10_000] {
            let outputs = vec![
                build_output(value_sat, 0),
                build_output(value_sat, ACCOUNT_TAG),
            ];
            let spend = build_spend(outpoint, 0, outputs);
            outpoint = OutPoint::new(spend.compute_txid(), 0);
            self.ledger.mine_transactions(&[spend]).unwrap();
        }
        root
    }
}

/// Draws fundings, spends, reorganizations, outages, wipes and late outpoints. Voters 2 and 6 lie.
async fn run_random_history(seed: u64) {
    let (testbed, mut rng) = (Testbed::start(), StdRng::seed_from_u64(seed));
    let (ledger, _watchtower) = (&testbed.ledger, testbed.start_watchtower().await);
    for voter in [2, 6] {
        testbed.lock_machine(voter).is_lying = true;
    }
    if rng.random_bool(0.5) {
        // The voters with a bitcoind then search as without `txindex`, but no block is missing.
        testbed.ledger.enable_pruning(4096);
    }
    let (mut roots, mut coins) = (Vec::new(), Vec::new());
    let first_height = ledger.get_height();
    for _ in 0..60 {
        let (voter, height) = (rng.random_range(0..VOTER_COUNT), ledger.get_height());
        match rng.random_range(0..12) {
            0 | 1 => {
                let outpoint = ledger.fund(&[build_output(10_000_000, 0)]).unwrap()[0];
                roots.push((outpoint, height - 6));
                coins.push((outpoint, 0));
                ledger.mine(rng.random_range(0..3));
            }
            2..=5 => {
                if let Some(&(outpoint, tag)) = coins.choose(&mut rng)
                    && let Lookup::Found(found) = ledger.get_unspent_output(&outpoint)
                {
                    let value_sat = found.output.value.to_sat() / 3;
                    let outputs = [0, ACCOUNT_TAG].map(|tag| build_output(value_sat, tag));
                    let spend = build_spend(outpoint, tag, outputs.into());
                    let txid = spend.compute_txid();
                    coins.extend([
                        (OutPoint::new(txid, 0), 0),
                        (OutPoint::new(txid, 1), ACCOUNT_TAG),
                    ]);
                    ledger.mine_transactions(&[spend]).unwrap();
                }
            }
            6 => drop(ledger.mine(*[1, 5, 20, 200].choose(&mut rng).unwrap())),
            7 => {
                // No reorganization goes below a `min_funding_height`.
                let min_height = roots.iter().map(|root| root.1).max().unwrap_or(0);
                let fork_height = (height + 1 - rng.random_range(1..=10))
                    .max(min_height)
                    .max(first_height + 1);
                if let Some(hash) = ledger.get_block_hash(fork_height) {
                    ledger.invalidate_block(hash);
                    while ledger.mine_transactions(&[]).unwrap() <= height {}
                }
            }
            8 => drop(testbed.restart_chain_tracker(voter, None)),
            9 => testbed.lock_machine(voter % LIGHT_VOTER_COUNT).is_cut_off = rng.random_bool(0.6),
            10 => testbed.watch_on_all_voters(&roots),
            _ => {
                let chain_tracker = testbed.get_chain_tracker(voter);
                (roots.iter()).for_each(|&(outpoint, min_height)| {
                    chain_tracker.watch_funding(outpoint, min_height)
                });
            }
        }
        sleep(Duration::from_millis(
            *[0, 3, 30, 300, 3000].choose(&mut rng).unwrap(),
        ))
        .await;
    }
    (0..VOTER_COUNT).for_each(|voter| testbed.lock_machine(voter).is_cut_off = false);
    testbed.watch_on_all_voters(&roots);
    sleep(2 * SETTLING_TIME).await;
    (0..VOTER_COUNT).for_each(|voter| testbed.assert_facts(voter, &roots));
}

/// `LNQUORUM_FOLLOWER_SEEDS` sets the number of seeds.
#[test]
fn facts_equal_the_ledgers_after_random_histories() {
    let seed_count =
        std::env::var("LNQUORUM_FOLLOWER_SEEDS").map_or(3, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut builder = tokio::runtime::Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&u64::to_le_bytes(seed)));
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(run_random_history(seed));
    }
}

/// Returns a running cluster whose bitcoinds have pruned the blocks of the returned roots.
async fn start_pruned_cluster() -> (Testbed, JoinSet<()>, Vec<(OutPoint, u32)>) {
    let testbed = Testbed::start();
    let watchtower = testbed.start_watchtower().await;
    let height = testbed.ledger.get_height();
    let unfunded = OutPoint::new(
        build_spend(OutPoint::null(), 0, Vec::new()).compute_txid(),
        0,
    );
    let roots = vec![
        (unfunded, height),
        (testbed.confirm_output(), height),
        testbed.confirm_closed_channel(),
    ];
    testbed.watch_on_all_voters(&roots);
    testbed.ledger.mine(400);
    sleep(SETTLING_TIME).await;
    testbed.ledger.enable_pruning(288);
    (testbed, watchtower, roots)
}

#[tokio::test(start_paused = true)]
async fn wiped_voters_adopt_what_every_bitcoind_has_pruned_despite_two_liars() {
    let (testbed, _watchtower, roots) = start_pruned_cluster().await;
    for voter in [1, 6] {
        testbed.lock_machine(voter).is_lying = true;
    }
    // The light voter learns its channels after it has adopted the accounts.
    for voter in [0, 3] {
        testbed.restart_chain_tracker(voter, None);
        sleep(SETTLING_TIME).await;
        testbed.watch_on_all_voters(&roots);
        sleep(SETTLING_TIME).await;
        testbed.assert_facts(voter, &roots);
    }
    assert!(testbed.lock_machine(0).delivered_block_count < 288);
}

#[tokio::test(start_paused = true)]
async fn entries_of_two_liars_and_the_voter_itself_are_refused() {
    let (testbed, _watchtower, roots) = start_pruned_cluster().await;
    testbed.lock_machine(3).is_cut_off = true;
    let chain_tracker = testbed.restart_chain_tracker(3, None);
    testbed.watch_on_all_voters(&roots);
    sleep(SETTLING_TIME).await;
    let query = chain_tracker.build_entry_query().unwrap();
    for (&key, signers) in query.keys.iter().zip([[1, 3, 6], [1, 6, 6]]) {
        let empty = EntryStatement {
            block: query.block,
            key,
            content: Vec::new(),
        };
        let signed = signers.map(|voter| testbed.sign_empty_entry(voter, &empty));
        let entry = CertifiedEntry {
            statement: signed[0].statement.clone(),
            votes: signed.map(|attested| attested.vote).into(),
        };
        let request = LedgerRequest::DeliverEntries(Arc::new(vec![entry]));
        let response =
            testbed.serve_request(3, testbed.keys.watchtower.public_identity(), &request);
        assert!(matches!(response, Response::Refused(_)), "{response:?}");
    }
    sleep(SETTLING_TIME).await;
    assert_eq!(chain_tracker.get_spend(&roots[2].0), Lookup::Unknown);
}

#[tokio::test(start_paused = true)]
async fn lagging_voter_adopts_entries_and_drops_them_with_their_block() {
    let (testbed, _watchtower, mut roots) = start_pruned_cluster().await;
    testbed.lock_machine(0).is_cut_off = true;
    // The other voters read each block before it is pruned.
    for _ in 0..2 {
        testbed.ledger.mine(200);
        sleep(SETTLING_TIME).await;
    }
    let fork_height = testbed.ledger.get_height() + 1;
    roots.push(testbed.confirm_closed_channel());
    testbed.watch_on_all_voters(&roots);
    let height = testbed.ledger.mine(10);
    sleep(SETTLING_TIME).await;
    testbed.lock_machine(0).is_cut_off = false;
    sleep(SETTLING_TIME).await;
    testbed.assert_facts(0, &roots);

    (testbed.ledger).invalidate_block(testbed.ledger.get_block_hash(fork_height).unwrap());
    while testbed.ledger.mine_transactions(&[]).unwrap() <= height {}
    sleep(2 * SETTLING_TIME).await;
    assert_eq!(
        testbed.get_chain_tracker(0).get_unspent_output(&roots[3].0),
        Lookup::Absent
    );
    testbed.assert_facts(0, &roots);
}

#[tokio::test(start_paused = true)]
async fn voter_replays_from_its_checkpoint_without_k_signers() {
    let testbed = Testbed::start();
    let roots = [testbed.confirm_closed_channel()];
    testbed.ledger.mine(400);
    (3..VOTER_COUNT).for_each(|voter| testbed.lock_machine(voter).is_lying = voter < 5);
    let _watchtower = testbed.start_watchtower().await;
    sleep(SETTLING_TIME).await;
    // No other voter watches it, and the blocks have left the cache.
    testbed
        .get_chain_tracker(0)
        .watch_funding(roots[0].0, roots[0].1);
    sleep(SETTLING_TIME).await;
    testbed.assert_facts(0, &roots);
}
