//! Disconnection, `channel_reestablish` and retransmission.

use lnquorum_channel::wire::ChannelReestablish;

use super::{Outbox, PeerChannel, Violation, ensure};
use crate::peers::Misbehavior;

/// A valid scalar that is not a secret of the node.
const FALSE_SECRET: [u8; 32] = [0x42; 32];

impl PeerChannel {
    /// Rolls back what a dropped connection loses.
    pub fn handle_disconnect(&mut self, outbox: &mut Outbox) {
        self.is_synchronized = false;
        self.remote_nonce = None;
        self.closing.reset_connection();
        self.discard_unsigned_updates(outbox);
    }

    /// Sends `channel_reestablish` with a fresh nonce.
    pub fn send_reestablish(&mut self, outbox: &mut Outbox) {
        if self.is_abandoned {
            return;
        }
        self.local_nonce = self.keys.generate_nonce();
        let (mut local_number, mut remote_number) = (self.local.state.number, self.remote.number);
        let mut is_secret_false = false;
        match self.misbehavior.take() {
            Some(Misbehavior::FalseSecretClaim) => is_secret_false = true,
            Some(Misbehavior::OldClaim { state_count }) => {
                local_number = local_number.saturating_sub(state_count);
                remote_number = remote_number.saturating_sub(state_count);
            }
            Some(Misbehavior::FutureClaim { state_count }) => {
                local_number = local_number.saturating_add(state_count);
                remote_number = remote_number.saturating_add(state_count);
                is_secret_false = true;
            }
            other => self.misbehavior = other,
        }
        let your_last_per_commitment_secret = match remote_number {
            _ if is_secret_false => FALSE_SECRET,
            0 => [0; 32],
            _ => self.remote_secrets[remote_number as usize - 1],
        };
        let message = ChannelReestablish {
            channel_id: self.id,
            next_commitment_number: local_number.saturating_add(1),
            next_revocation_number: remote_number,
            your_last_per_commitment_secret,
            // The receiver ignores this field.
            my_current_per_commitment_point: self.keys.public_keys.payment_basepoint,
            next_local_nonces: self.build_nonce_list(),
        };
        outbox.messages.push(message.into());
    }

    pub(super) fn handle_reestablish(
        &mut self,
        claim: &ChannelReestablish,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        ensure(
            !self.is_synchronized,
            "the channel is already reestablished",
        )?;
        let (lacks_commitment, lacks_revocation) = self.check_claim(claim)?;
        self.set_remote_nonce(&claim.next_local_nonces)?;
        self.is_synchronized = true;
        if self.is_confirmed && self.local.state.number == 0 && claim.next_commitment_number == 1 {
            self.send_channel_ready(outbox);
        }
        if lacks_revocation && !self.is_revocation_last {
            self.send_revocation(outbox);
        }
        if lacks_commitment {
            let indexes = self.remote.local_update_count..self.get_remote_tip().local_update_count;
            let updates = self.local_log.iter_range(indexes);
            outbox
                .messages
                .extend(updates.map(|update| self.build_update_message(update)));
            self.send_commitment_signed(outbox)?;
        }
        if lacks_revocation && self.is_revocation_last {
            self.send_revocation(outbox);
        }
        self.report_if_usable(claim.next_revocation_number, outbox);
        Ok(())
    }

    /// Returns whether the node lacks the last `commitment_signed`, and the last `revoke_and_ack`.
    fn check_claim(&self, claim: &ChannelReestablish) -> Result<(bool, bool), Violation> {
        let (signed_number, local_number) = (self.get_remote_tip().number, self.local.state.number);
        let (commitment_number, revocation_number) =
            (claim.next_commitment_number, claim.next_revocation_number);
        let lacks_commitment = self.remote_pending.is_some() && commitment_number == signed_number;
        if !lacks_commitment && commitment_number != signed_number + 1 {
            return Err(Violation(format!(
                "next_commitment_number is {commitment_number}, but the peer has signed {signed_number} and received {} secrets",
                self.remote.number
            )));
        }
        let lacks_revocation = local_number.checked_sub(1) == Some(revocation_number);
        if !lacks_revocation && revocation_number != local_number {
            return Err(Violation(format!(
                "next_revocation_number is {revocation_number}, but the peer has sent {local_number} secrets"
            )));
        }
        let expected_secret = (revocation_number.checked_sub(1))
            .map_or([0; 32], |number| self.keys.secrets.derive_secret(number));
        let is_secret_correct = claim.your_last_per_commitment_secret == expected_secret;
        ensure(
            is_secret_correct,
            "your_last_per_commitment_secret is wrong",
        )?;
        Ok((lacks_commitment, lacks_revocation))
    }
}
