//! Measuring the harm that each peer does to our writers, and complaining to the voters of one that does much.
//!
//! Harm is the time for which a peer keeps writes waiting beyond the wait that the operator tolerates. It adds up in a
//! leaky bucket for each peer, so great harm brings a complaint within a second, small harm only if it goes on, and
//! ordinary hiccups never. The other peers only say who is to blame, so whatever slows them all, such as overload, a slow
//! network or our own illness, accuses nobody. A complaint changes nothing here: the controller acts once several agree.

use std::time::Duration;

use shoal_base::{BrokerId, Complaint, Grievance, Lag, Moment, mark};
use smallvec::SmallVec;

use crate::link::{Links, Peer};
use crate::message::Message;
use crate::notice::Output;
use crate::patience::REVIEW;

/// A peer is to blame for a late answer that took this many times the longest recent wait for the median peer. A host
/// that is merely busier than the rest takes two to five times as long, and doing without it gains writers nothing.
const TIMES_THE_MEDIAN: u32 = 6;
/// Where waits are short but for a few spikes, those set too high a bar. It is then this many times the median peer's
/// typical wait, though never under twice its longest, or chance would pick a culprit among peers that all have spikes.
const TIMES_THE_TYPICAL: u32 = 15;
/// One answer that is owed for this long is reason enough to complain. An ordinary machine's hiccups are shorter.
const OVERDUE: Duration = Duration::from_millis(500);
/// So much harm is reason to complain.
const BUCKET: Duration = Duration::from_millis(500);
/// The bucket leaks this share of the time that passes.
const LEAK: f64 = 0.025;
/// One late answer adds at most this much, so that it takes several hiccups to fill the bucket, however long they are.
const MOST_AT_ONCE: Duration = Duration::from_millis(120);
const COMPLAIN_AGAIN: Duration = Duration::from_millis(100);

/// How often a peer of interest is probed if we have nothing to send it.
const PROBE_EVERY: Duration = Duration::from_millis(100);
/// While records flow, at least this many peers are timed, so that there is something to compare with.
const FEWEST_TIMED: usize = 3;
/// So many peers are asked to time one that we complain of, since ours may be the only partitions that it follows.
const SECOND_OPINIONS: usize = 2;

#[derive(Default)]
pub struct Comparison {
    /// `None` while no records flow, so an idle broker pays nothing.
    look_at: Option<Moment>,
    probed_at: Moment,
}

/// How long one peer has lately taken.
struct Waits {
    peer: BrokerId,
    longest: Duration,
    typical: Duration,
}

/// What we hold against one peer.
#[derive(Default)]
pub struct Harm {
    level: Duration,
    /// A moving average of its answers.
    typical: Duration,
    /// When the peer's answers were last weighed.
    as_of: Moment,
    complained: Option<(Moment, Grievance)>,
}

impl Harm {
    /// Weighs the longest answer since the last call, which was `late_by` so much. Returns whether the bucket overflows.
    fn add(&mut self, now: Moment, late_by: Duration) -> bool {
        let passed = now - std::mem::replace(&mut self.as_of, now);
        // Writes that wait at the same time count once.
        let level = self.level.saturating_sub(passed.mul_f64(LEAK)) + late_by.min(passed).min(MOST_AT_ONCE);
        self.level = level.min(BUCKET);
        level > BUCKET
    }
}

impl Comparison {
    pub fn deadline(&self) -> Option<Moment> {
        self.look_at
    }

    pub fn poll(&mut self, now: Moment, tolerated: Duration, links: &mut Links, outputs: &mut Vec<Output>) {
        match self.look_at {
            Some(at) if now < at => return,
            Some(_) => self.look(now, tolerated, links, outputs),
            None => {}
        }
        let is_busy = |peer: &mut Peer| peer.answer_times().is_some_and(|times| !times.is_idle());
        self.look_at = links.peers().any(is_busy).then_some(now + REVIEW);
    }

    fn look(&mut self, now: Moment, tolerated: Duration, links: &mut Links, outputs: &mut Vec<Output>) {
        let timed = |peer: &mut Peer| {
            Some(Waits {
                peer: peer.who.id,
                longest: peer.answer_times()?.longest_lately(now)?,
                typical: peer.harm.typical,
            })
        };
        let waits: SmallVec<[_; 32]> = links.peers().filter_map(timed).collect();
        let complaints: Vec<_> =
            links.peers().filter_map(|peer| judge(now, tolerated, peer, &waits)).collect();
        if now - self.probed_at >= PROBE_EVERY {
            probe(now, std::mem::replace(&mut self.probed_at, now), links);
        }
        for complaint in &complaints {
            let is_impartial = |peer: &&mut Peer| complaints.iter().all(|it| it.about != peer.who.id);
            for peer in links.peers().filter(is_impartial).take(SECOND_OPINIONS) {
                peer.send(&Message::Examine(complaint.about));
            }
        }
        if !complaints.is_empty() {
            outputs.push(Output::Complain(complaints));
        }
    }
}

/// `waits` has every peer that has been timed lately.
fn judge(now: Moment, tolerated: Duration, peer: &mut Peer, waits: &[Waits]) -> Option<Complaint> {
    let (who, times) = (peer.who, peer.answer_times()?);
    let (answered, owed) = (times.take_longest(), times.oldest().map_or(Duration::ZERO, |since| now - since));
    let is_of_note = answered > Some(tolerated) || owed >= OVERDUE;
    let median = |measure| {
        is_of_note.then(|| median_of_others(who.id, waits, measure)).flatten().unwrap_or(Duration::MAX)
    };
    let (longest, typical) = (median(|it| it.longest), median(|it| it.typical));
    let bar = typical
        .saturating_mul(TIMES_THE_TYPICAL)
        .clamp(longest.saturating_mul(2), longest.saturating_mul(TIMES_THE_MEDIAN));
    let is_to_blame = |took| took > tolerated && took > bar;
    let late_by = |took| if is_to_blame(took) { took - tolerated } else { Duration::ZERO };

    let harm = &mut peer.harm;
    harm.typical = answered.map_or(harm.typical, |took| (harm.typical * 15 + took) / 16);
    let (grievance, took) = match answered {
        Some(took) if harm.add(now, late_by(took)) => (Grievance::Slow, took),
        _ if owed >= OVERDUE && is_to_blame(owed) => (Grievance::Overdue, owed),
        _ => return None,
    };
    if harm.complained.is_some_and(|(at, of)| of == grievance && now - at < COMPLAIN_AGAIN) {
        return None;
    }
    harm.complained = Some((now, grievance));
    mark!("replication: a peer's answer is overdue", if grievance == Grievance::Overdue);
    mark!("replication: a peer keeps writers waiting", if grievance == Grievance::Slow);
    let lag = Lag { took, others_took: longest };
    Some(Complaint { about: who.id, incarnation: who.incarnation, grievance, lag, peers: waits.len() })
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
