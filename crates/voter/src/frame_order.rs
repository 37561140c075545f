//! The order in which the requests of one frame are queued.
//!
//! A certificate travels with the next proposal of any slot, and its signatures take about 0.2 ms to
//! verify. No update waits for it, so the proposal goes first. See `journal/step-overhead.md`.

use std::collections::BTreeSet;

use lnquorum_protocol::{Backing, Operation, Request, Slot, Update};

/// A longer frame shows a load at which a proposal waits for a worker in any order.
const MAX_REORDERED_COUNT: usize = 16;

/// Moves the certificates to the end, except for those that another request of the frame needs.
pub(crate) fn move_certificates_last<J>(jobs: &mut [J], get_request: impl Fn(&J) -> &Request) {
    if jobs.len() > MAX_REORDERED_COUNT {
        return;
    }
    let others = (jobs.iter().map(&get_request)).filter(|request| !is_certificate(request));
    let needed_slots: BTreeSet<Slot> = others
        .flat_map(|request| (request.slot().into_iter()).chain(iter_incoming_slots(request)))
        .collect();
    jobs.sort_by_key(|job| {
        let request = get_request(job);
        is_certificate(request)
            && (request.slot()).is_some_and(|slot| !needed_slots.contains(&slot))
    });
}

fn is_certificate(request: &Request) -> bool {
    matches!(
        request,
        Request::Commit(_) | Request::Apply { .. } | Request::RecordOfferStatements { .. }
    )
}

/// Lists the incoming channels of the forwards that `request` offers. A worker that lacks any other slot's
/// certificate serves the request again after it.
fn iter_incoming_slots(request: &Request) -> impl Iterator<Item = Slot> {
    let operations = match request {
        Request::Propose { step, .. } => &step.step.operations[..],
        _ => &[],
    };
    let updates = operations.iter().flat_map(|operation| match operation {
        Operation::SignRemote { updates, .. } => &updates[..],
        _ => &[],
    });
    updates.filter_map(|update| match update {
        Update::Add {
            funding: (_, Backing::Forward(incoming_htlc_id)),
            ..
        } => Some(incoming_htlc_id.slot),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::OfferStatement;

    use super::*;

    #[test]
    fn request_overtakes_only_the_certificates_of_other_slots() {
        let build_certificate = |slot| Request::RecordOfferStatements {
            statement: OfferStatement {
                slot,
                number: 0,
                version: [0; 32],
            },
            votes: Default::default(),
        };
        let requests = [
            build_certificate(1),
            build_certificate(2),
            Request::GetRecord(2),
            build_certificate(1),
            build_certificate(2),
        ];
        let mut jobs = Vec::from_iter(requests.iter().enumerate());
        move_certificates_last(&mut jobs, |(_, request)| request);
        let indexes = Vec::from_iter(jobs.iter().map(|(index, _)| *index));
        assert_eq!(indexes, [1, 2, 4, 0, 3]);
    }
}
