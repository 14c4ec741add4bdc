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
use crate::net::{Framed, Scratch, Stream};

/// A channel carries the work of many clients, so it gets more reads a turn than one of them.
const READS_A_TURN: usize = 16;
/// Well within the time after which a channel breaks. Its owner turns more often than this while a peer owes it an answer.
const MIND_WINDOWS_EVERY: Duration = Duration::from_millis(500);

pub struct Channel {
    pub peer: Incarnation,
    framed: Framed,
    address: SocketAddr,
    seals: Option<Seals>,
    /// This turn's frames in.
    arrived: Vec<Bytes>,
    /// Whether its last read brought bytes, and completed no frame.
    has_progressed: bool,
    /// This turn's frames out.
    unsealed: Vec<Frame>,
    max_frame_bytes: usize,
}

impl Channel {
    pub fn new(stream: Stream, address: SocketAddr, agreement: Agreement) -> Self {
        debug_assert!(stream.is_tuned(), "small frames would wait for acknowledgements");
        let (framed, (arrived, has_progressed, unsealed)) = (Framed::new(stream), Default::default());
        let seals = agreement.seals;
        Self {
            peer: agreement.peer,
            framed,
            address,
            seals,
            arrived,
            has_progressed,
            unsealed,
            max_frame_bytes: 0,
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.seals.is_none()
    }

    fn unwritten_bytes(&self) -> usize {
        self.unsealed.iter().map(Frame::len).sum::<usize>() + self.framed.unwritten_bytes()
    }

    fn receive(&mut self, scratch: &mut Scratch) -> io::Result<()> {
        for _ in 0..READS_A_TURN {
            let count = self.framed.fill(scratch, usize::MAX)?;
            if count == 0 {
                break;
            }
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

    fn flush(&mut self) {
        for frame in self.unsealed.drain(..) {
            self.framed.send(match &mut self.seals {
                Some(seals) => seals.sending.close(frame),
                None => frame,
            });
        }
        self.framed.flush();
    }
}

struct Open {
    channel: Channel,
    is_active: bool,
    /// The other kernel has yet to take some of what was sent, for all we know.
    is_sending: bool,
}

impl Open {
    fn mind_window(&mut self) {
        self.channel.framed.stream.mind_window();
        self.is_sending = !self.channel.framed.stream.is_acknowledged();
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
        Self {
            source,
            max_frame_bytes,
            open: FxHashMap::default(),
            last_id: 0,
            active: Vec::new(),
            minded_at: Moment::START,
        }
    }

    pub fn add(&mut self, registry: &Registry, mut channel: Channel) -> io::Result<u64> {
        self.last_id += 1;
        channel.max_frame_bytes = self.max_frame_bytes;
        channel.framed.believed_bytes = self.max_frame_bytes + TAG_BYTES;
        self.adopt(registry, self.last_id, channel).map(|()| self.last_id)
    }

    /// For a channel that another thread's set has [given up](Self::give_up), and whose number it keeps.
    pub fn adopt(&mut self, registry: &Registry, id: u64, mut channel: Channel) -> io::Result<()> {
        channel.framed.stream.register(registry, self.source.token(id))?;
        self.open.insert(id, Open { channel, is_active: false, is_sending: false });
        self.activate(id);
        Ok(())
    }

    pub fn give_up(&mut self, registry: &Registry, id: u64) -> Option<Channel> {
        let mut channel = self.open.remove(&id)?.channel;
        self.active.retain(|&it| it != id);
        // Events for a number that is not open find nothing.
        _ = channel.framed.stream.deregister(registry);
        Some(channel)
    }

    pub fn note(&mut self, id: u64, event: &Event) {
        if let Some(channel) = self.activate(id) {
            channel.framed.stream.note(event);
        }
    }

    pub fn read(&mut self, scratch: &mut Scratch, mut take: impl FnMut(u64, Arrival)) {
        for &id in &self.active {
            let Some(Open { channel, .. }) = self.open.get_mut(&id) else { continue };
            let outcome = channel.receive(scratch);
            channel.arrived.drain(..).for_each(|frame| take(id, Arrival::Frame(frame)));
            if let Err(error) = outcome {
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
            if self.open.get_mut(&id).is_some_and(|open| mem::take(&mut open.channel.has_progressed)) {
                take(id);
            }
        }
    }

    /// See [`Stream::give_up_after`].
    pub fn give_up_after(&mut self, patience: Duration) {
        self.open.values_mut().for_each(|open| _ = open.channel.framed.stream.give_up_after(patience));
    }

    /// Only queues the frame. One for a channel that has ended is dropped.
    pub fn send(&mut self, id: u64, frame: &Frame) {
        if let Some(channel) = self.activate(id) {
            channel.unsealed.push(frame.clone());
        }
    }

    pub fn flush(&mut self) {
        self.active.retain(|id| {
            let Some(open) = self.open.get_mut(id) else { return false };
            open.channel.flush();
            open.is_active = open.channel.framed.stream.is_readable();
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
        if let Some(mut open) = self.open.remove(&id) {
            open.channel.flush();
        }
    }

    pub fn unwritten_bytes(&self, id: u64) -> usize {
        self.open.get(&id).map_or(0, |open| open.channel.unwritten_bytes())
    }

    /// The same, with what waits in the kernel. `None` if nothing is on its way.
    pub fn backlog(&self, id: u64) -> Option<usize> {
        let channel = &self.open.get(&id).filter(|_| !self.is_acknowledged(id))?.channel;
        Some(channel.unwritten_bytes() + channel.framed.stream.unsent_bytes())
    }

    pub fn peer(&self, id: u64) -> Option<Incarnation> {
        Some(self.open.get(&id)?.channel.peer)
    }

    /// Whether the other kernel has acknowledged all that was sent.
    pub fn is_acknowledged(&self, id: u64) -> bool {
        let channel = self.open.get(&id).map(|open| &open.channel);
        channel.is_some_and(|it| {
            it.unsealed.is_empty() && it.unwritten_bytes() == 0 && it.framed.stream.is_acknowledged()
        })
    }

    pub fn is_flushed(&self) -> bool {
        self.open.values().all(|open| open.channel.unwritten_bytes() == 0)
    }

    pub fn deadline(&self) -> Option<Moment> {
        (!self.active.is_empty()).then_some(Moment::START)
    }

    /// For an owner that has no other reason to turn while a peer does not read.
    pub fn next_look_at_windows(&self) -> Option<Moment> {
        self.open.values().any(|open| open.is_sending).then_some(self.minded_at + MIND_WINDOWS_EVERY)
    }

    fn activate(&mut self, id: u64) -> Option<&mut Channel> {
        let open = self.open.get_mut(&id)?;
        if !mem::replace(&mut open.is_active, true) {
            self.active.push(id);
        }
        Some(&mut open.channel)
    }
}
