//! Speaking first: asking around when no news comes, and reminding the join addresses that we exist.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use shoal_base::{Moment, RoundTrip, Sender, earliest};

use crate::log::Position;
use crate::message::Body;
use crate::state::State;

/// The pause between calls is a quarter of the time spent asking so far, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
const REMIND_EVERY: Duration = Duration::from_millis(400);
/// In a larger cluster each member reminds the join addresses less often, so that they hear no more.
const REMINDING_MEMBERS: u32 = 8;
/// Remembered on disk beside the voters, in case all of those have gone when we next start.
const SPARE_CONTACTS: usize = 8;

pub struct Calling {
    pub round_trip: RoundTrip,
    me: Sender,
    /// Without our own address.
    join: BTreeSet<SocketAddr>,
    is_listed: bool,
    asking_since: Option<Moment>,
    next_ask: Moment,
    next_reminder: Moment,
    has_met_member: bool,
    /// Join addresses that answered for another cluster.
    foreign: BTreeSet<SocketAddr>,
    rng: SmallRng,
}

impl Calling {
    pub fn new(me: Sender, join: &[SocketAddr], seed: u64, now: Moment) -> Self {
        let mut calling = Self {
            round_trip: RoundTrip::default(),
            me,
            join: BTreeSet::new(),
            is_listed: false,
            asking_since: None,
            next_ask: now,
            next_reminder: now,
            has_met_member: false,
            foreign: BTreeSet::new(),
            rng: SmallRng::seed_from_u64(seed),
        };
        calling.set_join(join);
        calling
    }

    pub fn set_join(&mut self, join: &[SocketAddr]) {
        self.join = join.iter().copied().collect();
        self.is_listed = self.join.remove(&self.me.address);
        self.foreign.retain(|address| self.join.contains(address));
    }

    /// The join list with our own address, if that is on it.
    pub fn whole_list(&self) -> BTreeSet<SocketAddr> {
        self.join.iter().copied().chain(self.is_listed.then_some(self.me.address)).collect()
    }

    /// The voters, and the brokers whose ids follow ours: a choice that seldom changes, so is seldom written.
    pub fn contacts(&self, state: &State) -> Vec<SocketAddr> {
        let later = state.image.brokers().filter(|broker| broker.id() > self.me.id);
        let earlier = state.image.brokers().filter(|broker| broker.id() < self.me.id);
        let spares = later.chain(earlier).take(SPARE_CONTACTS).map(|broker| broker.registration.peer_address);
        let voters = state.voters.iter().filter(|seat| seat.id != self.me.id);
        let contacts: BTreeSet<_> =
            voters.filter_map(|seat| state.address_of(seat.id)).chain(spares).collect();
        contacts.into_iter().filter(|address| *address != self.me.address).collect()
    }

    pub fn join(&self) -> &BTreeSet<SocketAddr> {
        &self.join
    }

    pub fn note_member(&mut self) {
        self.has_met_member = true;
    }

    /// Whether it is now plain that our folder is in the wrong place. One stray seed is not enough to say so.
    pub fn note_foreign(&mut self, dialed: SocketAddr) -> bool {
        if self.join.contains(&dialed) {
            self.foreign.insert(dialed);
        }
        !self.has_met_member && self.foreign.len() > self.join.len() / 2
    }

    /// Calls a voter and some other broker, or at first every contact, for as long as `needy` holds. Returns whether
    /// it called now.
    pub fn ask(
        &mut self,
        now: Moment,
        needy: bool,
        state: &State,
        contacts: &[SocketAddr],
        witnessed: Position,
        out: &mut Vec<(SocketAddr, Body)>,
    ) -> bool {
        if !needy {
            self.asking_since = None;
            return false;
        }
        let since = *self.asking_since.get_or_insert(now);
        if now < self.next_ask {
            return false;
        }
        self.next_ask =
            now + ((now - since) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE).max(self.round_trip.usual / 2);
        let known = contacts.iter().chain(&self.join).copied();
        let called: BTreeSet<_> = if self.has_met_member {
            let voter = state.voter_addresses().choose(&mut self.rng);
            voter.into_iter().chain(known.choose(&mut self.rng)).collect()
        } else {
            known.collect()
        };
        let others = called.into_iter().filter(|address| *address != self.me.address);
        out.extend(others.map(|dialed| (dialed, Body::Call { dialed, witnessed })));
        true
    }

    /// Seeds that were wiped know nobody, and would never find their cluster if nobody spoke to them.
    pub fn remind(
        &mut self,
        now: Moment,
        state: &State,
        witnessed: Position,
        out: &mut Vec<(SocketAddr, Body)>,
    ) {
        if now < self.next_reminder || self.join.is_empty() {
            return;
        }
        let live = state.image.brokers().filter(|broker| broker.is_live()).count() as u32;
        let pause = REMIND_EVERY * (live / REMINDING_MEMBERS).max(1);
        self.next_reminder = now + self.rng.random_range(pause / 2..pause * 3 / 2);
        let body = |dialed| if self.has_met_member { Body::Beacon } else { Body::Call { dialed, witnessed } };
        out.extend(self.join.iter().map(|&address| (address, body(address))));
    }

    pub fn is_asking(&self) -> bool {
        self.asking_since.is_some()
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.asking_since.map(|_| self.next_ask), self.join.first().map(|_| self.next_reminder)])
    }
}
