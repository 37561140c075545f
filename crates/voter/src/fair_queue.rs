//! A queue in which senders take turns, so that one with thousands of items delays another by one.

use std::collections::VecDeque;

type SenderComparison<T> = Box<dyn Fn(&T, &T) -> bool + Send>;

/// First in, first out for each sender, and round robin among the senders.
pub(crate) struct FairQueue<T> {
    /// One non-empty queue for each sender, in the order of their turns.
    queues: VecDeque<VecDeque<T>>,
    has_same_sender: SenderComparison<T>,
}

impl<T> FairQueue<T> {
    pub(crate) fn new(has_same_sender: impl Fn(&T, &T) -> bool + Send + 'static) -> Self {
        Self {
            queues: VecDeque::new(),
            has_same_sender: Box::new(has_same_sender),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
    }

    pub(crate) fn push_back(&mut self, item: T) {
        self.get_or_insert_queue(&item).push_back(item);
    }

    /// Puts `item` before the other items of its sender.
    pub(crate) fn push_front(&mut self, item: T) {
        self.get_or_insert_queue(&item).push_front(item);
    }

    pub(crate) fn pop_front(&mut self) -> Option<T> {
        let mut queue = self.queues.pop_front()?;
        let item = queue.pop_front();
        if !queue.is_empty() {
            self.queues.push_back(queue);
        }
        item
    }

    fn get_or_insert_queue(&mut self, item: &T) -> &mut VecDeque<T> {
        let index = (self.queues.iter()).position(|queue| (self.has_same_sender)(&queue[0], item));
        let index = index.unwrap_or_else(|| {
            self.queues.push_back(VecDeque::new());
            self.queues.len() - 1
        });
        &mut self.queues[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_take_turns_and_keep_their_own_order() {
        let mut queue = FairQueue::new(|left: &&str, right| left[..1] == right[..1]);
        for item in ["a2", "a3", "a4", "b1", "b2", "c1"] {
            queue.push_back(item);
        }
        queue.push_front("a1");
        assert_eq!(queue.len(), 7);
        let items = Vec::from_iter(std::iter::from_fn(|| queue.pop_front()));
        assert_eq!(items, ["a1", "b1", "c1", "a2", "b2", "a3", "a4"]);
    }
}
