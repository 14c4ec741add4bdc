//! The members that a new coordinator has waited for in vain, for half of their session.
//!
//! Heartbeats are not written down, so a new coordinator must give every member a whole session. A dead member would
//! then keep its partitions for as long as the coordinator keeps moving. So once half of such a session has passed,
//! that is written down, and whoever coordinates next waits only for the other half.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::Moment;

use crate::context::Context;
use crate::record::Key;

/// A member's time-out as it runs.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Session {
    /// Only of a session that the member was given without asking.
    half_over: Option<Moment>,
    pub expires: Moment,
}

impl Session {
    pub fn begin(cx: &mut Context, length: Duration) -> Self {
        Self { half_over: None, expires: cx.wake_at(cx.now() + length) }
    }
}

/// By member, the session that is half over. Any other shows that the member has spoken since.
#[derive(Default)]
pub struct Silences(BTreeMap<String, Session>);

impl Silences {
    pub fn restore(&mut self, member: &str, is_silent: bool) {
        self.0.remove(member);
        self.0.extend(is_silent.then(|| (member.to_owned(), Session::default())));
    }

    /// Halves the sessions that a new coordinator has just given to the silent.
    pub fn resume<'a>(
        &mut self,
        cx: &mut Context,
        sessions: impl Iterator<Item = (&'a String, &'a mut Session)>,
    ) {
        for (member, session) in sessions {
            let half_over = cx.wake_at(cx.now() + (session.expires - cx.now()) / 2);
            match self.0.get_mut(member) {
                Some(known) => {
                    *session = Session { half_over: Some(cx.now()), expires: half_over };
                    *known = *session;
                }
                None => session.half_over = Some(half_over),
            }
        }
    }

    pub fn note<'a>(
        &mut self,
        cx: &mut Context,
        sessions: impl Iterator<Item = (&'a String, &'a mut Session)>,
    ) {
        for (member, &mut session) in sessions {
            let Some(half_over) = session.half_over else { continue };
            if half_over > cx.now() {
                cx.wake_at(half_over);
            } else if self.0.insert(member.clone(), session).is_none() {
                cx.save(Key::Silence(member), &true);
            }
        }
    }

    /// Must follow whatever may have renewed a session, so that no member is answered while it is on record as silent.
    pub fn forget_ended(&mut self, cx: &mut Context, session_of: impl Fn(&str) -> Option<Session>) {
        for (member, _) in self.0.extract_if(.., |member, known| session_of(member) != Some(*known)) {
            cx.erase(Key::Silence(&member));
        }
    }
}
