//! The two usual detectors. Both are judged kindly: their observer never has to be elected, and one
//! broker's opinion is a verdict at once.

use std::collections::BTreeMap;
use std::num::{NonZeroU8, NonZeroU32};
use std::time::Duration;

use bytes::Bytes;
use foca::{AccumulatingRuntime, Foca, Member, NoCustomBroadcast, OwnedNotification, PostcardCodec, Timer};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use shoal_base::Moment;

use crate::world::{Action, Detector, Input, Layout, World};

/// The broker whose opinion counts. No trial harms it, nor its rack.
const OBSERVER: usize = 2;

/// Plain SWIM: a broker is dead when foca says that it is down.
pub struct Swim(Vec<Gossiper>);

struct Gossiper {
    foca: Foca<Name, PostcardCodec, SmallRng, NoCustomBroadcast>,
    work: AccumulatingRuntime<Name>,
    timers: BTreeMap<Moment, Vec<Timer<Name>>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Name(usize);

impl foca::Identity for Name {
    type Addr = usize;

    fn addr(&self) -> usize {
        self.0
    }

    fn renew(&self) -> Option<Self> {
        None
    }

    fn win_addr_conflict(&self, _: &Self) -> bool {
        false
    }
}

impl Swim {
    /// foca's settings for a LAN of this size, or those with another probe period and suspicion time.
    pub fn world(layout: Layout, tuning: Option<(Duration, Duration)>, seed: u64) -> World<Self> {
        let mut config = foca::Config::new_lan(NonZeroU32::new(layout.brokers as u32).unwrap());
        if let Some((period, suspicion)) = tuning {
            (config.probe_period, config.probe_rtt) = (period, period / 2);
            config.suspect_to_down_after = suspicion;
            // With fewer, a rumour often dies out before its subject can deny it.
            config.max_transmissions = NonZeroU8::new(20).unwrap();
            config.periodic_gossip.iter_mut().for_each(|gossip| gossip.frequency = period / 5);
        }
        let gossiper = |me| {
            let rng = SmallRng::seed_from_u64(seed << 16 | me as u64);
            let mut foca = Foca::new(Name(me), config.clone(), rng, PostcardCodec);
            let mut work = AccumulatingRuntime::new();
            foca.apply_many((0..layout.brokers).map(Name).map(Member::alive), false, &mut work).unwrap();
            Gossiper { foca, work, timers: BTreeMap::new() }
        };
        World::new(Self((0..layout.brokers).map(gossiper).collect()), layout, config.probe_rtt / 2, seed)
    }
}

impl Detector for Swim {
    type Message = Bytes;

    fn handle(&mut self, _: Moment, broker: usize, input: Input<Bytes>) {
        let Gossiper { foca, work, .. } = &mut self.0[broker];
        if let Input::Message(packet) = input {
            _ = foca.handle_data(&packet, work);
        }
    }

    fn poll(&mut self, now: Moment, broker: usize, actions: &mut Vec<Action<Bytes>>) {
        let Gossiper { foca, work, timers } = &mut self.0[broker];
        while let Some(due) = timers.first_entry().filter(|entry| *entry.key() <= now) {
            due.remove().into_iter().for_each(|timer| _ = foca.handle_timer(timer, &mut *work));
        }
        while let Some((after, timer)) = work.to_schedule() {
            timers.entry(now + after).or_default().push(timer);
        }
        while let Some((Name(to), packet)) = work.to_send() {
            actions.push(Action::Send(to, packet));
        }
        while let Some(notification) = work.to_notify() {
            if let (OBSERVER, OwnedNotification::MemberDown(Name(dead))) = (broker, notification) {
                actions.push(Action::Condemn(vec![dead]));
            }
        }
    }

    fn deadline(&self, broker: usize) -> Option<Moment> {
        self.0[broker].timers.keys().next().copied()
    }
}

/// Every broker beats ten times a time-out, and is dead when the observer has heard none of them.
pub struct Heartbeats {
    timeout: Duration,
    next_beat: Vec<Moment>,
    heard: BTreeMap<usize, Moment>,
}

impl Heartbeats {
    pub fn world(layout: Layout, timeout: Duration, seed: u64) -> World<Self> {
        let next_beat = vec![Moment::START; layout.brokers];
        World::new(Self { timeout, next_beat, heard: BTreeMap::new() }, layout, timeout / 10, seed)
    }
}

impl Detector for Heartbeats {
    type Message = usize;

    fn handle(&mut self, now: Moment, _: usize, input: Input<usize>) {
        if let Input::Message(from) = input {
            self.heard.insert(from, now);
        }
    }

    fn poll(&mut self, now: Moment, broker: usize, actions: &mut Vec<Action<usize>>) {
        if broker == OBSERVER {
            let expired = self.heard.extract_if(.., |_, heard| now - *heard >= self.timeout);
            actions.extend(expired.map(|(dead, _)| Action::Condemn(vec![dead])));
        } else if now >= self.next_beat[broker] {
            self.next_beat[broker] = now + self.timeout / 10;
            actions.push(Action::Send(OBSERVER, broker));
        }
    }

    fn deadline(&self, broker: usize) -> Option<Moment> {
        match broker {
            OBSERVER => self.heard.values().min().map(|&heard| heard + self.timeout),
            _ => Some(self.next_beat[broker]),
        }
    }
}
