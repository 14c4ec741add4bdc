//! A broker with an empty folder: it joins the first cluster that it hears of, or founds one.
//!
//! Only the broker at the lowest join address founds, so there is no race to settle. The others join it as
//! they would any member, and find themselves among the voters.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{ClusterId, Moment, Sender};

use crate::message::{Body, Message, News};
use crate::state::{Seat, State};
use crate::{Config, Output, listed};

/// Members call the join addresses more often than this, so wiped seeds hear of their cluster in time.
pub const LISTEN: Duration = Duration::from_millis(1000);
const ASK_EVERY: Duration = Duration::from_millis(100);
const ANSWER_LASTS: Duration = Duration::from_millis(500);
const MOST_VOTERS: usize = 5;

pub struct Founding {
    config: Config,
    /// Its folder or its pinned id says that a cluster exists.
    must_join: bool,
    started: Moment,
    next_ask: Moment,
    /// From join addresses that know of no cluster.
    answers: BTreeMap<SocketAddr, Answer>,
    /// A cluster that we heard of, but are pinned against.
    shunned: Option<ClusterId>,
}

struct Answer {
    from: Sender,
    rack: String,
    at: Moment,
}

impl Founding {
    pub fn new(config: Config, was_member: bool, now: Moment) -> Self {
        let must_join = was_member || config.pinned.or(config.logs_of).is_some();
        Self { config, must_join, started: now, next_ask: now, answers: BTreeMap::new(), shunned: None }
    }

    /// Whether to join this cluster, one of whose members has spoken to us.
    pub fn accepts(&mut self, cluster: ClusterId) -> bool {
        let mut ours = self.config.pinned.into_iter().chain(self.config.logs_of);
        self.shunned = ours.any(|ours| ours != cluster).then_some(cluster);
        self.shunned.is_none()
    }

    /// A message from a broker that knows of no cluster either.
    pub fn handle(&mut self, now: Moment, from: Sender, body: Body, out: &mut Vec<Output>) {
        match body {
            Body::Call { dialed } if !self.must_join => {
                out.push(send(from.address, Body::Unfounded { dialed, rack: self.config.rack.clone() }));
            }
            Body::Unfounded { dialed, rack } if self.config.join.contains(&dialed) => {
                self.answers.insert(dialed, Answer { from, rack, at: now });
            }
            _ => {}
        }
    }

    /// Returns the new cluster's first state, if we found it now.
    pub fn poll(&mut self, now: Moment, out: &mut Vec<Output>) -> Option<State> {
        let Config { me, rack, join, seed, .. } = &self.config;
        if join.contains(&me.address) || join.is_empty() {
            self.answers.insert(me.address, Answer { from: *me, rack: rack.clone(), at: now });
        }
        if now >= self.next_ask {
            self.next_ask = now + ASK_EVERY;
            let others = join.iter().filter(|address| **address != me.address);
            out.extend(others.map(|&dialed| send(dialed, Body::Call { dialed })));
        }
        let is_first = self.answers.values().next().is_some_and(|first| first.from == *me);
        let has_listened = join.is_empty() || now - self.started >= LISTEN;
        if self.must_join
            || !is_first
            || !has_listened
            || self.silent(now).next().is_some()
            || self.twins().is_some()
        {
            return None;
        }
        let random = SmallRng::seed_from_u64(seed ^ me.incarnation.0).random();
        Some(State::founded(
            ClusterId(uuid::Builder::from_random_bytes(random).into_uuid()),
            self.first_voters(),
        ))
    }

    pub fn deadline(&self) -> Moment {
        self.next_ask
    }

    fn silent(&self, now: Moment) -> impl Iterator<Item = &SocketAddr> {
        let has_answered =
            move |address| self.answers.get(address).is_some_and(|it| now - it.at < ANSWER_LASTS);
        self.config.join.iter().filter(move |address| !has_answered(*address))
    }

    /// Two founders that claim one id.
    fn twins(&self) -> Option<(Sender, Sender)> {
        let founders = || self.answers.values().map(|answer| answer.from);
        founders().find_map(|a| Some((a, founders().find(|b| b.id == a.id && b.address != a.address)?)))
    }

    /// We come first, and then the racks take turns.
    fn first_voters(&self) -> Vec<Seat> {
        let mut seen_in_rack = BTreeMap::new();
        let mut founders: Vec<(u32, Seat)> = Vec::new();
        for Answer { from, rack, .. } in self.answers.values() {
            if founders.iter().all(|(_, seat)| seat.id != from.id) {
                let turn = *seen_in_rack.entry(rack).and_modify(|seen| *seen += 1).or_insert(0);
                founders.push((turn, Seat { id: from.id, address: from.address }));
            }
        }
        founders.sort_by_key(|(turn, _)| *turn);
        founders.into_iter().map(|(_, seat)| seat).take(MOST_VOTERS).collect()
    }

    pub fn waiting_for(&self, now: Moment) -> String {
        let (join, silent) = (listed(&self.config.join), listed(self.silent(now)));
        if let Some(ours) = self.config.logs_of {
            let other = self.shunned.map(|other| format!(" (the one that answers is of cluster {other})"));
            format!(
                "a member of cluster {ours} to answer at {join}{}: this broker has that cluster's logs, but its \
                 metadata folder is missing or empty",
                other.unwrap_or_default()
            )
        } else if let Some((pinned, other)) = self.config.pinned.zip(self.shunned) {
            format!("a member of the pinned cluster {pinned}, but the one that answers is of cluster {other}")
        } else if self.must_join {
            format!("a member of its cluster to answer at {join}")
        } else if let Some((a, b)) = self.twins() {
            format!(
                "a different --id on {} or {}, which both claim to be broker {}",
                a.address, b.address, a.id
            )
        } else if silent.is_empty() {
            format!("the brokers at {join} to found a cluster")
        } else {
            format!("an answer from {silent}: a cluster is founded only when every --join address answers")
        }
    }
}

fn send(to: SocketAddr, body: Body) -> Output {
    Output::Send { to, message: Message { news: News::default(), body } }
}
