//! Decides, durably on the voters, whether all parts of a received payment are fulfilled or all fail.
//!
//! No part is fulfilled before an update quorum has the preimage of every part, and no part of an
//! accepted receipt fails before that receipt has timed out. A later process finds the receipt at the
//! voters, and continues where an earlier one stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use lnquorum_channel::{Side, compute_payment_hash};
use lnquorum_client::{ClientError, ReceiptStatus, ReportedReceipts};
use lnquorum_ledger::LedgerView;
use lnquorum_protocol::{
    LiveHtlc, Receipt, ReceiptHeader, ReceiptStage, Refusal, SlotState, Source,
};
use tokio::time::{Instant, sleep, timeout};

use crate::failure_reason::MPP_TIMEOUT;
use crate::invoices::fail_part;
use crate::node::Node;

/// How long a complete payment waits for evidence that its parts are claimable.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long one check waits for the ledger view to reach the server's tip.
const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_READ_COUNT: usize = 16;

/// What earlier processes have left at the voters for unsettled HTLCs.
#[derive(Default)]
pub(crate) struct FetchedReceipts {
    /// The receipts, of which no two have a common source.
    pub receipts: Vec<(Receipt, ReceiptStage)>,
    /// The receipts of replaced node keys, which share no source with another.
    pub undecryptable: Vec<ReceiptHeader>,
    /// The other HTLCs that have a recorded preimage, by that preimage.
    pub disclosed_sources: BTreeMap<[u8; 32], BTreeSet<Source>>,
}

/// Whether an incoming HTLC can be claimed on the ledger. The worst case sorts last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claimability {
    Claimable,
    /// The ledger view or the channel's state is not current.
    Unknown,
    Unclaimable,
}

/// Checks that the HTLC `source` is on an open channel, and that the time and the fee reserve
/// suffice to claim it on the ledger.
pub(crate) fn check_part(node: &Node, source: Source) -> Claimability {
    if (node.registry.find_by_slot(source.slot)).is_none_or(|incoming| incoming.is_closing()) {
        return Claimability::Unclaimable;
    }
    match node.client.accept_payment_part(source) {
        Ok(()) => Claimability::Claimable,
        Err(ClientError::Rejected(Refusal::NotYet(_))) => Claimability::Unknown,
        Err(error) => {
            tracing::warn!(?source, "refusing a payment: {error}");
            Claimability::Unclaimable
        }
    }
}

/// Returns true if all sources of `receipt` are to be fulfilled, and false if all are to fail.
/// `stage` is the latest one that a voter may have.
/// With `is_legacy`, a finished source counts as fulfilled although the voters lack the preimage.
pub(crate) async fn decide_receipt(
    node: &Node,
    receipt: &Receipt,
    mut stage: Option<ReceiptStage>,
    is_legacy: bool,
) -> bool {
    let deadline = Instant::now() + EVIDENCE_TIMEOUT;
    loop {
        let was_deferred = stage.is_some() && must_defer_failure(node, receipt);
        match try_decide_receipt(node, receipt, &mut stage, is_legacy, deadline).await {
            Ok(Some(true)) => break,
            Ok(Some(false))
                if was_deferred || (stage.is_some() && must_defer_failure(node, receipt)) =>
            {
                while must_defer_failure(node, receipt) {
                    wait_before_retry(node).await;
                }
            }
            Ok(Some(false)) => return false,
            Ok(None) => {}
            Err(error) => tracing::debug!(%error, "cannot decide a receipt; retrying"),
        }
        wait_before_retry(node).await;
    }
    // A claim needs only a close quorum, so it does not wait for `record_disclosure`.
    for &source in &receipt.sources {
        if find_part(node, source, &receipt.preimage).is_some() {
            (node.onchain).add_preimage(source.slot, Some(source.htlc_id), receipt.preimage);
        }
    }
    while let Err(error) = record_disclosure(node, receipt, stage).await {
        tracing::debug!(%error, "cannot record a disclosure; retrying");
        wait_before_retry(node).await;
    }
    true
}

/// Tells whether a source of `receipt` is on a closed channel, and the peers of all others are
/// disconnected. Until a step fails a source, a process that reaches other voters can still claim the
/// former, so a verdict of failure must be read again when a peer reconnects.
fn must_defer_failure(node: &Node, receipt: &Receipt) -> bool {
    let (mut has_closed_channel, mut has_disconnected_peer) = (false, false);
    for &source in &receipt.sources {
        let is_spent = (node.client.get_state(source.slot)).is_some_and(|state| {
            (state.channel.iter()).any(|channel| {
                let outpoint = &channel.parameters().funding_outpoint;
                node.follower.get_spend(outpoint).is_some()
            })
        });
        let incoming = (node.registry.find_by_slot(source.slot))
            .filter(|incoming| !is_spent && !incoming.is_closing());
        let is_unsettled =
            find_part(node, source, &receipt.preimage).is_some_and(|live| live.removal.is_none());
        match incoming {
            None => has_closed_channel = true,
            Some(incoming) if is_unsettled && !incoming.is_connected() => {
                has_disconnected_peer = true;
            }
            Some(_) => return false,
        }
    }
    has_closed_channel && has_disconnected_peer
}

/// Stores the preimage and [`ReceiptStage::Disclosed`] on an update quorum. A fulfilled part leaves
/// the states, which then no longer prove the disclosure.
async fn record_disclosure(
    node: &Node,
    receipt: &Receipt,
    stage: Option<ReceiptStage>,
) -> Result<(), ClientError> {
    let preimage_write = node.client.record_receipt_preimage(receipt);
    if stage.is_none() {
        // Fewer than K voters may have reported a receipt of a replaced node key.
        // They admit that of one part in any case.
        preimage_write.await?;
        for &source in &receipt.sources {
            let (preimage, sources) = (receipt.preimage, vec![source]);
            let part = Receipt { preimage, sources };
            (node.client.record_receipt(&part, ReceiptStage::Disclosed)).await?;
        }
        return Ok(());
    }
    let stage_write = node.client.record_receipt(receipt, ReceiptStage::Disclosed);
    try_join(preimage_write, stage_write).await.map(drop)
}

/// Returns `None` if the attempt must be repeated.
async fn try_decide_receipt(
    node: &Node,
    receipt: &Receipt,
    stage: &mut Option<ReceiptStage>,
    is_legacy: bool,
    deadline: Instant,
) -> Result<Option<bool>, ClientError> {
    let client = &node.client;
    let is_unclaimable = if stage.is_none() {
        // A confirmation in progress normally ends long before the next attempt.
        timeout(RETRY_DELAY, client.wait_for_allowances(&receipt.sources))
            .await
            .ok();
        let claimability = check_receipt(node, receipt).await;
        if claimability == Claimability::Claimable {
            let stage = stage.insert(ReceiptStage::Accepted);
            return Ok(advance_receipt(node, receipt, stage).await?.then_some(true));
        }
        // Until a slot is rebuilt, a pending step of an earlier format may fulfill a part.
        let is_rebuilt = node.unrebuilt_slot_count.load(Ordering::SeqCst) == 0;
        (claimability == Claimability::Unclaimable && is_rebuilt) || Instant::now() >= deadline
    } else {
        client.get_receipt_status(receipt) == ReceiptStatus::Unclaimable
    };
    // This read follows the status, so that it includes every disclosure that began in time.
    let htlcs = list_live_htlcs(node, receipt);
    if *stage == Some(ReceiptStage::Disclosed)
        || htlcs.iter().any(LiveHtlc::is_fulfilled)
        || (is_legacy && htlcs.len() < receipt.sources.len())
    {
        return Ok(Some(true));
    }
    // This precedes the read, so that the verdict includes each claim that the view has by now.
    let expiring_parts = client.list_expiring_parts(receipt);
    let Some(is_disclosed) = client.read_disclosure(receipt).await? else {
        // Their peers would otherwise close the channels to time them out.
        for source in expiring_parts {
            if find_part(node, source, &receipt.preimage).is_some() {
                fail_part(node, source, &MPP_TIMEOUT);
            }
        }
        return Ok(None);
    };
    match stage {
        _ if is_disclosed => Ok(Some(true)),
        _ if is_unclaimable => Ok(Some(false)),
        Some(stage) => Ok(advance_receipt(node, receipt, stage).await?.then_some(true)),
        None => Ok(None),
    }
}

/// Completes `stage` and the later ones, and returns whether it has disclosed the preimage. That
/// waits until a peer or a claim needs it, so that an outage meanwhile leaves all parts free to fail.
async fn advance_receipt(
    node: &Node,
    receipt: &Receipt,
    stage: &mut ReceiptStage,
) -> Result<bool, ClientError> {
    let client = &node.client;
    let is_claimable = || client.get_receipt_status(receipt) == ReceiptStatus::Claimable;
    let channels = Vec::from_iter(
        (receipt.sources.iter()).filter_map(|source| node.registry.find_by_slot(source.slot)),
    );
    if !is_claimable() {
        return Ok(false);
    }
    // The check also renews the allowances, and fails before the close for a claim is due.
    let check_parts = || {
        (receipt
            .sources
            .iter()
            .map(|&source| check_part(node, source)))
        .max()
    };
    if *stage == ReceiptStage::Accepted {
        // A process that has missed a minority's receipt may have proposed to fail a part.
        if !(channels.iter()).all(|incoming| incoming.has_ownership() || incoming.is_closing())
            || client.has_pending_failure(receipt)
            || check_parts() != Some(Claimability::Claimable)
        {
            return Ok(false);
        }
        client.record_receipt(receipt, *stage).await?;
        *stage = ReceiptStage::Released;
    }
    let settings_version = client.get_settings().version;
    client.record_receipt(receipt, *stage).await?;
    let needs_claim = || check_parts() == Some(Claimability::Unclaimable);
    let is_needed = || needs_claim() || channels.iter().any(|incoming| incoming.is_connected());
    while is_claimable() && !is_needed() {
        // The next attempt encrypts the preimage for an added watchtower too.
        if client.get_settings().version != settings_version {
            return Ok(false);
        }
        wait_before_retry(node).await;
    }
    // Without a close quorum, a disclosure would reach some voters although no part can be claimed.
    client.confirm_epoch().await?;
    let is_current = (timeout(LEDGER_TIMEOUT, node.follower.wait_until_current()).await).is_ok();
    Ok(is_current && is_needed() && client.disclose_receipt(receipt).await?)
}

/// Returns the worst claimability of the sources of `receipt`, at the ledger's current tip.
async fn check_receipt(node: &Node, receipt: &Receipt) -> Claimability {
    let is_current = (timeout(LEDGER_TIMEOUT, node.follower.wait_until_current()).await).is_ok();
    let check_source = |&source: &Source| {
        if find_part(node, source, &receipt.preimage).is_none() {
            return Claimability::Unclaimable;
        }
        let has_ownership = (node.registry.find_by_slot(source.slot))
            .is_some_and(|incoming| incoming.has_ownership());
        match check_part(node, source) {
            Claimability::Claimable if !(is_current && has_ownership) => Claimability::Unknown,
            claimability => claimability,
        }
    };
    (receipt.sources.iter().map(check_source).max()).unwrap_or(Claimability::Unclaimable)
}

/// Returns the sources of `receipt` that the certified states still have.
pub(crate) fn list_live_htlcs(node: &Node, receipt: &Receipt) -> Vec<LiveHtlc> {
    (receipt.sources.iter())
        .filter_map(|&source| find_part(node, source, &receipt.preimage))
        .collect()
}

/// Returns the HTLC `source` if it is live, irrevocable, unrouted and has the hash of `preimage`.
pub(crate) fn find_part(node: &Node, source: Source, preimage: &[u8; 32]) -> Option<LiveHtlc> {
    let state = node.client.get_state(source.slot)?;
    let channel = state.channel.as_ref()?;
    let live = channel.find_htlc(Side::Remote, source.htlc_id)?;
    let is_part = live.htlc.payment_hash == compute_payment_hash(preimage)
        && live.get_route().is_none()
        && (live.removal.is_some() || channel.is_irrevocable(live));
    is_part.then(|| live.clone())
}

/// Builds the receipt of the live `sources` and at most one other, which keeps it unclaimable.
pub(crate) fn build_receipt(node: &Node, preimage: [u8; 32], sources: BTreeSet<Source>) -> Receipt {
    let (mut sources, missing_sources): (Vec<_>, Vec<_>) =
        (sources.into_iter()).partition(|&source| find_part(node, source, &preimage).is_some());
    sources.extend(missing_sources.first());
    Receipt { preimage, sources }
}

/// Reads what earlier processes have left at the voters.
pub(crate) async fn fetch_receipts(node: &Node) -> FetchedReceipts {
    loop {
        match try_fetch_receipts(node).await {
            Ok(receipts) => return receipts,
            Err(error) => tracing::debug!(%error, "cannot read the receipts; retrying"),
        }
        // That read needs an update quorum, but a close quorum suffices to claim a due receipt.
        if let Err(error) = node.onchain.load_preimages(&node.client).await {
            tracing::debug!(%error, "cannot read the recorded preimages; retrying");
        }
        wait_before_retry(node).await;
    }
}

async fn try_fetch_receipts(node: &Node) -> Result<FetchedReceipts, ClientError> {
    let (client, mut states) = (&node.client, node.client.list_states());
    states.retain(|state| list_unrouted_htlcs(state).next().is_some());
    let reads = Vec::from_iter(states.iter().map(|state| client.read_receipts(state.slot)));
    let reads = stream::iter(reads).buffered(MAX_CONCURRENT_READ_COUNT);
    let reported: ReportedReceipts = reads.try_concat().await?;
    let (mut fetched, mut covered_sources) = (FetchedReceipts::default(), BTreeSet::new());
    for (header, receipt) in reported.into_iter().rev() {
        if !(receipt.sources.iter()).any(|source| covered_sources.contains(source)) {
            covered_sources.extend(receipt.sources.iter().copied());
            fetched.receipts.push((receipt, header.stage));
        }
    }
    let reads = (states.iter()).map(|state| client.read_undecryptable_receipts(state.slot));
    let reads = stream::iter(Vec::from_iter(reads)).buffered(MAX_CONCURRENT_READ_COUNT);
    let headers: BTreeSet<_> = reads.try_concat().await?;
    for header in headers.into_iter().rev() {
        if !(header.sources.iter()).any(|source| covered_sources.contains(source)) {
            covered_sources.extend(header.sources.iter().copied());
            fetched.undecryptable.push(header);
        }
    }
    // A preimage has no receipt if format 4 has recorded it, or too few voters report that of a replaced key.
    let voter_count = client.cluster().quorums().close;
    let recorded = client
        .list_preimages_of(states.clone(), voter_count)
        .await?;
    for state in &states {
        for item in recorded.get(&state.slot).into_iter().flatten() {
            let (preimage, payment_hash) = (item.preimage, compute_payment_hash(&item.preimage));
            for LiveHtlc { htlc, .. } in list_unrouted_htlcs(state) {
                let source = Source {
                    slot: state.slot,
                    htlc_id: htlc.id,
                };
                if htlc.payment_hash == payment_hash
                    && item.htlc_id.is_none_or(|id| id == htlc.id)
                    && !covered_sources.contains(&source)
                {
                    fetched
                        .disclosed_sources
                        .entry(preimage)
                        .or_default()
                        .insert(source);
                }
            }
        }
    }
    Ok(fetched)
}

/// Waits until a voter has the preimage of the undecryptable `header`. Returns `None` once its parts
/// may fail without that.
pub(crate) async fn wait_for_preimage(node: &Node, header: &ReceiptHeader) -> Option<[u8; 32]> {
    let client = &node.client;
    let slots = BTreeSet::from_iter(header.sources.iter().map(|source| source.slot));
    loop {
        // The read follows the status, so that it includes every disclosure that began in time.
        let status = client.get_header_status(header);
        let states = Vec::from_iter(slots.iter().filter_map(|&slot| client.get_state(slot)));
        let voter_count = client.cluster().quorums().close;
        match (client.list_preimage_heights(states, voter_count, &node.follower)).await {
            Ok(listing) => {
                let recorded =
                    (listing.heights.values().flat_map(BTreeMap::keys)).map(|item| item.preimage);
                let withheld = (listing.withheld_receipts.iter()).map(|receipt| receipt.preimage);
                let preimage = (recorded.chain(withheld))
                    .find(|preimage| compute_payment_hash(preimage) == header.payment_hash);
                if preimage.is_some() || status == ReceiptStatus::Unclaimable {
                    return preimage;
                }
            }
            Err(error) => tracing::debug!(%error, "cannot read the recorded preimages; retrying"),
        }
        wait_before_retry(node).await;
    }
}

/// Lists the sources of `header` that have its hash, and neither a route nor a removal.
pub(crate) fn list_waiting_sources(node: &Node, header: &ReceiptHeader) -> Vec<Source> {
    let is_waiting = |source: &Source| {
        node.client.get_state(source.slot).is_some_and(|state| {
            list_unrouted_htlcs(&state).any(|live| {
                live.htlc.id == source.htlc_id && live.htlc.payment_hash == header.payment_hash
            })
        })
    };
    header.sources.iter().copied().filter(is_waiting).collect()
}

/// Lists the incoming HTLCs of `state` that have neither a route nor a removal.
pub(crate) fn list_unrouted_htlcs(state: &SlotState) -> impl Iterator<Item = &LiveHtlc> {
    (state.channel.iter().flat_map(|channel| &channel.htlcs)).filter(|live| {
        live.htlc.offerer == Side::Remote && live.removal.is_none() && live.get_route().is_none()
    })
}

/// Never returns in a fenced process, whose successor decides.
async fn wait_before_retry(node: &Node) {
    sleep(RETRY_DELAY).await;
    if node.client.is_fenced() {
        std::future::pending::<()>().await;
    }
}
