//! The partitions' side, as its driver holds it. Only the driver reaches the [`Replicas`], and with them the logs.

use shoal_base::{Date, Decider, Moment, Now, PartitionId, Sender, earliest};
use shoal_metadata::{Delta, Image};
use shoal_replication::{LinkOutput, Output, Replicas, Switchboard};
use shoal_storage::{Done, Health, Job, Log, SharedWal, Store};

use crate::deciders::{Deciders, Input, Order};
use crate::{Deciding, ReplicaHandle, Syncs};

pub struct Partitions {
    handle: ReplicaHandle,
    switchboard: Switchboard,
    /// It is empty between calls.
    outputs: Vec<Output>,
}

impl Partitions {
    /// With the store of each decider, in order. They begin at home.
    pub fn new(me: Sender, stores: Vec<Store>, seed: u64) -> Self {
        let (lookups, subscribers, image, timekeeper) = Default::default();
        let switchboard = Switchboard::new(me, stores.len());
        let seats = Decider::all(stores.len()).map(|decider| switchboard.seat(decider));
        let replicas = stores.into_iter().zip(seats).map(|(store, seat)| Replicas::new(me, store, seat));
        let deciders = Deciders::new(replicas.collect(), switchboard.rounds(), seed);
        Self {
            handle: ReplicaHandle { deciders, lookups, subscribers, me, image, timekeeper },
            switchboard,
            outputs: Vec::new(),
        }
    }

    pub fn handle(&mut self) -> &mut ReplicaHandle {
        &mut self.handle
    }

    pub fn image(&self) -> &Image {
        &self.handle.image
    }

    pub fn count(&self) -> usize {
        self.handle.deciders.count()
    }

    /// Those of the decider that has this partition. Like all that follow, it borrows one that is away, until [`Self::give_back`].
    pub fn of(&self, id: PartitionId) -> &Replicas {
        self.handle.deciders.of(id)
    }

    /// For what is true of the whole broker.
    pub fn first(&self) -> &Replicas {
        &self.handle.deciders.get(0).replicas
    }

    pub fn all(&self) -> impl Iterator<Item = &Replicas> {
        self.handle.deciders.all().map(|it| &it.replicas)
    }

    pub fn log(&self, id: PartitionId) -> Option<&Log> {
        self.of(id).log(id)
    }

    pub fn logs(&self) -> impl Iterator<Item = (PartitionId, &Log)> {
        self.all().flat_map(Replicas::logs)
    }

    pub fn first_mut(&mut self, now: Now) -> &mut Replicas {
        &mut self.handle.deciders.caught_up(now, 0).replicas
    }

    /// For one step of all deciders, which comes after all earlier inputs and messages. With the time that they must be told.
    pub fn all_mut(&mut self, now: Now) -> (Now, Vec<&mut Replicas>) {
        let (now, portions) = self.handle.deciders.all_caught_up(now);
        (now, portions.map(|it| &mut it.replicas).collect())
    }

    pub fn handle_disk(&mut self, now: Now, decider: Decider, done: Done) {
        self.handle.deciders.handle_disk(now, decider.index(), done);
    }

    pub fn handle_object_store(&mut self, now: Now, decider: Decider, done: shoal_tier::Done) {
        self.handle.deciders.order(now, decider.index(), Order::Input(Input::ObjectStore(Box::new(done))));
    }

    /// For what comes from other brokers.
    pub fn tell_switchboard(&mut self, now: Now, tell: impl FnOnce(&mut Switchboard)) {
        tell(&mut self.switchboard);
        self.deliver_mail(now);
    }

    fn deliver_mail(&mut self, now: Now) {
        while let Some((to, mail)) = self.switchboard.next_mail() {
            self.handle.deciders.order(now, to, Order::Input(Input::Mail(mail)));
        }
    }

    /// No write that was let in under the last image is appended under this one. And the connections' side hears of every election
    /// before it next polls, so no coordinator writes in another's epoch.
    pub fn handle_image(&mut self, now: Now, image: Image, delta: &Delta) {
        let deciders = &mut self.handle.deciders;
        let (now, portions) = deciders.all_caught_up(now);
        self.switchboard.handle_image(&image, delta);
        for portion in portions {
            portion.replicas.handle_image(now, image.clone(), delta);
            portion.writes.participant.permits.handle_image(now, &mut portion.replicas);
        }
        for index in 0..if deciders.are_away() { deciders.count() } else { 0 } {
            let (portion, report) = deciders.heard_out(index);
            portion.tell(now, report);
        }
        self.handle.image = image;
    }

    pub fn handle_date(&mut self, now: Now, date: &Date) {
        self.all_mut(now).1.into_iter().for_each(|replicas| replicas.handle_date(date.clone()));
        self.handle.timekeeper = self.first().timekeeper().clone();
    }

    /// To be called before the connections' side polls.
    pub fn settle(&mut self, now: Now) {
        self.deliver_mail(now);
        let deciders = &mut self.handle.deciders;
        deciders.send_orders();
        deciders.take_reports();
        deciders.stir_due(now.at);
        for portion in deciders.stirred_at_home() {
            let now = portion.advance(now);
            portion.replicas.settle(now);
        }
    }

    /// And this after it. No output is for the switchboard.
    pub fn poll(&mut self, now: Now, outputs: &mut Vec<(Decider, Output)>, links: &mut Vec<LinkOutput>) {
        let deciders = &mut self.handle.deciders;
        deciders.send_orders();
        let mut pass_on = |decider: Decider, output| match output {
            Output::Switchboard(order) => self.switchboard.handle_order(now, decider.index(), order),
            output => outputs.push((decider, output)),
        };
        deciders.report.outputs.drain(..).for_each(|(decider, output)| pass_on(decider, output));
        deciders.end_turns(now, |decider, now, replicas| {
            replicas.poll(now, &mut self.outputs);
            self.outputs.drain(..).for_each(|output| pass_on(decider, output));
        });
        self.switchboard.poll(now, links);
    }

    /// Whether [`Self::next_sync`] should be called. Deciders that are away start their own syncs.
    pub fn wants_sync(&self) -> bool {
        self.handle.deciders.wants_sync()
    }

    pub fn next_sync(&mut self, now: Now) -> Option<Job> {
        self.handle.deciders.next_sync(now)
    }

    pub fn syncs(&self) -> Syncs {
        self.handle.deciders.syncs.clone()
    }

    /// See [`Switchboard::set_longest_gap`].
    pub fn set_longest_gap(&mut self, gap: std::time::Duration) {
        self.switchboard.set_longest_gap(gap);
    }

    pub fn switchboard(&self) -> &Switchboard {
        &self.switchboard
    }

    pub fn wal(&self) -> &SharedWal {
        &self.handle.deciders.syncs.wal
    }

    /// As of the deciders' last turns.
    pub fn disk_health(&self, now: Now) -> Health {
        self.wal().health(now)
    }

    /// When the connections' side must poll for the sake of reports, look-ups, and a lone decider's parked writes.
    pub fn requests_due(&self) -> Option<Moment> {
        let ReplicaHandle { deciders, lookups, .. } = &self.handle;
        let has_one_at_home = deciders.count() == 1 && !deciders.are_away();
        let parked = has_one_at_home.then(|| deciders.get(0).writes.participant.deadline()).flatten();
        earliest([
            (!deciders.report.is_empty() || self.switchboard.has_mail()).then_some(Moment::START),
            parked,
            lookups.deadline(),
        ])
    }

    /// That, or when the replicas at home must be polled.
    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.requests_due(), self.handle.deciders.deadline(), self.switchboard.deadline()])
    }

    /// The ends that threads must drive while the deciders are away.
    pub fn deciding(&self) -> Vec<Deciding> {
        self.handle.deciders.deciding()
    }

    pub fn are_away(&self) -> bool {
        self.handle.deciders.are_away()
    }

    /// It takes effect with the next poll.
    pub fn set_away(&mut self, now: Now, are_away: bool) {
        match (self.are_away(), are_away) {
            (false, true) => {
                self.handle.timekeeper = self.first().timekeeper().clone();
                self.handle.deciders.send_away();
            }
            (true, false) => self.handle.deciders.bring_home(now),
            _ => {}
        }
    }

    /// Lets the threads go on with the deciders that have been borrowed.
    #[inline]
    pub fn give_back(&mut self) {
        self.handle.deciders.give_back();
    }

    /// The same, and hands them what has been sent since the last poll.
    pub fn send_orders(&mut self) {
        self.handle.deciders.send_orders();
    }
}
