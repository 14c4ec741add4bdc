//! The brokers of a story, and the questions that many stories ask.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::{CreateTopicsRequest, TopicName};
use shoal_base::{BrokerId, Offset, PartitionId};
use shoal_metadata::{Image, ReplicaState, Request};
pub use shoal_sim::Way;
use shoal_sim::{Drive, Producer, Setup, Sim, TopicPartition, Trouble, ms, script, secs};

/// In [`apart`] these have no vote, and each stands in another rack.
pub const A: BrokerId = BrokerId(5);
pub const B: BrokerId = BrokerId(6);
pub const C: BrokerId = BrokerId(7);

/// Promise 4.
pub const FAILOVER: Duration = secs(15);
/// Longer than any patience in a broker, so what has not happened by then will not.
pub const FOR_GOOD: Duration = secs(20);

/// Five voters besides A, B and C, so that what befalls a replica leaves the controller alone.
pub fn apart(story: impl AsyncFnOnce(&Sim) + 'static) {
    apart_on(Setup::of(8), story);
}

pub fn apart_on(setup: Setup, story: impl AsyncFnOnce(&Sim) + 'static) {
    script(setup, async |sim| {
        await_voters(sim, 5).await;
        assert!(sim.voters().iter().all(|voter| ![A, B, C].contains(voter)), "{:?}", sim.voters());
        story(sim).await;
    });
}

async fn await_voters(sim: &Sim, count: usize) {
    let are_seated =
        || sim.voters().into_iter().filter(|&voter| sim.belief_of(voter).is_trusted).count() == count;
    sim.expect(secs(60), "the voters are seated", are_seated).await;
    sim.settle().await;
}

/// The controller, and then the other voters.
pub async fn voters<const N: usize>(sim: &Sim) -> [BrokerId; N] {
    await_voters(sim, N).await;
    let mut voters = sim.voters();
    voters.sort_by_key(|&voter| Some(voter) != sim.controller());
    voters.try_into().unwrap()
}

/// A partition that the first replica leads, and whose offset 0 all know to be committed.
pub async fn written(sim: &Sim, topic: &str, replicas: &[BrokerId]) -> (TopicPartition, Producer) {
    let partition = sim.create_partition(topic, replicas).await;
    let mut producer = sim.producer(&partition).await;
    assert_eq!(producer.write().await, 0);
    sim.sleep(ms(100)).await;
    sim.settle().await;
    (partition, producer)
}

/// Has the leader commit one more record, which consumers can then read, and cuts its links to these followers before
/// they hear of that. Returns the record's offset.
pub async fn committed_unbeknown(
    sim: &Sim,
    partition: &TopicPartition,
    producer: &mut Producer,
    followers: &[BrokerId],
) -> Offset {
    let leader = sim.leader_of(partition).unwrap();
    let offset = sim.log_of(leader, partition).unwrap().end;
    // The leader's disk too, or it would delegate the commit before the cut.
    let replicas = || followers.iter().copied().chain([leader]);
    replicas().for_each(|it| sim.hang_disk(it, Drive::Logs));
    producer.enqueue(1).await;
    producer.work_for(ms(50)).await;
    sim.cut_one_way(&[leader], followers);
    replicas().for_each(|it| sim.repair_disk(it, Drive::Logs));
    sim.within(secs(1), "the leader serves it", sim.consumer(partition).read_to(offset + 1)).await;
    assert!(followers.iter().all(|&it| sim.log_of(it, partition).unwrap().saved_commit <= offset));
    offset
}

pub fn replica_state(sim: &Sim, partition: &TopicPartition, broker: BrokerId) -> ReplicaState {
    sim.state_of(partition).unwrap().replica(broker).unwrap().replica_state
}

/// Kills a follower, and waits until writes no longer wait for it.
pub async fn drop_follower(sim: &Sim, partition: &TopicPartition, follower: BrokerId) {
    sim.crash(follower);
    sim.expect(FAILOVER, "it is dropped", || replica_state(sim, partition, follower) == ReplicaState::Behind)
        .await;
    sim.sleep(ms(100)).await;
}

pub fn leader_in(image: &Image, partition: &TopicPartition) -> Option<BrokerId> {
    image.topic_named(&partition.topic)?.partitions().next()?.1.leader
}

pub fn waiting_for(sim: &Sim, partition: &TopicPartition) -> String {
    let image = sim.image();
    let id =
        PartitionId { topic: image.topic_named(&partition.topic).unwrap().id, index: partition.index as u32 };
    image.waiting_for(id).unwrap_or_default()
}

/// Ends the power of every machine at once.
pub fn blackout(sim: &Sim) {
    sim.brokers().into_iter().for_each(|broker| sim.cut_power(broker));
}

/// Offers the broker a write, which it must refuse in time and in a way that clients retry.
pub async fn refusal(sim: &Sim, producer: &mut Producer, at: BrokerId, within: Duration) -> ResponseError {
    let usual = std::mem::replace(&mut producer.request_timeout, within);
    let outcome = producer.try_write_at(at).await;
    producer.request_timeout = usual;
    match outcome {
        Err(Trouble::Refused(error)) if error.is_retriable() => error,
        other => panic!("b{at} gave {other:?} at {:?}, and no refusal within {within:?}", sim.now()),
    }
}

/// Asks one broker, once. Returns whether it said yes within the time.
pub async fn try_create(sim: &Sim, at: BrokerId, topic: &str, within: Duration) -> bool {
    let topic = CreatableTopic::default()
        .with_name(TopicName(topic.to_owned().into()))
        .with_num_partitions(1)
        .with_replication_factor(2);
    let request = CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(2000);
    sim.connect(at).call(&request, 7, within).await.is_ok_and(|answer| answer.topics[0].error_code == 0)
}

/// As [`apart`], once in each [`Way`].
pub fn apart_going_on(story: impl AsyncFnOnce(&Sim) + Clone + 'static) {
    for way in Way::BOTH {
        let story = story.clone();
        apart(async move |sim| {
            way.prepare(sim).await;
            story(sim).await;
        });
    }
}

/// From now on the metadata learns nothing of how far the disks have got, so writes lead to no entry.
pub fn lose_counts_of_frames(sim: &Sim) {
    for broker in sim.brokers() {
        sim.lose_requests(broker, |it| matches!(it, Request::ReportFrames(_)));
    }
}

/// For a harm that a story sees, and that its test objects to once the story's audit has passed.
pub fn harm() -> &'static std::cell::Cell<bool> {
    Box::leak(Box::default())
}
