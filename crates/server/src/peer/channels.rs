//! Connections between brokers once both have proved themselves: sealed frames or TLS, both ways.
//! They are always read, since a peer bounds what it sends.

use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use rustc_hash::FxHashMap;
use shoal_base::{Frame, Incarnation, Moment};

use super::Agreement;
use super::handshake::Seals;
use super::secret::TAG_BYTES;
use crate::clock;
use crate::events::Source;
use crate::net::{Framed, Lend, Lendable, Loan, Readiness, Scratch, Slot, Stream, Task};

/// A channel carries the work of many clients, so it gets more reads a turn than one of them.
const READS_A_TURN: usize = 16;
/// Well within the time after which a channel breaks. Its owner turns more often than this while a peer owes it an answer.
const MIND_WINDOWS_EVERY: Duration = Duration::from_millis(500);

pub struct Channel {
    pub peer: Incarnation,
    framed: Framed,
    address: SocketAddr,
    seals: Option<Seals>,
    /// This turn's frames in, and how reading them ended.
    arrived: Vec<Bytes>,
    outcome: Option<io::Result<()>>,
    /// Whether its last read brought bytes, and completed no frame.
    has_progressed: bool,
    /// This turn's frames out.
    unsealed: Vec<Frame>,
    max_frame_bytes: usize,
    /// How much the last turn's reads brought, which is the best guess for the next.
    last_read: usize,
}

impl Channel {
    pub fn new(stream: Stream, address: SocketAddr, agreement: Agreement) -> Self {
        debug_assert!(stream.is_tuned(), "small frames would wait for acknowledgements");
        let (framed, (arrived, outcome, has_progressed, unsealed)) =
            (Framed::new(stream), Default::default());
        let seals = agreement.seals;
        Self {
            peer: agreement.peer,
            framed,
            address,
            seals,
            arrived,
            outcome,
            has_progressed,
            unsealed,
            max_frame_bytes: 0,
            last_read: 0,
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.seals.is_none()
    }

    /// Does nothing until the outcome of the last reads has been taken.
    fn read(&mut self, scratch: &mut Scratch) {
        if self.outcome.is_none() {
            self.outcome = Some(self.receive(scratch));
        }
    }

    fn task(&self, id: u64, lend: Lend) -> Option<Task> {
        let stream = &self.framed.stream;
        let to_read = (stream.is_readable() && self.outcome.is_none()).then_some(self.last_read);
        let to_write = Some(self.unwritten_bytes()).filter(|&bytes| bytes > 0 && stream.is_writable());
        lend.task(id, to_read, to_write)
    }

    fn unwritten_bytes(&self) -> usize {
        self.unsealed.iter().map(Frame::len).sum::<usize>() + self.framed.unwritten_bytes()
    }

    fn receive(&mut self, scratch: &mut Scratch) -> io::Result<()> {
        for reads in 0..READS_A_TURN {
            let count = self.framed.fill(scratch)?;
            if count == 0 {
                break;
            }
            self.last_read = count + if reads == 0 { 0 } else { self.last_read };
            while let Some(frame) = self.framed.next_frame(self.max_frame_bytes + TAG_BYTES)? {
                let forged = || io::Error::new(ErrorKind::InvalidData, "a frame was altered on its way");
                self.arrived.push(match &mut self.seals {
                    Some(seals) => seals.receiving.open(frame).ok_or_else(forged)?,
                    None => frame,
                });
            }
            self.has_progressed = self.arrived.is_empty();
        }
        Ok(())
    }
}

impl Lendable for Channel {
    /// Many clients wait for what one channel carries.
    const IS_URGENT: bool = true;

    fn note(&mut self, readiness: Readiness) {
        self.framed.stream.note(readiness);
    }

    fn send(&mut self, frame: Frame) {
        self.unsealed.push(frame);
    }

    fn flush(&mut self) {
        for frame in self.unsealed.drain(..) {
            self.framed.send(match &mut self.seals {
                Some(seals) => seals.sending.close(frame),
                None => frame,
            });
        }
        self.framed.flush();
    }

    fn read_ahead(&mut self, _: Moment, scratch: &mut Scratch) {
        self.read(scratch);
    }
}

struct Open {
    channel: Slot<Channel>,
    is_active: bool,
    /// The other kernel has yet to take some of what was sent, for all we know.
    is_sending: bool,
}

impl Open {
    fn mind_window(&mut self) {
        if let Some(Channel { framed, .. }) = self.channel.get_mut() {
            framed.stream.mind_window();
            self.is_sending = !framed.stream.is_acknowledged();
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    Frame(Bytes),
    /// The channel has ended, and is forgotten.
    End,
}

pub struct Channels {
    source: Source,
    max_frame_bytes: usize,
    open: FxHashMap<u64, Open>,
    /// Those that were closed while they were lent. Each is sent its last frames when it returns.
    parting: FxHashMap<u64, Slot<Channel>>,
    last_id: u64,
    /// Those that may have something to read or write. The rest cost nothing.
    active: Vec<u64>,
    minded_at: Moment,
}

impl Channels {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self::of(Source::Channel, max_frame_bytes)
    }

    /// Two sets in one loop need a source each.
    pub(crate) fn of(source: Source, max_frame_bytes: usize) -> Self {
        let (open, parting) = Default::default();
        Self {
            source,
            max_frame_bytes,
            open,
            parting,
            last_id: 0,
            active: Vec::new(),
            minded_at: Moment::START,
        }
    }

    pub fn add(&mut self, registry: &Registry, mut channel: Channel) -> io::Result<u64> {
        self.last_id += 1;
        channel.framed.stream.register(registry, self.source.token(self.last_id))?;
        channel.max_frame_bytes = self.max_frame_bytes;
        self.open
            .insert(self.last_id, Open { channel: Slot::new(channel), is_active: false, is_sending: false });
        Ok(self.last_id)
    }

    pub fn note(&mut self, id: u64, event: &Event) {
        if let Some(channel) = self.activate(id) {
            channel.note(event.into());
        }
    }

    /// Hands out the socket work that is due, if it comes to `least_calls`. `read` and `flush` do the rest.
    pub fn lend(&mut self, now: Moment, lend: Lend, least_calls: usize) -> Vec<Loan<Channel>> {
        let task = |&id: &u64| self.open.get(&id)?.channel.get()?.task(id, lend);
        let tasks: Vec<_> = self.active.iter().filter_map(task).collect();
        Loan::divide(now, &tasks, least_calls, |id| {
            self.open.get_mut(&id).expect("it has a task").channel.lend()
        })
    }

    pub fn take_back(&mut self, loan: Loan<Channel>) {
        for (id, channel) in loan.into_connections() {
            match self.activate(id) {
                Some(slot) => _ = slot.take_back(channel),
                None => self.parting.remove(&id).expect("a lent channel is kept").take_back(channel).flush(),
            }
        }
    }

    pub fn read(&mut self, scratch: &mut Scratch, mut take: impl FnMut(u64, Arrival)) {
        for &id in &self.active {
            let Some(channel) = self.open.get_mut(&id).and_then(|open| open.channel.get_mut()) else {
                continue;
            };
            channel.read(scratch);
            channel.arrived.drain(..).for_each(|frame| take(id, Arrival::Frame(frame)));
            if let Some(Err(error)) = channel.outcome.take() {
                if error.kind() == ErrorKind::InvalidData {
                    tracing::warn!("closed the connection with peer {}: {error}", channel.address);
                } else {
                    tracing::debug!("lost the connection with peer {}: {error}", channel.address);
                }
                self.open.remove(&id);
                take(id, Arrival::End);
            }
        }
    }

    /// After [`Self::read`]: those on which more of a frame has come, but not all.
    pub fn take_progress(&mut self, mut take: impl FnMut(u64)) {
        for &id in &self.active {
            let channel = self.open.get_mut(&id).and_then(|open| open.channel.get_mut());
            if channel.is_some_and(|channel| mem::take(&mut channel.has_progressed)) {
                take(id);
            }
        }
    }

    /// Only queues the frame. One for a channel that has ended is dropped.
    pub fn send(&mut self, id: u64, frame: &Frame) {
        if let Some(channel) = self.activate(id) {
            channel.send(frame.clone());
        }
    }

    pub fn flush(&mut self) {
        self.active.retain(|id| {
            let Some(open) = self.open.get_mut(id) else { return false };
            open.is_active = open.channel.get_mut().is_some_and(|channel| {
                channel.flush();
                channel.framed.stream.is_readable()
            });
            open.is_sending = true;
            open.is_active
        });
        let now = clock::moment();
        if now - self.minded_at >= MIND_WINDOWS_EVERY {
            self.minded_at = now;
            self.open.values_mut().filter(|open| open.is_sending).for_each(Open::mind_window);
        }
    }

    pub fn close(&mut self, id: u64) {
        let Some(Open { mut channel, .. }) = self.open.remove(&id) else { return };
        match channel.get_mut() {
            Some(channel) => channel.flush(),
            None => _ = self.parting.insert(id, channel),
        }
    }

    /// For an owner that lends nothing.
    pub fn unwritten_bytes(&self, id: u64) -> usize {
        self.open.get(&id).and_then(|open| open.channel.get()).map_or(0, Channel::unwritten_bytes)
    }

    pub fn peer(&self, id: u64) -> Option<Incarnation> {
        Some(self.open.get(&id)?.channel.get()?.peer)
    }

    /// Whether the other kernel has acknowledged all that was sent.
    pub fn is_acknowledged(&self, id: u64) -> bool {
        let channel = self.open.get(&id).and_then(|open| open.channel.get());
        channel.is_some_and(|it| {
            it.unsealed.is_empty() && it.unwritten_bytes() == 0 && it.framed.stream.is_acknowledged()
        })
    }

    pub fn is_flushed(&self) -> bool {
        let is_flushed =
            |open: &Open| open.channel.get().is_some_and(|channel| channel.unwritten_bytes() == 0);
        self.parting.is_empty() && self.open.values().all(is_flushed)
    }

    pub fn deadline(&self) -> Option<Moment> {
        (!self.active.is_empty()).then_some(Moment::START)
    }

    fn activate(&mut self, id: u64) -> Option<&mut Slot<Channel>> {
        let open = self.open.get_mut(&id)?;
        if !mem::replace(&mut open.is_active, true) {
            self.active.push(id);
        }
        Some(&mut open.channel)
    }
}
