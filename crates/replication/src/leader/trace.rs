//! For measuring only: prints when one record in 1,024 passed each step. `shoal bench` samples the same ones.

use shoal_base::{BrokerId, Moment, Offset};

use super::Leader;
use crate::context::Context;

pub struct Trace {
    producer: i64,
    base: Offset,
    end: Offset,
    since: Moment,
    /// When it was synced here, committed, and its commit synced here.
    steps: [Option<u128>; 3],
    /// When we heard that each follower had synced it, and its commit.
    followers: Vec<(BrokerId, Option<u128>, Option<u128>)>,
}

impl Leader {
    pub(super) fn begin_trace(&mut self, now: Moment, producer: i64, base: Offset, end: Offset) {
        let place = |at: Offset| (at as u64 + producer as u64 % 1024 * 97 + u64::from(self.id.index) * 389) / 1024;
        if place(base) != place(end) && self.writes.trace.is_none() {
            let followers = self.followers.iter().filter(|it| it.counts()).map(|it| (it.broker, None, None)).collect();
            self.writes.trace = Some(Box::new(Trace { producer, base, end, since: now, steps: [None; 3], followers }));
        }
    }

    pub(super) fn advance_trace(&mut self, cx: &Context, held: Offset, known: Offset) {
        let Some(trace) = &mut self.writes.trace else { return };
        let (took, end) = ((cx.now.at - trace.since).as_micros(), Some(trace.end));
        let note = |step: &mut Option<u128>, reached: Option<Offset>| *step = step.or((reached >= end).then_some(took));
        for (step, reached) in trace.steps.iter_mut().zip([self.own.records.synced, Some(held), self.own.high_watermark.synced]) {
            note(step, reached);
        }
        for (broker, records, commit) in &mut trace.followers {
            if let Some(it) = self.followers.iter().find(|it| it.broker == *broker) {
                note(records, it.durability.records.synced);
                note(commit, it.durability.high_watermark.synced);
            }
        }
        if known >= trace.end {
            let Trace { producer, base, steps, followers, .. } = &**trace;
            let at = |step: &Option<u128>| step.unwrap_or(took);
            let steps: String = steps.iter().map(|it| format!(" {}", at(it))).collect();
            let followers: String = followers.iter().map(|(id, a, b)| format!(" {id} {} {}", at(a), at(b))).collect();
            let line = format!("TRACE {producer} {} {base} {took}{steps}{followers}\n", self.id.index);
            eprint!("{line}");
            self.writes.trace = None;
        }
    }
}
