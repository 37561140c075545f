//! Tells the election how current a standby's data is.

use lnquorum_client::{Client, HostLink, StepFollower};
use tokio::sync::watch;

use crate::{DataState, ProcessState};

/// What a standby follows the active process with.
#[derive(Clone)]
pub struct StandbyParts {
    /// The copy of the client's log. The caller starts its stream.
    pub steps: StepFollower,
    /// The link to the other host.
    pub link: HostLink,
    /// A client without a log.
    pub client: Client,
}

/// How current a standby's store of payments is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StoreState {
    /// Whether its disk plus the voters' data log is known to have every record.
    pub is_complete: bool,
    /// Whether its disk plus the streamed step metadata has every entry of the history.
    pub is_attached: bool,
}

impl StoreState {
    /// The state of a gateway, which has no such store.
    pub const ABSENT: Self = Self {
        is_complete: true,
        is_attached: true,
    };
}

/// Passes each change to the election, until `store` is closed.
pub(crate) async fn report_data_state(
    steps: &StepFollower,
    mut store: watch::Receiver<StoreState>,
    process: &ProcessState,
) {
    let mut attachment = steps.subscribe_attachment();
    loop {
        let (state, is_attached) = (*store.borrow_and_update(), *attachment.borrow_and_update());
        let data_state = match (state.is_complete, state.is_attached && is_attached) {
            (false, _) => DataState::Incomplete,
            (true, false) => DataState::Detached,
            (true, true) => DataState::Attached,
        };
        process.update_election(|election, _| election.data_state = data_state);
        tokio::select! {
            Ok(()) = attachment.changed() => {}
            result = store.changed() => if result.is_err() { return },
        }
    }
}
