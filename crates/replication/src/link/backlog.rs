//! The partitions of one link whose followers have not been sent all of the log.

use std::collections::VecDeque;

use shoal_base::PartitionId;

#[derive(Default)]
pub struct Backlog {
    pub queue: VecDeque<PartitionId>,
    pub loading: Vec<PartitionId>,
    /// The link's total of bytes sent when the last round ended.
    pub round_end: u64,
    /// How many rounds in a row have left something to send.
    pub rounds: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn handle_loaded(&mut self, id: PartitionId) {
        for loaded in self.loading.extract_if(.., |loading| *loading == id) {
            self.queue.push_front(loaded);
        }
    }
}
