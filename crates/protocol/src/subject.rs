//! What devices sign with fresh nonces. Each device builds the transactions itself, and the
//! coordinator calls the same functions to combine the shares.

use borsh::{BorshDeserialize, BorshSerialize};
use lnquorum_channel::{ClosingProposal, ClosingTransaction, ClosingVariant, Side};
use lnquorum_crypto::{Derivation, KeyKind, PublicNonce, SigningJob, SigningKey, SigningMode};

use crate::spend::SpendRequest;
use crate::{Missing, Phase, Refusal, Rule, Slot, SlotState, ValidationContext};

/// A request for signatures.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum SigningTarget {
    /// The peer's newest commitment in a certified state: first the MuSig2 job, then one job for
    /// each HTLC transaction. It can be signed again for another `peer_nonce`.
    RemoteCommitment {
        /// The channel.
        slot: Slot,
        /// The sequence number of a certified state in which the commitment is the newest.
        sequence: u64,
        /// The commitment number.
        number: u64,
        /// The peer's verification nonce.
        peer_nonce: PublicNonce,
    },
    /// One closing transaction, as one MuSig2 job.
    Closing(Box<Closing>),
    /// A funding transaction, a claim or a withdrawal, as one job for each input.
    Spend(Box<SpendRequest>),
}

/// A mutual close. If we are the closee, the job uses the nonces of `GetClosingNonce`.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Closing {
    /// The channel.
    pub slot: Slot,
    /// The terms.
    pub proposal: ClosingProposal,
    /// The outputs.
    pub variant: ClosingVariant,
    /// The peer's nonce.
    pub peer_nonce: PublicNonce,
}

impl SlotState {
    /// Builds the jobs for the peer's commitment `number`, which must be its newest.
    pub fn build_remote_commitment_jobs(
        &self,
        number: u64,
        peer_nonce: PublicNonce,
    ) -> Result<Vec<SigningJob>, Refusal> {
        let channel = self.get_channel()?;
        channel.check_distinct_keys()?;
        let content = channel
            .get_remote_commitment(number)
            .filter(|_| number + 1 == channel.next_remote_number);
        let content = content.ok_or_else(|| {
            Rule::CommitmentOrder.build_violation("the peer's newest commitment", number)
        })?;
        let commitment = channel.setup.context.build_commitment(&content)?;
        let mut jobs = vec![SigningJob {
            key: SigningKey::from_slot(&self.keys, KeyKind::Funding),
            message: commitment.funding_sighash,
            mode: SigningMode::new_musig(&channel.setup.musig, peer_nonce),
        }];
        if let Some(keys) = &commitment.htlc_keys {
            let (tweak, key) = (keys.local.tweak, keys.local.key);
            let key = SigningKey::from_slot(&self.keys, KeyKind::Htlc)
                .with_derivation(Derivation::Tweaked { tweak, key });
            jobs.extend(commitment.htlcs.iter().map(|htlc| SigningJob {
                key: key.clone(),
                message: htlc.sighash,
                mode: SigningMode::Bip340,
            }));
        }
        Ok(jobs)
    }
}

impl Closing {
    /// Checks the rule `mutual_close`, and builds the transaction and its job.
    pub fn build_job(
        &self,
        validation_context: &ValidationContext,
    ) -> Result<(ClosingTransaction, SigningJob), Refusal> {
        let state = validation_context.get_state(self.slot)?;
        let channel = state.get_channel()?;
        if channel.phase != Phase::Shutdown {
            return Err(Missing::Evidence(Rule::MutualClose, self.slot).into());
        }
        let (proposal, rule) = (&self.proposal, Rule::MutualClose);
        rule.require_equal(
            "our balance_msat",
            proposal.local_balance_msat,
            channel.local_balance_msat,
        )?;
        let remote_balance_msat =
            channel.parameters().funding_sat * 1000 - channel.local_balance_msat;
        rule.require_equal(
            "the peer's balance_msat",
            proposal.remote_balance_msat,
            remote_balance_msat,
        )?;
        let wallet_script = validation_context.cluster.wallet_script();
        let our_script = proposal
            .closer
            .select(&proposal.closer_script, &proposal.closee_script);
        rule.require(
            our_script == wallet_script,
            "our wallet's script",
            our_script.to_hex_string(),
        )?;

        let closing = channel
            .setup
            .context
            .build_closing_transaction(proposal, self.variant)?;
        let received = closing
            .transaction
            .output
            .iter()
            .filter(|output| output.script_pubkey == *wallet_script);
        let max_fee_sat = validation_context.settings.limits.max_closing_fee_sat;
        // An earlier format may have opened both ends of the channel. Both balances are then ours.
        let (owned_sat, fee_limit_sat) = match validation_context.find_peer_slot(&state) {
            Some(_) => (channel.parameters().funding_sat, max_fee_sat),
            None => (
                channel.local_balance_msat / 1000,
                proposal.closer.select(max_fee_sat, 0),
            ),
        };
        let lost_sat = owned_sat.saturating_sub(received.map(|output| output.value.to_sat()).sum());
        rule.require_at_most(
            "our fee in sat",
            lost_sat,
            fee_limit_sat.max(wallet_script.minimal_non_dust().to_sat()),
        )?;

        let build_mode = if proposal.closer == Side::Local {
            SigningMode::new_musig
        } else {
            SigningMode::new_musig_early_nonce
        };
        let mode = build_mode(&channel.setup.musig, self.peer_nonce);
        let job = SigningJob {
            key: SigningKey::from_slot(&state.keys, KeyKind::Funding),
            message: closing.funding_sighash,
            mode,
        };
        Ok((closing, job))
    }
}

impl SigningTarget {
    /// Returns the slot whose requests must stay in order with this one.
    pub fn slot(&self) -> Option<Slot> {
        match self {
            Self::RemoteCommitment { slot, .. } => Some(*slot),
            Self::Closing(closing) => Some(closing.slot),
            Self::Spend(request) => request.list_slots().first().copied(),
        }
    }
}
