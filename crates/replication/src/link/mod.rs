//! One decider's account of the links: one to each broker that shares a partition with this one.

mod answer_times;
pub mod arrears;
pub mod backlog;
pub mod channels;
pub mod confirmations;
pub mod delivery;
mod frames;
pub mod harm;
mod laggards;
mod peer;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Decider, Incarnation, Moment};
use shoal_metadata::Image;

pub(crate) use answer_times::{AnswerTimes, Timing};
pub use frames::LARGEST_FRAME;
pub(crate) use frames::{Append, BadFrame, FrameReader, FrameWriter, is_joinable};
pub(crate) use peer::Peer;

use self::channels::Way;
use self::delivery::Deliveries;
use crate::message::Message;
use crate::notice::{LinkId, Output};
use crate::switchboard::post::{Greeting, Order};
use crate::switchboard::sections::Address;
use crate::timeouts::Stopwatch;

pub struct Links {
    decider: Decider,
    peers: BTreeMap<BrokerId, Peer>,
    ends: FxHashMap<LinkId, BrokerId>,
    orders: Vec<Order>,
    deliveries: Deliveries,
    /// Whether any peer [is jammed](delivery::Balance::is_jammed).
    pub has_jam: bool,
}

impl Links {
    pub fn new(decider: Decider, deliveries: Deliveries) -> Self {
        let (peers, ends, orders) = Default::default();
        Self { decider, peers, ends, orders, deliveries, has_jam: false }
    }

    /// It leaves with the next poll.
    pub fn order(&mut self, order: Order) {
        self.orders.push(order);
    }

    pub fn peer(&mut self, id: BrokerId) -> Option<&mut Peer> {
        self.peers.get_mut(&id)
    }

    pub fn is_down(&self, id: BrokerId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.link().is_none())
    }

    pub fn is_up(&self, id: BrokerId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.link().is_some())
    }

    pub fn peers(&mut self) -> impl Iterator<Item = &mut Peer> {
        self.peers.values_mut()
    }

    pub fn answer_times(&mut self, id: BrokerId) -> Option<&mut AnswerTimes> {
        self.peer(id)?.answer_times()
    }

    /// Without a link the message is dropped: a new link starts every session afresh.
    pub fn send(&mut self, to: BrokerId, message: &Message) {
        if let Some(peer) = self.peer(to) {
            peer.send(message);
        }
    }

    pub fn reply(&mut self, way: Way, message: &Message) {
        self.peer_on(way.link).into_iter().for_each(|peer| peer.send_on(way.channel, message));
    }

    /// Keeps a peer for each of `wanted` that is live, and for no other broker.
    pub fn retarget(&mut self, me: BrokerId, wanted: &[BrokerId], image: &Image, clock: &Stopwatch) {
        let current = |id| {
            let broker = image.broker(id).filter(|broker| broker.is_live() && wanted.contains(&id))?;
            Some(broker.registration.sender())
        };
        let gone: Vec<_> = self.peers.extract_if(.., |&id, peer| current(id) != Some(peer.who)).collect();
        for (id, mut peer) in gone {
            self.deliveries.lock().remove(&id);
            let (Some(link), who) = (peer.link(), peer.who) else { continue };
            // We merely share nothing any more, and our last words may say why.
            if image.is_live(who.id) {
                peer.flush(|order| self.orders.push(order));
            }
            self.explain(link, who.id, who.incarnation, image);
            self.orders.push(Order::Leave(link));
            self.ends.remove(&link);
        }
        for who in wanted.iter().filter_map(|&id| current(id)) {
            self.peers.entry(who.id).or_insert_with(|| Peer::new(me, self.decider, who, clock.now()));
        }
    }

    /// Tells a fenced broker why we hang up. Its own metadata may be late, and its clients are waiting.
    pub fn explain(&mut self, link: LinkId, id: BrokerId, run: Incarnation, image: &Image) {
        if image.is_current(id, run) && !image.is_live(id) {
            self.order(Order::Say(link, Address::Everyone, Box::new(Message::Dismissed(image.index))));
        }
    }

    /// `None` once we have ended the link, or heard that it has ended.
    pub fn peer_on(&mut self, link: LinkId) -> Option<&mut Peer> {
        self.peers.get_mut(self.ends.get(&link)?)
    }

    /// Takes the link only from the run of the broker that our metadata names. If that is out of date,
    /// one side dials again shortly.
    pub fn greeted(&mut self, greeting: &Greeting, clock: &Stopwatch) -> bool {
        let &Greeting { link, peer: id, run, .. } = greeting;
        let Some(peer) = self.peers.get(&id).filter(|peer| peer.who.incarnation == run) else { return false };
        if let Some(replaced) = peer.link() {
            self.hang_up(replaced, clock);
        }
        self.ends.insert(link, id);
        self.peers.entry(id).and_modify(|peer| peer.connected(greeting, clock.now()));
        true
    }

    pub fn hang_up(&mut self, link: LinkId, clock: &Stopwatch) {
        self.order(Order::Hangup(link));
        self.closed(link, clock);
    }

    pub fn closed(&mut self, link: LinkId, clock: &Stopwatch) {
        if let Some(id) = self.ends.remove(&link) {
            self.peers.entry(id).and_modify(|peer| peer.disconnected(clock.now()));
        }
    }

    pub fn dial_failed(&mut self, address: SocketAddr, clock: &Stopwatch) {
        for peer in self.peers().filter(|peer| peer.who.address == address) {
            peer.dial_failed(clock.now());
        }
    }

    /// Dials, and gives up on links that have been quiet so long that TCP would be slow to try again.
    pub fn review(&mut self, clock: &Stopwatch) {
        let mut dead = Vec::new();
        for peer in self.peers.values_mut() {
            peer.review(clock, &mut self.orders);
            dead.extend(peer.dead_link(clock));
        }
        dead.into_iter().for_each(|link| self.hang_up(link, clock));
    }

    pub fn need_review(&self) -> bool {
        self.peers.values().any(Peer::needs_review)
    }

    /// Tells the broker's accounts what this decider owes each peer, and learns their balances.
    pub fn exchange_dues(&mut self, now: Moment) {
        let mut accounts = None;
        self.has_jam = false;
        for (&id, peer) in &mut self.peers {
            let in_flight = peer.link.as_ref().map_or(0, |link| link.sent - link.credited);
            if peer.dues.has_news(in_flight) || peer.has_backlog() {
                let account = accounts.get_or_insert_with(|| self.deliveries.lock()).entry(id).or_default();
                account.exchange(now, self.decider, &mut peer.dues, in_flight);
                self.has_jam |= peer.dues.balance.is_jammed;
            }
        }
    }

    pub fn flush(&mut self, outputs: &mut Vec<Output>) {
        outputs.extend(self.orders.drain(..).map(Output::from));
        self.peers.values_mut().for_each(|peer| peer.flush(|order| outputs.push(order.into())));
    }
}
