//! Loads for a consumer's next fetch, made while it is busy with the last.

use std::collections::{BTreeMap, VecDeque};

use shoal_base::{Moment, PartitionId};

use super::buffer::Buffer;
use super::{Chunk, Key, Want};
use crate::limits::Limits;

enum State {
    Queued,
    Loading,
    Loaded(Moment, Chunk),
}

#[derive(Default)]
pub(super) struct Prefetch {
    all: BTreeMap<Key, (Want, State)>,
    queue: VecDeque<Key>,
    room: usize,
}

impl Prefetch {
    pub fn expect(&mut self, _taken: Want, next: Option<Want>, limits: &Limits) {
        self.room = limits.loaded as usize;
        if let Some(next) = next.filter(|it| self.all.len() < 64 && !self.all.contains_key(&it.key())) {
            self.all.insert(next.key(), (next, State::Queued));
            self.queue.push_back(next.key());
        }
    }

    pub fn begin(&mut self) -> Option<Want> {
        while let Some(key) = self.queue.pop_front() {
            if let Some((want, state @ State::Queued)) = self.all.get_mut(&key) {
                *state = State::Loading;
                return Some(*want);
            }
        }
        None
    }

    pub fn cancel(&mut self, want: Want) {
        self.all.remove(&want.key());
    }

    pub fn keep(&mut self, expiry: Moment, want: Want, chunk: Chunk) -> Option<Chunk> {
        let Some((_, state)) = self.all.get_mut(&want.key()) else { return Some(chunk) };
        *state = State::Loaded(expiry, chunk);
        None
    }

    pub fn claim(&mut self, want: Want, buffer: &mut Buffer) {
        if matches!(self.all.get(&want.key()), Some((_, State::Loaded(..))))
            && let Some((_, State::Loaded(expiry, chunk))) = self.all.remove(&want.key())
        {
            buffer.insert(expiry, want.key(), chunk, self.room);
        }
    }

    pub fn remove_log(&mut self, id: PartitionId) {
        self.all.retain(|key, _| key.0.partition != id);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.all
            .values()
            .filter_map(|(_, it)| if let State::Loaded(at, _) = it { Some(*at) } else { None })
            .min()
    }

    pub fn expire(&mut self, now: Moment) {
        self.all.retain(|_, (_, state)| !matches!(state, State::Loaded(at, _) if *at <= now));
    }
}
