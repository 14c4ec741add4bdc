//! Clients' admin requests, on their way to the controller and back.
//!
//! They are not all idempotent, so one is sent again only when the receiver says that it did nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Moment, Sender};
use shoal_metadata::{Admin, FencingToken, Refusal, RefusalKind, Reply};

const TIME_LIMIT: Duration = Duration::from_secs(8);
const AFTER_WRONG_ADDRESS: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct ForwardedRequests {
    open: BTreeMap<u64, Open>,
}

struct Open {
    admin: Admin,
    fencing_token: Option<FencingToken>,
    /// Whether it takes a password or a right away.
    revokes: bool,
    expires: Moment,
    state: State,
}

enum State {
    SendAt(Moment),
    SentTo(Sender),
}

pub enum Step {
    Send(Sender, u64, Admin, Option<FencingToken>),
    Fail(u64, Reply),
}

impl ForwardedRequests {
    pub fn add(
        &mut self,
        now: Moment,
        token: u64,
        admin: Admin,
        fencing_token: Option<FencingToken>,
        revokes: bool,
    ) {
        self.open.insert(
            token,
            Open { admin, fencing_token, revokes, expires: now + TIME_LIMIT, state: State::SendAt(now) },
        );
    }

    /// Returns the reply if a client still waits for it, and whether its request revokes.
    pub fn handle_reply(&mut self, now: Moment, token: u64, reply: Option<Reply>) -> Option<(Reply, bool)> {
        if reply.is_none() {
            self.open.get_mut(&token)?.state = State::SendAt(now + AFTER_WRONG_ADDRESS);
            return None;
        }
        reply.zip(self.open.remove(&token).map(|open| open.revokes))
    }

    pub fn poll(&mut self, now: Moment, controller: Option<Sender>) -> Vec<Step> {
        let mut steps = Vec::new();
        self.open.retain(|&token, open| {
            let abandoned =
                matches!(open.state, State::SentTo(then) if controller.is_some_and(|now| now != then));
            if abandoned || open.expires <= now {
                let message =
                    "No controller answered, and the request may or may not take effect: try again.";
                steps.push(Step::Fail(token, Err(Refusal::new(RefusalKind::NoController, message))));
                return false;
            }
            if let (State::SendAt(at), Some(controller)) = (&open.state, controller)
                && *at <= now
            {
                open.state = State::SentTo(controller);
                steps.push(Step::Send(controller, token, open.admin.clone(), open.fencing_token.clone()));
            }
            true
        });
        steps
    }

    pub fn deadline(&self, now: Moment) -> Option<Moment> {
        let next = |open: &Open| match open.state {
            State::SendAt(at) if at > now => at,
            _ => open.expires,
        };
        self.open.values().map(next).min()
    }
}
