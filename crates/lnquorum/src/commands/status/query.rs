//! Asking the voters and the node. Nothing here changes them.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use lnquorum_client::{Health, HtlcRefusal};
use lnquorum_crypto::PublicIdentity;
use lnquorum_failover::{Command, CommandError, HostStatus, run_command};
use lnquorum_node::control::{self, ControlClient};
use lnquorum_protocol::history::{HistoryProgress, HistoryRequest, HistoryResponse};
use lnquorum_protocol::{
    AdminOperation, Cluster, Overview, Request, Response, Settings, VoterStatus,
};
use lnquorum_setup::{
    CONFIG_FILE, CoordinatorConfig, CoordinatorDirectory, Name, get_unix_time_s, read_toml,
};
use lnquorum_transport::{Connection, Endpoint, Limits, ReceiveError};

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// Several heartbeat intervals of any release.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1500);

/// What one voter says about itself.
pub struct VoterAnswer {
    pub status: VoterStatus,
    pub overview: Overview,
    pub history: HistoryProgress,
    pub round_trip: Duration,
    /// Its current settings, from the manifest or a verified amendment.
    pub settings: Settings,
    /// How far its clock is ahead of this host's.
    pub clock_offset_s: Option<i64>,
}

/// What the node has observed.
pub struct NodeAnswer {
    pub health: Health,
    pub htlc_refusal: Option<HtlcRefusal>,
    pub uncertified_part_count: usize,
    pub channels: NodeChannels,
    /// By voter; empty unless it was requested.
    pub histories: Vec<Option<HistoryProgress>>,
}

/// What only the node knows of its channels. See [`control::NodeInfo`].
#[derive(Clone, Default, serde::Serialize)]
pub struct NodeChannels {
    pub ready_count: usize,
    pub usable_count: usize,
    pub failing_funding_count: usize,
    pub funding_error: Option<String>,
    pub lacks_fee_policy: bool,
    pub is_data_log_full: bool,
}

/// The error of a query that got neither an answer nor a refusal.
#[derive(Debug)]
pub struct QueryTimeout;

impl std::fmt::Display for QueryTimeout {
    fn fmt(&self, output: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(output, "no answer within {QUERY_TIMEOUT:?}")
    }
}

impl std::error::Error for QueryTimeout {}

struct Endpoints {
    query: Endpoint,
    /// Its connections send no heartbeat, which a voter of another release would refuse.
    silent: Endpoint,
}

/// Asks all voters at once. An entry is `None` for a voter that dials out, which has no address.
pub async fn query_voters(
    directory: &CoordinatorDirectory,
    cluster: &Cluster,
) -> Vec<Option<anyhow::Result<VoterAnswer>>> {
    let voters = &directory.manifest.roster.voters;
    let build_endpoint = |limits| {
        let keys = voters.iter().map(|voter| voter.signing_key);
        Endpoint::new(directory.identity.ed25519_seed(), keys).with_limits(limits)
    };
    let endpoints = &Endpoints {
        query: build_endpoint(Limits::default()),
        silent: build_endpoint(Limits {
            heartbeat_interval: QUERY_TIMEOUT,
            ..Limits::default()
        }),
    };
    let queries =
        voters
            .iter()
            .zip(directory.voter_addresses())
            .map(|(voter, address)| async move {
                Some(run_with_timeout(query_voter(cluster, endpoints, voter, address?)).await)
            });
    futures::future::join_all(queries).await
}

/// Asks the node whose directory is `directory` or its `node` subdirectory, if there is one.
/// `needs_histories` is for voters that dial out, which only the node can ask.
pub async fn query_node(
    directory: &Path,
    needs_histories: bool,
) -> Option<anyhow::Result<NodeAnswer>> {
    let candidates = [directory.to_owned(), directory.join(Name::Node.to_string())];
    let (address, node_directory) = candidates.into_iter().find_map(|candidate| {
        let config: CoordinatorConfig = read_toml(&candidate.join(CONFIG_FILE)).ok()?;
        Some((config.node?.control_listen, candidate))
    })?;
    let query = async {
        let client = ControlClient::connect(address, &node_directory).await?;
        let info = client.get_info().await?;
        Ok(NodeAnswer {
            histories: match needs_histories {
                true => {
                    (client.call(control::Request::GetVoterHistories).await).unwrap_or_default()
                }
                false => Vec::new(),
            },
            health: serde_json::from_value(info.health)?,
            htlc_refusal: info.htlc_refusal,
            uncertified_part_count: info.uncertified_part_count,
            channels: NodeChannels {
                ready_count: info.ready_channel_count,
                usable_count: info.usable_channel_count,
                failing_funding_count: info.failing_funding_count,
                funding_error: info.funding_error,
                lacks_fee_policy: info.lacks_fee_policy,
                is_data_log_full: info.is_data_log_full,
            },
        })
    };
    Some(run_with_timeout(query).await)
}

/// Asks the process of `directory` about both hosts, if it has the table `[failover]`.
pub async fn query_hosts(
    directory: &CoordinatorDirectory,
) -> Option<Result<HostStatus, CommandError>> {
    directory.config.failover.as_ref()?;
    Some(run_command(directory, Command::GetStatus, QUERY_TIMEOUT).await)
}

async fn run_with_timeout<T>(query: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let result = tokio::time::timeout(QUERY_TIMEOUT, query).await;
    result.map_err(|_| QueryTimeout)?
}

async fn query_voter(
    cluster: &Cluster,
    endpoints: &Endpoints,
    voter: &PublicIdentity,
    address: String,
) -> anyhow::Result<VoterAnswer> {
    let connect = async |endpoint: &Endpoint| {
        let result = endpoint.connect(address.as_str(), voter.signing_key).await;
        result.with_context(|| address.clone())
    };
    let mut connection = connect(&endpoints.query).await?;
    let start = Instant::now();
    let status = call_voter(&mut connection, Request::GetStatus).await;
    let (round_trip, host_time_s) = (start.elapsed(), get_unix_time_s());
    if status
        .as_ref()
        .is_err_and(|error| error.is::<ReceiveError>())
    {
        check_frame_version(connect(&endpoints.silent).await?).await?;
    }
    let status = status?;
    let overview = call_voter(&mut connection, Request::GetOverview).await?;
    let history = call_voter(
        &mut connection,
        Request::History(HistoryRequest::GetProgress),
    )
    .await?;
    match (status, overview, history) {
        (
            Response::Status(status),
            Response::Overview(overview),
            Response::History(HistoryResponse::Progress(history)),
        ) => Ok(VoterAnswer {
            settings: query_settings(cluster, &mut connection, status.settings_version).await?,
            clock_offset_s: (status.time_s)
                .map(|time_s| time_s.checked_signed_diff(host_time_s).unwrap_or(i64::MAX)),
            status: *status,
            overview,
            history,
            round_trip,
        }),
        _ => bail!("a response does not match its request"),
    }
}

/// Fails if the voter's heartbeats on a new `connection` have another frame version. Such a voter
/// closes a connection at its first request, usually before it has sent any frame.
async fn check_frame_version(mut connection: Connection) -> Result<(), ReceiveError> {
    match tokio::time::timeout(HEARTBEAT_TIMEOUT, connection.receiver.receive()).await {
        Ok(Err(error @ ReceiveError::UnsupportedVersion(_))) => Err(error),
        _ => Ok(()),
    }
}

/// Returns the settings with `version`, or later ones if the voter has been amended meanwhile.
async fn query_settings(
    cluster: &Cluster,
    connection: &mut Connection,
    version: u32,
) -> anyhow::Result<Settings> {
    let Some(after_version) = version.checked_sub(1) else {
        return Ok(cluster.manifest().settings.clone());
    };
    let response = call_voter(connection, Request::GetAmendments { after_version }).await?;
    if let Response::Amendments(amendments) = response
        && let Some(approval) = amendments.last()
        && let AdminOperation::Amend(settings) = approval.verify_with_any_roster(cluster)?
    {
        return Ok(settings.clone());
    }
    bail!("the voter sent no amendment for its settings version {version}")
}

async fn call_voter(connection: &mut Connection, request: Request) -> anyhow::Result<Response> {
    connection
        .sender
        .send(&borsh::to_vec(&vec![(0u64, request)])?)
        .await?;
    let mut responses: Vec<(u64, Response)> =
        borsh::from_slice(&connection.receiver.receive().await?)?;
    match responses.pop().context("the response frame is empty")?.1 {
        Response::Refused(refusal) => Err(refusal.into()),
        response => Ok(response),
    }
}
