//! The leader's side. It does for a tunnel what the scheduler and a socket do for a connection.
//!
//! A write that it cannot take ends the tunnel, before that write or any later one has begun. So the gateway may send all of them
//! again, to whoever leads by then, and none is stored twice or overtaken.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{
    BrokerId, FromTunnel, Moment, Now, Recent, Threshold, ToTunnel, TunnelClient, TunnelMessage,
    TunnelRequest, earliest, mark, threshold,
};
use shoal_metadata::BrokerState;
use shoal_partitions::{Balance, ConnectionId, Message, ReplicaHandle};

use super::FarEnd;
use super::admission::Admission;
use super::lateness::Lateness;
use crate::client_presence::Point;
use crate::connections::ANONYMOUS;
use crate::{Api, Origin, Output, Request};

const BETWEEN_SWEEPS: Duration = Duration::from_secs(30);
const MOST_TUNNELS: usize = 1 << 16;
/// Of the requests in all tunnels that have no answer. Beyond this the gateways keep their writes.
const MOST_BYTES: Threshold<usize> = threshold!("api: bytes of requests in a leader's tunnels", 64 << 20, 1);

pub(super) struct Tunnels {
    all: BTreeMap<ConnectionId, Tunnel>,
    named: BTreeMap<(BrokerId, u64), ConnectionId>,
    /// By its gateway's clock and then by ours, when each client connected. All its tunnels must agree on that, however long their openings took.
    /// With ours goes the patience that the gateway had for that opening.
    openings: Recent<(BrokerId, SocketAddr, i64), (i64, i64), MOST_TUNNELS>,
    next_id: ConnectionId,
    next_pass: u64,
    /// Of [`MOST_BYTES`].
    bytes: usize,
    /// What would have gone to their sockets.
    pub outputs: VecDeque<Output>,
    /// Those whose next request is held back, each with the time at which to ask again.
    delayed: BTreeSet<(Moment, ConnectionId)>,
    sweep_at: Option<Moment>,
    admission: Admission,
}

struct Tunnel {
    end: FarEnd,
    pass: u64,
    client_id: Vec<u8>,
    heard: Moment,
    /// Messages may overtake each other.
    waiting: BTreeMap<u64, TunnelRequest>,
    /// The next to begin, with its bytes, if it is held back.
    delayed: Option<(Request, usize)>,
    /// That one is in a queue of [`Admission`].
    is_held: bool,
    lateness: Lateness,
    begun: u64,
    /// The bytes of each request that has begun and has no answer, and whether it pipelines.
    running: VecDeque<(usize, bool)>,
    bytes: usize,
    hurried: Option<u64>,
    has_transactions: bool,
    /// It begins nothing more, and closes once all that it has begun is answered.
    is_ending: bool,
}

/// The gateway has closed a tunnel by half of this, so its word was lost, or it has died. To a leader the next tunnel is a new connection,
/// which fails the transaction after an abort. So one that has had transactions outlasts the longest.
pub(super) fn idle_timeout(has_transactions: bool) -> Duration {
    Duration::from_mins(if has_transactions { 32 } else { 4 })
}

pub(super) fn is_transactional(request: &TunnelRequest) -> bool {
    matches!(request, TunnelRequest::Write(it) if it.transactional_id.is_some())
}

fn bytes_of(request: &TunnelRequest) -> usize {
    match request {
        TunnelRequest::Write(write) => write.batches.iter().map(|it| it.bytes.len()).sum(),
        TunnelRequest::Frame(_) => 0,
    }
}

impl Tunnels {
    pub fn new(seed: u64) -> Self {
        let (all, named, bytes, outputs, delayed, sweep_at, admission) = Default::default();
        Self {
            all,
            named,
            openings: Recent::default(),
            next_id: ConnectionId::FIRST_TUNNEL,
            next_pass: seed >> 1,
            bytes,
            outputs,
            delayed,
            sweep_at,
            admission,
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.delayed.first().map(|it| it.0), self.sweep_at, self.admission.deadline()])
    }
}

impl Api {
    /// To be called in each turn. `read` replaces the followers' balances.
    pub fn update_balances(&mut self, read: impl FnOnce(&mut Vec<(BrokerId, Balance)>)) {
        let Tunnels { all, admission, .. } = &mut self.gateway.tunnels;
        if !all.is_empty() || admission.deadline().is_some() {
            read(&mut admission.balances);
        }
    }

    fn tell_gateway(&mut self, end: FarEnd, said: FromTunnel) {
        self.gateway.post.push_back((end, TunnelMessage::ToGateway(said)));
    }

    pub(super) fn hear_from_gateway(
        &mut self,
        now: Now,
        from: FarEnd,
        said: ToTunnel,
        replicas: &mut ReplicaHandle,
    ) {
        // A gateway that has stood still may have requests that their clients gave up long ago.
        let is_fenced = replicas
            .image()
            .broker(from.broker)
            .is_some_and(|it| it.health.broker_state == BrokerState::Fenced);
        if is_fenced && matches!(said, ToTunnel::Ask { .. }) {
            return self.tell_gateway(from, FromTunnel::HungUp);
        }
        let tunnels = &mut self.gateway.tunnels;
        let found = tunnels.named.get(&(from.broker, from.tunnel)).map(|id| (*id, tunnels.all.get_mut(id)));
        let Some((id, Some(tunnel))) = found else {
            return match said {
                ToTunnel::Open { client, at, patience_us } => {
                    self.open_tunnel(now, from, client, at, patience_us)
                }
                ToTunnel::Ask { .. } => self.tell_gateway(from, FromTunnel::Closed { begun: None }),
                ToTunnel::Hurry(_) | ToTunnel::Present | ToTunnel::Close | ToTunnel::Wanted { .. } => {}
            };
        };
        tunnel.heard = now.at;
        match said {
            ToTunnel::Ask { pass, number, request, at } if pass == tunnel.pass && number >= tunnel.begun => {
                let bytes = bytes_of(&request);
                tunnel.has_transactions |= is_transactional(&request);
                tunnel.is_ending |= bytes > 0 && tunnels.bytes >= MOST_BYTES.get();
                if !tunnel.is_ending && tunnel.waiting.insert(number, request).is_none() {
                    (tunnel.bytes, tunnels.bytes) = (tunnel.bytes + bytes, tunnels.bytes + bytes);
                    if bytes > 0 && tunnel.lateness.handle_write(now.at, number, at) {
                        self.tell_gateway(from, FromTunnel::Late(number));
                    }
                }
            }
            ToTunnel::Wanted { number, at } => tunnel.lateness.handle_wanted(now.at, number, at),
            ToTunnel::Open { .. } | ToTunnel::Ask { .. } => {}
            ToTunnel::Hurry(number) => tunnel.hurried = tunnel.hurried.max(Some(number)),
            ToTunnel::Present => self.connections.handle_acknowledged(id),
            ToTunnel::Close => return self.close_tunnel(now, id, replicas),
        }
        self.run_tunnel(now, id, replicas);
    }

    fn open_tunnel(&mut self, now: Now, end: FarEnd, client: TunnelClient, sent_at: i64, patience_us: i64) {
        let tunnels = &mut self.gateway.tunnels;
        if !self.registered || tunnels.all.len() >= MOST_TUNNELS {
            return;
        }
        let (id, pass) = (tunnels.next_id, tunnels.next_pass);
        (tunnels.next_id.0, tunnels.next_pass) = (id.0 + 1, pass + 1);
        let key = (end.broker, client.address, client.opened);
        let latest = now.at.micros() - (sent_at - client.opened);
        // The gateway uses no tunnel whose opening took longer.
        let is_sound = |&(known, patience_us): &(i64, i64)| known < latest + patience_us;
        let known = tunnels.openings.get(&key).copied().filter(is_sound);
        let opening @ (connected, _) = known.unwrap_or((latest, patience_us));
        tunnels.openings.insert(key, opening);
        tunnels.sweep_at.get_or_insert(now.at + BETWEEN_SWEEPS);
        tunnels.named.insert((end.broker, end.tunnel), id);
        let (waiting, delayed, begun, running, bytes, hurried, is_ending) = Default::default();
        let (client_id, heard) = (client.client_id, now.at);
        let tunnel = Tunnel {
            end,
            pass,
            client_id,
            heard,
            waiting,
            delayed,
            is_held: false,
            lateness: Lateness::new(now.at, sent_at),
            begun,
            running,
            bytes,
            hurried,
            has_transactions: false,
            is_ending,
        };
        tunnels.all.insert(id, tunnel);

        // This broker's own policy holds, even if the gateway asks nobody for a name.
        let rights = self.logins.rights_of(client.user.as_deref().unwrap_or(ANONYMOUS), client.address.ip());
        let opened = Point { index: client.index_at_opening.min(self.index), ..self.point(now.at) };
        let origin = Origin { certificate: client.user, ..Origin::from(client.address) };
        self.connections.open(id, origin, Some(rights), opened);
        self.connections.note_tunnel(id, client.has_asked_for_versions, connected);
        self.tell_gateway(end, FromTunnel::Opened { pass });
    }

    fn close_tunnel(&mut self, now: Now, id: ConnectionId, replicas: &mut ReplicaHandle) {
        let tunnels = &mut self.gateway.tunnels;
        let Some(Tunnel { end, begun, bytes, .. }) = tunnels.all.remove(&id) else { return };
        tunnels.named.remove(&(end.broker, end.tunnel));
        tunnels.bytes -= bytes;
        self.tell_gateway(end, FromTunnel::Closed { begun: Some(begun) });
        self.handle_gone(now, id, replicas);
    }

    /// Begins the requests whose turn has come.
    fn run_tunnel(&mut self, now: Now, id: ConnectionId, replicas: &mut ReplicaHandle) {
        self.run_tunnel_after(false, now, id, replicas);
    }

    /// `has_waited` says that [`Admission`] has called its next write.
    fn run_tunnel_after(
        &mut self,
        mut has_waited: bool,
        now: Now,
        id: ConnectionId,
        replicas: &mut ReplicaHandle,
    ) {
        while let Some((mut request, bytes)) = self.next_in_tunnel(now, id, replicas) {
            let delay = self.delay(now.at, id, &request, replicas);
            let tunnels = &mut self.gateway.tunnels;
            let tunnel = tunnels.all.get_mut(&id).expect("it has a request");
            if !delay.is_zero() {
                tunnel.delayed = Some((request, bytes));
                tunnels.delayed.insert((now.at + delay, id));
                return;
            }
            let mut needs = Vec::new();
            request.followers(replicas.image(), self.me, &mut needs);
            if tunnels.admission.holds(id, &needs, tunnel.running.is_empty(), std::mem::take(&mut has_waited))
            {
                (tunnel.delayed, tunnel.is_held) = (Some((request, bytes)), true);
                break;
            }
            tunnel.begun += 1;
            tunnel.running.push_back((bytes, request.pipelines()));
            self.handle_request(now, id, request, replicas);
        }
        let Some(tunnel) = self.gateway.tunnels.all.get_mut(&id) else { return };
        if tunnel.is_ending && tunnel.running.is_empty() {
            mark!("api: a leader hands a tunnel's requests back");
            self.close_tunnel(now, id, replicas);
        } else if tunnel.hurried.is_some_and(|it| it + 1 >= tunnel.begun) {
            self.fetches.hurry(now.at, id);
        }
    }

    fn next_in_tunnel(
        &mut self,
        now: Now,
        id: ConnectionId,
        replicas: &mut ReplicaHandle,
    ) -> Option<(Request, usize)> {
        let tunnel = self.gateway.tunnels.all.get_mut(&id).filter(|it| !it.is_ending && !it.is_held)?;
        if let Some((mut request, bytes)) = tunnel.delayed.take() {
            // What it was to append to may have moved meanwhile.
            tunnel.is_ending = !request.is_led_by(replicas);
            return Some((request, bytes)).filter(|_| !tunnel.is_ending);
        }
        if tunnel.lateness.holds(tunnel.begun) {
            return None;
        }
        let pipelines = matches!(tunnel.waiting.get(&tunnel.begun)?, TunnelRequest::Write(_));
        if tunnel.running.back().is_some_and(|last| !(pipelines && last.1)) {
            return None;
        }
        let next = tunnel.waiting.remove(&tunnel.begun)?;
        let bytes = bytes_of(&next);
        let request = match next {
            TunnelRequest::Write(write) if write.batches.iter().all(|it| replicas.leading(it.id).is_ok()) => {
                for &(partition, batch) in &write.failed {
                    replicas.send(now, Message::Failed { connection: id, id: partition, batch });
                }
                Request::of_tunnel(write, &tunnel.client_id, replicas.image())
            }
            TunnelRequest::Write(_) => None,
            TunnelRequest::Frame(frame) => Request::parse(frame).ok(),
        };
        tunnel.is_ending = request.is_none();
        Some((request?, bytes))
    }

    fn answer_in_tunnel(&mut self, now: Now, id: ConnectionId, frame: Bytes, replicas: &mut ReplicaHandle) {
        let tunnels = &mut self.gateway.tunnels;
        let Some(tunnel) = tunnels.all.get_mut(&id) else { return };
        let (end, number) = (tunnel.end, tunnel.begun - tunnel.running.len() as u64);
        let (bytes, _) = tunnel.running.pop_front().expect("each request has one reply");
        (tunnel.bytes, tunnels.bytes) = (tunnel.bytes - bytes, tunnels.bytes - bytes);
        self.tell_gateway(end, FromTunnel::Answer { number, frame });
        self.run_tunnel(now, id, replicas);
    }

    pub(super) fn poll_tunnels(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        while let Some(&(_, id)) = self.gateway.tunnels.delayed.first().filter(|it| it.0 <= now.at) {
            self.gateway.tunnels.delayed.pop_first();
            self.run_tunnel(now, id, replicas);
        }
        while let Some(id) = self.gateway.tunnels.admission.next(now.at) {
            if let Some(tunnel) = self.gateway.tunnels.all.get_mut(&id) {
                tunnel.is_held = false;
                self.gateway.post.push_back((tunnel.end, TunnelMessage::ToGateway(FromTunnel::Held)));
                self.run_tunnel_after(true, now, id, replicas);
            }
        }
        for id in self.gateway.tunnels.admission.due_for_notice(now.at) {
            let end = self.gateway.tunnels.all.get(&id).map(|it| it.end);
            end.into_iter().for_each(|end| self.tell_gateway(end, FromTunnel::Held));
        }
        let tunnels = &mut self.gateway.tunnels;
        if !tunnels.all.is_empty() {
            tunnels.outputs.extend(self.connections.drain_those_of_tunnels());
        }
        while let Some(output) = self.gateway.tunnels.outputs.pop_front() {
            match output {
                Output::Reply(id, frame) => self.answer_in_tunnel(now, id, frame.to_bytes(), replicas),
                Output::Close(id) if let Some(tunnel) = self.gateway.tunnels.all.get(&id) => {
                    self.tell_gateway(tunnel.end, FromTunnel::HungUp);
                    self.close_tunnel(now, id, replicas)
                }
                Output::Probe(id, _) if let Some(tunnel) = self.gateway.tunnels.all.get(&id) => {
                    self.tell_gateway(tunnel.end, FromTunnel::Probe)
                }
                _ => {}
            }
        }
        let tunnels = &mut self.gateway.tunnels;
        if tunnels.sweep_at.take_if(|at| *at <= now.at).is_some() {
            // One that still waits for a message has lost it.
            let timeout = |it: &Tunnel| {
                if it.waiting.is_empty() { idle_timeout(it.has_transactions) } else { BETWEEN_SWEEPS }
            };
            let idle = tunnels.all.iter().filter(|(_, it)| it.heard + timeout(it) <= now.at);
            let idle = Vec::from_iter(idle.map(|(&id, _)| id));
            tunnels.sweep_at = (idle.len() < tunnels.all.len()).then_some(now.at + BETWEEN_SWEEPS);
            idle.into_iter().for_each(|id| self.close_tunnel(now, id, replicas));
        }
    }
}
