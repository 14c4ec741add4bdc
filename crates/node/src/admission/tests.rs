//! Admission in front of a model of a cluster: one queue that is served at a fixed rate, and then a fixed delay.

use std::time::Duration;

use super::*;

const TICK: Duration = Duration::from_micros(100);
/// Small requests a second.
const CAPACITY: f64 = 40_000.0;
const MOST_IN_FLIGHT: usize = 5;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

struct Client {
    id: ConnectionId,
    account: AccountId,
    cost: usize,
    between_requests: Duration,
    next_due: Moment,
    /// When each request was due.
    unsent: VecDeque<Moment>,
    unanswered: VecDeque<Moment>,
    waits: Vec<Duration>,
}

struct Model {
    now: Moment,
    admission: Admission,
    clients: Vec<Client>,
    /// When the queue will be empty.
    busy_until: Moment,
    delay: Duration,
    /// When each request is answered, and whose it is.
    answers: VecDeque<(Moment, usize)>,
    has_shed: bool,
}

type Group = std::ops::Range<usize>;

impl Model {
    /// With 100 light producers that have run for a while.
    fn with_light_producers() -> (Self, Group) {
        let mut model = Self::new();
        let light = model.add(100, 0, 1, 300.0);
        model.run(ms(3000));
        (model, light)
    }

    fn new() -> Self {
        let (now, busy_until, clients, answers, has_shed) = Default::default();
        Self {
            now,
            admission: Admission::new(64 << 20),
            clients,
            busy_until,
            delay: ms(2),
            answers,
            has_shed,
        }
    }

    /// Together they offer `rate` small requests' worth a second, in requests that are `size` times as large.
    fn add(&mut self, count: usize, account: usize, size: usize, rate: f64) -> Group {
        let group = self.clients.len()..self.clients.len() + count;
        let between_requests = Duration::from_secs_f64((count * size) as f64 / rate);
        self.clients.extend(group.clone().map(|index| Client {
            id: ConnectionId(index as u64),
            account: AccountId(account),
            cost: size * SMALL_REQUEST,
            between_requests,
            next_due: self.now + between_requests.mul_f64((index - group.start) as f64 / count as f64),
            unsent: VecDeque::new(),
            unanswered: VecDeque::new(),
            waits: Vec::new(),
        }));
        group
    }

    /// Forgets the waits of earlier runs.
    fn run(&mut self, time: Duration) {
        self.clients.iter_mut().for_each(|client| client.waits.clear());
        let until = self.now + time;
        while self.now < until {
            self.now = self.now + TICK;
            self.tick();
            self.has_shed |= self.admission.is_shedding();
        }
    }

    fn tick(&mut self) {
        let now = self.now;
        self.admission.begin_turn(now);
        while let Some(ConnectionId(index)) = self.admission.call_next() {
            self.send(index as usize);
        }
        while let Some((_, index)) = self.answers.pop_front_if(|(at, _)| *at <= now) {
            let client = &mut self.clients[index];
            client.waits.push(now - client.unanswered.pop_front().unwrap());
            self.admission.handle_reply(now, client.id);
            self.send(index);
        }
        for index in 0..self.clients.len() {
            while let client = &mut self.clients[index]
                && client.next_due <= now
            {
                client.unsent.push_back(client.next_due);
                client.next_due = client.next_due + client.between_requests;
                self.send(index);
            }
        }
    }

    fn send(&mut self, index: usize) {
        let client = &mut self.clients[index];
        while !client.unsent.is_empty()
            && client.unanswered.len() < MOST_IN_FLIGHT
            && self.admission.offer(self.now, client.id, client.account, client.cost)
        {
            client.unanswered.extend(client.unsent.pop_front());
            let work = Duration::from_secs_f64((client.cost / SMALL_REQUEST) as f64 / CAPACITY);
            self.busy_until = self.busy_until.max(self.now) + work;
            self.answers.push_back((self.busy_until + self.delay, index));
        }
    }

    fn p99(&self, group: &Group) -> Duration {
        let mut waits = Vec::from_iter(self.clients[group.clone()].iter().flat_map(|it| it.waits.clone()));
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    }

    /// The share of the capacity that the group got in the last run, which took this long.
    fn share(&self, group: &Group, time: Duration) -> f64 {
        let cost: usize = self.clients[group.clone()].iter().map(|it| it.waits.len() * it.cost).sum();
        (cost / SMALL_REQUEST) as f64 / time.as_secs_f64() / CAPACITY
    }
}

#[test]
fn light_producers_hardly_wait_beside_any_kind_of_flood() {
    for (producers, size) in [(2000, 1), (200, 1), (2000, 20), (24, 20), (4, 60)] {
        let (mut model, light) = Model::with_light_producers();
        let flood = model.add(producers, 0, size, 2.0 * CAPACITY);
        model.run(ms(4000));
        model.run(ms(3000));
        let (wait, share) = (model.p99(&light), model.share(&flood, ms(3000)));
        assert!(wait < ms(12) && share > 0.95, "{producers} of size {size}: {wait:?}, {share}");
    }
}

#[test]
fn a_light_producer_does_not_wait_even_for_room() {
    let (mut model, light) = Model::with_light_producers();
    model.add(200, 0, 1, 2.0 * CAPACITY);
    model.run(ms(3000));
    let before = model.admission.report().passed;
    model.run(ms(1000));
    let answered: usize = model.clients[light].iter().map(|client| client.waits.len()).sum();
    assert!((model.admission.report().passed - before).abs_diff(answered as u64) < 10);
}

#[test]
fn room_is_shared_by_bytes_among_accounts_and_then_among_connections() {
    let (mut model, _) = Model::with_light_producers();
    let (small, large) = (model.add(200, 1, 2, CAPACITY), model.add(200, 1, 40, CAPACITY));
    let other_user = model.add(40, 2, 10, CAPACITY);
    model.run(ms(3000));
    model.run(ms(5000));
    for (group, expected) in [(small, 0.25), (large, 0.25), (other_user, 0.5)] {
        let share = model.share(&group, ms(5000));
        assert!((share - expected).abs() < 0.04, "{group:?} got {share}");
    }
}

#[test]
fn a_load_that_the_cluster_can_carry_is_never_shed() {
    let (mut model, _) = Model::with_light_producers();
    model.add(500, 0, 1, 0.95 * CAPACITY);
    model.run(ms(3000));
    assert!(!model.has_shed && model.admission.report().held == 0);
}

#[test]
fn the_backlog_of_a_short_stall_is_not_shed() {
    let (mut model, _) = Model::with_light_producers();
    model.add(2000, 0, 1, 0.6 * CAPACITY);
    model.run(ms(2000));
    model.busy_until = model.now + ms(300);
    model.run(ms(2000));
    assert!(!model.has_shed);
}

#[test]
fn producers_that_are_all_alike_keep_a_long_queue() {
    let mut model = Model::new();
    model.add(500, 0, 1, 2.0 * CAPACITY);
    model.run(ms(3000));
    assert!(!model.has_shed);
}

#[test]
fn a_slow_follower_is_not_taken_for_a_flood_for_long() {
    for delay in [ms(30), ms(100), ms(400)] {
        let (mut model, _) = Model::with_light_producers();
        let heavy = model.add(2000, 0, 1, 0.5 * CAPACITY);
        model.run(ms(2000));
        model.delay = delay;
        model.run(ms(4000));
        model.run(ms(6000));
        assert!(model.p99(&heavy) < delay + ms(5), "{:?} at {delay:?}", model.p99(&heavy));
    }
}

#[test]
fn a_slow_follower_does_not_starve_a_few_heavy_producers_among_many_light_ones() {
    let (mut model, _) = Model::with_light_producers();
    model.add(1000, 0, 1, 4000.0);
    let heavy = model.add(20, 0, 1, 400.0);
    model.run(ms(2000));
    model.delay = ms(120);
    model.run(ms(5000));
    model.run(ms(5000));
    assert!(model.has_shed && model.p99(&heavy) < ms(125), "{:?}", model.p99(&heavy));
    assert!(!model.admission.is_shedding());
}

#[test]
fn a_stall_during_a_flood_is_not_taken_for_the_usual_wait() {
    let (mut model, light) = Model::with_light_producers();
    model.add(2000, 0, 1, 2.0 * CAPACITY);
    model.run(ms(3000));
    model.busy_until = model.now + ms(400);
    model.run(ms(1000));
    model.run(ms(1000));
    assert!(model.p99(&light) < ms(12), "{:?}", model.p99(&light));
}

#[test]
fn shedding_ends_with_the_flood() {
    let (mut model, light) = Model::with_light_producers();
    let flood = model.add(2000, 0, 1, 2.0 * CAPACITY);
    model.run(ms(3000));
    assert!(model.admission.report().waiting > 1900);
    for client in &mut model.clients[flood] {
        client.unsent.clear();
        client.next_due = model.now + ms(1_000_000);
        model.admission.handle_gone(client.id);
    }
    model.run(ms(1100));
    assert!(model.p99(&light) < ms(8) && model.admission.deadline().is_none());
    assert!(model.admission.report().gave_up > 1900 && !model.admission.is_shedding());
}
