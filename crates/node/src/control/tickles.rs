//! Frees the clients that wait at a dead broker and have nothing to send.
//!
//! An address holder's kernel resets a dead broker's connection as soon as a packet of it arrives. But a client whose request was
//! acknowledged by TCP and never answered, as every long poll is, sends no packet. So the address holder sends it one, a tickle,
//! to which the client's kernel must reply. For that the address holder has to know who the clients were.
//!
//! Every broker with a floating address therefore leaves a list of its clients with two others, in other racks, and
//! tells them of each new client at once, since a client's first request follows right on its connection. When
//! the metadata gives the address to another run, they pass the list on to it. All of this is best effort: a tickle does
//! nothing to a connection that still works, and a client that gets none waits as long as it would have.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Incarnation, Moment, Sender, mark};
use shoal_metadata::{Broker, Image};

const MAX_CLIENTS: usize = 1 << 16;
/// A list that has not changed is sent again this often, since it may have been lost.
const REFRESH_EVERY: Duration = Duration::from_secs(20);
/// By then the clients of a broker that has sent no newer list have timed out by themselves.
const KEEP_FOR: Duration = Duration::from_secs(90);
/// A tickled client asks any broker for metadata at once. If that one has not yet applied the fence, franz-go does not ask
/// again for five seconds. So the fence gets a head start, which grows with the work of applying it.
const HEAD_START: Duration = Duration::from_millis(10);
const HEAD_START_PER_PARTITION: Duration = Duration::from_micros(2);
/// Routes take time to move, so tickles are repeated, with a pause that doubles. Linux replies to one in half a second.
const FIRST_PAUSE: Duration = Duration::from_millis(600);
const ROUNDS: u32 = 5;

#[derive(Clone, Serialize, Deserialize)]
pub struct ClientList {
    /// The floating address, with the port at which the clients were connected.
    pub server: SocketAddr,
    pub clients: Vec<SocketAddr>,
    owner: (BrokerId, Incarnation),
    /// The ordinal of the owner's registration, and how many lists that run has sent. The greater list is the newer.
    version: (u32, u64),
}

pub enum Step {
    Send(SocketAddr, ClientList),
    SendAddition(SocketAddr, ClientList),
    Tickle(ClientList),
}

struct Kept {
    list: ClientList,
    since: Moment,
    /// The last holder of the address to which it was passed on.
    passed_to: Option<(BrokerId, Incarnation)>,
    rounds: u32,
    next_round_at: Option<Moment>,
}

pub struct Tickles {
    me: (BrokerId, Incarnation),
    port: u16,
    clients: Vec<SocketAddr>,
    lists_sent: u64,
    /// Who has the list of this broker's clients as it is now, and since when.
    left_with: Option<(Vec<Sender>, Moment)>,
    kept: BTreeMap<IpAddr, Kept>,
}

impl Tickles {
    pub fn new(me: Sender, port: u16) -> Self {
        let me = (me.id, me.incarnation);
        Self { me, port, clients: Vec::new(), lists_sent: 0, left_with: None, kept: BTreeMap::new() }
    }

    pub fn handle_clients(&mut self, mut clients: Vec<SocketAddr>) {
        clients.truncate(MAX_CLIENTS);
        (self.clients, self.left_with) = (clients, None);
    }

    pub fn handle_list(&mut self, now: Moment, list: ClientList) {
        let ip = list.server.ip();
        if self.kept.get(&ip).is_none_or(|kept| kept.list.version < list.version) {
            self.kept.insert(ip, Kept { list, since: now, passed_to: None, rounds: 0, next_round_at: None });
        }
    }

    pub fn handle_addition(&mut self, now: Moment, mut list: ClientList) {
        if let Some(kept) = self.kept.get_mut(&list.server.ip()).filter(|kept| kept.list.owner == list.owner)
        {
            list.clients.truncate(MAX_CLIENTS.saturating_sub(kept.list.clients.len()));
            kept.list.clients.append(&mut list.clients);
            // It must go to the holder again, which takes only a newer list.
            (kept.list.version, kept.passed_to) = (kept.list.version.max(list.version), None);
        } else {
            self.handle_list(now, list);
        }
    }

    pub fn handle_new_clients(&mut self, image: &Image, clients: Vec<SocketAddr>) -> Vec<Step> {
        let Some((me, ip)) = self.owner_in(image) else { return Vec::new() };
        let list = self.next_list(me, ip, clients);
        keepers_for(me, image).iter().map(|keeper| Step::SendAddition(keeper.address, list.clone())).collect()
    }

    /// Sends the list of this broker's own clients to those who should have it and may not.
    pub fn leave_list(&mut self, now: Moment, image: &Image) -> Vec<Step> {
        let Some((me, ip)) = self.owner_in(image).filter(|_| !self.clients.is_empty()) else {
            return Vec::new();
        };
        let keepers = keepers_for(me, image);
        if self.left_with.as_ref().is_some_and(|(those, at)| *those == keepers && now - *at < REFRESH_EVERY) {
            return Vec::new();
        }
        let list = self.next_list(me, ip, self.clients.clone());
        let (keepers, _) = self.left_with.insert((keepers, now));
        keepers.iter().map(|keeper| Step::Send(keeper.address, list.clone())).collect()
    }

    fn owner_in<'a>(&self, image: &'a Image) -> Option<(&'a Broker, IpAddr)> {
        let me = image.broker(self.me.0).filter(|me| me.incarnation() == self.me.1)?;
        Some((me, me.registration.floating_ip?))
    }

    fn next_list(&mut self, me: &Broker, ip: IpAddr, clients: Vec<SocketAddr>) -> ClientList {
        self.lists_sent += 1;
        let (server, version) = (SocketAddr::new(ip, self.port), (me.ordinal, self.lists_sent));
        ClientList { server, clients, owner: self.me, version }
    }

    /// Acts on the lists whose address has left its owner. `is_held` says whether an address is on this machine now.
    pub fn poll(&mut self, now: Moment, image: &Image, is_held: impl Fn(IpAddr) -> bool) -> Vec<Step> {
        self.kept.retain(|_, kept| now - kept.since < KEEP_FOR);
        let mut steps = Vec::new();
        for (&ip, kept) in &mut self.kept {
            let holder =
                image.floating_ip(ip).and_then(|it| it.holder).filter(|&holder| holder != kept.list.owner);
            if holder == Some(self.me) && is_held(ip) {
                steps.extend(kept.next_round(now, image));
                continue;
            }
            (kept.rounds, kept.next_round_at) = (0, None);
            if std::mem::replace(&mut kept.passed_to, holder) != holder
                && let Some(address_holder) =
                    holder.filter(|&holder| holder != self.me).and_then(|(id, _)| image.broker(id))
            {
                steps.push(Step::Send(address_holder.registration.peer_address, kept.list.clone()));
            }
        }
        steps
    }

    /// Lists expire, and are sent again, at the health checks, which come twice a second.
    pub fn deadline(&self) -> Option<Moment> {
        self.kept.values().filter_map(|kept| kept.next_round_at).min()
    }
}

impl Kept {
    fn next_round(&mut self, now: Moment, image: &Image) -> Option<Step> {
        let first = || now + HEAD_START + HEAD_START_PER_PARTITION * image.partition_count() as u32;
        if self.rounds == ROUNDS || now < *self.next_round_at.get_or_insert_with(first) {
            return None;
        }
        mark!("node: an heir tickles a dead broker's clients");
        let pause = FIRST_PAUSE * (1 << self.rounds);
        self.rounds += 1;
        self.next_round_at = (self.rounds < ROUNDS).then_some(now + pause);
        // A burst loses its end if a queue or the kernel's table of neighbours fills, so each round begins elsewhere.
        let share = self.list.clients.len() / ROUNDS as usize;
        self.list.clients.rotate_left(share);
        Some(Step::Tickle(self.list.clone()))
    }
}

/// The next two live brokers by id, each from a rack that is new if there is one.
fn keepers_for(me: &Broker, image: &Image) -> Vec<Sender> {
    let mut others = Vec::from_iter(image.brokers().filter(|it| it.is_live() && it.id() != me.id()));
    others.sort_by_key(|it| (it.id() < me.id(), it.id()));
    let mut chosen = vec![me];
    while chosen.len() < 3 && !others.is_empty() {
        let in_new_rack = others.iter().position(|it| chosen.iter().all(|taken| taken.rack() != it.rack()));
        let in_other_rack = || others.iter().position(|it| it.rack() != me.rack());
        let next = in_new_rack.or_else(in_other_rack).unwrap_or(0);
        chosen.push(others.remove(next));
    }
    chosen[1..].iter().map(|keeper| keeper.registration.sender()).collect()
}
