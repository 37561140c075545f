//! The passes of the watchtowers: a watchtower reports its own, and the node reads all of them.

use lnquorum_crypto::PublicIdentity;
use lnquorum_protocol::{Request, VoterIndex, WatchtowerPass};
use parking_lot::Mutex;

use crate::Client;

#[derive(Default)]
pub(crate) struct Watchtowers {
    /// The last pass of this process, if it is a watchtower.
    own_pass: Mutex<Option<WatchtowerPass>>,
}

impl Client {
    /// Reports `pass` to every voter, now and with each status poll. It needs a watchtower's key.
    pub fn report_watchtower_pass(&self, pass: WatchtowerPass) {
        *self.shared.watchtowers.own_pass.lock() = Some(pass);
        for voter in self.list_voters().iter() {
            self.send_watchtower_pass(voter);
        }
    }

    /// Lists the key of each watchtower with its last pass that K voters confirm.
    pub fn list_watchtower_passes(&self) -> Vec<(PublicIdentity, Option<WatchtowerPass>)> {
        let links = self.shared.links.iter();
        let statuses = Vec::from_iter(links.filter_map(|link| link.lock().status.clone()));
        let threshold = self.cluster().threshold().k();
        let select_pass = |key| WatchtowerPass::select_confirmed(&statuses, key, threshold);
        let settings = self.get_settings();
        let keys = settings.watchtower_keys.iter();
        keys.map(|key| (*key, select_pass(key))).collect()
    }

    pub(crate) fn send_watchtower_pass(&self, voter: VoterIndex) {
        let own_pass = *self.shared.watchtowers.own_pass.lock();
        if let Some(pass) = own_pass {
            // The next status poll repeats a request that fails.
            drop(self.call(voter, Request::RecordWatchtowerPass(pass)));
        }
    }
}
