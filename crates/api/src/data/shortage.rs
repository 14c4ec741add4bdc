//! How long work may gather: not at all, unless CPU, packets or the disk's operations are short.
//!
//! Gathering saves all three, and adds about five times its length to every write. So the limit grows while a shortage is
//! measured, and otherwise falls back to zero. It settles at the least that relieves the shortage.
//!
//! - CPU is short if the data thread has little time to spare, waits for a core, or has needed I/O threads.
//! - Packets and the disk's operations are short if most writes queue. As in delay-based congestion control (TCP Vegas), only
//!   the wait beyond the shortest one ever seen counts, so mere distance changes nothing. The limit follows the median, so a
//!   slow follower that only a few writes wait for does not move it.
//!
//! With CPU to spare, the thread does not wait for syncs either. That takes a third off a write, for twice the CPU.
//!
//! See journal/gathering-on-demand.md and journal/gathering-under-congestion.md.

use std::time::Duration;

use shoal_base::mark;
use shoal_metadata::Settings;

/// A data thread that runs or could run for this share of the time is short of CPU. It is below the share at which
/// I/O threads are hired, which cost more than gathering does.
const BUSY: f64 = 0.75;
/// So is one that waits for a core for this share of the time that it runs, as among many brokers on few cores.
const CONTENDED: f64 = 0.25;
/// One that stays under this share can afford twice the CPU.
const IDLE: f64 = 0.4;
/// The limit settles at this share of the median write's queueing. Gathering itself adds about five times the limit to
/// that, so this must stay well above five, or the limit would keep itself up.
const SHARE: u32 = 10;
/// Less queueing is no shortage. Even on an idle disk, a write waits for the syncs that are under way.
const USUAL_QUEUEING: Duration = Duration::from_millis(5);
/// The limit changes by this factor at each review, so a short stall hardly moves it.
const STEP: f64 = 1.25;
/// While CPU is short it grows by this one, since a surge should not have to wait a second for relief.
const STEP_FOR_CPU: f64 = 1.6;
/// A shorter sleep costs more than it gathers.
const SHORTEST: Duration = Duration::from_micros(200);

/// How the data thread has spent some time. For the rest of it, it slept or waited for a sync.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadTimes {
    pub ran: Duration,
    pub waited_for_a_core: Duration,
    /// Whether I/O threads do some of its work now. They would stay for ever if work did not gather.
    pub has_helpers: bool,
}

impl ThreadTimes {
    pub(super) fn since(self, before: Self) -> Self {
        Self {
            ran: self.ran.saturating_sub(before.ran),
            waited_for_a_core: self.waited_for_a_core.saturating_sub(before.waited_for_a_core),
            ..self
        }
    }

    /// A thread of which nothing is known counts as short.
    fn are_short(self, elapsed: Duration) -> bool {
        self.has_helpers
            || self.ran + self.waited_for_a_core >= elapsed.mul_f64(BUSY)
            || self.waited_for_a_core >= self.ran.mul_f64(CONTENDED)
    }
}

#[derive(Default)]
pub(super) struct Shortage {
    shortest_wait: Option<Duration>,
    /// The longest that work may gather, as of the last review.
    limit: Duration,
    /// Since then, how many more writes have queued for long than have not.
    majority: i64,
    /// It has been idle, and nothing has been short since.
    pub has_cpu_to_spare: bool,
    pub stretched_gatherings: u64,
}

impl Shortage {
    /// A write took this long from its append to its acknowledgement, of which links may have gathered for so long.
    pub fn note_wait(&mut self, wait: Duration, on_links: Duration) {
        let shortest = *self.shortest_wait.insert(self.shortest_wait.map_or(wait, |it| it.min(wait)));
        self.majority +=
            if wait - shortest > on_links + USUAL_QUEUEING.max(self.limit * SHARE) { 1 } else { -1 };
    }

    /// Takes the thread's times in the `elapsed` since the last review. Returns the longest that work may gather from now on.
    pub fn review(&mut self, times: ThreadTimes, elapsed: Duration, settings: &Settings) -> Duration {
        let usual = settings.longest_gathering;
        let (do_writes_queue, is_cpu_short) =
            (std::mem::take(&mut self.majority) > 0, times.are_short(elapsed));
        let (ceiling, step_up) = match (do_writes_queue, is_cpu_short) {
            (_, true) if self.limit < usual => (usual, STEP_FOR_CPU),
            (true, _) => (usual.max(settings.longest_congested_gathering), STEP),
            (false, true) => (usual, STEP),
            (false, false) => (Duration::ZERO, STEP),
        };
        self.limit = match self.limit.div_f64(STEP) {
            _ if self.limit <= ceiling => self.limit.mul_f64(step_up).max(SHORTEST).min(ceiling),
            shorter if shorter < SHORTEST => ceiling,
            shorter => shorter.max(ceiling),
        };
        self.has_cpu_to_spare = self.limit.is_zero()
            && !is_cpu_short
            && (self.has_cpu_to_spare || times.ran < elapsed.mul_f64(IDLE));
        mark!("api: work may gather for longer, since writes queue anyway", if self.limit > usual);
        self.stretched_gatherings += u64::from(self.limit > usual);
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = Duration::from_millis(100);

    fn ms(count: f64) -> Duration {
        Duration::from_secs_f64(count / 1000.0)
    }

    /// The shares of its time for which a thread runs and waits for a core, given how long work gathers.
    type Thread = fn(Duration) -> (f64, f64);
    const CALM: Thread = |_| (0.3, 0.0);
    const FULL: Thread = |_| (0.95, 0.0);

    /// The limit after so many reviews, between which writes wait for these times and for the gathering.
    fn limit_after(shortage: &mut Shortage, reviews: u32, thread: Thread, waits_ms: &[f64]) -> Duration {
        let settings = Settings {
            longest_gathering: ms(1.0),
            longest_congested_gathering: ms(4.0),
            ..Settings::default()
        };
        let mut limit = shortage.limit;
        for _ in 0..reviews {
            waits_ms.iter().for_each(|&wait| shortage.note_wait(ms(wait) + limit * 4, Duration::ZERO));
            let (ran, waited) = thread(limit);
            let (ran, waited_for_a_core) = (WINDOW.mul_f64(ran), WINDOW.mul_f64(waited));
            let times = ThreadTimes { ran, waited_for_a_core, has_helpers: false };
            limit = shortage.review(times, WINDOW, &settings);
        }
        limit
    }

    #[test]
    fn the_limit_follows_the_queueing_of_most_writes() {
        let shortage = &mut Shortage::default();
        assert_eq!(limit_after(shortage, 50, FULL, &[1.0, 2.0, 3.0]), ms(1.0), "nothing queues");
        assert_eq!(limit_after(shortage, 50, FULL, &[1.0, 2.0, 300.0]), ms(1.0), "one follower is slow");
        assert_eq!(limit_after(shortage, 1, FULL, &[300.0]), ms(1.25), "a short stall");
        for (thread, at_rest) in [(FULL, ms(1.0)), (CALM, ms(0.0))] {
            let mild = limit_after(shortage, 50, thread, &[5.0, 13.0, 40.0]);
            assert!((ms(1.5)..ms(2.6)).contains(&mild), "{mild:?}");
            assert_eq!(limit_after(shortage, 50, thread, &[20.0, 50.0, 90.0]), ms(4.0), "everything queues");
            let reviews = if at_rest.is_zero() { 14 } else { 7 };
            assert_eq!(
                limit_after(shortage, reviews, thread, &[1.0, 2.0, 3.0]),
                at_rest,
                "it keeps itself up"
            );
        }
    }

    #[test]
    fn distance_is_not_congestion() {
        assert_eq!(limit_after(&mut Shortage::default(), 50, CALM, &[60.0, 61.0, 63.0]), ms(0.0));
    }

    #[test]
    fn work_gathers_for_just_as_long_as_the_cpu_needs() {
        let settled = |thread| limit_after(&mut Shortage::default(), 50, thread, &[1.0]);
        assert_eq!(settled(CALM), ms(0.0));
        assert_eq!(settled(FULL), ms(1.0));
        assert_eq!(settled(|_| (0.1, 0.1)), ms(1.0), "many brokers share a core");
        assert_eq!(settled(|_| (0.0, 0.0)), ms(1.0), "the system tells nothing");
        let relieved = settled(|limit| (if limit < ms(0.4) { 0.8 } else { 0.5 }, 0.0));
        assert!((ms(0.3)..ms(0.65)).contains(&relieved), "{relieved:?}");
    }

    #[test]
    fn a_thread_with_helpers_gathers_however_little_is_left_to_it() {
        let times = ThreadTimes { ran: WINDOW / 10, has_helpers: true, ..ThreadTimes::default() };
        assert_eq!(Shortage::default().review(times, WINDOW, &Settings::default()), SHORTEST);
    }

    #[test]
    fn cpu_is_to_spare_from_when_the_thread_is_idle_until_something_is_short() {
        let (shortage, moderate): (_, Thread) = (&mut Shortage::default(), |_| (0.6, 0.0));
        let spares = [moderate, CALM, moderate, FULL, moderate].map(|thread| {
            limit_after(shortage, 20, thread, &[1.0]);
            shortage.has_cpu_to_spare
        });
        assert_eq!(spares, [false, true, true, false, false]);
    }
}
