//! Connections between brokers once both have proved themselves: sealed frames or TLS, both ways.
//! They are always read, since a peer bounds what it sends.

use std::io::{self, ErrorKind};
use std::mem;
use std::net::SocketAddr;

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment};

use super::Agreement;
use super::handshake::Seals;
use super::secret::TAG_BYTES;
use crate::crew;
use crate::events::Source;
use crate::net::{Framed, Scratch, Stream};

/// A channel carries the work of many clients, so it gets more reads a turn than one of them.
const READS_A_TURN: usize = 16;

pub struct Channel {
    framed: Framed,
    address: SocketAddr,
    seals: Option<Seals>,
    /// This turn's frames in, and how reading them ended.
    arrived: Vec<Bytes>,
    outcome: Option<io::Result<()>>,
    /// This turn's frames out.
    unsealed: Vec<Frame>,
    /// It is in `Channels::active`.
    listed: bool,
}

impl Channel {
    pub fn new(stream: Stream, address: SocketAddr, agreement: Agreement) -> Self {
        let (framed, (arrived, outcome, unsealed)) = (Framed::new(stream), Default::default());
        Self { framed, address, seals: agreement.seals, arrived, outcome, unsealed, listed: false }
    }

    pub fn is_encrypted(&self) -> bool {
        self.seals.is_none()
    }

    /// Once a turn, whoever calls first.
    fn read(&mut self, scratch: &mut Scratch, max_bytes: usize) {
        if self.outcome.is_none() {
            self.outcome = Some(self.receive(scratch, max_bytes));
        }
    }

    fn flush(&mut self) {
        for frame in self.unsealed.drain(..) {
            self.framed.send(match &mut self.seals {
                Some(seals) => seals.sending.close(&frame).into(),
                None => frame,
            });
        }
        self.framed.flush();
    }

    fn unwritten_bytes(&self) -> usize {
        self.unsealed.iter().map(Frame::len).sum::<usize>() + self.framed.unwritten_bytes()
    }

    fn receive(&mut self, scratch: &mut Scratch, max_bytes: usize) -> io::Result<()> {
        for _ in 0..READS_A_TURN {
            if self.framed.fill(scratch)? == 0 {
                break;
            }
            while let Some(frame) = self.framed.next_frame(max_bytes + TAG_BYTES)? {
                let forged = || io::Error::new(ErrorKind::InvalidData, "a frame was altered on its way");
                self.arrived.push(match &mut self.seals {
                    Some(seals) => seals.receiving.open(frame).ok_or_else(forged)?,
                    None => frame,
                });
            }
        }
        Ok(())
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Arrival {
    Frame(Bytes),
    /// The channel has ended, and is forgotten.
    End,
}

pub struct Channels {
    max_frame_bytes: usize,
    open: FxHashMap<u64, Box<Channel>>,
    last_id: u64,
    /// Those that may have something to read or write. The rest cost nothing.
    active: Vec<u64>,
}

impl Channels {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { max_frame_bytes, open: FxHashMap::default(), last_id: 0, active: Vec::new() }
    }

    pub fn add(&mut self, registry: &Registry, mut channel: Channel) -> io::Result<u64> {
        self.last_id += 1;
        channel.framed.stream.register(registry, Source::Channel.token(self.last_id))?;
        self.open.insert(self.last_id, Box::new(channel));
        Ok(self.last_id)
    }

    pub fn note(&mut self, id: u64, event: &Event) {
        if let Some(channel) = self.activate(id) {
            channel.framed.stream.note(event);
        }
    }

    pub fn active(&self) -> usize {
        self.active.len()
    }

    /// A job for the crew, after which `read` has little left to do.
    pub fn read_ahead(&mut self) {
        crew::share(&mut self.open, &self.active, |channel, scratch| {
            channel.read(scratch, self.max_frame_bytes)
        });
    }

    /// The same for `flush`.
    pub fn flush_ahead(&mut self) {
        crew::share(&mut self.open, &self.active, |channel, _| channel.flush());
    }

    pub fn read(&mut self, scratch: &mut Scratch, mut take: impl FnMut(u64, Arrival)) {
        for &id in &self.active {
            let Some(channel) = self.open.get_mut(&id) else { continue };
            channel.read(scratch, self.max_frame_bytes);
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

    /// Only queues the frame. One for a channel that has ended is dropped.
    pub fn send(&mut self, id: u64, frame: &Frame) {
        if let Some(channel) = self.activate(id) {
            channel.unsealed.push(frame.clone());
        }
    }

    pub fn flush(&mut self) {
        self.active.retain(|id| {
            let Some(channel) = self.open.get_mut(id) else { return false };
            channel.flush();
            channel.listed = channel.framed.stream.is_readable();
            channel.listed
        });
    }

    pub fn close(&mut self, id: u64) {
        if let Some(mut channel) = self.open.remove(&id) {
            channel.flush();
        }
    }

    pub fn unwritten_bytes(&self, id: u64) -> usize {
        self.open.get(&id).map_or(0, |channel| channel.unwritten_bytes())
    }

    pub fn is_flushed(&self) -> bool {
        self.open.values().all(|channel| channel.unwritten_bytes() == 0)
    }

    pub fn deadline(&self) -> Option<Moment> {
        (!self.active.is_empty()).then_some(Moment::START)
    }

    fn activate(&mut self, id: u64) -> Option<&mut Channel> {
        let channel = self.open.get_mut(&id)?;
        if !mem::replace(&mut channel.listed, true) {
            self.active.push(id);
        }
        Some(channel)
    }
}
