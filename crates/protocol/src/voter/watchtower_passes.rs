//! The last pass of each watchtower. It is not stored, because a watchtower keeps repeating it.

use lnquorum_crypto::PublicIdentity;

use super::Voter;
use crate::{Refusal, Response, WatchtowerPass};

impl Voter {
    pub(super) fn record_watchtower_pass(
        &self,
        pass: WatchtowerPass,
        sender: PublicIdentity,
    ) -> Result<Response, Refusal> {
        let keys = &self.get_settings().watchtower_keys;
        if !keys.contains(&sender) {
            return Err(Refusal::Unauthorized);
        }
        let mut passes = self.watchtower_passes.lock();
        passes.retain(|(key, _)| *key != sender && keys.contains(key));
        passes.push((sender, pass));
        Ok(Response::Recorded)
    }
}
