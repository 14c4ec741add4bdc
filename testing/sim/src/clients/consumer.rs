//! A consumer of one partition.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use kafka_protocol::messages::{FetchRequest, ListOffsetsRequest, OffsetForLeaderEpochRequest};
use shoal_base::{Batch, BrokerId, LeaderEpoch, Offset};
use shoal_metadata::{Partition, ReplicaState};
use tracing::debug;

use super::routing::Route;
use super::{Connection, TopicPartition, Trouble, outcome};
use crate::promise::broken;
use crate::{Sim, ms, secs};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// On top of the time that the broker is allowed to wait.
const PATIENCE: Duration = secs(1);

pub struct Consumer {
    /// The next offset to read.
    pub position: Offset,
    pub max_bytes: i32,
    pub max_wait: Duration,
    /// As `client.rack`.
    pub rack: String,
    /// The follower that its leader has sent it to.
    preferred: Option<Connection>,
    /// The leader's epoch at that time.
    sent_in: Option<LeaderEpoch>,
    sim: Sim,
    partition: TopicPartition,
    route: Route,
}

impl Sim {
    pub fn consumer(&self, partition: &TopicPartition) -> Consumer {
        let (sim, partition, route) = (self.clone(), partition.clone(), Route::new(self, partition));
        let (rack, preferred) = Default::default();
        Consumer {
            position: 0,
            max_bytes: 1 << 20,
            max_wait: ms(500),
            rack,
            preferred,
            sent_in: None,
            sim,
            partition,
            route,
        }
    }

    /// The latest offset, which can be no lower than any that a client had seen when it asked.
    pub async fn latest_offset(
        &self,
        connection: &mut Connection,
        partition: &TopicPartition,
    ) -> Result<Offset, Trouble> {
        let known = self.world().checks.ledger.end(partition);
        let (latest, broker) = (list_offset(connection, partition, LATEST).await?, connection.broker);
        let world = &mut *self.world();
        if latest < known && !world.checks.ledger.is_closed(partition) {
            broken!(
                Offsets,
                "broker {broker} says that {partition} ends at {latest}, but it had reached {known}"
            );
        }
        world.checks.ledger.reach(partition, latest);
        world.tally.add("clients: latest offsets checked", 1);
        Ok(latest)
    }

    /// Asks this broker, once.
    pub async fn earliest_offset(&self, at: BrokerId, partition: &TopicPartition) -> Result<Offset, Trouble> {
        self.checked_start(&mut self.connect(at), partition).await
    }

    /// It can be no lower than any start that a client had been told of when it asked.
    async fn checked_start(
        &self,
        connection: &mut Connection,
        partition: &TopicPartition,
    ) -> Result<Offset, Trouble> {
        let buried = self.world().checks.ledger.buried(partition);
        let start = list_offset(connection, partition, EARLIEST).await?;
        let checks = &mut self.world().checks;
        if start < buried && !checks.ledger.is_closed(partition) && !checks.excuses.may_have_lost(partition) {
            broken!(
                Deletion,
                "broker {} says that {partition} starts at {start}, but it had started at {buried}",
                connection.broker
            );
        }
        checks.ledger.note_told_start(partition, start, checks.excuses.may_have_lost(partition));
        Ok(start)
    }

    /// Asks this broker, once.
    pub async fn fetch_at(
        &self,
        at: BrokerId,
        partition: &TopicPartition,
        from: Offset,
    ) -> Result<PartitionData, Trouble> {
        fetch(&mut self.connect(at), partition, from, 1 << 20, Duration::ZERO, "").await
    }

    pub fn rack_name(&self, broker: BrokerId) -> String {
        self.image().broker(broker).map(|it| it.registration.rack.clone()).unwrap_or_default()
    }

    /// The partition, if by this broker's own image another leads it.
    fn followed_at(&self, broker: BrokerId, partition: &TopicPartition) -> Option<Partition> {
        let world = self.world();
        let image = world.process(broker)?.data.replicas().image();
        let state = image.topic_named(&partition.topic)?.partitions.get(partition.index as usize)?;
        (state.leader != Some(broker)).then(|| state.clone())
    }

    /// Asks this broker, once. It is -1 for an epoch that never was, and otherwise after all that was read of the epoch.
    pub async fn end_of_epoch(
        &self,
        at: BrokerId,
        partition: &TopicPartition,
        epoch: i32,
    ) -> Result<Offset, Trouble> {
        let wanted =
            OffsetForLeaderPartition::default().with_partition(partition.index).with_leader_epoch(epoch);
        let topic =
            OffsetForLeaderTopic::default().with_topic(partition.topic_name()).with_partitions(vec![wanted]);
        let request = OffsetForLeaderEpochRequest::default().with_topics(vec![topic]);
        let read = self.world().checks.ledger.furthest_read(partition).filter(|read| read.1.0 == epoch);
        let answer = self.connect(at).call(&request, 4, PATIENCE).await?;
        let answer = &answer.topics[0].partitions[0];
        let end = outcome(answer.error_code).map(|()| answer.end_offset)?;
        if let Some((read, _)) = read.filter(|&(read, _)| end <= read)
            && !self.world().checks.ledger.is_closed(partition)
        {
            broken!(
                Offsets,
                "broker {at} ends epoch {epoch} of {partition} at {end}, but {read} was read in it"
            );
        }
        Ok(end)
    }

    /// As a consumer does that takes over where another has stopped, and that may have old metadata.
    pub async fn validate_furthest_read(&self, at: BrokerId, partition: &TopicPartition) {
        let read = self.world().checks.ledger.furthest_read(partition);
        if let Some((_, epoch)) = read {
            _ = self.end_of_epoch(at, partition, epoch.0).await;
        }
    }

    /// Asks this broker for the time of the record at this offset. It may pass over that only if it was free to go.
    pub async fn look_up_time_of(&self, at: BrokerId, partition: &TopicPartition, offset: Offset) {
        let Some(unix_ms) = self.world().checks.ledger.timestamp_at(partition, offset) else { return };
        if let Ok(found) = list_offset(&mut self.connect(at), partition, unix_ms).await {
            let world = &mut *self.world();
            world.checks.ledger.check_found_by_time(partition, offset, found);
            world.tally.add("clients: look-ups by time checked", 1);
        }
    }

    /// What the leader serves from before its local start. It is not held against the ledger.
    pub async fn fetch_remote_batches(&self, partition: &TopicPartition) -> Vec<Batch> {
        self.fetch_remote_batches_from(partition, 0).await
    }

    pub async fn fetch_remote_batches_from(&self, partition: &TopicPartition, start: Offset) -> Vec<Batch> {
        let mut batches = Vec::<Batch>::new();
        loop {
            let from = batches.last().map_or(start, |last| last.header().end_offset());
            let Some(leader) = self.leader_of(partition) else { return batches };
            if self.log_of(leader, partition).is_some_and(|log| log.start <= from) {
                return batches;
            }
            match fetch(&mut self.connect(leader), partition, from, 1 << 20, ms(100), "").await {
                Ok(answer) => {
                    let mut records = answer.records.unwrap_or_default();
                    batches.extend(std::iter::from_fn(|| Batch::split_from(&mut records).ok()));
                    self.world().check_epochs_served(leader, partition, &batches);
                }
                Err(Trouble::Refused(ResponseError::OffsetOutOfRange)) => return batches,
                Err(_) => self.sleep(ms(100)).await,
            }
        }
    }

    /// Holds what a fetch from this offset brought against the ledger, and returns the next offset to read.
    pub(super) fn take_records(
        &self,
        broker: BrokerId,
        partition: &TopicPartition,
        from: Offset,
        answer: &PartitionData,
    ) -> Offset {
        let mut position = from;
        let world = &mut *self.world();
        let ledger = &mut world.checks.ledger;
        ledger.reach(partition, answer.high_watermark);
        let (mut records, mut served) = (answer.records.clone().unwrap_or_default(), 0);
        while !records.is_empty() {
            match Batch::split_from(&mut records) {
                Ok(batch) => {
                    served += i64::from(batch.header().record_count());
                    position = ledger.read(partition, position, &batch);
                }
                Err(why) => broken!(Durability, "broker {broker} served damage in {partition}: {why}"),
            }
        }
        if position > from {
            debug!("read {partition} from {from} to {} at b{broker}", position);
            world.tally.add("clients: records read", served as u64);
            world.tally.add("clients: compacted records passed", (position - from - served).max(0) as u64);
        }
        position
    }
}

impl Consumer {
    /// How often it goes back to an old leader after a failure, instead of asking who leads now.
    pub fn set_staleness(&mut self, probability: f64) {
        self.route.staleness = probability;
    }

    /// Moves into this broker's rack and reads there next, as if a leader had sent it there long ago.
    pub fn prefer(&mut self, broker: BrokerId) {
        (self.rack, self.preferred) = (self.sim.rack_name(broker), Some(self.sim.connect(broker)));
        self.sent_in = None;
    }

    pub fn preferred(&self) -> Option<BrokerId> {
        self.preferred.as_ref().map(|connection| connection.broker)
    }

    /// One fetch from its preferred replica, or else from whoever seems to lead.
    pub async fn poll(&mut self) {
        match self.fetch().await {
            Err(Trouble::Refused(ResponseError::OffsetOutOfRange)) => {
                // A real consumer would now jump, so the log must have had a right to start beyond it.
                self.sim.world().checks.ledger.check_start(&self.partition, self.position + 1);
                self.position = self.position.max(self.start().await);
                self.sim.world().tally.add("clients: readers overtaken by deletion", 1);
            }
            // As franz-go does, it keeps its preferred replica unless the metadata has news.
            Err(Trouble::Refused(ResponseError::NotLeaderOrFollower))
                if self.preferred.is_some()
                    && self
                        .sim
                        .state_of(&self.partition)
                        .is_some_and(|it| Some(it.epoch) == self.sent_in) =>
            {
                self.sim.sleep(ms(100)).await
            }
            Err(_) if self.preferred.is_some() => self.preferred = None,
            fetched => _ = self.note(fetched),
        }
    }

    /// Asks whoever seems to lead, until one answers.
    pub async fn start(&mut self) -> Offset {
        loop {
            let start = self.sim.checked_start(self.route.connection().await, &self.partition).await;
            if let Some(start) = self.note(start) {
                self.sim.world().checks.ledger.check_start(&self.partition, start);
                return start;
            }
        }
    }

    pub async fn read_to(&mut self, end: Offset) {
        while self.position < end {
            self.poll().await;
        }
    }

    /// One question to whoever seems to lead.
    pub async fn latest_offset(&mut self) -> Option<Offset> {
        let latest = self.sim.latest_offset(self.route.connection().await, &self.partition).await;
        self.note(latest)
    }

    fn note<T>(&mut self, outcome: Result<T, Trouble>) -> Option<T> {
        match &outcome {
            Ok(_) => self.route.worked(),
            Err(trouble) => {
                debug!("reading {} at {}: {trouble:?}", self.partition, self.position);
                self.route.failed(None);
            }
        }
        outcome.ok()
    }

    async fn fetch(&mut self) -> Result<(), Trouble> {
        let (partition, from) = (&self.partition, self.position);
        let connection = match &mut self.preferred {
            Some(preferred) => preferred,
            None => self.route.connection().await,
        };
        let followed = self.sim.followed_at(connection.broker, partition);
        let buried = self.sim.world().checks.ledger.buried(partition);
        let purged = self.sim.world().checks.ledger.purged(partition);
        let known = self.sim.world().checks.ledger.end(partition);
        let epoch = self.sim.state_of(partition).map(|it| it.epoch);
        let answer = fetch(connection, partition, from, self.max_bytes, self.max_wait, &self.rack).await?;
        let broker = connection.broker;
        if answer.high_watermark == from
            && from < known
            && !self.sim.world().checks.excuses.may_have_lost(partition)
            && !self.sim.world().checks.excuses.was_reverted(broker)
        {
            broken!(
                Offsets,
                "broker {broker} answers as if {partition} ended at {from}, but it had reached {known}"
            );
        }
        if answer.preferred_read_replica.0 >= 0 {
            let replica = BrokerId(answer.preferred_read_replica.0);
            let is_sent_back = followed.as_ref().is_some_and(|it| it.leader == Some(replica));
            if is_sent_back && self.preferred.is_none() {
                self.route.failed(None);
            }
            (self.preferred, self.sent_in) = ((!is_sent_back).then(|| self.sim.connect(replica)), epoch);
        }
        if let Some(state) =
            followed.filter(|it| self.sim.followed_at(broker, partition).as_ref() == Some(it))
        {
            self.check_follower(broker, &state, known, &answer);
        }
        self.position = self.sim.take_records(broker, partition, from, &answer);
        let world = &mut *self.sim.world();
        let checks = &world.checks;
        if from < buried.min(self.position)
            && !checks.ledger.is_closed(partition)
            && !checks.excuses.may_have_lost(partition)
        {
            broken!(
                Deletion,
                "broker {broker} serves offset {from} of {partition}, which had started at {buried}"
            );
        }
        let mut records = answer
            .records
            .filter(|_| from < purged && !checks.excuses.may_have_lost(partition))
            .unwrap_or_default();
        while let Ok(batch) = Batch::split_from(&mut records) {
            let holds = || world.batches_on_disk(broker, partition);
            if let Some(at) = checks.ledger.value_without_tombstone(partition, &batch, purged, holds) {
                broken!(
                    Deletion,
                    "broker {broker} serves offset {at} of {partition}, whose tombstone a replica has purged"
                );
            }
        }
        let checks = &mut world.checks;
        checks.ledger.note_told_start(
            partition,
            answer.log_start_offset,
            checks.excuses.may_have_lost(partition),
        );
        Ok(())
    }

    /// When the fetch was sent, clients knew that the partition reached as far as `known`.
    fn check_follower(&self, broker: BrokerId, state: &Partition, known: Offset, answer: &PartitionData) {
        let (partition, world) = (&self.partition, &mut *self.sim.world());
        if answer.records.as_ref().is_some_and(|records| !records.is_empty()) {
            if state.replica(broker).is_none_or(|it| it.replica_state != ReplicaState::Trusted) {
                broken!(Durability, "broker {broker} serves {partition}, and knows that it is not trusted");
            }
            world.tally.add("clients: fetches that a follower served", 1);
        } else if (0..known).contains(&answer.high_watermark)
            && !world.checks.ledger.is_closed(partition)
            && !world.checks.excuses.may_have_lost(partition)
        {
            let end = answer.high_watermark;
            broken!(
                Offsets,
                "follower {broker} says that {partition} ends at {end}, but it had reached {known}"
            );
        }
    }
}

async fn fetch(
    connection: &mut Connection,
    partition: &TopicPartition,
    from: Offset,
    max_bytes: i32,
    max_wait: Duration,
    rack: &str,
) -> Result<PartitionData, Trouble> {
    let wanted = FetchPartition::default()
        .with_partition(partition.index)
        .with_fetch_offset(from)
        .with_partition_max_bytes(max_bytes);
    let topic = FetchTopic::default().with_topic(partition.topic_name()).with_partitions(vec![wanted]);
    let request = FetchRequest::default()
        .with_max_wait_ms(max_wait.as_millis() as i32)
        .with_min_bytes(1)
        .with_rack_id(rack.to_owned().into())
        .with_topics(vec![topic]);
    let mut answer = connection.call(&request, 12, max_wait + PATIENCE).await?;
    outcome(answer.error_code)?;
    if answer.responses.is_empty() && answer.throttle_time_ms > 0 {
        return Ok(PartitionData::default().with_high_watermark(-1));
    }
    let answer = answer.responses.remove(0).partitions.remove(0);
    if from < answer.high_watermark && answer.records.as_ref().is_none_or(|records| records.is_empty()) {
        broken!(Durability, "broker {} says that {partition} has nothing at {from}", connection.broker);
    }
    outcome(answer.error_code).map(|()| answer)
}

async fn list_offset(
    connection: &mut Connection,
    partition: &TopicPartition,
    which: i64,
) -> Result<Offset, Trouble> {
    let wanted = ListOffsetsPartition::default().with_partition_index(partition.index).with_timestamp(which);
    let topic = ListOffsetsTopic::default().with_name(partition.topic_name()).with_partitions(vec![wanted]);
    let request = ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
    let answer = connection.call(&request, 7, PATIENCE).await?;
    let answer = &answer.topics[0].partitions[0];
    outcome(answer.error_code).map(|()| answer.offset)
}
