//! The task behind one producer's connection to one broker: sends what is ready, and hands back the answers.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse};
use shoal_base::{LeaderEpoch, Sequence};
use shoal_client::{BrokerId, Connection, Error, Target};
use shoal_records::BatchBuilder;
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::time::{sleep, sleep_until};

use super::Producer;
use super::lane::{Batch, MAX_IN_FLIGHT, Ticket};
use crate::clock::{Micros, micros};

const ALL_REPLICAS: i16 = -1;
/// A request takes no more batches once it is this large.
const REQUEST_BYTES: usize = 1 << 20;

struct Link {
    producer: Arc<Producer>,
    broker: BrokerId,
    bell: Arc<Notify>,
    in_flight: VecDeque<Request>,
}

struct Request {
    deadline: Micros,
    batches: SmallVec<[(usize, Ticket); 2]>,
}

pub async fn run(producer: Arc<Producer>, broker: BrokerId, bell: Arc<Notify>) {
    let mut link = Link { producer, broker, bell, in_flight: VecDeque::new() };
    loop {
        while link.send_at().is_none() {
            link.bell.notified().await;
        }
        // Boxed, so that a connected link does not carry the state of connecting.
        if let Some(connection) = Box::pin(link.connect()).await {
            let Err(error) = link.serve(connection).await;
            let cause = if matches!(error, Error::TimedOut) { "NoAnswer" } else { "Disconnected" };
            for (partition, ticket) in link.in_flight.drain(..).flat_map(|request| request.batches) {
                link.producer.unanswered(partition, ticket, cause);
            }
        }
        link.producer.reroute(broker);
        sleep(link.producer.client.config().retry_backoff).await;
        link.producer.reroute(broker);
    }
}

impl Link {
    /// While it waits, what is queued here moves on to any new leader.
    async fn connect(&self) -> Option<Connection> {
        let client = &self.producer.client;
        let mut connecting = pin!(client.connect(Target::Broker(self.broker)));
        loop {
            tokio::select! {
                connection = &mut connecting => return connection.ok(),
                () = sleep(client.config().retry_backoff) => self.producer.reroute(self.broker),
            }
        }
    }

    async fn serve(&mut self, mut connection: Connection) -> Result<Infallible, Error> {
        let clock = self.producer.context.clock.clone();
        loop {
            let now = clock.now();
            while self.send_at().is_some_and(|send_at| send_at <= now) {
                self.send(&mut connection, now)?;
            }
            let deadline = self.in_flight.front().map(|request| request.deadline);
            let alarm = deadline.into_iter().chain(self.send_at()).min();
            tokio::select! {
                // An answer that has arrived counts, however late we are to look.
                biased;
                response = connection.receive::<ProduceRequest>() => self.deliver(&response?),
                () = self.bell.notified() => {}
                () = sleep_until(clock.instant(alarm.unwrap_or(now))), if alarm.is_some() => {
                    if alarm == deadline {
                        return Err(Error::TimedOut);
                    }
                }
            }
        }
    }

    fn send_at(&self) -> Option<Micros> {
        self.producer.state().queues[&self.broker].send_at.filter(|_| self.in_flight.len() < MAX_IN_FLIGHT)
    }

    /// One request, with a batch from each waiting partition.
    fn send(&mut self, connection: &mut Connection, now: Micros) -> Result<(), Error> {
        let producer = &self.producer;
        let state = &mut *producer.state();
        let mut waiting = state.take_queue(self.broker);
        let (mut batches, mut data, mut bytes, mut served) = (SmallVec::new(), Vec::new(), 0, 0);
        while served < waiting.len() && bytes < REQUEST_BYTES {
            let partition = waiting[served];
            served += 1;
            let Some((ticket, batch)) = state.routes[partition].lane.send() else { continue };
            producer.subject.ledger(partition).sent(producer.id(ticket), ticket.count);
            let records = self.encode(partition, ticket, batch);
            bytes += records.len();
            batches.push((partition, ticket));
            data.push(
                PartitionProduceData::default().with_index(partition as i32).with_records(Some(records)),
            );
        }
        // Those left out are first next time.
        waiting.rotate_left(served);
        producer.reschedule(state, waiting);
        if batches.is_empty() {
            return Ok(());
        }

        let timeout = producer.client.config().request_timeout;
        self.in_flight.push_back(Request { deadline: now + micros(timeout), batches });
        let topic = &producer.topic;
        let topic = TopicProduceData::default()
            .with_name(topic.name.clone())
            .with_topic_id(topic.id)
            .with_partition_data(data);
        let request = ProduceRequest::default().with_acks(ALL_REPLICAS).with_topic_data(vec![topic]);
        connection.send(&request.with_timeout_ms(timeout.as_millis() as i32))
    }

    fn encode(&self, partition: usize, ticket: Ticket, batch: &Batch) -> Bytes {
        let Producer { subject, kafka_id, .. } = &*self.producer;
        let unix_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64;
        let (mut builder, mut value) = (BatchBuilder::default(), Vec::new());
        for (nth, write) in (0..).zip(&batch.writes) {
            subject.seals[partition].make_value(self.producer.id(ticket).plus(nth), write, &mut value);
            builder.push(unix_ms, Some(&write.key.to_be_bytes()), Some(&value));
        }
        let wrapped = |sequence: u32| (sequence & i32::MAX as u32) as i32;
        let (first, last) = (wrapped(batch.sequence), wrapped(batch.sequence + ticket.count - 1));
        let sequence = Sequence { producer: *kafka_id, epoch: batch.epoch, first, last };
        builder.finish(subject.stream.compression, Some(sequence)).place(0, LeaderEpoch(-1)).bytes().clone()
    }

    fn deliver(&mut self, response: &ProduceResponse) {
        for node in &response.node_endpoints {
            self.producer.client.learn_address(node.node_id, &node.host, node.port);
        }
        let request = self.in_flight.pop_front().expect("a connection answers only what was asked");
        for (partition, ticket) in request.batches {
            let mut answers = response.responses.iter().flat_map(|topic| &topic.partition_responses);
            match answers.find(|answer| answer.index == partition as i32) {
                Some(answer) => self.producer.answered(partition, ticket, answer),
                None => self.producer.unanswered(partition, ticket, "LeftOutOfAnswer"),
            }
        }
    }
}
