//! A source withholds the bodies of true blocks, and delivers true entries that nothing has asked for.

use lnquorum_protocol::chain_sync::{
    BlockDemand, BlockId, CertifiedEntry, EntryKey, EntryQuery, EntryStatement,
};
use lnquorum_testkit::ledger::forge_block;

use super::*;

impl Testbed {
    fn get_tip_id(&self) -> BlockId {
        let height = self.ledger.get_height();
        BlockId::new(height, self.ledger.get_block_hash(height).unwrap())
    }

    /// Gives voter 0 every header of the ledger, and no body.
    async fn deliver_all_headers(&self) {
        let demand = BlockDemand {
            locator: vec![BlockId::new(0, self.ledger.get_block_hash(0).unwrap())],
            blocks: Vec::new(),
        };
        let rpc = connect(&self.ledger);
        let delivery = rpc.read_delivery(self.get_tip_id(), &demand).await.unwrap();
        let request = LedgerRequest::DeliverBlocks(delivery.into());
        self.serve_request(0, self.keys.watchtower.public_identity(), &request);
    }

    /// Gives `voter` the entry `key` of the ledger's tip, from voters 4 to 6 and with the node's key.
    async fn deliver_entry(&self, voter: VoterIndex, key: EntryKey) {
        let sender = self.keys.node.public_identity();
        let request = LedgerRequest::AttestEntries(Arc::new(EntryQuery {
            block: self.get_tip_id(),
            keys: vec![key],
        }));
        let signed = [4, 5, 6].map(
            |signer| match self.serve_request(signer, sender, &request) {
                Response::Ledger(LedgerResponse::Entries(mut entries)) => entries.remove(0),
                response => panic!("{response:?}"),
            },
        );
        let statement: EntryStatement = signed[0].statement.clone();
        let votes = signed.map(|attested| attested.vote).into();
        let entries = Arc::new(vec![CertifiedEntry { statement, votes }]);
        let response = self.serve_request(voter, sender, &LedgerRequest::DeliverEntries(entries));
        assert_eq!(response, Response::Recorded);
        sleep(Duration::from_secs(1)).await;
    }

    /// Makes voter 0 adopt the accounts of the ledger's tip.
    async fn force_adoption(&self) {
        sleep(SETTLING_TIME).await;
        self.deliver_all_headers().await;
        self.deliver_entry(0, EntryKey::Accounts).await;
        // The view is fresh once a source names the adopted tip.
        self.deliver_all_headers().await;
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn adoption_keeps_no_output_or_spend_of_a_forged_block() {
    let testbed = Testbed::start();
    let _watchtower = testbed.start_watchtower().await;
    let outputs = [build_output(100_000, 0), build_output(100_000, ACCOUNT_TAG)];
    let outpoints = testbed.ledger.fund(&outputs).unwrap();
    let height = testbed.ledger.mine(1);
    sleep(SETTLING_TIME).await;
    testbed.lock_machine(0).is_cut_off = true;
    let deposit = build_spend(outpoints[0], 0, vec![build_output(90_000, ACCOUNT_TAG)]);
    let spend = build_spend(outpoints[1], ACCOUNT_TAG, vec![build_output(90_000, 0)]);
    let parent = testbed.read_tip_block().await.header;
    let forged = [forge_block(
        &parent,
        height + 1,
        vec![deposit.clone(), spend.clone()],
    )];
    testbed.deliver(&forged, &forged);

    testbed.ledger.mine(120);
    let height = testbed.ledger.mine_transactions(&[spend]).unwrap();
    testbed.force_adoption().await;
    let chain_tracker = testbed.get_chain_tracker(0);
    assert_eq!(chain_tracker.get_height(), Some(height));
    assert_eq!(
        chain_tracker.get_account_spend_depth(&outpoints[1]),
        Lookup::Found(1)
    );

    let deposit_outpoint = OutPoint::new(deposit.compute_txid(), 0);
    testbed.ledger.mine_transactions(&[deposit]).unwrap();
    testbed.lock_machine(0).is_cut_off = false;
    sleep(SETTLING_TIME).await;
    assert!(
        chain_tracker
            .get_unspent_output(&deposit_outpoint)
            .is_found()
    );
}

#[tokio::test(start_paused = true)]
async fn withheld_bodies_do_not_replace_the_feerate_with_the_fallback() {
    let testbed = Testbed::start();
    let _watchtower = testbed.start_watchtower().await;
    testbed.ledger.set_behavior(Behavior::from_flat_feerate(2));
    testbed.ledger.mine(6);
    sleep(SETTLING_TIME).await;
    testbed.lock_machine(0).is_cut_off = true;
    let height = testbed.ledger.mine(20);
    testbed.force_adoption().await;
    let chain_tracker = testbed.get_chain_tracker(0);
    assert_eq!(chain_tracker.get_height(), Some(height));
    assert_eq!(chain_tracker.get_feerate().to_sat_per_vb_floor(), 2);
}

#[tokio::test(start_paused = true)]
async fn light_voter_near_the_tip_adopts_nothing() {
    let testbed = Testbed::start();
    let _watchtower = testbed.start_watchtower().await;
    sleep(SETTLING_TIME).await;
    let chain_tracker = testbed.get_chain_tracker(0);
    let scan_depth = chain_tracker.get_account_scan_depth().unwrap();
    testbed.lock_machine(0).is_cut_off = true;
    testbed.ledger.mine(1);
    testbed.force_adoption().await;
    testbed.lock_machine(0).is_cut_off = false;
    sleep(SETTLING_TIME).await;
    // An adoption at each block would keep this below the depth at which a budget ends.
    assert_eq!(chain_tracker.get_account_scan_depth(), Some(scan_depth + 1));
}

#[tokio::test(start_paused = true)]
async fn voter_with_all_blocks_in_its_bitcoind_adopts_nothing() {
    let testbed = Testbed::start();
    let outpoint = testbed.confirm_output();
    let close = build_spend(outpoint, 0, vec![build_output(90_000, 0)]);
    testbed.ledger.mine_transactions(&[close]).unwrap();
    for voter in [4, 5, 6] {
        testbed.get_chain_tracker(voter).watch_funding(outpoint, 0);
    }
    testbed.ledger.mine(4000);
    sleep(SETTLING_TIME).await;
    // Its search takes several seconds, because each call takes 1 ms.
    let chain_tracker = testbed.get_chain_tracker(3);
    chain_tracker.watch_funding(outpoint, 0);
    let key = EntryKey::Funding {
        outpoint: Consensus(outpoint),
        min_height: 0,
    };
    testbed.deliver_entry(3, key).await;
    assert_eq!(chain_tracker.get_spend(&outpoint), Lookup::Unknown);
    sleep(SETTLING_TIME).await;
    assert!(chain_tracker.get_spend(&outpoint).is_found());
}
