//! Drives both promotions of the first standby, as `shoal mirror promote` does.

use shoal_base::mark;
use shoal_cuts::{Forced, ForcedStep, Planned, PlannedStep, Verdict};
use shoal_metadata::Purpose;

use super::log::{Kind, Outcomes, Record};
use super::mirror::{Mirror, Session};
use super::site::{PLAIN, Site};
use super::{Actor, Shared, World, check, pause};

/// A forced one, on a clone of the site.
pub fn rehearse(world: &World, site: usize) {
    let (index, mut forced, mut site) = (site, Forced::new(false), world.sites[site].clone());
    let verdict = loop {
        if let Some(outcome) = take_step(&mut forced, &mut site) {
            break outcome;
        }
    };
    verdict.into_iter().for_each(|verdict| check::forced(world, index, &site, &verdict));
}

/// Gives the outcome once there is one, which is `None` for a refusal.
fn take_step(forced: &mut Forced, site: &mut Site) -> Option<Option<Verdict>> {
    match forced.step() {
        ForcedStep::Judge if site.topics.is_empty() => return Some(None),
        ForcedStep::Judge => {
            forced.handle_verdict(site.verdict());
            return None;
        }
        ForcedStep::Seal => (site.is_sealed, site.tenure) = (true, None),
        ForcedStep::Drain => drain(site),
        ForcedStep::RewindGroups => (site.commits, site.own_commit) = Default::default(),
        ForcedStep::AwaitNewConsumers => {}
        ForcedStep::Promote => (site.is_promoted, site.forced) = (true, Some(site.verdict().unix_ms)),
        ForcedStep::Done(verdict) => return Some(Some(verdict)),
        ForcedStep::Refuse(_) => return Some(None),
    }
    forced.handle_done();
    None
}

fn drain(site: &mut Site) {
    for topic in site.topics.values_mut() {
        for ((log, stage), index) in topic.logs.iter_mut().zip(&topic.stages).zip(0..) {
            for &record in stage.from(log.end) {
                let is_uncovered =
                    record.entry().is_some_and(|it| it.is_uncovered(Some(&topic.view.part), index));
                mark!("standby: a forced promotion aborts a committed transaction", if is_uncovered);
                log.append(&[match record.kind {
                    Kind::Commit(producer, _) if is_uncovered => {
                        Record { kind: Kind::Abort(producer), ..record }
                    }
                    _ => record,
                }]);
            }
        }
    }
}

/// Gives the command, which ends with its check, and the actors that work for it. Mirrors go on running meanwhile.
pub fn start(world: &Shared) -> (Actor, Vec<Actor>) {
    if world.get().dice.chance(0.5) {
        return (Actor::new(&[1], promote_by_force(world.clone())), Vec::new());
    }
    let mirror = Mirror::new(world, 1);
    (Actor::new(&[1], promote(world.clone(), mirror.clone())), mirror.helpers())
}

async fn promote_by_force(world: Shared) {
    let accepts_loss = world.get().dice.chance(0.5);
    let mut forced = Forced::new(accepts_loss);
    let verdict = loop {
        let steps = world.get().dice.between(1, 40);
        for _ in 0..steps {
            pause().await;
        }
        // It is killed, and run again.
        if !world.get().sites[1].is_promoted && world.get().dice.chance(0.1) {
            forced = Forced::new(accepts_loss);
        }
        if let Some(outcome) = take_step(&mut forced, &mut world.get().sites[1]) {
            break outcome;
        }
    };
    let world = &*world.get();
    verdict.into_iter().for_each(|verdict| check::forced(world, 1, &world.sites[1], &verdict));
}

async fn promote(world: Shared, mirror: Mirror) {
    let quiet_from = world.get().now + 5000;
    let quiet_from = quiet_from + world.get().dice.between(0, 5000) as i64;
    world.get().history.quiet_from = Some(quiet_from);
    let (mut planned, mut session) = (Planned::default(), None::<std::rc::Rc<Session>>);
    loop {
        pause().await;
        if planned.step() != PlannedStep::Done && session.as_ref().is_none_or(|it| it.is_displaced()) {
            world.get().history.is_closed = false;
            (planned, session) = (Planned::default(), mirror.take_term(Purpose::Promotion).await);
        }
        let Some(session) = &session else { continue };
        match planned.step() {
            PlannedStep::TakeCut if session.take_cut().await.is_none() => continue,
            PlannedStep::TakeCut => {
                while !session.is_displaced() && session.writer.borrow().drainable().next().is_some() {
                    pause().await;
                }
            }
            PlannedStep::Look => {
                // A write that was under way at the closing is stored only now.
                if world.get().history.is_closed && world.get().dice.chance(0.2) {
                    world.get().write_plainly(PLAIN);
                }
                while !world.get().sites[0].hidden.is_empty() {
                    world.get().reveal_topic();
                }
                let now = world.get().now;
                world.get().history.last_look = now;
                let objection = world.get().objection(session);
                planned.handle_look(objection.map(Into::into), true);
                continue;
            }
            PlannedStep::Close => {
                // A forgotten client commits at the last moment.
                world.get().commit_late();
                world.get().history.is_closed = true;
            }
            PlannedStep::Reopen => world.get().history.is_closed = false,
            PlannedStep::Promote => {
                let site = &mut world.get().sites[1];
                (site.is_promoted, site.tenure) = (true, None);
            }
            PlannedStep::Done => return check::planned(&world.get()),
            PlannedStep::Refuse(_) => unreachable!("it has patience"),
        }
        planned.handle_done();
    }
}

impl World {
    fn objection(&self, session: &Session) -> Option<&'static str> {
        let [source, standby, _] = &self.sites;
        let moved = standby.moved();
        let is_copied = |it: super::site::Partition| {
            moved.contains(&source.topics[&it.0].id)
                || standby.log(it).map(|log| log.end) == source.log(it).map(|log| log.end)
        };
        let is_open = |it| source.log(it).is_some_and(|log| !Outcomes::of(&log.records).open.is_empty());
        if session.writer.borrow().undrained().next().is_some() {
            Some("a stage is not empty")
        } else if !source.partitions().all(is_copied) {
            Some("the source is being written to")
        } else {
            (self.has_markers_under_way() || source.partitions().any(is_open))
                .then_some("a transaction is open")
        }
    }
}
