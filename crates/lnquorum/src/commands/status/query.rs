//! Asking the voters and the node. Nothing here changes them.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use lnquorum_client::Health;
use lnquorum_crypto::PublicIdentity;
use lnquorum_node::control::ControlClient;
use lnquorum_protocol::history::{HistoryProgress, HistoryRequest, HistoryResponse};
use lnquorum_protocol::{Overview, Request, Response, VoterStatus};
use lnquorum_setup::{CONFIG_FILE, CoordinatorConfig, CoordinatorDirectory, Name, read_toml};
use lnquorum_transport::{Connection, Endpoint};

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

/// What one voter says about itself.
pub struct VoterAnswer {
    pub status: VoterStatus,
    pub overview: Overview,
    pub history: HistoryProgress,
    pub round_trip: Duration,
}

/// Asks all voters at once. An entry is `None` for a voter that dials out, which has no address.
pub async fn query_voters(
    directory: &CoordinatorDirectory,
) -> Vec<Option<anyhow::Result<VoterAnswer>>> {
    let voters = &directory.manifest.roster.voters;
    let endpoint = &Endpoint::new(
        directory.identity.ed25519_seed(),
        voters.iter().map(|voter| voter.signing_key),
    );
    let queries =
        voters
            .iter()
            .zip(directory.voter_addresses())
            .map(|(voter, address)| async move {
                Some(run_with_timeout(query_voter(endpoint, voter, address?)).await)
            });
    futures::future::join_all(queries).await
}

/// Asks the node whose directory is `directory` or its `node` subdirectory, if there is one.
pub async fn query_node(directory: &Path) -> Option<anyhow::Result<Health>> {
    let candidates = [directory.to_owned(), directory.join(Name::Node.to_string())];
    let (address, node_directory) = candidates.into_iter().find_map(|candidate| {
        let config: CoordinatorConfig = read_toml(&candidate.join(CONFIG_FILE)).ok()?;
        Some((config.node?.control_listen, candidate))
    })?;
    let query = async {
        let info = ControlClient::connect(address, &node_directory)
            .await?
            .get_info()
            .await?;
        Ok(serde_json::from_value(info.health)?)
    };
    Some(run_with_timeout(query).await)
}

async fn run_with_timeout<T>(query: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let result = tokio::time::timeout(QUERY_TIMEOUT, query).await;
    result
        .ok()
        .with_context(|| format!("no answer within {QUERY_TIMEOUT:?}"))?
}

async fn query_voter(
    endpoint: &Endpoint,
    voter: &PublicIdentity,
    address: String,
) -> anyhow::Result<VoterAnswer> {
    let mut connection = endpoint
        .connect(address.as_str(), voter.signing_key)
        .await
        .context(address)?;
    let start = Instant::now();
    let status = call_voter(&mut connection, Request::GetStatus).await?;
    let round_trip = start.elapsed();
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
            status: *status,
            overview,
            history,
            round_trip,
        }),
        _ => bail!("a response does not match its request"),
    }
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
