//! The controller's answers to brokers that must know whether their metadata is still the newest.
//!
//! An answer is a read and no entry, since brokers ask whenever something has expired, and every entry costs every
//! broker something. It waits for the voters to answer the next of the heartbeats that go out anyway,
//! and only for an operator do they go out early.

use std::collections::VecDeque;
use std::iter;

use serde::{Deserialize, Serialize};
use shoal_base::Sender;
use shoal_metadata::Issued;
use shoal_quorum::{Quorum, Read};

/// Beyond this questions are dropped, and their senders repeat them.
const MOST_WAITING: usize = 10_000;

/// The metadata had no entry after `index` at some moment after `to` chose `number`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Echo {
    pub to: Sender,
    pub number: u64,
    pub index: u64,
    /// Present if it was asked for an admin request.
    pub issued: Option<Issued>,
}

struct Question {
    from: Sender,
    via: Sender,
    number: u64,
    is_for_admin: bool,
    read: Read,
}

#[derive(Default)]
pub struct Echoes(VecDeque<Question>);

impl Echoes {
    /// The answer goes back the way that the question came, which may be a detour.
    pub fn hear(&mut self, quorum: &Quorum, from: Sender, via: Sender, number: u64, is_for_admin: bool) {
        if self.0.len() < MOST_WAITING {
            self.0.push_back(Question { from, via, number, is_for_admin, read: quorum.begin_read() });
        }
    }

    /// Each comes with whom to give it to.
    pub fn take_due(&mut self, quorum: &Quorum, issued: Issued) -> Vec<(Sender, Echo)> {
        let index = quorum.image().index;
        let due = iter::from_fn(|| self.0.pop_front_if(|oldest| quorum.has_read(oldest.read)));
        due.map(|Question { from, via, number, is_for_admin, .. }| {
            (via, Echo { to: from, number, index, issued: is_for_admin.then_some(issued) })
        })
        .collect()
    }
}
