//! Room for writes, in front of a model of a cluster: one queue that is served at a fixed rate, and then a fixed delay.

use super::*;

const TICK: Duration = Duration::from_micros(100);
/// Small requests a second.
const CAPACITY: f64 = 40_000.0;
const MOST_IN_FLIGHT: usize = 5;

struct Client {
    id: ConnectionId,
    frame: Bytes,
    cost: usize,
    between_requests: Duration,
    next_due: Moment,
    /// When each request was due.
    unsent: VecDeque<Moment>,
    unanswered: VecDeque<Moment>,
    waits: Vec<Duration>,
    /// Its partition is so much slower than the others.
    extra_delay: Duration,
}

struct Model {
    now: Moment,
    scheduler: Scheduler<Pipe>,
    clients: Vec<Client>,
    /// When the queue will be empty.
    busy_until: Moment,
    delay: Duration,
    /// When each slow disk began its first sync. Its syncs follow each other and take `delay`, so answers come in bursts.
    slow_disks: Vec<Moment>,
    /// If the queue is a disk, its next sync is for all that has gathered during the last one, and takes this long.
    gathered: Option<(Duration, Vec<usize>)>,
    /// The answers of one such sync go out over this time, as they do on a busy machine.
    burst_lasts: Duration,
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
        let (now, busy_until, clients, answers, has_shed, slow_disks, gathered, burst_lasts) =
            Default::default();
        let mut scheduler = Scheduler::new(ClientLimits::default());
        scheduler.set_pressure(Pressure { may_shed: true, ..Pressure::default() });
        Self {
            now,
            scheduler,
            clients,
            busy_until,
            delay: ms(2),
            slow_disks,
            gathered,
            burst_lasts,
            answers,
            has_shed,
        }
    }

    /// Together they offer `rate` small requests' worth a second, in requests that are `size` times as large.
    fn add(&mut self, count: usize, tenant: usize, size: usize, rate: f64) -> Group {
        let group = self.clients.len()..self.clients.len() + count;
        let between_requests = Duration::from_secs_f64((count * size) as f64 / rate);
        self.clients.extend(group.clone().map(|index| Client {
            id: ConnectionId(index as u64),
            frame: write_of(size * SMALL_REQUEST),
            cost: size * SMALL_REQUEST,
            between_requests,
            next_due: self.now + between_requests.mul_f64((index - group.start) as f64 / count as f64),
            unsent: VecDeque::new(),
            unanswered: VecDeque::new(),
            waits: Vec::new(),
            extra_delay: Duration::ZERO,
        }));
        for index in group.clone() {
            self.scheduler.open(self.now, ConnectionId(index as u64), user(tenant), Pipe::default());
        }
        group
    }

    /// From now on three disks take `delay` for each sync, and each lags behind the last by `stagger`.
    fn slow_down(&mut self, delay: Duration, stagger: Duration) {
        self.delay = delay;
        self.slow_disks = Vec::from_iter((0..3).map(|disk| self.now + disk * stagger));
    }

    /// Forgets the waits of earlier runs.
    fn run(&mut self, time: Duration) {
        self.clients.iter_mut().for_each(|client| client.waits.clear());
        let until = self.now + time;
        while self.now < until {
            self.now = self.now + TICK;
            self.tick();
            self.has_shed |= self.scheduler.is_shedding();
        }
    }

    fn tick(&mut self) {
        let now = self.now;
        while let Some((_, index)) = self.answers.pop_front_if(|(at, _)| *at <= now) {
            let client = &mut self.clients[index];
            client.waits.push(now - client.unanswered.pop_front().unwrap());
            self.scheduler.handle_reply(now, client.id, |_| {});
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
        // As in the server, a turn begins a moment after its requests have arrived.
        for (ConnectionId(index), cost) in Turn::of(&mut self.scheduler, now + TICK / 10).handled {
            let work = Duration::from_secs_f64((cost / SMALL_REQUEST) as f64 / CAPACITY);
            if let Some((takes, clients)) = &mut self.gathered {
                *takes += work;
                clients.push(index as usize);
                continue;
            }
            self.busy_until = self.busy_until.max(now) + work;
            let next_sync = |&first: &Moment| {
                first + self.delay.mul_f64((self.busy_until - first).div_duration_f64(self.delay).ceil())
            };
            let last_sync = self.slow_disks.iter().map(next_sync).max().unwrap_or(self.busy_until);
            let at = last_sync + self.delay + self.clients[index as usize].extra_delay;
            self.answers.insert(self.answers.partition_point(|it| it.0 <= at), (at, index as usize));
        }
        if let Some((takes, clients)) = self.gathered.as_mut().filter(|_| self.busy_until <= now) {
            self.busy_until = now + std::mem::take(takes);
            let (first, step) =
                (self.busy_until + self.delay, self.burst_lasts / clients.len().max(1) as u32);
            self.answers.extend(clients.drain(..).zip(0..).map(|(index, nth)| (first + nth * step, index)));
        }
    }

    fn send(&mut self, index: usize) {
        let client = &mut self.clients[index];
        while !client.unsent.is_empty() && client.unanswered.len() < MOST_IN_FLIGHT {
            client.unanswered.extend(client.unsent.pop_front());
            self.scheduler.update(self.now, client.id, |pipe| pipe.frames.push_back(client.frame.clone()));
        }
    }

    fn report(&self) -> Shedding {
        let mut load = Load::default();
        self.scheduler.report(&mut load);
        load.shedding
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
    let before = model.report().passed;
    model.run(ms(1000));
    let answered: usize = model.clients[light].iter().map(|client| client.waits.len()).sum();
    assert!((model.report().passed - before).abs_diff(answered as u64) < 10);
}

#[test]
fn room_is_shared_by_bytes_among_tenants_and_then_among_connections() {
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
    assert!(!model.has_shed && model.report().held == 0);
}

#[test]
fn nor_is_it_if_a_few_of_its_writes_always_take_longer() {
    for extra_delay in [30, 60].map(ms) {
        let (mut model, _) = Model::with_light_producers();
        let heavy = model.add(500, 0, 1, 0.8 * CAPACITY);
        model.clients[heavy][..5].iter_mut().for_each(|client| client.extra_delay = extra_delay);
        model.run(ms(5000));
        assert!(!model.has_shed, "with {extra_delay:?} more");
    }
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
    assert!(!model.scheduler.is_shedding());
}

/// Whether the load grew long before the disks slowed down or with them, and however their syncs fall.
#[test]
fn slow_disks_that_answer_in_bursts_do_not_keep_producers_waiting() {
    for (head_start, stagger) in [0, 650, 3000].into_iter().flat_map(|it| [0, 25, 50, 100].map(|by| (it, by)))
    {
        let (mut model, _) = Model::with_light_producers();
        let heavy = model.add(60, 0, 7, 1400.0);
        model.run(ms(head_start));
        model.slow_down(ms(250), ms(stagger));
        model.run(ms(8000));
        let held = model.report().held;
        model.run(ms(3000));
        let (wait, held_since) = (model.p99(&heavy), model.report().held - held);
        assert!(wait < ms(510) && held_since == 0, "{wait:?} after {head_start} ms, {stagger} ms apart");
        assert!(held == 0 || head_start < 3000, "{held} were held, with syncs {stagger} ms apart");
    }
}

#[test]
fn a_flood_is_shed_though_it_makes_a_disks_syncs_long() {
    for (producers, size, times) in [(200, 60, 2.0), (200, 60, 1.3), (2000, 20, 2.0), (2000, 1, 4.0)] {
        let (mut model, light) = Model::with_light_producers();
        model.gathered = Some(Default::default());
        let flood = model.add(producers, 0, size, times * CAPACITY);
        model.run(ms(15_000));
        model.run(ms(3000));
        let (wait, share) = (model.p99(&light), model.share(&flood, ms(3000)));
        assert!(wait < ms(50) && share > 0.85, "{producers} of size {size}: {wait:?}, {share}");
    }
}

/// The later part of each burst once looked like a light load, and so undid the doubt that the silence had raised.
#[test]
fn a_flood_is_shed_though_a_disks_answers_come_in_long_bursts() {
    for burst_lasts in [30, 100, 200].map(ms) {
        let (mut model, _) = Model::with_light_producers();
        model.gathered = Some(Default::default());
        model.add(200, 0, 60, 2.0 * CAPACITY);
        model.run(ms(300));
        model.burst_lasts = burst_lasts;
        model.run(ms(6000));
        assert!(model.has_shed, "with bursts of {burst_lasts:?}");
        let held = model.report().held;
        model.run(ms(3000));
        assert!(
            model.scheduler.is_shedding() && model.report().held > held,
            "with bursts of {burst_lasts:?}"
        );
    }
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
    assert!(model.report().waiting > 1900);
    for client in &mut model.clients[flood] {
        client.unsent.clear();
        client.next_due = model.now + ms(1_000_000);
        model.scheduler.close(client.id);
    }
    model.run(ms(1100));
    assert!(model.p99(&light) < ms(8) && model.scheduler.deadline().is_none());
    assert!(model.report().waiting == 0 && !model.scheduler.is_shedding());
}

#[test]
fn nothing_is_shed_unless_the_setting_allows_it() {
    let (mut model, _) = Model::with_light_producers();
    model.add(2000, 0, 1, 2.0 * CAPACITY);
    model.run(ms(3000));
    assert!(model.scheduler.is_shedding());
    model.scheduler.set_pressure(Pressure::default());
    model.has_shed = false;
    model.run(ms(3000));
    assert!(!model.has_shed && model.report().waiting == 0);
}
