//! Every version of every API in the table, as a stranger, as a user without rights, and as one with just enough.

use std::fmt::Debug;

use shoal_api::{Malformed, Request, supported_versions};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_metadata::Operation::{self, *};
use shoal_metadata::ResourceKind::{self, Group, Topic};
use shoal_metadata::{Done, Partition, Record};
use shoal_status::Question;
use uuid::Uuid;

use crate::cluster::{Client, Cluster, TOPIC, UUID, frame_of};
use crate::locked::{allowing, origin};
use crate::requests::{fetch, fetched, produce, small};
use crate::samples::{self, GROUP, TRANSACTIONAL_ID, Visitor};

const FOR_STRANGERS: [ApiKey; 3] = [ApiKey::ApiVersions, ApiKey::SaslHandshake, ApiKey::SaslAuthenticate];
const CLUSTER: (ResourceKind, &str) = (ResourceKind::Cluster, ResourceKind::CLUSTER_NAME);

type Right = (Operation, (ResourceKind, &'static str));

/// What its sample needs, after Kafka's documentation.
fn needs(key: ApiKey) -> Vec<Right> {
    use ApiKey as K;
    let (topic, group) = ((Topic, TOPIC), (Group, GROUP));
    let billing = (ResourceKind::TransactionalId, TRANSACTIONAL_ID);
    match key {
        K::ApiVersions
        | K::SaslHandshake
        | K::SaslAuthenticate
        | K::DescribeCluster
        | K::ListGroups
        | K::ListTransactions => {
            vec![]
        }
        K::Produce | K::InitProducerId => vec![(Write, topic)],
        K::Fetch | K::DescribeProducers => vec![(Read, topic)],
        K::ListOffsets | K::Metadata | K::OffsetForLeaderEpoch | K::DescribeTopicPartitions => {
            vec![(Describe, topic)]
        }
        K::FindCoordinator | K::DescribeGroups | K::ConsumerGroupDescribe => vec![(Describe, group)],
        K::JoinGroup | K::SyncGroup | K::Heartbeat | K::LeaveGroup | K::ConsumerGroupHeartbeat => {
            vec![(Read, group)]
        }
        K::OffsetFetch => vec![(Describe, group), (Describe, topic)],
        K::OffsetCommit => vec![(Read, group), (Read, topic)],
        K::OffsetDelete => vec![(Delete, group), (Read, topic)],
        K::DeleteGroups => vec![(Delete, group)],
        K::ShareGroupHeartbeat => vec![(Read, group), (Describe, topic)],
        K::ShareGroupDescribe => vec![(Describe, group)],
        K::ShareFetch | K::AlterShareGroupOffsets => vec![(Read, group), (Read, topic)],
        // It has no session, in which its topic would be looked at.
        K::ShareAcknowledge => vec![(Read, group)],
        K::DescribeShareGroupOffsets => vec![(Describe, group), (Describe, topic)],
        K::DeleteShareGroupOffsets => vec![(Delete, group), (Read, topic)],
        K::AddPartitionsToTxn => vec![(Write, billing), (Write, topic)],
        K::AddOffsetsToTxn => vec![(Write, billing), (Read, group)],
        K::EndTxn => vec![(Write, billing)],
        K::TxnOffsetCommit => vec![(Write, billing), (Read, group), (Read, topic)],
        K::DescribeTransactions => vec![(Describe, billing)],
        K::CreateTopics => vec![(Create, (Topic, "new"))],
        K::DeleteTopics | K::DeleteRecords => vec![(Delete, topic)],
        K::CreatePartitions => vec![(Alter, topic)],
        K::DescribeConfigs => vec![(DescribeConfigs, topic), (DescribeConfigs, CLUSTER)],
        K::AlterConfigs | K::IncrementalAlterConfigs => vec![(AlterConfigs, topic), (AlterConfigs, CLUSTER)],
        K::DescribeLogDirs | K::DescribeQuorum | K::ListPartitionReassignments => vec![(Describe, CLUSTER)],
        K::DescribeAcls | K::DescribeUserScramCredentials => vec![(Describe, CLUSTER)],
        K::DescribeClientQuotas | K::ListConfigResources => vec![(DescribeConfigs, CLUSTER)],
        K::AlterClientQuotas => vec![(AlterConfigs, CLUSTER)],
        _ => vec![(Alter, CLUSTER)],
    }
}

fn every_version() -> impl Iterator<Item = (ApiKey, i16)> {
    let all = supported_versions().flat_map(|(key, versions)| versions.map(move |version| (key, version)));
    // The oldest of Produce are closed on everyone.
    all.map(|(key, version)| (key.try_into().unwrap(), version))
        .filter(|&it| !matches!(it, (ApiKey::Produce, ..3)))
}

/// With a record in the topic, and a group that has committed an offset.
fn furnished() -> Cluster {
    let mut cluster = Cluster::locked(1).upgraded();
    for (name, uuid) in
        [(shoal_groups::TOPIC, Uuid::max()), (shoal_transactions::TOPIC, Uuid::from_u128(u128::MAX - 1))]
    {
        let id = cluster.image.next_topic_id();
        let partitions = vec![Partition::new([0, 1].map(shoal_base::BrokerId))];
        cluster.commit([
            Record::TopicCreated { id, uuid, name: name.into() },
            Record::PartitionsAdded(id, partitions),
        ]);
    }
    cluster.wait(200);
    for (key, version) in [(ApiKey::Produce, 13), (ApiKey::OffsetCommit, 8)] {
        assert!(!attempt(&mut cluster, "admin", key, version).refused);
    }
    cluster
}

#[derive(Default)]
struct Outcome {
    answer: String,
    refused: bool,
    reached_controller: bool,
}

struct Attempt<'a> {
    cluster: &'a mut Cluster,
    client: Client,
    version: i16,
    outcome: Outcome,
}

impl Visitor for Attempt<'_> {
    fn visit<R: shoal_kafka_codec::Request<Response: Debug>>(&mut self, request: R) {
        self.cluster.send(self.client, self.version, &request);
        while let Some((token, _)) = self.cluster.asked.pop_front() {
            self.outcome.reached_controller = true;
            self.cluster.brokers[0].api.handle_admin_reply(token, Ok(Done::at(0)));
        }
        self.cluster.settle();
        let answer =
            format!("{:?}", self.cluster.receive::<R>(self.client, self.version).expect("an answer"));
        // For a topic, a group, the cluster, and a transactional id.
        self.outcome.refused =
            [29, 30, 31, 53].iter().any(|code| answer.contains(&format!("error_code: {code}")));
        self.outcome.answer = answer;
    }
}

fn attempt(cluster: &mut Cluster, user: &str, key: ApiKey, version: i16) -> Outcome {
    let client = cluster.connect_as(user);
    let mut attempt = Attempt { cluster, client, version, outcome: Outcome::default() };
    samples::show(key, version, TOPIC, UUID, &mut attempt);
    attempt.outcome
}

fn log_ends(cluster: &Cluster) -> i64 {
    cluster.brokers[0].replicas.logs().map(|(_, log)| log.end()).sum()
}

#[test]
fn a_user_without_any_right_is_hung_up_on_for_a_huge_request() {
    let mut cluster = Cluster::locked(1).upgraded();
    cluster.commit([Record::AclAdded(allowing("ann", Read, Topic, "other"))]);
    for (user, partitions, is_answered) in
        [("nobody", 1000, true), ("nobody", 20_000, false), ("ann", 20_000, true)]
    {
        let client = cluster.connect_as(user);
        cluster.send(client, 12, &fetch(&Vec::from_iter((0..partitions).map(|index| (index, 0)))));
        cluster.wait(1000);
        assert_eq!(
            (cluster.frame(client).is_some(), cluster.has_closed(client)),
            (is_answered, !is_answered)
        );
    }
    let client = cluster.connect_as("nobody");
    cluster.send(client, 12, &produce(&vec![(0, &[][..]); 20_000]));
    assert!(cluster.frame(client).is_none() && cluster.has_closed(client));
}

#[test]
fn a_share_member_without_rights_is_paused_after_each_refusal() {
    let mut cluster = Cluster::locked(1).upgraded();
    cluster.commit([Record::AclAdded(allowing("ann", Read, Group, samples::GROUP))]);
    for (count, user) in [(1, "nobody"), (2, "ann")] {
        assert!(attempt(&mut cluster, user, ApiKey::ShareFetch, 1).refused);
        assert_eq!(cluster.muted.len(), count);
    }
}

#[test]
fn a_user_without_any_right_gets_no_fetch_session() {
    let mut cluster = Cluster::locked(1);
    cluster.commit([Record::AclAdded(allowing("ann", Read, Topic, TOPIC))]);
    for (user, gets_one) in [("nobody", false), ("ann", true)] {
        let (client, opening) = (cluster.connect_as(user), fetch(&[(0, 0)]).with_session_epoch(0));
        assert_eq!(cluster.call(client, 12, &opening.with_max_wait_ms(0)).session_id != 0, gets_one);
    }
}

#[test]
fn a_stranger_can_only_log_in() {
    struct Stranger(Cluster, i16);
    impl Visitor for Stranger {
        fn visit<R: shoal_kafka_codec::Request>(&mut self, request: R) {
            assert_eq!(
                Request::parse_as(shoal_api::Expected::Login, frame_of(&request, self.1)).unwrap_err(),
                Malformed::Premature
            );
            // Nor does it matter if a transport lets the request through.
            let client = self.0.connect_from(0, origin(1, true));
            self.0.send(client, self.1, &request);
            assert!(self.0.has_closed(client) && self.0.frame(client).is_none() && self.0.asked.is_empty());
        }
    }
    let mut stranger = Stranger(furnished(), 0);
    for (key, version) in every_version().filter(|(key, _)| !FOR_STRANGERS.contains(key)) {
        stranger.1 = version;
        samples::show(key, version, TOPIC, UUID, &mut stranger);
    }
}

#[test]
fn a_user_without_rights_is_refused_changes_nothing_and_learns_nothing() {
    let mut cluster = furnished();
    cluster.commit([Record::AclAdded(allowing("other", All, Topic, "*"))]);
    let before = log_ends(&cluster);
    for (key, version) in every_version() {
        let Outcome { answer, refused, reached_controller } = attempt(&mut cluster, "nobody", key, version);
        let context = format!("{key:?} v{version}: {answer}");
        // The first versions of DescribeLogDirs have no field for an error.
        let only_empty = key == ApiKey::DescribeLogDirs && version < 3 && answer.contains("results: []");
        assert!(refused || only_empty || needs(key).is_empty(), "{context}");
        assert!(!reached_controller && log_ends(&cluster) == before, "{context}");
        assert!(!(answer.contains(TOPIC) && answer.contains(&UUID.to_string())), "{context}");
        assert!(!answer.contains("retention.ms") && !answer.contains("ListedGroup"), "{context}");
    }
    assert!(attempt(&mut cluster, "admin", ApiKey::ListGroups, 5).answer.contains("ListedGroup"));
}

#[test]
fn a_user_who_may_only_describe_the_cluster_changes_nothing_with_our_own_commands() {
    let mut cluster = furnished();
    cluster.commit([Record::AclAdded(allowing("monitor", Describe, CLUSTER.0, CLUSTER.1))]);
    let changes = [
        Question::Drain { broker: 1, cancel: false },
        Question::Maintenance { broker: 1, begins: true },
        Question::Gone { broker: 1, since_unix_ms: None },
        Question::Excuse { absences: Vec::new() },
        Question::RetireAddress { ip: [10, 0, 0, 7].into() },
        Question::ForceLeaders { topic: TOPIC.into(), partitions: vec![0], up: Default::default() },
        Question::AcknowledgeLosses { through: 1 },
        Question::ClaimStore { timeline: "1".into(), location: "file:///store".into() },
    ];
    for question in changes {
        for (user, is_allowed) in [("monitor", false), ("admin", true)] {
            let (client, outcome) = (cluster.connect_as(user), Outcome::default());
            let mut attempt = Attempt { cluster: &mut cluster, client, version: 0, outcome };
            let json = serde_json::to_vec(&question).unwrap();
            attempt.visit(EnvelopeRequest::default().with_request_data(json.into()));
            let Outcome { refused, reached_controller, answer } = attempt.outcome;
            // Voters are excused where there is no controller. Here none is absent.
            let was_heard = match question {
                Question::Excuse { .. } => answer.contains("That absence has ended"),
                _ => reached_controller,
            };
            assert_eq!((refused, was_heard), (!is_allowed, is_allowed), "{question:?}: {answer}");
        }
    }
}

#[test]
fn anyone_can_find_out_whether_every_group_has_a_coordinator() {
    let mut cluster = furnished();
    let (client, json) = (cluster.connect_as("nobody"), serde_json::to_vec(&Question::Coordinators).unwrap());
    let answer = cluster.call(client, 0, &EnvelopeRequest::default().with_request_data(json.into()));
    assert_eq!((answer.error_code, answer.response_data.as_deref()), (0, Some(&b"[0]"[..])));
}

#[test]
fn each_right_that_an_api_needs_is_enough_and_no_other_will_do() {
    for (key, versions) in supported_versions() {
        let (key, version) = (ApiKey::try_from(key).unwrap(), if key == 9 { 7 } else { *versions.end() });
        let (mut cluster, needs) = (furnished(), needs(key));
        let grant =
            |user, (operation, (kind, name)): Right| Record::AclAdded(allowing(user, operation, kind, name));
        cluster.commit(needs.iter().map(|&right| grant("enough", right)));
        for (&(missing, resource), user) in needs.iter().zip(["first", "second"]) {
            let stands_in = |other| match missing {
                Describe => matches!(other, Describe | Read | Write | Delete | Alter),
                DescribeConfigs => matches!(other, DescribeConfigs | AlterConfigs),
                _ => other == missing,
            };
            let others = (3..).map_while(Operation::numbered).filter(|&other| !stands_in(other));
            let rest = needs.iter().copied().filter(|right| right.1 != resource);
            cluster.commit(others.map(|other| (other, resource)).chain(rest).map(|right| grant(user, right)));
            let outcome = attempt(&mut cluster, user, key, version);
            assert!(outcome.refused, "{key:?} without {missing:?} on {resource:?}: {}", outcome.answer);
        }
        let outcome = attempt(&mut cluster, "enough", key, version);
        assert!(!outcome.refused, "{key:?}: {}", outcome.answer);
    }
}

#[test]
fn a_fetch_that_is_waiting_gets_no_records_once_its_right_is_gone() {
    let mut cluster = Cluster::locked(1);
    let (reader, admin, acl) =
        (cluster.connect_as("ann"), cluster.connect_as("admin"), allowing("ann", Read, Topic, TOPIC));
    cluster.commit([Record::AclAdded(acl.clone())]);
    cluster.send(reader, 18, &fetch(&[(0, 0)]).with_session_epoch(0));
    assert!(cluster.frame(reader).is_none());
    cluster.commit([Record::AclRemoved(acl)]);
    cluster.call(admin, 13, &produce(&[(0, &small())]));
    let response = cluster.receive::<FetchRequest>(reader, 18).unwrap();
    assert_eq!(fetched(&response), [(0, ErrorCode::TopicAuthorizationFailed.code(), vec![])]);
}

#[test]
fn a_fetch_that_is_waiting_is_not_given_what_it_gathered_before_its_right_went() {
    let mut cluster = Cluster::locked(1);
    let (reader, admin, acl) =
        (cluster.connect_as("ann"), cluster.connect_as("admin"), allowing("ann", Read, Topic, TOPIC));
    cluster.commit([Record::AclAdded(acl.clone())]);
    cluster.call(admin, 13, &produce(&[(0, &small())]));
    cluster.send(reader, 18, &fetch(&[(0, 0)]).with_min_bytes(1 << 20).with_max_wait_ms(500));
    assert!(cluster.frame(reader).is_none());
    cluster.commit([Record::AclRemoved(acl)]);
    cluster.wait(500);
    let response = cluster.receive::<FetchRequest>(reader, 18).unwrap();
    assert_eq!(fetched(&response), [(0, ErrorCode::TopicAuthorizationFailed.code(), vec![])]);
}

#[test]
fn lists_of_all_topics_hold_only_those_that_the_user_may_describe() {
    let mut cluster = furnished();
    cluster.commit([Record::AclAdded(allowing("ann", Write, Topic, TOPIC))]);
    let (ann, operations) = (cluster.connect_as("ann"), 1 << Write as i32 | 1 << Describe as i32);
    let all = MetadataRequest::default().with_topics(None).with_include_topic_authorized_operations(true);
    let topics = cluster.call(ann, 12, &all).topics;
    assert!(
        matches!(&topics[..], [only] if only.topic_id == UUID && only.topic_authorized_operations == operations)
    );
    let topics = cluster.call(ann, 0, &DescribeTopicPartitionsRequest::default()).topics;
    assert!(
        matches!(&topics[..], [only] if only.topic_id == UUID && only.topic_authorized_operations == operations)
    );
}

#[test]
fn a_large_admin_request_that_is_refused_outright_is_answered_as_it_is_handled() {
    let mut cluster = Cluster::locked(1);
    let topic = |number: u32| {
        create_topics_request::CreatableTopic::default().with_name(TopicName(number.to_string().into()))
    };
    let request = CreateTopicsRequest::default().with_topics((0..2000).map(topic).collect());
    let (client, request) =
        (cluster.connect_as("nobody"), shoal_api::Request::parse(frame_of(&request, 7)).unwrap());
    let broker = &mut cluster.brokers[0];
    broker.api.handle_request(cluster.now, client.id, request, broker.replicas.handle());
    assert_eq!(broker.api.large_answers(), [client.id]);
}
