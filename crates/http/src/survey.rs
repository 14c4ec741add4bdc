//! What only the other brokers know: their traffic, and their groups. It is fetched through their client
//! ports while a dashboard is open, and the survey ends soon after the last one closes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use shoal_client::{BrokerId, Client, Config, Groups, Security, Target};
use shoal_metadata::{Broker, Image};
use shoal_status::{Question, Second, Traffic};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::sleep;

use crate::sampler::Sampler;

const SECONDS_SHOWN: i64 = 300;
const GROUPS_EVERY: Duration = Duration::from_secs(5);
/// A browser wakes a hidden tab once a minute.
const ABANDONED_AFTER: Duration = Duration::from_secs(90);
/// A silent broker holds up a round by this much, until it is fenced.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(800);
/// For what a visitor has asked for by name, which may be large.
const LONG_PATIENCE: Duration = Duration::from_secs(4);

pub struct Survey {
    sampler: Rc<Sampler>,
    client: Client,
    patient_client: Client,
    has_begun: Cell<bool>,
    looked_at: Cell<Instant>,
    found: RefCell<Found>,
}

#[derive(Default)]
pub struct Found {
    /// Of all brokers together, by Unix time.
    pub seconds: BTreeMap<i64, Traffic>,
    /// Every second before this had ended when the brokers were last asked.
    pub complete_until: Option<i64>,
    /// Each broker's last busy second.
    pub latest: BTreeMap<i32, Second>,
    /// The brokers that have ever answered.
    pub heard: BTreeSet<i32>,
    /// Why some live broker's traffic is missing.
    pub trouble: Option<String>,
    pub groups: Option<Result<Groups, String>>,
}

impl Survey {
    pub fn start(sampler: Rc<Sampler>, security: Security) -> Rc<Self> {
        let client = |request_timeout| {
            let (security, connect_timeout, patience) =
                (security.clone(), ANSWER_TIMEOUT, request_timeout + 2 * ANSWER_TIMEOUT);
            Client::new(Config {
                security,
                connect_timeout,
                request_timeout,
                patience,
                ..Config::new(Vec::new())
            })
        };
        let survey = Rc::new(Self {
            sampler,
            client: client(ANSWER_TIMEOUT),
            patient_client: client(LONG_PATIENCE),
            has_begun: Cell::new(false),
            looked_at: Cell::new(Instant::now()),
            found: RefCell::default(),
        });
        spawn_local(survey.clone().keep());
        survey
    }

    /// The first look sets the survey going. One who only scrapes metrics never takes it.
    pub fn look(self: &Rc<Self>) -> std::cell::Ref<'_, Found> {
        self.looked_at.set(Instant::now());
        if !self.has_begun.replace(true) {
            spawn_local(self.clone().follow_traffic());
            spawn_local(self.clone().follow_groups());
        }
        self.found.borrow()
    }

    /// A client with the visitor's login, which keeps its connections from one request to the next.
    pub fn client(&self, image: &Image) -> &Client {
        self.looked_at.set(Instant::now());
        introduce(&self.patient_client, image);
        &self.patient_client
    }

    async fn keep(self: Rc<Self>) {
        while let Some(left) = ABANDONED_AFTER.checked_sub(self.looked_at.get().elapsed()) {
            sleep(left).await;
        }
    }

    async fn follow_traffic(self: Rc<Self>) {
        while self.looked_at.get().elapsed() < ABANDONED_AFTER {
            let now = since_1970().as_secs() as i64;
            let mut calls = JoinSet::new();
            let snapshot = self.sampler.take().await;
            for id in snapshot.iter().flat_map(|it| introduce(&self.client, &it.sample.image)) {
                let since =
                    self.found.borrow().latest.get(&id).map_or(now - SECONDS_SHOWN, |last| last.unix + 1);
                let (client, to) = (self.client.clone(), Target::Broker(BrokerId(id)));
                calls.spawn_local(
                    async move { (id, client.ask_once(to, &Question::Traffic { since }).await) },
                );
            }
            let answers = calls.join_all().await;
            self.found.borrow_mut().absorb(now, answers);
            // Just after the next second has ended, on clocks that differ a little.
            sleep(Duration::from_millis((1100 - since_1970().subsec_millis()).into())).await;
        }
    }

    async fn follow_groups(self: Rc<Self>) {
        while self.looked_at.get().elapsed() < ABANDONED_AFTER {
            let groups = self.client.groups(None).await.map_err(|error| error.to_string());
            self.found.borrow_mut().groups = Some(groups);
            sleep(GROUPS_EVERY).await;
        }
    }
}

impl Found {
    fn absorb(&mut self, asked_at: i64, answers: Vec<(i32, shoal_client::Result<Vec<Second>>)>) {
        self.trouble = None;
        for (broker, answer) in answers {
            self.heard.extend(answer.is_ok().then_some(broker));
            let seconds = answer.unwrap_or_else(|error| {
                self.trouble = Some(format!("Without broker {broker}: {}", explained(&error.into())));
                Vec::new()
            });
            for second in seconds {
                self.seconds.entry(second.unix).or_default().add(&second.traffic);
                self.latest.insert(broker, second);
            }
        }
        self.seconds.retain(|&unix, _| (unix - asked_at).abs() <= SECONDS_SHOWN);
        self.complete_until = Some(asked_at);
    }
}

/// Why a broker could not be asked, with the cure if this broker does not trust its certificate.
pub fn explained(error: &anyhow::Error) -> String {
    match error.downcast_ref() {
        Some(shoal_client::Error::Tls(_)) => format!("{error:#}. {}", crate::tls::TRUST_ADVICE),
        _ => format!("{error:#}"),
    }
}

/// Tells the client where the live brokers are, and gives their ids.
fn introduce(client: &Client, image: &Image) -> Vec<i32> {
    let learn = |broker: &Broker| {
        let endpoint = &broker.registration.client_endpoint;
        client.learn_address(BrokerId(broker.id().0), &endpoint.host, endpoint.port.into());
        broker.id().0
    };
    image.brokers().filter(|broker| broker.is_live()).map(learn).collect()
}

fn since_1970() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
