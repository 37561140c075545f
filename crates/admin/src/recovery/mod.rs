//! Recovery of all funds with K devices and nothing else.
//!
//! The tool keeps only its key and a ledger index. Progress is in the frozen devices' records and on the ledger, so
//! every call can be interrupted and repeated.

mod backend;
mod channels;
mod close_requests;
mod key_cache;
mod key_search;
mod light_devices;
mod limits;
mod openings;
mod payment_keys;
mod payouts;
mod pending_holds;
mod start;
mod sweep;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lnquorum_client::{Client, ClientError, SlotRecord};
use lnquorum_crypto::{DeviceSet, PublicIdentity};
use lnquorum_ledger::{ChainTracker, ChainTrackerConfig, RpcClient};
use lnquorum_protocol::spend::Account;
use lnquorum_protocol::{
    CertifiedState, Cluster, ReportRequest, Request, Response, Slot, SlotState, VoterIndex,
    VoterStatus,
};
use lnquorum_setup::{CoordinatorDirectory, Name};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

pub use self::channels::{ChannelOverview, FundingStatus};
pub use self::close_requests::CloseRequester;
pub use self::key_search::KeySearchProgress;
use self::limits::DeviceLimits;
pub use self::start::{StartOptions, start_recovery};
pub use self::sweep::{Progress, SweepOptions};
use crate::{AdminError, Operator, format_devices};
pub use lnquorum_console::{PlanReview, review_plan};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const CONNECT_POLL_INTERVAL: Duration = Duration::from_millis(20);
const CONCURRENT_ADOPTION_COUNT: usize = 64;

/// The coordinator of a recovery, connected to the K frozen devices.
pub struct Recovery {
    client: Client,
    chain_tracker: ChainTracker,
    /// Delivers blocks to light devices.
    _supply_task: AbortOnDropHandle<()>,
    devices: DeviceSet,
    lost_devices: DeviceSet,
    /// The devices that have not caught up since their start, so that their disks may be old.
    starting_devices: DeviceSet,
    limits: DeviceLimits,
    /// The merged records of the devices, in slot order. Frozen devices add none.
    records: Vec<SlotRecord>,
    /// The channels whose peer named an outpoint that is not the channel's funding output.
    misfunded_slots: BTreeSet<Slot>,
    /// The slots of which a device has refused an imported state. Their records may be outdated.
    refused_slots: BTreeSet<Slot>,
    /// The result of [`Self::find_openings`] when the records were read.
    openings: Vec<(Arc<SlotState>, FundingStatus)>,
    /// Whether any device has stored the epoch of a node process.
    has_node_epoch: bool,
    /// Where the search by key keeps its results.
    data_directory: Option<PathBuf>,
}

impl Recovery {
    /// Connects with the key in `path` to the devices that are frozen for it, and reads their records.
    pub async fn open(path: &Path) -> Result<Self, AdminError> {
        let directory = CoordinatorDirectory::load(path)?;
        let client = Client::connect(&directory)
            .await
            .map_err(convert_client_error)?;
        client.disable_dormancy();
        let rpc = RpcClient::new(&directory.config.ledger)?;
        // A wrong address is an error now, and not retried.
        rpc.get_tip().await?;
        let config = ChainTrackerConfig::for_accounts(client.cluster(), &Account::ALL);
        let chain_tracker =
            ChainTracker::start(rpc, config.with_data_directory(&directory.data_directory));
        Ok(Self {
            data_directory: Some(directory.data_directory),
            ..Self::connect(client, chain_tracker, directory.identity.public_identity()).await?
        })
    }

    /// Like [`Self::open`], for a `client` with `key`, and a `chain_tracker` that tracks all accounts.
    pub async fn connect(
        client: Client,
        chain_tracker: ChainTracker,
        key: PublicIdentity,
    ) -> Result<Self, AdminError> {
        let [devices, lost_devices, starting_devices] = wait_until_frozen(&client, key).await?;
        let epoch_flags =
            join_all(devices.iter().map(|device| has_node_epoch(&client, device))).await;
        let mut recovery = Self {
            limits: DeviceLimits::from_devices(client.clone(), devices).await?,
            _supply_task: light_devices::start_supply(client.clone(), chain_tracker.clone()),
            client,
            chain_tracker,
            devices,
            lost_devices,
            starting_devices,
            records: Vec::new(),
            misfunded_slots: BTreeSet::new(),
            refused_slots: BTreeSet::new(),
            openings: Vec::new(),
            has_node_epoch: epoch_flags.contains(&true),
            data_directory: None,
        };
        recovery.read_records().await?;
        Ok(recovery)
    }

    /// Returns the cluster.
    pub fn cluster(&self) -> &Cluster {
        self.client.cluster()
    }

    /// Returns the frozen devices that have lost their state. With any, channels can be missing from
    /// the records, and only the peers can close.
    pub fn lost_devices(&self) -> DeviceSet {
        self.lost_devices
    }

    /// Tells whether any device has the record of a slot or an epoch. Without one, either no node has ever run, or
    /// all have lost their state under formats 1 to 3, which do not record that.
    pub fn has_records(&self) -> bool {
        self.has_node_epoch || !self.records.is_empty()
    }

    /// Gives the frozen devices every later certified state that another surviving voter has, and
    /// notes its pending holds for the plan.
    /// Returns, for each such voter, the number of those states or why it was not read.
    pub async fn import_states(
        &mut self,
        source: &Operator,
    ) -> Result<Vec<(Name, Result<usize, AdminError>)>, AdminError> {
        let voters = (0..)
            .take(self.cluster().voters().len())
            .filter(|voter| !self.devices.contains(*voter));
        let mut state_counts = Vec::new();
        for voter in Vec::from_iter(voters) {
            let get_step_count = |slot| {
                self.client
                    .get_state(slot)
                    .map_or(0, |state| state.sequence + 1)
            };
            let mut result = source.read_later_states(voter, get_step_count).await;
            if let Ok(states) = &mut result {
                // With a sibling of the hold that one device is bound to, the others would refuse that
                // hold. A state beyond the sibling shows that all K disks are old, and is needed.
                states.retain(|certified| {
                    let SlotState { slot, sequence, .. } = *certified.state;
                    let index = (self.records).binary_search_by_key(&slot, |record| record.slot);
                    sequence > get_step_count(slot)
                        || !index
                            .is_ok_and(|index| self.records[index].candidates.has_recovery_choice())
                });
                for device in self.devices.iter() {
                    let refused_slots = self.send_states(device, states.clone()).await?;
                    self.refused_slots.extend(refused_slots);
                }
                self.read_records().await?;
            }
            state_counts.push((voter, result.map(|states| states.len())));
        }
        // A merged step releases its secret before any voter has the certificate.
        let mut results = Vec::new();
        for (voter, mut result) in state_counts {
            if result.is_ok() {
                result = self.import_pending_holds(source, voter).await.and(result);
            }
            results.push((
                Name::from_voter_index(self.cluster().threshold(), voter),
                result,
            ));
        }
        Ok(results)
    }

    async fn read_records(&mut self) -> Result<(), AdminError> {
        self.records = self
            .client
            .list_records_from(self.devices.len())
            .await
            .map_err(convert_client_error)?;
        self.records.sort_by_key(|record| record.slot);
        if self.cluster().quorums().allows_merged_steps {
            // Only the record of a single slot has all that an uncertified version needs.
            let reads = (self.records.iter()).map(|record| {
                self.client
                    .read_record_from(record.slot, self.devices.len())
            });
            let records = stream::iter(reads)
                .buffered(CONCURRENT_ADOPTION_COUNT)
                .try_collect();
            self.records = records.await.map_err(convert_client_error)?;
        }
        for certified in self.iter_certified() {
            if let Some(channel) = &certified.state.channel {
                self.chain_tracker
                    .watch_outpoint(channel.parameters().funding_outpoint);
            }
        }
        // Older blocks have no deadlines, and are searched while the recovery goes on.
        (self
            .chain_tracker
            .wait_for_progress(|progress| !progress.is_searching_recent_blocks))
        .await?;
        self.misfunded_slots = self.unwatch_misfunded_channels().await;
        self.store_ledger_index().await;
        self.openings = self.find_openings().await?;
        Ok(())
    }

    /// Keeps the progress of the searches for the next command.
    async fn store_ledger_index(&self) {
        if let Err(error) = self.chain_tracker.store_index().await {
            tracing::warn!(%error, "cannot store the ledger index");
        }
    }

    /// Brings each device to the highest certified states, against which its console checks a plan.
    /// Returns the slots whose state a device has refused.
    async fn catch_up_devices(&self) -> Result<BTreeSet<Slot>, AdminError> {
        let step_count: u64 = self
            .iter_certified()
            .map(|certified| certified.state.sequence + 1)
            .sum();
        let mut refused_slots = BTreeSet::new();
        for device in self.devices.iter() {
            if read_status(&self.client, device)
                .await
                .is_none_or(|status| status.step_count != step_count)
            {
                let states = self.iter_certified().cloned().collect();
                refused_slots.extend(self.send_states(device, states).await?);
            }
        }
        self.wait_for_light_devices().await;
        Ok(refused_slots)
    }

    /// Returns the slots of the `states` that `device` refuses.
    async fn send_states(
        &self,
        device: VoterIndex,
        states: Vec<Arc<CertifiedState>>,
    ) -> Result<Vec<Slot>, AdminError> {
        let send_state = async |certified: Arc<CertifiedState>| {
            let slot = certified.state.slot;
            let response = self
                .client
                .repeat_request(device, Request::Adopt(certified))
                .await;
            match response.map_err(convert_client_error)? {
                Response::Recorded => Ok(None),
                Response::Refused(refusal) => {
                    tracing::warn!(slot, device, %refusal, "the plan omits this channel: a device refuses its latest state; plan again, use other devices, or ask the peer to close");
                    Ok(Some(slot))
                }
                _ => Err(crate::build_response_error("Recorded")),
            }
        };
        let sends = stream::iter(Vec::from_iter(states.into_iter().map(send_state)));
        let slots: Vec<_> = (sends.buffer_unordered(CONCURRENT_ADOPTION_COUNT))
            .try_collect()
            .await?;
        Ok(slots.into_iter().flatten().collect())
    }

    fn iter_certified(&self) -> impl Iterator<Item = &Arc<CertifiedState>> {
        self.records
            .iter()
            .filter_map(|record| record.certified.as_ref())
    }
}

async fn has_node_epoch(client: &Client, device: VoterIndex) -> bool {
    let request = Request::GetReport(ReportRequest::for_amendments(u32::MAX));
    matches!(client.repeat_request(device, request).await, Ok(Response::Report(report)) if report.statement.epoch.is_some())
}

async fn read_status(client: &Client, device: VoterIndex) -> Option<VoterStatus> {
    match client.request(device, Request::GetStatus).await {
        Ok(Response::Status(status)) => Some(*status),
        _ => None,
    }
}

/// Returns the K devices that are frozen for `key`, those of them that have lost their state, and those
/// that have not caught up.
async fn wait_until_frozen(
    client: &Client,
    key: PublicIdentity,
) -> Result<[DeviceSet; 3], AdminError> {
    let threshold = client.cluster().threshold();
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    loop {
        let statuses = join_all(
            threshold
                .devices()
                .iter()
                .map(|device| read_status(client, device)),
        )
        .await;
        let freezes = statuses.iter().map(|status| {
            status
                .as_ref()?
                .freeze
                .as_ref()
                .filter(|freeze| freeze.coordinator_key == key)
        });
        let frozen: Vec<_> = (0..)
            .zip(freezes)
            .filter_map(|(device, freeze)| Some((device, freeze?.devices)))
            .collect();
        let list_members = |set| {
            frozen
                .iter()
                .filter(move |(_, named)| *named == set)
                .map(|(device, _)| *device)
        };
        let mut named_sets = frozen.iter().map(|(_, named)| *named);
        if let Some(devices) = named_sets.find(|set| {
            set.len() == usize::from(threshold.k())
                && DeviceSet::from_iter(list_members(*set)) == *set
        }) {
            let select_devices = |is_selected: fn(&VoterStatus) -> bool| {
                let get_status = |device: &u8| statuses[usize::from(*device)].as_ref();
                (devices.iter())
                    .filter(|device| get_status(device).is_some_and(is_selected))
                    .collect()
            };
            return Ok([
                devices,
                select_devices(|status| status.has_lost_state),
                select_devices(|status| status.reporters.is_some()),
            ]);
        }
        if Instant::now() >= deadline {
            return Err(AdminError::Unavailable(format!(
                "expected {} running devices that are frozen for this recovery, got {}; approve and submit the freeze, and check the addresses in config.toml",
                threshold.k(),
                format_devices(frozen.iter().map(|(device, _)| *device).collect())
            )));
        }
        tokio::time::sleep(CONNECT_POLL_INTERVAL).await;
    }
}

fn convert_client_error(error: ClientError) -> AdminError {
    match error.is_retryable() {
        true => AdminError::Unavailable(error.to_string()),
        false => AdminError::Refused(error.to_string()),
    }
}
