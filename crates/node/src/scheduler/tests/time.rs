//! How the data thread and the parse pool are shared.

use std::ops::Range;

use super::*;

const CHEAP: Duration = Duration::from_micros(90);
/// With what is added to each visit.
const FORTY_A_TURN: Duration = Duration::from_micros(15);

/// Every request is answered at the end of its turn. A greedy connection then sends the next at once.
struct Broker {
    now: Moment,
    scheduler: Scheduler<Pipe>,
    opened: u64,
    greedy: Vec<Range<u64>>,
    /// The connection of each request that has gone in.
    served: Vec<u64>,
}

impl Broker {
    fn new() -> Self {
        let (now, opened, greedy, served) = Default::default();
        Self { now, scheduler: Scheduler::new(ClientLimits::default()), opened, greedy, served }
    }

    fn connect(&mut self, tenant: Tenant, pipe: Pipe) -> u64 {
        self.opened += 1;
        self.scheduler.open(self.now, ConnectionId(self.opened), tenant, pipe);
        self.opened
    }

    fn send(&mut self, id: u64) {
        self.scheduler
            .update(self.now, ConnectionId(id), |pipe| pipe.frames.push_back(write_of(SMALL_REQUEST)));
    }

    fn add_greedy(&mut self, tenant: Tenant, count: u64, takes: Duration) -> Range<u64> {
        let ids = self.opened + 1..self.opened + 1 + count;
        for _ in ids.clone() {
            let id = self.connect(tenant.clone(), Pipe { takes, ..Pipe::default() });
            self.send(id);
        }
        self.greedy.push(ids.clone());
        ids
    }

    fn turn(&mut self) -> Duration {
        let Turn { handled, took, .. } = Turn::of(&mut self.scheduler, self.now);
        self.now = self.now + took.max(ms(1));
        for (id, _) in handled {
            self.scheduler.handle_reply(self.now, id, |_| {});
            self.served.push(id.0);
            if self.greedy.iter().any(|ids| ids.contains(&id.0)) {
                self.send(id.0);
            }
        }
        took
    }

    /// Forgets who was served before, and returns the time that the clients took.
    fn run(&mut self, time: Duration) -> Duration {
        self.served.clear();
        let (until, mut took) = (self.now + time, Duration::ZERO);
        while self.now < until {
            took += self.turn();
        }
        took
    }

    fn served(&self, ids: &Range<u64>) -> f64 {
        self.served.iter().filter(|id| ids.contains(id)).count() as f64
    }

    /// How many other requests go in before one that this connection sends now.
    fn overtaken(&mut self, id: u64) -> usize {
        self.served.clear();
        self.send(id);
        while !self.served.contains(&id) {
            self.turn();
        }
        self.served.iter().position(|&served| served == id).unwrap()
    }
}

#[test]
fn tenants_get_equal_time_however_many_connections_they_have() {
    let mut broker = Broker::new();
    let (few, many) =
        (broker.add_greedy(user("few"), 30, CHEAP), broker.add_greedy(user("many"), 2000, ms(1)));
    broker.run(ms(2000));
    let ratio = broker.served(&few) / broker.served(&many);
    assert!((9.5..10.5).contains(&ratio), "{ratio}");
}

#[test]
fn a_turn_ends_with_the_visit_that_spends_its_time() {
    let mut broker = Broker::new();
    broker.add_greedy(user("greedy"), 6, ms(50));
    assert_eq!(broker.turn(), ms(50));
    let modest = broker.connect(user("modest"), Pipe::default());
    assert_eq!(broker.overtaken(modest), 0);
}

#[test]
fn a_light_connection_passes_the_crowd_of_its_own_tenant() {
    let mut broker = Broker::new();
    let light = broker.connect(user("all"), Pipe { takes: CHEAP, ..Pipe::default() });
    broker.add_greedy(user("all"), 2000, CHEAP);
    for _ in 0..20 {
        broker.run(ms(300));
        assert_eq!(broker.overtaken(light), 0);
    }
}

#[test]
fn thousands_of_light_connections_starve_no_other() {
    let mut broker = Broker::new();
    let light = Vec::from_iter(
        (0..8000).map(|_| broker.connect(user("all"), Pipe { takes: FORTY_A_TURN, ..Pipe::default() })),
    );
    broker.run(ms(1000));
    let (heavy, mut light) = (broker.add_greedy(user("all"), 100, CHEAP), light.iter().cycle());
    broker.run(ms(1000));
    for _ in 0..10 {
        broker.served.clear();
        for _ in 0..400 {
            light.by_ref().take(40).for_each(|&id| broker.send(id));
            broker.turn();
        }
        assert!(heavy.clone().all(|id| broker.served.contains(&id)));
    }
}

#[test]
fn one_visit_that_is_interrupted_costs_its_connection_no_round() {
    let mut broker = Broker::new();
    let unlucky = broker.add_greedy(user("all"), 500, CHEAP).start;
    broker.run(ms(1000));
    broker.scheduler.update(broker.now, ConnectionId(unlucky), |pipe| pipe.unpaid = ms(1));
    broker.run(ms(1000));
    let between_its_visits = broker.served.split(|&id| id == unlucky).map(<[_]>::len).max();
    assert!(between_its_visits < Some(1000), "{between_its_visits:?}");
}

#[test]
fn a_visit_goes_on_as_soon_as_its_socket_is_back() {
    let mut broker = Broker::new();
    let lent = ConnectionId(broker.add_greedy(user("all"), 500, CHEAP).start);
    broker.scheduler.update(broker.now, lent, |pipe| pipe.is_lent = true);
    broker.run(ms(2));
    broker.scheduler.update(broker.now, lent, |pipe| pipe.is_lent = false);
    broker.run(ms(1));
    assert_eq!(broker.served[0], lent.0);
}

#[test]
fn replies_take_their_time_from_the_next_visits_but_never_all_of_it() {
    let mut broker = Broker::new();
    broker.add_greedy(user("all"), 500, FORTY_A_TURN);
    let visits = [ms(0), ms(1) / 4, ms(50)].map(|replying| {
        broker.scheduler.charge_for_replies(replying);
        broker.turn().as_micros() / FORTY_A_TURN.as_micros()
    });
    assert_eq!(visits, [40, 30, 5]);
}

#[test]
fn a_newcomer_waits_for_one_visit_to_each_of_its_own_tenants_connections_at_most() {
    let mut broker = Broker::new();
    broker.add_greedy(user("all"), 20, ms(50));
    let newcomer = broker.connect(user("all"), Pipe::default());
    assert!(broker.overtaken(newcomer) <= 20);
}

#[test]
fn strangers_together_get_a_fifth_beside_any_number_of_users() {
    for users in [1, 100] {
        let mut broker = Broker::new();
        let strangers = broker.add_greedy(Tenant::Strangers, 2000, CHEAP);
        (0..users).for_each(|number| _ = broker.add_greedy(user(number), 50, CHEAP));
        broker.run(ms(2000));
        let share = broker.served(&strangers) / broker.served.len() as f64;
        assert!((0.18..0.22).contains(&share), "{share} beside {users}");
    }
}

#[test]
fn a_login_does_not_wait_for_the_strangers_of_another_address() {
    let mut broker = Broker::new();
    broker.add_greedy(Tenant::Strangers, 2000, CHEAP);
    broker.run(ms(500));
    let honest = broker.connect(Tenant::Strangers, Pipe { host: 1, takes: CHEAP, ..Pipe::default() });
    for step in 0..4 {
        let overtaken = broker.overtaken(honest);
        assert!(overtaken <= 2, "by {overtaken} in step {step}");
    }
}

#[test]
fn a_login_takes_under_a_second_beside_dear_requests_from_2000_addresses() {
    let mut broker = Broker::new();
    for host in 1..=2000 {
        let takes = Duration::from_micros(200 + u64::from(host % 100));
        let id = broker.connect(Tenant::Strangers, Pipe { host, takes, ..Pipe::default() });
        broker.send(id);
    }
    broker.greedy.push(1..2001);
    for _ in 0..5 {
        broker.run(ms(700));
        let honest = broker.connect(Tenant::Strangers, Pipe { takes: CHEAP / 2, ..Pipe::default() });
        let began = broker.now;
        (0..4).for_each(|_| _ = broker.overtaken(honest));
        assert!(broker.now - began < ms(1000), "{:?}", broker.now - began);
    }
}

#[test]
fn strangers_who_stay_without_logging_in_soon_delay_no_login() {
    let mut broker = Broker::new();
    for host in 1..=2000 {
        let id = broker.connect(Tenant::Strangers, Pipe { host, takes: ms(1), ..Pipe::default() });
        broker.send(id);
    }
    broker.greedy.push(1..2001);
    broker.run(ms(20_000));
    let honest = broker.connect(Tenant::Strangers, Pipe { takes: CHEAP / 2, ..Pipe::default() });
    let began = broker.now;
    (0..5).for_each(|_| _ = broker.overtaken(honest));
    assert!(broker.now - began < ms(50), "{:?}", broker.now - began);
}

#[test]
fn long_visits_get_a_quarter_of_the_thread_and_their_tenant_is_named() {
    let mut broker = Broker::new();
    broker.add_greedy(user("greedy"), 10, ms(60));
    broker.run(ms(1000));
    let share = broker.run(ms(6000)).div_duration_f64(ms(6000));
    assert!((0.22..0.28).contains(&share), "{share}");
    let mut load = Load::default();
    broker.scheduler.report(&mut load);
    assert_eq!(load.busiest.unwrap().tenant, "User:greedy");
}

#[test]
fn the_long_visits_of_many_tenants_get_half_of_the_thread_together() {
    for users in [4, 12, 50] {
        let mut broker = Broker::new();
        (0..users).for_each(|number| _ = broker.add_greedy(user(number), 10, ms(100)));
        broker.run(ms(20_000));
        let share = broker.run(ms(20_000)).div_duration_f64(ms(20_000));
        assert!((0.45..0.55).contains(&share), "{share} for {users}");
    }
}

#[test]
fn many_tenants_that_begin_together_leave_turns_for_replication() {
    let mut broker = Broker::new();
    (0..50).for_each(|number| _ = broker.add_greedy(user(number), 1, ms(100)));
    let unbroken: Duration =
        std::iter::repeat_with(|| broker.turn()).take(50).take_while(|&took| took > ms(20)).sum();
    assert!(unbroken < ms(2000), "long visits follow each other for {unbroken:?}");
}

/// Fifty tenants send this at once, and each takes 100 ms. Gives how long a small write then waits.
fn wait_behind_many_tenants(request: Bytes) -> Duration {
    let mut broker = Broker::new();
    for number in 0..50 {
        let pipe = Pipe { handling: ms(100), frames: [request.clone()].into(), ..Pipe::default() };
        broker.connect(user(number), pipe);
    }
    let honest = broker.connect(user("honest"), Pipe::default());
    broker.overtaken(honest);
    let waited = broker.now - Moment::START;
    broker.run(ms(12_000));
    assert!(broker.scheduler.deadline().is_none(), "the others have all been served");
    waited
}

#[test]
fn many_tenants_that_begin_together_with_long_lists_hold_up_no_write_for_a_second() {
    // DescribeGroups, with 20,000 names.
    let head = [0, 15, 0, 0, 0, 0, 0, 1, 0, 0];
    let waited = wait_behind_many_tenants(
        [&head[..], &20_000_u32.to_be_bytes(), &b"\0\x08dispatch".repeat(20_000)].concat().into(),
    );
    assert!(waited < ms(1000), "{waited:?}");
}

/// `journal/bugs/many-users-stop-writes.md`
#[test]
#[should_panic(expected = "a write waits behind requests that looked harmless")]
fn nor_do_they_with_short_requests_that_take_long() {
    let waited = wait_behind_many_tenants(write_of(SMALL_REQUEST));
    assert!(waited < ms(1000), "a write waits behind requests that looked harmless, for {waited:?}");
}

#[test]
fn a_tenant_does_not_escape_its_debt_by_connecting_again() {
    let mut broker = Broker::new();
    let first = broker.connect(user("greedy"), Pipe { takes: ms(3000), ..Pipe::default() });
    broker.overtaken(first);
    broker.scheduler.close(ConnectionId(first));
    broker.run(ms(2100));
    let second = broker.connect(user("greedy"), Pipe::default());
    broker.overtaken(second);
    assert!(broker.now - Moment::START > ms(11_000), "{:?}", broker.now);
}

#[test]
fn one_tenant_cannot_take_the_last_parser_and_a_light_one_overtakes_heavy_ones() {
    let mut broker = Broker::new();
    let send_costly = |broker: &mut Broker, name| {
        let id = broker.connect(user(name), Pipe { is_costly: true, ..Pipe::default() });
        broker.send(id);
        broker.turn();
        id
    };
    let start = |broker: &mut Broker| Some(broker.scheduler.next_parse_job(broker.now)?.run(&|| false));
    let gone = send_costly(&mut broker, "a");
    broker.scheduler.close(ConnectionId(gone));
    (0..50).for_each(|_| _ = send_costly(&mut broker, "a"));
    let mut running = VecDeque::from_iter(std::iter::from_fn(|| start(&mut broker)));
    assert_eq!(Vec::from_iter(running.iter().map(|parsed| parsed.id.0)), [gone + 1, gone + 2]);

    (0..50).for_each(|_| _ = send_costly(&mut broker, "b"));
    running.extend(start(&mut broker));
    for round in 0..20 {
        let light = (round >= 3).then(|| send_costly(&mut broker, "light"));
        assert!(start(&mut broker).is_none());
        broker.scheduler.handle_parsed(broker.now, running.pop_front().unwrap(), ms(500));
        if let Some(light) = light {
            let parsed = start(&mut broker).unwrap();
            assert_eq!(parsed.id.0, light, "in round {round}");
            broker.scheduler.handle_parsed(broker.now, parsed, ms(10));
        }
        running.extend(start(&mut broker));
    }
}

#[test]
fn visits_that_are_too_short_to_be_throttled_are_still_no_fault_of_the_broker() {
    for (takes, is_excused) in [(ms(16), true), (ms(5), true), (CHEAP, false)] {
        let mut broker = Broker::new();
        broker.add_greedy(user("greedy"), 10, takes);
        broker.run(ms(3000));
        let mut load = Load::default();
        broker.scheduler.report(&mut load);
        assert_eq!(load.kept_busy > Some(ms(900)), is_excused, "{takes:?}");
    }
}

#[test]
fn a_tenant_pays_for_large_answers_that_are_built_after_its_visits() {
    let mut broker = Broker::new();
    let ids = [(); 100].map(|()| ConnectionId(broker.connect(user("greedy"), Pipe::default())));
    ids.chunks(50).for_each(|ids| broker.scheduler.charge_for_answers(broker.now, ids, ms(500)));
    let mut load = Load::default();
    broker.scheduler.report(&mut load);
    broker.overtaken(ids[0].0);
    assert_eq!((load.kept_busy, broker.now - Moment::START > ms(3000)), (Some(ms(1000)), true));
}

#[test]
fn a_long_list_goes_in_beside_tenants_whose_short_requests_take_long() {
    let mut waits = Vec::new();
    for (tenants, takes) in [(1, 100), (2, 100), (3, 30), (4, 100), (10, 50)] {
        let mut broker = Broker::new();
        (0..tenants).for_each(|number| _ = broker.add_greedy(user(number), 1, ms(takes)));
        broker.run(ms(5000));
        let head = [0, 15, 0, 0, 0, 0, 0, 1, 0, 0];
        let list = [&head[..], &20_000_u32.to_be_bytes(), &b"\0\x08dispatch".repeat(20_000)].concat().into();
        let pipe = Pipe { handling: ms(5), frames: [list].into(), ..Pipe::default() };
        let (honest, sent) = (broker.connect(user("honest"), pipe), broker.now);
        while !broker.served.contains(&honest) && broker.now - sent < ms(120_000) {
            broker.turn();
        }
        waits.push((tenants, takes, broker.now - sent));
    }
    assert!(waits.iter().all(|it| it.2 < ms(2000)), "{waits:?}");
}

#[test]
fn a_demoted_broker_whose_links_take_all_its_time_still_gets_round_its_clients() {
    let time_for_all = |is_demoted| {
        let mut broker = Broker::new();
        broker.scheduler.set_pressure(Pressure { is_demoted, ..Pressure::default() });
        broker.add_greedy(user("crowd"), 1000, CHEAP);
        while broker.served.len() < 1000 {
            broker.now = broker.now + ms(50);
            assert!(broker.turn() <= ms(50) + CHEAP, "its links keep half of the time");
        }
        broker.now - Moment::START
    };
    assert!(time_for_all(true) < ms(300));
    assert!(time_for_all(false) > ms(4000), "while writes wait for its links, those go first");
}
