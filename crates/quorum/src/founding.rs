//! A broker with an empty folder: it joins the cluster that its join list stands for, or founds one.
//!
//! Of the brokers on the list, only the one with the lowest advertised address founds, so there is no race to settle.
//! The others join it as they would any member, and find themselves among the voters.
//!
//! An address is no identity. A cluster that calls ours may mean a broker that was here before, so we join it only if
//! a broker on our list belongs to it, if it has the same list, or if it has a longer one and knows us by id and
//! address. Otherwise we neither join nor found.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{ClusterId, Moment, Sender};

use crate::log::Position;
use crate::message::{Body, Message, News};
use crate::state::{Seat, State};
use crate::{Config, JoinList, Output, listed};

/// Members call the join addresses more often than this, so wiped seeds hear of their cluster in time.
pub const LISTEN: Duration = Duration::from_millis(1000);
/// How often the driver looks up the names on a join list.
pub const LOOK_UP_EVERY: Duration = Duration::from_secs(2);
/// A seed may have come back at a new address, which members call only once they have looked its name up again.
const LISTEN_WITH_NAMES: Duration = Duration::from_secs(5);
/// A cluster that has not called for this long no longer keeps us from founding.
const CALL_LASTS: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_millis(100);
const ANSWER_LASTS: Duration = Duration::from_millis(500);
const MOST_VOTERS: usize = 5;

pub struct Founding {
    config: Config,
    /// Its folder or its pinned id says that a cluster exists.
    must_join: bool,
    listen_until: Moment,
    /// Join names that have no address yet. A broker behind one of them might know of a cluster.
    unresolved: Vec<String>,
    next_ask: Moment,
    /// From join addresses that know of no cluster.
    answers: BTreeMap<SocketAddr, Answer>,
    /// A cluster that we heard of, but are pinned against.
    shunned: Option<ClusterId>,
    caller: Option<Caller>,
}

/// The last member of a cluster to speak to us, of which we cannot tell whether it is the one that we are meant for.
struct Caller {
    address: SocketAddr,
    cluster: ClusterId,
    at: Moment,
}

struct Answer {
    from: Sender,
    rack: String,
    at: Moment,
}

impl Founding {
    pub fn new(config: Config, was_member: bool, now: Moment) -> Self {
        let must_join = was_member || config.pinned.or(config.logs_of).is_some();
        Self {
            listen_until: if config.join.is_empty() { now } else { now + LISTEN },
            config,
            must_join,
            unresolved: Vec::new(),
            next_ask: now,
            answers: BTreeMap::new(),
            shunned: None,
            caller: None,
        }
    }

    pub fn handle_join_list(&mut self, now: Moment, JoinList { addresses, unresolved }: JoinList) {
        self.answers.retain(|dialed, _| addresses.contains(dialed));
        (self.config.join, self.unresolved) = (addresses, unresolved);
        self.listen_until = now + LISTEN_WITH_NAMES;
    }

    /// Whether to join this cluster, one of whose members has spoken to us.
    pub fn accepts(&mut self, now: Moment, from: Sender, cluster: ClusterId, body: &Body) -> bool {
        let Config { pinned, logs_of, join: ours, .. } = &self.config;
        if pinned.or(*logs_of).is_some() {
            self.shunned = pinned.iter().chain(logs_of).any(|ours| *ours != cluster).then_some(cluster);
            return self.shunned.is_none();
        }
        self.caller = Some(Caller { address: from.address, cluster, at: now });
        let Body::Founded { dialed, join: theirs, knows_caller } = body else {
            return ours.contains(&from.address);
        };
        let has_our_list = !ours.is_empty() && ours.iter().all(|address| theirs.contains(address));
        let is_same_list = has_our_list && theirs.iter().all(|address| ours.contains(address));
        ours.contains(&from.address) || ours.contains(dialed) || is_same_list || has_our_list && *knows_caller
    }

    /// Without a join list a broker is a cluster of one, whoever calls it.
    fn caller(&self, now: Moment) -> Option<&Caller> {
        self.caller.as_ref().filter(|caller| now - caller.at < CALL_LASTS && !self.config.join.is_empty())
    }

    /// Whether there may be a cluster that we belong to, so that we neither found one nor let another broker do so.
    fn may_have_cluster(&self, now: Moment) -> bool {
        self.must_join || self.caller(now).is_some() || !self.unresolved.is_empty()
    }

    /// A message from a broker that knows of no cluster either.
    pub fn handle(&mut self, now: Moment, from: Sender, body: Body, out: &mut Vec<Output>) {
        match body {
            Body::Call { dialed, .. } if !self.may_have_cluster(now) => {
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
            let caller = self.caller(now).map(|caller| &caller.address);
            let others = join.iter().chain(caller).filter(|address| **address != me.address);
            out.extend(
                others.map(|&dialed| send(dialed, Body::Call { dialed, witnessed: Position::default() })),
            );
        }
        let is_first = self.founders().first().is_some_and(|first| first.from == *me);
        if self.may_have_cluster(now)
            || !is_first
            || now < self.listen_until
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

    /// In the same order on every broker, by whichever addresses each knows the others.
    fn founders(&self) -> Vec<&Answer> {
        let mut founders: Vec<_> = self.answers.values().collect();
        founders.sort_by_key(|answer| answer.from.address);
        founders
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
        for Answer { from, rack, .. } in self.founders() {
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
        } else if let Some(pinned) = self.config.pinned {
            format!(
                "a member of the pinned cluster {pinned} to answer at {join}: a broker with --cluster-id or \
                 SHOAL_CLUSTER_ID never founds a cluster, so remove that if a new one is wanted"
            )
        } else if let Some(Caller { address, cluster, .. }) = self.caller(now) {
            format!(
                "word of where it belongs: cluster {cluster} calls it from {address}, but has another --join list; to \
                 join that cluster pass --cluster-id {cluster}, and to found a new one use another secret or address"
            )
        } else if !self.unresolved.is_empty() {
            format!("a member to answer at {join}, or else for {} to resolve", listed(&self.unresolved))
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
