//! TCP, for replication links and for clients: ordered and reliable, until it stalls or breaks.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hasher;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::BrokerId;
use shoal_node::{DataInput, LinkId, Tenant};

use super::network::Traffic;
use super::ports::Owner;
use super::{Event, World};
use crate::{ms, secs};

const FIRST_RETRANSMISSION: Duration = ms(200);
const LAST_RETRANSMISSION: Duration = secs(3);
/// How often a broker reads a part of a frame that comes through a capped link.
const TRICKLE: Duration = ms(100);

pub type StreamId = u64;

/// One end of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Socket {
    pub stream: StreamId,
    pub dialled: bool,
}

impl Socket {
    pub fn other(self) -> Self {
        Self { dialled: !self.dialled, ..self }
    }

    /// Unlike that of any other socket.
    pub fn number(self) -> u64 {
        2 * self.stream + u64::from(self.dialled)
    }

    pub fn numbered(number: u64) -> Self {
        Self { stream: number / 2, dialled: number % 2 == 1 }
    }
}

pub enum Segment {
    Open,
    Accepted,
    Data(Bytes),
    /// A broker waits for a client's kernel to acknowledge all that came before this, and its new bytes if it has any.
    Probe {
        has_new_bytes: bool,
    },
    Acknowledgement,
    Close,
}

impl Segment {
    fn len(&self) -> usize {
        if let Self::Data(bytes) = self { bytes.len() } else { 0 }
    }
}

pub struct End {
    /// `None` at a client, which no cut keeps from any broker.
    pub host: Option<BrokerId>,
    pub owner: Owner,
    /// The tenant that will be found to have called, if that is one which floods.
    pub flooder: Option<Tenant>,
    /// Between brokers, it carries old data and is no link.
    pub is_bulk: bool,
    /// On their way here, each with the earliest time that it can arrive.
    coming: VecDeque<(Duration, Segment)>,
    retransmit_after: Duration,
    /// The frames of one turn leave in one write.
    written_at: Duration,
}

#[derive(Default)]
pub struct Streams {
    open: BTreeMap<StreamId, [End; 2]>,
    opened: StreamId,
}

impl Streams {
    pub fn end(&mut self, socket: Socket) -> Option<&mut End> {
        self.open.get_mut(&socket.stream).map(|ends| &mut ends[usize::from(socket.dialled)])
    }

    /// Those that the broker's process has open.
    pub fn sockets_of(&self, broker: BrokerId) -> impl Iterator<Item = (Socket, &Owner)> {
        let ends = self.open.iter().flat_map(|(&stream, [accepted, dialled])| {
            [(Socket { stream, dialled: false }, accepted), (Socket { stream, dialled: true }, dialled)]
        });
        ends.filter(move |(_, end)| end.host == Some(broker) && end.owner.is_open())
            .map(|(socket, end)| (socket, &end.owner))
    }
}

impl World {
    pub(super) fn open_stream(&mut self, from: Option<BrokerId>, to: BrokerId, owner: Owner) -> Socket {
        let end = |host, owner| End {
            host,
            owner,
            flooder: None,
            is_bulk: false,
            coming: VecDeque::new(),
            retransmit_after: FIRST_RETRANSMISSION,
            written_at: Duration::ZERO,
        };
        self.streams.opened += 1;
        let socket = Socket { stream: self.streams.opened, dialled: true };
        self.streams.open.insert(socket.stream, [end(Some(to), Owner::NotYet), end(from, owner)]);
        self.send_segment(socket, Segment::Open);
        socket
    }

    pub fn write(&mut self, socket: Socket, bytes: Bytes) {
        self.fingerprint.write(&bytes);
        if let Some(end) = self.streams.end(socket).filter(|end| end.owner.is_open()) {
            if std::mem::replace(&mut end.written_at, self.now) != self.now
                && matches!(end.owner, Owner::Link)
            {
                self.tally.add("network: writes to links", 1);
            }
            self.send_segment(socket, Segment::Data(bytes));
        }
    }

    /// What TCP has yet to send. `None` if all has arrived.
    pub(super) fn backlog(&mut self, host: BrokerId, socket: Socket) -> Option<usize> {
        self.streams.end(socket.other())?.coming.front()?;
        Some(self.machine(host).uplink.backlog(self.now, socket))
    }

    /// What was written before still arrives.
    pub fn close(&mut self, socket: Socket) {
        if self.streams.end(socket).is_some_and(|end| end.owner.is_open()) {
            self.send_segment(socket, Segment::Close);
            self.abandon(socket);
        }
    }

    /// Forgets the socket without a word. The other end finds out when it next sends.
    pub(super) fn abandon(&mut self, socket: Socket) {
        let Some(ends) = self.streams.open.get_mut(&socket.stream) else { return };
        ends[usize::from(socket.dialled)].owner = Owner::Gone;
        if ends.iter().all(|end| matches!(end.owner, Owner::Gone)) {
            self.streams.open.remove(&socket.stream);
        }
    }

    /// Loses the last of what was written here, as when a process or a machine dies before sending it.
    pub(super) fn lose_unsent(&mut self, socket: Socket) {
        if let Some(far) = self.streams.end(socket.other()) {
            far.coming.truncate(self.dice.between(0, far.coming.len() as u64) as usize);
        }
    }

    /// Closes the socket, and loses all that is still on its way from there.
    pub fn abort(&mut self, socket: Socket) {
        if let Some(far) = self.streams.end(socket.other()) {
            far.coming.clear();
        }
        self.close(socket);
    }

    /// Breaks the stream under both its ends.
    pub fn reset(&mut self, socket: Socket) {
        for from in [socket, socket.other()] {
            self.lose_unsent(from);
            self.send_segment(from, Segment::Close);
        }
    }

    pub(super) fn hang_up_on_clients(&mut self, broker: BrokerId) {
        let served = self.streams.sockets_of(broker).filter(|(_, owner)| matches!(owner, Owner::Server));
        for socket in Vec::from_iter(served.map(|(socket, _)| socket)) {
            self.send_segment(socket, Segment::Close);
        }
    }

    pub(super) fn send_segment(&mut self, from: Socket, segment: Segment) {
        let bytes = segment.len();
        let host = self.streams.end(from).and_then(|end| end.host);
        let uplink = host.map(|host| &mut self.machines[host.0 as usize].uplink);
        let (delay, loss) =
            uplink.map(|it| (it.pass_bytes(self.now, from, bytes), it.fault.loss)).unwrap_or_default();
        let lost = self.dice.chance(self.network.weather.loss + loss);
        let arrival = self.now + delay + self.travel_time() + FIRST_RETRANSMISSION * u32::from(lost);
        let Some(far) = self.streams.end(from.other()) else { return };
        let distance = host.filter(|_| far.host.is_some()).map(|it| self.network.distances[it.0 as usize]);
        let arrival = arrival + distance.unwrap_or_default();
        far.coming.push_back((arrival, segment));
        if far.coming.len() == 1 {
            self.await_segment(from.other(), host, arrival);
        }
    }

    fn await_segment(&mut self, socket: Socket, from: Option<BrokerId>, arrival: Duration) {
        let next = if self.is_capped(from) { arrival.min(self.now + TRICKLE) } else { arrival };
        self.agenda.add(next, Event::Segment(socket));
    }

    fn is_capped(&self, host: Option<BrokerId>) -> bool {
        host.is_some_and(|host| self.machine(host).uplink.fault.bytes_per_second.is_some())
    }

    pub(super) fn deliver_segments(&mut self, socket: Socket) {
        let from = self.streams.end(socket.other()).and_then(|far| far.host);
        while let Some(end) = self.streams.end(socket)
            && let Some(&(arrival, ref segment)) = end.coming.front()
        {
            let traffic = Traffic::Tcp { bytes: segment.len() };
            let is_cut = from.zip(end.host).is_some_and(|(from, to)| !self.network.passes(from, to, traffic));
            if arrival > self.now {
                let reader = end.host.filter(|_| matches!(end.owner, Owner::Link) && !is_cut);
                if let Some(reader) = reader.filter(|_| self.is_capped(from)) {
                    self.tell_data(reader, DataInput::LinkProgress(LinkId(socket.number())));
                }
                return self.await_segment(socket, from, arrival);
            }
            if is_cut || end.host.is_some_and(|to| !self.machines[to.0 as usize].powered) {
                let wait = end.retransmit_after;
                if let Some((from, to)) = from.zip(end.host).filter(|_| is_cut) {
                    self.network.note_hanging(self.now, from, to);
                }
                // The sender's kernel gives up on bytes that are never acknowledged, and here its reset gets through.
                let passes_a_reset = |(from, to)| self.network.passes(from, to, Traffic::Tcp { bytes: 0 });
                if is_cut && wait == LAST_RETRANSMISSION && from.zip(end.host).is_some_and(passes_a_reset) {
                    end.coming.clear();
                    return self.reset(socket);
                }
                end.retransmit_after = LAST_RETRANSMISSION.min(2 * wait);
                return self.after(wait, Event::Segment(socket));
            }
            end.retransmit_after = FIRST_RETRANSMISSION;
            let Some((_, segment)) = end.coming.pop_front() else { return };
            self.receive_segment(socket, from, segment);
        }
    }
}
