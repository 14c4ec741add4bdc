//! Runs clients, faults and scripts between the world's events.

use std::cell::{Cell, RefCell, RefMut};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use crate::Dice;
use crate::world::{Cue, Report, Setup, TaskId, World};

type Work = Pin<Box<dyn Future<Output = ()>>>;

/// The handle through which everything outside the brokers acts. Clones are the same run.
#[derive(Clone)]
pub struct Sim(Rc<Shared>);

struct Shared {
    world: RefCell<World>,
    /// A task is out of its place while it runs, and for good once it has ended.
    tasks: RefCell<Vec<Option<Work>>>,
    /// By task: the one that began it.
    parents: RefCell<Vec<TaskId>>,
    running: Cell<TaskId>,
}

/// Dropping this lets the task run on.
pub struct Task(TaskId);

/// Tasks hold the run that holds them, so they must be let go of by hand, also after a panic.
struct EndTasks(Sim);

impl Drop for EndTasks {
    fn drop(&mut self) {
        drop(self.0.0.tasks.take());
    }
}

impl Sim {
    /// Runs until `main` ends. The machines begin with empty disks, and no broker is started.
    pub(crate) fn run(setup: Setup, main: impl AsyncFnOnce(Sim) + 'static) -> Report {
        // A run that panicked on this thread has left its marks behind.
        shoal_base::marks::take_reached();
        shoal_base::thresholds::lower(setup.lowered.clone());
        let world = RefCell::new(World::new(setup));
        let sim = Self(Rc::new(Shared {
            world,
            tasks: RefCell::default(),
            parents: RefCell::default(),
            running: Cell::new(0),
        }));
        let _end_tasks = EndTasks(sim.clone());
        let main = sim.spawn(main);
        while sim.is_running(&main) {
            let id = sim.world().run_until_a_task_wakes();
            let Some(mut work) = sim.0.tasks.borrow_mut()[id].take() else { continue };
            sim.0.running.set(id);
            if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                sim.0.tasks.borrow_mut()[id] = Some(work);
            }
        }
        sim.world().report()
    }

    /// Never held across an `await`.
    pub(crate) fn world(&self) -> RefMut<'_, World> {
        self.0.world.borrow_mut()
    }

    pub(crate) fn running_task(&self) -> TaskId {
        self.0.running.get()
    }

    pub fn spawn(&self, work: impl AsyncFnOnce(Sim) + 'static) -> Task {
        let mut tasks = self.0.tasks.borrow_mut();
        let (id, sim) = (tasks.len(), self.clone());
        tasks.push(Some(Box::pin(async move { work(sim).await })));
        self.0.parents.borrow_mut().push(self.running_task());
        self.world().wake(id);
        Task(id)
    }

    /// Ends the task, and all that it began.
    pub fn cancel(&self, Task(id): Task) {
        let work = self.0.tasks.borrow_mut()[id].take();
        drop(work);
        let parents = self.0.parents.borrow().clone();
        (id + 1..parents.len())
            .filter(|&child| parents[child] == id)
            .for_each(|child| self.cancel(Task(child)));
    }

    pub fn is_running(&self, task: &Task) -> bool {
        self.0.tasks.borrow()[task.0].is_some()
    }

    /// Since the run began.
    pub fn now(&self) -> Duration {
        self.world().now
    }

    pub fn roll<T>(&self, roll: impl FnOnce(&mut Dice) -> T) -> T {
        roll(&mut self.world().dice)
    }

    /// Dice of its own, for a task that rolls a lot.
    pub fn dice(&self) -> Dice {
        Dice::new(self.roll(Dice::seed))
    }

    pub async fn sleep(&self, time: Duration) {
        self.wait_for(self.now() + time, |_| None::<()>).await;
    }

    /// Returns as soon as the cue is given, or at the limit.
    pub(crate) async fn await_cue(&self, cue: Cue, limit: Duration) {
        let mine = (cue, self.running_task());
        self.world().awaited.push(mine);
        self.wait_for(self.now() + limit, |world| (!world.awaited.contains(&mine)).then_some(())).await;
        self.world().awaited.retain(|other| *other != mine);
    }

    /// Asks whenever this task is woken. `None` if the deadline came first.
    pub(crate) async fn wait_for<T>(
        &self,
        deadline: Duration,
        mut ready: impl FnMut(&mut World) -> Option<T>,
    ) -> Option<T> {
        poll_fn(|_| {
            let world = &mut *self.world();
            let outcome = ready(world);
            if outcome.is_some() || world.now >= deadline {
                return Poll::Ready(outcome);
            }
            world.wake_by(self.running_task(), deadline);
            Poll::Pending
        })
        .await
    }
}
