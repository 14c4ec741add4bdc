//! Which brokers the agent asks for the roster.
//!
//! Each agent ranks the brokers in a random order of its own, and asks the first three that are in different racks. So agents spread
//! evenly, and spread again when a broker returns. A source that works is left only once a better one has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::Endpoint;
use shoal_status::{Presence, Roster, RosterEntry};

use super::Output;

/// One may be in the rack that dies, and another may be stalled.
const WANTED: usize = 3;
/// Between two requests to one source, whatever it answers.
const LEAST_PAUSE: Duration = Duration::from_millis(25);
const LEAST_WAIT: Duration = Duration::from_millis(50);
/// For the round trip of a request; and for one that must connect first.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a failure doubles up to the second value. For an address that has never answered, up to the third.
const FIRST_RETRY: Duration = Duration::from_millis(100);
const LONGEST_RETRY: Duration = Duration::from_secs(2);
const LONGEST_RETRY_OF_A_GUESS: Duration = Duration::from_secs(60);
/// Agents come to a newly listed broker over this time, and not all at once.
const ARRIVALS_SPREAD_OVER: Duration = Duration::from_secs(3);

#[derive(Clone, Debug)]
pub struct Ask {
    pub source: Endpoint,
    pub at: Moment,
    /// The digest that this source gave last.
    pub known: Option<u64>,
    pub wait: Duration,
    /// The request fails if it has no answer in this time.
    pub timeout: Duration,
}

pub struct Sources {
    seed: u64,
    all: BTreeMap<Endpoint, Source>,
    /// The roster from which `all` was made.
    brokers: Arc<[RosterEntry]>,
}

#[derive(Default)]
struct Source {
    is_seed: bool,
    /// The rack of the live broker at this host. `None` for a seed that is no live broker's own address.
    rack: Option<String>,
    /// The roster has only brokers that are down at this host.
    is_down: bool,
    /// When the request that is out was made. It tells that request's answer from an earlier one's.
    asked: Option<Moment>,
    due: Moment,
    /// Its last answer. `Some` for as long as the source works.
    known: Option<(u64, Arc<[RosterEntry]>)>,
    has_ever_worked: bool,
    retry_pause: Duration,
}

impl Sources {
    pub fn new(seeds: &[Endpoint], seed: u64) -> Self {
        let all = seeds.iter().map(|it| (it.clone(), Source { is_seed: true, ..Source::default() }));
        Self { seed, all: all.collect(), brokers: Arc::default() }
    }

    /// Gives the roster with its brokers, if the answer is the awaited one and is good.
    pub fn handle_answer(
        &mut self,
        now: Moment,
        ask: &Ask,
        answer: Result<Roster, String>,
    ) -> Option<(Roster, Arc<[RosterEntry]>)> {
        let jitter = self.draw((&ask.source, now - Moment::START));
        let source = self.all.get_mut(&ask.source).filter(|it| it.asked == Some(ask.at))?;
        source.asked = None;
        let known = source.known.take();
        let answer = answer.and_then(|roster| {
            let unchanged = known.filter(|it| it.0 == roster.digest).map(|it| it.1);
            let brokers = roster.brokers.clone().or(unchanged).ok_or("its answer lists no brokers")?;
            Ok((roster, brokers))
        });
        match &answer {
            Ok((roster, brokers)) => {
                (source.known, source.has_ever_worked) = (Some((roster.digest, brokers.clone())), true);
                (source.due, source.retry_pause) = (ask.at + LEAST_PAUSE, Duration::ZERO);
            }
            Err(why) => {
                if source.retry_pause.is_zero() {
                    tracing::warn!("no roster from {}: {why}", ask.source);
                }
                let is_guess = !source.is_seed && !source.has_ever_worked;
                let longest = if is_guess { LONGEST_RETRY_OF_A_GUESS } else { LONGEST_RETRY };
                source.retry_pause = (2 * source.retry_pause).clamp(FIRST_RETRY, longest);
                source.due = now + source.retry_pause.mul_f64(0.5 + jitter / 2.0);
            }
        }
        answer.ok()
    }

    /// The metadata has no HTTP addresses. So each broker is tried at the first seed's port, on the host that it advertises for
    /// the listener whose hosts the seeds are, or else for its first listener.
    pub fn follow(&mut self, now: Moment, brokers: &Arc<[RosterEntry]>) {
        if self.brokers == *brokers {
            return;
        }
        self.brokers = brokers.clone();
        let seeds: Vec<_> = self.all.iter().filter(|(_, it)| it.is_seed).map(|(it, _)| it.clone()).collect();
        let mut listeners = brokers.iter().flat_map(|it| &it.listeners);
        let of_seeds = listeners.find(|(_, it)| seeds.iter().any(|seed| seed.host == it.host));
        let listener = of_seeds.map_or("", |(name, _)| name);
        let due = now + ARRIVALS_SPREAD_OVER.mul_f64(self.draw(now - Moment::START));
        self.all.values_mut().for_each(|source| (source.rack, source.is_down) = (None, false));
        for broker in brokers.iter() {
            let Some((_, endpoint)) = broker.listeners.iter().find(|(name, _)| name == listener) else {
                continue;
            };
            let address = Endpoint { host: endpoint.host.clone(), port: seeds[0].port };
            let source = self.all.entry(address).or_insert(Source { due, ..Source::default() });
            if broker.presence == Presence::Live {
                source.rack = Some(broker.rack.clone());
            }
            source.is_down = source.rack.is_none();
        }
    }

    /// `wait` is how long a source may hold a request.
    pub fn poll(&mut self, now: Moment, wait: Duration, has_lease: bool, outputs: &mut Vec<Output>) {
        let chosen = self.choose(now, has_lease);
        let wait = wait.clamp(LEAST_WAIT, Roster::LONGEST_WAIT);
        for (address, source) in &mut self.all {
            if !chosen.contains(address) {
                if source.asked.take().is_some() | source.known.take().is_some() {
                    outputs.push(Output::HangUp(address.clone()));
                }
            } else if source.asked.is_none() && source.due <= now {
                source.asked = Some(now);
                let known = source.known.as_ref().map(|it| it.0);
                let timeout = wait + if known.is_some() { ANSWER_TIMEOUT } else { CONNECT_TIMEOUT };
                outputs.push(Output::Ask(Ask { source: address.clone(), at: now, known, wait, timeout }));
            }
        }
        self.all.retain(|_, source| source.is_seed || source.rack.is_some());
    }

    pub fn deadline(&self, polled_at: Moment) -> Option<Moment> {
        self.all.values().filter(|it| it.asked.is_none() && it.due > polled_at).map(|it| it.due).min()
    }

    fn choose(&self, now: Moment, has_lease: bool) -> BTreeSet<Endpoint> {
        let is_candidate = |it: &Source| it.rack.is_some() || it.is_seed && !(it.is_down && has_lease);
        let is_ready = |it: &Source| it.known.is_some() || it.due <= now;
        let mut ranked: Vec<_> = self.all.iter().filter(|(_, it)| is_candidate(it) && is_ready(it)).collect();
        ranked.sort_by_cached_key(|(address, it)| (it.rack.is_none(), self.draw(address).to_bits()));
        // The first of each rack come before the second of any.
        let mut ahead = BTreeMap::<_, usize>::new();
        let mut place_in_rack = |rack| *ahead.entry(rack).and_modify(|it| *it += 1).or_default();
        ranked.sort_by_cached_key(|&(_, it)| (it.rack.is_none(), place_in_rack(&it.rack)));

        let (working, untried): (Vec<_>, Vec<_>) = ranked.iter().partition(|(_, it)| it.known.is_some());
        // The best may all be out of reach, as behind a firewall that lets only the seeds through.
        let stand_ins =
            untried.into_iter().filter(|(_, it): &&(_, &Source)| it.is_seed || it.has_ever_worked);
        let chosen = ranked.iter().take(WANTED).chain(working.into_iter().chain(stand_ins).take(WANTED));
        chosen.map(|&(address, _)| address.clone()).collect()
    }

    /// A number from 0 to 1 that depends only on this agent's seed and on `what`.
    fn draw(&self, what: impl Hash) -> f64 {
        let mut hasher = DefaultHasher::new();
        (self.seed, what).hash(&mut hasher);
        hasher.finish() as f64 / u64::MAX as f64
    }
}
