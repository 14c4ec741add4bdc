//! A voter's work as a monitor: ask, listen, and tell the other voters.
//!
//! A monitor counts only the time in which it could have heard an answer. While it is stalled itself, or
//! out of touch with a majority of the voters, its clocks stand still.
//!
//! A monitor that is starved of CPU is stalled nearly all the time. So it has a second, slower clock, which runs only as
//! far as a majority of the voters have answered its pings: a broker that was asked as early could have answered too.

mod findings;
pub mod presence;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, RoundTrip, Sender, Stall};
use shoal_metadata::{BrokerState, Image};

use crate::machines::Machines;
use crate::message::{Body, Grade, Outbox, Reading, Report};
use crate::monitor_quorum::Testimony;
use crate::rack::{Hearing, Rack};
use crate::round_trip::Network;
use crate::timing::{BEAT, LATE_WORD_LASTS, STALL_OF_NOTE, ms};
use crate::watch::{Pace, Watch};
use crate::{Knock, Output};

/// While a young doubt is open, the clocks are read this often instead of once a beat.
const ALERT_BEAT: Duration = ms(4);
/// A report, or a voter's pong, is fresh for this long and two round trips.
const FRESH: Duration = ms(120);
/// After this long without sight, what we saw before must be seen again.
const LONG_BLINDNESS: Duration = ms(500);
/// The most that one round of the voters' answers adds to the slower clock. A longer gap was a pause or a cut.
const LONGEST_ROUND: Duration = ms(1500);

pub struct FailureMonitor {
    me: Sender,
    seed: u64,
    image: Image,
    voters: Vec<BrokerId>,
    controller: Option<BrokerId>,
    controller_since: Moment,
    /// It may still be in office while we have no word of a controller, since it sends none while its voters are slow.
    last_controller: Option<BrokerId>,
    /// Every registered broker but us.
    watches: BTreeMap<BrokerId, Watch>,
    racks: BTreeMap<String, Rack>,
    hearing: Hearing,
    machines: Machines,
    testimony: Testimony,
    report: Report,
    /// Each other voter's last ping, for our reports to echo.
    echoes: BTreeMap<BrokerId, Reading>,
    announced: findings::Announced,
    next_beat: Moment,
    next_review: Moment,
    reviewed: Moment,
    /// The end of our own last stall.
    woke: Moment,
    /// When our last stall of note began, and for how long it lasted.
    last_stall: Option<(Moment, Duration)>,
    blind_for: Duration,
    sighted_for: Duration,
    /// The slower clock: a majority of the voters have answered pings that we sent this late.
    horizon: Moment,
    /// Whether this broker's own work is late.
    pub is_stalled: bool,
    pub network: RoundTrip,
}

impl FailureMonitor {
    pub fn new(me: Sender, seed: u64, now: Moment) -> Self {
        Self {
            me,
            seed,
            image: Image::default(),
            voters: Vec::new(),
            controller: None,
            controller_since: now,
            last_controller: None,
            watches: BTreeMap::new(),
            racks: BTreeMap::new(),
            hearing: Hearing::default(),
            machines: Machines::default(),
            testimony: Testimony::default(),
            report: Report::default(),
            echoes: BTreeMap::new(),
            announced: findings::Announced::default(),
            next_beat: now,
            next_review: now,
            reviewed: now,
            woke: now,
            last_stall: None,
            blind_for: Duration::ZERO,
            sighted_for: Duration::ZERO,
            horizon: now,
            is_stalled: false,
            network: RoundTrip::default(),
        }
    }

    pub fn handle_roster(
        &mut self,
        now: Moment,
        image: &Image,
        voters: &[BrokerId],
        controller: Option<BrokerId>,
    ) {
        let is_same = image.shares_brokers_with(&self.image) && voters == self.voters;
        self.image = image.clone();
        self.last_controller = controller.or(self.last_controller);
        if controller != self.controller {
            (self.controller, self.controller_since) = (controller, now);
            self.next_review = now;
        }
        if is_same {
            return;
        }
        self.next_review = now;
        self.voters = voters.to_vec();
        self.testimony.keep_only(voters);
        self.echoes.retain(|id, _| voters.contains(id));
        self.watches.retain(|&id, watch| image.broker(id).is_some_and(|it| it.ordinal == watch.ordinal));
        self.racks.values_mut().for_each(|rack| rack.members.clear());
        for broker in image.brokers().filter(|broker| broker.id() != self.me.id) {
            let watch = self.watches.entry(broker.id()).or_insert_with(|| Watch::new(broker));
            if watch.is_live() && broker.health.broker_state == BrokerState::Fenced {
                self.machines.handle_fenced(now, watch.machine());
            }
            watch.set_broker_state(broker.health.broker_state);
            watch.is_voter = voters.contains(&broker.id());
            if broker.is_live() {
                // Monitors start their rounds at different brokers, so that together they find a failure sooner.
                let fresh = || Rack::starting_at(self.seed as usize >> 1);
                self.racks.entry(broker.rack().to_owned()).or_insert_with(fresh).members.push(broker.id());
            }
        }
        self.racks.retain(|_, rack| !rack.members.is_empty());
        let my_rack = rack_of(image, self.me.id);
        for (name, rack) in &mut self.racks {
            let machines = BTreeSet::from_iter(rack.members.iter().map(|id| self.watches[id].machine()));
            (rack.machines, rack.is_ours) = (machines.len() as u32, name == my_rack);
        }
    }

    /// Returns the report that the pong should carry.
    pub fn handle_ping(&mut self, from: BrokerId, reading: Reading) -> Option<Report> {
        self.voters.contains(&from).then(|| {
            self.echoes.insert(from, reading);
            self.report.clone()
        })
    }

    pub fn note_count(&mut self, from: Sender, count: u64) {
        if let Some(watch) =
            self.watches.get_mut(&from.id).filter(|it| it.broker.incarnation == from.incarnation)
        {
            watch.pongs = watch.pongs.max(count);
        }
    }

    pub fn handle_pong(
        &mut self,
        now: Moment,
        from: Sender,
        pinged: Moment,
        stall: Option<Stall>,
        network: &mut Network,
    ) {
        let Some(watch) = self.watches.get_mut(&from.id) else { return };
        if self.racks.get(rack_of(&self.image, from.id)).is_some_and(|rack| rack.is_straggler(pinged)) {
            return;
        }
        if watch.is_knocked_at() {
            self.next_review = now;
        }
        // A process answers in order, so only the network can have held this one up.
        let is_overtaken = pinged + BEAT * 2 < watch.answered_up_to;
        let is_prompt = watch.handle_pong(now, from.incarnation, pinged, stall, self.network.longest);
        let were_we_awake = pinged >= self.woke && now - self.reviewed <= BEAT * 2;
        if let Some(rack) = self.racks.get_mut(rack_of(&self.image, from.id)) {
            rack.handle_pong(now, pinged, is_prompt && were_we_awake, &mut self.hearing);
        }
        if is_prompt && were_we_awake {
            network.sample(now, from.id, now - pinged);
            if is_overtaken || pinged >= watch.woke {
                network.sample_spike(now, from.id, now - pinged);
            }
        }
    }

    pub fn handle_report(&mut self, now: Moment, from: Sender, pinged: Moment, report: Report) {
        let fresh_until = pinged.min(now) + self.fresh_for(from.id);
        if now - pinged >= LATE_WORD_LASTS || !self.voters.contains(&from.id) {
            return;
        }
        if !report.brokers.is_empty() || !report.racks.is_empty() {
            for watch in self.watches.values_mut().filter(|watch| watch.is_live()) {
                if let Some(grade) = report.grade(watch.ordinal).filter(|&grade| grade != Grade::Well) {
                    watch.handle_rumour(now, grade);
                }
            }
            self.next_review = now;
        }
        self.testimony.record(from.id, from.incarnation, pinged, fresh_until, report);
    }

    pub fn handle_hint(&mut self, now: Moment, id: BrokerId) {
        if let Some(watch) = self.watches.get_mut(&id).filter(|watch| watch.is_live()) {
            watch.handle_hint(now);
            self.next_review = now;
        }
    }

    pub fn handle_knock(&mut self, now: Moment, address: SocketAddr, knock: Knock) {
        for watch in self.watches.values_mut().filter(|watch| watch.broker.address == address) {
            watch.handle_knock(knock);
            self.next_review = now;
        }
    }

    pub fn has_seen_well(&self, now: Moment, id: BrokerId, time: Duration) -> bool {
        self.watches.get(&id).is_some_and(|watch| watch.has_been_well(now, time, self.network.longest))
    }

    pub fn last_stalls(&self, now: Moment) -> impl Iterator<Item = (BrokerId, (Moment, Duration))> {
        let live = self.watches.values().filter(|watch| watch.is_live());
        let of_others = live.filter_map(move |watch| Some((watch.broker.id, watch.last_stall(now)?)));
        of_others.chain(self.last_stall.map(|stall| (self.me.id, stall)))
    }

    pub fn has_heard(&self, now: Moment, id: BrokerId) -> bool {
        self.watches.get(&id).and_then(Watch::answered).is_some_and(|at| now - at < self.fresh_for(id))
    }

    /// An election may need the votes of the furthest rack.
    pub fn round_trip_of_votes(&self) -> RoundTrip {
        let racks = self.voters.iter().filter_map(|&id| self.racks.get(rack_of(&self.image, id)));
        let furthest = racks.map(|rack| rack.round_trip.mean).max().unwrap_or_default();
        self.network.max(RoundTrip::steady(furthest))
    }

    pub fn poll(&mut self, now: Moment, outbox: &mut Outbox) {
        if now < self.next_review {
            return;
        }
        self.discount_blindness(now);
        self.advance_horizon();
        self.racks.values_mut().for_each(|rack| rack.review(&self.hearing, self.network));
        if now >= self.next_beat {
            self.next_beat = now + BEAT;
            self.ask_sentinels(now);
        }
        self.machines.review(now, &mut self.watches);
        self.probe(now, outbox);
        self.testify(now, outbox);
        self.announce_lost_voters(now, outbox);
        self.announce_verdict(now, outbox);
        let is_alert = self.watches.values().any(|it| it.is_knocked_at() && it.silence(now) < ms(500));
        self.next_review = if is_alert { self.next_beat.min(now + ALERT_BEAT) } else { self.next_beat };
    }

    pub fn deadline(&self) -> Moment {
        self.next_review
    }

    fn discount_blindness(&mut self, now: Moment) {
        let began = std::mem::replace(&mut self.reviewed, now);
        let elapsed = now - began;
        let stalled = elapsed.saturating_sub(BEAT * 2);
        if !stalled.is_zero() {
            self.woke = now;
        }
        if elapsed >= STALL_OF_NOTE {
            self.last_stall = Some((began, elapsed));
        }
        let blind = if self.is_in_touch(now) { stalled } else { elapsed };
        if !blind.is_zero() {
            self.watches.values_mut().for_each(|watch| watch.excuse(now, blind));
            self.racks.values_mut().for_each(|rack| rack.excuse(now, blind));
        }
        self.blind_for += blind;
        self.sighted_for += elapsed - blind;
        if blind < elapsed && std::mem::take(&mut self.blind_for) >= LONG_BLINDNESS {
            self.watches.values_mut().for_each(|watch| watch.reopen(now));
            self.racks.values_mut().for_each(Rack::close_question);
        }
    }

    fn advance_horizon(&mut self) {
        let others = self.voters.iter().filter_map(|id| self.watches.get(id));
        let mut answered = Vec::from_iter(others.map(|watch| Reverse(watch.answered_up_to)));
        answered.sort_unstable();
        let Some(&Reverse(horizon)) = self.majority().checked_sub(2).and_then(|last| answered.get(last))
        else {
            return;
        };
        let gained = horizon - self.horizon;
        self.horizon = self.horizon.max(horizon);
        if gained > LONGEST_ROUND {
            self.watches.values_mut().for_each(Watch::note_isolation);
        }
        if !gained.is_zero() {
            self.watches
                .values_mut()
                .for_each(|it| it.note_others_answered(horizon, gained.min(LONGEST_ROUND)));
        }
    }

    fn is_in_touch(&self, now: Moment) -> bool {
        1 + self.voters.iter().filter(|&&id| self.has_heard(now, id)).count() >= self.majority()
    }

    fn ask_sentinels(&mut self, now: Moment) {
        let sentinels = self.racks.values_mut().flat_map(|rack| rack.take_sentinels(now, &self.hearing));
        for id in sentinels.chain(&self.voters) {
            if let Some(watch) = self.watches.get_mut(id) {
                watch.ask(now);
            }
        }
    }

    fn probe(&mut self, now: Moment, outbox: &mut Outbox) {
        let in_doubt = self.watches.values().filter(|watch| watch.is_knocked_at()).count();
        let least_gap = (BEAT * (in_doubt / 8) as u32).min(ms(250));
        let reading = Reading { incarnation: self.me.incarnation, at: now };
        let patience = self.bound_of_furthest_rack().max(BEAT);
        let quiet = Vec::from_iter(self.racks.values().filter_map(|rack| Some((rack, rack.patience()?))));
        for (id, watch) in &mut self.watches {
            let of_its_rack = quiet.iter().find(|(rack, _)| rack.members.binary_search(id).is_ok());
            let patience = of_its_rack.map_or(patience, |&(_, it)| it.min(patience));
            // The voters are few, and the election waits for news of them.
            let pace = Pace { patience, least_gap: if watch.is_voter { Duration::ZERO } else { least_gap } };
            if watch.take_ping(now, pace) {
                outbox
                    .send(watch.broker.address, Body::Ping(reading, (watch.broker.incarnation, watch.pongs)));
            }
            if watch.take_knock(now, pace) {
                outbox.push(Output::Knock(watch.broker.address));
            }
        }
    }

    fn majority(&self) -> usize {
        self.voters.len() / 2 + 1
    }

    fn fresh_for(&self, id: BrokerId) -> Duration {
        FRESH + (self.bound_of_rack(id) * 2).max(self.network.longest)
    }

    /// How much of this broker's silence the network can explain.
    fn round_trip(&self, id: BrokerId) -> Duration {
        self.bound_of_rack(id).max(self.network.longest)
    }

    fn longest_round_trip(&self) -> Duration {
        self.bound_of_furthest_rack().max(self.network.longest)
    }

    fn bound_of_rack(&self, id: BrokerId) -> Duration {
        let rack = self.racks.get(rack_of(&self.image, id));
        rack.map_or_else(|| self.bound_of_furthest_rack(), |rack| rack.round_trip.bound())
    }

    fn bound_of_furthest_rack(&self) -> Duration {
        self.racks.values().map(|rack| rack.round_trip.bound()).max().unwrap_or_default()
    }
}

fn rack_of(image: &Image, id: BrokerId) -> &str {
    image.broker(id).map_or("", |broker| broker.rack())
}
