//! How a client finds a partition's leader, and how it sometimes does not.

use std::time::Duration;

use kafka_protocol::messages::MetadataRequest;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use shoal_base::BrokerId;

use super::{Connection, Lost, TopicPartition};
use crate::{Sim, ms};

const METADATA_TIMEOUT: Duration = ms(500);
const FIRST_BACKOFF: Duration = ms(10);
const LAST_BACKOFF: Duration = ms(400);

pub struct Route {
    sim: Sim,
    partition: TopicPartition,
    /// How often it tries a broker that led before, instead of asking who leads now.
    pub staleness: f64,
    /// How often it goes to any broker at all, as to a gateway.
    pub strays: f64,
    connection: Option<Connection>,
    hint: Option<BrokerId>,
    past_leaders: Vec<BrokerId>,
    backoff: Duration,
    /// They have left questions for the leader unanswered since the last answer. The next goes to another broker.
    silent: Vec<BrokerId>,
}

impl Route {
    pub fn new(sim: &Sim, partition: &TopicPartition) -> Self {
        let (sim, partition, backoff) = (sim.clone(), partition.clone(), Duration::ZERO);
        Self {
            sim,
            partition,
            staleness: 0.0,
            strays: 0.0,
            connection: None,
            hint: None,
            past_leaders: Vec::new(),
            backoff,
            silent: Vec::new(),
        }
    }

    /// Waits until some broker names a leader.
    pub async fn connection(&mut self) -> &mut Connection {
        while self.connection.is_none() {
            if self.hint.is_none() {
                self.sim.sleep(self.backoff).await;
            }
            self.backoff = (2 * self.backoff).clamp(FIRST_BACKOFF, LAST_BACKOFF);
            let stale =
                self.sim.roll(|dice| dice.chance(self.staleness).then(|| dice.pick_any(&self.past_leaders)));
            let leader = match stale.flatten().copied().or(self.hint.take()) {
                Some(leader) => Some(leader),
                None if self.strays > 0.0 && self.sim.roll(|dice| dice.chance(self.strays)) => {
                    Some(self.sim.any_broker())
                }
                None => self.ask_any_broker().await,
            };
            self.past_leaders.extend(leader);
            self.connection = leader.map(|leader| self.sim.connect(leader));
        }
        self.connection.as_mut().expect("the loop ends with one")
    }

    async fn ask_any_broker(&mut self) -> Option<BrokerId> {
        let topic = MetadataRequestTopic::default().with_name(Some(self.partition.topic_name()));
        let request =
            MetadataRequest::default().with_topics(Some(vec![topic])).with_allow_auto_topic_creation(false);
        let mut asked = self.sim.any_broker();
        while self.silent.contains(&asked) {
            asked = BrokerId((asked.0 + 1) % self.sim.brokers().len() as i32);
        }
        let answer = self.sim.connect(asked).call(&request, 12, METADATA_TIMEOUT).await;
        self.silent.push(asked);
        if !matches!(answer, Err(Lost::TimedOut)) || self.silent.len() == self.sim.brokers().len() {
            self.silent.clear();
        }
        let answer = answer.ok()?;
        let partition =
            answer.topics.first()?.partitions.iter().find(|it| it.partition_index == self.partition.index)?;
        (partition.leader_id.0 >= 0).then_some(BrokerId(partition.leader_id.0))
    }

    pub fn connected_to(&self) -> Option<BrokerId> {
        self.connection.as_ref().map(|connection| connection.broker)
    }

    pub fn worked(&mut self) {
        self.backoff = Duration::ZERO;
    }

    /// Hangs up. A refusal's hint is followed at once, but only one in a row.
    pub fn failed(&mut self, hint: Option<BrokerId>) {
        (self.connection, self.hint) = (None, hint.filter(|_| self.backoff.is_zero()));
    }
}
