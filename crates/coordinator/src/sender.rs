//! What a coordinator knows of the connection behind a question, by which it tells one that its client may have given up.

/// Counts what arrives at one broker: connections, requests and elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(u64);

impl Tick {
    pub fn advance(&mut self) -> Self {
        self.0 += 1;
        *self
    }
}

/// The connection over which a question came.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sender {
    pub connection: u64,
    pub opened: Tick,
    /// The question was sent after this, if its client waits for one answer before it sends more.
    pub quiet_since: Tick,
    /// When the request before it went in.
    pub spoke: Tick,
    /// It may have lain behind others on its connection from then until it `arrived` at its handler.
    pub queued: Tick,
    pub arrived: Tick,
    /// Its client was still on the connection after this. It is no later than `arrived`.
    pub present: Tick,
}

/// What must be shown before a question is decided.
#[derive(Clone, Copy, Debug)]
pub struct PresenceCheck {
    /// That its client was present after this.
    pub changed: Tick,
    /// It looks given up, so that a proxy, which is present in its client's place, should have time to pass a close on.
    pub looks_late: bool,
}

impl PresenceCheck {
    pub fn and(self, other: Self) -> Self {
        Self { changed: self.changed.max(other.changed), looks_late: self.looks_late || other.looks_late }
    }
}

impl Sender {
    /// For a producer that may have left this connection by then, without a word to this coordinator.
    pub fn doubt_if_opened_before(self, changed: Tick) -> Option<PresenceCheck> {
        (self.opened.max(self.present) < changed).then_some(PresenceCheck { changed, looks_late: true })
    }
}
