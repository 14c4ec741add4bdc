//! Transactions in both flows, with their offsets.

use shoal_base::{ProducerEpoch, Sequence};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_records::{BatchBuilder, Codec};

use super::probe::{Probe, named};
use super::samples::{add, of};
use crate::harness::eventually;

const TOPIC: &str = "ledger";
/// It is in the first partition of the groups' topic, however many that has.
const GROUP: &str = "accounts-3";

/// The versions of one flow.
#[derive(Clone, Copy)]
struct Producer {
    name: &'static str,
    me: ProducerEpoch,
    produce: i16,
    others: i16,
}

pub fn script(probe: &mut Probe) {
    probe.create(TOPIC, &[("retention.ms", "-1")]);
    for (key, kind) in [("explicit", 1), ("implicit", 1), (GROUP, 0)] {
        let find = FindCoordinatorRequest::default().with_key(key.into()).with_key_type(kind);
        eventually("a coordinator", || probe.ask_as("", 3, find.clone()).error_code == 0);
    }
    let is_unknown = |it: DescribeTransactionsResponse| {
        it.transaction_states[0].error_code == ErrorCode::TransactionalIdNotFound.code()
    };
    eventually("its transactions", || is_unknown(probe.ask("", describe("explicit"))));
    probe.ask("an unknown id", describe("nothing"));
    probe.ask("a timeout of 0", init("explicit").with_transaction_timeout_ms(0));
    probe.ask("a timeout of a day", init("explicit").with_transaction_timeout_ms(86_400_000));
    probe.ask("none yet", producers(TOPIC, 0));
    probe.ask("an unknown partition", producers(TOPIC, 9));
    probe.ask("an unknown topic", producers("nothing", 0));
    probe.ask("an illegal name", producers("no thing", 0));
    explicit(probe);
    implicit(probe);
    for (what, request) in [
        ("all", ListTransactionsRequest::default()),
        (
            "by state",
            ListTransactionsRequest::default().with_state_filters(vec!["Empty".into(), "Asleep".into()]),
        ),
        ("by producer", ListTransactionsRequest::default().with_producer_id_filters(vec![ProducerId(99)])),
        ("by age", ListTransactionsRequest::default().with_duration_filter(1 << 60)),
    ] {
        probe.ask(what, request);
    }
    probe.ask("", DeleteGroupsRequest::default().with_groups_names(vec![GroupId(GROUP.into())]));
}

fn explicit(probe: &mut Probe) {
    let it = Producer::start(probe, "explicit", 11, 3);
    it.end(probe, "a commit of nothing", true);
    it.end(probe, "an abort of nothing", false);
    it.write(probe, "before its partition is added", 0);
    Producer { produce: 9, ..it }.write(probe, "the same in version 9", 0);
    it.commit_offset(probe, "before its group is added", -1);
    Producer { others: 4, ..it }.commit_offset(probe, "the same in version 4", -1);
    it.add(probe, "an unknown partition", vec![0, 9]);
    it.of_epoch(5).add(probe, "another epoch", vec![0]);
    Producer { others: 1, ..it.of_epoch(5) }.add(probe, "the same in version 1", vec![0]);
    Producer { me: ProducerEpoch { id: 99, epoch: 0 }, ..it }.add(probe, "another producer", vec![0]);
    Producer { name: "nothing", ..it }.add(probe, "an unknown id", vec![0]);
    for (sequence, commits) in [(0, false), (1, true)] {
        it.add(probe, "a partition", vec![0]);
        it.add_group(probe, "a group");
        it.transact(probe, sequence, commits);
    }
    it.add(probe, "", vec![0]);
    it.write(probe, "", 2);
    it.is_fenced(probe);
}

fn implicit(probe: &mut Probe) {
    let it = Producer::start(probe, "implicit", 12, 5);
    it.end(probe, "a commit of nothing", true);
    it.end(probe, "an abort of nothing", false);
    it.await_state(probe, "CompleteAbort");
    it.of_epoch(1).transact(probe, 0, false);
    it.of_epoch(2).transact(probe, 0, true);
    it.of_epoch(2).write(probe, "after its end", 1);
    it.of_epoch(2).commit_offset(probe, "after its end", -1);
    it.of_epoch(1).end(probe, "two epochs behind", true);
    it.of_epoch(3).write(probe, "", 0);
    it.of_epoch(3).is_fenced(probe);
}

fn init(name: &'static str) -> InitProducerIdRequest {
    InitProducerIdRequest::default()
        .with_transactional_id(Some(TransactionalId(name.into())))
        .with_transaction_timeout_ms(600_000)
}

fn describe(name: &'static str) -> DescribeTransactionsRequest {
    DescribeTransactionsRequest::default().with_transactional_ids(vec![TransactionalId(name.into())])
}

fn producers(topic: &'static str, index: i32) -> DescribeProducersRequest {
    of(|it: &mut DescribeProducersRequest| {
        let asked = add(&mut it.topics);
        (asked.name, asked.partition_indexes) = (named(topic), vec![index]);
    })
}

impl Producer {
    fn start(probe: &mut Probe, name: &'static str, produce: i16, others: i16) -> Self {
        let response = probe.ask(&format!("{name}, a new id"), init(name));
        probe.ask(&format!("{name}, a new id"), describe(name));
        Self {
            name,
            me: ProducerEpoch { id: response.producer_id.0, epoch: response.producer_epoch },
            produce,
            others,
        }
    }

    fn of_epoch(self, epoch: i16) -> Self {
        Self { me: ProducerEpoch { epoch, ..self.me }, ..self }
    }

    fn id(self) -> TransactionalId {
        TransactionalId(self.name.into())
    }

    fn label(self, what: &str) -> String {
        if what.is_empty() { String::new() } else { format!("{}, {what}", self.name) }
    }

    fn transact(self, probe: &mut Probe, sequence: i32, commits: bool) {
        self.write(probe, "a record", sequence);
        self.commit_offset(probe, "an offset", -1);
        self.commit_offset(probe, "an unknown member", 7);
        probe.ask(&self.label("open"), describe(self.name));
        self.look(probe, "open");
        let (what, state) =
            if commits { ("a commit", "CompleteCommit") } else { ("an abort", "CompleteAbort") };
        self.end(probe, what, commits);
        self.await_state(probe, state);
        self.end(probe, &format!("{what} again"), commits);
        self.end(probe, &format!("the opposite of {what}"), !commits);
        probe.ask(&self.label(&format!("after {what}")), describe(self.name));
        self.look(probe, &format!("after {what}"));
    }

    /// By a successor, amid a transaction.
    fn is_fenced(self, probe: &mut Probe) {
        eventually("a successor", || probe.ask("", init(self.name)).error_code == 0);
        probe.ask(&self.label("with a successor"), describe(self.name));
        self.write(probe, "fenced", 3);
        self.add_group(probe, "fenced");
        self.commit_offset(probe, "fenced", -1);
        self.end(probe, "a fenced commit", true);
        self.end(probe, "a fenced abort", false);
        let again = init(self.name).with_producer_id(self.me.id.into()).with_producer_epoch(self.me.epoch);
        probe.ask(&self.label("fenced"), again.clone());
        probe.ask_as(&self.label("fenced in version 3"), 3, again);
        self.look(probe, "fenced");
    }

    fn await_state(self, probe: &mut Probe, state: &str) {
        eventually(state, || {
            &*probe.ask("", describe(self.name)).transaction_states[0].transaction_state == state
        });
    }

    /// What an operator sees, and readers of the topic and of the group's offsets.
    fn look(self, probe: &mut Probe, when: &str) {
        let committed_end = of(|it: &mut ListOffsetsRequest| {
            (it.replica_id, it.isolation_level, add(&mut it.topics).name) = (BrokerId(-1), 1, named(TOPIC));
            add(&mut it.topics[0].partitions).timestamp = -1;
        });
        probe.ask(&self.label(when), committed_end);
        probe.ask(&self.label(when), producers(TOPIC, 0));
        for is_stable in [false, true] {
            let offsets = of(|it: &mut OffsetFetchRequest| {
                let asked = add(it.topics.insert(Vec::new()));
                (asked.name, asked.partition_indexes, it.group_id, it.require_stable) =
                    (named(TOPIC), vec![0], GroupId(GROUP.into()), is_stable);
            });
            probe.ask_as(&self.label(when), 7, offsets);
        }
    }

    fn write(self, probe: &mut Probe, what: &str, first: i32) {
        let mut builder = BatchBuilder::default();
        builder.push(1000, None, Some(b"invoice"));
        let mut batch = builder.finish(
            Codec::None,
            Some(Sequence { producer: self.me.id, epoch: self.me.epoch, first, last: first }),
        );
        batch.set_transactional();
        let request =
            super::records::produce(TOPIC, 0, batch.to_vec()).with_transactional_id(Some(self.id()));
        let must_repeat = |it: ProduceResponse| {
            it.responses[0].partition_responses[0].error_code == ErrorCode::NotEnoughReplicas.code()
        };
        // The first answer is compared. A client would then send the request again.
        if must_repeat(probe.ask_as(&self.label(what), self.produce, request.clone())) {
            assert!(!must_repeat(probe.ask_as("", self.produce, request)));
        }
    }

    fn add(self, probe: &mut Probe, what: &str, partitions: Vec<i32>) {
        let request = of(|it: &mut AddPartitionsToTxnRequest| {
            (it.v3_and_below_producer_id, it.v3_and_below_producer_epoch) =
                (self.me.id.into(), self.me.epoch);
            let asked = add(&mut it.v3_and_below_topics);
            (asked.name, asked.partitions, it.v3_and_below_transactional_id) =
                (named(TOPIC), partitions, self.id());
        });
        probe.ask_as(&self.label(what), self.others, request);
    }

    fn add_group(self, probe: &mut Probe, what: &str) {
        let request = AddOffsetsToTxnRequest::default()
            .with_transactional_id(self.id())
            .with_group_id(GroupId(GROUP.into()));
        probe.ask(
            &self.label(what),
            request.with_producer_id(self.me.id.into()).with_producer_epoch(self.me.epoch),
        );
    }

    fn commit_offset(self, probe: &mut Probe, what: &str, generation: i32) {
        let request = of(|it: &mut TxnOffsetCommitRequest| {
            (it.transactional_id, it.producer_id, it.producer_epoch) =
                (self.id(), self.me.id.into(), self.me.epoch);
            (it.group_id, it.generation_id_or_member_epoch, add(&mut it.topics).name) =
                (GroupId(GROUP.into()), generation, named(TOPIC));
            it.member_id = if generation < 0 { "" } else { "stranger" }.into();
            add(&mut it.topics[0].partitions).committed_offset = 40 + i64::from(self.me.epoch);
        });
        let must_repeat = |it: TxnOffsetCommitResponse| {
            it.topics[0].partitions[0].error_code == ErrorCode::CoordinatorLoadInProgress.code()
        };
        if must_repeat(probe.ask_as(&self.label(what), self.others, request.clone())) {
            assert!(!must_repeat(probe.ask_as("", self.others, request)));
        }
    }

    fn end(self, probe: &mut Probe, what: &str, commits: bool) {
        let request = EndTxnRequest::default().with_transactional_id(self.id()).with_committed(commits);
        probe.ask_as(
            &self.label(what),
            self.others,
            request.with_producer_id(self.me.id.into()).with_producer_epoch(self.me.epoch),
        );
    }
}
