//! How often one link is written while its packets queue in the network (`journal/packets-follow-records.md`).
//!
//! A frame costs a packet however little it holds. So a link whose round trip has grown leaves a gap between its small frames,
//! and batches, confirmations and commits share the next. As in TCP Vegas, only the time beyond the shortest round trip counts,
//! so distance changes nothing. Neither does a slow disk or a busy broker: the *echo* of a *stamp* waits for no sync, and
//! the time that either may have spent in a broker is left out.
//!
//! Stamps and their echoes are frames of their own, but leave only in the same write as another. Since version 13.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use shoal_base::{Frame, Moment, mark};

use crate::link::BadFrame;

/// No other frame begins with either: they are neither a section's address nor a message's variant.
const STAMP: u8 = 0xfd;
const ECHO: u8 = 0xfc;

const BETWEEN_STAMPS: Duration = Duration::from_millis(50);
/// While the link may not gather, it only keeps its shortest round trip known.
const BETWEEN_STAMPS_AT_REST: Duration = Duration::from_secs(2);
/// A stamp that has found no frame to leave with for so long is not answered, since the two clocks may differ in pace.
const LONGEST_HELD: Duration = Duration::from_millis(100);
/// The least of so many round trips counts, so that one lost packet changes nothing.
const SAMPLES: usize = 3;
/// A frame leaves at the end of its turn, which may be so much later than its stamp says.
const USUAL_QUEUEING: Duration = Duration::from_millis(2);
/// The gap grows at once to this many times the queueing. So a short queue is enough to keep it.
const TIMES_THE_QUEUEING: u32 = 6;
/// It shrinks by this much with each round trip that is timed, since the queue would return with the packets.
const STEP_DOWN: Duration = Duration::from_micros(250);
/// So a spike is forgotten within 5 s.
const MOST_REMEMBERED: Duration = Duration::from_millis(24);
/// More bytes than this are worth a packet.
const FULL_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Beat {
    written_at: Moment,
    stamped_at: Option<Moment>,
    /// The peer's unanswered stamp, and when it was read.
    heard: Option<(Stamp, Moment)>,
    shortest_trip: Option<Duration>,
    /// How much longer than that the last ones surely were.
    queueing: [Duration; SAMPLES],
    gap: Duration,
}

#[derive(Clone, Copy)]
struct Stamp {
    /// Since its writer's start. An echo adds the time for which it has held the stamp.
    written: Duration,
    /// The longest that it can have lain in a socket, while a broker was busy or slept.
    unread: Duration,
}

impl Stamp {
    fn frame(self, kind: u8) -> Frame {
        let mut bytes = vec![kind];
        [self.written, self.unread].iter().for_each(|it| bytes.put_u64(it.as_micros() as u64));
        Bytes::from(bytes).into()
    }
}

impl Beat {
    /// Returns whether the frame was a stamp or an echo. It may have lain `unread` for so long.
    pub fn hear(&mut self, now: Moment, unread: Duration, frame: &[u8]) -> Result<bool, BadFrame> {
        let Some((&kind @ (STAMP | ECHO), mut rest)) = frame.split_first() else { return Ok(false) };
        let mut take = || {
            rest.try_get_u64()
                .map(Duration::from_micros)
                .map_err(|_| BadFrame::Protocol("a stamp is cut short"))
        };
        let stamp = Stamp { written: take()?, unread: take()? + unread };
        match kind {
            STAMP => self.heard = Some((stamp, now)),
            _ => self.note_trip((now - Moment::START).saturating_sub(stamp.written), stamp.unread),
        }
        Ok(true)
    }

    fn note_trip(&mut self, trip: Duration, unread: Duration) {
        let shortest = *self.shortest_trip.insert(self.shortest_trip.map_or(trip, |it| it.min(trip)));
        self.queueing.rotate_right(1);
        self.queueing[0] = trip.saturating_sub(shortest + unread + USUAL_QUEUEING);
        let queueing = self.queueing.into_iter().min().unwrap_or_default();
        self.gap =
            (queueing * TIMES_THE_QUEUEING).min(MOST_REMEMBERED).max(self.gap.saturating_sub(STEP_DOWN));
    }

    pub fn gap(&self, longest: Duration) -> Duration {
        self.gap.min(longest)
    }

    /// When so many bytes are to leave, if no gap may be longer than this.
    pub fn due(&self, bytes: usize, longest: Duration) -> Moment {
        if bytes >= FULL_BYTES { Moment::START } else { self.written_at + self.gap(longest) }
    }

    /// The link is written now. Returns the frames that go first.
    pub fn write(
        &mut self,
        now: Moment,
        has_stamps: bool,
        longest: Duration,
    ) -> impl Iterator<Item = Frame> + use<> {
        mark!("replication: a link has gathered, since its packets queue", if !self.gap(longest).is_zero());
        self.written_at = now;
        let between = if longest.is_zero() { BETWEEN_STAMPS_AT_REST } else { BETWEEN_STAMPS };
        let stamp = (has_stamps && self.stamped_at.is_none_or(|at| now - at >= between)).then(|| {
            self.stamped_at = Some(now);
            Stamp { written: now - Moment::START, unread: Duration::ZERO }.frame(STAMP)
        });
        let heard = self.heard.take().filter(|&(_, at)| now - at <= LONGEST_HELD);
        let echo =
            heard.map(|(stamp, at)| Stamp { written: stamp.written + (now - at), ..stamp }.frame(ECHO));
        stamp.into_iter().chain(echo)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST: Duration = Duration::from_millis(16);

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Two ends, whose clocks differ by an hour.
    #[derive(Default)]
    struct Ends {
        ours: Beat,
        theirs: Beat,
        now: Moment,
    }

    impl Ends {
        /// The gap after so many round trips, in each of which the peer read the stamp late, and held it.
        fn gap_after(&mut self, trips: u32, way: Duration, unread: Duration, held: Duration) -> Duration {
            for _ in 0..trips {
                let stamp = self.ours.write(self.now, true, LONGEST).next().unwrap().to_bytes();
                let read_at = self.now + ms(3_600_000) + way + unread;
                assert!(self.theirs.hear(read_at, unread, &stamp).unwrap());
                self.now = self.now + way + unread + held + way;
                for echo in self.theirs.write(read_at + held, false, LONGEST) {
                    assert!(self.ours.hear(self.now, ms(0), &echo.to_bytes()).unwrap());
                }
                self.now = self.now + BETWEEN_STAMPS;
            }
            self.ours.gap(LONGEST)
        }
    }

    #[test]
    fn only_lasting_queues_in_the_network_make_a_gap() {
        let ends = &mut Ends::default();
        assert_eq!(ends.gap_after(9, ms(30), ms(0), ms(0)), ms(0), "distance");
        assert_eq!(ends.gap_after(9, ms(30), ms(20), ms(0)), ms(0), "a busy peer");
        assert_eq!(ends.gap_after(9, ms(30), ms(0), ms(20)), ms(0), "the peer's own gap");
        assert_eq!(ends.gap_after(2, ms(300), ms(0), ms(0)), ms(0), "a lost packet");
        assert_eq!(ends.gap_after(1, ms(30), ms(0), ms(0)), ms(0));
        assert_eq!(ends.gap_after(3, ms(32), ms(0), ms(0)), ms(12), "a short queue");
        assert_eq!(ends.gap_after(3, ms(300), ms(0), ms(0)), LONGEST, "a long one");
        assert_eq!(ends.ours.due(FULL_BYTES, LONGEST), Moment::START, "a full frame");
        assert_eq!(ends.gap_after(100, ms(30), ms(0), ms(0)), ms(0), "afterwards");
    }

    #[test]
    fn stamps_have_their_golden_bytes_and_short_ones_are_refused() {
        let (mut beat, at) = (Beat::default(), |micros| Moment::START + Duration::from_micros(micros));
        let stamp = b"\xfd\0\0\0\0\0\0\0\x01\0\0\0\0\0\0\0\0";
        assert!(beat.hear(at(5), Duration::from_micros(2), stamp).unwrap());
        let written = Vec::from_iter(beat.write(at(9), true, LONGEST).map(|it| it.to_bytes())).concat();
        let golden = b"\xfd\0\0\0\0\0\0\0\x09\0\0\0\0\0\0\0\0\xfc\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0\x02";
        assert_eq!(written, golden);
        (1..stamp.len()).for_each(|end| assert!(beat.hear(at(9), ms(0), &stamp[..end]).is_err()));
    }
}
