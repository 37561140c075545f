//! The histories of all channels, with an index that finds their gaps without a scan.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use lnquorum_protocol::history::{HistoryGap, HistoryRange, MAX_LISTED_GAP_COUNT};

use super::channel::ChannelHistory;

/// Boxed, because ascending insertions leave half of each tree node empty.
type Channels = BTreeMap<u32, Box<ChannelHistory>>;

/// Every change goes through [`Self::modify_channel`].
#[derive(Default)]
pub(super) struct ChannelMap {
    channels: Channels,
    /// The slots that had a gap when they were last listed, or have changed since.
    gap_candidates: BTreeSet<u32>,
}

impl ChannelMap {
    /// Returns the history of `slot`, which is empty if the slot is new.
    pub fn modify_channel(&mut self, slot: u32) -> &mut ChannelHistory {
        self.gap_candidates.insert(slot);
        self.channels.entry(slot).or_default()
    }

    /// Returns one page of gaps from `first_slot` on, and the first slot of the next page.
    pub fn list_gaps(&mut self, first_slot: u32) -> (Vec<HistoryGap>, Option<u32>) {
        let (mut gaps, mut complete_slots, mut next_slot) = (Vec::new(), Vec::new(), None);
        for &slot in self.gap_candidates.range(first_slot..) {
            let capacity = MAX_LISTED_GAP_COUNT - gaps.len();
            if capacity == 0 {
                next_slot = Some(slot);
                break;
            }
            let ranges = self.channels[&slot].list_gaps();
            if ranges.is_empty() {
                complete_slots.push(slot);
            }
            gaps.extend(ranges.into_iter().take(capacity).map(|range| HistoryGap {
                slot,
                range: HistoryRange {
                    start: range.start,
                    end: range.end,
                },
            }));
        }
        for slot in complete_slots {
            self.gap_candidates.remove(&slot);
        }
        (gaps, next_slot)
    }
}

impl Deref for ChannelMap {
    type Target = Channels;

    fn deref(&self) -> &Channels {
        &self.channels
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_changed_or_incomplete_channels_are_visited_again() {
        let mut channels = ChannelMap::default();
        let list_gap_slots = |channels: &mut ChannelMap| {
            Vec::from_iter(channels.list_gaps(0).0.iter().map(|gap| gap.slot))
        };
        for (slot, stored_count) in [(1, 5), (2, 3), (3, 5)] {
            let channel = channels.modify_channel(slot);
            channel.head.count = 5;
            channel.stored.insert(0..stored_count);
        }
        assert_eq!(list_gap_slots(&mut channels), [2]);
        assert_eq!(channels.gap_candidates, [2].into());
        channels.modify_channel(3).stored.remove(1..2);
        assert_eq!(list_gap_slots(&mut channels), [2, 3]);
    }
}
