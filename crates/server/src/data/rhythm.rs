//! When a data thread waits for syncs itself, and how long it then rests.
//!
//! Such a thread would go from one sync straight to the next, and pay for a sync and a packet to each partner every time. It would
//! never look [short of CPU](shoal_node::ThreadTimes), since it sleeps in the syncs. So where that is dear it rests, as far as
//! [its producers bear it](shoal_node::DataPlane::wish_for_pace). See journal/resting-between-syncs.md.

use std::mem;
use std::time::Duration;

/// A data thread whose turns take less than this on average, beside their syncs, has the time to wait for those. It
/// is less than the clients' part of a turn, so one that is behind with them never waits.
const SHORT_TURN: Duration = Duration::from_micros(900);
/// About so many turns, or rounds, make an average.
const RECENT: u32 = 8;
/// Rounds of so little work earn no rest, which would double a quick write's wait.
const CHEAP_ROUND: Duration = Duration::from_micros(250);
/// Work beyond that earns this many times as much. Resting makes the next round larger, so with more a beat could keep itself up.
const REST_FOR_WORK: u32 = 2;
/// Of a stall, only so much counts.
const LONGEST_COUNTED: Duration = Duration::from_millis(2);

/// A *round* is all the turns from one sync to the next.
#[derive(Default)]
pub struct Rhythm {
    mean_turn: Duration,
    /// In this round so far.
    worked: Duration,
    /// Of the recent rounds: their work, and the wait for their syncs.
    mean_work: Duration,
    mean_wait: Duration,
}

impl Rhythm {
    /// The thread has served its clients and polled for so long.
    pub fn note_turn(&mut self, took: Duration) {
        follow(&mut self.mean_turn, took);
        self.note_work(took);
    }

    pub fn note_work(&mut self, took: Duration) {
        self.worked += took;
    }

    /// `waited` is `None` if the sync was handed over. The next one then gathers its work while that runs.
    pub fn note_sync(&mut self, waited: Option<Duration>) {
        let worked = mem::take(&mut self.worked);
        let (worked, waited) = waited.map_or_else(Default::default, |waited| (worked, waited));
        follow(&mut self.mean_work, worked.min(LONGEST_COUNTED));
        follow(&mut self.mean_wait, waited.min(LONGEST_COUNTED));
    }

    pub fn are_turns_short(&self) -> bool {
        self.mean_turn < SHORT_TURN
    }

    /// From the start of one turn to that of the next.
    pub fn beat(&self) -> Duration {
        let rest = self.mean_work.saturating_sub(CHEAP_ROUND) * REST_FOR_WORK;
        if rest.is_zero() { rest } else { self.mean_wait + self.mean_work + rest }
    }
}

fn follow(mean: &mut Duration, latest: Duration) {
    *mean = (*mean * (RECENT - 1) + latest) / RECENT;
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After many rounds of these turns and that wait, in µs.
    fn beat_after(rhythm: &mut Rhythm, turns: &[u64], waited: Option<u64>) -> u128 {
        for _ in 0..200 {
            turns.iter().for_each(|&took| rhythm.note_turn(Duration::from_micros(took)));
            rhythm.note_sync(waited.map(Duration::from_micros));
        }
        rhythm.beat().as_micros().next_multiple_of(10)
    }

    #[test]
    fn only_dear_rounds_between_its_own_syncs_earn_a_rest() {
        let rhythm = &mut Rhythm::default();
        assert_eq!(beat_after(rhythm, &[400], Some(500)), 1200);
        assert_eq!(beat_after(rhythm, &[200, 200], Some(500)), 1200, "a sync was put off for a turn");
        assert_eq!(beat_after(rhythm, &[400], None), 0);
        assert_eq!(beat_after(rhythm, &[240], Some(1000)), 0);
    }

    #[test]
    fn a_stall_hardly_lengthens_the_rest() {
        let mut rhythm = Rhythm::default();
        rhythm.note_work(Duration::from_secs(1));
        rhythm.note_sync(Some(Duration::from_secs(1)));
        assert!(rhythm.beat() < Duration::from_millis(1));
    }
}
