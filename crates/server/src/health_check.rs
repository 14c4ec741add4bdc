//! The answer to a health check passes through every thread that stands between a client and its answer.
//!
//! Each gets a share of it, and lets go of that at the end of its next turn. The last to do so sends it. So one thread that is stuck
//! looks like a stuck data thread: the broker is fenced, its clients are hung up on, and `/livez` fails.

use std::sync::Arc;

use shoal_node::{ControlInput, FromData};

use crate::events::Mailbox;
use crate::mail::ControlMail;

#[derive(Clone)]
pub struct HealthCheck {
    _answer: Arc<Answer>,
}

struct Answer {
    word: Option<FromData>,
    control: Mailbox<ControlMail>,
}

impl HealthCheck {
    pub fn new(word: FromData, control: Mailbox<ControlMail>) -> Self {
        Self { _answer: Arc::new(Answer { word: Some(word), control }) }
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if let Some(word) = self.word.take() {
            self.control.send(ControlMail::Input(ControlInput::Data(word)));
        }
    }
}
