//! One broker's part: it gossips, answers pings, passes hints on, and is a monitor while it is a voter.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{
    BrokerId, HealthReport, Lateness, Moment, Now, PeerHealth, RoundTrip, Sender, Stall, earliest, encode,
};
use shoal_metadata::{BrokerState, Image};

use crate::clocks::{Clocks, Comparison};
use crate::fallback::Fallback;
use crate::gossip::Gossip;
use crate::hints::Hints;
use crate::message::{Body, IDS_PER_MESSAGE, Outbox, PAYLOAD_BYTES};
use crate::monitor::FailureMonitor;
use crate::round_trip::Network;
use crate::timing::ms;
use crate::{Knock, Message, Output, Presence, Way};

/// How soon we repeat that a peer is ahead of us.
const NEWER_INDEX_REPEAT: Duration = ms(100);
/// A broker whose metadata disk or data thread has been late for this long should not be the controller.
const TOO_STALLED_TO_LEAD: Duration = ms(1000);
/// A voter keeps a report of health until it has been repeated, so that it has the evidence if it is elected.
const KEEP_REPORTS: Duration = ms(250);
/// Pongs beyond this many between two polls are dropped, as the network might have.
const MOST_REPLIES: usize = 4096;

pub struct Membership {
    me: Sender,
    seed: u64,
    image: Image,
    voters: Vec<BrokerId>,
    stall: Option<Stall>,
    /// How many this run has sent.
    pongs: u64,
    is_reverted: bool,
    /// From our registration on, which gives us a name to gossip under.
    gossip: Option<Gossip>,
    monitor: Option<FailureMonitor>,
    controller: Option<BrokerId>,
    hints: Hints,
    clocks: Clocks,
    fallback: Fallback,
    network: Network,
    /// What the next poll sends, and whom it reports lost.
    replies: Vec<(Way, SocketAddr, Body)>,
    lost: Vec<BrokerId>,
    is_controller_overdue: bool,
    /// The reports of health that have just come, oldest first.
    reports: VecDeque<(Moment, Sender, Box<HealthReport>)>,
    /// The peer that is furthest ahead of us, and the last index that we reported as such.
    ahead: Option<(u64, Sender)>,
    reported_ahead: (u64, Moment),
}

impl Membership {
    pub fn new(me: Sender, seed: u64, now: Now) -> Self {
        Self {
            me,
            seed,
            image: Image::default(),
            voters: Vec::new(),
            stall: None,
            pongs: 0,
            is_reverted: false,
            gossip: None,
            monitor: None,
            controller: None,
            hints: Hints::default(),
            clocks: Clocks::new(me, now),
            fallback: Fallback::default(),
            network: Network::default(),
            replies: Vec::new(),
            lost: Vec::new(),
            is_controller_overdue: false,
            reports: VecDeque::new(),
            ahead: None,
            reported_ahead: (0, now.at),
        }
    }

    pub fn handle_roster(
        &mut self,
        now: Now,
        image: &Image,
        voters: &[BrokerId],
        controller: Option<BrokerId>,
    ) {
        let before = std::mem::replace(&mut self.image, image.clone());
        voters.clone_into(&mut self.voters);
        self.clocks.handle_roster(now.at, image, voters);
        if voters.contains(&self.me.id) {
            let monitor = self.monitor.get_or_insert_with(|| FailureMonitor::new(self.me, self.seed, now.at));
            monitor.handle_roster(now.at, image, voters, controller);
        } else {
            self.monitor = None;
        }
        self.controller = controller;
        if image.shares_brokers_with(&before) {
            return;
        }
        if let Some(me) = image.broker(self.me.id).filter(|it| it.incarnation() == self.me.incarnation) {
            self.gossip.get_or_insert_with(|| Gossip::new(me, self.seed)).introduce(image);
        }
        let addresses = BTreeSet::from_iter(image.brokers().map(|broker| broker.registration.peer_address));
        self.fallback.keep_only(|peer| addresses.contains(peer));
        self.spread_fences(&before);
    }

    /// A broker that gets its metadata from a dead one would hear of that death last. So the live voters
    /// share out the cluster, and each tells its share.
    fn spread_fences(&mut self, before: &Image) {
        let image = &self.image;
        let heralds: Vec<_> = self.voters.iter().filter(|&&id| image.is_live(id)).collect();
        let Some(place) = heralds.iter().position(|&&id| id == self.me.id) else { return };
        let fenced = image
            .brokers()
            .filter(|it| it.health.broker_state == BrokerState::Fenced && before.is_live(it.id()));
        let fenced: Vec<_> = fenced.map(|broker| broker.id()).collect();
        let audience = image.brokers().filter(|it| it.is_live() && !self.voters.contains(&it.id()));
        for broker in audience.skip(place).step_by(heralds.len()) {
            let news = fenced.chunks(IDS_PER_MESSAGE).map(|ids| Body::Fenced(ids.to_vec()));
            self.replies.extend(news.map(|body| (Way::Udp, broker.registration.peer_address, body)));
        }
    }

    pub fn handle_message(&mut self, now: Now, from: Sender, message: Message, way: Way) {
        let is_ahead = message.index > self.image.index;
        if is_ahead && self.ahead.is_none_or(|(index, _)| message.index > index) {
            self.ahead = Some((message.index, from));
        }
        let mine = self.me.incarnation;
        match (message.body, &mut self.monitor) {
            (Body::Swim(packet), _) => {
                let Some(gossip) = &mut self.gossip else { return };
                gossip.handle_packet(now.at, &packet);
                let took = gossip.time_answer(now.at, &packet);
                took.into_iter().for_each(|took| self.time_by_the_way(now.at, from.id, took));
            }
            (Body::Ping(_, (run, count)), _) if run == mine && count > self.pongs => self.is_reverted = true,
            (Body::Ping(echo, _), monitor) if self.replies.len() < MOST_REPLIES => {
                self.pongs += 1;
                let report = monitor.as_mut().and_then(|monitor| monitor.handle_ping(from.id, echo));
                self.replies.push((
                    way,
                    from.address,
                    Body::Pong { echo, count: self.pongs, stall: self.stall, report },
                ));
            }
            (Body::Pong { echo, count, stall, report }, Some(monitor)) if echo.incarnation == mine => {
                if self.fallback.handle_pong(now.at, from.address, echo.at, way) {
                    self.replies.push((Way::Tcp, from.address, Body::UdpIsBlocked));
                }
                monitor.note_count(from, count);
                monitor.handle_pong(now.at, from, echo.at, stall, &mut self.network);
                if let Some(report) = report {
                    monitor.handle_report(now.at, from, echo.at, report);
                }
            }
            (Body::Report { echo, report }, Some(monitor)) if echo.incarnation == mine => {
                monitor.handle_report(now.at, from, echo.at, report);
            }
            (Body::Hint(ids), Some(monitor)) => {
                ids.into_iter().for_each(|id| monitor.handle_hint(now.at, id))
            }
            (Body::Health(report), Some(_)) => {
                let mut overdue = report.peers.late.iter().filter(|it| it.lateness == Lateness::Overdue);
                self.is_controller_overdue |= overdue.any(|it| Some(it.id) == self.controller);
                self.reports.push_back((now.at, from, report))
            }
            (Body::Fenced(ids), None) if is_ahead => {
                self.lost.extend(ids.into_iter().filter(|&id| self.image.is_live(id)));
            }
            (Body::AskDate(echo), _) if self.replies.len() < MOST_REPLIES => {
                let setback = self.clocks.tell_of_setback(now.at, echo);
                self.replies.extend(setback.map(|body| (way, from.address, body)));
                self.replies.push((way, from.address, Body::Date { echo, unix_ms: now.unix_ms }));
            }
            (Body::Date { echo, unix_ms }, _) if echo.incarnation == mine => {
                self.clocks.handle_answer(now, from.id, echo.at, unix_ms);
                self.time_by_the_way(now.at, from.id, now.at - echo.at);
            }
            (Body::DateBeforeSetback { echo, unix_ms, lasts_ms }, _) if echo.incarnation == mine => {
                self.clocks.handle_setback(now.at, echo.at, unix_ms, lasts_ms);
            }
            (Body::UdpIsBlocked, _) => self.fallback.handle_blocked(now.at, from.address),
            // Meant for an earlier run of ours, or for a role that we do not have.
            _ => {}
        }
    }

    /// Only a monitor can tell a spike from a peer's stall. The others time what they ask anyway.
    fn time_by_the_way(&mut self, now: Moment, peer: BrokerId, took: Duration) {
        if self.monitor.is_none() {
            self.network.sample(now, peer, took);
        }
    }

    pub fn round_trip(&self) -> RoundTrip {
        self.network.round_trip()
    }

    /// The same, or more if some voters are far away.
    pub fn round_trip_of_votes(&self) -> RoundTrip {
        self.monitor.as_ref().map_or_else(|| self.round_trip(), FailureMonitor::round_trip_of_votes)
    }

    /// At a voter: when each live broker last fell silent, and for how long.
    pub fn last_stalls(&self, now: Moment) -> impl Iterator<Item = (BrokerId, (Moment, Duration))> {
        self.monitor.iter().flat_map(move |monitor| monitor.last_stalls(now))
    }

    /// At a voter: has this broker just answered a ping?
    pub fn has_heard(&self, now: Moment, id: BrokerId) -> bool {
        self.monitor.as_ref().is_some_and(|monitor| monitor.has_heard(now, id))
    }

    pub fn handle_knock(&mut self, now: Now, address: SocketAddr, knock: Knock) {
        if knock == Knock::Accepted {
            self.fallback.handle_sign_of_life(address);
        }
        if let Some(monitor) = &mut self.monitor {
            monitor.handle_knock(now.at, address, knock);
        }
    }

    /// Something has come from this broker by TCP. A fenced one is not knocked at, and has only this way to show that it lives.
    pub fn handle_sign_of_life(&mut self, from: Sender) {
        self.fallback.handle_sign_of_life(from.address);
    }

    /// The live brokers between which and this one only TCP passes. Of any two, at least one is a voter.
    pub fn peers_without_udp(&self, now: Moment) -> Vec<BrokerId> {
        let live = self.image.brokers().filter(|broker| broker.is_live());
        live.filter(|it| self.fallback.is_blocked(now, it.registration.peer_address))
            .map(|it| it.id())
            .collect()
    }

    /// A link to this broker broke or went quiet: have the monitors look at once.
    pub fn handle_hint(&mut self, now: Now, id: BrokerId) {
        if self.image.is_live(id) {
            self.hints.add(now.at, id);
            if let Some(monitor) = &mut self.monitor {
                monitor.handle_hint(now.at, id);
            }
        }
    }

    /// Sends the report as a datagram to every voter.
    pub fn send_health(&mut self, now: Now, mut report: Box<HealthReport>) {
        if self.monitor.is_some() {
            self.reports.push_back((now.at, self.me, report.clone()));
        }
        if encode(&report).len() > PAYLOAD_BYTES {
            report.peers = PeerHealth::default();
        }
        for voter in
            self.voters.iter().filter(|&&id| id != self.me.id).filter_map(|&id| self.image.broker(id))
        {
            self.replies.push((Way::Udp, voter.registration.peer_address, Body::Health(report.clone())));
        }
    }

    /// The worst of this broker's own stalls. It tells the monitors whether we are fit to be elected, or to return.
    pub fn set_stall(&mut self, stall: Option<Stall>) {
        self.stall = stall;
        if let Some(monitor) = &mut self.monitor {
            monitor.is_stalled = stall.is_some()
                && !matches!(self.image.broker_state(self.me.id), Some(BrokerState::Demoted(_)));
        }
    }

    /// At the controller: has this broker served its probation, if it has one, so that it may return?
    pub fn vouches_for(&self, now: Now, id: BrokerId) -> bool {
        let probation = self.image.broker(id).map_or(Duration::ZERO, |broker| broker.health.probation());
        if id == self.me.id && !probation.is_zero() {
            // A fenced broker asks only once its data thread answers, and needs no more than that.
            return self.stall.is_none() || !self.image.is_live(id);
        }
        probation.is_zero() || self.monitor.as_ref().is_some_and(|it| it.has_seen_well(now.at, id, probation))
    }

    /// At the controller: is the run on record still there, whose id a process at another address claims?
    pub fn look_for(&mut self, now: Now, id: BrokerId) -> Presence {
        if id == self.me.id {
            return if self.image.is_current(id, self.me.incarnation) {
                Presence::Heard
            } else {
                Presence::Gone
            };
        }
        self.monitor.as_mut().map_or(Presence::Unknown, |monitor| monitor.look_for(now.at, id))
    }

    /// How many pings this run has answered.
    pub fn pongs(&self) -> u64 {
        self.pongs
    }

    /// Whether a monitor has heard more from this run than the run remembers saying. Its machine was then put back to a
    /// snapshot with its memory, and has forgotten what it acknowledged since.
    pub fn is_reverted(&self) -> bool {
        self.is_reverted
    }

    /// Whether this broker should leave the controller's office to another, if there is one. The age of its metadata
    /// disk's job counts even while another stall is its worst, so that the election does not follow the long wait.
    pub fn is_unfit_to_control(&self, metadata_job: Duration) -> bool {
        let hinders = |stall: Stall| stall.work.hinders_a_controller() && stall.lasted > TOO_STALLED_TO_LEAD;
        match self.image.broker_state(self.me.id) {
            Some(BrokerState::Slow(_)) => true,
            Some(BrokerState::Demoted(_)) => self.stall.is_some(),
            _ => self.stall.is_some_and(hinders) || metadata_job > TOO_STALLED_TO_LEAD,
        }
    }

    /// At a voter: has a whole rack stopped answering, so that a verdict may follow shortly?
    pub fn doubts_a_rack(&self) -> bool {
        self.monitor.as_ref().is_some_and(FailureMonitor::doubts_a_rack)
    }

    /// Whether comparing the clocks now would say much more than it last did.
    pub fn has_news_of_clocks(&self) -> bool {
        self.clocks.has_news()
    }

    pub fn compare_clocks(&mut self, now: Now) -> Comparison {
        self.clocks.compare(now, self.image.broker(self.me.id))
    }

    pub fn poll(&mut self, now: Now, outputs: &mut Vec<Output>) {
        let first = outputs.len();
        let outbox = &mut Outbox { index: self.image.index, outputs };
        self.replies.drain(..).for_each(|(way, to, body)| outbox.send_by(way, to, body));
        self.lost.drain(..).for_each(|id| outbox.push(Output::Lost(id)));
        if std::mem::take(&mut self.is_controller_overdue) {
            self.controller.into_iter().for_each(|id| outbox.push(Output::Overdue(id)));
        }
        if self.controller == Some(self.me.id) {
            self.reports.drain(..).for_each(|(_, from, report)| outbox.push(Output::Health(from, report)));
        }
        while self.reports.pop_front_if(|(at, ..)| now.at - *at >= KEEP_REPORTS).is_some() {}
        if let Some((index, at)) = self.ahead.take().filter(|&(index, _)| index > self.image.index) {
            let (reported, when) = self.reported_ahead;
            if index > reported || now.at - when >= NEWER_INDEX_REPEAT {
                self.reported_ahead = (index, now.at);
                outbox.push(Output::NewerIndex { index, at });
            }
        }
        for suspect in self.gossip.as_mut().map(|gossip| gossip.poll(now.at, outbox)).unwrap_or_default() {
            self.handle_hint(now, suspect);
        }
        if let Some(ids) = self.hints.take(now.at) {
            let others = self.voters.iter().filter(|&&id| id != self.me.id);
            for voter in others.filter_map(|&id| self.image.broker(id)) {
                outbox.send(voter.registration.peer_address, Body::Hint(ids.clone()));
            }
        }
        if let Some(monitor) = &mut self.monitor {
            monitor.network = self.network.round_trip();
            monitor.poll(now.at, outbox);
        }
        self.clocks.poll(now.at, outbox);
        self.fallback.copy(now.at, outputs, first);
    }

    pub fn deadline(&self) -> Option<Moment> {
        let gossip = self.gossip.as_ref().and_then(Gossip::deadline);
        let monitor = self.monitor.as_ref().map(FailureMonitor::deadline);
        earliest([gossip, self.hints.deadline(), monitor, self.clocks.deadline()])
    }
}
