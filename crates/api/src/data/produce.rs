//! Produce. Nearly every request is one or two tiny batches, so it is read and answered by hand, and waits
//! without a timer: replication gives every append an outcome in bounded time.
//!
//! Every `acks` waits for the same thing, a write synced on every in-sync replica.

mod tunnelled;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::mem;
use std::time::Duration;

use shoal_base::{
    BatchHeader, Frame, Moment, NewBatch, Now, PartitionId, Sequence, Timekeeper, prefetch_value,
};
use shoal_kafka_codec::{Decoded, ErrorCode, Malformed, Writer};
use shoal_metadata::{Image, MIRROR_TAG, Mirror, Operation};
use shoal_partitions::{
    Copies, Evidence, ExplicitFlow, Gap, Message, Notice, OwedKey, Owner, Prefetch, Refusal, Rejection,
    ReplicaHandle, SequenceHint, Transaction, Waiter, Write, Written,
};
use shoal_records::{Allowance, Codec, MAX_INFLATED_BYTES, RecordError, Validated, validate};
use slab::Slab;
use smallvec::SmallVec;
use smol_str::SmolStr;

use super::copies::{Copied, admit_copy};
use super::dealings::{Dealing, Dealings};
use super::gaps::Gaps;
use super::leadership::Hints;
use super::recompression::Target;
use super::throttling::ProduceQuota;
use super::timestamps;
use super::unconfirmed::Unconfirmed;
use crate::Api;
use crate::connections::{ClientProfile, ConnectionId, Connections, Reason, Responder};
use crate::failure::Failure;
use crate::handler::{Call, Handler};
use crate::request::Unparsed;
use crate::topics::{self, TopicKey};

/// In one request. This bounds the memory taken by entries that hold no records.
const MAX_ENTRIES: usize = 1 << 16;
/// No request may decompress to more than this. A client may fill Kafka's 100 MiB for a request before it compresses.
const MOST_INFLATED: usize = 2 * MAX_INFLATED_BYTES;
const ALLOWANCE_SPENT: &str =
    "The request's earlier batches took all that it may cost to decompress. Send this one again.";
const ID_OF_ANOTHER: &str = "This producer id was not given to this user. Start a new producer.";
const GAP_OF_ABORT: &str =
    "An abort has left a gap in the sequence. Abort this transaction, and do it again.";
/// From this version on a write adds its partition to its transaction, and each transaction has an epoch of its own.
const IMPLICIT_FLOW: i16 = 12;
/// What an entry takes in memory, with the words of a refusal and its part of the response.
const ENTRY_BYTES: usize = 256;

pub(crate) struct Produce {
    transactional_id: Option<SmolStr>,
    acks: i16,
    timeout: Duration,
    /// See [`ClientProfile::has_bytes_for_a_gateway`].
    has_bytes_for_a_gateway: bool,
    /// See [`ClientProfile::has_unsafe_signature`].
    has_unsafe_signature: bool,
    /// See [`ClientProfile::has_fragile_signature`].
    has_fragile_signature: bool,
    /// Whether it may be part of a [split send](super::split_sends): first by its bytes, and then by its connection too.
    may_be_split: bool,
    /// Of the whole request, which is what a quota counts.
    bytes: usize,
    /// The quota that it was charged to.
    quota: Option<Box<ProduceQuota>>,
    throttled_until: Moment,
    entries: SmallVec<[Entry; 1]>,
}

/// One partition's batch.
struct Entry {
    topic: TopicKey,
    index: i32,
    id: Option<PartitionId>,
    sequence: Option<Sequence>,
    /// Its connection has shown that it overtakes [no batch](super::unconfirmed).
    is_earliest: bool,
    stage: Stage,
    /// Of the batch as it was sent, which is what a quota was charged.
    bytes: u32,
    /// In its topic's codec it would be too large.
    has_outgrown: bool,
    /// [`SequenceHint::SequenceReset`], if it may be a part of a split send.
    guessed: SequenceHint,
    /// [That of its batch](Validated::first_record), in the same case.
    first_record: u32,
}

enum Stage {
    Checked(Validated),
    Copied(Copied),
    Appended { broker_time: bool, records: u32, first_record: u32 },
    Written { base_offset: i64, broker_time: Option<i64>, log_start: Option<i64> },
    Failed(Failure),
}

impl Produce {
    pub fn parse(unparsed: Unparsed<'_>) -> Result<Decoded<Box<dyn Handler>>, Malformed> {
        let Unparsed { header, mut body, frame, longest_field, is_overdue, .. } = unparsed;
        if header.version < 3 {
            return Err(header.unsupported());
        }
        let (transactional_id, acks, timeout_ms) = (body.string()?, body.i16()?, body.i32()?);
        if transactional_id.is_some_and(|id| id.len() > longest_field) {
            return Err(Malformed::LongField { limit: longest_field });
        }
        let mut request = Box::new(Self {
            transactional_id: transactional_id.map(|id| String::from_utf8_lossy(id).into()),
            acks,
            timeout: Duration::from_millis(timeout_ms.max(0) as u64),
            has_bytes_for_a_gateway: false,
            has_unsafe_signature: false,
            has_fragile_signature: false,
            may_be_split: false,
            bytes: frame.len(),
            quota: None,
            throttled_until: Moment::START,
            entries: SmallVec::new(),
        });
        let mut allowance = Allowance { bytes: MOST_INFLATED, is_overdue };
        let mut copies_left = Mirror::MOST_BATCHES;
        for _ in 0..body.array()? {
            let topic = match header.version {
                13.. => TopicKey::Id(body.uuid()?),
                _ => match body.text()? {
                    name if name.len() > longest_field => {
                        return Err(Malformed::LongField { limit: longest_field });
                    }
                    name => TopicKey::Name(name.into()),
                },
            };
            for _ in 0..body.array()? {
                if request.entries.len() == MAX_ENTRIES {
                    return Err(Malformed::Undecodable("it names too many partitions".into()));
                }
                let (index, records) = (body.i32()?, body.bytes()?.unwrap_or_default());
                let stage = match body.tagged_field(MIRROR_TAG)? {
                    Some(tag) => Copied::read(tag, records, &mut copies_left).map(Stage::Copied),
                    None => check(records, acks, header.version, &mut allowance).map(Stage::Checked),
                };
                let stage = stage.unwrap_or_else(Stage::Failed);
                let batch = if let Stage::Checked(it) = &stage { Some(it.batch.header()) } else { None };
                let sequence = batch.and_then(BatchHeader::sequence);
                request.has_bytes_for_a_gateway |=
                    ClientProfile::has_bytes_for_a_gateway(header.version, records);
                request.has_unsafe_signature |= batch.is_some_and(|it| {
                    ClientProfile::has_unsafe_signature(header.version, request.timeout, it)
                });
                request.has_fragile_signature |= sequence.is_some()
                    && batch.is_some_and(|it| ClientProfile::has_fragile_signature(header.version, it));
                request.entries.push(Entry {
                    topic: topic.clone(),
                    index,
                    id: None,
                    sequence,
                    is_earliest: false,
                    stage,
                    bytes: records.len() as u32,
                    has_outgrown: false,
                    guessed: SequenceHint::None,
                    first_record: 0,
                });
            }
            body.skip_tags()?;
        }
        body.skip_tags()?;
        request.may_be_split = request.has_unsafe_signature && acks != 0 && transactional_id.is_none();
        Ok(Decoded { memory: request.entries.len() * ENTRY_BYTES, message: request })
    }

    /// KafkaJS takes one partition's refusal for that of all, so none is stored if one has moved.
    fn review_split(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        replicas: &ReplicaHandle,
        api: &mut Api,
    ) {
        let found =
            || self.entries.iter().filter_map(|it| Some((it.topic.find(replicas.image()).ok()?, it.index)));
        let written = Vec::from_iter(found().map(|(topic, _)| topic));
        let shown = api.split_sends.note_write(connection, &written, replicas.image(), &mut api.connections);
        self.may_be_split = shown.is_some() && replicas.image().version < crate::gateway::SINCE;
        let mut ids = found().filter_map(|(topic, index)| topics::partition_of(topic, index).ok());
        if self.may_be_split && ids.any(|id| replicas.leading(id).is_err()) {
            self.refuse_all(ErrorCode::NotLeaderOrFollower);
        }
        // Otherwise its retry would deal the records out anew, after some were stored.
        let is_dealt_alike = self.entries.len() == 1 || self.batches().all(|(.., it)| it.all_keyed);
        let bears_a_retry =
            is_dealt_alike && api.connections.profile(connection).bears_refusals_in_sequence();
        let while_awaited = bears_a_retry.then_some(SequenceHint::MayOvertake { is_wide: shown.is_some() });
        let rewinds = api.connections.profile(connection).may_rewind_sequences();
        let has_a_gateway = api.connections.profile(connection).was_shown_a_gateway();
        let notes = api.connections.notes(connection).filter(|_| rewinds);
        let mut overtakes = false;
        for entry in &mut self.entries {
            let id = entry.topic.find(replicas.image()).and_then(|it| topics::partition_of(it, entry.index));
            let hint = || notes.as_ref()?.rewinds.hint(now, id.ok()?, entry.sequence?, while_awaited);
            entry.guessed = hint().or(shown).unwrap_or(SequenceHint::None);
            entry.first_record = entry.checked().map_or(0, |it| it.first_record);
            if let (Some(notes), Ok(id), Some(batch)) = (&notes, id, entry.sequence) {
                overtakes |= notes.rewinds.overtakes(now, id, batch, entry.first_record);
                if has_a_gateway && notes.rewinds.has_lost_count(now, id, batch) {
                    entry.guessed = SequenceHint::LostCount;
                }
            }
        }
        if overtakes && bears_a_retry {
            self.refuse_all(ErrorCode::NotEnoughReplicas);
        }
        if api.connections.profile(connection).bears_refusals_in_sequence()
            && let Some((producer, dealing)) = self.dealing()
            && let Some(error) = api.produces.dealings.refusal(now, producer, connection, dealing)
        {
            self.refuse_all(error);
        }
    }

    /// With its producer's id, if it has one, and some record has no key.
    fn dealing(&self) -> Option<(i64, Dealing)> {
        let producer = self.entries.first()?.sequence?.producer;
        let mut dealing = Dealing { records: 0, places: 0 };
        for Entry { index, first_record, .. } in &self.entries {
            dealing.records += u64::from(*first_record);
            dealing.places += u64::from(shoal_base::crc32c(&shoal_base::encode(&(index, first_record))));
        }
        self.batches().any(|(.., it)| !it.all_keyed).then_some((producer, dealing))
    }

    /// Must come before anything that could refuse a batch.
    fn note_arrival(&mut self, now: Moment, to: &Responder, connections: &mut Connections) {
        let Some(unconfirmed) = unconfirmed_of(to, connections) else { return };
        for entry in &mut self.entries {
            match entry.key().zip(entry.sequence) {
                Some((key, batch)) => {
                    entry.is_earliest = unconfirmed.note(now, key, batch) && self.has_fragile_signature
                }
                None if entry.error().is_some_and(|it| it.is_retriable()) => unconfirmed.note_unknown(now),
                None => {}
            }
        }
    }

    fn nudge(&mut self, connection: ConnectionId, image: &Image, api: &mut Api) {
        let backs_off = api.connections.profile(connection).backs_off_after_resets();
        if !backs_off || self.acks == 0 || self.transactional_id.is_some() {
            return;
        }
        for entry in self.entries.iter_mut().filter(|it| it.checked().is_some()) {
            let batch = entry.topic.find(image).ok().zip(entry.sequence);
            if batch.is_some_and(|(topic, batch)| api.producer_nudges.take(topic.id, batch)) {
                entry.stage = Stage::Failed(ErrorCode::NotLeaderOrFollower.into());
            }
        }
    }

    fn refuse_all(&mut self, error: ErrorCode) {
        for entry in &mut self.entries {
            entry.stage = Stage::Failed(error.into());
        }
    }

    /// Those that may still be appended, with their places.
    pub(super) fn batches(&self) -> impl Iterator<Item = (usize, &TopicKey, &Validated)> {
        self.entries
            .iter()
            .enumerate()
            .filter_map(|(place, entry)| Some((place, &entry.topic, entry.checked()?)))
    }

    /// The partitions that it would append to, each with so many bytes.
    pub(crate) fn appends(&self, image: &Image) -> impl Iterator<Item = (PartitionId, u32)> {
        let sound = self.entries.iter().filter(|entry| entry.error().is_none());
        sound.filter_map(|it| {
            Some((topics::partition_of(it.topic.find(image).ok()?, it.index).ok()?, it.bytes))
        })
    }

    /// Returns the bytes by which the batch has grown.
    pub(super) fn recompress(&mut self, place: usize, target: Target) -> usize {
        self.entries[place].recompress(target)
    }
}

/// Kept only for clients that a refusal may harm. It cannot cover a batch that was sent to another leader, and a refusal does.
fn unconfirmed_of<'a>(to: &Responder, connections: &'a mut Connections) -> Option<&'a mut Unconfirmed> {
    let is_kept = connections.profile(to.connection).may_garble_retries(to.header.version);
    is_kept.then(|| Some(&mut connections.notes(to.connection)?.unconfirmed))?
}

fn check(
    records: &[u8],
    acks: i16,
    version: i16,
    allowance: &mut Allowance<'_>,
) -> Result<Validated, Failure> {
    if !(-1..=1).contains(&acks) {
        return Err(ErrorCode::InvalidRequiredAcks.into());
    }
    let left = allowance.bytes;
    let validated = validate(records, allowance).map_err(|error| match error {
        // It may well pass in a request of its own, so it is not refused for good.
        RecordError::TooLarge if left < MAX_INFLATED_BYTES => Failure::overloaded(ALLOWANCE_SPENT),
        RecordError::TooSlow if left < MOST_INFLATED => Failure::overloaded(ALLOWANCE_SPENT),
        error => error.into(),
    })?;
    if version < 7 && Codec::of(validated.batch.header()) == Ok(Codec::Zstd) {
        return Err(ErrorCode::UnsupportedCompressionType.into());
    }
    Ok(validated)
}

impl Handler for Produce {
    fn handle(mut self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        api.pace.note_request(to.connection);
        self.note_arrival(now.at, &to, &mut api.connections);
        self.quota = ProduceQuota::find(&api.connections, to.connection, self.write_timeout()).map(Box::new);
        if self.may_be_split {
            self.review_split(now.at, to.connection, replicas, api);
        }
        if self.is_for_a_gateway(api, &to, replicas) {
            return self.pass_on(api, Call { now, replicas, to });
        }
        if api.producer_nudges.is_in_a_round(now.at) {
            self.nudge(to.connection, replicas.image(), api);
        }
        let (vacancy, timeout) = (api.produces.waiting.vacant_entry(), self.timeout);
        let (mut sent, wants_receipt) = (0, self.quota.is_some() && replicas.replies_at_once());
        for (position, entry) in self.entries.iter_mut().enumerate() {
            let waiter =
                Waiter { owner: Owner::Produce, index: (vacancy.key() * MAX_ENTRIES + position) as u64 };
            let (image, connections) = (replicas.image(), &mut api.connections);
            let message = if matches!(entry.stage, Stage::Copied(_)) {
                entry.copies(image, &to, waiter, timeout, wants_receipt).map(Message::Copies)
            } else {
                entry.prepare(now, image, replicas.timekeeper(), &to, connections).and_then(|(id, batch)| {
                    let transaction = match batch.header().is_transactional() {
                        true => Some(entry.transaction(
                            image,
                            &to,
                            connections,
                            self.transactional_id.as_ref(),
                            self.has_fragile_signature,
                        )?),
                        false => None,
                    };
                    let mut evidence = entry.evidence(image, id, to.connection, connections);
                    evidence.is_earliest |= entry
                        .sequence
                        .is_some_and(|it| api.produces.gaps.has_long_been_earliest(now.at, id, it));
                    evidence.is_earliest |= entry.is_earliest;
                    Ok(Message::Write(Write {
                        waiter,
                        timeout,
                        id,
                        batch,
                        evidence,
                        transaction,
                        wants_receipt,
                    }))
                })
            };
            match message {
                Ok(message) => {
                    replicas.send(now, message);
                    sent += 1;
                }
                Err(failure) => {
                    entry.note_turned_away(
                        replicas.image(),
                        api.connections.gaps(to.connection),
                        &mut api.produces.gaps,
                    );
                    entry.stage = Stage::Failed(failure);
                }
            }
        }
        if sent == 0 {
            self.charge(now.at, false, &mut api.connections);
            return self.answer(to, now, replicas, api);
        }
        let receipts_due = if wants_receipt { sent } else { 0 };
        // The next write must not be let in before this one has been charged.
        if !wants_receipt {
            self.charge(now.at, true, &mut api.connections);
        }
        vacancy.insert(Waiting {
            to,
            request: self,
            unwritten: sent,
            taken: sent,
            receipts_due,
            since: now.at,
        });
    }

    fn turn_away(mut self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        self.note_arrival(now.at, &to, &mut api.connections);
        self.refuse_all(ErrorCode::NotLeaderOrFollower);
        self.entries.iter().for_each(|it| {
            it.note_turned_away(replicas.image(), api.connections.gaps(to.connection), &mut api.produces.gaps)
        });
        self.answer(to, now, replicas, api);
    }

    fn expect<'a>(&'a self, image: &Image, prefetch: &mut Prefetch<'a>) {
        for entry in &self.entries {
            let Stage::Checked(Validated { batch, .. }) = &entry.stage else { continue };
            prefetch.add(batch, || topics::partition_of(entry.topic.find(image).ok()?, entry.index).ok());
        }
    }

    fn write_timeout(&self) -> Option<Duration> {
        (self.acks != 0).then_some(self.timeout)
    }

    fn has_unsafe_signature(&self) -> bool {
        self.has_unsafe_signature
    }

    fn as_produce(&mut self) -> Option<&mut Produce> {
        Some(self)
    }
}

impl Entry {
    fn checked(&self) -> Option<&Validated> {
        if let Stage::Checked(checked) = &self.stage
            && !self.has_outgrown
        {
            Some(checked)
        } else {
            None
        }
    }

    fn recompress(&mut self, target: Target) -> usize {
        let Stage::Checked(Validated { batch, .. }) = &mut self.stage else {
            unreachable!("it has a target")
        };
        let recompressed = target.reach(batch);
        self.has_outgrown = recompressed.is_none();
        let Some(recompressed) = recompressed else { return 0 };
        *batch = recompressed;
        batch.len()
    }

    /// Gives up its batch, if the topic takes it from this client.
    fn prepare(
        &mut self,
        now: Now,
        image: &Image,
        timekeeper: &Timekeeper,
        to: &Responder,
        connections: &mut Connections,
    ) -> Result<(PartitionId, NewBatch), Failure> {
        to.rights.on_topic_key(image, Operation::Write, &self.topic)?;
        let topic = self.topic.find(image)?;
        let id = topics::partition_of(topic, self.index)?;
        if let Some(target) = self.checked().and_then(|it| Target::of(&it.batch, &topic.config)) {
            self.recompress(target);
        }
        let broker_time = topic.config.log_append_time;
        let taken = Stage::Appended { broker_time, records: 0, first_record: 0 };
        let Validated { mut batch, all_keyed, timestamps, first_record, largest_inflated, .. } =
            match mem::replace(&mut self.stage, taken) {
                Stage::Checked(validated) => validated,
                Stage::Failed(failure) => return Err(failure),
                _ => unreachable!("an entry is appended once"),
            };
        topics::refuse_internal(topic)?;
        topics::refuse_mirrored(topic)?;
        let is_too_large = self.has_outgrown || batch.len() > topic.config.max_batch_bytes;
        self.id = (!is_too_large).then_some(id);
        let fitness = if is_too_large {
            Err(ErrorCode::MessageTooLarge.into())
        } else if largest_inflated > topic.config.max_inflated_record_bytes {
            let why = format!(
                "A record decompresses to {largest_inflated} bytes; see max.decompressed.message.bytes."
            );
            Err(Failure::new(ErrorCode::InvalidRecord, why))
        } else if topic.config.retention.compact && !all_keyed {
            Err(Failure::new(ErrorCode::InvalidRecord, "A compacted topic's records need keys."))
        } else {
            timestamps::settle(&mut batch, timestamps, &topic.config, timekeeper, now)
        };
        if let (Err(Failure { code, .. }), Some(sequence)) = (&fitness, self.sequence)
            && !code.is_retriable()
        {
            connections.gaps(to.connection).into_iter().for_each(|gaps| gaps.note_unfit(id, sequence));
        }
        fitness?;
        let records = batch.header().record_count() as u32;
        self.stage = Stage::Appended { broker_time, records, first_record };
        if let Some(sequence) = self.sequence
            && !to.rights.is_unbound()
            && !connections.producer_owner(to.connection).may_use(sequence.producer)
        {
            return Err(Failure::new(ErrorCode::ClusterAuthorizationFailed, ID_OF_ANOTHER));
        }
        Ok((id, batch))
    }

    fn copies(
        &mut self,
        image: &Image,
        to: &Responder,
        waiter: Waiter,
        timeout: Duration,
        wants_receipt: bool,
    ) -> Result<Copies, Failure> {
        let Stage::Copied(copied) = &mut self.stage else { unreachable!("it is a mirror's") };
        let id = admit_copy(image, &to.rights, &self.topic, self.index, copied)?;
        let (records, log_end, batches) = (copied.records(), copied.log_end, mem::take(&mut copied.batches));
        self.stage = Stage::Appended { broker_time: false, records, first_record: 0 };
        Ok(Copies { waiter, timeout, id, log_end, batches, wants_receipt })
    }

    /// For a transactional batch.
    fn transaction(
        &self,
        image: &Image,
        to: &Responder,
        connections: &mut Connections,
        name: Option<&SmolStr>,
        has_fragile_signature: bool,
    ) -> Result<Transaction, Failure> {
        let name = name.ok_or(ErrorCode::TransactionalIdAuthorizationFailed)?;
        to.rights.on_transactional_id(image, Operation::Write, name)?;
        let client = connections.profile(to.connection);
        let explicit = (to.header.version < IMPLICIT_FLOW).then(|| ExplicitFlow {
            connection: to.connection,
            opened: connections.notes(to.connection).map_or(0, |it| it.opened),
            may_reuse_sequences: client.may_reuse_sequences(),
            after_abort: client.after_abort(to.header.version, has_fragile_signature),
            is_watched_anew: image.version >= crate::gateway::SINCE
                && !to.connection.is_tunnel()
                && !client.was_shown_a_gateway(),
            retries_in_rounds: client.retries_in_rounds(),
            owed: self.owed_key(to, connections),
        });
        Ok(Transaction { transactional_id: name.clone(), explicit })
    }

    /// Present if its partition must keep the order of its client's retries.
    fn owed_key(&self, to: &Responder, connections: &Connections) -> Option<OwedKey> {
        let is_kept = to.header.version < IMPLICIT_FLOW
            && connections.is_open(to.connection)
            && connections.profile(to.connection).may_infer_earlier_successes();
        is_kept.then(|| self.key())?
    }

    /// Its partition and producer. The topic may be unknown here as yet.
    fn key(&self) -> Option<OwedKey> {
        let named = (&self.topic, self.index, self.sequence?.producer);
        Some(OwedKey(BuildHasherDefault::<DefaultHasher>::new().hash_one(named)))
    }

    /// A later batch must not pass for its producer's earliest because this one never reached its partition.
    fn note_turned_away(&self, image: &Image, of_connection: Option<&mut Gaps>, of_broker: &mut Gaps) {
        let id = self.topic.find(image).ok().and_then(|topic| topics::partition_of(topic, self.index).ok());
        if let Some((id, batch)) = id.zip(self.sequence) {
            of_connection.into_iter().chain([of_broker]).for_each(|gaps| _ = gaps.is_earliest(id, batch));
        }
    }

    fn evidence(
        &self,
        image: &Image,
        id: PartitionId,
        from: ConnectionId,
        connections: &mut Connections,
    ) -> Evidence {
        let Stage::Appended { first_record, .. } = self.stage else { unreachable!("it has been prepared") };
        let mut evidence =
            Evidence { may_be_first: false, is_earliest: false, is_replacement: false, guess: self.guessed };
        if let Some(batch) = self.sequence {
            if let Some(gaps) = connections.gaps(from) {
                evidence.is_earliest = gaps.is_earliest(id, batch);
                evidence.may_be_first = evidence.is_earliest && gaps.may_never_fill(image, id, batch);
            }
            evidence.is_replacement =
                connections.given_up(from).is_some_and(|it| it.is_replaced_by(id, batch, first_record));
        }
        evidence
    }
}

/// The requests whose batches are being replicated.
#[derive(Default)]
pub(crate) struct Produces {
    /// A waiter's index is a key of this and a position in that request's entries.
    waiting: Slab<Waiting>,
    /// Those of forgotten producers, over all connections.
    gaps: Gaps,
    dealings: Dealings,
    pub refused_after_eviction: u64,
}

struct Waiting {
    to: Responder,
    request: Box<Produce>,
    /// The entries that were sent to their partitions, and have no outcome yet.
    unwritten: usize,
    /// Those that were sent, and not rejected on arrival.
    taken: usize,
    /// With a quota, those that have yet to be taken or rejected. The request is charged once there is none.
    receipts_due: usize,
    since: Moment,
}

fn place_of(waiter: Waiter) -> (usize, usize) {
    (waiter.index as usize / MAX_ENTRIES, waiter.index as usize % MAX_ENTRIES)
}

impl Api {
    /// A hint. A write was last touched two syncs ago, and together their cache misses overlap.
    pub(crate) fn expect_notices(&self, notices: impl Iterator<Item = Notice>) {
        let waiting = notices.filter_map(|notice| match notice {
            Notice::Written(waiter, _) if waiter.owner == Owner::Produce => {
                self.produces.waiting.get(place_of(waiter).0)
            }
            _ => None,
        });
        for Waiting { to, request, .. } in waiting {
            prefetch_value(&**request);
            self.connections.prefetch(to.connection);
        }
    }

    pub(crate) fn handle_written(
        &mut self,
        now: Now,
        waiter: Waiter,
        outcome: Result<Written, Refusal>,
        replicas: &mut ReplicaHandle,
    ) {
        let (key, position) = place_of(waiter);
        self.produces.refused_after_eviction +=
            u64::from(matches!(outcome, Err(Refusal::Unknowable { is_for_eviction: true })));
        let waiting = &mut self.produces.waiting[key];
        let Produce { entries, quota, .. } = &mut *waiting.request;
        let entry = &mut entries[position];
        if outcome.is_ok()
            && let Some(unconfirmed) = unconfirmed_of(&waiting.to, &mut self.connections)
            && let Some((key, batch)) = entry.key().zip(entry.sequence)
        {
            unconfirmed.confirm(key, batch);
        }
        let Entry { id, sequence, stage, bytes, guessed, .. } = entry;
        let Stage::Appended { broker_time, records, first_record } = *stage else {
            unreachable!("an append has one outcome")
        };
        // A batch is paid for once, however often a gap or a time-out has it sent.
        if let (Some(quota), Err(Refusal::OutOfOrderSequence) | Ok(Written { is_new: false, .. })) =
            (quota, &outcome)
        {
            quota.refund(&mut self.connections, *bytes as usize);
        }
        // As a replacement, a wound-back batch of another length would be out of order, and its retry would lose records.
        if let (Some((id, batch)), Err(Refusal::Unknowable { .. })) = (id.zip(*sequence), &outcome)
            && *guessed != (SequenceHint::SequenceReset { is_first: true })
        {
            let given_up = self.connections.given_up(waiting.to.connection);
            given_up.into_iter().for_each(|it| it.note(id, batch, first_record));
        }
        *stage = match outcome {
            Ok(Written { base_offset, max_timestamp, is_new, log_start }) => {
                if let Some((id, batch)) = id.zip(*sequence) {
                    self.connections
                        .gaps(waiting.to.connection)
                        .into_iter()
                        .chain([&mut self.produces.gaps])
                        .for_each(|it| it.close(id, batch));
                }
                if is_new {
                    let traffic = self.meter.at(now.unix_ms);
                    traffic.records_in += u64::from(records);
                    traffic.bytes_in += u64::from(*bytes);
                    if let Some(id) = *id {
                        let of_topic = self.connections.by_topic.of(id.topic, replicas.image());
                        of_topic.records_in += u64::from(records);
                        of_topic.bytes_in += u64::from(*bytes);
                    }
                }
                Stage::Written { base_offset, broker_time: broker_time.then_some(max_timestamp), log_start }
            }
            Err(Refusal::OutOfOrderSequence) if let Some((id, batch)) = id.zip(*sequence) => {
                let owed =
                    entry.owed_key(&waiting.to, &self.connections).map(|key| (waiting.to.connection, key));
                return replicas.send(now, Message::ExplainGap { waiter, id, batch, owed });
            }
            Err(refusal) => Stage::Failed(refusal.into()),
        };
        self.count_outcome(now, key, outcome.is_ok(), replicas);
    }

    /// Chooses the error for a batch that is out of order.
    pub(crate) fn handle_gap(&mut self, now: Now, waiter: Waiter, gap: Gap, replicas: &mut ReplicaHandle) {
        let (key, position) = place_of(waiter);
        let Waiting { to, request, .. } = &mut self.produces.waiting[key];
        let (entry, connections) = (&mut request.entries[position], &mut self.connections);
        let (id, batch) = entry.id.zip(entry.sequence).expect("it has asked with those");
        let client = connections.profile(to.connection);
        // Nothing will fill such a gap.
        let is_gap_final = gap.follows_abort
            && !(gap.owes_earlier || gap.is_producer_forgotten)
            && entry.owed_key(to, connections).is_some()
            && client.abort_leaves_gaps();
        // If those gaps linger, more records are numbered meanwhile, and each fails in its turn.
        let has_stale_numbers = request.transactional_id.is_none()
            && !gap.is_producer_forgotten
            && batch.epoch > 0
            && client.may_send_stale_sequences(to.header.version);
        if gap.is_producer_forgotten {
            self.produces.gaps.refuse(now.at, replicas.image(), id, batch, gap, client);
        }
        // Its gateway will soon let it go on from there.
        let may_have_lost_count = request.transactional_id.is_none()
            && entry.guessed != SequenceHint::LostCount
            && client.never_takes_a_new_epoch(to.header.version, to.connection.is_tunnel());
        entry.stage = Stage::Failed(match connections.gaps(to.connection) {
            // On OUT_OF_ORDER_SEQUENCE_NUMBER it queues the batch again, and its abort then awaits that batch's time-out.
            _ if is_gap_final => Failure::new(ErrorCode::UnknownProducerId, GAP_OF_ABORT),
            Some(gaps) if !has_stale_numbers => {
                let rejection = gaps.refuse(now.at, replicas.image(), id, batch, gap, client);
                if may_have_lost_count { Rejection::YOUNG_GAP } else { rejection }.into()
            }
            _ => Refusal::OutOfOrderSequence.into(),
        });
        self.count_outcome(now, key, false, replicas);
    }

    pub(crate) fn handle_replaced(&mut self, waiter: Waiter) {
        let (key, position) = place_of(waiter);
        let Waiting { to, request, .. } = &self.produces.waiting[key];
        let Entry { id, sequence, .. } = request.entries[position];
        if let Some(((id, batch), given_up)) = id.zip(sequence).zip(self.connections.given_up(to.connection))
        {
            given_up.forget(id, batch);
        }
    }

    /// The partition has taken a batch, or rejected it on arrival.
    pub(crate) fn handle_receipt(&mut self, now: Now, waiter: Waiter, is_taken: bool) {
        let waiting = &mut self.produces.waiting[place_of(waiter).0];
        waiting.taken -= usize::from(!is_taken);
        // It has been charged in advance, and a request that stores nothing is free.
        if let Some(quota) =
            waiting.request.quota.as_ref().filter(|_| waiting.receipts_due + waiting.taken == 0)
        {
            quota.refund(&mut self.connections, waiting.request.bytes);
        }
        if waiting.receipts_due == 1 {
            waiting.request.charge(now.at, waiting.taken > 0, &mut self.connections);
        }
        waiting.receipts_due = waiting.receipts_due.saturating_sub(1);
    }

    pub(crate) fn handle_rejected(
        &mut self,
        now: Now,
        waiter: Waiter,
        mut rejection: Rejection,
        replicas: &mut ReplicaHandle,
    ) {
        let (key, position) = place_of(waiter);
        let Waiting { to, request, .. } = &mut self.produces.waiting[key];
        if rejection.code == ErrorCode::TransactionAbortable && to.header.version < 11 {
            rejection.code = ErrorCode::InvalidTxnState;
        }
        request.entries[position].stage = Stage::Failed(rejection.into());
        self.count_outcome(now, key, false, replicas);
    }

    fn count_outcome(&mut self, now: Now, key: usize, is_written: bool, replicas: &mut ReplicaHandle) {
        let waiting = &mut self.produces.waiting[key];
        waiting.unwritten -= 1;
        if waiting.unwritten == 0 {
            let Waiting { to, request, taken, since, .. } = self.produces.waiting.remove(key);
            if taken > 0 {
                self.meter.note_wait(now.unix_ms, now.at - since);
            }
            // A refusal or a recognised retry takes no time, and says nothing about how quick a write can be.
            if is_written && since < now.at {
                self.pace.note_wait(now.at - since);
            }
            request.answer(to, now, replicas, self);
        }
    }
}

impl Produce {
    fn charge(&mut self, now: Moment, is_any_taken: bool, connections: &mut Connections) {
        if let Some(quota) = &self.quota {
            self.throttled_until = quota.charge(now, connections, is_any_taken.then_some(self.bytes));
        }
    }

    fn answer(&self, to: Responder, now: Now, replicas: &mut ReplicaHandle, api: &mut Api) {
        let errors = || self.entries.iter().filter_map(Entry::error);
        let refused = errors().count();
        api.meter.at(now.unix_ms).refused += refused as u64;
        if self.transactional_id.is_some() && errors().any(|it| !it.is_retriable()) {
            for (id, batch) in self.entries.iter().filter_map(|it| it.id.zip(it.sequence)) {
                replicas.send(now, Message::Failed { connection: to.connection, id, batch });
            }
        }
        let connections = &mut api.connections;
        if self.has_unsafe_signature
            && let Some(notes) = connections.notes(to.connection)
        {
            let batches = self.entries.iter().filter_map(|it| {
                Some(super::Told {
                    id: it.id?,
                    batch: it.sequence?,
                    first_record: it.first_record,
                    error: it.error(),
                })
            });
            notes.rewinds.note(now.at, errors(), batches);
        }
        if refused > 0 && self.transactional_id.is_some() {
            self.note_owed(now, &to, connections, replicas);
        }
        if errors().any(|it| it == ErrorCode::NetworkException) {
            // A client that is still there connects again, and repeats the write.
            connections.close(to.connection, Reason::ProducerMoved);
        } else if self.may_be_split && errors().any(|it| it == ErrorCode::NotLeaderOrFollower) {
            connections.close(to.connection, Reason::SplitSend);
        } else if self.acks != 0 {
            let frame = self.encode(now, &to, replicas);
            connections.reply(to, frame);
        } else {
            connections.end_unawaited_write(to, refused > 0);
        }
    }

    fn note_owed(&self, now: Now, to: &Responder, connections: &Connections, replicas: &mut ReplicaHandle) {
        for entry in self.entries.iter().filter(|it| it.error().is_some_and(|it| it.is_retriable())) {
            if let Some((key, batch)) = entry.owed_key(to, connections).zip(entry.sequence) {
                replicas.send(now, Message::Owes { connection: to.connection, id: entry.id, key, batch });
            }
        }
    }

    fn encode(
        &self,
        now: Now,
        &Responder { header, listener, .. }: &Responder,
        replicas: &ReplicaHandle,
    ) -> Frame {
        let mut writer = Writer::responding(header, 16 + 72 * self.entries.len());
        let mut hints = Hints::new((header.version >= 10).then_some(replicas), listener);
        let by_topic = || self.entries.chunk_by(|a, b| a.topic == b.topic);
        writer.length(by_topic().count());
        for entries in by_topic() {
            entries[0].topic.write(&mut writer);
            writer.length(entries.len());
            entries.iter().for_each(|entry| entry.write(now, &mut writer, replicas, &mut hints));
            writer.no_tags();
        }
        writer.i32((self.throttled_until - now.at).as_millis() as i32);
        hints.end_response(&mut writer);
        writer.finish()
    }
}

impl Entry {
    fn error(&self) -> Option<ErrorCode> {
        if let Stage::Failed(failure) = &self.stage { Some(failure.code) } else { None }
    }

    fn write(&self, now: Now, writer: &mut Writer, replicas: &ReplicaHandle, hints: &mut Hints<'_>) {
        let (failure, base_offset, broker_time) = match &self.stage {
            Stage::Written { base_offset, broker_time, .. } => (None, *base_offset, *broker_time),
            Stage::Failed(failure) => (Some(failure), -1, None),
            _ => unreachable!("a request is answered once every entry has its outcome"),
        };
        let error = failure.map(|failure| failure.code);
        writer.i32(self.index);
        writer.error(error);
        writer.i64(base_offset);
        writer.i64(broker_time.unwrap_or(-1));
        if writer.version() >= 5 {
            let log_start = match self.stage {
                Stage::Written { log_start, .. } => log_start,
                _ => self.id.and_then(|id| replicas.settled_start(now, id)),
            };
            writer.i64(log_start.unwrap_or(-1));
        }
        if writer.version() >= 8 {
            writer.length(0); // errors of single records
            writer.nullable_string(failure.and_then(|failure| failure.message.as_deref()));
        }
        hints.end_partition(writer, 0, self.id, error);
    }
}
