//! SWIM, by way of foca. It keeps every broker in touch with a random other each second, at a cost that
//! does not grow with the cluster. That carries the metadata index to laggards, and finds the failures
//! that no busy link would. It only ever suspects: fencing is not its business.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use foca::{AccumulatingRuntime, Foca, Member, NoCustomBroadcast, PeriodicParams, PostcardCodec, Timer};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Moment};
use shoal_metadata::{Broker, Image};

use crate::message::{Body, Ordinal, Outbox, PAYLOAD_BYTES};
use crate::timing::ms;

/// A timer that fires later than this shows that we were stalled ourselves.
const LATE: Duration = ms(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    id: BrokerId,
    address: SocketAddr,
    ordinal: Ordinal,
    /// SWIM's "down" is final, so a process that outlives it comes back under a new name.
    comebacks: u32,
}

impl Identity {
    fn of(broker: &Broker) -> Self {
        let address = broker.registration.peer_address;
        Self { id: broker.id(), address, ordinal: broker.ordinal, comebacks: 0 }
    }
}

impl foca::Identity for Identity {
    type Addr = BrokerId;

    fn addr(&self) -> BrokerId {
        self.id
    }

    fn renew(&self) -> Option<Self> {
        Some(Self { comebacks: self.comebacks.checked_add(1)?, ..*self })
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        (self.ordinal, self.comebacks) > (other.ordinal, other.comebacks)
    }
}

pub struct Gossip {
    foca: Foca<Identity, PostcardCodec, SmallRng, NoCustomBroadcast>,
    work: AccumulatingRuntime<Identity>,
    /// Soonest first.
    timers: VecDeque<(Moment, Timer<Identity>)>,
    newest_introduced: Ordinal,
}

// foca's errors are about a peer's bad packet or a probe cut short, and it has recovered when it returns one.
impl Gossip {
    pub fn new(me: &Broker, seed: u64) -> Self {
        let foca = Foca::new(Identity::of(me), config(), SmallRng::seed_from_u64(seed), PostcardCodec);
        Self { foca, work: AccumulatingRuntime::new(), timers: VecDeque::new(), newest_introduced: 0 }
    }

    /// Every broker reads of a registration in the log, so this is not worth a rumour.
    pub fn introduce(&mut self, image: &Image) {
        let (me, known) = (self.foca.identity().id, self.newest_introduced);
        let newcomers = image.brokers().filter(|it| it.ordinal > known && it.id() != me && it.is_live());
        _ = self.foca.apply_many(newcomers.map(Identity::of).map(Member::alive), false, &mut self.work);
        self.newest_introduced = image.brokers().map(|broker| broker.ordinal).fold(known, Ordinal::max);
    }

    pub fn handle_packet(&mut self, packet: &[u8]) {
        _ = self.foca.handle_data(packet, &mut self.work);
    }

    /// Returns the brokers that failed a probe, both direct and through others.
    pub fn poll(&mut self, now: Moment, outbox: &mut Outbox) -> Vec<BrokerId> {
        if let Some(late) = self.deadline().map(|due| now - due).filter(|&late| late > LATE) {
            self.timers.iter_mut().for_each(|(due, _)| *due = *due + late);
        }
        while let Some((_, timer)) = self.timers.pop_front_if(|(due, _)| *due <= now) {
            _ = self.foca.handle_timer(timer, &mut self.work);
        }
        let mut suspects = Vec::new();
        while let Some((after, timer)) = self.work.to_schedule() {
            // foca announces no suspicion, but it does ask for a timer to end one.
            if let Timer::ChangeSuspectToDown { member_id, .. } = &timer {
                suspects.push(member_id.id);
            }
            let place = self.timers.partition_point(|&(due, _)| due <= now + after);
            self.timers.insert(place, (now + after, timer));
        }
        while let Some((to, packet)) = self.work.to_send() {
            outbox.send(to.address, Body::Swim(packet.into()));
        }
        while self.work.to_notify().is_some() {}
        suspects
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.timers.front().map(|&(due, _)| due)
    }
}

fn config() -> foca::Config {
    foca::Config {
        max_packet_size: const { NonZeroUsize::new(PAYLOAD_BYTES).unwrap() },
        // One entry a broker id is bounded, and a forgotten member could not be called back after a cut.
        remove_down_after: None,
        periodic_announce_to_down_members: Some(PeriodicParams {
            frequency: ms(5000),
            num_members: NonZeroUsize::MIN,
        }),
        // The log introduces members, and rumours ride on the probes: an idle broker needs no other timer.
        periodic_announce: None,
        periodic_gossip: None,
        ..foca::Config::new_lan(const { NonZeroU32::new(300).unwrap() })
    }
}
