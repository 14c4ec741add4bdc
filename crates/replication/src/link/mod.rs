//! One link to each broker that shares a partition with this one.

mod answer_times;
pub mod backlog;
pub mod confirmations;
mod frames;
pub mod harm;
mod laggards;
mod peer;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Incarnation, Sender};
use shoal_metadata::Image;

pub(crate) use answer_times::AnswerTimes;
use frames::FrameWriter;
pub use frames::LARGEST_FRAME;
pub(crate) use frames::{Append, BadFrame, FrameReader};
pub(crate) use peer::Peer;

use crate::message::Message;
use crate::notice::{LinkId, Output};
use crate::timeouts::Stopwatch;

enum FarEnd {
    /// Has not said hello yet.
    Stranger {
        dialed: Option<SocketAddr>,
    },
    Peer(BrokerId),
}

#[derive(Default)]
pub(crate) struct Links {
    peers: BTreeMap<BrokerId, Peer>,
    ends: FxHashMap<LinkId, FarEnd>,
    outputs: Vec<Output>,
}

impl Links {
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

    /// Keeps a peer for each of `wanted` that is live, and for no other broker.
    pub fn retarget(&mut self, me: BrokerId, wanted: &[BrokerId], image: &Image, clock: &Stopwatch) {
        let current = |id| {
            let broker = image.broker(id).filter(|broker| broker.is_live() && wanted.contains(&id))?;
            Some(broker.registration.sender())
        };
        let gone: Vec<_> = self.peers.extract_if(.., |&id, peer| current(id) != Some(peer.who)).collect();
        for (_, mut peer) in gone {
            let (Some(link), who) = (peer.link(), peer.who) else { continue };
            // We merely share nothing any more, and our last words may say why.
            if image.is_live(who.id) {
                self.outputs.extend(peer.take_frames());
            }
            self.explain(link, who.id, who.incarnation, image);
            self.hang_up(link, clock);
        }
        for who in wanted.iter().filter_map(|&id| current(id)) {
            self.peers.entry(who.id).or_insert_with(|| Peer::new(me, who, clock.now()));
        }
    }

    pub fn opened(&mut self, link: LinkId, dialed: Option<SocketAddr>, me: Sender, image: &Image) {
        self.ends.insert(link, FarEnd::Stranger { dialed });
        self.send_alone(link, &Message::Hello(image.cluster, me.id, me.incarnation));
    }

    /// Tells a fenced broker why we hang up. Its own metadata may be late, and its clients are waiting.
    pub fn explain(&mut self, link: LinkId, id: BrokerId, run: Incarnation, image: &Image) {
        if image.is_current(id, run) && !image.is_live(id) {
            self.send_alone(link, &Message::Dismissed(image.index));
        }
    }

    fn send_alone(&mut self, link: LinkId, message: &Message) {
        let mut frame = FrameWriter::default();
        frame.message(message);
        self.outputs.extend(frame.take().map(|frame| Output::Send(link, frame)));
    }

    pub fn is_open(&self, link: LinkId) -> bool {
        self.ends.contains_key(&link)
    }

    pub fn owner(&self, link: LinkId) -> Option<BrokerId> {
        match self.ends.get(&link)? {
            FarEnd::Peer(id) => Some(*id),
            FarEnd::Stranger { .. } => None,
        }
    }

    /// Takes the link only from the run of the broker that our metadata names. If that is out of date,
    /// one side dials again shortly.
    pub fn greeted(&mut self, link: LinkId, id: BrokerId, run: Incarnation, clock: &Stopwatch) -> bool {
        let Some(peer) = self.peers.get(&id).filter(|peer| peer.who.incarnation == run) else { return false };
        if let Some(replaced) = peer.link() {
            self.hang_up(replaced, clock);
        }
        self.ends.insert(link, FarEnd::Peer(id));
        self.peers.entry(id).and_modify(|peer| peer.connected(link, clock.now()));
        true
    }

    pub fn hang_up(&mut self, link: LinkId, clock: &Stopwatch) {
        self.outputs.push(Output::Hangup(link));
        self.closed(link, clock);
    }

    pub fn closed(&mut self, link: LinkId, clock: &Stopwatch) {
        match self.ends.remove(&link) {
            Some(FarEnd::Peer(id)) => {
                _ = self.peers.entry(id).and_modify(|peer| peer.disconnected(clock.now()))
            }
            Some(FarEnd::Stranger { dialed: Some(address) }) => self.dial_failed(address, clock),
            Some(FarEnd::Stranger { dialed: None }) | None => {}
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
            peer.review(clock, &mut self.outputs);
            dead.extend(peer.dead_link(clock));
        }
        dead.into_iter().for_each(|link| self.hang_up(link, clock));
    }

    pub fn need_review(&self) -> bool {
        self.peers.values().any(Peer::needs_review)
    }

    pub fn flush(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.outputs);
        outputs.extend(self.peers.values_mut().flat_map(Peer::take_frames));
    }
}
