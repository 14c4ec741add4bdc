//! A broker's deciders, as its front holds them. See `journal/deciders.md`.
//!
//! They are all *at home* or all *away*. At home the front carries out each order as it is given, and takes their turns within its
//! own. Away, each has a thread, and orders and reports cross its [desk](desk) in batches. The front can still *borrow* one for a
//! question that must be answered at once. What it then finds may be ahead of the reports that it has read, and behind its orders.

mod desk;
mod portion;
mod syncs;

use std::cell::OnceCell;
use std::sync::Arc;

use shoal_base::{Decider, Now, PartitionId, mark};
use shoal_replication::{Arrival, Mail, Notice, Replicas, Rounds};
use shoal_storage::{Done, Lane};

pub use self::desk::{Deciding, Turn};
use self::desk::{Desk, stir};
pub(crate) use self::portion::{Order, Portion, Report};
pub use self::syncs::Syncs;

/// For the replicas of one decider.
pub(crate) enum Input {
    Disk(Done),
    ObjectStore(Box<shoal_tier::Done>),
    Mail(Mail),
}

impl Input {
    fn hand_to(self, now: Now, replicas: &mut Replicas) {
        match self {
            Self::Disk(done) => replicas.handle_disk(now, done),
            Self::ObjectStore(done) => replicas.handle_object_store(now, *done),
            Self::Mail(mail) => replicas.handle_mail(now, mail),
        }
    }
}

pub(crate) struct Deciders {
    seats: Box<[Seat]>,
    desks: Arc<[Desk]>,
    pub syncs: Syncs,
    rounds: Rounds,
    are_away: bool,
    /// At home, the one that gave the last notice.
    speaker: usize,
    /// What they have said, and the front has yet to read.
    pub report: Report,
}

/// The front's end of one desk.
struct Seat {
    /// While it is at home or borrowed.
    portion: OnceCell<Box<Portion>>,
    /// It is borrowed, and may have been given work.
    is_stirred: bool,
    orders: Vec<Order>,
}

impl Deciders {
    pub fn new(replicas: Vec<Replicas>, rounds: Rounds, seed: u64) -> Self {
        let wal = replicas[0].store().shared_wal();
        let seat = |(decider, replicas)| Seat {
            portion: Box::new(Portion::new(decider, replicas, seed)).into(),
            is_stirred: false,
            orders: Vec::new(),
        };
        let seats = Box::from_iter(Decider::all(replicas.len()).zip(replicas).map(seat));
        let desks = Arc::from_iter(seats.iter().map(|_| Desk::default()));
        let syncs = Syncs::new(wal, Arc::clone(&desks));
        Self { seats, desks, syncs, rounds, are_away: false, speaker: 0, report: Report::default() }
    }

    #[inline]
    pub fn count(&self) -> usize {
        self.seats.len()
    }

    #[inline]
    pub fn index_of(&self, id: PartitionId) -> usize {
        Decider::index_of(id, self.count())
    }

    #[inline]
    pub fn are_away(&self) -> bool {
        self.are_away
    }

    pub fn deciding(&self) -> Vec<Deciding> {
        Decider::all(self.count())
            .map(|it| Deciding::new(it, Arc::clone(&self.desks), self.syncs.clone()))
            .collect()
    }

    /// One that is away is borrowed until [`Self::give_back`].
    #[inline]
    pub fn get(&self, index: usize) -> &Portion {
        self.seats[index].portion.get_or_init(|| {
            mark!("partitions: the front borrows a decider");
            self.desks[index].borrow()
        })
    }

    #[inline]
    pub fn get_mut(&mut self, index: usize) -> &mut Portion {
        self.get(index);
        let seat = &mut self.seats[index];
        seat.is_stirred = true;
        seat.portion.get_mut().expect("it has been borrowed")
    }

    /// Those of the decider that has this partition.
    #[inline]
    pub fn of(&self, id: PartitionId) -> &Replicas {
        &self.get(self.index_of(id)).replicas
    }

    #[inline]
    pub fn of_mut(&mut self, id: PartitionId) -> &mut Replicas {
        &mut self.get_mut(self.index_of(id)).replicas
    }

    /// The same, with the time that they must be told.
    #[inline]
    pub fn at(&mut self, now: Now, id: PartitionId) -> (Now, &mut Replicas) {
        let portion = self.get_mut(self.index_of(id));
        (portion.advance(now), &mut portion.replicas)
    }

    pub fn note_arrival(&self) -> Arrival {
        self.rounds.note_arrival()
    }

    pub fn all(&self) -> impl Iterator<Item = &Portion> {
        (0..self.count()).map(|index| self.get(index))
    }

    /// Nothing while they are away.
    #[inline]
    pub fn at_home(&mut self) -> impl Iterator<Item = &mut Portion> {
        let count = if self.are_away { 0 } else { self.count() };
        self.seats[..count].iter_mut().filter_map(|seat| Some(&mut **seat.portion.get_mut()?))
    }

    /// The decider, once it has carried out every order, and with all its reports in [`Self::report`].
    pub fn caught_up(&mut self, now: Now, index: usize) -> &mut Portion {
        if self.are_away {
            self.get_mut(index);
            let Seat { portion, orders, .. } = &mut self.seats[index];
            let portion = portion.get_mut().expect("it has been borrowed");
            self.desks[index].take_report(&mut self.report);
            self.desks[index].take_orders(portion);
            portion.orders.extend(orders.drain(..));
            while portion.carry_out_some(now) {}
        }
        self.get_mut(index)
    }

    /// The same for all, with the time that they must be told.
    pub fn all_caught_up(&mut self, now: Now) -> (Now, impl Iterator<Item = &mut Portion>) {
        let now = (0..self.count()).fold(now, |now, index| self.caught_up(now, index).advance(now));
        let portions = self.seats.iter_mut().filter_map(|seat| Some(&mut **seat.portion.get_mut()?));
        (now, portions.map(move |portion| (portion.advance(now), portion).1))
    }

    /// The decider, with every report that it has left on its desk in [`Self::report`].
    pub fn heard_out(&mut self, index: usize) -> (&mut Portion, &mut Report) {
        self.get_mut(index);
        if self.are_away {
            self.desks[index].take_report(&mut self.report);
        }
        (self.seats[index].portion.get_mut().expect("it has been borrowed"), &mut self.report)
    }

    #[inline]
    pub fn order(&mut self, now: Now, index: usize, order: Order) {
        let seat = &mut self.seats[index];
        match seat.portion.get_mut().filter(|_| !self.are_away) {
            Some(portion) => {
                portion.carry_out(now, order);
                if !portion.writes.replies.is_empty() {
                    self.report.replies.append(&mut portion.writes.replies);
                }
            }
            None => seat.orders.push(order),
        }
    }

    pub fn handle_disk(&mut self, now: Now, index: usize, done: Done) {
        let is_sync = done.lane() == Lane::Wal;
        match is_sync && self.are_away {
            true => stir(&self.desks, self.syncs.wal.handle_done(now, done)),
            false => self.order(now, index, Order::Input(Input::Disk(done))),
        }
        if is_sync {
            self.syncs.note_passed_on();
        }
    }

    #[inline]
    pub fn next_notice(&mut self, now: Now) -> Option<Notice> {
        if self.are_away || !self.report.notices.is_empty() {
            return self.report.notices.pop_front();
        }
        for _ in 0..self.count() {
            let portion = self.seats[self.speaker].portion.get_mut()?;
            if let Some(notice) = portion.next_notice(now) {
                if !portion.writes.replies.is_empty() {
                    self.report.replies.append(&mut portion.writes.replies);
                }
                return Some(notice);
            }
            self.speaker = (self.speaker + 1) & (self.count() - 1);
        }
        None
    }

    pub fn coming_notices(&self) -> impl Iterator<Item = Notice> {
        let speaker = (!self.are_away).then(|| self.get(self.speaker).replicas.coming_notices());
        self.report.notices.iter().chain(speaker.into_iter().flatten()).copied()
    }

    /// Those that are away do this themselves.
    pub fn poll_writes(&mut self, now: Now) {
        for seat in self.seats.iter_mut().take_while(|_| !self.are_away) {
            let portion = seat.portion.get_mut().expect("it is at home");
            let now = portion.advance(now);
            portion.writes.poll(now, &mut portion.replicas);
            self.report.replies.append(&mut portion.writes.replies);
        }
    }

    /// Lets the threads go on with those that are borrowed.
    #[inline]
    pub fn give_back(&mut self) {
        self.leave(false);
    }

    /// The same, and hands them their orders.
    pub fn send_orders(&mut self) {
        self.leave(true);
    }

    #[inline]
    fn leave(&mut self, with_orders: bool) {
        for (seat, desk) in self.seats.iter_mut().zip(&*self.desks).take_while(|_| self.are_away) {
            if seat.portion.get().is_some() || with_orders && !seat.orders.is_empty() {
                desk.leave(seat.portion.take(), &mut seat.orders, std::mem::take(&mut seat.is_stirred));
            }
        }
    }

    pub fn take_reports(&mut self) {
        self.desks.iter().take_while(|_| self.are_away).for_each(|desk| desk.take_report(&mut self.report));
    }

    pub fn send_away(&mut self) {
        self.are_away = true;
        self.syncs.set_away(true);
        self.seats.iter_mut().for_each(|seat| seat.is_stirred = true);
    }

    pub fn bring_home(&mut self, now: Now) {
        self.syncs.set_away(false);
        for index in 0..self.count() {
            self.caught_up(now, index);
            let (portion, report) = self.heard_out(index);
            report.replies.append(&mut portion.writes.replies);
        }
        self.are_away = false;
    }
}
