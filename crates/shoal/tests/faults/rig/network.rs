//! The router between the hosts. Each host's only link is a TUN device, so every packet passes through here,
//! to be forwarded, held up, or dropped without a word. Hosts go by the last byte of their address.
//!
//! For floating addresses it can also follow the routes that hooks set, or be a switch between TAP devices.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::cluster::note;
use super::{Broker, Floating, floating, system};

/// The test's own namespace, and so the load's. No cut or weather comes between it and a broker.
const CLIENTS: Broker = 200;
/// How soon an idle thread notices that it is no longer wanted.
const LOOK_UP: Duration = Duration::from_millis(100);

/// What happens to each packet between two brokers. Jitter lets packets overtake each other.
#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub delay: Duration,
    pub jitter: Duration,
    pub loss: f64,
}

pub struct Network(Arc<Router>);

struct Router {
    state: Mutex<State>,
    /// Hosts then find each other by ARP and neighbour discovery, and go by the last byte of their MAC address.
    is_switch: bool,
    /// The folder in which hooks keep the routes of floating addresses.
    routes: PathBuf,
}

struct State {
    links: BTreeMap<Broker, Arc<File>>,
    /// Senders, with receivers that they cannot reach.
    cuts: BTreeSet<(Broker, Broker)>,
    weather: Weather,
    random: SmallRng,
}

pub fn address_of(host: Broker) -> String {
    format!("10.99.0.{}", host + 1)
}

impl Network {
    pub fn new(floating: Option<Floating>) -> Self {
        let (links, cuts, weather) = Default::default();
        let state = Mutex::new(State { links, cuts, weather, random: SmallRng::seed_from_u64(0) });
        let is_switch = floating.is_some_and(|floating| floating != Floating::Routed);
        let network = Self(Arc::new(Router { state, is_switch, routes: floating::hooks_folder() }));
        network.attach(CLIENTS, new_link(CLIENTS, is_switch));
        network
    }

    /// A host that has just booted, and knows of no connection. Returns its namespace.
    pub fn plug_in(&self, host: Broker) -> File {
        let (namespace, link) = system::in_new_network(|| new_link(host, self.0.is_switch));
        self.attach(host, link);
        namespace
    }

    /// Deletes the host's interface and makes it again, as a change of a bond or a VLAN does.
    pub(super) fn replug(&self, host: Broker, namespace: &File) {
        let link = system::in_network(namespace, || {
            system::run("ip link delete", ["tun0"]);
            new_link(host, self.0.is_switch)
        });
        self.attach(host, link);
    }

    pub fn unplug(&self, hosts: &[Broker]) {
        self.0.state().links.retain(|host, _| !hosts.contains(host));
    }

    pub fn cut_one_way(&self, senders: &[Broker], receivers: &[Broker]) {
        let pairs = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
        self.0.state().cuts.extend(pairs);
    }

    pub fn set_weather(&self, weather: Weather) {
        self.0.state().weather = weather;
    }

    pub fn mend(&self) {
        self.0.state().cuts.clear();
        self.set_weather(Weather::default());
    }

    fn attach(&self, host: Broker, link: File) {
        let (router, link) = (self.0.clone(), Arc::new(link));
        router.state().links.insert(host, link.clone());
        thread::spawn(move || router.listen_to(host, &link));
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.0.state().links.clear();
    }
}

impl Router {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    /// Each host's packets have a thread of their own, since a delivery does the work of the receiver's kernel.
    fn listen_to(&self, from: Broker, link: &Arc<File>) {
        system::run_ahead_of_others();
        let (mut buffer, mut latest) = ([0; 2048], Duration::from_millis(50));
        let mut held = BTreeMap::<Instant, Vec<(Broker, Vec<u8>)>>::new();
        let mut plugged_in = true;
        while plugged_in || !held.is_empty() {
            let wait = held.keys().next().map_or(LOOK_UP, |&at| at - Instant::now());
            let readable = system::is_readable_within(link, wait.as_micros().div_ceil(1000) as i32);
            let length = if readable { link.as_ref().read(&mut buffer).unwrap_or(0) } else { 0 };
            plugged_in = self.state().links.get(&from).is_some_and(|current| Arc::ptr_eq(current, link));
            let packet = &buffer[..length];
            for to in self.receivers_of(packet).into_iter().filter(|&to| plugged_in && to != from) {
                let travel_time = self.state().travel_time(from, to);
                match travel_time {
                    None => {}
                    Some(Duration::ZERO) => self.deliver(to, packet),
                    Some(time) => held.entry(Instant::now() + time).or_default().push((to, packet.to_vec())),
                }
            }
            while let Some(due) = held.first_entry().filter(|first| *first.key() <= Instant::now()) {
                // The weather is then worse than the test asked for, which whoever reads its failure must know.
                if due.key().elapsed() > 2 * latest {
                    latest = due.key().elapsed();
                    note(format_args!("the router is {latest:?} late with the packets of {from}"));
                }
                due.remove().iter().for_each(|(to, packet)| self.deliver(*to, packet));
            }
        }
    }

    fn receivers_of(&self, packet: &[u8]) -> Vec<Broker> {
        let last_byte = match packet {
            [first, ..] if self.is_switch && first & 1 == 1 => {
                return self.state().links.keys().copied().collect();
            }
            _ if self.is_switch => packet.get(5),
            [first, ..] if first >> 4 == 4 => packet.get(19),
            _ => None,
        };
        let host = last_byte.map(|&last| Broker::from(last) - 1);
        Vec::from_iter(host.and_then(|host| floating::route(&self.routes, host)))
    }

    fn deliver(&self, to: Broker, packet: &[u8]) {
        let link = self.state().links.get(&to).cloned();
        if let Some(link) = link {
            let _ = link.as_ref().write(packet);
        }
    }
}

impl State {
    /// `None` if the packet never arrives.
    fn travel_time(&mut self, from: Broker, to: Broker) -> Option<Duration> {
        let Weather { delay, jitter, loss } =
            if [from, to].contains(&CLIENTS) { Weather::default() } else { self.weather };
        let arrives = !self.cuts.contains(&(from, to)) && !self.random.random_bool(loss);
        arrives.then(|| delay + jitter.mul_f64(self.random.random()))
    }
}

/// Gives the calling thread's namespace this host's address, and returns the far end of its link.
fn new_link(host: Broker, is_ethernet: bool) -> File {
    let link = File::options().read(true).write(true).open("/dev/net/tun").unwrap();
    let mut request = [0u8; size_of::<libc::ifreq>()];
    request[..4].copy_from_slice(b"tun0");
    let kind = if is_ethernet { libc::IFF_TAP } else { libc::IFF_TUN };
    request[libc::IFNAMSIZ..][..2].copy_from_slice(&((kind | libc::IFF_NO_PI) as i16).to_ne_bytes());
    // SAFETY: those are the bytes of an `ifreq` with a name and flags.
    unsafe { system::ioctl(&link, libc::TUNSETIFF, &mut request) }.unwrap();
    system::run("ip address add dev tun0", [format!("{}/24", address_of(host))]);
    if is_ethernet {
        system::run("ip link set dev tun0 address", [format!("02:00:00:00:00:{:02x}", host + 1)]);
        system::run("ip address add dev tun0", [&format!("fd00::{}/64", host + 1), "nodad"]);
    }
    system::run("ip link set up txqueuelen 10000 dev", ["tun0"]);
    system::run("ip link set up dev", ["lo"]);
    link
}

#[test]
fn packets_are_cut_one_way_and_delayed_as_asked() {
    use std::net::UdpSocket;

    super::in_private(|| {
        let network = Network::new(None);
        let sockets = [0, 1].map(|host| {
            let open = || (new_link(host, false), UdpSocket::bind((address_of(host), 1)).unwrap());
            let (_, (link, socket)) = system::in_new_network(open);
            network.attach(host, link);
            socket.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
            socket
        });
        let travel = |from: usize, to: usize| {
            let sent = Instant::now();
            sockets[from].send_to(b"x", sockets[to].local_addr().unwrap()).unwrap();
            sockets[to].recv(&mut [0]).ok().map(|_| sent.elapsed())
        };
        let delay = Duration::from_millis(200);
        network.set_weather(Weather { delay, ..Weather::default() });
        network.cut_one_way(&[0], &[1]);
        assert_eq!(travel(0, 1), None);
        assert!(travel(1, 0) >= Some(delay));
    });
}
