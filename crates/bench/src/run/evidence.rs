//! Gathers the records of the peers, the voters and the ledger after a load.

use std::time::Duration;

use lnquorum_client::Client;
use lnquorum_voter::IRREVOCABLE_DEPTH;

use super::BenchError;
use super::chain::ChainOutcome;
use super::faults::list_outages;
use super::session::Session;
use super::target::Target;
use super::testbed::Testbed;
use crate::checker::{ChannelEvidence, ChannelQuery, Evidence, RecordReader};
use crate::workload::Workload;
use lnquorum_testkit::clock::Timestamp;

/// Totals over the peers' latest snapshots.
#[derive(Clone, Copy, Default)]
pub struct Work {
    /// Full exchanges: both parties have revoked a commitment.
    pub update_count: u64,
    pub htlc_signature_count: u64,
}

pub fn count_work(session: &Session) -> Work {
    let snapshots = session
        .channels
        .iter()
        .filter_map(|state| state.snapshot.as_ref());
    snapshots.fold(Work::default(), |work, snapshot| Work {
        update_count: work.update_count + snapshot.local_number.min(snapshot.remote_number),
        htlc_signature_count: work.htlc_signature_count + snapshot.verified_htlc_signature_count,
    })
}

/// Returns the longest time from one of `reconnect_times` until a channel was usable again.
pub fn measure_reconnection(session: &Session, reconnect_times: &[Timestamp]) -> Option<Duration> {
    let list_durations = |since: Timestamp| {
        session
            .channels
            .iter()
            .filter_map(move |state| Some(state.find_usable_time(since)?.duration_since(since)))
    };
    reconnect_times
        .iter()
        .copied()
        .flat_map(list_durations)
        .max()
}

pub struct Collector<'a> {
    pub workload: &'a Workload,
    pub target: &'a Target,
    pub initial_balances_sat: Vec<u64>,
    pub load_start: Timestamp,
}

impl Collector<'_> {
    /// On a local cluster, this kills the node and restarts the voters.
    pub async fn collect_evidence(
        &self,
        session: &Session,
        client: Client,
        chain_outcome: &ChainOutcome,
    ) -> Result<Evidence, BenchError> {
        let channels: Option<Vec<_>> = session
            .channels
            .iter()
            .map(|state| Some((state, state.funding?, state.snapshot.as_deref()?)))
            .collect();
        let channels = channels.ok_or(BenchError::PeersStopped)?;
        let outages = self.list_outages(&client);
        let reader = RecordReader::new(client);
        self.target
            .testbed
            .call(Testbed::restart_voters_without_node)
            .await?;

        let outpoints: Vec<_> = channels
            .iter()
            .map(|(_, (_, outpoint), _)| *outpoint)
            .collect();
        let spends = self.target.ledger.get_spends(&outpoints).await?;
        let queries: Vec<_> = (channels.iter().zip(&spends))
            .map(|((_, (id, _), snapshot), spend)| ChannelQuery {
                id: *id,
                secrets: snapshot.secrets,
                funding_spend: spend.as_ref().map(|spend| &spend.transaction),
            })
            .collect();
        let records = reader.read_records(&queries).await?;
        let tip_height = self.target.ledger.get_rpc().get_tip().await?.height;
        let channels = (channels.into_iter().zip(records).enumerate())
            .map(|(index, ((state, _, snapshot), record))| ChannelEvidence {
                expected_ending: state.ending,
                failure: state.failure.clone(),
                initial_node_balance_msat: self.initial_balances_sat[index] * 1000,
                peer: snapshot.clone(),
                record,
                is_spent: spends[index].is_some(),
                is_resolved: (spends[index].as_ref())
                    .and_then(|spend| spend.height)
                    .is_some_and(|height| tip_height + 1 >= height + IRREVOCABLE_DEPTH),
                unpunished_output_count: chain_outcome
                    .unpunished_counts
                    .get(&(index as u32))
                    .copied()
                    .unwrap_or(0),
            })
            .collect();
        Ok(Evidence {
            threshold: self.workload.threshold.into(),
            history: session.generator.get_history().clone(),
            channels,
            outages,
        })
    }

    fn list_outages(&self, client: &Client) -> Vec<(Timestamp, Timestamp)> {
        let voter_count = client.cluster().voters().len();
        let tolerated_count = voter_count - client.cluster().quorums().update;
        let to_time =
            |time_s| self.load_start + Duration::try_from_secs_f64(time_s).unwrap_or(Duration::MAX);
        let outages = list_outages(self.workload, voter_count as u8, tolerated_count);
        outages
            .into_iter()
            .map(|(start_s, end_s)| (to_time(start_s), to_time(end_s)))
            .collect()
    }
}
