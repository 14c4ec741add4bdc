//! The taking side: when to stop waiting for a push, and whom to pull from.

use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, RoundTrip, Sender};

/// A nudge may outrun the entry by this much before the parent is taken to be stalled.
const PUSH_PATIENCE: Duration = Duration::from_millis(50);
/// For an entry that changes every partition to be applied in each row of the tree, with much to spare.
const DESCENT_PER_PARTITION: Duration = Duration::from_micros(10);
const MOST_COUNTED: usize = 200_000;
/// Doubles with each pull that goes unanswered, so that a large snapshot on a slow link is not asked for
/// over and over.
const PULL_PATIENCE: Duration = Duration::from_millis(200);
const MOST_DOUBLINGS: u32 = 3;

/// What it means that a peer is ahead of us.
#[derive(Clone, Copy)]
pub enum Push {
    NotComing,
    /// Our parent's row has the entry.
    Due,
    /// The peer may be a voter, rows above us, and would be swamped if all who heard from it pulled.
    Descending {
        partitions: usize,
    },
}

impl Push {
    fn patience(self, trip: Duration) -> Duration {
        match self {
            Self::NotComing => Duration::ZERO,
            Self::Due => PUSH_PATIENCE + trip / 2,
            Self::Descending { partitions } => {
                PUSH_PATIENCE + trip + DESCENT_PER_PARTITION * partitions.min(MOST_COUNTED) as u32
            }
        }
    }
}

#[derive(Default)]
pub struct CatchUp {
    pub round_trip: RoundTrip,
    /// A peer that said it was ahead of us, and how far.
    source: Option<(Sender, u64)>,
    /// Pull at that moment, unless that index has been applied.
    due: Option<(Moment, u64)>,
    /// Whom we are pulling from, and until when we wait.
    pulling: Option<(BrokerId, Moment)>,
    unanswered: u32,
}

impl CatchUp {
    /// `peer` has applied more than we have. Only a push that is under way is worth waiting for.
    pub fn note_ahead(&mut self, now: Moment, peer: Sender, index: u64, push: Push) {
        if self.source.is_none() || !matches!(push, Push::Descending { .. }) {
            self.source = Some((peer, index));
        }
        let at = now + push.patience(self.round_trip.usual);
        if self.due.is_none_or(|(due, _)| at < due) {
            self.due = Some((at, index));
        }
    }

    pub fn note_delivery(&mut self, from: BrokerId) {
        if self.pulling.take_if(|(source, _)| *source == from).is_some() {
            self.unanswered = 0;
        }
    }

    pub fn handle_lost(&mut self, now: Moment, id: BrokerId) {
        if let Some((_, until)) = self.pulling.as_mut().filter(|(source, _)| *source == id) {
            *until = now;
        }
    }

    /// Whether a pull has just failed, so that another source should be found.
    pub fn give_up(&mut self, now: Moment) -> bool {
        let Some((silent, _)) = self.pulling.take_if(|(_, until)| *until <= now) else { return false };
        self.unanswered += 1;
        self.source.take_if(|(source, _)| source.id == silent);
        true
    }

    /// Returns whom to pull from now.
    pub fn poll(&mut self, now: Moment, applied: u64) -> Option<SocketAddr> {
        self.source.take_if(|(_, index)| *index <= applied);
        let Some((source, newest)) = self.source else {
            self.due = None;
            return None;
        };
        self.due.take_if(|(_, index)| *index <= applied);
        let (at, _) = *self.due.get_or_insert((now + PUSH_PATIENCE, newest));
        if now < at || self.pulling.is_some() {
            return None;
        }
        (self.source, self.due) = (None, None);
        let patience = PULL_PATIENCE * (1 << self.unanswered.min(MOST_DOUBLINGS)) + self.round_trip.usual;
        self.pulling = Some((source.id, now + patience));
        Some(source.address)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.pulling.map(|(_, until)| until).or(self.due.map(|(at, _)| at))
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::Incarnation;

    use super::*;

    #[test]
    fn a_large_cluster_pulls_from_the_row_above_and_not_from_the_voter_that_spoke_first() {
        let peer = |id: u8| Sender {
            id: BrokerId(id.into()),
            incarnation: Incarnation(1),
            address: ([10, 0, 0, id], 9093).into(),
        };
        let (voter, neighbour, hearsay) = (peer(0), peer(30), Push::Descending { partitions: 40_000 });
        let at = |ms| Moment::START + Duration::from_millis(ms);
        let mut catch_up = CatchUp::default();
        catch_up.note_ahead(at(0), voter, 8, hearsay);
        assert_eq!(catch_up.poll(at(100), 7), None);
        catch_up.note_ahead(at(100), neighbour, 8, Push::Due);
        catch_up.note_ahead(at(110), voter, 8, hearsay);
        assert_eq!(catch_up.poll(at(150), 7), Some(neighbour.address));
    }
}
