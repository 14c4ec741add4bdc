//! For how long new coordinators have waited for each member in vain.
//!
//! Heartbeats are not written down, so a new coordinator must give every member a whole session. A dead member would
//! then keep its partitions for as long as the coordinator keeps moving. So it is written down, step by step, how much of
//! such a session has passed, and whoever coordinates next waits only for the rest.
//!
//! A coordinator that loads its log again within one term knows more, since no other can have heard anybody. A member that had
//! been silent there for half a session gets only the other half.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::Moment;

use crate::context::Context;
use crate::record::Key;

/// With the usual session, a step is about the time between two heartbeats. In less, the live are as silent as the dead.
const STEPS: u32 = 16;
const SHORTEST_STEP: Duration = Duration::from_secs(1);

/// A member's time-out as it runs.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Session {
    length: Duration,
    /// The member was given it without asking.
    is_unasked: bool,
    pub expires: Moment,
}

impl Session {
    pub fn begin(cx: &mut Context, length: Duration) -> Self {
        Self { length, is_unasked: false, expires: cx.wake_at(cx.now() + length) }
    }

    /// Half its length, if more than that had passed by then.
    pub fn half_passed_by(self, at: Moment) -> Option<Duration> {
        Some(self.length / 2).filter(|&half| self.expires < at + half)
    }
}

/// A member of a group, and how much of its session counts as passed.
pub type LongSilent = (Arc<str>, String, Duration);

/// By member, the session of which so much is on record as passed. Any other shows that the member has spoken since.
#[derive(Default)]
pub struct Silences(BTreeMap<String, (Session, Duration)>);

impl Silences {
    pub fn restore(&mut self, member: &str, passed_ms: Option<u64>) {
        self.0.remove(member);
        self.0
            .extend(passed_ms.map(|ms| (member.to_owned(), (Session::default(), Duration::from_millis(ms)))));
    }

    /// What this coordinator saw pass before it loaded again, which counts as if it were on record.
    pub fn recall(&mut self, member: String, passed: Duration) {
        let (_, known) = self.0.entry(member).or_default();
        *known = passed.max(*known);
    }

    /// What counts as passed, unless the member has spoken since.
    pub fn passed(&self, member: &str, session: Session) -> Option<Duration> {
        self.0.get(member).filter(|(known, _)| *known == session).map(|&(_, passed)| passed)
    }

    /// Shortens the sessions that a new coordinator has just given to the silent.
    pub fn resume<'a>(
        &mut self,
        cx: &mut Context,
        sessions: impl Iterator<Item = (&'a String, &'a mut Session)>,
    ) {
        for (member, session) in sessions {
            let length = session.length;
            session.is_unasked = true;
            if let Some((known, passed)) = self.0.get_mut(member) {
                session.expires = cx.wake_at(cx.now() + length.saturating_sub(*passed));
                *known = *session;
            }
            cx.wake_at(cx.now() + step_of(length));
        }
    }

    pub fn note<'a>(
        &mut self,
        cx: &mut Context,
        sessions: impl Iterator<Item = (&'a String, &'a mut Session)>,
    ) {
        let now = cx.now();
        for (member, &mut session) in sessions.filter(|(_, it)| it.is_unasked && now < it.expires) {
            let length = session.length;
            let passed = length.saturating_sub(session.expires - cx.now());
            let mut unwritten = passed.saturating_sub(self.0.get(member).map_or(Duration::ZERO, |it| it.1));
            if unwritten >= step_of(length) {
                self.0.insert(member.clone(), (session, passed));
                cx.save(Key::Silence(member), &(passed.as_millis() as u64));
                unwritten = Duration::ZERO;
            }
            cx.wake_at(cx.now() + (step_of(length) - unwritten));
        }
    }

    /// Must follow whatever may have renewed a session, so that no member is answered while it is on record as silent.
    pub fn forget_ended(&mut self, cx: &mut Context, session_of: impl Fn(&str) -> Option<Session>) {
        for (member, _) in self.0.extract_if(.., |member, (known, _)| session_of(member) != Some(*known)) {
            cx.erase(Key::Silence(&member));
        }
    }
}

/// A moment has no fraction of a microsecond, so an alarm for the end of a finer step would ring before it, for ever.
fn step_of(session: Duration) -> Duration {
    Duration::from_millis((session / STEPS).as_millis() as u64).max(SHORTEST_STEP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_has_passed_when_its_alarm_rings() {
        for step in (44_990..45_010).map(Duration::from_millis).map(step_of) {
            assert!(Moment::START + step - Moment::START >= step);
        }
    }
}
