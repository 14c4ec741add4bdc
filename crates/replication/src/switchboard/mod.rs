//! Joins a broker's deciders to its links, of which it has one to each peer (`journal/lanes.md`).
//!
//! Each decider keeps its own account of every link, as if it were alone: sessions, confirmations, credit, pings and the
//! read barrier. The switchboard greets, splits each frame into [sections], and joins those of one turn. So it works for each
//! section, and never reads a batch. A link ends for all deciders when any hangs up, and only the first dials and judges peers.

mod beat;
mod interpreter;
mod line;
mod partners;
pub mod post;
mod read_indexes;
pub mod sections;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Decider, Frame, Moment, Now, PartitionId, Sender, Version, earliest};
use shoal_metadata::{Delta, Image, Issued, Request};

use self::line::Line;
use self::post::{Greeting, LinkOutput, Mail, Order, Section};
use self::read_indexes::ReadIndexes;
use crate::asks::Asks;
use crate::catch_up::partition_of_range;
use crate::link::{FrameReader, FrameWriter};
use crate::message::{Inquiry, Message};
use crate::notice::LinkId;
use crate::seat::{Common, Rounds, Seat};

pub struct Switchboard {
    me: Sender,
    deciders: Vec<Decider>,
    common: Arc<Common>,
    image: Image,
    /// The first decider that holds a partition.
    holder: usize,
    strangers: FxHashMap<LinkId, Stranger>,
    lines: FxHashMap<LinkId, Line>,
    /// The lines whose outboxes may have frames.
    to_flush: Vec<LinkId>,
    /// The longest that any of them may [gather](beat), and when the first that does is due.
    longest_gap: Duration,
    flush_at: Option<Moment>,
    polled_at: Moment,
    /// The bulk connections that are being dialled, and those that are open, each with its decider.
    bulk_dials: Vec<(SocketAddr, usize)>,
    bulk: FxHashMap<LinkId, usize>,
    read_indexes: ReadIndexes,
    suspects: Vec<BrokerId>,
    asks: Option<Box<Asks>>,
    mail: VecDeque<(usize, Mail)>,
    outputs: Vec<LinkOutput>,
}

/// The far end of a link, until it has said hello.
struct Stranger {
    dialed: Option<SocketAddr>,
    knows_our_count: bool,
}

impl Switchboard {
    pub fn new(me: Sender, deciders: usize) -> Self {
        Self {
            me,
            deciders: Decider::all(deciders).collect(),
            common: Arc::new(Common::new(deciders)),
            image: Image::default(),
            holder: 0,
            strangers: FxHashMap::default(),
            lines: FxHashMap::default(),
            to_flush: Vec::new(),
            longest_gap: Duration::ZERO,
            flush_at: None,
            polled_at: Moment::START,
            bulk_dials: Vec::new(),
            bulk: FxHashMap::default(),
            read_indexes: ReadIndexes::default(),
            suspects: Vec::new(),
            asks: None,
            mail: VecDeque::new(),
            outputs: Vec::new(),
        }
    }

    /// For [`Replicas::new`](crate::Replicas::new).
    pub fn seat(&self, decider: Decider) -> Seat {
        assert_eq!(decider.count(), self.deciders.len(), "a broker's deciders agree on their count");
        Seat { decider, common: Arc::clone(&self.common) }
    }

    pub fn rounds(&self) -> Rounds {
        self.common.rounds.clone()
    }

    /// Every decider must be given the same image next, before anything else happens.
    pub fn deliveries(&self) -> &crate::Deliveries {
        &self.common.deliveries
    }

    /// The links whose backlogs are to be [noted](crate::Deliveries::note_backlog) now.
    pub fn due_for_a_look(&self, now: Moment) -> Vec<(BrokerId, LinkId)> {
        let due = self.common.deliveries.due_for_a_look(now);
        let lines = self.lines.iter().take_while(|_| !due.is_empty());
        lines.map(|(&link, line)| (line.peer, link)).filter(|(peer, _)| due.contains(peer)).collect()
    }

    pub fn handle_image(&mut self, image: &Image, delta: &Delta) {
        let earlier = std::mem::replace(&mut self.image, image.clone());
        if partners::may_differ(self.me.id, &earlier, image, delta) {
            let (partners, holder) = partners::find(self.me.id, image, self.deciders.len());
            self.common.set_partners(partners.into());
            self.holder = holder.unwrap_or(0);
        }
    }

    /// `dialed` is `None` if the peer called us.
    pub fn handle_link_up(&mut self, link: LinkId, dialed: Option<SocketAddr>) {
        let (cluster, Sender { id, incarnation, .. }) = (self.image.cluster, self.me);
        let knows_our_count = self.image.version >= Version::V12;
        let hello = match knows_our_count {
            true => Message::HelloFromDeciders(cluster, id, incarnation, self.deciders.len() as u8),
            false => Message::Hello(cluster, id, incarnation),
        };
        self.strangers.insert(link, Stranger { dialed, knows_our_count });
        self.outputs.push(LinkOutput::Send(link, FrameWriter::alone(&hello)));
    }

    pub fn handle_frame(&mut self, now: Now, link: LinkId, frame: Bytes) {
        let Some(line) = self.lines.get_mut(&link) else { return self.greet(link, frame) };
        let (frame_bytes, arrived_at) = (frame.len(), now.at);
        let outcome = line.split(now.at, self.polled_at, frame, self.holder, |to, channel, bytes| {
            self.mail
                .push_back((to, Mail::Section(Section { link, channel, bytes, frame_bytes, arrived_at })));
        });
        if let Err(error) = outcome {
            tracing::warn!(%error, "closing a replication link");
            self.hang_up(link);
        }
    }

    /// Whether to take the link is for the deciders to say.
    fn greet(&mut self, link: LinkId, frame: Bytes) {
        let Some(&Stranger { dialed, knows_our_count }) = self.strangers.get(&link) else { return };
        let (cluster, peer, run, theirs) = match FrameReader::new(frame).message() {
            Ok(Some(Message::Hello(cluster, peer, run))) => (cluster, peer, run, None),
            Ok(Some(Message::HelloFromDeciders(cluster, peer, run, count)))
                if Decider::new(0, count.into()).is_some() =>
            {
                (cluster, peer, run, Some(count.into()))
            }
            _ => return self.hang_up(link),
        };
        let line = Line::new(peer, self.deciders.len(), theirs.filter(|_| knows_our_count));
        let (channels, gauges) = (line.channels(), Arc::clone(&line.gauges));
        let greeting = Greeting { link, dialed, cluster, peer, run, channels, gauges };
        self.tell_all(|| Mail::Greeted(Box::new(greeting.clone())));
        self.strangers.remove(&link);
        self.lines.insert(link, line);
    }

    /// More of a frame has come, but not all.
    pub fn handle_link_progress(&mut self, now: Now, link: LinkId) {
        self.with_line(link, |line| line.hear_part(now.at));
    }

    pub fn handle_link_down(&mut self, link: LinkId) {
        if self.lines.remove(&link).is_some() {
            self.tell_all(|| Mail::Down(link));
        } else if let Some(Stranger { dialed: Some(address), .. }) = self.strangers.remove(&link) {
            self.handle_dial_failed(address);
        } else if let Some(&owner) = self.bulk.get(&link) {
            self.mail.push_back((owner, Mail::Down(link)));
        }
    }

    pub fn handle_dial_failed(&mut self, address: SocketAddr) {
        self.mail.push_back((0, Mail::DialFailed(address)));
    }

    /// Answers [`LinkOutput::DialBulk`].
    pub fn handle_bulk_dialed(&mut self, address: SocketAddr, connection: Option<LinkId>) {
        let at = self.bulk_dials.iter().position(|&(dialed, _)| dialed == address);
        let owner = at.map_or(0, |at| self.bulk_dials.remove(at).1);
        self.bulk.extend(connection.map(|it| (it, owner)));
        self.mail.push_back((owner, Mail::BulkDialed(address, connection)));
    }

    /// From a connection that another broker has dialled for its transfers.
    pub fn handle_bulk_frame(&mut self, frame: Bytes) {
        if let Some(id) = partition_of_range(&frame) {
            self.mail.push_back((Decider::index_of(id, self.deciders.len()), Mail::BulkFrame(frame)));
        }
    }

    pub fn handle_inquiry(&mut self, from: Sender, inquiry: Inquiry) {
        match inquiry {
            Inquiry::Ask(questions) => self.deal(from, questions, Inquiry::Ask),
            Inquiry::Answer(answers) => self.deal(from, answers, Inquiry::Answer),
            Inquiry::OfTransactions(_) => self.mail.push_back((0, Mail::Inquiry(from, inquiry))),
        }
    }

    fn deal<T>(
        &mut self,
        from: Sender,
        mut all: Vec<(PartitionId, T)>,
        of: fn(Vec<(PartitionId, T)>) -> Inquiry,
    ) {
        for decider in &self.deciders {
            let its = Vec::from_iter(all.extract_if(.., |&mut (id, _)| decider.owns(id)));
            self.mail.extend((!its.is_empty()).then(|| (decider.index(), Mail::Inquiry(from, of(its)))));
        }
    }

    pub fn handle_read_index(&mut self, round: u64, index: u64, issued: Issued) {
        self.read_indexes.hear(round);
        self.tell_all(|| Mail::ReadIndex { round, index, issued });
    }

    /// Each decider's orders must come in their order.
    pub fn handle_order(&mut self, now: Now, from: usize, order: Order) {
        let decider = self.deciders[from];
        match order {
            Order::Send(link, channel, messages) => {
                self.with_line(link, |it| it.send(decider, channel, messages))
            }
            Order::Say(link, to, message) => self.with_line(link, |line| line.say(to, &message)),
            Order::SendBulk(connection, frame) => self.outputs.push(LinkOutput::Send(connection, frame)),
            Order::Dial(address) => self.outputs.push(LinkOutput::Dial(address)),
            Order::DialBulk(address) => {
                self.bulk_dials.push((address, from));
                self.outputs.push(LinkOutput::DialBulk(address));
            }
            Order::Hangup(link) => self.hang_up(link),
            Order::Leave(link) => {
                self.with_line(link, |line| line.left += 1);
                if self.lines.get(&link).is_some_and(|line| line.left == decider.count()) {
                    self.hang_up(link);
                }
            }
            Order::Suspect(peer) if self.suspects.contains(&peer) => {}
            Order::Suspect(peer) => self.suspects.push(peer),
            Order::Ask(asks) => self.asks.get_or_insert_default().add(*asks),
            Order::WantReadIndex(round, controller_since) => {
                self.read_indexes.want(now.at, round, controller_since)
            }
            Order::Timings(timings) => self.mail.push_back((0, Mail::Timings(from, timings))),
            Order::OfTiering(word) => self.tell_all(|| Mail::OfTiering(word.clone())),
            Order::Reverted => self.tell_all(|| Mail::Reverted),
        }
    }

    /// With the index of its decider. Any input or order may make some.
    pub fn next_mail(&mut self) -> Option<(usize, Mail)> {
        self.mail.pop_front()
    }

    pub fn has_mail(&self) -> bool {
        !self.mail.is_empty()
    }

    /// For how long a link whose packets queue may gather small frames. It is zero at first.
    pub fn set_longest_gap(&mut self, gap: Duration) {
        self.longest_gap = gap;
    }

    /// Most links gather for at least this long at present.
    pub fn typical_gap(&self) -> Duration {
        let mut gaps = Vec::from_iter(self.lines.values().map(|line| line.beat.gap(self.longest_gap)));
        gaps.sort_unstable();
        gaps.len().checked_sub(1).map_or(Duration::ZERO, |last| gaps[last / 2])
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.flush_at
    }

    /// To be called at the end of each turn in which it has had an input or an order, and at its deadline.
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<LinkOutput>) {
        outputs.append(&mut self.outputs);
        self.flush(now.at, outputs);
        if let Some(asks) = self.asks.take() {
            outputs.extend(asks.into_requests(self.image.version).map(LinkOutput::Ask));
        }
        outputs.extend(self.suspects.drain(..).map(LinkOutput::Suspect));
        outputs.extend(self.read_indexes.ask(now.at).map(Request::UrgentReadIndex).map(LinkOutput::Ask));
    }

    fn flush(&mut self, now: Moment, outputs: &mut Vec<LinkOutput>) {
        let (has_stamps, longest) = (self.image.version >= Version::V13, self.longest_gap);
        (self.flush_at, self.polled_at) = (None, now);
        self.to_flush.retain(|&link| {
            let Some(line) = self.lines.get_mut(&link).filter(|line| !line.outbox.is_empty()) else {
                return false;
            };
            let due = line.beat.due(line.outbox.iter().map(Frame::len).sum(), longest);
            if now < due {
                self.flush_at = earliest([self.flush_at, Some(due)]);
                return true;
            }
            let frames = line.beat.write(now, has_stamps, longest).chain(line.outbox.drain(..));
            outputs.extend(frames.map(|frame| LinkOutput::Send(link, frame)));
            false
        });
    }

    /// What is said on a link that has ended is dropped: a new link starts every session afresh.
    fn with_line(&mut self, link: LinkId, act: impl FnOnce(&mut Line)) {
        let Some(line) = self.lines.get_mut(&link) else { return };
        self.to_flush.extend(line.outbox.is_empty().then_some(link));
        act(line);
    }

    fn hang_up(&mut self, link: LinkId) {
        if let Some(line) = self.lines.get_mut(&link) {
            self.outputs.extend(line.outbox.drain(..).map(|frame| LinkOutput::Send(link, frame)));
        } else if !self.strangers.contains_key(&link) && self.bulk.remove(&link).is_none() {
            return;
        }
        self.outputs.push(LinkOutput::Hangup(link));
        self.handle_link_down(link);
    }

    fn tell_all(&mut self, mail: impl Fn() -> Mail) {
        self.mail.extend((0..self.deciders.len()).map(|to| (to, mail())));
    }
}
