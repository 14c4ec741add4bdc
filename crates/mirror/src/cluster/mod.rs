//! A cluster as either end of a copy. This file finds the partitions' leaders, and asks them all at once.

mod access;
mod cuts;
mod drills;
mod groups;
mod informed;
mod inherited;
mod listing;
mod mirrored;
mod promoting;
mod ranges;
mod reading;
mod staged;
mod terms;
pub(crate) mod topics;
mod transactions;
mod writing;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{MetadataResponse, TopicName};
use shoal_client::{BrokerId, Client, Config, Error, Target, check};
use shoal_metadata::{MIRROR_TAG, Stamp};
use uuid::Uuid;

use crate::ends::{Key, Outcome};

pub(crate) use self::cuts::Arrived;
pub(crate) use self::drills::{LACKS_A_TOPIC, Relayed};
pub(crate) use self::mirrored::{Mirrored, called_off, drilled_in_words, objections};
pub(crate) use self::staged::Staged;
pub(crate) use self::transactions::Coordinators;

pub struct Cluster {
    pub(crate) client: Client,
    /// What it is called in messages.
    role: &'static str,
    held: Option<terms::Held>,
    routes: RwLock<HashMap<String, Routes>>,
    /// The least that asking any leaders has taken.
    round_trip_us: AtomicU64,
    /// As of the last look at any topics.
    brokers: RwLock<Vec<BrokerId>>,
    /// Of Kafka's brokers, as each has last told them.
    defaults: RwLock<BTreeMap<BrokerId, inherited::Defaults>>,
    absences: Mutex<drills::Absences>,
}

struct Routes {
    name: TopicName,
    id: Uuid,
    /// By partition, with their epochs.
    leaders: HashMap<i32, (BrokerId, i32)>,
}

/// One partition's part of a request.
struct Asked<'a, I> {
    item: &'a I,
    name: TopicName,
    id: Uuid,
    index: i32,
    leader: BrokerId,
    epoch: i32,
}

/// One partition's part of a response, which knows its topic by name or else by id.
struct Answer<T> {
    name: TopicName,
    id: Uuid,
    index: i32,
    outcome: shoal_client::Result<T>,
}

impl<T> Answer<T> {
    fn named(name: &TopicName, index: i32, code: i16, value: T) -> Self {
        Self { name: name.clone(), id: Uuid::nil(), index, outcome: check(code, None).map(|()| value) }
    }
}

pub(crate) const NO_LEADER: &str = "the partition has no leader";
const SOURCE: &str = "the source";

impl Cluster {
    pub fn source(config: Config) -> Arc<Self> {
        Self::new(config, SOURCE)
    }

    pub fn target(config: Config) -> Arc<Self> {
        Self::new(config, "this cluster")
    }

    fn new(config: Config, role: &'static str) -> Arc<Self> {
        // It may be far away.
        let client = Client::new(Config { connect_timeout: Duration::from_secs(5), ..config });
        Self::with(client, role, None)
    }

    fn with(client: Client, role: &'static str, held: Option<terms::Held>) -> Arc<Self> {
        let (routes, brokers, defaults, absences) = Default::default();
        Arc::new(Self {
            client,
            role,
            held,
            routes,
            round_trip_us: u64::MAX.into(),
            brokers,
            defaults,
            absences,
        })
    }

    pub(crate) fn role(&self) -> &str {
        self.role
    }

    fn in_words(&self, error: &Error) -> String {
        let advice = match error.code() {
            Some(ResponseError::TopicAuthorizationFailed | ResponseError::ClusterAuthorizationFailed) => {
                "; see the rights that docs/guides/coming-from-kafka.md lists"
            }
            _ => "",
        };
        format!("at {}, {error}{advice}", self.role)
    }

    /// For a call on which the whole command depends.
    pub(crate) fn needed<T>(&self, what: &str, outcome: shoal_client::Result<T>) -> anyhow::Result<T> {
        outcome.map_err(|error| anyhow::anyhow!("cannot {what}: {}", self.in_words(&error)))
    }

    fn brokers(&self) -> Vec<BrokerId> {
        self.brokers.read().expect("nobody panics with the lock").clone()
    }

    fn learn(&self, response: &MetadataResponse) {
        *self.brokers.write().expect("nobody panics with the lock") =
            response.brokers.iter().map(|it| it.node_id).collect();
        let mut routes = self.routes.write().expect("nobody panics with the lock");
        for topic in response.topics.iter().filter(|topic| topic.error_code == 0) {
            let Some(name) = topic.name.clone() else { continue };
            let leaders =
                topic.partitions.iter().map(|it| (it.partition_index, (it.leader_id, it.leader_epoch)));
            routes.insert(name.to_string(), Routes { name, id: topic.topic_id, leaders: leaders.collect() });
        }
    }

    /// Looks up the leaders of these partitions' topics.
    pub(crate) async fn refresh(&self, keys: impl IntoIterator<Item = &Key>) -> Outcome<()> {
        let names = Vec::from_iter(BTreeSet::from_iter(keys.into_iter().map(|key| key.topic.text.clone())));
        self.learn(&self.client.metadata(Some(&names)).await.map_err(|error| self.in_words(&error))?);
        Ok(())
    }

    async fn refresh_all(&self) {
        self.client.metadata(None).await.iter().for_each(|it| self.learn(it));
    }

    fn route<'a, I>(
        &self,
        routes: &HashMap<String, Routes>,
        item: &'a I,
        key: &Key,
    ) -> Outcome<Asked<'a, I>> {
        let is_meant = |it: &&Routes| [key.topic.source_id, key.topic.copy_id].contains(&it.id);
        let topic = routes.get(&key.topic.text).filter(is_meant);
        let topic =
            topic.ok_or_else(|| format!("{} does not have the topic, or has made it anew", self.role))?;
        let leader = topic.leaders.get(&key.index).filter(|(leader, _)| leader.0 >= 0);
        let &(leader, epoch) = leader.ok_or_else(|| format!("{NO_LEADER} at {}", self.role))?;
        Ok(Asked { item, name: topic.name.clone(), id: topic.id, index: key.index, leader, epoch })
    }

    /// Gives an outcome for each item, of which a partition has one. If it has several answers, the first failure counts.
    async fn ask_leaders<'a, I, T, F>(
        &self,
        items: &'a [I],
        key_of: impl Fn(&I) -> &Key,
        ask: impl Fn(Target<'static>, Vec<Asked<'a, I>>) -> F,
    ) -> Vec<Outcome<T>>
    where
        F: Future<Output = shoal_client::Result<Vec<Answer<T>>>>,
    {
        let mut outcomes = Vec::from_iter(items.iter().map(|_| None));
        let mut by_leader = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        let (mut by_name, mut by_id) = (HashMap::new(), HashMap::new());
        {
            let routes = self.routes.read().expect("nobody panics with the lock");
            for (at, item) in items.iter().enumerate() {
                match self.route(&routes, item, key_of(item)) {
                    Ok(asked) => {
                        by_name.insert((asked.name.clone(), asked.index), at);
                        by_id.insert((asked.id, asked.index), at);
                        by_leader.entry(asked.leader).or_default().extend([(at, asked)]);
                    }
                    Err(words) => outcomes[at] = Some(Err(words)),
                }
            }
        }
        let (places, calls): (Vec<_>, Vec<_>) = by_leader
            .into_iter()
            .map(|(leader, (places, asked))| (places, ask(Target::Broker(leader), asked)))
            .unzip();
        let began = Instant::now();
        let answered = join_all(calls).await;
        if answered.iter().any(Result::is_ok) {
            self.round_trip_us.fetch_min(began.elapsed().as_micros() as u64, Relaxed);
        }
        for (places, answers) in places.into_iter().zip(answered) {
            let answers = answers.unwrap_or_else(|error| {
                places.into_iter().for_each(|at| outcomes[at] = Some(Err(self.in_words(&error))));
                Vec::new()
            });
            for Answer { name, id, index, outcome } in answers {
                let at = if name.is_empty() { by_id.get(&(id, index)) } else { by_name.get(&(name, index)) };
                if let Some(&at) = at.filter(|&&at| !matches!(outcomes[at], Some(Err(_)))) {
                    outcomes[at] = Some(outcome.map_err(|error| self.in_words(&error)));
                }
            }
        }
        let unanswered = || Err(format!("{} has left the partition out of its answer", self.role));
        outcomes.into_iter().map(|outcome| outcome.unwrap_or_else(unanswered)).collect()
    }
}

fn tags_of(stamp: Stamp) -> BTreeMap<i32, bytes::Bytes> {
    [(MIRROR_TAG, stamp.to_bytes().into())].into()
}

/// The parts of a request, with those of one topic that are neighbours together.
fn by_topic<'a, 'b, I>(asked: &'b [Asked<'a, I>]) -> impl Iterator<Item = &'b [Asked<'a, I>]> {
    asked.chunk_by(|a, b| a.name == b.name)
}
