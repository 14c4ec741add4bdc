//! Before the load: makes its topics, waits for their leaders, and gets each producer an id.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use kafka_protocol::ResponseError;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shoal_client::{Client, Config, Error, NewTopic, Topic};
use tokio::task::JoinSet;

use crate::Plan;
use crate::context::Subject;

/// A wrong address should not take as long to report as a failover may take to end.
const FIRST_CONTACT: Duration = Duration::from_secs(5);

/// About how many look-ups a producer has under way while brokers are silent.
const LOOK_UP_SOCKETS: u64 = 10;

/// A topic that takes writes, and its producers.
pub struct Prepared {
    pub subject: Arc<Subject>,
    pub producers: Vec<Outfit>,
}

/// What one producer starts with. It learns of leaders by itself, as it would on a machine of its own.
#[derive(Clone)]
pub struct Outfit {
    pub id: i64,
    pub epoch: i16,
    pub client: Client,
    pub topic: Arc<Topic>,
}

pub fn client(plan: &Plan) -> Client {
    Client::new(Config {
        connect_timeout: plan.request_timeout / 3,
        request_timeout: plan.request_timeout,
        patience: Duration::from_secs(60),
        ..config(plan)
    })
}

fn config(plan: &Plan) -> Config {
    Config { security: plan.security.clone(), ..Config::new(plan.bootstrap.clone()) }
}

/// A number that no other run, and no other share of this one, is likely to have.
pub fn nonce() -> u64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    now.as_nanos() as u64 ^ u64::from(std::process::id())
}

pub async fn prepare(plan: &Plan, client: &Client, nonce: u64) -> Result<Vec<Prepared>> {
    let patient = |patience| Client::new(Config { patience, ..config(plan) });
    let cluster = patient(FIRST_CONTACT).metadata(Some(&[])).await;
    let brokers = match cluster {
        Err(error @ Error::Disconnected(_)) => {
            Err(error).context("the broker hung up; it may want --tls or --user")?
        }
        Err(error) if !error.is_retriable() => Err(error)?,
        other => {
            other.context("no broker answers; check the address, or start some with `shoal up`")?.brokers
        }
    };
    allow_sockets(plan, brokers.len())?;

    // Making a topic may take longer than a write is allowed to.
    let admin = patient(client.config().patience);
    let name = |stream: &str, topic| format!("{stream}-{topic}-{:08x}", nonce as u32);
    for (stream, topic) in plan.topics() {
        create(&admin, name(&stream.name, topic), stream.partitions, plan.copies).await?;
    }

    let (mut prepared, mut leaders) = (Vec::new(), JoinSet::new());
    for (stream, topic) in plan.topics() {
        let name = name(&stream.name, topic);
        let routes = client.topic(&name).await.with_context(|| format!("cannot find topic {name}"))?;
        let subject = Arc::new(Subject::new(stream.clone(), routes, stream.producers_of(topic)));
        leaders.spawn(await_leaders(client.clone(), subject.clone()));
        let mut producers = Vec::new();
        for _ in 0..subject.producers {
            let client = client.sibling();
            let (id, epoch) = client.new_producer().await.context("cannot get a producer id")?;
            let topic = client.topic(&name).await.with_context(|| format!("cannot find topic {name}"))?;
            producers.push(Outfit { id: id.0, epoch, client, topic });
        }
        prepared.push(Prepared { subject, producers });
    }
    leaders.join_all().await.into_iter().collect::<Result<()>>()?;
    Ok(prepared)
}

/// Waits until each partition has a leader that will tell.
async fn await_leaders(client: Client, subject: Arc<Subject>) -> Result<()> {
    let ends = client.end_offsets(&subject.topic).await.map(drop);
    ends.with_context(|| format!("a partition of {} has no working leader", subject.topic.name.as_str()))
}

async fn create(admin: &Client, name: String, partitions: u32, copies: i16) -> Result<()> {
    let settings = vec![("min.insync.replicas".to_owned(), copies.min(2).to_string())];
    let topic = NewTopic { name, partitions: partitions.try_into()?, copies, settings };
    match admin.create_topic(&topic).await {
        // The name is ours alone, so an earlier try got through.
        Err(error) if error.code() == Some(ResponseError::TopicAlreadyExists) => Ok(()),
        outcome => outcome.with_context(|| format!("cannot create topic {}", topic.name)),
    }
}

fn allow_sockets(plan: &Plan, brokers: usize) -> Result<()> {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let brokers = brokers as u64;
    let of_topics = plan.topics().map(|(stream, topic)| {
        let producers_and_reader = u64::from(stream.producers_of(topic)) + 1;
        producers_and_reader * (brokers.min(stream.partitions.into()) + brokers.min(LOOK_UP_SOCKETS))
    });
    let needed = of_topics.sum::<u64>() + 2 * brokers + 4 * plan.threads.get() as u64;
    ensure!(
        most.is_none_or(|most| needed < most),
        "this load needs about {needed} sockets, more than a process may open; raise `ulimit -n` or run it in shares"
    );
    Ok(())
}
