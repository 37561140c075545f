//! The bound on the buffers of all peer connections together.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// A buffer up to this size is not counted: the connection limit bounds those.
pub(super) const UNCOUNTED_BUFFER_SIZE: usize = 2 << 10;

/// When the buffers exceed it, it closes connections: those of peers without a channel first, and
/// among equals the one with the largest buffer.
#[derive(Clone)]
pub(super) struct BufferBudget(Arc<Mutex<State>>);

/// A connection's read or write buffer.
pub(super) struct CountedBuffer {
    pub bytes: BytesMut,
    /// Whether the peer has a channel.
    pub is_protected: bool,
    budget: BufferBudget,
    closed: CancellationToken,
    key: Option<Key>,
}

/// The first key is evicted first: `is_protected`, the size, and a unique id.
type Key = (bool, Reverse<usize>, u64);

#[derive(Default)]
struct State {
    max_size: usize,
    used_size: usize,
    next_id: u64,
    buffers: BTreeMap<Key, CancellationToken>,
}

impl BufferBudget {
    pub fn new(max_size: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            max_size,
            ..State::default()
        })))
    }

    /// Returns an empty buffer of the connection that `closed` closes.
    pub fn create_buffer(&self, closed: CancellationToken) -> CountedBuffer {
        CountedBuffer {
            bytes: BytesMut::new(),
            is_protected: false,
            budget: self.clone(),
            closed,
            key: None,
        }
    }
}

impl CountedBuffer {
    /// Counts the allocation after it may have grown, which can close this or another connection.
    pub fn count_growth(&mut self) {
        let size = self.bytes.capacity();
        if size <= self.key.map_or(UNCOUNTED_BUFFER_SIZE, |key| key.1.0) {
            return;
        }
        let mut state = self.budget.0.lock();
        state.remove_buffer(self.key);
        state.next_id += 1;
        let key = (self.is_protected, Reverse(size), state.next_id);
        self.key = Some(key);
        state.buffers.insert(key, self.closed.clone());
        state.used_size += size;
        while state.used_size > state.max_size {
            let first_key = state.buffers.keys().next().copied();
            if let Some(closed) = state.remove_buffer(first_key) {
                closed.cancel();
            }
        }
    }

    /// Discards the content, and frees the allocation if it is counted.
    pub fn release(&mut self) {
        self.bytes.clear();
        if let Some(key) = self.key.take() {
            self.bytes = BytesMut::new();
            self.budget.0.lock().remove_buffer(Some(key));
        }
    }
}

impl Drop for CountedBuffer {
    fn drop(&mut self) {
        self.release();
    }
}

impl State {
    fn remove_buffer(&mut self, key: Option<Key>) -> Option<CancellationToken> {
        let ((_, Reverse(size), _), closed) = self.buffers.remove_entry(&key?)?;
        self.used_size -= size;
        Some(closed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_buffer_of_a_peer_without_a_channel_is_evicted_first() {
        let budget = BufferBudget::new(100_000);
        let create_buffer = |(is_protected, size)| {
            let mut buffer = budget.create_buffer(CancellationToken::new());
            buffer.is_protected = is_protected;
            buffer.bytes.reserve(size);
            buffer.count_growth();
            buffer
        };
        let buffers = [
            (true, 50_000),
            (false, 10_000),
            (false, 30_000),
            (false, 20_000),
        ];
        let buffers = buffers.map(create_buffer);
        let list_closed = || {
            buffers
                .each_ref()
                .map(|buffer| buffer.closed.is_cancelled())
        };
        assert_eq!(list_closed(), [false, false, true, false]);
        assert!(!create_buffer((true, 45_000)).closed.is_cancelled());
        assert_eq!(list_closed(), [false, true, true, true]);
        drop(buffers);
        assert_eq!(budget.0.lock().used_size, 0);
    }
}
