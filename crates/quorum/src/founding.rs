//! A broker with an empty folder: it joins the cluster that its join list stands for, or founds one when it is told to.
//!
//! Nothing that it can see tells a first start from one after a wipe, so only a broker without a join list founds by
//! itself. Of the brokers on a list, only the one with the lowest advertised address founds, so two commands cannot race.
//! The others join it as they would any member, and find themselves among the voters.
//!
//! An address is no identity. A cluster that calls ours may mean a broker that was here before, so we join it only if
//! a broker on our list belongs to it, if it has the same list, or if it has a longer one and knows us by id and address.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{ClusterId, Moment, Sender, mark};

use crate::log::Position;
use crate::message::{Body, Message, News};
use crate::operator::Situation;
use crate::state::{State, VoterAddress};
use crate::{Config, JoinList, Output, listed};

const ASK_EVERY: Duration = Duration::from_millis(100);
const MOST_VOTERS: usize = 5;

pub struct Founding {
    config: Config,
    /// Its folder or its pinned id says that a cluster exists.
    must_join: bool,
    /// The runs with which it has been told to found a cluster.
    told: Option<Vec<Sender>>,
    /// Join names that have no address yet. A broker behind one of them might know of a cluster.
    unresolved: Vec<String>,
    next_ask: Moment,
    /// From join addresses that know of no cluster.
    answers: BTreeMap<SocketAddr, Answer>,
    /// A cluster that we heard of, but are pinned against.
    shunned: Option<ClusterId>,
    caller: Option<Caller>,
    /// A join address at which a cluster of one has turned us away.
    loner: Option<SocketAddr>,
}

/// The last member of a cluster to speak to us, of which we cannot tell whether it is the one that we are meant for.
struct Caller {
    address: SocketAddr,
    cluster: ClusterId,
}

struct Answer {
    from: Sender,
    rack: String,
}

impl Founding {
    pub fn new(config: Config, was_member: bool, now: Moment) -> Self {
        let must_join = was_member || config.pinned.or(config.logs_of).is_some();
        Self {
            told: config.join.is_empty().then(|| vec![config.me]),
            config,
            must_join,
            unresolved: Vec::new(),
            next_ask: now,
            answers: BTreeMap::new(),
            shunned: None,
            caller: None,
            loner: None,
        }
    }

    pub fn handle_join_list(&mut self, JoinList { addresses, unresolved }: JoinList) {
        self.answers.retain(|dialed, _| addresses.contains(dialed));
        (self.config.join, self.unresolved) = (addresses, unresolved);
    }

    /// The instruction may have been long on its way, so every seed is asked again.
    pub fn handle_instruction(&mut self, now: Moment, seeds: Vec<Sender>) {
        if seeds.first() == Some(&self.config.me) && self.told.as_ref() != Some(&seeds) {
            self.answers.clear();
            (self.told, self.next_ask) = (Some(seeds), now);
        }
    }

    /// Whether to join this cluster, one of whose members has spoken to us.
    pub fn accepts(&mut self, from: Sender, cluster: ClusterId, body: &Body, out: &mut Vec<Output>) -> bool {
        let Config { pinned, logs_of, join: ours, .. } = &self.config;
        if let Body::Alone { dialed } = body {
            self.answers.remove(dialed);
            self.loner = Some(*dialed);
            return false;
        }
        if pinned.or(*logs_of).is_some() {
            self.shunned = pinned.iter().chain(logs_of).any(|ours| *ours != cluster).then_some(cluster);
            return self.shunned.is_none();
        }
        let Body::Founded { dialed, join: theirs, knows_caller } = body else {
            out.push(call(from.address));
            return ours.contains(&from.address);
        };
        self.caller = Some(Caller { address: from.address, cluster });
        let has_our_list = !ours.is_empty() && ours.iter().all(|address| theirs.contains(address));
        let is_same_list = has_our_list && theirs.iter().all(|address| ours.contains(address));
        ours.contains(&from.address) || ours.contains(dialed) || is_same_list || has_our_list && *knows_caller
    }

    /// Whether there may be a cluster that we belong to, so that we neither found one nor let another broker do so.
    fn may_have_cluster(&self) -> bool {
        self.must_join || !self.unresolved.is_empty()
    }

    /// A message from a broker that knows of no cluster either.
    pub fn handle(&mut self, from: Sender, body: Body, out: &mut Vec<Output>) {
        match body {
            Body::Call { dialed, .. } if !self.may_have_cluster() => {
                out.push(send(from.address, Body::Unfounded { dialed, rack: self.config.rack.clone() }));
            }
            Body::Unfounded { dialed, rack } if self.config.join.contains(&dialed) => {
                self.loner.take_if(|loner| *loner == dialed);
                self.answers.insert(dialed, Answer { from, rack });
            }
            _ => {}
        }
    }

    /// Returns the new cluster's first state, if we found it now.
    pub fn poll(&mut self, now: Moment, out: &mut Vec<Output>) -> Option<State> {
        let Config { me, rack, join, seed, .. } = &self.config;
        if join.contains(&me.address) || join.is_empty() {
            self.answers.insert(me.address, Answer { from: *me, rack: rack.clone() });
        }
        if now >= self.next_ask {
            self.next_ask = now + ASK_EVERY;
            out.extend(join.iter().copied().filter(|address| *address != me.address).map(call));
        }
        let seeds = self.told.clone()?;
        if self.situation() != (Situation::Empty { seeds }) {
            return None;
        }
        mark!("quorum: a cluster is founded on command", if !join.is_empty());
        let random = SmallRng::seed_from_u64(seed ^ me.incarnation.0).random();
        let cluster = ClusterId(uuid::Builder::from_random_bytes(random).into_uuid());
        let mut state = State::founded(cluster, self.first_voters());
        state.image.version = self.config.version;
        Some(state)
    }

    pub fn deadline(&self) -> Moment {
        self.next_ask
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
    fn first_voters(&self) -> Vec<VoterAddress> {
        let mut seen_in_rack = BTreeMap::new();
        let mut founders: Vec<(u32, VoterAddress)> = Vec::new();
        for Answer { from, rack, .. } in self.founders() {
            if founders.iter().all(|(_, seat)| seat.id != from.id) {
                let turn = *seen_in_rack.entry(rack).and_modify(|seen| *seen += 1).or_insert(0);
                founders.push((turn, VoterAddress { id: from.id, address: from.address }));
            }
        }
        founders.sort_by_key(|(turn, _)| *turn);
        founders.into_iter().map(|(_, seat)| seat).take(MOST_VOTERS).collect()
    }

    pub fn situation(&self) -> Situation {
        let join = listed(&self.config.join);
        let silent = listed(self.config.join.iter().filter(|address| !self.answers.contains_key(address)));
        if let Some(ours) = self.config.logs_of {
            let other = self.shunned.map(|other| format!(" (the one that answers is of cluster {other})"));
            Situation::Barred(format!(
                "a member of cluster {ours} to answer at {join}{}: this broker has that cluster's logs, but its \
                 metadata folder is missing or empty",
                other.unwrap_or_default()
            ))
        } else if let Some((pinned, other)) = self.config.pinned.zip(self.shunned) {
            Situation::Barred(format!(
                "a member of the pinned cluster {pinned}, but the one that answers is of cluster {other}"
            ))
        } else if let Some(pinned) = self.config.pinned {
            Situation::Barred(format!(
                "a member of the pinned cluster {pinned} to answer at {join}: a broker with --cluster-id or \
                 SHOAL_CLUSTER_ID never founds a cluster, so remove that if a new one is wanted"
            ))
        } else if self.must_join {
            Situation::Barred(format!("a member of its cluster to answer at {join}"))
        } else if let Some((a, b)) = self.twins() {
            Situation::Barred(format!(
                "a different --id on {} or {}, which both claim to be broker {}",
                a.address, b.address, a.id
            ))
        } else if let Some(loner) = self.loner {
            Situation::Barred(format!(
                "the broker at {loner} to be restarted with the same --join, which must name another broker too: until then it \
                 is a cluster of one, and takes no others in"
            ))
        } else if !self.unresolved.is_empty() {
            let names = listed(&self.unresolved);
            Situation::Unready(format!("a member to answer at {join}, or else for {names} to resolve"))
        } else if !silent.is_empty() {
            Situation::Unready(format!(
                "an answer from {silent}: `shoal init` founds a cluster only when every --join address answers"
            ))
        } else {
            Situation::Empty { seeds: self.founders().iter().map(|answer| answer.from).collect() }
        }
    }

    pub fn waiting_for(&self) -> String {
        if let Situation::Barred(what) | Situation::Unready(what) = self.situation() {
            return what;
        }
        let command = format!("`shoal init --join {}`", listed(&self.config.join).replace(' ', ""));
        match self.caller {
            Some(Caller { address, cluster }) => format!(
                "word of where it belongs: cluster {cluster} has called it from {address}, but has another --join list; \
                 to join that cluster pass --cluster-id {cluster}, and to found a new one run {command}"
            ),
            None => format!(
                "{command}, if this is a new cluster. If these brokers have had one before, do not run it: mount their \
                 disks, or let a member reach them"
            ),
        }
    }
}

fn call(dialed: SocketAddr) -> Output {
    send(dialed, Body::Call { dialed, witnessed: Position::default() })
}

fn send(to: SocketAddr, body: Body) -> Output {
    Output::Send { to, message: Message { news: News::default(), body } }
}
