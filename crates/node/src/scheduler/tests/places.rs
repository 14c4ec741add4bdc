//! Who is counted, and who goes, when connections or memory run out.

use super::*;

#[test]
fn a_connection_that_arrives_with_unwritten_bytes_is_counted_from_the_start() {
    let mut scheduler = Scheduler::new(ClientLimits::default());
    let pipe = Pipe { held_bytes: 51, ..Pipe::default() };
    scheduler.open(Moment::START, ConnectionId(1), Tenant::Strangers, pipe);
    assert_eq!(scheduler.held_bytes, 51);
    scheduler.close(ConnectionId(1));
    assert_eq!(scheduler.held_bytes, 0);
}

/// A user has filled the broker. One stranger waits to log in, while 900 more come from these hosts.
fn outlasts_a_flood(has_logged_in_before: bool, host: impl Fn(u64) -> u16) -> bool {
    let mut scheduler = Scheduler::new(ClientLimits { connections: 80, ..ClientLimits::default() });
    if has_logged_in_before {
        scheduler.open(Moment::START, ConnectionId(0), Tenant::Strangers, Pipe::default());
        scheduler.welcome(Moment::START, ConnectionId(0), "honest".into());
        scheduler.close(ConnectionId(0));
    }
    let honest = 80;
    for id in 0..=honest + 900 {
        let tenant = if id < honest { user("idle") } else { Tenant::Strangers };
        if scheduler.is_full() {
            scheduler.close(scheduler.displaced_by(&tenant).unwrap());
        }
        let pipe = Pipe { host: if id == honest { 0 } else { host(id) }, ..Pipe::default() };
        scheduler.open(Moment::START, ConnectionId(id), tenant, pipe);
    }
    scheduler.socket(ConnectionId(honest)).is_some()
}

#[test]
fn at_a_full_broker_a_flood_of_strangers_does_not_push_out_a_login_from_another_address() {
    assert!(outlasts_a_flood(false, |id| 1 + id as u16 % 3));
}

/// See `journal/bugs/nobody-locks-out.md`.
#[test]
#[should_panic(expected = "pushed out by strangers at many addresses")]
fn nor_does_a_flood_from_more_addresses_than_there_are_places() {
    assert!(
        outlasts_a_flood(false, |id| id as u16),
        "the login was pushed out by strangers at many addresses"
    );
}

#[test]
fn no_number_of_addresses_pushes_out_a_login_from_where_somebody_has_logged_in_before() {
    assert!(outlasts_a_flood(true, |id| id as u16));
}

/// Each of 900 connections has a write of 1 MiB to be read, and there is no room for any.
fn crowd() -> Scheduler<Pipe> {
    let (mut scheduler, write) = (Scheduler::new(ClientLimits::default()), write_of(1 << 20));
    scheduler.set_pressure(Pressure { is_congested: true, ..Pressure::default() });
    for id in (0..900).map(ConnectionId) {
        scheduler.open(
            Moment::START,
            id,
            user("crowd"),
            Pipe { unread: [write.clone()].into(), ..Pipe::default() },
        );
    }
    (0..100).for_each(|_| _ = Turn::of(&mut scheduler, Moment::START));
    scheduler
}

/// Those whose writes go in within 200 turns that are so far apart, once there is room.
fn served(mut scheduler: Scheduler<Pipe>, pause: Duration) -> Vec<u64> {
    scheduler.set_pressure(Pressure::default());
    let mut served = Vec::new();
    for now in (0..200).map(|turn| Moment::START + pause * turn) {
        for (id, _) in Turn::of(&mut scheduler, now).handled {
            scheduler.handle_reply(now, id, |_| {});
            served.push(id.0);
        }
    }
    served
}

#[test]
fn a_crowd_of_large_writes_is_held_back_and_none_is_dropped() {
    let scheduler = crowd();
    assert!(scheduler.deadline() > Some(Moment::START), "it waits for room");
    assert_eq!(served(scheduler, Duration::ZERO).len(), 900);
}

#[test]
fn a_client_that_stalls_loses_its_place_to_the_next() {
    let mut scheduler = crowd();
    (0..850).for_each(|id| {
        _ = scheduler
            .update(Moment::START, ConnectionId(id), |pipe| pipe.unsent = pipe.missing_bytes().unwrap_or(0))
    });
    assert_eq!(served(scheduler, ms(1000)).into_iter().filter(|&id| id >= 850).count(), 50);
}

#[test]
fn writes_that_wait_for_a_quota_leave_places_to_their_tenants_other_clients() {
    let (mut scheduler, write) = (crowd(), write_of(1 << 20));
    (0..900)
        .for_each(|id| _ = scheduler.update(Moment::START, ConnectionId(id), |pipe| pipe.is_in_debt = true));
    let pipe = Pipe { unread: vec![write; 5].into(), ..Pipe::default() };
    scheduler.open(Moment::START, ConnectionId(900), user("crowd"), pipe);
    assert_eq!(served(scheduler, ms(100)), [900; 5]);
}

/// Clients that each send one write, by so many bytes in each eighth of a second.
struct Senders {
    scheduler: Scheduler<Pipe>,
    now: Moment,
    steps: Vec<usize>,
    served: Vec<u64>,
    closed: Vec<u64>,
}

impl Senders {
    fn new() -> Self {
        let (steps, served, closed) = Default::default();
        Self { scheduler: Scheduler::new(ClientLimits::default()), now: Moment::START, steps, served, closed }
    }

    fn add(&mut self, tenant: Tenant, write: &Bytes, sent: usize, step: usize) {
        let pipe = Pipe { unread: [write.clone()].into(), unsent: write.len() - sent, ..Pipe::default() };
        self.scheduler.open(self.now, ConnectionId(self.steps.len() as u64), tenant, pipe);
        self.steps.push(step);
    }

    fn add_hoarder(&mut self, tenant: Tenant, write: &Bytes, sent: usize, step: usize) {
        let id = ConnectionId(self.steps.len() as u64);
        self.add(tenant, write, sent, step);
        self.scheduler.update(self.now, id, |pipe| pipe.is_hoarder = true);
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..8 * seconds {
            self.now = self.now + ms(125);
            for (id, &step) in (0..).map(ConnectionId).zip(&self.steps) {
                self.scheduler.update(self.now, id, |pipe| pipe.unsent = pipe.unsent.saturating_sub(step));
            }
            while self.scheduler.deadline().is_some_and(|at| at <= self.now) {
                let Turn { handled, closed, .. } = Turn::of(&mut self.scheduler, self.now);
                handled.iter().for_each(|&(id, _)| self.scheduler.handle_reply(self.now, id, |_| {}));
                self.served.extend(handled.iter().map(|(id, _)| id.0));
                self.closed.extend(closed.iter().map(|id| id.0));
            }
        }
    }
}

#[test]
fn nor_is_any_of_a_crowd_that_sends_huge_writes_slowly() {
    for (count, megabytes, step) in
        [(100, 8, 400_000), (1000, 8, 400_000), (100, 8, 20_000), (50, 100, 1 << 20)]
    {
        for tenants in [1, 3, count] {
            let (mut senders, write) = (Senders::new(), write_of(megabytes << 20));
            (0..count).for_each(|number| senders.add(user(number % tenants), &write, 0, step));
            senders.run(60);
            assert_eq!(
                (senders.served.len(), senders.closed.len()),
                (count, 0),
                "{megabytes} MB, {tenants} users"
            );
        }
    }
}

#[test]
fn clients_that_stop_amid_huge_requests_do_not_hold_up_their_users_others_for_good() {
    for sent in [3 << 20, 99 << 20] {
        let (mut senders, huge) = (Senders::new(), write_of(100 << 20));
        (0..100).for_each(|_| senders.add_hoarder(user("ann"), &huge, sent, 0));
        senders.run(1);
        senders.add(user("ann"), &write_of(1 << 20), 0, 1 << 20);
        senders.run(11);
        assert_eq!(senders.served, [100]);
    }
}

#[test]
fn users_who_trickle_huge_requests_hold_up_neither_another_nor_their_own_usual_ones() {
    let (mut senders, huge) = (Senders::new(), write_of(100 << 20));
    (0..100).for_each(|number| senders.add_hoarder(user(number % 5), &huge, 90 << 20, 10_000));
    senders.run(5);
    senders.add(user("honest"), &write_of(14 << 20), 0, 14 << 20);
    senders.run(1);
    (0..5).for_each(|number| senders.add(user(number), &write_of(1 << 20), 0, 1 << 20));
    senders.run(1);
    senders.served.sort_unstable();
    assert_eq!(senders.served, Vec::from_iter(100..106));
}

#[test]
fn unread_replies_go_before_writes_that_are_held_back() {
    let mut scheduler = crowd();
    for id in 900..1000 {
        let pipe = Pipe { unwritten_bytes: 3 << 20, is_hoarder: true, ..Pipe::default() };
        scheduler.open(Moment::START, ConnectionId(id), user(id), pipe);
    }
    assert_eq!(served(scheduler, Duration::ZERO).len(), 900);
}
