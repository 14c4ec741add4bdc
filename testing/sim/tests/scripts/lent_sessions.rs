//! Fetch sessions that an I/O thread serves from pushed views, while those views are late or are no longer good.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::{ApiVersionsRequest, FetchRequest, FetchResponse};
use shoal_base::{Batch, BrokerId, Offset, marks};
use shoal_metadata::ResourceKind;
use shoal_sim::{Connection, Producer, Setup, Sim, TopicPartition, ms, secs};

use crate::cast::*;

const ANSWERED_THERE: &str = "api: an I/O thread answers a fetch";
const BY_NAME: i16 = 12;
pub const BY_ID: i16 = 13;

fn busy() -> Setup {
    Setup { io_threads: Some(1), costly_requests: 0.0, storage: Default::default(), ..Setup::of(8) }
}

/// A consumer of one partition, with a session.
pub struct Tail {
    connection: Connection,
    request: FetchRequest,
    version: i16,
    pub position: Offset,
}

impl Tail {
    /// An I/O thread has its session, and it has read all that there is.
    async fn lent(
        sim: &Sim,
        connection: Connection,
        partition: &TopicPartition,
        producer: &mut Producer,
    ) -> Self {
        Self::lent_in(BY_ID, sim, connection, partition, producer).await
    }

    async fn lent_in(
        version: i16,
        sim: &Sim,
        connection: Connection,
        partition: &TopicPartition,
        producer: &mut Producer,
    ) -> Self {
        let mut tail = Self::new(version, sim, connection, partition);
        let before = marks::times_reached(ANSWERED_THERE);
        for _ in 0..10 {
            let offset = producer.write().await;
            tail.read_to(offset + 1).await;
        }
        assert!(marks::times_reached(ANSWERED_THERE) > before + 5);
        tail
    }

    pub fn new(version: i16, sim: &Sim, connection: Connection, partition: &TopicPartition) -> Self {
        let wanted = FetchPartition::default().with_partition_max_bytes(1 << 20);
        let uuid = sim.image().topic_named(&partition.topic).unwrap().uuid;
        let topic = match version {
            BY_ID => FetchTopic::default().with_topic_id(uuid),
            _ => FetchTopic::default().with_topic(partition.topic_name()),
        };
        let request = FetchRequest::default()
            .with_min_bytes(1)
            .with_session_epoch(0)
            .with_rack_id(sim.rack_name(connection.broker).into())
            .with_topics(vec![topic.with_partitions(vec![wanted])]);
        Self { connection, request, version, position: 0 }
    }

    fn send(&mut self, max_wait: Duration) {
        self.request.max_wait_ms = max_wait.as_millis() as i32;
        self.request.topics[0].partitions.iter_mut().for_each(|it| it.fetch_offset = self.position);
        self.connection.send(&self.request, self.version);
        self.request.session_epoch += 1;
    }

    async fn receive(&mut self) -> FetchResponse {
        let response = self.connection.receive::<FetchRequest>(FAILOVER).await.unwrap();
        self.request.session_id = response.session_id;
        let mut records = part_of(&response).records.unwrap_or_default();
        while let Ok(batch) = Batch::split_from(&mut records) {
            assert_eq!(batch.header().base_offset(), self.position, "a record is repeated or missed");
            self.position = batch.header().end_offset();
        }
        response
    }

    pub async fn fetch(&mut self, max_wait: Duration) -> PartitionData {
        self.send(max_wait);
        part_of(&self.receive().await)
    }

    async fn read_to(&mut self, end: Offset) {
        while self.position < end {
            assert_eq!(self.fetch(ms(500)).await.error_code, 0);
        }
    }
}

fn part_of(response: &FetchResponse) -> PartitionData {
    let unnamed = || PartitionData::default().with_high_watermark(-1);
    response.responses.first().map_or_else(unnamed, |topic| topic.partitions[0].clone())
}

/// A leads, and the consumer reads at this broker.
fn tailing_at(broker: BrokerId, story: impl AsyncFnOnce(&Sim, TopicPartition, Producer, Tail) + 'static) {
    apart_on(busy(), async move |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let tail = Tail::lent(sim, sim.connect(broker), &partition, &mut producer).await;
        story(sim, partition, producer, tail).await;
    });
}

#[test]
fn a_session_comes_with_its_first_view_from_a_decider_that_is_away() {
    let setup = Setup { deciders: &[4], place_of_deciders: shoal_sim::Deciders::Away, ..busy() };
    apart_on(setup, async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        Tail::lent(sim, sim.connect(A), &partition, &mut producer).await;
        assert_eq!(marks::times_reached("api: a fetch on an I/O thread needs the logs"), 0);
    });
}

#[test]
fn a_consumer_that_keeps_up_stays_on_its_io_thread_and_is_metered() {
    for broker in [A, C] {
        tailing_at(broker, async move |sim, _, mut producer, mut tail| {
            let answers = marks::times_reached(ANSWERED_THERE);
            sim.sleep(ms(900)).await;
            let bytes = sim.traffic_of(broker).bytes_out;
            for _ in 0..50 {
                tail.send(ms(500));
                producer.write().await;
                sim.within(ms(5), "the record is read", tail.receive()).await;
            }
            assert_eq!(tail.position, 61);
            assert_eq!(marks::times_reached(ANSWERED_THERE), answers + 50);
            sim.sleep(secs(2)).await;
            assert!(sim.traffic_of(broker).bytes_out > bytes + 50 * 100);
        });
    }
}

#[test]
fn a_long_poll_without_records_ends_on_time() {
    for broker in [A, C] {
        tailing_at(broker, async |sim, _, _, mut tail| {
            sim.within(ms(510), "the fetch is answered", tail.fetch(ms(500))).await;
        });
    }
}

#[test]
fn a_record_that_comes_while_its_session_is_between_threads_is_not_missed() {
    tailing_at(A, async |sim, _, mut producer, mut tail| {
        // It leaves the cursor with nothing to say, and no later fetch names the partition.
        tail.fetch(ms(50)).await;
        tail.request.topics[0].partitions.clear();
        // The I/O thread gives back a session that is idle for so long, and the next fetch is lent with it again.
        sim.sleep(secs(20)).await;
        tail.send(secs(1));
        sim.sleep(ms(20)).await;
        // The push is made, but the connection is recalled before its thread reads that.
        sim.hold_orders(A, ms(100));
        tail.connection.send(&ApiVersionsRequest::default(), 0);
        let offset = producer.write().await;
        tail.receive().await;
        assert_eq!(tail.position, offset + 1);
    });
}

#[test]
fn a_late_view_does_not_pass_for_the_end_of_the_partition() {
    tailing_at(C, async |sim, _, mut producer, mut tail| {
        assert_eq!(tail.fetch(ms(50)).await.error_code, 0);
        sim.hold_orders(C, ms(300));
        let offset = producer.write().await;
        let answer = tail.fetch(Duration::ZERO).await;
        assert_eq!((tail.position, answer.high_watermark), (offset + 1, offset + 1));
    });
}

/// A session's response names a partition without records only if its end is news to the consumer.
#[test]
fn nor_does_it_when_a_long_poll_ends() {
    tailing_at(C, async |sim, _, mut producer, mut tail| {
        tail.position = producer.write().await + 1;
        sim.sleep(ms(50)).await;
        sim.hold_orders(C, ms(700));
        let offset = producer.write().await;
        assert_eq!(tail.fetch(ms(400)).await.high_watermark, offset + 1);
    });
}

#[test]
fn a_view_that_is_made_for_one_consumer_does_not_let_another_pass() {
    tailing_at(A, async |sim, partition, mut producer, mut tail| {
        let mut other = Tail::lent(sim, sim.connect(A), &partition, &mut producer).await;
        tail.read_to(other.position).await;
        sim.pause(A);
        sim.isolate(&[A]);
        sim.expect(FAILOVER, "another leads", || sim.leader_of(&partition).is_some_and(|it| it != A)).await;
        sim.sleep(secs(3)).await;
        sim.delete_records(sim.leader_of(&partition).unwrap(), &partition, tail.position).await.unwrap();
        sim.resume(A);
        sim.sleep(ms(200)).await;
        tail.position -= 1;
        tail.send(ms(100));
        sim.sleep(ms(20)).await;
        other.send(ms(100));
        assert!(part_of(&tail.receive().await).records.is_none_or(|it| it.is_empty()));
    });
}

#[test]
fn a_pushed_record_is_not_served_once_it_is_deleted() {
    for (broker, lateness) in [(A, ms(0)), (A, ms(300)), (C, ms(0)), (C, ms(300))] {
        tailing_at(broker, async move |sim, partition, _, mut tail| {
            sim.hold_orders(broker, lateness);
            let start = tail.position;
            sim.delete_records(A, &partition, start).await.unwrap();
            tail.position = start - 1;
            tail.fetch(ms(100)).await;
            assert_eq!(tail.position, start - 1);
        });
    }
}

#[test]
fn a_deposed_leaders_io_thread_tells_no_end() {
    tailing_at(A, async |sim, partition, mut producer, mut tail| {
        assert_eq!(tail.fetch(ms(50)).await.error_code, 0);
        sim.delay_metadata(A, secs(60));
        sim.cut(&[A], &sim.all_but(&[A]));
        let writing = sim.spawn(async move |_| _ = producer.write().await);
        let end = tail.position;
        while sim.is_running(&writing) || sim.leader_of(&partition) == Some(A) {
            let answer = tail.fetch(ms(200)).await;
            assert_ne!(answer.high_watermark, end);
            sim.sleep(ms(10)).await;
        }
        sim.within(secs(5), "the consumer is sent away", async {
            while tail.fetch(ms(200)).await.error_code != ResponseError::NotLeaderOrFollower.code() {}
        })
        .await;
    });
}

#[test]
fn a_consumer_that_names_another_epoch_is_refused() {
    tailing_at(A, async |sim, partition, mut producer, mut tail| {
        producer.write().await;
        let epoch = sim.state_of(&partition).unwrap().epoch;
        tail.request.topics[0].partitions[0].current_leader_epoch = epoch.0 + 1;
        assert_eq!(tail.fetch(ms(100)).await.error_code, ResponseError::UnknownLeaderEpoch.code());
    });
}

/// It would otherwise go on in the new topic, at its offset in the old one.
#[test]
fn a_session_is_told_of_its_topics_deletion_although_the_name_is_in_use_again() {
    apart_on(busy(), async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let mut tail = Tail::lent_in(BY_NAME, sim, sim.connect(A), &partition, &mut producer).await;
        sim.within(ms(1500), "the topic is made anew while the session is lent", async {
            sim.delete_topic("t").await;
            sim.create_partition("t", &[A, B, C]).await;
        })
        .await;
        assert_eq!(tail.fetch(ms(100)).await.error_code, ResponseError::UnknownTopicOrPartition.code());
    });
}

#[test]
fn a_right_that_is_taken_back_ends_the_records() {
    apart_on(Setup { has_logins: true, ..busy() }, async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.set_user(sim.controller().unwrap(), "ann", true).await.unwrap();
        sim.grant("ann", ResourceKind::Topic, "t").await.unwrap();
        sim.sleep(secs(1)).await;
        let mut tail = Tail::lent(sim, sim.log_in(A, "ann").await.unwrap(), &partition, &mut producer).await;
        tail.send(secs(5));
        sim.revoke("ann").await.unwrap();
        producer.write().await;
        assert_eq!(part_of(&tail.receive().await).error_code, ResponseError::TopicAuthorizationFailed.code());
    });
}

#[test]
fn a_new_quota_holds_for_a_session_that_was_lent_before_it() {
    tailing_at(A, async |sim, _, mut producer, mut tail| {
        sim.set_quota("consumer_byte_rate", Some(100)).await;
        let mut throttled_ms = 0;
        for _ in 0..30 {
            producer.write().await;
            tail.send(ms(100));
            throttled_ms += tail.receive().await.throttle_time_ms;
        }
        assert!(throttled_ms > 0);
    });
}

#[test]
fn a_consumer_within_its_quota_is_lent_and_one_beyond_it_is_held_to_it() {
    const RATE: u64 = 20_000;
    apart_on(busy(), async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        sim.set_quota("consumer_byte_rate", Some(RATE)).await;
        producer.record_bytes = 1;
        let mut tail = Tail::lent(sim, sim.connect(A), &partition, &mut producer).await;
        (producer.least_record_bytes, producer.record_bytes) = (1000, 1000);
        let (before, until) = (sim.traffic_of(A), sim.now() + secs(10));
        sim.spawn(async move |sim| {
            while sim.now() < until {
                producer.write().await;
            }
        });
        while sim.now() < until {
            tail.fetch(ms(500)).await;
        }
        let after = sim.traffic_of(A);
        assert!(after.bytes_in - before.bytes_in > 30 * RATE);
        assert!((8 * RATE..13 * RATE).contains(&(after.bytes_out - before.bytes_out)));
        sim.set_quota("consumer_byte_rate", None).await;
    });
}

#[test]
fn a_lent_session_is_nudged_when_a_broker_is_fenced() {
    tailing_at(A, async |sim, _, _, mut tail| {
        tail.send(secs(14));
        sim.cut_power(B);
        assert_eq!(tail.receive().await.error_code, ResponseError::FetchSessionTopicIdError.code());
    });
}

#[test]
fn a_consumer_that_falls_behind_the_pushed_batches_misses_none() {
    for pause in [ms(1500), secs(5)] {
        tailing_at(A, async move |sim, _, mut producer, mut tail| {
            producer.write().await;
            sim.sleep(pause).await;
            let offset = producer.write().await;
            sim.within(ms(50), "both records are read", tail.read_to(offset + 1)).await;
        });
    }
}

#[test]
fn requests_behind_a_fetch_are_answered_after_it() {
    tailing_at(A, async |sim, _, mut producer, mut tail| {
        // The second fetch is passed on while the session is still on its way to the I/O thread.
        for lateness in [ms(0), ms(20)] {
            sim.sleep(secs(20)).await;
            sim.hold_orders(A, lateness);
            for _ in 0..3 {
                tail.send(ms(30));
                sim.sleep(ms(5)).await;
            }
            for _ in 0..3 {
                assert_eq!(sim.within(ms(100), "it is answered", tail.receive()).await.error_code, 0);
            }
        }
        sim.sleep(secs(20)).await;
        tail.fetch(ms(10)).await;
        tail.send(secs(1));
        sim.sleep(ms(10)).await;
        tail.connection.send(&ApiVersionsRequest::default(), 0);
        let offset = producer.write().await;
        tail.receive().await;
        assert_eq!(tail.position, offset + 1);
        tail.connection.receive::<ApiVersionsRequest>(secs(1)).await.unwrap();
    });
}

#[test]
fn an_io_thread_that_is_stuck_is_pushed_only_so_much() {
    const WAITS: &str = "partitions: pushes wait for a slow subscriber";
    let lowered = [("partitions: bytes on their way to a subscriber", 1)].into();
    apart_on(Setup { lowered, ..busy() }, async |sim| {
        let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
        let mut tail = Tail::lent(sim, sim.connect(C), &partition, &mut producer).await;
        let before = marks::times_reached(WAITS);
        sim.hold_orders(C, secs(1));
        for _ in 0..30 {
            producer.write().await;
        }
        assert!(marks::times_reached(WAITS) > before);
        sim.within(secs(2), "the consumer reads them all", tail.read_to(41)).await;
    });
}
