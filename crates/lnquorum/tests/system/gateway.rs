//! The gRPC gateway on a running cluster. Every call is made twice, to show that it is idempotent.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Transaction, consensus};
use lnquorum_channel::{attach_funding_signature, compute_payment_hash};
use lnquorum_client::Client;
use lnquorum_crypto::{PartialSignature, PublicNonce};
use lnquorum_gateway::proto::signer_client::SignerClient;
use lnquorum_gateway::proto::{self, route_change, update};
use lnquorum_gateway::{CREDENTIALS_DIRECTORY, Gateway, build_client_tls_config};
use lnquorum_protocol::{Operation, RemoteUpdate, SignatureProof, SlotState, Update};
use lnquorum_setup::CoordinatorDirectory;
use lnquorum_sim::cluster::{ClusterOptions, LocalCluster, Process};
use lnquorum_sim::ledger::LedgerClient;
use lnquorum_sim::script::{ChannelTerms, CommitmentSignatures, Counterparty};
use tokio::net::TcpListener;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status};

use crate::command::EXECUTABLE;

const AMOUNT_MSAT: u64 = 5_000_000;
const PREIMAGE: [u8; 32] = [7; 32];

/// Calls until the result is not `UNAVAILABLE`, then once more, and returns the second result.
macro_rules! call_twice {
    ($fixture:expr, $method:ident, $request:expr) => {{
        let request = $request;
        let mut signer = $fixture.signer.clone();
        let mut first = signer.$method(request.clone()).await;
        for _ in 0..1200 {
            if !first
                .as_ref()
                .is_err_and(|status| status.code() == Code::Unavailable)
            {
                break;
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            first = signer.$method(request.clone()).await;
        }
        let second = signer.$method(request).await;
        assert_eq!(
            first.as_ref().err().map(Status::code),
            second.as_ref().err().map(Status::code)
        );
        second.map(tonic::Response::into_inner)
    }};
}

struct Fixture {
    cluster: LocalCluster,
    endpoint: Endpoint,
    signer: SignerClient<Channel>,
    /// Reads the certified states, from which the scripted peer builds its commitments.
    observer: Client,
    ledger: LedgerClient,
    peer: Counterparty,
    slot: u32,
    _directory: tempfile::TempDir,
}

impl Fixture {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let cluster = LocalCluster::launch(ClusterOptions {
            starts_node: false,
            ..ClusterOptions::new(EXECUTABLE, directory.path())
        })
        .unwrap();
        let node_directory = cluster.get_directory(Process::Node);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint =
            Endpoint::new(format!("https://{}", listener.local_addr().unwrap())).unwrap();
        let gateway = Gateway::open(&node_directory).await.unwrap();
        tokio::spawn(gateway.serve(listener, std::future::pending()));
        let tls_config =
            build_client_tls_config(&node_directory.join(CREDENTIALS_DIRECTORY)).unwrap();
        Self {
            signer: SignerClient::new(
                endpoint
                    .clone()
                    .tls_config(tls_config)
                    .unwrap()
                    .connect_lazy(),
            ),
            observer: Client::connect(&CoordinatorDirectory::load(directory.path()).unwrap())
                .await
                .unwrap(),
            ledger: LedgerClient::new(&cluster.get_ledger_config()).unwrap(),
            peer: Counterparty::new(1),
            slot: 0,
            endpoint,
            cluster,
            _directory: directory,
        }
    }

    async fn read_state(&self) -> Arc<SlotState> {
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

    async fn open_channel(&mut self) {
        self.slot = call_twice!(
            self,
            new_channel,
            proto::NewChannelRequest {
                request_id: vec![1]
            }
        )
        .unwrap()
        .slot;
        let state = self.read_state().await;
        let mut funding_output = None;
        let fund = |output| {
            funding_output = Some(output);
            bitcoin::OutPoint::null()
        };
        let opening = self
            .peer
            .build_opening(&state, ChannelTerms::default(), fund)
            .unwrap();
        let outpoint = self.ledger.fund(&[funding_output.unwrap()]).await.unwrap()[0];
        self.ledger.mine(3).await.unwrap();
        let (config, keys) = (opening.remote_config, opening.remote_keys);
        let config = Some(proto::PartyConfig {
            dust_limit_sat: config.dust_limit_sat,
            to_self_delay: config.to_self_delay.into(),
            channel_reserve_sat: config.channel_reserve_sat,
            max_accepted_htlcs: config.max_accepted_htlcs.into(),
            max_htlc_value_in_flight_msat: config.max_htlc_value_in_flight_msat,
            htlc_minimum_msat: config.htlc_minimum_msat,
        });
        let request = proto::SetupChannelRequest {
            slot: self.slot,
            counterparty_node_id: opening.peer_id.into(),
            funding_outpoint: Some(proto::OutPoint {
                txid: outpoint.txid.to_byte_array().into(),
                index: outpoint.vout,
            }),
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
        call_twice!(self, setup_channel, request).unwrap();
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

    async fn validate_commitment(
        &mut self,
        updates: Vec<RemoteUpdate>,
        encoded: Vec<update::Kind>,
    ) {
        let state = self.read_state().await;
        let hold = self
            .peer
            .build_hold(
                self.observer.cluster(),
                &self.observer.get_settings(),
                &state,
                updates,
            )
            .unwrap();
        let Operation::HoldLocal {
            number, signatures, ..
        } = hold
        else {
            panic!("expected HoldLocal")
        };
        let request = proto::ValidateHolderCommitmentRequest {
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
        };
        call_twice!(self, validate_holder_commitment, request).unwrap();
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
    }

    async fn sign_commitment(&mut self, updates: Vec<update::Kind>) -> Result<(), Status> {
        let number = self
            .read_state()
            .await
            .get_channel()
            .unwrap()
            .next_remote_number;
        let peer_nonce = self.peer.generate_nonce().unwrap();
        let request = proto::SignCounterpartyCommitmentRequest {
            slot: self.slot,
            commitment_number: number,
            updates: wrap_updates(updates),
            counterparty_nonce: peer_nonce.to_bytes().into(),
            dropped_tickets: Vec::new(),
        };
        let signed = call_twice!(self, sign_counterparty_commitment, request)?;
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
        if let Some(revoked_number) = number.checked_sub(1) {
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

    async fn validate_revocation(
        &self,
        commitment_number: u64,
        secret: [u8; 32],
    ) -> Result<proto::Channel, Status> {
        let request = proto::ValidateCounterpartyRevocationRequest {
            slot: self.slot,
            commitment_number,
            per_commitment_secret: secret.into(),
            next_per_commitment_point: self
                .peer
                .derive_point(commitment_number + 2)
                .to_compressed()
                .into(),
        };
        call_twice!(self, validate_counterparty_revocation, request)
    }

    async fn receive_update(&mut self, update: RemoteUpdate, encoded: update::Kind) {
        self.validate_commitment(vec![update], vec![encoded]).await;
        self.sign_commitment(Vec::new()).await.unwrap();
    }

    async fn send_update(&mut self, update: update::Kind) {
        self.sign_commitment(vec![update]).await.unwrap();
        self.validate_commitment(Vec::new(), Vec::new()).await;
    }

    async fn change_route(&self, change: route_change::Kind) -> proto::Channel {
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

fn wrap_updates(kinds: Vec<update::Kind>) -> Vec<proto::Update> {
    kinds
        .into_iter()
        .map(|kind| proto::Update { kind: Some(kind) })
        .collect()
}

fn build_proof(
    partial_signature: Vec<u8>,
    nonce: Vec<u8>,
    peer_nonce: PublicNonce,
) -> SignatureProof {
    let nonce = PublicNonce::from_bytes(&nonce.try_into().unwrap()).unwrap();
    SignatureProof {
        partial_signature: PartialSignature(partial_signature.try_into().unwrap()),
        nonce,
        peer_nonce,
    }
}

fn get_rule(status: &Status) -> &str {
    status
        .metadata()
        .get("lnquorum-rule")
        .unwrap()
        .to_str()
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_calls_forward_an_htlc_and_close_the_channel() {
    let mut fixture = Fixture::start().await;
    fixture.open_channel().await;
    let (slot, payment_hash) = (fixture.slot, compute_payment_hash(&PREIMAGE));
    let build_add = |cltv_expiry, backing| {
        update::Kind::Add(proto::AddHtlc {
            amount_msat: AMOUNT_MSAT,
            payment_hash: payment_hash.into(),
            cltv_expiry,
            backing,
        })
    };
    let fulfill = update::Kind::Fulfill(proto::FulfillHtlc {
        htlc_id: 0,
        preimage: PREIMAGE.into(),
    });

    let add = Update::Add {
        amount_msat: AMOUNT_MSAT,
        payment_hash,
        cltv_expiry: 400,
        funding: (),
    };
    fixture.receive_update(add, build_add(400, None)).await;
    let route = Some(proto::Route {
        slot,
        ticket: 5,
        amount_msat: AMOUNT_MSAT,
        cltv_expiry: 300,
    });
    let channel = fixture
        .change_route(route_change::Kind::RouteHtlc(proto::RouteHtlc {
            htlc_id: 0,
            route,
        }))
        .await;
    assert!(channel.htlcs[0].is_irrevocable && channel.htlcs[0].route == route);
    let refused = fixture
        .sign_commitment(vec![update::Kind::Fail(0)])
        .await
        .unwrap_err();
    assert_eq!(
        (refused.code(), get_rule(&refused)),
        (Code::FailedPrecondition, "fail_back")
    );

    fixture
        .send_update(build_add(
            300,
            Some(proto::Backing {
                ticket: 5,
                source_slot: slot,
                ..Default::default()
            }),
        ))
        .await;
    fixture
        .receive_update(
            Update::Fulfill {
                htlc_id: 0,
                preimage: PREIMAGE,
            },
            fulfill.clone(),
        )
        .await;
    fixture.send_update(fulfill).await;
    let channel = fixture
        .change_route(route_change::Kind::ForgetPreimage(proto::Resolution {
            id: 5,
            ..Default::default()
        }))
        .await;
    assert_eq!(
        (
            channel.htlcs.len(),
            channel.preimages.len(),
            channel.holder_revoked_count,
            channel.next_ticket
        ),
        (0, 0, 4, 6)
    );

    let peer_nonce = fixture.peer.generate_nonce().unwrap();
    let request = proto::SignMutualCloseRequest {
        slot,
        is_closer: true,
        counterparty_script: fixture.peer.build_payout_script().into_bytes(),
        fee_sat: 500,
        counterparty_nonce: peer_nonce.to_bytes().into(),
        ..Default::default()
    };
    let closing = call_twice!(fixture, sign_mutual_close, request).unwrap();
    let transaction: Transaction = consensus::deserialize(&closing.unsigned_transaction).unwrap();
    let state = fixture.read_state().await;
    let sighash = compute_funding_sighash(&state, &transaction);
    let signature = fixture
        .peer
        .complete_signature(
            &state,
            sighash,
            &build_proof(closing.partial_signature, closing.nonce, peer_nonce),
        )
        .unwrap();
    fixture
        .ledger
        .get_rpc()
        .send_transaction(&attach_funding_signature(&transaction, &signature))
        .await
        .unwrap();
    fixture.ledger.mine(1).await.unwrap();
    let balance = fixture
        .ledger
        .get_balance(fixture.observer.cluster().wallet_script())
        .await
        .unwrap();

    assert_eq!(
        balance.to_sat(),
        ChannelTerms::default().push_msat / 1000 - 500
    );
}

fn compute_funding_sighash(state: &SlotState, transaction: &Transaction) -> [u8; 32] {
    use bitcoin::sighash::{Prevouts, SighashCache, TapSighashType};
    let funding_output = state
        .get_channel()
        .unwrap()
        .setup
        .context
        .build_funding_output();
    let sighash = SighashCache::new(transaction).taproot_key_spend_signature_hash(
        0,
        &Prevouts::All(&[funding_output]),
        TapSighashType::Default,
    );
    sighash.unwrap().to_byte_array()
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_refuses_anonymous_and_malformed_calls() {
    let mut fixture = Fixture::start().await;
    call_twice!(fixture, get_info, proto::GetInfoRequest {}).unwrap();
    let authority = std::fs::read(
        fixture
            .cluster
            .get_directory(Process::Node)
            .join(CREDENTIALS_DIRECTORY)
            .join("ca.pem"),
    )
    .unwrap();
    let anonymous = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(authority))
        .domain_name("localhost");
    let mut signer = SignerClient::new(
        fixture
            .endpoint
            .clone()
            .tls_config(anonymous)
            .unwrap()
            .connect_lazy(),
    );
    signer.get_info(proto::GetInfoRequest {}).await.unwrap_err();

    let request = proto::ActivateChannelRequest {
        slot: 1,
        counterparty_second_point: vec![2; 32],
    };
    let status = fixture.signer.activate_channel(request).await.unwrap_err();
    assert_eq!(
        (status.code(), status.message()),
        (
            Code::InvalidArgument,
            "counterparty_second_point: expected 33 bytes, got 32"
        )
    );
    let status = fixture
        .signer
        .get_channel(proto::ChannelRequest { slot: 9 })
        .await
        .unwrap_err();
    assert_eq!(
        (status.code(), status.message()),
        (Code::InvalidArgument, "slot 9 is not reserved")
    );
}
