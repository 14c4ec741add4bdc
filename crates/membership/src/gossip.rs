//! SWIM, by way of foca. It keeps every broker in touch with a random other each second, at a cost that
//! does not grow with the cluster. That carries the metadata index to laggards, and finds the failures
//! that no busy link would. It only ever suspects: fencing is not its business.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::time::Duration;

use foca::{
    AccumulatingRuntime, Codec, Foca, Header, Member, Message, NoCustomBroadcast, PeriodicParams,
    PostcardCodec, Timer,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, Moment, TokenBucket};
use shoal_metadata::{Broker, Image};

use crate::message::{Body, Ordinal, Outbox, PAYLOAD_BYTES};
use crate::timing::ms;

/// A timer that fires later than this shows that we were stalled ourselves.
const LATE: Duration = ms(100);
/// Each comeback is announced. A peer that knows of a later run as down answers each announcement with another "down",
/// and nothing but this would end that.
const COMEBACK_EVERY: Duration = ms(100);
/// One leaves each second.
const PINGS_TIMED: usize = 4;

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
    comebacks: TokenBucket<1000>,
    /// Our last few pings: to whom, their numbers, and when they left.
    pings: VecDeque<(BrokerId, u8, Moment)>,
}

// foca's errors are about a peer's bad packet or a probe cut short, and it has recovered when it returns one.
impl Gossip {
    pub fn new(me: &Broker, seed: u64) -> Self {
        Self::named(Identity::of(me), seed)
    }

    fn named(me: Identity, seed: u64) -> Self {
        let foca = Foca::new(me, config(), SmallRng::seed_from_u64(seed), PostcardCodec);
        let (timers, newest_introduced, comebacks, pings) = Default::default();
        Self { foca, work: AccumulatingRuntime::new(), timers, newest_introduced, comebacks, pings }
    }

    /// Every broker reads of a registration in the log, so this is not worth a rumour.
    pub fn introduce(&mut self, image: &Image) {
        let (me, known) = (self.foca.identity().id, self.newest_introduced);
        let newcomers = image.brokers().filter(|it| it.ordinal > known && it.id() != me && it.is_live());
        _ = self.foca.apply_many(newcomers.map(Identity::of).map(Member::alive), false, &mut self.work);
        self.newest_introduced = image.brokers().map(|broker| broker.ordinal).fold(known, Ordinal::max);
    }

    /// How long this has taken, if it answers a ping of ours.
    pub fn time_answer(&mut self, now: Moment, packet: &[u8]) -> Option<Duration> {
        let Header { src, message: Message::Ack(number), .. } = header_of(packet)? else { return None };
        let at = self.pings.iter().position(|&(to, sent, _)| (to, sent) == (src.id, number))?;
        self.pings.remove(at).map(|(.., sent_at)| now - sent_at)
    }

    pub fn handle_packet(&mut self, now: Moment, packet: &[u8]) {
        if !self.comebacks.debt(now).is_zero() {
            return;
        }
        let before = *self.foca.identity();
        _ = self.foca.handle_data(packet, &mut self.work);
        if *self.foca.identity() != before {
            self.comebacks.take(now, COMEBACK_EVERY);
        }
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
            if let Some(Header { message: Message::Ping(number), .. }) = header_of(&packet) {
                self.pings.push_front((to.id, number, now));
                self.pings.truncate(PINGS_TIMED);
            }
            outbox.send(to.address, Body::Swim(packet.into()));
        }
        while self.work.to_notify().is_some() {}
        suspects
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.timers.front().map(|&(due, _)| due)
    }
}

fn header_of(packet: &[u8]) -> Option<Header<Identity>> {
    PostcardCodec.decode_header(packet).ok()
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

#[cfg(test)]
shoal_golden::pin!("gossip": foca::Header<Identity>, Member<Identity>);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_broker_whose_later_run_is_said_to_be_down_does_not_come_back_without_end() {
        let run = |id, ordinal| Identity {
            id: BrokerId(id),
            address: ([10, 0, 0, id as u8], 9093).into(),
            ordinal,
            comebacks: 0,
        };
        let [mut victim, mut misled] = [run(0, 1), run(1, 2)].map(|me| Gossip::named(me, 1));
        _ = misled.foca.apply_many([Member::down(run(0, 9))].into_iter(), false, &mut misled.work);
        _ = victim.foca.apply_many([Member::alive(run(1, 2))].into_iter(), false, &mut victim.work);
        _ = victim.foca.gossip(&mut victim.work);
        let mut packets = 0;
        while let Some((_, packet)) = victim.work.to_send() {
            misled.handle_packet(Moment::START, &packet);
            while let Some((_, answer)) = misled.work.to_send() {
                victim.handle_packet(Moment::START, &answer);
            }
            packets += 1;
            assert!(packets < 100, "they spin");
        }
    }
}
