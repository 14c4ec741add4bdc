//! What one machine's own link does to all that it sends.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Socket;
use crate::ms;

const USUAL_QUEUE: Duration = ms(100);
/// A stream that is done so soon, as after a small answer, takes no share from a long write.
const A_MOMENT: Duration = ms(2);
const LOSS_WHEN_FULL: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct BadLink {
    pub delay: Duration,
    pub loss: f64,
    /// Its streams share this equally, and gossip and control messages queue behind them.
    pub bytes_per_second: Option<u32>,
    /// The longest queue in front of that, or else [`USUAL_QUEUE`]. Streams keep the rest to themselves, and packets are dropped.
    pub queue: Option<Duration>,
}

#[derive(Default)]
pub struct Uplink {
    pub fault: BadLink,
    /// When each stream will have sent all that has been written to it.
    busy_until: BTreeMap<u64, Duration>,
}

impl Uplink {
    /// The delay of a packet that is sent now, and how likely it is to be lost.
    pub fn pass_packet(&mut self, now: Duration) -> (Duration, f64) {
        self.busy_until.retain(|_, until| *until > now);
        let queue = self.busy_until.values().max().map_or(Duration::ZERO, |&until| until - now);
        let longest = self.fault.queue.unwrap_or(USUAL_QUEUE);
        let loss = self.fault.loss + if queue > longest { LOSS_WHEN_FULL } else { 0.0 };
        (self.fault.delay + queue.min(longest), loss)
    }

    /// What the socket keeps to itself, as it does not fit the queue.
    pub fn backlog(&self, now: Duration, socket: Socket) -> usize {
        let left =
            self.busy_until.get(&socket.number()).map_or(Duration::ZERO, |until| until.saturating_sub(now));
        let kept = left.saturating_sub(self.fault.queue.unwrap_or(USUAL_QUEUE));
        let sharers = self.busy_until.values().filter(|&&until| until > now).count().max(1);
        (kept.as_secs_f64() * f64::from(self.fault.bytes_per_second.unwrap_or(0))) as usize / sharers
    }

    /// The delay of these bytes of a stream.
    pub fn pass_bytes(&mut self, now: Duration, from: Socket, bytes: usize) -> Duration {
        let (delay, _) = self.pass_packet(now);
        let Some(rate) = self.fault.bytes_per_second else { return delay };
        let begins = self.busy_until.remove(&from.number()).unwrap_or(now);
        let sharers = self.busy_until.values().filter(|&&until| until > now + A_MOMENT).count() + 1;
        let ends = begins + Duration::from_secs((bytes * sharers) as u64) / rate;
        self.busy_until.insert(from.number(), ends);
        delay.max(self.fault.delay + (ends - now))
    }
}
