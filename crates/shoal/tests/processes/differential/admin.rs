//! Topics, configs and the cluster.

use shoal_kafka_codec::StrBytes;
use shoal_kafka_codec::messages::*;
use uuid::Uuid;

use super::probe::{Probe, named};
use super::samples::{add, of};

const TIMEOUT: i32 = 10_000;

pub fn script(probe: &mut Probe) {
    creations(probe);
    descriptions(probe);
    configs(probe);
    partitions(probe);
    deletions(probe);
}

fn create(name: &'static str, partitions: i32, copies: i16) -> CreateTopicsRequest {
    of(|it: &mut CreateTopicsRequest| {
        let new = add(&mut it.topics);
        (new.name, new.num_partitions, new.replication_factor, it.timeout_ms) =
            (named(name), partitions, copies, TIMEOUT);
    })
}

fn creations(probe: &mut Probe) {
    let configured = |name: &'static str, value: Option<&'static str>| {
        let mut request = create("configured", 1, 1);
        let config = add(&mut request.topics[0].configs);
        (config.name, config.value) = (name.into(), value.map(Into::into));
        request
    };
    let assigned = |mut request: CreateTopicsRequest, index, brokers: &[i32]| {
        let assignment = add(&mut request.topics[0].assignments);
        (assignment.partition_index, assignment.broker_ids) =
            (index, brokers.iter().map(|&id| id.into()).collect());
        request
    };
    let twice = create("twice", 1, 1);
    for (what, request) in [
        ("a topic", create("a.b", 2, 1)),
        ("the same again", create("a.b", 2, 1)),
        ("a name that collides in metrics", create("a_b", 1, 1)),
        ("a rehearsal", create("rehearsed", 1, 1).with_validate_only(true)),
        ("an illegal name", create("a b", 1, 1)),
        ("a dot", create(".", 1, 1)),
        ("no name", create("", 1, 1)),
        ("no partitions", create("none", 0, 1)),
        ("no copies", create("none", 1, 0)),
        ("more copies than brokers", create("none", 1, 2)),
        ("a name twice", twice.clone().with_topics([twice.topics.clone(), twice.topics].concat())),
        ("an unknown config", configured("colour", Some("red"))),
        ("a config that is no number", configured("retention.ms", Some("long"))),
        ("a config without a value", configured("retention.ms", None)),
        ("unclean elections", configured("unclean.leader.election.enable", Some("true"))),
        ("an assignment", assigned(create("assigned", -1, -1), 0, &[0])),
        ("an assignment and numbers", assigned(create("none", 1, 1), 0, &[0])),
        ("an assignment with a gap", assigned(create("none", -1, -1), 1, &[0])),
        ("an unknown broker", assigned(create("none", -1, -1), 0, &[7])),
        ("a broker twice", assigned(create("none", -1, -1), 0, &[0, 0])),
    ] {
        // Later versions also tell every config that the broker has.
        probe.ask_as(what, 4, request);
    }
    probe.ask("a refusal in full", create("a.b", 2, 1));
    probe.catch_up();
}

fn descriptions(probe: &mut Probe) {
    let metadata =
        |name| of(|it: &mut MetadataRequest| add(it.topics.insert(Vec::new())).name = Some(named(name)));
    for version in 0..=13 {
        probe.ask_as("a topic", version, metadata("a.b"));
        probe.ask_as("an unknown topic", version, metadata("nothing"));
    }
    probe.ask("an illegal name", metadata("a b").with_allow_auto_topic_creation(false));
    probe.ask(
        "an unknown id",
        of(|it: &mut MetadataRequest| {
            let asked = add(it.topics.insert(Vec::new()));
            (asked.name, asked.topic_id) = (None, Uuid::from_u128(99));
        }),
    );
    let operations = metadata("a.b").with_include_topic_authorized_operations(true);
    probe.ask_as("authorized operations", 10, operations.with_include_cluster_authorized_operations(true));
    for (name, limit) in [("a.b", 10), ("a.b", 1), ("nothing", 10)] {
        probe.ask(
            &format!("{limit} of {name}"),
            of(|it: &mut DescribeTopicPartitionsRequest| {
                (add(&mut it.topics).name, it.response_partition_limit) = (named(name), limit);
            }),
        );
    }
    probe.ask(
        "the brokers",
        DescribeClusterRequest::default().with_include_cluster_authorized_operations(true),
    );
    probe.ask("the controllers", DescribeClusterRequest::default().with_endpoint_type(2));
    probe.ask("an unknown kind of endpoint", DescribeClusterRequest::default().with_endpoint_type(9));
    probe.ask("no partition", DescribeQuorumRequest::default());
    probe.ask(
        "an empty partition",
        of(|it: &mut DescribeLogDirsRequest| {
            let asked = add(it.topics.insert(Vec::new()));
            (asked.topic, asked.partitions) = (named("a.b"), vec![0, 9]);
        }),
    );
    probe.ask("an unknown broker", UnregisterBrokerRequest::default().with_broker_id(7.into()));
}

fn configs(probe: &mut Probe) {
    let (set, delete, append, subtract) = (0, 1, 2, 3);
    for (what, kind, topic, operation, name, value) in [
        ("set", 2, "a.b", set, "retention.ms", Some("7000")),
        ("append", 2, "a.b", append, "cleanup.policy", Some("compact")),
        ("subtract", 2, "a.b", subtract, "cleanup.policy", Some("delete")),
        ("delete", 2, "a.b", delete, "retention.bytes", None),
        ("append to a number", 2, "a.b", append, "retention.ms", Some("1")),
        ("set to nothing", 2, "a.b", set, "retention.ms", None),
        ("an unknown operation", 2, "a.b", 9, "retention.ms", Some("1")),
        ("an unknown config", 2, "a.b", set, "colour", Some("red")),
        ("delete an unknown config", 2, "a.b", delete, "colour", None),
        ("an unknown topic", 2, "nothing", set, "retention.ms", Some("1")),
        ("an unknown kind", 99, "a.b", set, "retention.ms", Some("1")),
    ] {
        probe.ask(
            what,
            of(|it: &mut IncrementalAlterConfigsRequest| {
                let resource = add(&mut it.resources);
                (resource.resource_type, resource.resource_name) = (kind, topic.into());
                let config = add(&mut resource.configs);
                (config.config_operation, config.name, config.value) =
                    (operation, name.into(), value.map(Into::into));
            }),
        );
    }
    for (what, topic, name) in [
        ("replace", "assigned", "retention.bytes"),
        ("an unknown config", "assigned", "colour"),
        ("an unknown topic", "nothing", "retention.ms"),
    ] {
        probe.ask(
            what,
            of(|it: &mut AlterConfigsRequest| {
                let resource = add(&mut it.resources);
                (resource.resource_type, resource.resource_name) = (2, topic.into());
                let config = add(&mut resource.configs);
                (config.name, config.value) = (name.into(), Some("9000000".into()));
            }),
        );
    }
    probe.catch_up();
    let keys = [
        "retention.ms",
        "retention.bytes",
        "cleanup.policy",
        "max.message.bytes",
        "message.timestamp.type",
        "delete.retention.ms",
    ];
    for (kind, name) in [(2, "a.b"), (2, "assigned"), (2, "nothing"), (2, "a b"), (4, "seven")] {
        probe.ask(
            &format!("{name} of kind {kind}"),
            of(|it: &mut DescribeConfigsRequest| {
                let resource = add(&mut it.resources);
                (resource.resource_type, resource.resource_name) = (kind, name.into());
                resource.configuration_keys = Some(keys.map(StrBytes::from).into());
            }),
        );
    }
}

fn partitions(probe: &mut Probe) {
    for (name, count) in [("a.b", 3), ("a.b", 3), ("a.b", 1), ("a.b", -1), ("nothing", 3)] {
        probe.ask(
            &format!("{count} for {name}"),
            of(|it: &mut CreatePartitionsRequest| {
                let asked = add(&mut it.topics);
                (asked.name, asked.count, asked.assignments, it.timeout_ms) =
                    (named(name), count, None, TIMEOUT);
            }),
        );
    }
    for (kind, name, index) in [(0, "a.b", 0), (1, "a.b", 0), (0, "a.b", 9), (0, "nothing", 0)] {
        probe.ask(
            &format!("kind {kind} in {name}-{index}"),
            of(|it: &mut ElectLeadersRequest| {
                let asked = add(it.topic_partitions.insert(Vec::new()));
                (asked.topic, asked.partitions, it.election_type) = (named(name), vec![index], kind);
            }),
        );
    }
    probe.ask("everywhere", ElectLeadersRequest::default().with_topic_partitions(None));
    let moves: [(_, Option<&[i32]>); 6] = [
        ("a.b", Some(&[0])),
        ("a.b", None),
        ("a.b", Some(&[])),
        ("a.b", Some(&[7])),
        ("a.b", Some(&[0, 0])),
        ("nothing", Some(&[0])),
    ];
    for (name, brokers) in moves {
        probe.ask(
            &format!("{name} to {brokers:?}"),
            of(|it: &mut AlterPartitionReassignmentsRequest| {
                add(&mut it.topics).name = named(name);
                add(&mut it.topics[0].partitions).replicas =
                    brokers.map(|ids| ids.iter().map(|&id| id.into()).collect());
            }),
        );
    }
    probe.ask("all", ListPartitionReassignmentsRequest::default().with_topics(None));
}

fn deletions(probe: &mut Probe) {
    let request = DeleteTopicsRequest::default().with_timeout_ms(TIMEOUT);
    for (what, names) in
        [("a topic", &["a.b"][..]), ("the same again", &["a.b"]), ("a name twice", &["assigned"; 2])]
    {
        probe.ask_as(
            what,
            5,
            request.clone().with_topic_names(names.iter().map(|name| named(name)).collect()),
        );
    }
    let id = probe.create("doomed", &[]);
    for (what, name, id) in [
        ("both name and id", Some("doomed"), id),
        ("neither", None, Uuid::nil()),
        ("an id", None, id),
        ("an unknown id", None, Uuid::from_u128(99)),
    ] {
        let mut request = request.clone();
        let asked = add(&mut request.topics);
        (asked.name, asked.topic_id) = (name.map(named), id);
        probe.ask(what, request);
    }
}
