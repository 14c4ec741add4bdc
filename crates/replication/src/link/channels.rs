//! A decider's *channels* on one link: one to each of the peer's deciders that it shares lanes with.

use shoal_base::{Lane, PartitionId};
use smallvec::SmallVec;

use super::confirmations::{Awaited, Owed};
use super::frames::FrameWriter;
use crate::notice::LinkId;

/// The way back to whoever sent something.
#[derive(Clone, Copy)]
pub struct Way {
    pub link: LinkId,
    pub channel: usize,
}

#[derive(Default)]
pub struct Channel {
    pub(super) outbox: FrameWriter,
    pub awaited: Awaited,
    pub owed: Owed,
}

/// One of these for each channel. See [`crate::switchboard::sections`].
pub struct ByChannel<T> {
    pub all: SmallVec<[T; 1]>,
    /// Of our own broker.
    deciders: usize,
}

impl<T: Default> ByChannel<T> {
    pub fn new(channels: usize, deciders: usize) -> Self {
        Self { all: (0..channels).map(|_| T::default()).collect(), deciders }
    }
}

impl<T: Default> Default for ByChannel<T> {
    fn default() -> Self {
        Self::new(1, 1)
    }
}

impl<T> ByChannel<T> {
    pub fn of(&self, id: PartitionId) -> &T {
        &self.all[self.index_of(id)]
    }

    pub fn of_mut(&mut self, id: PartitionId) -> &mut T {
        let at = self.index_of(id);
        &mut self.all[at]
    }

    fn index_of(&self, id: PartitionId) -> usize {
        match self.all.len() {
            1 => 0,
            channels => (Lane::of(id).index() >> self.deciders.trailing_zeros()) & (channels - 1),
        }
    }
}
