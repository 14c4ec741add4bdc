//! A consumer group whose members come and go throughout a storm, and which must come to rest after it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::Version;

use crate::check::TIME_TO_REPAIR;
use crate::{Bookmark, Dice, Group, Member, Protocol, Sim, Task, TopicPartition, ms, secs};

/// Each seat is taken by one member after another.
pub struct Seats {
    group: Group,
    /// By seat: what its member owned after its last poll, if that succeeded.
    owned: RefCell<Vec<Option<BTreeSet<TopicPartition>>>>,
    is_calm: Cell<bool>,
    tasks: RefCell<Vec<Task>>,
}

impl Seats {
    pub fn fill(sim: &Sim, partitions: Vec<TopicPartition>) -> Rc<Self> {
        let dice = &mut sim.dice();
        let protocols = [Protocol::Classic, Protocol::Consumer, Protocol::Mixed];
        let group = Group {
            name: "members".into(),
            protocol: dice.pick(&protocols[..if sim.image().version >= Version::V12 { 3 } else { 2 }]),
            partitions: partitions.into(),
            rebalance_timeout: dice.span(ms(400), secs(4)),
        };
        tracing::info!("{group:?}");
        let count = dice.between(2, 4) as usize;
        let owned = RefCell::new(vec![None; count]);
        let seats = Rc::new(Self { group, owned, is_calm: Cell::new(false), tasks: RefCell::default() });
        for seat in 0..count {
            let same = Rc::clone(&seats);
            seats.tasks.borrow_mut().push(sim.spawn(async move |sim| same.occupy(&sim, seat).await));
        }
        seats
    }

    /// From now on the members stay, and they must come to own every partition exactly once.
    pub async fn come_to_rest(&self, sim: &Sim) {
        self.is_calm.set(true);
        let all: Vec<_> = BTreeSet::from_iter(&*self.group.partitions).into_iter().collect();
        let is_shared_out = || {
            let owned = self.owned.borrow();
            // Only in the newer protocol do members learn of partitions that an operator has added.
            let mut taken: Vec<_> = owned.iter().flatten().flatten().filter(|it| all.contains(it)).collect();
            taken.sort();
            owned.iter().all(Option::is_some) && taken == all
        };
        sim.within(TIME_TO_REPAIR, "the group's members own each partition once", async {
            while !is_shared_out() {
                sim.sleep(ms(20)).await;
            }
        })
        .await;
        self.tasks.take().into_iter().for_each(|task| sim.cancel(task));
    }

    async fn occupy(&self, sim: &Sim, seat: usize) {
        let dice = &mut sim.dice();
        self.commit_from_outside(sim, seat).await;
        let instance = dice.chance(0.3).then(|| format!("seat{seat}"));
        let pace = dice.span(ms(40), self.group.rebalance_timeout / 3);
        let mut zombie: Option<Member> = None;
        loop {
            let mut member = sim.member(&self.group, instance.as_deref());
            let until = sim.now() + dice.span(ms(500), secs(8));
            while sim.now() < until || self.is_calm.get() {
                let polled = member.poll().await;
                self.owned.borrow_mut()[seat] = polled.ok().map(|()| member.owned().clone());
                // The seat's last member is back from a long pause, and commits what it had read.
                if let Some(mut zombie) = zombie.take_if(|_| polled.is_ok() && dice.chance(0.3)) {
                    _ = zombie.commit().await;
                }
                sim.sleep(self.draw_pause(dice, pace)).await;
                if dice.chance(0.5) {
                    _ = member.commit().await;
                }
            }
            self.owned.borrow_mut()[seat] = None;
            if dice.chance(0.8) {
                member.leave().await;
            } else {
                zombie = Some(member);
            }
            sim.sleep(dice.span(ms(1), secs(1))).await;
        }
    }

    /// A group without members or offsets is deleted, and its generations begin again. An offset prevents that.
    async fn commit_from_outside(&self, sim: &Sim, seat: usize) {
        let bookmark =
            Bookmark { group: self.group.name.clone(), partition: self.group.partitions[0].clone() };
        while sim.world().checks.bookmarks.known(&bookmark).is_none() {
            if seat == 0 {
                _ = sim.commit(&mut sim.connect(sim.coordinator(&bookmark).await), &bookmark).await;
            }
            sim.sleep(ms(50)).await;
        }
    }

    /// Now and then a member is so slow that the group goes on without it.
    fn draw_pause(&self, dice: &mut Dice, pace: Duration) -> Duration {
        let stalls = !self.is_calm.get() && dice.chance(0.02);
        dice.up_to(if stalls { 2 * self.group.rebalance_timeout } else { pace })
    }
}
