//! The order in which a miner selects transactions, and its feerate diagram
//! (`cluster_linearize.h`). bitcoind bounds its search; this order is always optimal.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use super::{MempoolPolicy, consensus::Candidate};

/// Transactions that a miner selects together, parents first.
pub(super) struct Chunk<'a> {
    pub members: Vec<&'a Candidate>,
    fee_sat: i128,
    size: i128,
}

impl Chunk<'_> {
    pub fn compare_feerate(&self, other: &Self) -> Ordering {
        (self.fee_sat * other.size).cmp(&(other.fee_sat * self.size))
    }
}

/// Splits `members`, in which parents precede children, into chunks of descending feerate.
pub(super) fn split_into_chunks(members: Vec<&Candidate>, policy: MempoolPolicy) -> Vec<Chunk<'_>> {
    let get_fee_sat = |member: &&Candidate| i128::from(member.fee.to_sat());
    let get_size = |member: &&Candidate| i128::from(policy.get_diagram_size(member));
    let fee_sat: i128 = members.iter().map(get_fee_sat).sum();
    let size: i128 = members.iter().map(get_size).sum();
    // What each member pays above the average feerate, multiplied by `size`.
    let surpluses =
        (members.iter()).map(|member| get_fee_sat(member) * size - fee_sat * get_size(member));
    let is_selected = find_maximum_closure(&members, surpluses.collect());
    if !is_selected.contains(&true) {
        return vec![Chunk {
            members,
            fee_sat,
            size,
        }];
    }
    let split_part = |expected: bool| {
        let indexes = (0..members.len()).filter(|index| is_selected[*index] == expected);
        split_into_chunks(indexes.map(|index| members[index]).collect(), policy)
    };
    [true, false].into_iter().flat_map(split_part).collect()
}

/// Selects the smallest subset of `members` that contains its ancestors and has the largest sum of
/// `surpluses`. That is the source side of a minimum cut, found by shortest augmenting paths.
fn find_maximum_closure(members: &[&Candidate], mut surpluses: Vec<i128>) -> Vec<bool> {
    let indexes = BTreeMap::from_iter(members.iter().map(|member| member.txid).zip(0usize..));
    let mut capacities = vec![BTreeMap::new(); members.len()];
    for (child, member) in members.iter().enumerate() {
        for &parent in (member.list_inputs()).filter_map(|outpoint| indexes.get(&outpoint.txid)) {
            capacities[child].insert(parent, i128::MAX);
            capacities[parent].insert(child, 0);
        }
    }
    loop {
        let mut is_reached = Vec::from_iter(surpluses.iter().map(|surplus| *surplus > 0));
        let mut queue = VecDeque::from_iter((0..members.len()).filter(|index| is_reached[*index]));
        let mut predecessors = vec![None; members.len()];
        let sink = loop {
            let Some(index) = queue.pop_front() else {
                return is_reached;
            };
            if surpluses[index] < 0 {
                break index;
            }
            for (&neighbor, &capacity) in &capacities[index] {
                if capacity > 0 && !std::mem::replace(&mut is_reached[neighbor], true) {
                    predecessors[neighbor] = Some(index);
                    queue.push_back(neighbor);
                }
            }
        };
        let path = Vec::from_iter(std::iter::successors(Some(sink), |index| {
            predecessors[*index]
        }));
        let source = path[path.len() - 1];
        let flow = (path.windows(2).map(|edge| capacities[edge[1]][&edge[0]]))
            .fold(surpluses[source].min(-surpluses[sink]), i128::min);
        for edge in path.windows(2) {
            *capacities[edge[1]].entry(edge[0]).or_default() -= flow;
            *capacities[edge[0]].entry(edge[1]).or_default() += flow;
        }
        surpluses[source] -= flow;
        surpluses[sink] += flow;
    }
}

/// Tells whether `new` earns a block of some size more than `old`, and no block less.
pub(super) fn is_diagram_improved(old: &[Chunk], new: &[Chunk]) -> bool {
    is_nowhere_below(new, old) && !is_nowhere_below(old, new)
}

/// Both diagrams are concave, so it suffices to compare them at the ends of the chunks of `other`.
fn is_nowhere_below(chunks: &[Chunk], other: &[Chunk]) -> bool {
    let (mut size, mut fee_sat) = (0, 0);
    other.iter().all(|chunk| {
        (size, fee_sat) = (size + chunk.size, fee_sat + chunk.fee_sat);
        evaluate_diagram(chunks, size) >= fee_sat
    })
}

/// Returns the fee in sat of the first `size` units of `chunks`, rounded down.
pub(super) fn evaluate_diagram(chunks: &[Chunk], mut size: i128) -> i128 {
    let take_fee_sat = |chunk: &Chunk| {
        let taken_size = size.min(chunk.size);
        size -= taken_size;
        chunk.fee_sat * taken_size / chunk.size
    };
    chunks.iter().map(take_fee_sat).sum()
}
