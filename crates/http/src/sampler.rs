//! The only way from here into the broker, and the bound on what HTTP can cost it.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::Duration;

use shoal_status::{Sample, Status};
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::Delivery;

const FRESH_FOR: Duration = Duration::from_millis(500);
/// However many call [`Sampler::take_next`].
const BETWEEN_NEXT: Duration = Duration::from_millis(50);
/// A control thread that takes longer is stuck.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Snapshot {
    pub sample: Sample,
    /// The sample is no older than this.
    pub asked_at: Instant,
    status: OnceCell<Status>,
}

impl Snapshot {
    /// It takes a pass over every partition, so it is worked out only for those who ask.
    pub fn status(&self) -> &Status {
        self.status.get_or_init(|| self.sample.status())
    }
}

pub struct Sampler {
    request: Box<dyn Fn(Delivery)>,
    state: Mutex<State>,
    /// When the sample that has yet to arrive was asked for.
    asked_at: Cell<Option<Instant>>,
}

#[derive(Default)]
struct State {
    latest: Option<(Rc<Snapshot>, Instant)>,
    /// It outlasts those who gave up on it, so that requests never pile up before a stuck thread.
    awaited: Option<oneshot::Receiver<Sample>>,
}

impl Sampler {
    pub fn new(request: Box<dyn Fn(Delivery)>) -> Self {
        Self { request, state: Mutex::default(), asked_at: Cell::default() }
    }

    /// For how long the control thread is known not to have answered.
    pub fn unanswered_for(&self) -> Duration {
        self.asked_at.get().map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// `None` if the control thread does not answer.
    pub async fn take(&self) -> Option<Rc<Snapshot>> {
        self.take_within(FRESH_FOR).await
    }

    /// The same, for those who need one that is younger than `age`.
    pub async fn take_within(&self, age: Duration) -> Option<Rc<Snapshot>> {
        timeout(SAMPLE_TIMEOUT, self.fresh(age)).await.ok()?
    }

    /// The same, for those who need one that was asked for after they came. Those who come together share it.
    pub async fn take_next(&self) -> Option<Rc<Snapshot>> {
        let came = Instant::now();
        let next = async {
            loop {
                match self.fresh(BETWEEN_NEXT).await? {
                    snapshot if came <= snapshot.asked_at => return Some(snapshot),
                    _ => sleep(BETWEEN_NEXT).await,
                }
            }
        };
        timeout(SAMPLE_TIMEOUT, next).await.ok()?
    }

    async fn fresh(&self, age: Duration) -> Option<Rc<Snapshot>> {
        let mut state = self.state.lock().await;
        if state.latest.as_ref().is_none_or(|(_, taken)| taken.elapsed() >= age) {
            let awaited = state.awaited.get_or_insert_with(|| {
                self.asked_at.set(Some(Instant::now()));
                let (sender, receiver) = oneshot::channel();
                (self.request)(Box::new(|sample| _ = sender.send(sample)));
                receiver
            });
            let delivered = awaited.await;
            state.awaited = None;
            let asked_at = self.asked_at.take().expect("it was set with the request");
            let sample = delivered.ok()?;
            state.latest =
                Some((Rc::new(Snapshot { status: OnceCell::new(), sample, asked_at }), Instant::now()));
        }
        state.latest.as_ref().map(|(snapshot, _)| snapshot.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stuck_broker_is_asked_once_however_many_wait_for_it() {
        let requests = Rc::new(RefCell::new(Vec::new()));
        let queue = requests.clone();
        let sampler = Sampler::new(Box::new(move |delivery| queue.borrow_mut().push(delivery)));
        for _ in 0..100 {
            assert!(sampler.take().await.is_none());
        }
        assert_eq!(requests.borrow().len(), 1);

        requests.borrow_mut().remove(0)(Sample::default());
        for _ in 0..100 {
            assert!(sampler.take().await.is_some());
        }
        assert_eq!(requests.borrow().len(), 0);
    }
}
