//! Serves [`LedgerRequest`] from a voter's chain tracker.

use bitcoin::consensus::serialize;
use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::chain_sync::{
    BlockDelivery, CertifiedEntry, EntryQuery, EntryStatement, HeightStatement, LedgerRequest,
    LedgerResponse, MAX_BLOCK_COUNT, MAX_ENTRY_COUNT, MAX_HEADER_COUNT, TARGET_PAYLOAD_BYTES,
};
use lnquorum_protocol::{
    Attested, Cluster, InvalidRequest, Refusal, Request, Response, Statement, Vote, Voter,
    VoterIndex,
};

use crate::entries::{decode_entry, encode_entry};
use crate::light::LightSource;
use crate::{ChainTracker, LedgerView, adoption};

/// A larger entry is not signed, so that every message fits in a frame.
const MAX_ENTRY_BYTES: usize = 8 << 20;

impl ChainTracker {
    /// Serves the `request` of `sender` to `voter`, whose view this is, at the Unix time `now_s`.
    /// It can take as long as the decoding of the delivered blocks.
    pub fn serve_request(
        &self,
        voter: &Voter,
        sender: PublicIdentity,
        request: &LedgerRequest,
        now_s: u64,
    ) -> Response {
        let result = (voter.authorize_request(&sender, &Request::Ledger(request.clone())))
            .and_then(|()| self.dispatch_request(voter, sender, request, now_s));
        result.unwrap_or_else(Response::Refused)
    }

    /// Returns the entries that this view would adopt.
    pub fn build_entry_query(&self) -> Option<EntryQuery> {
        adoption::build_query(&self.shared)
    }

    /// Verifies `entries`, and adopts those that the view needs. `own_index` is that of the view's voter.
    pub fn adopt_entries(
        &self,
        cluster: &Cluster,
        own_index: Option<VoterIndex>,
        entries: &[CertifiedEntry],
    ) -> Result<(), Refusal> {
        check_count("entries", entries.len(), MAX_ENTRY_COUNT)?;
        let shared = &self.shared;
        for CertifiedEntry { statement, votes } in entries {
            let mut votes = votes.clone();
            votes.retain(|vote| Some(vote.voter) != own_index);
            let digest = cluster.hash_statement(statement);
            cluster.verify_quorum(&digest, &votes, cluster.threshold().k().into())?;
            let scripts = &shared.config.wallet_scripts;
            let entry = decode_entry(scripts, statement.key, &statement.content);
            let entry = entry.map_err(build_refusal)?;
            adoption::stage_entry(shared, statement.block, statement.key, entry);
        }
        shared.sync_wakeup.notify_one();
        Ok(())
    }

    fn dispatch_request(
        &self,
        voter: &Voter,
        sender: PublicIdentity,
        request: &LedgerRequest,
        now_s: u64,
    ) -> Result<Response, Refusal> {
        Ok(Response::Ledger(match request {
            LedgerRequest::DeliverBlocks(delivery) => {
                self.receive_blocks(voter, sender, delivery, now_s)?
            }
            &LedgerRequest::AttestHeight(challenge) => {
                let height = self.shared.state.read().height;
                LedgerResponse::Height(attest(voter, HeightStatement { challenge, height }))
            }
            LedgerRequest::DeliverHeights(statements) => {
                self.receive_heights(voter, statements)?;
                return Ok(Response::Recorded);
            }
            LedgerRequest::GetEntryQuery => LedgerResponse::EntryQuery(self.build_entry_query()),
            LedgerRequest::AttestEntries(query) => {
                check_count("keys", query.keys.len(), MAX_ENTRY_COUNT)?;
                let statements = self.read_entries(query).into_iter();
                LedgerResponse::Entries(statements.map(|entry| attest(voter, entry)).collect())
            }
            LedgerRequest::DeliverEntries(entries) => {
                self.adopt_entries(voter.cluster(), Some(voter.index()), entries)?;
                return Ok(Response::Recorded);
            }
            LedgerRequest::GetSpend(outpoint) => {
                let spend = self.get_spend(&outpoint.0).require_known()?;
                LedgerResponse::Spend(spend.map(|spend| serialize(&*spend.transaction)))
            }
        }))
    }

    fn get_light_source(&self) -> Result<&LightSource, Refusal> {
        (self.shared.light.as_ref())
            .ok_or_else(|| build_refusal("this voter follows only its own bitcoind"))
    }

    fn receive_blocks(
        &self,
        voter: &Voter,
        sender: PublicIdentity,
        delivery: &BlockDelivery,
        now_s: u64,
    ) -> Result<LedgerResponse, Refusal> {
        check_count("headers", delivery.headers.len(), MAX_HEADER_COUNT)?;
        check_count("blocks", delivery.blocks.len(), MAX_BLOCK_COUNT)?;
        let light = self.get_light_source()?;
        // K frozen devices recover without any other voter.
        if voter.get_status(self).freeze.is_some() {
            light.height_check.lock().challenge = None;
        }
        let result = light.receive_blocks(sender, delivery, now_s, self.shared.rpc.get_time());
        self.shared.sync_wakeup.notify_one();
        result.map(LedgerResponse::Demand).map_err(build_refusal)
    }

    fn receive_heights(
        &self,
        voter: &Voter,
        statements: &[Attested<HeightStatement>],
    ) -> Result<(), Refusal> {
        let (light, cluster) = (self.get_light_source()?, voter.cluster());
        check_count("heights", statements.len(), cluster.voters().len())?;
        for attested in statements {
            let (HeightStatement { challenge, height }, reporter) =
                (attested.statement, attested.vote.voter);
            let is_valid = reporter != voter.index() && cluster.verify_attested(attested).is_ok();
            let mut check = light.height_check.lock();
            if is_valid && check.challenge == Some(challenge) {
                let lowest = check.heights.entry(reporter).or_insert(height);
                *lowest = height.min(*lowest);
            }
        }
        self.shared.sync_wakeup.notify_one();
        Ok(())
    }

    fn read_entries(&self, query: &EntryQuery) -> Vec<EntryStatement> {
        let (state, block) = (self.shared.state.read(), query.block);
        let (mut statements, mut size_bytes) = (Vec::new(), 0);
        if state.get_block_hash(block.height) != Some(block.hash.0) {
            return statements;
        }
        for &key in &query.keys {
            let scripts = &self.shared.config.wallet_scripts;
            if size_bytes < TARGET_PAYLOAD_BYTES
                && let Some(content) = encode_entry(&state, scripts, key, block.height)
                && content.len() <= MAX_ENTRY_BYTES
            {
                size_bytes += content.len();
                statements.push(EntryStatement {
                    block,
                    key,
                    content,
                });
            }
        }
        statements
    }
}

fn attest<T: Statement>(voter: &Voter, statement: T) -> Attested<T> {
    let vote = Vote {
        voter: voter.index(),
        attestation: (voter.identity()).attest(&voter.cluster().hash_statement(&statement)),
    };
    Attested { statement, vote }
}

fn build_refusal(reason: impl ToString) -> Refusal {
    Refusal::Invalid(InvalidRequest::LedgerData(reason.to_string()))
}

fn check_count(name: &str, count: usize, max_count: usize) -> Result<(), Refusal> {
    match count <= max_count {
        true => Ok(()),
        false => Err(build_refusal(format!(
            "expected at most {max_count} {name}, got {count}"
        ))),
    }
}
