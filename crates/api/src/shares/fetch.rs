//! ShareFetch and ShareAcknowledge. The second is the first without its records.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Frame, Now, Offset};
use shoal_kafka_codec::messages::{ApiKey, GroupId, ShareAcknowledgeRequest, ShareFetchRequest};
use shoal_kafka_codec::{ErrorCode, StrBytes, Writer};
use shoal_metadata::{Broker, Operation, QuotaKey};
use shoal_partitions::ReplicaHandle;
use shoal_shares::{Acknowledgement, Answer, Delivery, Fetch, Named, Request, SessionStep, Verdict};

use super::check_group;
use crate::Api;
use crate::cluster::write_broker;
use crate::connections::Responder;
use crate::handler::{Call, Handler};

const LONGEST_WAIT: Duration = Duration::from_secs(60);
const LARGEST_ANSWER: usize = 8 << 20;
/// In one answer, so that the verdicts on them all fit into the decoder's budget, however they are mixed.
const MOST_RECORDS: u64 = 50_000;
/// Java sends nothing for the time that it is told, not even acknowledgements. Its fetches get no records meanwhile anyway.
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// Librdkafka repeats a refused fetch at once.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(100);
const RECORD_LIMIT: i8 = 1;

/// What the two requests have in common.
struct Common<'a> {
    group: &'a Option<GroupId>,
    member: &'a Option<StrBytes>,
    epoch: i32,
    acknowledgements: BTreeMap<Named, Result<Vec<Acknowledgement>, ErrorCode>>,
}

/// The two have types of their own for the same fields.
macro_rules! common {
    ($request:expr, $version:expr) => {{
        let mut acknowledgements = BTreeMap::new();
        for topic in &$request.topics {
            for it in topic.partitions.iter().filter(|it| !it.acknowledgement_batches.is_empty()) {
                let batches = it.acknowledgement_batches.iter();
                let batches = batches.map(|it| (it.first_offset, it.last_offset, &*it.acknowledge_types));
                let read = read_acknowledgements(batches, $version >= 2 && $request.is_renew_ack);
                acknowledgements
                    .entry((topic.topic_id, it.partition_index))
                    .and_modify(|twice| *twice = Err(ErrorCode::InvalidRequest))
                    .or_insert(read.ok_or(ErrorCode::InvalidRequest));
            }
        }
        Common {
            group: &$request.group_id,
            member: &$request.member_id,
            epoch: $request.share_session_epoch,
            acknowledgements,
        }
    }};
}

/// Each batch has a first and a last offset, and one type for all or one for each.
fn read_acknowledgements<'a>(
    batches: impl Iterator<Item = (Offset, Offset, &'a [i8])>,
    may_renew: bool,
) -> Option<Vec<Acknowledgement>> {
    use Verdict::*;
    let (mut all, mut end) = (Vec::new(), 0);
    for (first, last, types) in batches {
        if first < end || last < first {
            return None;
        }
        end = last.checked_add(1)?;
        let each = match types.len() as i64 {
            1 => end - first,
            count => (count == end - first).then_some(1)?,
        };
        let mut start = first;
        for run in types.chunk_by(|a, b| a == b) {
            let verdict = [Gap, Accept, Release, Reject, Renew].get(usize::try_from(run[0]).ok()?).copied();
            let offsets = start..start + each * run.len() as i64;
            start = offsets.end;
            all.push(Acknowledgement { offsets, verdict: verdict.filter(|&it| may_renew || it != Renew)? });
        }
    }
    Some(all)
}

impl Handler for ShareFetchRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let added = self
            .topics
            .iter()
            .flat_map(|topic| topic.partitions.iter().map(|it| (topic.topic_id, it.partition_index)));
        let forgotten = self
            .forgotten_topics_data
            .iter()
            .flat_map(|topic| topic.partitions.iter().map(|&it| (topic.topic_id, it)));
        let mut fetch = Fetch {
            max_wait: Duration::from_millis(self.max_wait_ms.max(0) as u64).min(LONGEST_WAIT),
            max_records: (self.max_records.max(0) as u64).min(MOST_RECORDS),
            is_exact: self.share_acquire_mode == RECORD_LIMIT,
            max_bytes: (self.max_bytes.max(0) as usize).min(LARGEST_ANSWER),
        };
        let fetches = fetch.max_records > 0 && !self.is_renew_ack && self.share_session_epoch >= 0;
        if let Some(throttle) = api.connections.throttle(call.to.connection, QuotaKey::ConsumerByteRate) {
            fetch.max_bytes = fetch.max_bytes.min(throttle.bytes_a_second() as usize / 4);
            let debt = api.connections.throttles.debt(call.now.at, &throttle);
            if !debt.is_zero() {
                (fetch.max_records, fetch.max_wait) = (0, fetch.max_wait.min(debt));
            }
        }
        let common = common!(self, call.to.header.version);
        // A session that it opens can have no locks.
        let is_in_order = common.epoch != 0 || common.acknowledgements.is_empty();
        let order = is_in_order.then_some(()).ok_or(ErrorCode::InvalidRequest);
        api.dispatch(
            call,
            common,
            order.map(|()| (added.collect(), forgotten.collect(), fetches.then_some(fetch))),
        );
    }
}

impl Handler for ShareAcknowledgeRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let common = common!(self, call.to.header.version);
        let rest = (common.epoch != 0).then(Default::default).ok_or(ErrorCode::InvalidShareSessionEpoch);
        api.dispatch(call, common, rest);
    }
}

/// The partitions that a request adds to its session, those that it takes out, and the records that it wants.
type Fetching = (Vec<Named>, Vec<Named>, Option<Fetch>);

impl Api {
    fn dispatch(
        &mut self,
        Call { now, replicas, to }: Call<'_>,
        common: Common,
        rest: Result<Fetching, ErrorCode>,
    ) {
        let read = || {
            let group = common.group.as_ref().ok_or(ErrorCode::InvalidRequest)?.to_string();
            to.rights.on_group(replicas.image(), Operation::Read, &group)?;
            check_group(replicas.image(), &group).map_err(|it| it.code)?;
            let member = common
                .member
                .as_ref()
                .filter(|it| !it.is_empty())
                .ok_or(ErrorCode::InvalidRequest)?
                .to_string();
            let step = match common.epoch {
                0 => SessionStep::Open,
                -1 => SessionStep::Close,
                epoch => SessionStep::Continue(epoch),
            };
            let ((added, forgotten, fetch), acknowledgements) = (rest?, common.acknowledgements);
            let (connection, account) = (to.connection, to.rights.account());
            Ok(Request {
                connection,
                account,
                caller: to.rights.caller(),
                group,
                member,
                step,
                added,
                forgotten,
                acknowledgements,
                fetch,
            })
        };
        match read() {
            Ok(request) => {
                // The answer to a request that this connection has given up.
                self.answer_share_fetches(now, replicas);
                let rights = &to.rights;
                self.shares.dispatcher.handle(now, replicas, request, |image, it| {
                    rights.on_topic(image, Operation::Read, &it.name)
                });
                self.shares.responders.insert(to.connection, to);
                self.answer_share_fetches(now, replicas);
            }
            Err(error) => self.answer_share_fetch(now, replicas, to, Err(error)),
        }
    }

    pub(super) fn answer_share_fetches(&mut self, now: Now, replicas: &ReplicaHandle) {
        while let Some((connection, answer)) = self.shares.dispatcher.next_answer() {
            let to = self.shares.responders.remove(&connection).expect("each request has one answer");
            self.answer_share_fetch(now, replicas, to, answer);
        }
    }

    fn answer_share_fetch(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        to: Responder,
        answer: Result<Answer, ErrorCode>,
    ) {
        let mut bytes = 0;
        for part in answer.iter().flat_map(|it| it.parts.values()) {
            if let Some((id, size @ 1..)) = part.id.map(|id| (id, size_of_records(&part.delivery))) {
                self.connections.by_topic.of(id.topic, replicas.image()).bytes_out += size as u64;
                bytes += size;
            }
        }
        self.connections.fetched_bytes += bytes as u64;
        let throttle =
            self.connections.throttle(to.connection, QuotaKey::ConsumerByteRate).filter(|_| bytes > 0);
        let debt =
            throttle.map_or(Duration::ZERO, |it| self.connections.throttles.charge(now.at, &it, bytes));
        if to.header.key == ApiKey::ShareFetch && bytes == 0 && has_lasting_error(&answer) {
            self.connections.mute(to.connection, now.at + PAUSE_AFTER_REFUSAL);
        }
        let frame = write(replicas, &to, debt.min(LONGEST_PAUSE), answer);
        self.connections.reply(to, frame);
    }
}

/// One that neither a new session nor another leader would end.
fn has_lasting_error(answer: &Result<Answer, ErrorCode>) -> bool {
    use ErrorCode::*;
    let lasts = |error| {
        matches!(
            error,
            GroupAuthorizationFailed | TopicAuthorizationFailed | UnknownTopicId | UnknownTopicOrPartition
        )
    };
    match answer {
        Ok(answer) => answer.parts.values().filter_map(|it| it.error).any(lasts),
        Err(error) => lasts(*error),
    }
}

fn size_of_records(delivery: &Delivery) -> usize {
    delivery.batches.iter().map(|it| it.len()).sum()
}

fn write(
    replicas: &ReplicaHandle,
    to: &Responder,
    pause: Duration,
    answer: Result<Answer, ErrorCode>,
) -> Frame {
    let (mut writer, is_fetch) = (Writer::responding(to.header, 256), to.header.key == ApiKey::ShareFetch);
    writer.i32(pause.as_millis() as i32);
    writer.error(answer.as_ref().err().copied());
    writer.nullable_string(None);
    if is_fetch || writer.version() >= 2 {
        writer.i32(answer.as_ref().map_or(0, |it| it.lock.as_millis() as i32));
    }
    let parts = Vec::from_iter(answer.into_iter().flat_map(|it| it.parts));
    let topics = Vec::from_iter(parts.chunk_by(|a, b| a.0.0 == b.0.0));
    let mut leaders = BTreeMap::<_, &Broker>::new();
    writer.length(topics.len());
    for parts in topics {
        writer.uuid(parts[0].0.0);
        writer.length(parts.len());
        for ((_, index), part) in parts {
            writer.i32(*index);
            let errors = [part.error, part.acknowledge_error];
            for &error in &errors[usize::from(!is_fetch)..] {
                writer.error(error);
                writer.nullable_string(None);
            }
            let misdirected = part.id.filter(|_| errors.contains(&Some(ErrorCode::NotLeaderOrFollower)));
            let hint = misdirected.and_then(|id| replicas.leader_of(id)).and_then(|(leader, epoch)| {
                let broker =
                    replicas.image().broker(leader).filter(|it| it.endpoint(to.listener).is_some())?;
                leaders.insert(leader, broker);
                Some([leader.0, epoch.0])
            });
            hint.unwrap_or([-1, -1]).into_iter().for_each(|it| writer.i32(it));
            writer.no_tags();
            if is_fetch {
                write_delivery(&mut writer, &part.delivery);
            }
            writer.no_tags();
        }
        writer.no_tags();
    }
    writer.length(leaders.len());
    leaders.into_values().for_each(|leader| write_broker(&mut writer, leader, to.listener));
    writer.no_tags();
    writer.finish()
}

fn write_delivery(writer: &mut Writer, delivery: &Delivery) {
    writer.length(size_of_records(delivery));
    delivery.batches.iter().for_each(|batch| writer.share(batch.bytes()));
    writer.length(delivery.locked.len());
    for (offsets, number) in &delivery.locked {
        writer.i64(offsets.start);
        writer.i64(offsets.end - 1);
        writer.i16(*number as i16);
        writer.no_tags();
    }
}
