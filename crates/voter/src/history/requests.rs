//! Serves [`HistoryRequest`] from the store.

use lnquorum_protocol::history::{
    HistoryRequest, HistoryResponse, MAX_BATCH_GAP_COUNT, MAX_BATCH_ITEM_COUNT, MAX_PREFIX_COUNT,
    StoredPrefixes,
};
use lnquorum_protocol::{Attested, InvalidRequest, Refusal, Response, Slot, Vote};
use lnquorum_storage::{HistorySummary, SECRETS_PER_PAGE, StorageError, Store};

use crate::service::Service;

/// Serves an authorized `request`.
pub(crate) fn serve_history(
    service: &Service,
    request: &HistoryRequest,
) -> Result<Response, StorageError> {
    let store = &service.store;
    let response = match *request {
        HistoryRequest::ReadRange { slot, range } => store
            .read_chunk(slot, range)?
            .map_or(HistoryResponse::Missing, HistoryResponse::Chunk),
        HistoryRequest::ReadHtlcs { slot, end } => match store.read_htlcs(slot, end)? {
            Some((start, htlcs)) => HistoryResponse::Htlcs { start, htlcs },
            None => match find_stored_end(store, slot, end) {
                Some(start) => HistoryResponse::Htlcs {
                    start,
                    htlcs: Vec::new(),
                },
                None => HistoryResponse::Missing,
            },
        },
        HistoryRequest::ListGaps { first_slot } => {
            let (gaps, next_slot) = store.list_gaps(first_slot);
            HistoryResponse::Gaps {
                gaps,
                next_slot,
                has_prunable_entries: !list_prunable_ends(service).is_empty(),
            }
        }
        HistoryRequest::ReadGaps {
            ref gaps,
            max_item_count,
        } => {
            if let Err(refusal) = check_batch_size(gaps.len(), max_item_count as usize) {
                return Ok(Response::Refused(refusal));
            }
            HistoryResponse::Chunks(store.read_gaps(gaps, max_item_count as usize)?)
        }
        HistoryRequest::DeliverChunks(ref chunks) => {
            let entry_count = chunks.iter().map(|(_, chunk)| chunk.entries.len()).sum();
            if let Err(refusal) = check_batch_size(chunks.len(), entry_count) {
                return Ok(Response::Refused(refusal));
            }
            HistoryResponse::Delivered(store.fill_gaps(chunks.clone())?)
        }
        HistoryRequest::GetProgress => {
            store.flush_history()?;
            HistoryResponse::Progress(lnquorum_protocol::history::HistoryProgress {
                is_set_to_prune: service.recent_history_count.is_some(),
                ..store.get_history_progress()
            })
        }
        // Two pruning voters must not rely on each other.
        HistoryRequest::GetPrefixes { .. } if service.recent_history_count.is_some() => {
            HistoryResponse::Missing
        }
        HistoryRequest::GetPrefixes {
            first_slot,
            challenge,
        } => attest_prefixes(service, first_slot, challenge),
        HistoryRequest::Prune(ref statements) => return prune_histories(service, statements),
    };
    Ok(Response::History(response))
}

/// Returns where the entries before the missing entry `end - 1` end, unless there are none.
pub(super) fn find_stored_end(store: &Store, slot: Slot, end: u64) -> Option<u64> {
    let history =
        (store.list_history_page(slot, 1).pop()).filter(|history| history.slot == slot)?;
    let stored_end = if history.entry_count < end {
        history.entry_count
    } else {
        let mut gaps = store.list_gaps(slot).0.into_iter();
        let gap =
            gaps.find(|gap| gap.slot == slot && gap.range.start < end && end <= gap.range.end)?;
        gap.range.start
    };
    (stored_end > history.pruned_end).then_some(stored_end)
}

fn check_batch_size(chunk_count: usize, item_count: usize) -> Result<(), Refusal> {
    if chunk_count > MAX_BATCH_GAP_COUNT || item_count > MAX_BATCH_ITEM_COUNT {
        return Err(Refusal::Invalid(InvalidRequest::HistoryBatch {
            chunk_count,
            item_count,
        }));
    }
    Ok(())
}

fn attest_prefixes(service: &Service, first_slot: Slot, challenge: [u8; 32]) -> HistoryResponse {
    let histories = service.store.list_histories();
    let slots = first_slot..first_slot.saturating_add(MAX_PREFIX_COUNT as Slot);
    let statement = StoredPrefixes {
        challenge,
        prefix_ends: histories
            .iter()
            .filter(|history| slots.contains(&history.slot))
            .map(|history| (history.slot, history.prefix_end))
            .collect(),
    };
    let digest = service.voter.cluster().hash_statement(&statement);
    let vote = Vote {
        voter: service.voter.index(),
        attestation: service.voter.identity().attest(&digest),
    };
    HistoryResponse::Prefixes {
        attested: Attested { statement, vote },
        has_more: histories.last().is_some_and(|last| last.slot >= slots.end),
    }
}

fn prune_histories(
    service: &Service,
    statements: &[Attested<StoredPrefixes>],
) -> Result<Response, StorageError> {
    let cluster = service.voter.cluster();
    let challenge = service.voter.get_status(&service.ledger).challenge;
    let confirmed_ends =
        match cluster.verify_stored_prefixes(service.voter.index(), &challenge, statements) {
            Ok(confirmed_ends) => confirmed_ends,
            Err(refusal) => return Ok(Response::Refused(refusal)),
        };
    for (slot, prunable_end) in list_prunable_ends(service) {
        if let Some(&confirmed_end) = confirmed_ends.get(&slot) {
            let end = prunable_end.min(confirmed_end);
            service.store.prune_history(slot, end)?;
        }
    }
    Ok(Response::History(HistoryResponse::Stored))
}

/// Returns the start of the recent entries of each slot that has a whole page of older ones.
pub(crate) fn list_prunable_ends(service: &Service) -> Vec<(Slot, u64)> {
    let Some(recent_count) = service.recent_history_count else {
        return Vec::new();
    };
    let find_prunable_end = |history: HistorySummary| {
        let end = history.entry_count.saturating_sub(recent_count);
        (end >= history.pruned_end + SECRETS_PER_PAGE).then_some((history.slot, end))
    };
    let histories = service.store.list_histories().into_iter();
    histories.filter_map(find_prunable_end).collect()
}

#[cfg(test)]
mod tests {
    use lnquorum_protocol::history::{HistoryChunk, HistoryEntry, HistoryHead};
    use lnquorum_storage::HashedChunk;

    use super::*;

    #[test]
    fn htlc_scan_resumes_below_a_gap_or_a_missing_tail() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(directory.path().join("store")).unwrap();
        let mut previous = HistoryHead::default();
        for number in 0..8 {
            let entries = vec![HistoryEntry {
                secret: [number; 32],
                htlcs: Vec::new(),
            }];
            let chunk = HistoryChunk { previous, entries };
            previous = chunk.compute_end_head();
            if matches!(number, 2..4 | 6..8) {
                store.preload_history(2, &HashedChunk::new(chunk)).unwrap();
            }
        }
        for (slot, end, expected_end) in [
            (2, 12, Some(8)),
            (2, 6, Some(4)),
            (2, 5, Some(4)),
            (2, 2, None),
            (1, 12, None),
        ] {
            assert_eq!(store.read_htlcs(slot, end).unwrap(), None);
            assert_eq!(find_stored_end(&store, slot, end), expected_end);
        }
    }
}
