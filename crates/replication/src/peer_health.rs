//! This broker's part of its report of health: which peers keep its writers waiting, and which it has lost.
//!
//! Harm is the time for which a peer keeps writes waiting beyond the wait that the operator tolerates. It adds up in a
//! leaky bucket for each peer, so great harm is reported within a second, small harm only if it goes on, and ordinary
//! hiccups never. A peer is late only beside the others, so whatever slows them all, such as overload, a slow network or
//! our own illness, names nobody.
//!
//! Only the first decider judges. The others tell it how long they have waited, whenever it would look.
//!
//! A hung disk or a cut link shows only to what waits for it. So every few seconds a broker that holds any partition
//! makes one small write and pings each peer, however many partitions it has.

use std::time::Duration;

use shoal_base::{BrokerId, Lag, LatePeer, Lateness, Moment, PeerHealth, long_pause, mark};
use shoal_metadata::Image;
use smallvec::SmallVec;

use crate::context::Context;
use crate::link::harm::OVERDUE;
use crate::link::{AnswerTimes, Links, Peer, Timing};
use crate::message::Message;
use crate::notice::Output;
use crate::role::{Role, Roles};
use crate::switchboard::post::Order;
use crate::timeouts::{REVIEW, SLOW, Stopwatch};

/// A peer is to blame for a late answer that took this many times the longest recent wait for the median peer. A host
/// that is merely busier than the rest takes two to five times as long, and doing without it gains writers nothing.
const TIMES_THE_MEDIAN: u32 = 6;
/// Where waits are short but for a few spikes, those set too high a bar. It is then this many times the median peer's
/// typical wait, though never under twice its longest, or chance would pick a culprit among peers that all have spikes.
const TIMES_THE_TYPICAL: u32 = 15;

/// How often a finding is repeated, and a peer of interest is probed if we have nothing to send it.
const AGAIN: Duration = Duration::from_millis(100);
/// Short enough that a ping, the wait for its answer and an election fit well into 15 s.
const PING_EVERY: Duration = Duration::from_secs(4);
/// While records flow, at least this many peers are timed, so that there is something to compare with.
const FEWEST_TIMED: usize = 3;
/// A leader keeps a follower that it has dropped out for up to 16 s.
pub const SLOW_LINK_MATTERS_FOR: Duration = Duration::from_secs(20);
/// So many peers are asked to time one that we report, since ours may be the only partitions that it follows.
const SECOND_OPINIONS: usize = 2;

#[derive(Default)]
pub struct Comparison {
    /// `None` while no records flow, so an idle broker pays nothing.
    look_at: Option<Moment>,
    probed_at: Moment,
    pinged_at: Moment,
}

/// How long one peer has lately taken.
struct Waits {
    peer: BrokerId,
    longest: Duration,
    typical: Duration,
}

impl Comparison {
    pub fn deadline(&self) -> Option<Moment> {
        self.look_at
    }

    pub fn handle_timings(&mut self, cx: &mut Context, from: usize, timings: Vec<(BrokerId, Timing)>) {
        let (now, tolerated) = (cx.now.at, cx.image.settings().tolerated_wait.min(OVERDUE));
        for (peer, timing) in timings {
            let Some(times) = cx.broker.links.answer_times(peer) else { continue };
            times.add_timing(now, from, &timing);
            if times.owed(now) >= Some(tolerated) {
                self.look_at = Some(now);
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Context, outputs: &mut Vec<Output>) {
        let (clock, image, links) = (&cx.clock, &cx.image, &mut cx.broker.links);
        let now = clock.now();
        match self.look_at {
            Some(at) if now < at => return,
            Some(_) if cx.seat.decider.is_first() => self.look(clock, image, links, outputs),
            Some(_) => tell_first(now, links),
            None => {}
        }
        let is_busy = |peer: &mut Peer| peer.answer_times().is_some_and(|times| !times.is_idle(now));
        // The pause of a peer that is usually prompt is reported the moment that it becomes one, or a long one.
        let tolerated = image.settings().tolerated_wait.min(OVERDUE);
        let prompt = links.peers().filter(|peer| peer.harm.typical < tolerated / 2);
        let owed_since = prompt.filter_map(|peer| peer.answer_times()?.oldest());
        let marks = owed_since.flat_map(|since| [since + tolerated, since + long_pause(tolerated)]);
        let next = marks
            .filter(|&at| at > now)
            .fold(cx.seat.next_beat(now, REVIEW), Moment::min)
            .max(now + REVIEW / 8);
        self.look_at = links.peers().any(is_busy).then_some(next);
    }

    fn look(&mut self, clock: &Stopwatch, image: &Image, links: &mut Links, outputs: &mut Vec<Output>) {
        let now = clock.now();
        let timed = |peer: &mut Peer| {
            Some(Waits {
                peer: peer.who.id,
                // A large batch on a narrow link passes for a stall, and is excused.
                longest: peer.dues.balance.queue.max(peer.answer_times()?.longest_lately(now)?),
                typical: peer.dues.balance.queue.max(peer.harm.typical),
            })
        };
        let waits: SmallVec<[_; 32]> = links.peers().filter_map(timed).collect();
        let tolerated = image.settings().tolerated_wait;
        let mut late: Vec<_> = links.peers().filter_map(|peer| judge(now, tolerated, peer, &waits)).collect();
        let mut are_most_queued = false;
        if now - self.probed_at >= AGAIN {
            probe(now, std::mem::replace(&mut self.probed_at, now), links);
            // A link that was cut gave its last answer promptly, and owes none once it works again.
            let is_queued = |times: &&mut AnswerTimes| {
                times.last_took > tolerated
                    && times.owed(now).is_some_and(|owed| owed.min(clock.since(Moment::START)) > tolerated)
            };
            are_most_queued =
                2 * links.peers().filter_map(Peer::answer_times).filter(is_queued).count() > waits.len();
        }
        if late.is_empty() && !are_most_queued {
            return;
        }
        // One more than may be out shows that the cause is a common one.
        late.sort_unstable_by_key(|it| it.id);
        late.truncate(image.most_sidelined() + 1);
        for word in &late {
            let is_impartial = |peer: &&mut Peer| late.iter().all(|it| it.id != peer.who.id);
            for peer in links.peers().filter(is_impartial).take(SECOND_OPINIONS) {
                peer.send(&Message::Examine(word.id));
            }
        }
        outputs.push(Output::Health(PeerHealth {
            timed: waits.len(),
            late,
            are_most_queued,
            lost: Vec::new(),
        }));
    }

    /// Returns the peers that we have lost, who may be unable to say so, or not know it.
    pub fn check_links(&mut self, cx: &mut Context, roles: &mut Roles) -> Vec<BrokerId> {
        let now = cx.now;
        cx.disk.store.probe();
        let is_due = now.at - self.pinged_at >= PING_EVERY;
        if is_due {
            self.pinged_at = now.at;
            if let Some(&id) = roles.keys().next() {
                cx.disk.store.touch(id);
            }
        }
        cx.broker
            .links
            .peers()
            .filter(|peer| is_due || peer.is_on_trial())
            .for_each(|peer| peer.ping(now.at));

        let unlinked = cx
            .broker
            .links
            .peers()
            .filter(|peer| peer.link.is_none() && peer.silence(&cx.clock) > cx.clock.unreachable());
        let unlinked = Vec::from_iter(unlinked.map(|peer| peer.who.id));
        if !unlinked.is_empty() {
            for role in roles.values_mut() {
                if let Role::Leader(leader) = role {
                    leader.handle_lost_links(cx, &unlinked);
                }
            }
        }
        // What cost the cluster its controller may have silenced every link.
        let is_settled = now.at - cx.broker.controller_since > cx.clock.unreachable();
        cx.broker
            .links
            .peers()
            .filter(|peer| is_settled && peer.is_lost(&cx.clock))
            .map(|peer| peer.who.id)
            .collect()
    }
}

fn tell_first(now: Moment, links: &mut Links) {
    let timing = |peer: &mut Peer| Some((peer.who.id, peer.answer_times()?.take_timing(now)?));
    let timings = Vec::from_iter(links.peers().filter_map(timing));
    if !timings.is_empty() {
        links.order(Order::Timings(timings));
    }
}

/// `waits` has every peer that has been timed lately.
fn judge(now: Moment, tolerated: Duration, peer: &mut Peer, waits: &[Waits]) -> Option<LatePeer> {
    let (who, times) = (peer.who, peer.answer_times()?);
    let (answered, owed) = (times.take_longest(), times.owed(now).unwrap_or_default());
    let is_of_note = answered > Some(tolerated) || owed >= OVERDUE.min(tolerated);
    let median = |measure| {
        is_of_note.then(|| median_of_others(who.id, waits, measure)).flatten().unwrap_or(Duration::MAX)
    };
    let (longest, typical) = (median(|it| it.longest), median(|it| it.typical));
    let bar = typical
        .saturating_mul(TIMES_THE_TYPICAL)
        .clamp(longest.saturating_mul(2), longest.saturating_mul(TIMES_THE_MEDIAN));
    let is_to_blame = |took| took > tolerated && took > bar;
    let is_felt = |took| took >= long_pause(tolerated) || peer.harm.typical > tolerated;
    let late_by = answered
        .filter(|&took| is_to_blame(took) && is_felt(took))
        .map_or(Duration::ZERO, |it| it - tolerated);

    let harm = &mut peer.harm;
    harm.typical = answered.map_or(harm.typical, |took| (harm.typical * 15 + took) / 16);
    harm.slow_at = (answered >= Some(SLOW)).then_some(now).or(harm.slow_at);
    let (lateness, took) = match answered {
        Some(took) if harm.add(now, late_by) => (Lateness::Slow, took),
        _ if owed >= OVERDUE && is_to_blame(owed) => (Lateness::Overdue, owed),
        // Wherever a long pause would draw a reaction, the short ones that speak against that must be reported too.
        _ if owed >= tolerated && (owed / 2).max(tolerated) >= longest => (Lateness::Paused, owed),
        _ => return None,
    };
    let finding = (lateness, lateness == Lateness::Paused && took >= long_pause(tolerated));
    if harm.reported.is_some_and(|(at, last)| last == finding && now - at < AGAIN) {
        return None;
    }
    harm.reported = Some((now, finding));
    mark!("replication: a peer's answer is overdue", if lateness == Lateness::Overdue);
    mark!("replication: a peer keeps writers waiting", if lateness == Lateness::Slow);
    Some(LatePeer {
        id: who.id,
        incarnation: who.incarnation,
        lateness,
        lag: Lag { took, others_took: longest },
    })
}

/// Probes the peers of interest that have not been timed since the last call, and then enough others to compare with.
fn probe(now: Moment, last_call: Moment, links: &mut Links) {
    let (mut timed, mut records_flow) = (0, false);
    for peer in links.peers() {
        let Some(times) = peer.answer_times() else { continue };
        let (is_of_interest, was_timed) =
            (std::mem::take(&mut times.is_of_interest), times.was_timed_since(last_call));
        records_flow |= is_of_interest;
        timed += usize::from(was_timed || is_of_interest && peer.probe(now));
    }
    for peer in links.peers().filter(|_| records_flow) {
        let is_untimed = peer.answer_times().is_some_and(|times| !times.was_timed_since(last_call));
        timed += usize::from(timed < FEWEST_TIMED && is_untimed && peer.probe(now));
    }
}

/// Of an even number it is the higher, so half of the peers are never slow by the standard of the other half.
fn median_of_others(but: BrokerId, waits: &[Waits], measure: fn(&Waits) -> Duration) -> Option<Duration> {
    let mut times: SmallVec<[_; 32]> = waits.iter().filter(|it| it.peer != but).map(measure).collect();
    let middle = times.len() / 2;
    (!times.is_empty()).then(|| *times.select_nth_unstable(middle).1)
}
