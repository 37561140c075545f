//! Which of two connections of one peer stays. No I/O and no clock.
//! See `journal/outbound-connections.md`.

use std::time::Duration;

/// Two connections in opposite directions are simultaneous if their `init` messages are this close.
const SIMULTANEOUS_INTERVAL: Duration = Duration::from_secs(2);

/// What the rule knows about a connection.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    /// A later handshake has a higher number.
    pub handshake_number: u64,
    /// Whether the side with the smaller node id has dialed. Both sides agree on it.
    pub is_preferred: bool,
}

impl Candidate {
    /// Tells whether this connection replaces `current`, whose `init` was accepted `current_age` ago.
    ///
    /// The two sides can see simultaneous connections in different orders, so they break the tie as lnd does.
    /// Otherwise the later one stays: the peer has dialed because it has lost the earlier one.
    pub fn replaces(self, current: Self, current_age: Duration) -> bool {
        match self.is_preferred != current.is_preferred && current_age < SIMULTANEOUS_INTERVAL {
            true => self.is_preferred,
            false => self.handshake_number > current.handshake_number,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_candidate(handshake_number: u64, is_preferred: bool) -> Candidate {
        Candidate {
            handshake_number,
            is_preferred,
        }
    }

    #[test]
    fn simultaneous_connections_have_one_winner_in_every_order() {
        for (preferred_number, other_number) in [(1, 2), (2, 1)] {
            let preferred = build_candidate(preferred_number, true);
            let other = build_candidate(other_number, false);
            assert!(preferred.replaces(other, Duration::ZERO));
            assert!(!other.replaces(preferred, Duration::ZERO));
        }
    }

    #[test]
    fn restarted_peer_replaces_its_connection_in_any_direction() {
        for (is_old_preferred, is_new_preferred, age) in [
            (true, false, SIMULTANEOUS_INTERVAL),
            (false, true, SIMULTANEOUS_INTERVAL),
            (true, true, Duration::ZERO),
            (false, false, Duration::ZERO),
        ] {
            let old = build_candidate(1, is_old_preferred);
            let new = build_candidate(2, is_new_preferred);
            assert!(new.replaces(old, age) && !old.replaces(new, age));
        }
    }
}
