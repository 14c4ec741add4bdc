//! Admin requests that wait to be decided. Users take turns, so that one who asks much delays and loses only its own.
//!
//! A turn is measured in effort. If it were one request, a user with many cheap ones would wait for a costly one of
//! another between any two of them, and would then be the one with the longest line.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use shoal_metadata::{Admin, FencingToken, Image};

use super::effort::effort;

/// About a thousand of the cheapest requests.
const TURN: usize = 4000;

/// A request, between its token and its fencing token.
pub type Asked = (u64, Admin, Option<FencingToken>);

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Asker {
    /// Topics that are created on first use.
    #[default]
    Brokers,
    /// All whom no ACL binds.
    Unbound,
    User(String),
}

#[derive(Default)]
pub struct Queue {
    /// None is empty.
    lines: BTreeMap<Asker, VecDeque<Asked>>,
    last_served: Asker,
    /// What is left of its turn.
    effort_left: usize,
    len: usize,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, asked: Asked) {
        let asker = match &asked.2 {
            None => Asker::Brokers,
            Some(FencingToken { caller: None, .. }) => Asker::Unbound,
            Some(FencingToken { caller: Some(caller), .. }) => Asker::User(caller.principal.clone()),
        };
        self.lines.entry(asker).or_default().push_back(asked);
        self.len += 1;
    }

    pub fn pop(&mut self, image: &Image) -> Option<Asked> {
        if self.effort_left == 0 || !self.lines.contains_key(&self.last_served) {
            let mut in_turn = self.lines.range((Excluded(&self.last_served), Unbounded)).chain(&self.lines);
            (self.last_served, self.effort_left) = (in_turn.next()?.0.clone(), TURN);
        }
        let asked = self.take_from(&self.last_served.clone(), VecDeque::pop_front)?;
        self.effort_left = self.effort_left.saturating_sub(effort(image, &asked.1, true));
        Some(asked)
    }

    /// The token of the newest request of whoever has most.
    pub fn shed_one(&mut self) -> Option<u64> {
        Some(self.take_from(&self.greediest()?, VecDeque::pop_back)?.0)
    }

    /// The tokens of all the requests of whoever has most.
    pub fn shed_line(&mut self) -> impl Iterator<Item = u64> {
        let line = self.greediest().and_then(|asker| self.lines.remove(&asker)).unwrap_or_default();
        self.len -= line.len();
        line.into_iter().map(|(token, ..)| token)
    }

    fn greediest(&self) -> Option<Asker> {
        self.lines.iter().max_by_key(|(_, line)| line.len()).map(|(asker, _)| asker.clone())
    }

    fn take_from(&mut self, asker: &Asker, take: fn(&mut VecDeque<Asked>) -> Option<Asked>) -> Option<Asked> {
        let line = self.lines.get_mut(asker)?;
        let asked = take(line)?;
        if line.is_empty() {
            self.lines.remove(asker);
        }
        self.len -= 1;
        Some(asked)
    }
}
