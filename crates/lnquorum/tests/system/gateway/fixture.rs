//! A gateway on a running cluster, and one channel with a scripted peer.

use std::path::PathBuf;

use lnquorum_channel::Side;
use lnquorum_protocol::Opening;
use lnquorum_setup::DATA_DIRECTORY;
use lnquorum_testkit::cluster::copy_directory;
use lnquorum_testkit::link::{LinkConditions, ShapedLink};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::*;
use crate::node::fixture::wait_until;

pub struct Fixture {
    pub cluster: LocalCluster,
    pub endpoint: Endpoint,
    pub signer: SignerClient<Channel>,
    /// Reads the certified states, from which the scripted peer builds its commitments.
    pub observer: Client,
    pub ledger: LedgerClient,
    pub peer: Counterparty,
    pub slot: u32,
    /// The request that opened the channel.
    pub setup: proto::SetupChannelRequest,
    /// Stops the gateway.
    server: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    _directory: tempfile::TempDir,
}

/// The gateway's links to three voters, one of which is in every quorum.
pub struct VoterLinks([ShapedLink; 3]);

impl VoterLinks {
    pub fn set_conditions(&self, conditions: LinkConditions) {
        for link in &self.0 {
            link.set_conditions(conditions);
        }
    }

    pub fn set_partitioned(&self, is_partitioned: bool) {
        self.set_conditions(LinkConditions {
            is_partitioned,
            ..LinkConditions::default()
        });
    }
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut options = ClusterOptions::new(EXECUTABLE, directory.path());
        options.starts_node = false;
        configure(&mut options);
        let cluster = LocalCluster::launch(options).unwrap();
        let endpoint = Endpoint::from_static("https://127.0.0.1");
        let mut fixture = Self {
            signer: SignerClient::new(endpoint.connect_lazy()),
            observer: Client::connect(&CoordinatorDirectory::load(directory.path()).unwrap())
                .await
                .unwrap(),
            ledger: LedgerClient::new(&cluster.get_ledger_config()).unwrap(),
            peer: Counterparty::new(1),
            slot: 0,
            endpoint,
            cluster,
            setup: Default::default(),
            server: None,
            _directory: directory,
        };
        fixture
            .start_gateway(fixture.cluster.get_directory(Process::Node))
            .await;
        fixture
    }

    /// Starts a cluster, and opens the channel.
    pub async fn start_with_channel() -> Self {
        let mut fixture = Self::start().await;
        fixture.open_channel().await;
        fixture
    }

    /// Starts a second gateway with the node's key and no data, and returns what keeps the first running.
    pub async fn start_successor(&mut self) -> impl Sized + use<> {
        let (replaced, directory) = (
            self.server.take(),
            self.cluster.directory().join("successor"),
        );
        std::fs::create_dir_all(&directory).unwrap();
        // The running gateway renames files in its data directory, so a copy of that can fail.
        for entry in std::fs::read_dir(self.cluster.get_directory(Process::Node)).unwrap() {
            let entry = entry.unwrap();
            let target = directory.join(entry.file_name());
            if entry.path().is_file() {
                std::fs::copy(entry.path(), target).unwrap();
            } else if entry.file_name() != DATA_DIRECTORY {
                copy_directory(&entry.path(), &target).unwrap();
            }
        }
        self.start_gateway(directory).await;
        replaced
    }

    async fn start_gateway(&mut self, node_directory: PathBuf) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        self.endpoint =
            Endpoint::new(format!("https://{}", listener.local_addr().unwrap())).unwrap();
        // In this process, a stopped gateway holds its lock until its aborted tasks are dropped.
        let gateway = wait_until(
            "the lock of the data directory",
            async || match Gateway::open(&node_directory).await {
                Err(error) if error.to_string().contains("is locked by another process") => None,
                result => Some(result.unwrap()),
            },
        )
        .await;
        let (stop, stopped) = oneshot::channel();
        let server = gateway.serve(listener, async { drop(stopped.await) });
        self.server = Some((stop, tokio::spawn(async { server.await.unwrap() })));
        let tls_config =
            build_client_tls_config(&node_directory.join(CREDENTIALS_DIRECTORY)).unwrap();
        let endpoint = self.endpoint.clone().tls_config(tls_config).unwrap();
        self.signer = SignerClient::new(endpoint.connect_lazy());
        wait_until("the gateway's view of a watchtower", async || {
            let info = self.signer.clone().get_info(proto::GetInfoRequest {}).await;
            info.ok()?.into_inner().has_current_watchtower.then_some(())
        })
        .await;
    }

    /// Restarts the gateway with relays in its links to three devices.
    pub async fn shape_device_links(&mut self) -> VoterLinks {
        self.shape_links([0, 1, 2]).await
    }

    /// Restarts the gateway with relays in its links to `voters`.
    pub async fn shape_links(&mut self, voters: [u8; 3]) -> VoterLinks {
        let links = voters.map(|voter| {
            let address = self.cluster.get_voter_address(voter);
            let link = ShapedLink::start(address, LinkConditions::default(), 0).unwrap();
            (self.cluster.set_dial_address(voter, link.get_address())).unwrap();
            link
        });
        self.restart_gateway(true).await;
        VoterLinks(links)
    }

    pub async fn stop_gateway(&mut self) {
        if let Some((stop, server)) = self.server.take() {
            drop(stop);
            server.await.unwrap();
        }
    }

    /// Restarts the gateway, with an empty disk unless `keeps_log`.
    pub async fn restart_gateway(&mut self, keeps_log: bool) {
        self.stop_gateway().await;
        if !keeps_log {
            // A rename is atomic. The stopped gateway's tasks in this process can still write a file.
            let directory = self.cluster.get_directory(Process::Node);
            let target = tempfile::tempdir_in(self.cluster.directory()).unwrap();
            std::fs::rename(directory.join(DATA_DIRECTORY), target.keep()).unwrap();
        }
        self.start_gateway(self.cluster.get_directory(Process::Node))
            .await;
    }

    pub async fn get_channel(&self) -> proto::Channel {
        call_twice!(self, get_channel, proto::ChannelRequest { slot: self.slot }).unwrap()
    }

    pub async fn read_state(&self) -> Arc<SlotState> {
        let get_state = |record: &lnquorum_client::SlotRecord| {
            record
                .certified
                .as_ref()
                .map(|certified| certified.state.clone())
        };
        for _ in 0..1200 {
            let record = self
                .observer
                .read_record(self.slot)
                .await
                .ok()
                .filter(|record| record.pending_steps.is_empty());
            if let Some(state) = record.as_ref().and_then(get_state) {
                return state;
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
        panic!(
            "slot {} has no certified state without a pending step",
            self.slot
        )
    }

    pub async fn open_channel(&mut self) {
        let fund = async |fixture: &Self, _: &Opening, output| {
            let outpoint = fixture.ledger.fund(&[output]).await.unwrap()[0];
            fixture.ledger.mine(3).await.unwrap();
            outpoint
        };
        self.open_channel_with(ChannelOptions::default(), fund)
            .await;
    }

    async fn reserve_slot(&mut self) {
        let request = proto::NewChannelRequest {
            request_id: vec![1],
        };
        self.slot = call_twice!(self, new_channel, request).unwrap().slot;
    }

    /// Sets [`Self::setup`] for the outpoint that `fund` returns for the funding output.
    pub async fn prepare_setup(
        &mut self,
        terms: ChannelOptions,
        fund: impl AsyncFnOnce(&Self, &Opening, bitcoin::TxOut) -> bitcoin::OutPoint,
    ) {
        let state = self.read_state().await;
        let mut funding_output = None;
        let capture_output = |output| {
            funding_output = Some(output);
            bitcoin::OutPoint::null()
        };
        let opening = self
            .peer
            .build_opening(&state, terms, capture_output)
            .unwrap();
        let outpoint = fund(self, &opening, funding_output.unwrap()).await;
        let (config, keys) = (opening.remote_config, opening.remote_keys);
        let config = Some(proto::PartyConfig {
            dust_limit_sat: config.dust_limit_sat,
            to_self_delay: config.to_self_delay.into(),
            channel_reserve_sat: config.channel_reserve_sat,
            max_accepted_htlcs: config.max_accepted_htlcs.into(),
            max_htlc_value_in_flight_msat: config.max_htlc_value_in_flight_msat,
            htlc_minimum_msat: config.htlc_minimum_msat,
        });
        self.setup = proto::SetupChannelRequest {
            slot: self.slot,
            counterparty_node_id: opening.peer_id.into(),
            funding_outpoint: Some(proto::OutPoint {
                txid: outpoint.txid.to_byte_array().into(),
                index: outpoint.vout,
            }),
            is_funder: opening.funder == Side::Local,
            funding_sat: opening.funding_sat,
            push_msat: opening.push_msat,
            feerate_per_kw: opening.feerate_per_kw,
            holder_config: config,
            counterparty_config: config,
            counterparty_keys: Some(proto::PartyKeys {
                funding_key: keys.funding_key.to_compressed().into(),
                revocation_basepoint: keys.revocation_basepoint.to_compressed().into(),
                payment_basepoint: keys.payment_basepoint.to_compressed().into(),
                delayed_payment_basepoint: keys.delayed_payment_basepoint.to_compressed().into(),
                htlc_basepoint: keys.htlc_basepoint.to_compressed().into(),
            }),
            counterparty_first_point: opening.remote_point.to_compressed().into(),
            ..Default::default()
        };
    }

    /// Opens the channel on the outpoint that `fund` returns for the funding output.
    pub async fn open_channel_with(
        &mut self,
        terms: ChannelOptions,
        fund: impl AsyncFnOnce(&Self, &Opening, bitcoin::TxOut) -> bitcoin::OutPoint,
    ) {
        self.reserve_slot().await;
        self.prepare_setup(terms, fund).await;
        call_twice!(self, setup_channel, self.setup.clone()).unwrap();
        self.validate_commitment(Vec::new(), Vec::new()).await;
        self.sign_commitment(Vec::new()).await.unwrap();
        let counterparty_second_point = self.peer.derive_point(1).to_compressed().into();
        call_twice!(
            self,
            activate_channel,
            proto::ActivateChannelRequest {
                slot: self.slot,
                counterparty_second_point
            }
        )
        .unwrap();
    }

    /// Has the peer sign our next commitment.
    pub async fn build_validation(
        &mut self,
        updates: Vec<RemoteUpdate>,
        encoded: Vec<update::Kind>,
    ) -> proto::ValidateHolderCommitmentRequest {
        let state = self.read_state().await;
        self.build_validation_on(&state, updates, encoded)
    }

    /// Has the peer sign the commitment of ours that follows `state`.
    pub fn build_validation_on(
        &mut self,
        state: &SlotState,
        updates: Vec<RemoteUpdate>,
        encoded: Vec<update::Kind>,
    ) -> proto::ValidateHolderCommitmentRequest {
        let hold = self
            .peer
            .build_hold(
                self.observer.cluster(),
                &self.observer.get_settings(),
                state,
                updates,
            )
            .unwrap();
        let Operation::StoreLocalCommitment {
            number, signatures, ..
        } = hold
        else {
            panic!("expected StoreLocalCommitment")
        };
        proto::ValidateHolderCommitmentRequest {
            slot: self.slot,
            commitment_number: number,
            updates: wrap_updates(encoded),
            signatures: Some(proto::CommitmentSignatures {
                partial_signature: signatures.partial_signature.0.into(),
                nonce: signatures.nonce.to_bytes().into(),
                htlc_signatures: signatures
                    .htlc_signatures
                    .iter()
                    .map(|signature| signature.0.into())
                    .collect(),
            }),
        }
    }

    /// Validates our next commitment and revokes the one before it. Returns the first request.
    pub async fn validate_commitment(
        &mut self,
        updates: Vec<RemoteUpdate>,
        encoded: Vec<update::Kind>,
    ) -> proto::ValidateHolderCommitmentRequest {
        let state = self.read_state().await;
        let request = self.build_validation(updates, encoded).await;
        let number = request.commitment_number;
        call_twice!(self, validate_holder_commitment, request.clone()).unwrap();
        if let Some(commitment_number) = number.checked_sub(1) {
            let revocation = call_twice!(
                self,
                revoke_holder_commitment,
                proto::RevokeHolderCommitmentRequest {
                    slot: self.slot,
                    commitment_number
                }
            )
            .unwrap();
            assert!(
                state
                    .get_point(commitment_number)
                    .unwrap()
                    .point
                    .matches_secret(&revocation.per_commitment_secret.try_into().unwrap())
            );
        }
        request
    }

    /// Returns the request that signs the peer's next commitment.
    pub async fn build_signing(
        &mut self,
        updates: Vec<update::Kind>,
    ) -> proto::SignCounterpartyCommitmentRequest {
        let number = self
            .read_state()
            .await
            .get_channel()
            .unwrap()
            .next_remote_number;
        let peer_nonce = self.peer.generate_nonce().unwrap();
        proto::SignCounterpartyCommitmentRequest {
            slot: self.slot,
            commitment_number: number,
            updates: wrap_updates(updates),
            counterparty_nonce: peer_nonce.to_bytes().into(),
            dropped_tickets: Vec::new(),
        }
    }

    /// Has the peer verify `signed`, the response to `request`.
    pub async fn verify_signatures(
        &mut self,
        request: &proto::SignCounterpartyCommitmentRequest,
        signed: proto::CommitmentSignatures,
    ) {
        let peer_nonce = request.counterparty_nonce[..].try_into().unwrap();
        let peer_nonce = PublicNonce::from_bytes(peer_nonce).unwrap();
        let signatures = CommitmentSignatures {
            proof: build_proof(signed.partial_signature, signed.nonce, peer_nonce),
            htlc_signatures: signed
                .htlc_signatures
                .into_iter()
                .map(|signature| signature.try_into().unwrap())
                .collect(),
        };
        self.peer
            .receive_commitment(&*self.read_state().await, signatures)
            .unwrap();
    }

    /// Signs the peer's next commitment, and validates its revocation of the one before it.
    pub async fn sign_commitment(&mut self, updates: Vec<update::Kind>) -> Result<(), Status> {
        let request = self.build_signing(updates).await;
        let signed = call_twice!(self, sign_counterparty_commitment, request.clone())?;
        self.verify_signatures(&request, signed).await;
        if let Some(revoked_number) = request.commitment_number.checked_sub(1) {
            let wrong = self
                .validate_revocation(revoked_number, [1; 32])
                .await
                .unwrap_err();
            assert_eq!(
                (wrong.code(), get_rule(&wrong)),
                (Code::Aborted, "peer_secret")
            );
            self.validate_revocation(revoked_number, self.peer.derive_secret(revoked_number))
                .await?;
        }
        Ok(())
    }

    pub async fn validate_revocation(
        &self,
        commitment_number: u64,
        secret: [u8; 32],
    ) -> Result<proto::Channel, Status> {
        let request = self.build_revocation(commitment_number, secret);
        call_twice!(self, validate_counterparty_revocation, request)
    }

    pub fn build_revocation(
        &self,
        commitment_number: u64,
        secret: [u8; 32],
    ) -> proto::ValidateCounterpartyRevocationRequest {
        proto::ValidateCounterpartyRevocationRequest {
            slot: self.slot,
            commitment_number,
            per_commitment_secret: secret.into(),
            next_per_commitment_point: self
                .peer
                .derive_point(commitment_number + 2)
                .to_compressed()
                .into(),
        }
    }

    pub async fn receive_update(&mut self, update: RemoteUpdate, encoded: update::Kind) {
        self.validate_commitment(vec![update], vec![encoded]).await;
        self.sign_commitment(Vec::new()).await.unwrap();
    }

    pub async fn send_update(&mut self, update: update::Kind) {
        self.sign_commitment(vec![update]).await.unwrap();
        self.validate_commitment(Vec::new(), Vec::new()).await;
    }

    pub async fn change_circuit(&self, change: route_change::Kind) -> proto::Channel {
        call_twice!(
            self,
            update_routes,
            proto::UpdateRoutesRequest {
                slot: self.slot,
                changes: vec![proto::RouteChange { kind: Some(change) }]
            }
        )
        .unwrap()
    }
}
