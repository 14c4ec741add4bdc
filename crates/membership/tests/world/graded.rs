//! Shoal's detector in that world, under a stand-in for the quorum and the controller. The stand-in
//! believes every verdict, and makes the first voter that misses the controller its successor.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::SmallRng;
use shoal_base::{BrokerId, HealthReport, Incarnation, Moment, Now, Sender, Stall, Verdict, Work, earliest};
use shoal_controller::Controller;
use shoal_membership::{Membership, Output, Way};
use shoal_metadata::{AgeClock, BrokerState, Delta, Endpoint, Image, Record, Registration, Settings};

use super::{Action, Detector, Input, Layout, World, ms};

/// Two round trips and two syncs.
const ELECTION: Duration = ms(20);

pub struct Graded {
    pub image: Image,
    pub controller: usize,
    /// Off, it keeps a deposed controller in office, as an isolated one believes itself to be.
    pub holds_elections: bool,
    /// Off, the brokers have no word of the controller, as while it waits for slow voters.
    pub is_controller_heard: bool,
    /// (who said so, whom it lost)
    pub lost: Vec<(usize, usize)>,
    /// Changes a byte of every other message.
    pub mangler: Option<SmallRng>,
    pub brokers: Vec<Broker>,
    layout: Layout,
    voters: Vec<BrokerId>,
}

pub struct Broker {
    pub membership: Membership,
    pub disk_hung: Option<(Moment, Duration)>,
    /// Off, it keeps the image that it has.
    pub follows_log: bool,
    pub newest_index_heard: u64,
    me: Sender,
    /// From its first report of health as the controller. It judges only those.
    office: Option<Controller>,
    reported: Option<Moment>,
    elected: Option<Moment>,
    polled: Moment,
}

fn clock(at: Moment) -> Now {
    Now { at, unix_ms: 0 }
}

pub fn id(broker: usize) -> BrokerId {
    BrokerId(broker as i32)
}

impl Broker {
    fn new(me: Sender, seed: u64, now: Moment) -> Self {
        let membership = Membership::new(me, seed, clock(now));
        Self {
            membership,
            disk_hung: None,
            follows_log: true,
            newest_index_heard: 0,
            me,
            office: None,
            reported: None,
            elected: None,
            polled: now,
        }
    }
}

impl Graded {
    /// Broker 0 is the controller, and the voters are the first five, or three, or one.
    pub fn world(layout: Layout, settings: Settings, seed: u64) -> World<Self> {
        let voters = [5, 3, 1].into_iter().find(|&count| count <= layout.brokers).unwrap();
        let broker = |number| {
            let me = Sender { id: id(number), incarnation: Incarnation(0), address: layout.address(number) };
            Broker::new(me, (seed << 16 | number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15), Moment::START)
        };
        let mut graded = Self {
            image: Image::default(),
            controller: 0,
            holds_elections: true,
            is_controller_heard: true,
            lost: Vec::new(),
            mangler: None,
            brokers: (0..layout.brokers).map(broker).collect(),
            layout,
            voters: (0..voters).map(id).collect(),
        };
        graded.commit(Record::SettingsChanged(settings.into()));
        (0..layout.brokers).for_each(|broker| graded.register(broker));
        World::new(graded, layout, ms(500), seed)
    }

    pub fn commit(&mut self, record: Record) {
        self.image.apply(record, &mut Delta::default());
        self.image.index += 1;
    }

    /// A new process, which has not registered.
    pub fn replace(&mut self, now: Moment, broker: usize) {
        let me = self.brokers[broker].me;
        let me = Sender { incarnation: Incarnation(me.incarnation.0 + 1), ..me };
        self.brokers[broker] = Broker::new(me, broker as u64, now);
    }

    pub fn register(&mut self, broker: usize) {
        let me = self.brokers[broker].me;
        self.commit(Record::BrokerRegistered(Box::new(Registration {
            id: me.id,
            incarnation: me.incarnation,
            rack: format!("r{}", broker % self.layout.racks),
            floating_ip: None,
            client_endpoint: Endpoint { host: String::new(), port: 0 },
            peer_address: me.address,
            disk: None,
        })));
    }

    pub fn set_broker_state(&mut self, id: BrokerId, broker_state: BrokerState) {
        let health = self.image.broker(id).unwrap().health.changed_to(broker_state, Duration::ZERO);
        self.commit(Record::HealthChanged(id, health.into()));
    }

    pub fn vouches_for(&self, now: Moment, broker: usize) -> bool {
        self.brokers[self.controller].membership.vouches_for(clock(now), id(broker))
    }
}

impl Detector for Graded {
    type Message = (Sender, Vec<u8>);

    fn handle(&mut self, now: Moment, broker: usize, input: Input<Self::Message>) {
        let Broker { membership, disk_hung, reported, .. } = &mut self.brokers[broker];
        let stall = disk_hung.filter(|&(since, time)| now - since < time).map(|(since, _)| now - since);
        let stall = stall.and_then(|age| Stall::of_job(Work::Wal, age));
        membership.set_stall(stall);
        if reported.map_or(stall.is_some(), |at| now - at >= ms(200) || stall.is_none()) {
            *reported = stall.map(|_| now);
            let serial = (now - Moment::START).as_micros() as u64;
            let report = Box::new(HealthReport { serial, stall, ..HealthReport::default() });
            membership.send_health(clock(now), report);
        }
        match input {
            Input::Message((from, mut bytes)) => {
                if let Some(rng) = &mut self.mangler
                    && rng.random()
                {
                    let place = rng.random_range(0..bytes.len());
                    bytes[place] = rng.random();
                }
                match shoal_base::decode(&bytes) {
                    Ok(message) => membership.handle_message(clock(now), from, message, Way::Udp),
                    Err(error) => assert!(self.mangler.is_some(), "{error}"),
                }
            }
            Input::Knocked(at, knock) => membership.handle_knock(clock(now), self.layout.address(at), knock),
            Input::LinkBroke(peer) => membership.handle_hint(clock(now), id(peer)),
            Input::Wake => {}
        }
    }

    fn poll(&mut self, now: Moment, number: usize, actions: &mut Vec<Action<Self::Message>>) {
        self.handle(now, number, Input::Wake);
        let broker = &mut self.brokers[number];
        broker.polled = now;
        if broker.elected.take_if(|at| *at <= now).is_some() {
            self.controller = number;
            self.brokers.iter_mut().for_each(|rival| (rival.elected, rival.office) = (None, None));
            actions.push(Action::Broadcast);
        }
        let broker = &mut self.brokers[number];
        if broker.follows_log {
            broker.membership.handle_roster(
                clock(now),
                &self.image,
                &self.voters,
                self.is_controller_heard.then_some(id(self.controller)),
            );
        }
        let mut outputs = Vec::new();
        broker.membership.poll(clock(now), &mut outputs);
        for output in outputs {
            let broker = &mut self.brokers[number];
            match output {
                // This world has no firewalls, so a copy would tell nobody anything.
                Output::Send { way: Way::Tcp, .. } => {}
                Output::Send { to, message, way: Way::Udp } => {
                    let bytes = shoal_base::encode(&message);
                    assert!(bytes.len() <= 1200, "{message:?} is too long");
                    actions.push(Action::Send(to.port().into(), (broker.me, bytes)));
                }
                Output::Knock(at) => actions.push(Action::Knock(at.port().into())),
                Output::Overdue(_) => {}
                Output::NewerIndex { index, .. } => broker.newest_index_heard = index,
                Output::Lost(lost) => {
                    self.lost.push((number, lost.0 as usize));
                    if self.holds_elections
                        && lost == id(self.controller)
                        && self.voters.contains(&id(number))
                    {
                        broker.elected.get_or_insert(now + ELECTION);
                    }
                }
                Output::Verdict(Verdict { brokers: dead, .. }) => {
                    assert_eq!(number, self.controller);
                    for &(id, _) in &dead {
                        self.set_broker_state(id, BrokerState::Fenced);
                    }
                    actions.push(Action::Condemn(dead.iter().map(|(id, _)| id.0 as usize).collect()));
                    actions.push(Action::Broadcast);
                }
                Output::Health(from, report) if number == self.controller => {
                    let new = || Controller::new(id(number), 0, clock(now), AgeClock::default());
                    let office = broker.office.get_or_insert_with(new);
                    office.handle_health(clock(now), &self.image, &self.voters, from, &report);
                    for record in office.decide(clock(now), &self.image).records {
                        if let Record::HealthChanged(id, health) = record
                            && health.broker_state.is_demoted()
                        {
                            self.set_broker_state(id, health.broker_state);
                            actions.extend([Action::Condemn(vec![id.0 as usize]), Action::Broadcast]);
                        }
                    }
                }
                Output::Health(..) => {}
            }
        }
    }

    fn deadline(&self, broker: usize) -> Option<Moment> {
        let broker = &self.brokers[broker];
        let disk_check = broker.disk_hung.map(|_| broker.polled + ms(250));
        earliest([broker.membership.deadline(), broker.elected, disk_check])
    }
}
