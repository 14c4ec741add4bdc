//! The partitions of one link whose followers have not been sent all of the log.

use std::collections::VecDeque;

use shoal_base::PartitionId;

#[derive(Default)]
pub struct Backlog {
    pub queue: VecDeque<PartitionId>,
    /// Those whose producers are waiting for this follower.
    pub awaited: VecDeque<PartitionId>,
    /// Each with whether it is awaited.
    pub loading: Vec<(PartitionId, bool)>,
    /// The link's total of bytes sent when the last round ended.
    pub round_end: u64,
    /// The same, of the last round of `awaited`.
    pub awaited_end: u64,
    /// How many rounds in a row have left something to send.
    pub rounds: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.awaited.is_empty()
    }

    pub fn handle_loaded(&mut self, id: PartitionId) {
        for (_, is_awaited) in self.loading.extract_if(.., |(loading, _)| *loading == id) {
            if is_awaited { &mut self.awaited } else { &mut self.queue }.push_front(id);
        }
    }
}
