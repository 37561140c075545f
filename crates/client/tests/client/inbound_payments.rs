//! Received payments: the hold of their parts, the publication of their preimages, and the upgrade.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use lnquorum_channel::compute_payment_hash;
use lnquorum_client::{Client, PaymentHost, PaymentReceiver, PaymentVerdict, StepRequest};
use lnquorum_crypto::{IdentityKey, hash_tagged};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::{
    AdminOperation, Freeze, InboundPayment, InboundPaymentUpdate, IncomingHtlcId,
    LegacyInboundPayment, LegacyInboundPaymentHeader, LegacyInboundPaymentStage, Operation,
    PAYMENT_SLOT, PartStatus, Request, Response, Rule, StoredRecord, Update, VoterIndex,
};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::amendments::replace_node_key;
use crate::channel::TestChannel;
use crate::cluster::{HEIGHT, NOW_S, TestCluster, TestLedger, measure, wait_until};
use crate::preimages::{
    PREIMAGE, RECORD, commit_htlc, restart_voters, start_with_htlc, write_to_voters,
};

/// The blocks from [`HEIGHT`] to the expiries of the two parts.
const EXPIRY_BLOCKS: [u32; 2] = [100, 120];
/// The blocks from [`HEIGHT`] to the deadlines of the node and of a watchtower.
const DEADLINE_BLOCKS: [u32; 2] = [83, 87];

/// A payment on two channels.
struct Payment {
    cluster: TestCluster,
    channels: [TestChannel; 2],
    parts: Vec<IncomingHtlcId>,
}

/// Collects the parts that a process claims and fulfills.
#[derive(Default)]
pub struct TestHost {
    ledger: Arc<TestLedger>,
    claimed: Mutex<BTreeSet<IncomingHtlcId>>,
    fulfilled: Mutex<BTreeSet<IncomingHtlcId>>,
}

impl TestHost {
    pub fn new(cluster: &TestCluster) -> Self {
        Self {
            ledger: cluster.ledger.clone(),
            ..Self::default()
        }
    }
}

impl PaymentHost for TestHost {
    async fn refresh_ledger(&self) -> Option<u32> {
        self.ledger.get_height()
    }

    fn claim_part(&self, part: IncomingHtlcId, preimage: [u8; 32]) {
        assert_eq!(preimage, PREIMAGE);
        self.claimed.lock().insert(part);
    }

    async fn fulfill_parts(&self, parts: &[IncomingHtlcId], _: [u8; 32]) {
        self.fulfilled.lock().extend(parts);
    }
}

/// A running receiver.
struct NodeProcess {
    receiver: Arc<PaymentReceiver>,
    host: Arc<TestHost>,
    _task: AbortOnDropHandle<()>,
}

impl NodeProcess {
    /// Returns once the receiver has run for five seconds of simulated time.
    async fn start(client: &Client, payment: &Payment) -> Self {
        let (receiver, host) = (
            Arc::new(PaymentReceiver::new(client.clone())),
            Arc::new(TestHost::new(&payment.cluster)),
        );
        let task = tokio::spawn({
            let (receiver, host) = (receiver.clone(), host.clone());
            async move { receiver.run(&*host).await }
        });
        sleep(Duration::from_secs(5)).await;
        Self {
            receiver,
            host,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Returns the status that keeps each of `parts` from failing.
    fn try_failures(&self, parts: &[IncomingHtlcId]) -> Vec<Option<PartStatus>> {
        let results = parts.iter().map(|&part| self.receiver.fail_parts(&[part]));
        results
            .map(|result| result.err().map(|(_, status)| status))
            .collect()
    }

    fn count_fulfilled(&self) -> usize {
        self.host.fulfilled.lock().len()
    }
}

impl Payment {
    async fn start() -> Self {
        let (cluster, first) = start_with_htlc().await;
        let second = TestChannel::open(&cluster, &first.client).await;
        commit_htlc(&second, EXPIRY_BLOCKS[1]).await;
        first.client.reserve_payment_slot().await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let parts = [first.slot, second.slot]
            .map(|slot| IncomingHtlcId { slot, htlc_id: 0 })
            .into();
        Self {
            cluster,
            channels: [first, second],
            parts,
        }
    }

    /// Starts with a certified inbound payment record that nobody has published.
    async fn start_with_inbound_payment() -> Self {
        let payment = Self::start().await;
        payment.submit_inbound_payment().await;
        sleep(Duration::from_secs(1)).await;
        payment
    }

    fn get_client(&self) -> &Client {
        &self.channels[0].client
    }

    async fn submit_inbound_payment(&self) {
        let (client, key) = (self.get_client(), &self.cluster.node_key);
        let inbound_payment = InboundPayment::encrypt(
            &PREIMAGE,
            self.parts.clone(),
            key,
            &client.get_settings(),
            &mut rand::rng(),
        );
        let update = InboundPaymentUpdate {
            added: vec![inbound_payment.into()],
            removed: Vec::new(),
        };
        let request = StepRequest {
            slot: PAYMENT_SLOT,
            operations: vec![Operation::UpdateInboundPayments(update)],
            step_metadata: Vec::new(),
            peer_nonce: None,
        };
        client.submit(request).await.unwrap();
    }

    async fn mine_until(&self, mined_count: u32) {
        *self.cluster.ledger.mined_count.lock() = mined_count;
        sleep(Duration::from_secs(2)).await;
    }

    /// Gives the preimage to `voters`, as a lying voter could report it: for the first part only.
    fn record_first_part(&self, voters: &[VoterIndex]) {
        for &voter in voters {
            let (slot, preimages) = (self.parts[0].slot, vec![RECORD]);
            let request = Request::RecordPreimages {
                slot,
                sequence: 0,
                preimages,
            };
            assert_eq!(self.cluster.call_voter(voter, request), Response::Recorded);
        }
    }

    /// Returns, for each part, the number of voters that report its preimage.
    fn count_records(&self) -> Vec<usize> {
        let has_record = |voter, slot| {
            let response = self
                .cluster
                .call_voter(voter, Request::GetPreimages(vec![slot]));
            matches!(response, Response::Preimages(reports) if reports[0].preimages.contains_key(&RECORD))
        };
        (self.parts.iter())
            .map(|part| (0..7).filter(|&voter| has_record(voter, part.slot)).count())
            .collect()
    }

    fn count_disks_with_preimage(&self) -> usize {
        let has_preimage = |&voter: &VoterIndex| {
            (self.cluster.lock_host(voter).disk.values())
                .any(|value| value.windows(32).any(|window| window == PREIMAGE))
        };
        (0..7).filter(has_preimage).count()
    }

    fn set_dropping(&self, voters: std::ops::Range<VoterIndex>, is_dropping: bool) {
        voters.for_each(|voter| self.cluster.lock_host(voter).drops_requests = is_dropping);
    }

    /// Returns the number of parts that a new watchtower claims after one pass.
    async fn run_watchtower_pass(&self) -> usize {
        let (watchtower, host) = (
            self.cluster.start_watchtower().await,
            TestHost::new(&self.cluster),
        );
        watchtower.list_records().await.unwrap();
        watchtower.publish_inbound_payments(&host).await.unwrap();
        host.claimed.into_inner().len()
    }

    /// Puts an inbound payment record of format 5 from `sender` on the disks of `voters`, and restarts all voters.
    async fn store_legacy_inbound_payment(
        &self,
        stage: LegacyInboundPaymentStage,
        sender: &IdentityKey,
        voters: &[VoterIndex],
    ) {
        let header = LegacyInboundPaymentHeader {
            stage,
            epoch: None,
            payment_hash: compute_payment_hash(&PREIMAGE),
            incoming_htlc_ids: self.parts.clone(),
            min_expiry: HEIGHT + EXPIRY_BLOCKS[0],
        };
        let context = hash_tagged("lnquorum/receipt/v1", &header);
        let ciphertext = sender.encrypt_secret(
            &sender.public_identity(),
            &context,
            &PREIMAGE,
            &mut rand::rng(),
        );
        let inbound_payment = Arc::new(LegacyInboundPayment {
            header,
            ciphertexts: vec![ciphertext.unwrap()],
        });
        for (&voter, part) in voters
            .iter()
            .flat_map(|voter| self.parts.iter().map(move |part| (voter, part)))
        {
            let (key, value) =
                StoredRecord::InboundPayments(part.slot, [(0, inbound_payment.clone())].into())
                    .encode();
            self.cluster.lock_host(voter).disk.insert(key, value);
        }
        restart_voters(&self.cluster, self.get_client(), true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_publishes_an_inbound_payment_only_until_17_blocks_before_its_first_expiry() {
    for (mined_count, part_count, disk_count) in
        [(DEADLINE_BLOCKS[0], 2, 7), (DEADLINE_BLOCKS[0] + 1, 0, 0)]
    {
        let payment = Payment::start_with_inbound_payment().await;
        payment.mine_until(mined_count).await;
        assert_eq!(payment.count_disks_with_preimage(), 0);
        let node = NodeProcess::start(payment.get_client(), &payment).await;
        assert_eq!(
            (node.count_fulfilled(), payment.count_disks_with_preimage()),
            (part_count, disk_count)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn watchtower_publishes_an_inbound_payment_only_until_13_blocks_before_its_first_expiry() {
    for (mined_count, part_count) in [(0, 2), (DEADLINE_BLOCKS[1], 2), (DEADLINE_BLOCKS[1] + 1, 0)]
    {
        let payment = Payment::start_with_inbound_payment().await;
        payment.mine_until(mined_count).await;
        assert_eq!(payment.run_watchtower_pass().await, part_count);
        let disk_count = payment.count_disks_with_preimage();
        assert!(if part_count == 0 {
            disk_count == 0
        } else {
            disk_count >= 5
        });
    }
}

#[tokio::test(start_paused = true)]
async fn late_inbound_payment_is_not_published_if_only_one_of_the_two_heights_shows_it() {
    let late_count = DEADLINE_BLOCKS[1] + 1;
    for (mined_count, reported_count) in [(late_count, 0), (0, late_count)] {
        let payment = Payment::start_with_inbound_payment().await;
        for voter in 0..7 {
            payment.cluster.set_hook(voter, move |_, mut response| {
                match &mut response {
                    Response::Status(status) => {
                        status.ledger_height = Some(HEIGHT + reported_count)
                    }
                    Response::Preimages(reports) => (reports.iter_mut())
                        .for_each(|report| report.height = Some(HEIGHT + reported_count)),
                    _ => {}
                }
                Some(response)
            });
        }
        payment.mine_until(mined_count).await;
        assert_eq!(
            (
                payment.run_watchtower_pass().await,
                payment.count_disks_with_preimage()
            ),
            (0, 0)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn preimage_does_not_leave_before_a_quorum_has_stored_the_certificate() {
    let payment = Payment::start_with_inbound_payment().await;
    for voter in 0..3 {
        payment
            .cluster
            .set_hook(voter, |request, response| match request {
                Request::Commit(_) => Some(Response::Preimages(Vec::new())),
                _ => Some(response),
            });
    }
    let _node = NodeProcess::start(payment.get_client(), &payment).await;
    assert_eq!(
        (
            payment.run_watchtower_pass().await,
            payment.count_disks_with_preimage()
        ),
        (0, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn inbound_payment_with_a_failed_part_is_not_published() {
    let payment = Payment::start_with_inbound_payment().await;
    (payment.channels[1]
        .sign_remote(vec![Update::Fail { htlc_id: 0 }])
        .await)
        .unwrap();
    let _node = NodeProcess::start(payment.get_client(), &payment).await;
    assert_eq!(
        (
            payment.run_watchtower_pass().await,
            payment.count_disks_with_preimage()
        ),
        (0, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn each_part_of_an_unpublished_inbound_payment_is_held_until_one_block_before_its_expiry() {
    let payment = Payment::start_with_inbound_payment().await;
    payment.mine_until(DEADLINE_BLOCKS[1] + 1).await;
    let (node, listed) = (
        NodeProcess::start(payment.get_client(), &payment).await,
        Some(PartStatus::Listed),
    );
    for (mined_count, expected) in [
        (98, [listed; 2]),
        (99, [None, listed]),
        (118, [None, listed]),
        (119, [None; 2]),
    ] {
        payment.mine_until(mined_count).await;
        assert_eq!(
            node.try_failures(&payment.parts),
            expected,
            "after {mined_count} blocks"
        );
    }
    let verdict = (node.receiver)
        .settle_payment(PREIMAGE, &payment.parts, &*node.host)
        .await;
    assert!(matches!(verdict, Ok(PaymentVerdict::Refused(_))));
    assert_eq!(payment.count_disks_with_preimage(), 0);
}

#[tokio::test(start_paused = true)]
async fn hold_does_not_end_without_the_reports_of_a_quorum() {
    let payment = Payment::start_with_inbound_payment().await;
    payment.mine_until(DEADLINE_BLOCKS[1] + 1).await;
    let node = NodeProcess::start(payment.get_client(), &payment).await;
    payment.set_dropping(0..3, true);
    payment.mine_until(200).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(
        node.try_failures(&payment.parts),
        [Some(PartStatus::Listed); 2]
    );
}

/// A repeated call cannot pass the checks of a new payment any more.
#[tokio::test(start_paused = true)]
async fn one_record_of_one_part_settles_all_parts_at_any_height() {
    let payment = Payment::start_with_inbound_payment().await;
    payment.record_first_part(&[0]);
    payment.mine_until(EXPIRY_BLOCKS[0] + 5).await;
    let node = NodeProcess::start(payment.get_client(), &payment).await;
    assert_eq!(
        (node.count_fulfilled(), payment.count_records()),
        (2, vec![7; 2])
    );
    assert_eq!(
        node.try_failures(&payment.parts),
        [Some(PartStatus::Paid); 2]
    );
    let verdict = (node.receiver)
        .settle_payment(PREIMAGE, &payment.parts, &*node.host)
        .await;
    assert_eq!(verdict, Ok(PaymentVerdict::Settled));
}

#[tokio::test(start_paused = true)]
async fn fulfilled_part_settles_the_other_at_any_height() {
    let payment = Payment::start_with_inbound_payment().await;
    let (htlc_id, preimage) = (0, PREIMAGE);
    (payment.channels[0]
        .sign_remote(vec![Update::Fulfill { htlc_id, preimage }])
        .await)
        .unwrap();
    payment.mine_until(EXPIRY_BLOCKS[0]).await;
    assert_eq!(payment.run_watchtower_pass().await, 2);
    assert!(payment.count_records()[1] >= 5);
}

/// The reader is a recovery with three devices, which asks only for the first part.
#[tokio::test(start_paused = true)]
async fn reader_stores_a_minoritys_record_for_all_parts_before_it_returns_it() {
    let payment = Payment::start_with_inbound_payment().await;
    payment.record_first_part(&[0]);
    payment.mine_until(EXPIRY_BLOCKS[0]).await;
    let reader = payment.cluster.start_watchtower().await;
    reader.list_records().await.unwrap();
    payment.set_dropping(3..7, true);
    let states = vec![reader.get_state(payment.parts[0].slot).unwrap()];
    payment
        .cluster
        .set_hook(2, |request, response| match request {
            Request::RecordPaymentPreimage { .. } => Some(Response::Preimages(Vec::new())),
            _ => Some(response),
        });
    payment
        .cluster
        .set_hook(1, |request, response| match request {
            Request::GetPreimages(_) => Some(Response::Preimages(vec![Default::default()])),
            _ => Some(response),
        });
    let listing = reader
        .list_preimage_heights(states.clone(), 3)
        .await
        .unwrap();
    assert!(
        listing.check_complete().is_err()
            && listing.list_preimages().values().all(BTreeSet::is_empty)
    );
    payment.cluster.lock_host(2).hook = None;
    assert_eq!(reader.list_preimages_of(states, 3).await.unwrap().len(), 1);
    payment.set_dropping(3..7, false);
    payment.cluster.lock_host(1).hook = None;
    assert_eq!(payment.count_records(), [3; 2]);
}

#[tokio::test(start_paused = true)]
async fn voter_records_a_payments_preimage_for_all_parts_or_for_none() {
    let payment = Payment::start().await;
    let future_part = IncomingHtlcId {
        htlc_id: 1,
        ..payment.parts[1]
    };
    for (parts, record_count) in [
        (vec![payment.parts[0], future_part], 0),
        (payment.parts.clone(), 1),
    ] {
        let request = Request::RecordPaymentPreimage {
            preimage: PREIMAGE,
            parts,
        };
        assert_eq!(
            payment.cluster.call_voter(0, request) == Response::Recorded,
            record_count == 1
        );
        payment.cluster.crash_voter(0, true);
        assert_eq!(payment.count_records(), [record_count; 2]);
    }
}

/// The first process has proposed an inbound payment record to four voters, which is no update quorum.
#[tokio::test(start_paused = true)]
async fn successor_holds_inherited_parts_until_it_has_finished_a_pending_inbound_payment() {
    let payment = Payment::start().await;
    write_to_voters(
        &payment.cluster,
        &[0, 1, 2, 3],
        payment.submit_inbound_payment(),
    )
    .await;
    payment.set_dropping(4..7, true);
    payment.get_client().shut_down().await;
    assert!(payment.get_client().get_inbound_payments().is_empty());
    payment.set_dropping(4..7, false);
    assert_eq!(payment.run_watchtower_pass().await, 0);
    for voter in 0..7 {
        payment
            .cluster
            .set_hook(voter, |request, response| match request {
                Request::PromiseStep {
                    slot: PAYMENT_SLOT, ..
                } => Some(Response::Recorded),
                _ => Some(response),
            });
    }
    let node =
        NodeProcess::start(&payment.cluster.start_node(&Arc::default()).await, &payment).await;
    assert_eq!(
        node.try_failures(&payment.parts),
        [Some(PartStatus::Inherited); 2]
    );
    (0..7).for_each(|voter| payment.cluster.lock_host(voter).hook = None);
    sleep(Duration::from_secs(30)).await;
    assert_eq!(node.count_fulfilled(), 2);
}

#[tokio::test(start_paused = true)]
async fn inherited_part_without_an_inbound_payment_can_fail() {
    let payment = Payment::start().await;
    let node = NodeProcess::start(payment.get_client(), &payment).await;
    assert_eq!(node.try_failures(&payment.parts), [None; 2]);
}

/// Voters 2 and 6 lack the inbound payment record, 0 and 1 hide it, and 5 is down.
#[tokio::test(start_paused = true)]
async fn two_lying_voters_and_a_stopped_one_cannot_hide_the_inbound_payment_of_a_replaced_key() {
    let mut payment = Payment::start().await;
    payment.set_dropping(2..3, true);
    payment.set_dropping(6..7, true);
    payment.submit_inbound_payment().await;
    sleep(Duration::from_secs(1)).await;
    let old_client = payment.get_client().clone();
    old_client.shut_down().await;
    payment.set_dropping(2..3, false);
    for voter in [0, 1] {
        let identity = payment.cluster.get_identity(voter);
        let cluster = payment.cluster.cluster.clone();
        payment.cluster.set_hook(voter, move |_, mut response| {
            if let Response::Report(report) = &mut response {
                let report = Arc::make_mut(report);
                report
                    .statement
                    .slots
                    .retain(|report| report.slot != PAYMENT_SLOT);
                report.vote.attestation =
                    identity.attest(&cluster.hash_statement(&report.statement));
            }
            Some(response)
        });
    }
    payment.cluster.set_hook(5, |request, response| {
        matches!(request, Request::SubmitApproval(_)).then_some(response)
    });
    let (_, client) = replace_node_key(&mut payment.cluster, &old_client).await;
    let node = NodeProcess::start(&client, &payment).await;
    assert_eq!(
        node.try_failures(&payment.parts),
        [Some(PartStatus::Listed); 2]
    );
    assert_eq!(payment.run_watchtower_pass().await, 2);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(node.count_fulfilled(), 2);
}

#[tokio::test(start_paused = true)]
async fn inbound_payment_survives_rolling_wipes() {
    let payment = Payment::start_with_inbound_payment().await;
    restart_voters(&payment.cluster, payment.get_client(), false).await;
    assert_eq!(payment.run_watchtower_pass().await, 2);
}

/// Two voters lack the records, and two others hide them from the successor.
#[tokio::test(start_paused = true)]
async fn inbound_payment_is_removed_only_once_an_update_quorum_has_the_records_that_replace_it() {
    let payment = Payment::start_with_inbound_payment().await;
    payment.set_dropping(5..7, true);
    payment.cluster.set_hook(4, |request, response| {
        (!matches!(request, Request::RecordPaymentPreimage { .. })).then_some(response)
    });
    let node = NodeProcess::start(payment.get_client(), &payment).await;
    assert!(!payment.get_client().get_inbound_payments().is_empty());
    payment.cluster.lock_host(4).hook = None;
    wait_until(|| payment.get_client().get_inbound_payments().is_empty()).await;
    let paid = [Some(PartStatus::Paid); 2];
    assert_eq!(node.try_failures(&payment.parts), paid);

    drop(node);
    payment.get_client().shut_down().await;
    payment.set_dropping(5..7, false);
    for voter in 0..2 {
        payment.cluster.set_hook(voter, |_, mut response| {
            if let Response::Preimages(reports) = &mut response {
                (reports.iter_mut()).for_each(|report| report.preimages.clear());
            }
            Some(response)
        });
    }
    let node =
        NodeProcess::start(&payment.cluster.start_node(&Arc::default()).await, &payment).await;
    assert_eq!(node.try_failures(&payment.parts), paid);
    assert_eq!(node.count_fulfilled(), 2);
}

#[tokio::test(start_paused = true)]
async fn unpublished_inbound_payment_is_removed_once_its_parts_have_ended() {
    let payment = Payment::start_with_inbound_payment().await;
    payment.mine_until(EXPIRY_BLOCKS[1] - 1).await;
    let _node = NodeProcess::start(payment.get_client(), &payment).await;
    for channel in &payment.channels {
        assert!(!payment.get_client().get_inbound_payments().is_empty());
        channel.revoke_local().await.unwrap();
        (channel.sign_remote(vec![Update::Fail { htlc_id: 0 }]).await).unwrap();
        channel.store_secret_and_hold().await;
        channel.revoke_local().await.unwrap();
        sleep(Duration::from_secs(5)).await;
    }
    assert!(payment.get_client().get_inbound_payments().is_empty());
}

#[tokio::test(start_paused = true)]
async fn inbound_payment_of_format_5_is_converted_at_any_height() {
    for stage in [
        LegacyInboundPaymentStage::Accepted,
        LegacyInboundPaymentStage::Released,
    ] {
        for (mined_count, status) in [(0, PartStatus::Paid), (90, PartStatus::Listed)] {
            let payment = Payment::start().await;
            (payment.store_legacy_inbound_payment(stage, &payment.cluster.node_key, &[2])).await;
            payment.mine_until(mined_count).await;
            let node = NodeProcess::start(payment.get_client(), &payment).await;
            assert_eq!(node.try_failures(&payment.parts), [Some(status); 2]);
            assert_eq!(
                payment.count_disks_with_preimage() > 0,
                status == PartStatus::Paid
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn inbound_payment_of_format_5_with_a_failed_part_is_settled_only_if_a_voter_has_its_preimage()
 {
    for (voters, status) in [(&[][..], None), (&[0], Some(PartStatus::Paid))] {
        let payment = Payment::start().await;
        let (stage, key) = (
            LegacyInboundPaymentStage::Released,
            &payment.cluster.node_key,
        );
        payment
            .store_legacy_inbound_payment(stage, key, &[0, 1, 2, 3, 4])
            .await;
        (payment.channels[0]
            .sign_remote(vec![Update::Fail { htlc_id: 0 }])
            .await)
            .unwrap();
        payment.record_first_part(voters);
        let node = NodeProcess::start(payment.get_client(), &payment).await;
        assert_eq!(node.try_failures(&payment.parts[1..]), [status]);
        assert!(payment.get_client().get_inbound_payments().is_empty());
    }
}

/// The node cannot decrypt it, so it is forged or from a replaced key. Wiped voters adopt it.
#[tokio::test(start_paused = true)]
async fn inbound_payment_of_format_5_from_another_key_holds_its_parts_only_with_k_reporters() {
    for (voters, status) in [
        (&[0, 1][..], None),
        (&[0, 1, 2, 3, 4], Some(PartStatus::Listed)),
    ] {
        let payment = Payment::start().await;
        let (stage, key) = (
            LegacyInboundPaymentStage::Released,
            IdentityKey::from_seed(&[9; 32]),
        );
        payment
            .store_legacy_inbound_payment(stage, &key, voters)
            .await;
        if status.is_some() {
            restart_voters(&payment.cluster, payment.get_client(), false).await;
        }
        let node = NodeProcess::start(payment.get_client(), &payment).await;
        assert_eq!(node.try_failures(&payment.parts), [status; 2]);
    }
}

/// The node of format 5 has crashed between its records on two channels, and no other node starts.
#[tokio::test(start_paused = true)]
async fn watchtower_completes_a_partly_recorded_payment_of_format_5() {
    let payment = Payment::start().await;
    let (stage, key) = (
        LegacyInboundPaymentStage::Released,
        &payment.cluster.node_key,
    );
    (payment.store_legacy_inbound_payment(stage, key, &[0, 1, 2, 3, 4])).await;
    let watchtower = payment.cluster.start_watchtower().await;
    let host = TestHost::new(&payment.cluster);
    watchtower.list_records().await.unwrap();
    assert_eq!(watchtower.complete_legacy_payments(&host).await, Ok(false));
    assert_eq!(payment.count_disks_with_preimage(), 0);

    payment.record_first_part(&[0, 1, 2]);
    assert_eq!(watchtower.complete_legacy_payments(&host).await, Ok(true));
    assert_eq!(Vec::from_iter(host.claimed.into_inner()), payment.parts);
    assert!(payment.count_records().iter().all(|&count| count >= 5));
}

#[tokio::test(start_paused = true)]
async fn recovery_gets_each_part_of_a_partly_recorded_payment_of_format_5() {
    let payment = Payment::start().await;
    let (stage, key) = (
        LegacyInboundPaymentStage::Released,
        &payment.cluster.node_key,
    );
    (payment.store_legacy_inbound_payment(stage, key, &[0, 1, 2, 3, 4])).await;
    let client = payment.cluster.start_watchtower().await;
    client.list_records().await.unwrap();
    let list_preimages = async || {
        let recorded = client.list_preimages_from(3).await.unwrap();
        Vec::from_iter((client.list_legacy_part_preimages(&recorded, 3).await).unwrap())
    };
    assert_eq!(list_preimages().await, []);

    payment.record_first_part(&[0, 1, 2, 3, 4]);
    let expected = Vec::from_iter(payment.parts.iter().map(|&part| (part, PREIMAGE)));
    assert_eq!(list_preimages().await, expected);
}

#[tokio::test(start_paused = true)]
async fn watchtower_does_not_wait_for_frozen_devices_to_store_an_inbound_payment() {
    let payment = Payment::start_with_inbound_payment().await;
    let freeze = payment
        .cluster
        .approve_admin_operation(AdminOperation::Freeze(Freeze {
            devices: (0..3).collect(),
            coordinator_key: IdentityKey::from_seed(&[9; 32]).public_identity(),
        }));
    (0..3).for_each(|voter| payment.cluster.submit_approval_at(voter, &freeze, NOW_S));
    let (claimed_count, duration) = measure(payment.run_watchtower_pass()).await;
    assert_eq!(claimed_count, 0);
    assert!(duration < Duration::from_secs(2), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn part_without_a_budget_is_refused_beyond_twice_the_expiry_distance() {
    let (cluster, first) = start_with_htlc().await;
    let max_distance_blocks = 2 * first
        .client
        .get_settings()
        .limits
        .max_expiry_distance_blocks;
    for (expiry_blocks, expected_rule) in [
        (max_distance_blocks, None),
        (max_distance_blocks + 1, Some(Rule::FeeReserve)),
    ] {
        let channel = TestChannel::open(&cluster, &first.client).await;
        commit_htlc(&channel, expiry_blocks).await;
        let state = channel.get_state();
        let result =
            (channel.client).request_allowance(&state, &state.get_channel().unwrap().htlcs[0].htlc);
        assert_eq!(
            result.err().map(|error| error.find_rule().unwrap()),
            expected_rule
        );
    }
}

#[tokio::test(start_paused = true)]
async fn record_of_format_5_keeps_its_height_without_the_use_mark() {
    let payment = Payment::start().await;
    let (slot, use_mark) = (payment.parts[0].slot, 1 << 31);
    let (key, value) =
        StoredRecord::PreimageHeights(slot, [(RECORD, Some(HEIGHT | use_mark))].into()).encode();
    payment.cluster.lock_host(0).disk.insert(key, value);
    payment.cluster.crash_voter(0, true);
    let response = payment
        .cluster
        .call_voter(0, Request::GetPreimages(vec![slot]));
    assert!(
        matches!(response, Response::Preimages(reports) if reports[0].preimages[&RECORD] == Some(HEIGHT))
    );
}
