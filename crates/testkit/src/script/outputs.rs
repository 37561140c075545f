//! Secrets, signatures and force closes, from the devices' shares.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::Transaction;
use lnquorum_channel::attach_funding_signature;
use lnquorum_crypto::{
    AggregateNonce, DeviceSet, JobSignature, KeyLabel, PublicNonce, SecretNonce, ShareCombiner,
    SignatureShare, SignerResponse, SigningJob, Terms,
};
use lnquorum_protocol::ledger::LedgerView;
use lnquorum_protocol::spend::SpendRequest;
use lnquorum_protocol::{
    CloseAuthority, CloseCertificate, CloseRequest, LocalCommitment, OutputRequest, Refusal,
    Request, Response, SignatureProof, SigningPlan, SigningTarget, Slot, SlotState, StepOutputs,
    ValidationContext, Vote, VoterIndex,
};

use super::coordinator::KnownStates;
use super::{Ballot, CommitmentSignatures, Coordinator, PreparedStep, ScriptError};

/// The votes on a step, and the secret and the signatures that they unlock.
pub type LockedStepResult = (Ballot, Option<[u8; 32]>, Option<CommitmentSignatures>);

/// K devices and their nonces for one batch of jobs.
struct SigningRound {
    signers: BTreeMap<VoterIndex, Signer>,
    aggregate_nonces: Arc<Vec<AggregateNonce>>,
}

struct Signer {
    first_id: u64,
    nonces: Vec<PublicNonce>,
    /// Those of a colluder.
    secret_nonces: Vec<SecretNonce>,
}

impl SigningRound {
    fn build_plan(&self, device: VoterIndex) -> Option<SigningPlan> {
        let signer = self.signers.get(&device)?;
        Some(SigningPlan {
            signers: self.signers.keys().copied().collect(),
            aggregate_nonces: self.aggregate_nonces.clone(),
            nonce_ids: (signer.first_id..).take(signer.nonces.len()).collect(),
        })
    }
}

impl Coordinator {
    /// Assembles the secret of our last revoked commitment from the terms of the targets.
    pub fn fetch_secret(&mut self, slot: Slot) -> Result<[u8; 32], ScriptError> {
        let state = self.get_state(slot)?;
        let number = state.revoked_count.saturating_sub(1);
        let (mut terms, mut refusals) = (Vec::new(), Vec::new());
        for device in self.list_honest_devices() {
            match self.call(device, Request::GetTerms { slot, number }) {
                Some(Response::Terms(released)) => terms.push((device, released)),
                Some(Response::Refused(refusal)) => refusals.push((device, refusal)),
                _ => {}
            }
        }
        (self.assemble_secret(&state, number, terms)).ok_or(ScriptError::Refused(refusals))
    }

    /// Assembles secret `number` from `terms` and those of the colluders.
    pub fn assemble_secret(
        &self,
        state: &SlotState,
        number: u64,
        mut terms: Vec<(VoterIndex, Terms)>,
    ) -> Option<[u8; 32]> {
        let point = (self.cluster).resolve_point(state.slot, state.get_point(number)?);
        let colluder_keys = self
            .colluders
            .iter()
            .flat_map(|colluder| &colluder.group_keys);
        terms.extend(
            colluder_keys.map(|keys| (keys.device(), point.derive_terms(keys, state.slot))),
        );
        let terms = terms.iter().map(|(device, terms)| (*device, terms));
        let threshold = self.cluster.threshold();
        let assembled = point.assemble_secret(threshold, state.slot, terms);
        Some(assembled.ok()?.secret)
    }

    /// Signs the peer's newest commitment in the known state of `slot`.
    pub fn sign_remote_commitment(
        &mut self,
        slot: Slot,
        peer_nonce: PublicNonce,
    ) -> Result<CommitmentSignatures, ScriptError> {
        let state = self.get_state(slot)?;
        self.request_allowances(&state);
        let number = state.get_channel()?.next_remote_number.saturating_sub(1);
        let jobs = state.build_remote_commitment_jobs(number, peer_nonce)?;
        let subject = SigningTarget::RemoteCommitment {
            slot,
            sequence: state.sequence,
            number,
            peer_nonce,
        };
        collect_commitment_signatures(self.sign_subject(subject, &jobs)?, peer_nonce)
    }

    /// Signs an on-chain transaction. The devices are asked even if it breaks a rule.
    pub fn sign_spend(
        &mut self,
        request: SpendRequest,
        ledger: &dyn LedgerView,
        now_s: u64,
    ) -> Result<Transaction, ScriptError> {
        self.request_charge(&request);
        let prepared = self.with_validation_context(ledger, now_s, |validation_context| {
            request.prepare(validation_context)
        });
        let subject = SigningTarget::Spend(request.into());
        let jobs = prepared.as_ref().map_or(&[][..], |prepared| &prepared.jobs);
        let signatures = self.sign_subject(subject, jobs)?.into_iter();
        let signatures: Vec<_> = signatures.filter_map(get_schnorr_bytes).collect();
        Ok(prepared?.attach_signatures(&signatures))
    }

    /// Calls `build` with the known states.
    pub fn with_validation_context<T>(
        &self,
        ledger: &dyn LedgerView,
        now_s: u64,
        build: impl FnOnce(&ValidationContext) -> T,
    ) -> T {
        build(&ValidationContext {
            cluster: &self.cluster,
            settings: &self.settings,
            recovery_plan: self.recovery_plan.as_ref(),
            states: &KnownStates(&self.certified),
            ledger,
            now_s,
        })
    }

    /// Gets `jobs` signed as `subject`. A device that refuses is replaced by the next one.
    pub fn sign_subject(
        &mut self,
        subject: SigningTarget,
        jobs: &[SigningJob],
    ) -> Result<Vec<JobSignature>, ScriptError> {
        let (subject, mut refusals) = (Arc::new(subject), Vec::new());
        let mut candidates = self.list_devices();
        'rounds: while let Some(round) = self.start_round(&candidates, jobs.len()) {
            let mut shares = BTreeMap::new();
            for device in self.list_honest_devices() {
                let Some(plan) = round.build_plan(device) else {
                    continue;
                };
                match self.call(
                    device,
                    Request::Sign {
                        subject: subject.clone(),
                        plan,
                    },
                ) {
                    Some(Response::Shares(device_shares, statement)) => {
                        if let Some(Ok(state)) = subject.slot().map(|slot| self.get_state(slot)) {
                            self.keep_statement(&state, statement);
                        }
                        shares.insert(device, device_shares);
                    }
                    response => {
                        if let Some(Response::Refused(refusal)) = response {
                            refusals.push((device, refusal));
                        }
                        candidates.retain(|&candidate| candidate != device);
                        continue 'rounds;
                    }
                }
            }
            return self.finish_round(round, jobs, shares);
        }
        Err(ScriptError::Refused(refusals))
    }

    /// Proposes `step` with vote-locked outputs, and opens them if the votes suffice: the secret
    /// that the step revokes and, with `peer_nonce`, the signatures on the peer's newest commitment.
    pub fn collect_locked_outputs(
        &mut self,
        step: &PreparedStep,
        peer_nonce: Option<PublicNonce>,
    ) -> Result<LockedStepResult, ScriptError> {
        let state = step.state.clone()?;
        if peer_nonce.is_some() {
            self.request_allowances(&state);
        }
        let number = state.get_channel()?.next_remote_number.saturating_sub(1);
        let jobs = peer_nonce
            .map(|nonce| state.build_remote_commitment_jobs(number, nonce))
            .transpose()?;
        let round =
            (jobs.as_ref()).and_then(|jobs| self.start_round(&self.list_devices(), jobs.len()));
        let cluster = self.cluster.clone();
        let ballot = self.collect_votes_with(step, |voter| {
            cluster.is_device(voter).then(|| OutputRequest {
                terms: true,
                signing: peer_nonce.zip(round.as_ref().and_then(|round| round.build_plan(voter))),
            })
        });

        let digest = cluster.hash_statement(&step.signed.step.header);
        let (mut terms, mut shares) = (Vec::new(), BTreeMap::new());
        for (&device, vote) in &ballot.votes {
            let masks = ballot
                .votes
                .iter()
                .map(|(voter, vote)| (*voter, &vote.masks));
            let opened = (vote.outputs.as_ref()).and_then(|locked| {
                locked
                    .open(&digest, device, cluster.quorums().update as u8, masks)
                    .ok()
            });
            if let Some(opened) = opened {
                let outputs: StepOutputs =
                    borsh::from_slice(&opened.payload).map_err(ScriptError::from_reason)?;
                terms.extend(outputs.terms.map(|terms| (device, terms)));
                shares.extend(
                    outputs
                        .shares
                        .and_then(Result::ok)
                        .map(|shares| (device, shares)),
                );
            }
        }
        let secret = (!terms.is_empty())
            .then(|| self.assemble_secret(&state, state.revoked_count - 1, terms));
        let signatures = round
            .zip(jobs)
            .zip(peer_nonce)
            .and_then(|((round, jobs), peer_nonce)| {
                let signatures = self.finish_round(round, &jobs, shares).ok()?;
                collect_commitment_signatures(signatures, peer_nonce).ok()
            });
        Ok((ballot, secret.flatten(), signatures))
    }

    fn list_honest_devices(&self) -> Vec<VoterIndex> {
        let mut devices = self.list_honest_targets();
        devices.retain(|&voter| self.cluster.is_device(voter));
        devices
    }

    /// Gets nonces from the first K of `candidates` that answer.
    fn start_round(&mut self, candidates: &[VoterIndex], job_count: usize) -> Option<SigningRound> {
        let signer_count = usize::from(self.cluster.threshold().k());
        let fetch_nonces = |&device: &VoterIndex| {
            let (mut first_id, mut secret_nonces) = (0, Vec::new());
            let nonces;
            if self.find_colluder(device).is_some() {
                (secret_nonces, nonces) = (0..job_count)
                    .map(|_| SecretNonce::generate(&mut self.rng))
                    .unzip();
            } else {
                (first_id, nonces) = match self.call(
                    device,
                    Request::GetNonces {
                        count: job_count as u32,
                    },
                )? {
                    Response::Nonces { first_id, nonces } => (first_id, nonces),
                    _ => return None,
                };
            }
            Some((
                device,
                Signer {
                    first_id,
                    nonces,
                    secret_nonces,
                },
            ))
        };
        let signers: BTreeMap<_, _> = candidates
            .iter()
            .filter_map(fetch_nonces)
            .take(signer_count)
            .collect();
        let sum_nonces = |index| {
            AggregateNonce::from_nonces(signers.values().map(|signer| &signer.nonces[index]))
        };
        let aggregate_nonces = Arc::new((0..job_count).map(sum_nonces).collect());
        (signers.len() == signer_count).then_some(SigningRound {
            signers,
            aggregate_nonces,
        })
    }

    /// Adds the colluders' shares to `shares`, and combines them.
    fn finish_round(
        &self,
        mut round: SigningRound,
        jobs: &[SigningJob],
        mut shares: BTreeMap<VoterIndex, Vec<SignatureShare>>,
    ) -> Result<Vec<JobSignature>, ScriptError> {
        let signer_set: DeviceSet = round.signers.keys().copied().collect();
        for keys in self
            .colluders
            .iter()
            .flat_map(|colluder| &colluder.group_keys)
        {
            if let Some(signer) = round.signers.get_mut(&keys.device()) {
                let inputs = jobs
                    .iter()
                    .zip(round.aggregate_nonces.iter())
                    .zip(signer.secret_nonces.drain(..));
                let inputs = inputs.map(|((job, sum), nonce)| (job, sum, nonce));
                shares.insert(keys.device(), keys.sign_shares(signer_set, inputs)?);
            }
        }
        let mut combiner = ShareCombiner::default();
        let combine = |(index, job): (usize, &SigningJob)| {
            let shared_key = match job.key.label {
                KeyLabel::Wallet => self.cluster.manifest().wallet_key.clone(),
                KeyLabel::Slot(slot, kind) => self.get_state(slot)?.keys.get_key(kind),
            };
            let responses = round.signers.iter().filter_map(|(&device, signer)| {
                Some(SignerResponse {
                    device,
                    nonce: signer.nonces[index],
                    share: *shares.get(&device)?.get(index)?,
                })
            });
            Ok(combiner.combine_shares(job, &shared_key, &responses.collect::<Vec<_>>())?)
        };
        jobs.iter().enumerate().map(combine).collect()
    }

    /// Asks the targets to vote for a close with `commitment`, and adds the colluders' votes.
    pub fn collect_close_votes(
        &mut self,
        commitment: &LocalCommitment,
    ) -> (BTreeMap<VoterIndex, Vote>, Vec<(VoterIndex, Refusal)>) {
        let id = commitment.compute_id();
        let request = Request::VoteClose(Arc::new(CloseRequest {
            commitment: id,
            signature: self.sign_request(&id),
        }));
        let colluders = self.colluders.iter();
        let mut votes: BTreeMap<_, _> = colluders
            .map(|colluder| (colluder.index, colluder.attest(id).vote))
            .collect();
        let mut refusals = Vec::new();
        for voter in self.list_honest_targets() {
            match self.call(voter, request.clone()) {
                Some(Response::CloseVote(vote)) => drop(votes.insert(voter, vote)),
                Some(Response::Refused(refusal)) => refusals.push((voter, refusal)),
                _ => {}
            }
        }
        (votes, refusals)
    }

    /// Gets a close certificate for `commitment` from the targets.
    pub fn certify_close(
        &mut self,
        commitment: LocalCommitment,
    ) -> Result<Arc<CloseCertificate>, ScriptError> {
        let (votes, refusals) = self.collect_close_votes(&commitment);
        if votes.len() < self.cluster.quorums().close {
            return Err(ScriptError::Refused(refusals));
        }
        Ok(Arc::new(CloseCertificate {
            commitment,
            authority: CloseAuthority::Votes(votes.into_values().collect()),
        }))
    }

    /// Returns our signed commitment, from the shares of the targets and the colluders.
    pub fn sign_close(
        &mut self,
        certificate: &Arc<CloseCertificate>,
    ) -> Result<Transaction, ScriptError> {
        let local = &certificate.commitment;
        let state = self.get_state(local.slot)?;
        let (commitment, session) = local.build_session(&state)?;
        let colluder_keys = self
            .colluders
            .iter()
            .flat_map(|colluder| &colluder.group_keys);
        let mut shares: Vec<_> = colluder_keys
            .map(|keys| (keys.device(), keys.sign_commitment_share(&session)))
            .collect();
        let (signer_count, mut refusals) = (usize::from(self.cluster.threshold().k()), Vec::new());
        for device in self.list_honest_devices() {
            match self.call(device, Request::SignClose(certificate.clone())) {
                Some(Response::CloseShare(share)) => shares.push((device, share)),
                Some(Response::Refused(refusal)) => refusals.push((device, refusal)),
                _ => {}
            }
            if shares.len() >= signer_count {
                break;
            }
        }
        let signature = session.combine_shares(
            &self.cluster.resolve_slot_keys(&state),
            shares
                .get(..signer_count)
                .ok_or(ScriptError::Refused(refusals))?,
            &local.signatures.partial_signature,
        )?;
        Ok(attach_funding_signature(
            &commitment.transaction,
            &signature.0,
        ))
    }

    /// Certifies and signs a close with our newest commitment in the known state of `slot`.
    pub fn force_close(
        &mut self,
        slot: Slot,
    ) -> Result<(Transaction, Arc<CloseCertificate>), ScriptError> {
        let commitment =
            (self.get_state(slot)?.get_newest_local_commitment()).ok_or_else(|| {
                ScriptError::from_reason(format_args!("slot {slot} holds no commitment"))
            })?;
        let certificate = self.certify_close(commitment)?;
        Ok((self.sign_close(&certificate)?, certificate))
    }
}

fn get_schnorr_bytes(signature: JobSignature) -> Option<[u8; 64]> {
    match signature {
        JobSignature::Bip340(signature) => Some(signature.0),
        JobSignature::Musig { .. } => None,
    }
}

fn collect_commitment_signatures(
    signatures: Vec<JobSignature>,
    peer_nonce: PublicNonce,
) -> Result<CommitmentSignatures, ScriptError> {
    let mut signatures = signatures.into_iter();
    let Some(JobSignature::Musig { signature, nonce }) = signatures.next() else {
        return Err(ScriptError::from_reason(
            "the first job is not a MuSig2 job",
        ));
    };
    Ok(CommitmentSignatures {
        proof: SignatureProof {
            partial_signature: signature,
            nonce,
            peer_nonce,
        },
        htlc_signatures: signatures.filter_map(get_schnorr_bytes).collect(),
    })
}
