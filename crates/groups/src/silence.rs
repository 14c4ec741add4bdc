//! For how long new coordinators have waited for each member in vain.
//!
//! Heartbeats are not written down, so a new coordinator must give every member a whole session. A dead member would
//! then keep its partitions for as long as the coordinator keeps moving. So it is written down, step by step, how much of
//! such a session has passed, and whoever coordinates next waits only for the rest.

use std::collections::BTreeMap;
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
    /// Only of a session that the member was given without asking: its whole length.
    unasked: Option<Duration>,
    pub expires: Moment,
}

impl Session {
    pub fn begin(cx: &mut Context, length: Duration) -> Self {
        Self { unasked: None, expires: cx.wake_at(cx.now() + length) }
    }
}

/// By member, the session of which so much is on record as passed. Any other shows that the member has spoken since.
#[derive(Default)]
pub struct Silences(BTreeMap<String, (Session, Duration)>);

impl Silences {
    pub fn restore(&mut self, member: &str, passed_ms: Option<u64>) {
        self.0.remove(member);
        self.0
            .extend(passed_ms.map(|ms| (member.to_owned(), (Session::default(), Duration::from_millis(ms)))));
    }

    /// Shortens the sessions that a new coordinator has just given to the silent.
    pub fn resume<'a>(
        &mut self,
        cx: &mut Context,
        sessions: impl Iterator<Item = (&'a String, &'a mut Session)>,
    ) {
        for (member, session) in sessions {
            let length = session.expires - cx.now();
            session.unasked = Some(length);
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
        for (member, &mut session) in sessions {
            let Some(length) = session.unasked.filter(|_| cx.now() < session.expires) else { continue };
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
