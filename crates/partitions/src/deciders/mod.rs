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

use shoal_base::{Decider, Moment, Now, PartitionId, mark};
use shoal_replication::{Arrival, Mail, Notice, Replicas, Rounds};
use shoal_storage::{Done, Job, Lane, Stores};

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
    /// The front may have given it work since its last turn. At home only these have one, so an idle decider costs nothing.
    is_stirred: bool,
    /// At home, as of its last turn.
    deadline: Option<Moment>,
    orders: Vec<Order>,
}

impl Deciders {
    pub fn new(replicas: Vec<Replicas>, rounds: Rounds, seed: u64) -> Self {
        let wal = replicas[0].store().shared_wal();
        let seat = |(decider, replicas)| Seat {
            portion: Box::new(Portion::new(decider, replicas, seed)).into(),
            is_stirred: true,
            deadline: None,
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

    /// Whether it is at home, and is to have a turn.
    #[inline]
    pub fn is_stirred_at_home(&self, index: usize) -> bool {
        !self.are_away && self.seats[index].is_stirred
    }

    /// All those.
    #[inline]
    pub fn stirred_at_home(&mut self) -> impl Iterator<Item = &mut Portion> {
        let stirred = self.seats.iter_mut().filter(|seat| seat.is_stirred && !self.are_away);
        stirred.filter_map(|seat| Some(&mut **seat.portion.get_mut()?))
    }

    /// At home, stirs those whose time has come, or for which others have left news.
    pub fn stir_due(&mut self, now: Moment) {
        let mut woken = Stores::default();
        self.stirred_at_home().for_each(|it| woken |= it.replicas.take_wakes());
        for (index, seat) in self.seats.iter_mut().enumerate().take_while(|_| !self.are_away) {
            seat.is_stirred |= woken.has(index) || seat.deadline.is_some_and(|at| at <= now);
        }
    }

    /// Ends the turns of those at home. `poll` is the last step of each.
    pub fn end_turns(&mut self, now: Now, mut poll: impl FnMut(Decider, Now, &mut Replicas)) {
        let (mut woken, count) = (Stores::default(), self.count());
        for (decider, seat) in Decider::all(count).zip(&mut self.seats).take_while(|_| !self.are_away) {
            let Some(portion) = seat.portion.get_mut().filter(|_| seat.is_stirred) else { continue };
            poll(decider, portion.advance(now), &mut portion.replicas);
            // A lone decider has every turn.
            if count > 1 {
                woken |= portion.replicas.take_wakes();
                (seat.is_stirred, seat.deadline) = (false, portion.deadline());
            }
        }
        woken.iter().for_each(|index| self.seats[index].is_stirred = true);
    }

    /// Of those at home.
    pub fn deadline(&self) -> Option<Moment> {
        match &*self.seats {
            _ if self.are_away => None,
            [_] => self.get(0).deadline(),
            seats => seats
                .iter()
                .filter_map(|it| if it.is_stirred { Some(Moment::START) } else { it.deadline })
                .min(),
        }
    }

    /// At home. One frame has the changes of all.
    pub fn next_sync(&mut self, now: Now) -> Option<Job> {
        if self.count() == 1 {
            let only = self.stirred_at_home().next()?;
            let now = only.advance(now);
            return only.replicas.next_sync(now);
        }
        self.stirred_at_home().for_each(|it| it.replicas.hand_over());
        let sync = (!self.are_away).then(|| self.syncs.wal.next_sync(now))??;
        // Or they would go on wanting it.
        self.stirred_at_home().for_each(|it| it.replicas.hand_over());
        Some(sync)
    }

    pub fn wants_sync(&self) -> bool {
        let wants = |index| self.is_stirred_at_home(index) && self.get(index).replicas.store().wants_sync();
        (0..self.count()).any(wants) || self.count() > 1 && !self.are_away && self.syncs.wal.wants_sync()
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
                seat.is_stirred = true;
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
            let seat = &mut self.seats[self.speaker];
            if let Some(portion) = seat.portion.get_mut().filter(|_| seat.is_stirred)
                && let Some(notice) = portion.next_notice(now)
            {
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
        for seat in self.seats.iter_mut().filter(|seat| seat.is_stirred && !self.are_away) {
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
