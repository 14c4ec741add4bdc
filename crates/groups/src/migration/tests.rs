use std::time::Duration;

use bytes::{BufMut, Bytes};
use shoal_base::{Account, BrokerId, ClusterTime, LeaderEpoch, Now, PartitionId, TopicId, Version};
use shoal_kafka_codec::Encodable;
use shoal_kafka_codec::messages::consumer_protocol_subscription::TopicPartition;
use shoal_kafka_codec::messages::{ConsumerProtocolSubscription, TopicName};
use shoal_metadata::{Delta, Image, Partition, Record};
use shoal_records::Records;

use crate::context::World;
use crate::coordinator::Shared;
use crate::embedded::{read_assignment, write_assignment};
use crate::last_change::LastChange;
use crate::shard::Shard;
use crate::*;

type Log = Vec<(Vec<u8>, Option<Vec<u8>>)>;

const SESSION: Duration = Duration::from_secs(10);
const REBALANCE: Duration = Duration::from_secs(4);

/// A coordinator, and a topic of four partitions.
struct Rig {
    image: Image,
    topic: TopicId,
    shared: Shared,
    shard: Shard,
    now: Now,
    log: Log,
}

impl Rig {
    fn loaded(log: &[(Vec<u8>, Option<Vec<u8>>)]) -> Self {
        let (mut image, delta) = (Image::default(), &mut Delta::default());
        let topic = image.next_topic_id();
        image.version = Version::V12;
        image.apply(Record::TopicCreated { id: topic, uuid: uuid::Uuid::max(), name: "t".into() }, delta);
        image.apply(Record::PartitionsAdded(topic, vec![Partition::new([BrokerId(0)]); 4]), delta);
        let mut shard = Shard::new(PartitionId { topic, index: 0 }, Tick::default());
        for (key, value) in log {
            shard.restore(LeaderEpoch(0), key, value.as_deref(), LastChange::default()).unwrap();
        }
        let mut rig = Self {
            image,
            topic,
            shared: Shared::new(log.len() as u64),
            shard,
            now: Now::default(),
            log: log.to_vec(),
        };
        rig.act(|shard, world| shard.resume(world, Vec::new()));
        rig
    }

    fn act(&mut self, act: impl FnOnce(&mut Shard, &mut World)) -> Option<Outcome> {
        let (now, time, image) = (self.now, ClusterTime::default(), &self.image);
        act(&mut self.shard, &mut World { now, time, confirmed_time: None, image, shared: &mut self.shared });
        for batch in self.shard.turn.records.take() {
            let mut records = Records::of(&batch).unwrap();
            while let Some(record) = records.next_record().unwrap() {
                self.log.push((record.key.unwrap().to_vec(), record.value.map(<[u8]>::to_vec)));
            }
        }
        let answers = self.shard.turn.outputs.drain(..);
        answers
            .filter_map(|it| if let context::Output::Answer(_, outcome) = it { Some(outcome) } else { None })
            .next_back()
    }

    fn pass(&mut self, time: Duration) -> Option<Outcome> {
        self.now.at = self.now.at + time;
        self.act(Shard::run_timers)
    }

    fn ask(&mut self, question: Question) -> Outcome {
        self.put(question).or_else(|| self.pass(Duration::from_secs(1))).expect("an answer")
    }

    fn put(&mut self, question: Question) -> Option<Outcome> {
        let asked = Asked {
            ticket: Ticket(0),
            account: Account::UNBOUND,
            sender: Sender::default(),
            group: "g",
            question,
        };
        self.act(|shard, world| _ = shard.handle(world, asked))
    }

    fn partitions(&self, indexes: &[i32]) -> Partitions {
        indexes.iter().map(|&index| PartitionId { topic: self.topic, index: index as u32 }).collect()
    }

    fn join(&mut self, caller: &mut Caller, owned: &[i32]) -> Result<Joined, Refusal> {
        let Answer::Joined(joined) = self.ask(Question::Join(join_of(caller, owned)))? else {
            panic!("no answer to a join")
        };
        (caller.member, caller.epoch) = (joined.member.clone(), Some(joined.generation));
        Ok(joined)
    }

    fn sync(&mut self, caller: &Caller, own: Bytes) -> Bytes {
        let assignments = [(caller.member.clone(), own)].into();
        let sync = Sync { caller: caller.clone(), protocol_type: None, protocol: None, assignments };
        let Ok(Answer::Synced { assignment, .. }) = self.ask(Question::Sync(sync)) else {
            panic!("no assignment")
        };
        assignment
    }

    /// In a consumer group. Gives its assignment.
    fn rejoin(&mut self, caller: &mut Caller, owned: &[i32]) -> Vec<i32> {
        assert_eq!(self.join(caller, owned).unwrap().leader, "");
        let assignment = self.sync(caller, Bytes::new());
        read_assignment(&self.image, &assignment, None).unwrap().iter().map(|id| id.index as i32).collect()
    }

    fn heartbeat(&mut self, caller: &Caller) -> Outcome {
        self.ask(Question::Heartbeat(caller.clone()))
    }

    /// Gives the number of partitions that the member of the consumer protocol has.
    fn beat(&mut self, step: Step, instance: Option<&str>) -> Result<usize, Refusal> {
        let answer = self.ask(Question::Beat(Beat {
            step,
            member: "new".into(),
            instance: instance.map(Into::into),
            rebalance_timeout: Some(REBALANCE),
            topics: Some(["t".to_owned()].into()),
            ..Beat::default()
        }))?;
        Ok(if let Answer::Beat { assignment, .. } = answer { assignment.unwrap().len() } else { 0 })
    }

    fn commit(&mut self, caller: &Caller, index: i32) -> Outcome {
        let position = Position { offset: 1, leader_epoch: 0, note: String::new() };
        let positions = self.partitions(&[index]).into_iter().map(|id| (id, position.clone())).collect();
        self.ask(Question::Commit(caller.clone(), positions))
    }

    fn members(&mut self) -> (Kind, Vec<String>) {
        let Ok(Answer::Described(Description { summary, members })) = self.ask(Question::Describe) else {
            panic!("no group")
        };
        let ids = match members {
            Members::Share { .. } => unreachable!("no share group migrates"),
            Members::Classic { members, .. } => members.into_iter().map(|it| it.id).collect(),
            Members::Consumer { members, .. } => members.into_iter().map(|it| it.id).collect(),
        };
        (summary.kind, ids)
    }
}

fn join_of(caller: &Caller, owned: &[i32]) -> Join {
    let owned = TopicPartition::default().with_topic(TopicName("t".into())).with_partitions(owned.to_vec());
    let subscription = ConsumerProtocolSubscription::default().with_topics(vec!["t".into()]);
    let mut metadata = Vec::new();
    metadata.put_i16(1);
    subscription.with_owned_partitions(vec![owned]).encode(&mut metadata, 1).unwrap();
    Join {
        caller: caller.clone(),
        client: Client::default(),
        session: SESSION,
        rebalance_timeout: REBALANCE,
        protocol_type: "consumer".into(),
        protocols: vec![("sticky".into(), metadata.into())],
        takes_id_first: false,
        can_skip_assigning: true,
    }
}

/// A classic group of one, which has said that it owns these, and has been assigned those.
fn classic(instance: Option<&str>, owned: &[i32], assigned: &[i32]) -> (Rig, Caller) {
    let (mut rig, mut old) =
        (Rig::loaded(&[]), Caller { instance: instance.map(Into::into), ..Caller::default() });
    rig.join(&mut old, owned).unwrap();
    rig.sync(&old, write_assignment(&rig.image, &rig.partitions(assigned)));
    (rig, old)
}

const ALL: &[i32] = &[0, 1, 2, 3];

/// Gives the length of the log before the first change.
fn there_and_back() -> (Rig, Caller, usize) {
    let (mut rig, mut old) = classic(None, &[], ALL);
    let (stable, first) = (rig.log.len(), old.clone());
    assert_eq!(rig.beat(Step::Join, None), Ok(0));
    assert_eq!(rig.heartbeat(&old), Err(Refusal::Rebalancing));
    let kept = rig.rejoin(&mut old, ALL);
    let lost = *ALL.iter().find(|index| !kept.contains(index)).unwrap();
    assert_eq!((kept.len(), rig.beat(Step::Join, None)), (2, Ok(0)), "it has yet to let go");
    assert_eq!(rig.commit(&old, lost), Ok(Answer::Done));
    assert_eq!(rig.rejoin(&mut old, &kept), kept);
    assert_eq!((rig.beat(Step::Join, None), rig.heartbeat(&old)), (Ok(2), Ok(Answer::Done)));
    assert_eq!(rig.commit(&first, lost), Err(Refusal::WrongGeneration));

    rig.beat(Step::Leave, None).unwrap();
    assert_eq!(rig.heartbeat(&old), Err(Refusal::Rebalancing));
    assert_eq!(rig.rejoin(&mut old, &kept), ALL);
    assert_eq!((rig.heartbeat(&old), rig.heartbeat(&old)), (Ok(Answer::Done), Err(Refusal::Rebalancing)));
    assert_eq!(rig.commit(&old, lost), Ok(Answer::Done));
    assert_eq!(rig.join(&mut old, ALL).unwrap().leader, old.member);
    (rig, old, stable)
}

#[test]
fn a_cooperative_member_keeps_its_place_there_and_back() {
    let (mut rig, old, _) = there_and_back();
    assert_eq!(rig.members(), (Kind::Classic, vec![old.member]));
}

#[test]
fn it_keeps_its_place_wherever_a_crash_cuts_the_log() {
    let (rig, old, stable) = there_and_back();
    for length in stable..=rig.log.len() {
        let mut next = Rig::loaded(&rig.log[..length]);
        let members = next.members();
        assert!(members.1.contains(&old.member), "after {length} records: {members:?}");
        assert_eq!(Rig::loaded(&next.log).members(), members);
    }
}

#[test]
fn what_it_was_still_giving_up_at_the_change_goes_to_nobody_else() {
    let (mut rig, mut old) = classic(None, ALL, &[]);
    assert_eq!((rig.beat(Step::Join, None), rig.beat(Step::Join, None)), (Ok(0), Ok(0)));
    assert_eq!((rig.rejoin(&mut old, &[]).len(), rig.beat(Step::Join, None)), (2, Ok(2)));
}

#[test]
fn a_classic_member_that_will_not_join_again_is_expelled() {
    let (mut rig, old) = classic(None, &[], ALL);
    rig.beat(Step::Join, None).unwrap();
    assert_eq!(rig.heartbeat(&old), Err(Refusal::Rebalancing));
    rig.pass(REBALANCE / 2);
    assert_eq!(rig.heartbeat(&old), Err(Refusal::Rebalancing));
    rig.pass(REBALANCE / 2);
    assert_eq!(rig.join(&mut old.clone(), ALL), Err(Refusal::UnknownMember));
    assert_eq!(rig.beat(Step::Join, None), Ok(4));
}

#[test]
fn a_static_member_returns_in_either_protocol_and_has_its_partitions() {
    let (mut rig, old) = classic(Some("a"), &[], ALL);
    assert_eq!(rig.beat(Step::Join, Some("a")), Ok(4));
    assert_eq!(rig.heartbeat(&old), Err(Refusal::FencedInstance));
    rig.beat(Step::StepOut, Some("a")).unwrap();
    assert_eq!(rig.rejoin(&mut Caller { instance: old.instance, ..Caller::default() }, &[]), ALL);
}

#[test]
fn the_change_waits_for_a_rebalance_and_is_refused_for_an_assignor_with_data_of_its_own() {
    let (mut rig, mut old) = classic(None, &[], ALL);
    rig.join(&mut old, &[]).unwrap();
    assert_eq!(rig.beat(Step::Join, None), Err(Refusal::Unsettled));
    rig.sync(&old, Bytes::from_static(&[0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 7]));
    assert_eq!(rig.beat(Step::Join, None), Err(Refusal::OWN_ASSIGNOR));
    assert_eq!((rig.heartbeat(&old), rig.members().0), (Ok(Answer::Done), Kind::Classic));
}

#[test]
fn a_rebalance_does_not_wait_for_a_static_member_that_waits_for_it() {
    let (mut rig, _) = classic(Some("a"), &[], ALL);
    let mut other = Caller::default();
    let join = Question::Join(join_of(&other, &[]));
    assert_eq!(rig.put(join), None, "it waits for the static member");
    assert_eq!(rig.beat(Step::Join, Some("a")), Err(Refusal::Unsettled));
    let (_, members) = rig.members();
    assert_eq!(members.len(), 1, "the rebalance still waits");
    (other.member, other.epoch) = (members[0].clone(), Some(2));
    rig.sync(&other, write_assignment(&rig.image, &rig.partitions(ALL)));
    assert_eq!(rig.beat(Step::Join, Some("a")), Ok(0));
}

#[test]
fn nor_does_a_group_of_one() {
    let (mut rig, mut old) = classic(Some("a"), &[], ALL);
    rig.join(&mut old, &[]).unwrap();
    assert_eq!(rig.beat(Step::Join, Some("a")), Ok(4));
    assert_eq!(Rig::loaded(&rig.log).members(), (Kind::Consumer, vec!["new".into()]));
}

#[test]
fn a_static_member_that_restarts_before_it_has_handed_over_begins_the_second_round() {
    for (assigned, generation) in [(ALL, 1), (&ALL[..2], 2)] {
        let (mut rig, old) = classic(Some("a"), ALL, assigned);
        let joined = rig.join(&mut Caller { instance: old.instance, ..Caller::default() }, &[]).unwrap();
        assert_eq!((joined.generation, joined.skip_assigning), (generation, generation == 1));
    }
}

#[test]
fn a_static_leader_that_restarts_assigns_anew_if_a_topic_has_grown_meanwhile() {
    let (mut rig, old) = classic(Some("a"), &[], ALL);
    let added = Record::PartitionsAdded(rig.topic, vec![Partition::new([BrokerId(0)])]);
    rig.image.apply(added, &mut Delta::default());
    let joined = rig.join(&mut Caller { instance: old.instance, ..Caller::default() }, &[]).unwrap();
    assert_eq!((joined.generation, joined.skip_assigning), (2, false));
}
