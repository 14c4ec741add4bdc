//! Comparing peers with each other, and complaining to the voters of one that answers much later than the rest.
//!
//! No peer is held to a fixed time alone. Whatever slows them all, such as overload, a slow network or our own
//! illness, raises the bar for all. A complaint changes nothing here: the controller acts once several brokers agree.

use std::time::Duration;

use shoal_base::{BrokerId, Complaint, Grievance, Lag, Moment, mark};
use smallvec::SmallVec;

use crate::link::{Links, Peer, Summaries, Summary};
use crate::message::Message;
use crate::notice::Output;
use crate::patience::REVIEW;

/// An answer is overdue after this long, and after so many times the longest wait for the median peer.
const OVERDUE_AFTER: Duration = Duration::from_millis(30);
const OVERDUE_FACTOR: u32 = 3;
/// Between looks at an answer that may soon be overdue, and between complaints of one that is.
const LOOK_AGAIN: Duration = Duration::from_millis(5);
const COMPLAIN_AGAIN: Duration = Duration::from_millis(100);

/// A peer was slow in a period if its mean or its longest answer took twice the median peer's, and this much more.
/// It must also have done clearly worse than the median peer has at any time lately, or chance would pick a culprit
/// on a network that loses everyone's packets.
const PERIOD: Duration = Duration::from_millis(500);
const MARGIN_OF_MEAN: Duration = Duration::from_millis(3);
const MARGIN_OF_LONGEST: Duration = Duration::from_millis(15);
/// If the median peer takes this long on average, the cluster is overloaded. Queues then differ by chance, and
/// moving a leader would only add to the work.
const OVERLOADED: Duration = Duration::from_millis(50);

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
    period_began: Moment,
}

impl Comparison {
    pub fn deadline(&self) -> Option<Moment> {
        self.look_at
    }

    pub fn poll(&mut self, now: Moment, links: &mut Links, outputs: &mut Vec<Output>) {
        match self.look_at {
            Some(at) if now < at => return,
            Some(_) => self.look(now, links, outputs),
            None => self.period_began = now,
        }
        let next_look = |peer: &mut Peer| {
            let times = peer.answer_times().filter(|times| !times.is_idle())?;
            let may_be_overdue_at = times.oldest().filter(|_| times.complained_at.is_none());
            Some(may_be_overdue_at.map_or(now + REVIEW, |since| since + OVERDUE_AFTER))
        };
        self.look_at =
            links.peers().filter_map(next_look).min().map(|at| at.clamp(now + LOOK_AGAIN, now + REVIEW));
    }

    fn look(&mut self, now: Moment, links: &mut Links, outputs: &mut Vec<Output>) {
        let mut complaints = find_overdue(now, links);
        if now - self.period_began >= PERIOD {
            self.period_began = now;
            complaints.extend(find_slow(links));
        }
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

fn find_overdue(now: Moment, links: &mut Links) -> Vec<Complaint> {
    let timed = |peer: &mut Peer| Some((peer.who.id, peer.answer_times()?.longest_lately(now)?));
    let waits: SmallVec<[_; 32]> = links.peers().filter_map(timed).collect();
    let judge = |peer: &mut Peer| {
        let (who, times) = (peer.who, peer.answer_times()?);
        let complained_at = times.complained_at.take();
        let took = times.oldest().map(|since| now - since).filter(|&took| took >= OVERDUE_AFTER)?;
        let others_took = median_of_others(who.id, waits.iter().copied())?;
        if took < OVERDUE_FACTOR * others_took {
            return None;
        }
        times.complained_at = complained_at.filter(|&at| now - at < COMPLAIN_AGAIN);
        if times.complained_at.is_some() {
            return None;
        }
        times.complained_at = Some(now);
        mark!("replication: a peer's answer is overdue");
        Some(complaint(peer, Grievance::Overdue, Lag { took, others_took }, waits.len()))
    };
    links.peers().filter_map(judge).collect()
}

fn find_slow(links: &mut Links) -> Vec<Complaint> {
    let end_period = |peer: &mut Peer| Some((peer.who.id, peer.answer_times()?.end_period()?));
    let timed: Vec<_> = links.peers().filter_map(end_period).collect();
    let judge = |&(id, its): &(BrokerId, Summaries)| {
        let usual = |measure: fn(Summaries) -> Summary| {
            let last = median_of_others(id, timed.iter().map(|&(id, it)| (id, measure(it).last)))?;
            let worst_lately =
                median_of_others(id, timed.iter().map(|&(id, it)| (id, measure(it).worst_lately)))?;
            Some(Summary { last, worst_lately })
        };
        let (mean, longest) = (usual(|it| it.mean)?, usual(|it| it.longest)?);
        // A worse mean matters only if it makes the slowest writes slower too.
        if mean.last >= OVERLOADED || its.longest.last < longest.last * 5 / 4 {
            return None;
        }
        let lag = excess(its.longest.last, longest, MARGIN_OF_LONGEST).or(excess(
            its.mean.last,
            mean,
            MARGIN_OF_MEAN,
        ))?;
        mark!("replication: a peer was slow for a period");
        Some(complaint(links.peer(id)?, Grievance::Slow, lag, timed.len()))
    };
    timed.iter().filter_map(judge).collect()
}

fn excess(took: Duration, usual: Summary, margin: Duration) -> Option<Lag> {
    let is_slow = took > 2 * usual.last + margin && took > usual.worst_lately * 3 / 2;
    is_slow.then_some(Lag { took, others_took: usual.last })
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
fn median_of_others(but: BrokerId, times: impl Iterator<Item = (BrokerId, Duration)>) -> Option<Duration> {
    let mut times: SmallVec<[_; 32]> = times.filter(|&(id, _)| id != but).map(|(_, time)| time).collect();
    let middle = times.len() / 2;
    (!times.is_empty()).then(|| *times.select_nth_unstable(middle).1)
}

fn complaint(peer: &Peer, grievance: Grievance, lag: Lag, peers: usize) -> Complaint {
    Complaint { about: peer.who.id, incarnation: peer.who.incarnation, grievance, lag, peers }
}
