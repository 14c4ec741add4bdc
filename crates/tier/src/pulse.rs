//! Keeps the store with the cluster that is running, against a copy that passes for it.
//!
//! A cloned volume looks just like the original after a power cut. Only the original can say otherwise, by being alive. So a few
//! runs that *hold* the store keep overwriting one object, the *pulse*, which names every run that they know. A new run holds the
//! store once the pulse names it, or has stood still for long. If a run keeps beating that cannot be of its own cluster, that
//! cluster is a copy, and takes a [`Lineage`] of its own.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_base::{Incarnation, Moment, Sender, Version, crc32c, decode, encode};
use shoal_metadata::{Image, Lineage};

use crate::job::{Failure, Outcome, Place, Work};
use crate::lanes::{Lane, Lanes};
use crate::owner::{SPONSORS, folder_of};

pub const MOST_JOBS: usize = 1;
const BEAT: Duration = Duration::from_secs(8);
/// A run's first beats come as often as others look, so that a copy which has waited with it soon knows.
const QUICK_BEATS: u64 = 10;
const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// Twice as long for a run at a new address, so that an original which restarts meanwhile comes first.
const SILENCE: Duration = Duration::from_secs(15);
/// A failed beat or look is tried again within this.
pub const RETRY: Duration = Duration::from_secs(2);
/// With a store that is well, no doubt lasts so long.
const LONG_DOUBT: Duration = Duration::from_secs(35);
/// A run that has ended leaves one beat, and another may land late.
const BEATS_OF_THE_LIVING: usize = 3;

#[derive(Debug, Serialize, Deserialize)]
pub struct Beat {
    author: Incarnation,
    /// How many of its puts have been answered.
    number: u64,
    runs: Vec<(Incarnation, SocketAddr)>,
}

#[derive(Default)]
pub struct Pulse {
    pub holds_store: bool,
    /// The lineage that this cluster was found to share with another.
    pub copy_of: Option<Lineage>,
    /// When the last job began, and the newest runs of the metadata by then.
    last: Option<(Moment, Vec<(Incarnation, SocketAddr)>)>,
    seen: Option<Stillness>,
    doubted_since: Option<Moment>,
    /// For each author that had ended, or never been, by our metadata: its latest number, and how many were seen.
    strangers: BTreeMap<Incarnation, (u64, usize)>,
    /// It has felt the pulse, and that does not show it to be at a new address.
    is_at_home: bool,
    /// It has taken the store on nobody's word, so that others may be about to. Or its last beat has failed.
    owes_beat: bool,
    beats: u64,
    pub look_at: Option<Moment>,
}

/// How long one object has been seen to stand still. While looks fail, whoever beats may fail too, so only the stretches
/// between failures count.
struct Stillness {
    object: Bytes,
    /// What one stretch needs by itself.
    silence: Duration,
    /// From its first answer to its last question.
    stretch: Option<Range<Moment>>,
    /// The earlier stretches, each without the time that a failed beat takes to be repeated.
    earlier: Duration,
}

impl Stillness {
    /// Several stretches need more than one, so that what came before an outage never shortens the wait for a living original.
    fn is_enough_at(&self) -> Option<Moment> {
        let left = RETRY + (self.silence + SILENCE).saturating_sub(self.earlier);
        Some(self.stretch.as_ref()?.start + self.silence.min(left))
    }

    fn interrupt(&mut self) {
        if let Some(Range { start, end }) = self.stretch.take() {
            self.earlier += (end - start).saturating_sub(RETRY);
        }
    }
}

impl Pulse {
    /// When it is news that uploads still wait.
    pub fn overdue_at(&self) -> Option<Moment> {
        self.doubted_since.map(|since| since + LONG_DOUBT)
    }

    /// Whether some sign speaks against this run, or it has yet to look.
    pub fn is_doubted(&self) -> bool {
        !self.holds_store && (!self.is_at_home || self.strangers.values().any(|it| it.1 > 1))
    }

    pub fn take_store(&mut self) {
        if !self.holds_store {
            (self.holds_store, self.owes_beat, self.copy_of) = (true, true, None);
        }
    }

    pub fn poll(&mut self, now: Moment, image: &Image, me: Sender, lanes: &mut Lanes) {
        self.doubted_since = self.is_doubted().then(|| self.doubted_since.unwrap_or(now));
        let runs = Vec::from_iter(image.brokers().map(|it| (it.incarnation(), it.registration.peer_address)));
        let mut beating = image.brokers().filter(|it| it.is_live()).take(SPONSORS);
        let due = match &self.last {
            _ if self.copy_of.is_some() || self.holds_store && image.version < Version::V11 => None,
            Some((at, _)) if !self.holds_store => {
                let silent_at = self.seen.as_ref().and_then(Stillness::is_enough_at);
                silent_at.into_iter().chain([*at + LOOK_AGAIN]).min()
            }
            Some((at, named)) if !self.owes_beat => {
                let pause = if self.beats < QUICK_BEATS { LOOK_AGAIN } else { BEAT };
                beating.any(|it| it.id() == me.id).then_some(if *named == runs { *at + pause } else { now })
            }
            _ => Some(now),
        };
        self.look_at = due.filter(|&at| now < at);
        if due.is_some_and(|at| at <= now) && lanes.has_room(now, Lane::Pulse, MOST_JOBS) {
            let work = match self.holds_store {
                true => Work::Beat(Beat { author: me.incarnation, number: self.beats, runs: runs.clone() }),
                false => Work::FeelPulse,
            };
            lanes.begin(now, Lane::Pulse, &folder_of(image), work);
            (self.last, self.owes_beat) = (Some((now, runs)), false);
        }
    }

    pub fn handle_done(&mut self, now: Moment, me: Sender, lineage: Lineage, outcome: Option<Outcome>) {
        match outcome {
            Some(Outcome::Pulse(_)) if self.holds_store => {}
            Some(Outcome::Pulse(None)) => self.take_store(),
            Some(Outcome::Pulse(Some(object))) => self.handle_object(now, me, lineage, object),
            Some(_) => self.beats += 1,
            None if self.holds_store => self.owes_beat = true,
            None => self.seen.iter_mut().for_each(Stillness::interrupt),
        }
    }

    fn handle_object(&mut self, now: Moment, me: Sender, lineage: Lineage, object: Bytes) {
        let (asked, ours) = self.last.as_ref().expect("a job has begun");
        let beat = Beat::read(&object);
        let has_moved = beat.as_ref().is_none_or(|it| it.runs.iter().all(|it| it.1 != me.address));
        let silence = if has_moved { 2 * SILENCE } else { SILENCE };
        self.is_at_home = beat.is_none() || !has_moved;
        match beat {
            Some(beat) if beat.runs.iter().any(|it| it.0 == me.incarnation) => {
                return self.holds_store = true;
            }
            Some(Beat { author, number, .. }) if ours.iter().all(|it| it.0 != author) => {
                let seen = self.strangers.entry(author).or_insert((number, 1));
                *seen = (number.max(seen.0), seen.1 + usize::from(seen.0 < number));
                self.copy_of = (seen.1 >= BEATS_OF_THE_LIVING).then_some(lineage);
            }
            _ => {}
        }
        self.seen.take_if(|it| it.object != object);
        let seen =
            self.seen.get_or_insert(Stillness { object, silence, stretch: None, earlier: Duration::ZERO });
        let stretch = seen.stretch.get_or_insert(now..now);
        stretch.end = stretch.end.max(*asked);
        if seen.is_enough_at().is_some_and(|at| at <= *asked) {
            self.take_store();
        }
    }
}

impl Beat {
    fn read(object: &[u8]) -> Option<Self> {
        let (beat, checksum) = object.split_last_chunk()?;
        (crc32c(beat).to_le_bytes() == *checksum).then(|| decode(beat).ok())?
    }
}

impl Place<'_> {
    pub fn beat(&self, beat: &Beat) -> Result<(), Failure> {
        let mut object = encode(beat);
        object.extend(crc32c(&object).to_le_bytes());
        self.find_marker()?;
        Ok(self.store.put(&self.key_of_pulse(), object.into())?)
    }

    pub fn feel_pulse(&self) -> Result<Outcome, Failure> {
        Ok(Outcome::Pulse(self.get_if_there(&self.key_of_pulse(), None)?))
    }

    fn key_of_pulse(&self) -> String {
        format!("{}/pulse", self.folder)
    }
}

#[cfg(test)]
shoal_golden::pin!("tier-pulse": Beat);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_more_stillness_than_a_living_original_leaves_shortens_the_wait_after_an_outage() {
        let wait_after = |stretches: &[Duration]| {
            let mut seen =
                Stillness { object: Bytes::new(), silence: SILENCE, stretch: None, earlier: Duration::ZERO };
            for &length in stretches {
                seen.stretch = Some(Moment::START..Moment::START + length);
                seen.interrupt();
            }
            seen.stretch = Some(Moment::START..Moment::START);
            seen.is_enough_at().unwrap() - Moment::START
        };
        assert_eq!(wait_after(&[BEAT]), SILENCE);
        assert_eq!(wait_after(&[RETRY; 100]), SILENCE);
        assert_eq!(wait_after(&[BEAT; 5]), RETRY);
    }
}
