//! What only the other brokers know: their traffic, and their groups. It is fetched through their client
//! ports while a dashboard is open, and the survey ends soon after the last one closes.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use shoal_client::{BrokerId, Client, Config, Groups, Security, Target};
use shoal_status::{Question, Second, Traffic};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::sleep;

use crate::sampler::Sampler;

const SECONDS_SHOWN: i64 = 300;
const GROUPS_EVERY: Duration = Duration::from_secs(5);
/// A browser wakes a hidden tab once a minute.
const ABANDONED_AFTER: Duration = Duration::from_secs(90);
/// A silent broker holds up a round by this much, until it is fenced.
const PATIENCE: Duration = Duration::from_millis(800);

pub struct Survey {
    client: Client,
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
        let (connect_timeout, request_timeout, patience) = (PATIENCE, PATIENCE, PATIENCE * 3);
        let config =
            Config { security, connect_timeout, request_timeout, patience, ..Config::new(Vec::new()) };
        let (client, looked_at) = (Client::new(config), Cell::new(Instant::now()));
        let survey = Rc::new(Self { client, looked_at, found: RefCell::default() });
        spawn_local(survey.clone().follow_traffic(sampler));
        spawn_local(survey.clone().follow_groups());
        survey
    }

    pub fn look(&self) -> std::cell::Ref<'_, Found> {
        self.looked_at.set(Instant::now());
        self.found.borrow()
    }

    async fn follow_traffic(self: Rc<Self>, sampler: Rc<Sampler>) {
        while self.looked_at.get().elapsed() < ABANDONED_AFTER {
            let now = since_1970().as_secs() as i64;
            let mut calls = JoinSet::new();
            for broker in sampler.take().await.iter().flat_map(|it| it.sample.image.brokers()) {
                if !broker.is_live() {
                    continue;
                }
                let (id, endpoint) = (broker.id().0, &broker.registration.client_endpoint);
                self.client.learn_address(BrokerId(id), &endpoint.host, endpoint.port.into());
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
                let advice = match error {
                    shoal_client::Error::Tls(_) => {
                        " Give this broker the others' authority as --tls-peer-ca."
                    }
                    _ => "",
                };
                self.trouble = Some(format!("Without broker {broker}: {error}.{advice}"));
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

fn since_1970() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
