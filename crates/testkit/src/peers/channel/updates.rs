//! The `update_*` messages in both directions.

use lnquorum_channel::wire::{
    Message, OnionPacket, UpdateAddHtlc, UpdateFailHtlc, UpdateFee, UpdateFulfillHtlc,
};
use lnquorum_channel::{Htlc, Side, compute_payment_hash};

use super::update_log::{LogEntry, Update};
use super::{Outbox, PeerChannel, Violation, ensure};
use crate::peers::{
    ChannelEvent, HtlcChange, Instruction, Misbehavior, Payment, Resolution, UNKNOWN_PAYMENT_ID,
};

const UNKNOWN_INSTRUCTION: Instruction = Instruction {
    payment_id: UNKNOWN_PAYMENT_ID,
    resolution: Resolution::Fail,
};

impl PeerChannel {
    pub(super) fn offer_htlc(
        &mut self,
        payment: &Payment,
        onion: OnionPacket,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        ensure(self.is_usable(), "the channel is not usable")?;
        let htlc = Htlc {
            offerer: Side::Local,
            id: self.next_local_htlc_id,
            amount_msat: payment.amount_msat,
            payment_hash: payment.compute_hash(&self.options.seed),
            cltv_expiry: payment.cltv_expiry,
        };
        let update = Update::Add { htlc, onion };
        let mut projected = self.build_next_remote_state()?;
        projected.apply_update(&update)?;
        projected.check_offer_limits(self.context.parameters(), Side::Local)?;
        self.next_local_htlc_id += 1;
        self.instructions
            .insert((Side::Local, htlc.id), payment.to_instruction());
        self.send_update(update, outbox);
        Ok(())
    }

    pub(super) fn set_resolution(
        &mut self,
        payment_id: u64,
        resolution: Resolution,
    ) -> Result<(), Violation> {
        let (_, instruction) = (self.instructions.iter_mut())
            .find(|((offerer, _), instruction)| {
                *offerer == Side::Remote && instruction.payment_id == payment_id
            })
            .ok_or_else(|| Violation(format!("no received HTLC has payment_id {payment_id}")))?;
        instruction.resolution = resolution;
        Ok(())
    }

    pub(super) fn propose_fee(
        &mut self,
        feerate_per_kw: u32,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        ensure(self.is_usable(), "the channel is not usable")?;
        ensure(
            self.context.parameters().funder == Side::Local,
            "the peer is not the funder",
        )?;
        self.check_commitment_fee()?;
        self.send_update(Update::Fee { feerate_per_kw }, outbox);
        Ok(())
    }

    /// Fulfills or fails each irrevocably committed received HTLC that is not to be held.
    pub(super) fn resolve_htlcs(&mut self, outbox: &mut Outbox) {
        for htlc in std::mem::take(&mut self.unresolved_htlcs) {
            let Instruction {
                payment_id,
                resolution,
            } = self.get_instruction(&htlc);
            let preimage = match resolution {
                Resolution::Hold => {
                    self.unresolved_htlcs.push(htlc);
                    continue;
                }
                Resolution::Fulfill => Some(self.options.seed.derive_preimage(payment_id)),
                Resolution::Fail => None,
            };
            self.send_update(Update::Remove { htlc, preimage }, outbox);
        }
    }

    pub(super) fn handle_add(
        &mut self,
        add: UpdateAddHtlc,
        outbox: &mut Outbox,
    ) -> Result<(), Violation> {
        ensure(
            add.id == self.next_remote_htlc_id,
            "id is not the next HTLC id",
        )?;
        ensure(add.amount_msat > 0, "amount_msat is 0")?;
        self.next_remote_htlc_id += 1;
        self.onion_keys
            .insert(add.id, add.onion.get_ephemeral_key());
        let mut instruction = (self.onions.read_instruction(&add))
            .filter(|instruction| self.compute_hash(instruction.payment_id) == add.payment_hash)
            .unwrap_or(UNKNOWN_INSTRUCTION);
        if self.take_misbehavior(Misbehavior::InterceptHtlc) {
            instruction = Instruction {
                resolution: Resolution::Hold,
                ..UNKNOWN_INSTRUCTION
            };
            self.report_event(ChannelEvent::HtlcIntercepted(Box::new(add.clone())), outbox);
        }
        self.instructions
            .insert((Side::Remote, add.id), instruction);
        self.remote_log.push(Update::Add {
            htlc: add.to_htlc(Side::Remote),
            onion: add.onion,
        });
        Ok(())
    }

    pub(super) fn handle_removal(
        &mut self,
        id: u64,
        preimage: Option<[u8; 32]>,
    ) -> Result<(), Violation> {
        let htlc = *(self.local.state.htlcs.iter())
            .find(|htlc| htlc.offerer == Side::Local && htlc.id == id)
            .ok_or_else(|| Violation(format!("HTLC {id} is not on the current commitment")))?;
        let is_duplicate =
            |update: &Update| matches!(update, Update::Remove { htlc, .. } if htlc.id == id);
        ensure(
            !self.remote_log.iter().any(is_duplicate),
            "the HTLC is already removed",
        )?;
        let is_valid =
            preimage.is_none_or(|preimage| compute_payment_hash(&preimage) == htlc.payment_hash);
        ensure(is_valid, "the preimage does not match the payment hash")?;
        self.remote_log.push(Update::Remove { htlc, preimage });
        Ok(())
    }

    pub(super) fn handle_fee(&mut self, feerate_per_kw: u32) -> Result<(), Violation> {
        ensure(
            self.context.parameters().funder == Side::Remote,
            "the node is not the funder",
        )?;
        self.check_commitment_fee()?;
        self.remote_log.push(Update::Fee { feerate_per_kw });
        Ok(())
    }

    fn check_commitment_fee(&self) -> Result<(), Violation> {
        let format = self.context.parameters().format;
        ensure(format.has_commitment_fee(), "the channel has no update_fee")
    }

    /// Reports `entries`, which have become irrevocable.
    pub(super) fn finish_updates(&mut self, entries: Vec<LogEntry>, outbox: &mut Outbox) {
        for LogEntry {
            update,
            local_number,
        } in entries
        {
            let revoked_number = local_number.unwrap_or(self.local.state.number) - 1;
            let (htlc, change) = match update {
                Update::Add { htlc, .. } => (htlc, HtlcChange::Added),
                Update::Remove {
                    htlc,
                    preimage: Some(_),
                } => (htlc, HtlcChange::Fulfilled),
                Update::Remove {
                    htlc,
                    preimage: None,
                } => (htlc, HtlcChange::Failed),
                Update::Fee { .. } => {
                    self.report_event(ChannelEvent::FeeCommitted { revoked_number }, outbox);
                    continue;
                }
            };
            let (payment_id, offerer) = (self.get_instruction(&htlc).payment_id, htlc.offerer);
            if change != HtlcChange::Added {
                self.instructions.remove(&(offerer, htlc.id));
                if offerer == Side::Remote {
                    self.onion_keys.remove(&htlc.id);
                }
            } else if offerer == Side::Remote {
                self.unresolved_htlcs.push(htlc);
            }
            let event = ChannelEvent::HtlcCommitted {
                payment_id,
                offerer,
                change,
                revoked_number,
            };
            self.report_event(event, outbox);
        }
    }

    /// Forgets the updates that no `commitment_signed` covers, as a disconnection requires.
    pub(super) fn discard_unsigned_updates(&mut self, outbox: &mut Outbox) {
        for update in self
            .local_log
            .take_from(self.get_remote_tip().local_update_count)
        {
            match update {
                Update::Add { htlc, .. } => {
                    self.next_local_htlc_id -= 1;
                    let payment_id = self.get_instruction(&htlc).payment_id;
                    let reason = "the connection dropped before the HTLC was signed".into();
                    self.report_event(ChannelEvent::HtlcRefused { payment_id, reason }, outbox);
                }
                Update::Remove { htlc, .. } => self.unresolved_htlcs.push(htlc),
                Update::Fee { .. } => {}
            }
        }
        for update in self
            .remote_log
            .take_from(self.local.state.remote_update_count)
        {
            if let Update::Add { htlc, .. } = update {
                self.next_remote_htlc_id -= 1;
                self.instructions.remove(&(Side::Remote, htlc.id));
            }
        }
    }

    pub(super) fn build_update_message(&self, update: &Update) -> Message {
        let channel_id = self.id;
        match *update {
            Update::Add { htlc, ref onion } => Message::from(UpdateAddHtlc {
                channel_id,
                id: htlc.id,
                amount_msat: htlc.amount_msat,
                payment_hash: htlc.payment_hash,
                cltv_expiry: htlc.cltv_expiry,
                onion: onion.clone(),
                path_key: None,
            }),
            Update::Remove {
                htlc,
                preimage: Some(payment_preimage),
            } => UpdateFulfillHtlc {
                channel_id,
                id: htlc.id,
                payment_preimage,
            }
            .into(),
            Update::Remove {
                htlc,
                preimage: None,
            } => UpdateFailHtlc {
                channel_id,
                id: htlc.id,
                reason: self
                    .onions
                    .build_reason(self.onion_keys.get(&htlc.id), htlc.amount_msat),
            }
            .into(),
            Update::Fee { feerate_per_kw } => UpdateFee {
                channel_id,
                feerate_per_kw,
            }
            .into(),
        }
    }

    pub(super) fn get_instruction(&self, htlc: &Htlc) -> Instruction {
        self.instructions
            .get(&(htlc.offerer, htlc.id))
            .copied()
            .unwrap_or(UNKNOWN_INSTRUCTION)
    }

    fn send_update(&mut self, update: Update, outbox: &mut Outbox) {
        outbox.messages.push(self.build_update_message(&update));
        self.local_log.push(update);
    }

    fn compute_hash(&self, payment_id: u64) -> [u8; 32] {
        compute_payment_hash(&self.options.seed.derive_preimage(payment_id))
    }
}
