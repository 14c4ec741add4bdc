//! The task that long-polls one broker for the partitions of a topic that are read there.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic, ForgottenTopic};
use kafka_protocol::messages::{FetchRequest, FetchResponse};
use shoal_base::Offset;
use shoal_client::{BrokerId, Error, Result, Target};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::session::Session;
use super::{Purpose, Reader};

const LONG_POLL: Duration = Duration::from_millis(500);
const PARTITION_BYTES: i32 = 1 << 20;
const RESPONSE_BYTES: i32 = 4 << 20;

struct Fetcher {
    reader: Arc<Reader>,
    broker: BrokerId,
    /// The partitions that were to be read here when the reader last looked.
    broker_state: watch::Receiver<Vec<usize>>,
    session: Session,
    /// Partitions that the broker refused, and until when they are left out.
    resting: Vec<(usize, Instant)>,
}

pub async fn run(reader: Arc<Reader>, broker: BrokerId, broker_state: watch::Receiver<Vec<usize>>) {
    let backoff = reader.context.client.config().retry_backoff;
    let mut fetcher =
        Fetcher { reader, broker, broker_state, session: Session::default(), resting: Vec::new() };
    loop {
        if !fetcher.positions().is_empty() {
            let Err(_) = fetcher.serve().await;
            fetcher.session.restart();
            fetcher.reader.followers.lock().unwrap().retain(|_, follower| *follower != broker);
            fetcher.reader.subject.topic.mark_stale();
        }
        sleep(backoff).await;
    }
}

impl Fetcher {
    async fn serve(&mut self) -> Result<Infallible> {
        let client = self.reader.context.client.clone();
        let mut connection = client.connect(Target::Broker(self.broker)).await?;
        loop {
            if let Purpose::Replay(pace) = &self.reader.purpose {
                pace.wait().await;
            }
            let positions = self.positions();
            if positions.is_empty() {
                sleep(client.config().retry_backoff).await;
                continue;
            }
            let wait = if self.resting.is_empty() { LONG_POLL } else { client.config().retry_backoff };
            let request = self.request(positions, wait);
            let call = timeout(wait + client.config().request_timeout, connection.call(&request));
            let response = call.await.map_err(|_| Error::TimedOut)??;
            if response.error_code == 0 {
                self.deliver(response);
                let pause = self.reader.context.read_pause;
                if matches!(self.reader.purpose, Purpose::Tail) && !pause.is_zero() {
                    sleep(pause).await;
                }
            } else {
                self.session.restart();
                sleep(client.config().retry_backoff).await;
            }
        }
    }

    fn positions(&mut self) -> Vec<(usize, Offset)> {
        self.resting.retain(|&(_, until)| until > Instant::now());
        let broker_state = self.broker_state.borrow();
        broker_state
            .iter()
            .copied()
            .filter(|&partition| self.resting.iter().all(|&(resting, _)| resting != partition))
            .map(|partition| (partition, self.reader.reading(partition).end()))
            .collect()
    }

    fn request(&mut self, positions: Vec<(usize, Offset)>, wait: Duration) -> FetchRequest {
        let changes = self.session.changes(positions);
        let topic = &self.reader.subject.topic;
        let mut request = FetchRequest::default()
            .with_session_id(self.session.id)
            .with_session_epoch(self.session.epoch)
            .with_max_wait_ms(wait.as_millis() as i32)
            .with_min_bytes(1)
            .with_max_bytes(RESPONSE_BYTES)
            .with_rack_id(self.reader.context.rack.clone());
        if let Purpose::Replay(pace) = &self.reader.purpose {
            request.max_bytes = pace.response_bytes.min(RESPONSE_BYTES);
        }
        if !changes.moved.is_empty() {
            let partitions = changes.moved.into_iter().map(|(partition, offset)| {
                FetchPartition::default()
                    .with_partition(partition as i32)
                    .with_fetch_offset(offset)
                    .with_partition_max_bytes(PARTITION_BYTES)
            });
            let moved = FetchTopic::default().with_topic(topic.name.clone()).with_topic_id(topic.id);
            request.topics.push(moved.with_partitions(partitions.collect()));
        }
        if !changes.forgotten.is_empty() {
            let forgotten = ForgottenTopic::default().with_topic(topic.name.clone()).with_topic_id(topic.id);
            request.forgotten_topics_data.push(forgotten.with_partitions(changes.forgotten));
        }
        request
    }

    fn deliver(&mut self, response: FetchResponse) {
        self.session.answered(response.session_id);
        let (client, subject) = (&self.reader.context.client, &self.reader.subject);
        for node in &response.node_endpoints {
            client.learn_address(node.node_id, &node.host, node.port);
        }
        for answer in response.responses.into_iter().flat_map(|topic| topic.partitions) {
            let partition = answer.partition_index as usize;
            let mut rest = || self.resting.push((partition, Instant::now() + client.config().retry_backoff));
            if answer.error_code != 0 {
                self.reader.followers.lock().unwrap().remove(&partition);
                let hint = answer.current_leader;
                subject.topic.learn(answer.partition_index, hint.leader_id, hint.leader_epoch);
                subject.topic.mark_stale();
                rest();
            } else if answer.preferred_read_replica.0 >= 0 {
                self.reader.followers.lock().unwrap().insert(partition, answer.preferred_read_replica);
                rest();
            } else if subject.partitions().contains(&partition) {
                self.reader.take(partition, answer.records.unwrap_or_default());
            }
        }
    }
}
