//! The mirror's own state machines (`shoal-cuts`), between models of a source and of a chain of two standbys.
//!
//! The source is Kafka at its worst: two of its producers number nothing, a coordinator hides one, nothing pauses, and every end
//! is read apart. Mirrors are paused, killed and replaced, and their requests are lost, repeated and late. Every few steps a forced
//! promotion is tried on a clone of each standby, and is [checked](check). A history ends with a real promotion.
//!
//! Topics are hidden from the mirror until it is granted them. The last standby promotes single topics, in drills or for good, and
//! deletes them. The source has loss alarms.
//!
//! The standbys' brokers are not run: `chaos/mirrored` tests those.

mod check;
mod log;
mod mirror;
mod promotion;
mod site;
mod source;

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use self::mirror::Mirror;
use self::site::{Request, Site};
use self::source::History;
use crate::promise::broken;
use crate::{Dice, Tally};

/// The steps of a history before its promotion. They are its clock too.
const STEPS: i64 = 20_000;
const STEPS_TO_PROMOTE: i64 = 100_000;
const BETWEEN_CHECKS: i64 = 200;
const HISTORIES_A_SEED: u64 = 2;

struct World {
    dice: Dice,
    now: i64,
    /// The source, its standby, and that one's standby.
    sites: [Site; 3],
    history: History,
    /// Each with its site and term.
    late: Vec<(usize, shoal_metadata::Term, Request)>,
    /// Of each thousand requests, so many fail or lose their answers. Without any, no copy is deleted either.
    losses: u64,
}

#[derive(Clone)]
struct Shared(Rc<RefCell<World>>);

impl Shared {
    /// Never held across an `await`.
    #[track_caller]
    fn get(&self) -> RefMut<'_, World> {
        self.0.borrow_mut()
    }
}

/// Lets any other actor take a step.
async fn pause() {
    let mut has_paused = false;
    poll_fn(|_| if std::mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending }).await;
}

struct Actor {
    work: Pin<Box<dyn Future<Output = ()>>>,
    /// How often it gets a step. Each phase of a history draws one of the `weights`.
    weight: u64,
    weights: &'static [u64],
}

impl Actor {
    fn new(weights: &'static [u64], work: impl Future<Output = ()> + 'static) -> Self {
        Self { work: Box::pin(work), weight: weights[weights.len() - 1], weights }
    }

    /// Gives whether it has ended.
    fn step(&mut self) -> bool {
        self.work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready()
    }
}

fn step_any<'a>(world: &Shared, actors: impl Iterator<Item = &'a mut Actor>) {
    let actors = Vec::from_iter(actors);
    let total: u64 = actors.iter().map(|it| it.weight).sum();
    let mut roll = world.get().dice.between(0, total.max(1) - 1);
    world.get().now += 1;
    let is_chosen = |actor: &&mut Actor| roll.checked_sub(actor.weight).map(|rest| roll = rest).is_none();
    actors.into_iter().find(is_chosen).into_iter().for_each(|actor| _ = actor.step());
}

/// Gives the marks that it has reached.
pub fn run(seed: u64) -> Tally {
    let (mut dice, mut tally) = (Dice::new(seed), Tally::default());
    shoal_base::marks::take_reached();
    (0..HISTORIES_A_SEED).for_each(|_| run_history(Dice::new(dice.seed())));
    shoal_base::marks::take_reached().into_iter().for_each(|(mark, times)| tally.add(mark, times));
    tally
}

fn run_history(mut dice: Dice) {
    let (last_site, losses) = (dice.pick(&[1, 1, 2]), dice.pick(&[1, 3, 20]));
    let (sites, history) = ([Site::source(), Site::default(), Site::default()], History::default());
    let world = World { dice, now: 0, sites, history, late: Vec::new(), losses };
    let world = Shared(Rc::new(RefCell::new(world)));
    let mut others = source::actors(&world);
    others.extend(
        (1..=last_site).map(|site| Actor::new(&[6], site::run(world.clone(), site, site == last_site))),
    );
    // The newest of each site's is the first. One that it has displaced may live on.
    let mut mirrors = Vec::from_iter((1..=last_site).map(|site| vec![Mirror::start(&world, site)]));
    while world.get().now < STEPS {
        if world.get().dice.chance(0.003) {
            for (mirrors, site) in mirrors.iter_mut().zip(1..) {
                if world.get().dice.chance(0.1) {
                    mirrors.truncate(world.get().dice.pick(&[0, 1, 1]));
                    mirrors.insert(0, Mirror::start(&world, site));
                }
            }
            let actors = others.iter_mut().chain(mirrors.iter_mut().flatten().flatten());
            actors.for_each(|actor| actor.weight = world.get().dice.pick(actor.weights));
        }
        step_any(&world, others.iter_mut().chain(mirrors.iter_mut().flatten().flatten()));
        if world.get().now % BETWEEN_CHECKS == 0 {
            (1..=last_site).for_each(|site| promotion::rehearse(&world.get(), site));
        }
    }

    world.get().losses = 0;
    others.extend(mirrors.into_iter().flatten().flatten());
    let (mut promotion, helpers) = promotion::start(&world);
    others.extend(helpers);
    others.iter_mut().for_each(|actor| actor.weight = actor.weights[actor.weights.len() - 1]);
    while !promotion.step() {
        (0..4).for_each(|_| step_any(&world, others.iter_mut()));
        if world.get().now > STEPS + STEPS_TO_PROMOTE {
            broken!(Progress, "a promotion does not end, in term {}", world.get().sites[1].term);
        }
    }
    if last_site == 2 {
        for _ in 0..10 {
            (0..BETWEEN_CHECKS).for_each(|_| step_any(&world, others.iter_mut()));
            promotion::rehearse(&world.get(), 2);
        }
    }
}
