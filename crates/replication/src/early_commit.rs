//! A follower finds out for itself that records are committed, once its leader has [delegated](crate::leader::delegation) that.
//!
//! Such an *early commit* goes to the disk at once, since the acknowledgement waits for it there. In memory the high watermark
//! stays the leader's until the session ends, so no reader here gets ahead of the offsets that the leader gives out.

use shoal_base::{BrokerId, Offset, mark};

use crate::context::Context;
use crate::message::{Fellow, Message, Session};

/// What a follower knows, in one session, of how far each replica that counts has synced.
#[derive(Default)]
pub struct EarlyCommit {
    /// We have confirmed our log this far.
    own: Offset,
    /// The leader has synced this far, and no other follower counted then.
    delegated: Offset,
    pairing: Option<Pairing>,
}

struct Pairing {
    fellow: Fellow,
    /// The leader has synced this far, and this fellow was the only other follower that counted then.
    delegated: Offset,
    /// What the fellow has told us of its log, and we it of ours.
    heard: Offset,
    told: Offset,
}

impl EarlyCommit {
    /// Every replica that counted has synced the log this far.
    pub fn committed(&self) -> Offset {
        let with_fellow = self.pairing.as_ref().map_or(0, |it| it.delegated.min(it.heard));
        self.own.min(self.delegated.max(with_fellow))
    }

    /// Returns whether there may now be something to commit, or to tell a fellow.
    pub fn note_own_sync(&mut self, end: Offset) -> bool {
        let before = self.own;
        self.own = before.max(end);
        self.delegated > before || self.pairing.is_some()
    }

    pub fn delegate(&mut self, end: Offset) {
        self.delegated = end;
    }

    /// Nothing that was said under an earlier pairing counts in this one: that fellow may since have lost its disk.
    pub fn pair(&mut self, fellow: Option<Fellow>) {
        self.pairing = fellow.map(|fellow| Pairing { fellow, delegated: 0, heard: 0, told: self.own });
    }

    pub fn delegate_to_pair(&mut self, end: Offset) {
        self.pairing.iter_mut().for_each(|it| it.delegated = end);
    }

    pub fn hear(&mut self, from: BrokerId, pairing: u32, end: Offset) {
        match self.pairing.as_mut().filter(|it| (it.fellow.broker, it.fellow.pairing) == (from, pairing)) {
            Some(it) => it.heard = it.heard.max(end),
            None => mark!("replication: a fellow's word is of another pairing"),
        }
    }

    pub fn tell_fellow(&mut self, cx: &mut Context, ours: Session) {
        if let Some(it) = self.pairing.as_mut().filter(|it| it.told < self.own) {
            it.told = self.own;
            let Fellow { broker, attempt, pairing } = it.fellow;
            let session = Session { attempt, ..ours };
            cx.broker.links.send(broker, &Message::FellowSynced { session, pairing, end: self.own });
        }
    }
}
