//! Whose load comes next. The broker's own readers get every second turn, and the clients share the rest evenly.

use std::collections::{BTreeMap, VecDeque};

use shoal_base::{PartitionId, mark};

use super::{Key, Want};

/// A request waits for a few loads at most. So beyond this, a client's oldest are of requests that have been answered.
const MOST_OF_A_CLIENT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    /// Followers, coordinators and whatever else the broker reads for itself.
    Broker,
    Client(u64),
}

#[derive(Default)]
pub(super) struct Queue {
    wants: BTreeMap<(Key, Reader), Want>,
    /// Each reader's, oldest first. None is empty.
    lines: BTreeMap<Reader, VecDeque<Key>>,
    /// The clients that have a line, in the order of their turns.
    clients: VecDeque<Reader>,
    was_brokers_turn: bool,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.wants.len()
    }

    pub fn clients(&self) -> usize {
        self.clients.len()
    }

    pub fn push(&mut self, reader: Reader, want: Want) {
        if self.wants.insert((want.key(), reader), want).is_some() {
            return;
        }
        let line = self.lines.entry(reader).or_default();
        line.push_back(want.key());
        if reader != Reader::Broker {
            self.clients.extend((line.len() == 1).then_some(reader));
            mark!("storage: a client's cold read waits for another's", if self.clients.len() > 1);
            for oldest in line.drain(..line.len().saturating_sub(MOST_OF_A_CLIENT)) {
                self.wants.remove(&(oldest, reader));
            }
        }
    }

    /// It is for all who have asked for the same.
    pub fn pop(&mut self) -> Option<Want> {
        self.was_brokers_turn =
            self.lines.contains_key(&Reader::Broker) && (!self.was_brokers_turn || self.clients.is_empty());
        let reader = if self.was_brokers_turn { Reader::Broker } else { self.clients.pop_front()? };
        let line = self.lines.get_mut(&reader).expect("only a line has a turn");
        let key = line.pop_front().expect("no line is empty");
        if line.is_empty() {
            self.lines.remove(&reader);
        } else if reader != Reader::Broker {
            self.clients.push_back(reader);
        }
        let want = self.wants.remove(&(key, reader)).expect("a line holds what is wanted");
        let same = (key, Reader::Broker)..=(key, Reader::Client(u64::MAX));
        for ((_, other), _) in Vec::from_iter(self.wants.extract_if(same, |_, _| true)) {
            self.strike(other, |it| it == key);
        }
        Some(want)
    }

    pub fn remove_reader(&mut self, reader: Reader) {
        self.lines.get(&reader).into_iter().flatten().for_each(|&key| _ = self.wants.remove(&(key, reader)));
        self.strike(reader, |_| true);
    }

    pub fn remove_log(&mut self, id: PartitionId) {
        for ((key, reader), _) in Vec::from_iter(self.wants.extract_if(.., |_, want| want.partition() == id))
        {
            self.strike(reader, |it| it == key);
        }
    }

    fn strike(&mut self, reader: Reader, goes: impl Fn(Key) -> bool) {
        let Some(line) = self.lines.get_mut(&reader) else { return };
        line.retain(|&key| !goes(key));
        if line.is_empty() {
            self.lines.remove(&reader);
            self.clients.retain(|&it| it != reader);
        }
    }
}
