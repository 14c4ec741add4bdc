//! Which client a connection's requests look like, and how that client behaves.
//!
//! Only this file tells clients apart. A handler asks for the behaviour that it depends on, so a new client, or a new release of
//! one, is described here alone. A client id counts for little, since programs choose their own.

use std::time::Duration;

use shoal_base::{BatchHeader, LeaderEpoch, ProducerEpoch};
use shoal_kafka_codec::Header;
use shoal_kafka_codec::messages::{ApiKey, ApiVersionsRequest, FetchRequest};
use shoal_partitions::AfterAbort;

use crate::Request;
use crate::data::CLOSING_EPOCH;

/// Its software's name, and its client id unless that is set.
const SARAMA: &str = "sarama";
/// The version of Produce, as of Sarama 1.45.
const NEWEST_PRODUCE_OF_AN_OLDER_SARAMA: i16 = 7;
const NEWEST_FETCH_OF_OLD_KAFKA_PYTHON: i16 = 4;
const NEWEST_FETCH_OF_KAFKA_GO: i16 = 10;
const FIRST_OFFSET_FETCH_WITH_UNSTABLE: i16 = 7;

/// Its client id unless that is set.
const KAFKAJS: &[u8] = b"kafkajs";
/// No release of Kafka had this as its newest, so no other library is known to use it.
const OFFSET_COMMIT_OF_KAFKAJS: i16 = 5;
const API_VERSIONS_OF_KAFKAJS: i16 = 2;
pub(crate) const PRODUCE_OF_KAFKAJS: i16 = 7;
const FETCH_OF_KAFKAJS: i16 = 11;
const METADATA_OF_KAFKAJS: i16 = 6;
/// It has this version of all of a transactional producer's requests.
const TRANSACTIONS_OF_KAFKAJS: i16 = 1;
const TIMEOUT_OF_KAFKAJS: Duration = Duration::from_secs(30);
const LIST_OFFSETS_OF_KAFKAJS: i16 = 3;
const DELETE_RECORDS_OF_KAFKAJS: i16 = 1;
/// The clients of Kafka 2.0 ask for metadata as KafkaJS does, and use these.
const PRODUCE_OF_KAFKA_2_0: i16 = 6;
const FETCH_OF_KAFKA_2_0: i16 = 8;
/// In a batch.
const LEADER_EPOCH_BYTES: std::ops::Range<usize> = 12..16;
const PRODUCER_EPOCH_BYTES: std::ops::Range<usize> = 51..53;

#[derive(Clone, Copy, Default)]
pub(crate) struct ClientProfile {
    has_asked_for_versions: bool,
    /// It has asked in a version that names the software.
    has_named_software: bool,
    /// It began by asking for the versions, and named no software.
    is_nameless: bool,
    /// It has asked for the versions in another version than KafkaJS does.
    has_greeted_otherwise: bool,
    /// Its first request asked for them in KafkaJS's version, and was its client's first.
    has_begun_as_kafkajs: bool,
    was_shown_a_gateway: bool,
    /// It has sent what only KafkaJS is known to.
    has_mark_of_kafkajs: bool,
    /// It has begun as only KafkaJS does, or another connection of its name has, at any broker.
    has_name_of_kafkajs: bool,
    /// KIP-1102, which librdkafka has since 2.10.
    can_rebootstrap: bool,
    is_java: bool,
    is_librdkafka: bool,
    is_sarama: bool,
    is_franz_go: bool,
    is_kafka_python: bool,
    /// Its software has a name that is none of those, as a wrapper may give it.
    has_own_name: bool,
    /// Its client id is the one that librdkafka gives all who set none.
    has_id_of_librdkafka: bool,
    first_correlation: i32,
}

/// Whether an admin client sends a request again by itself, if the answer is lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Repeating {
    Never,
    Perhaps,
    /// It does, and its correlation ids count on from one connection to the next. These are the first and the last of this one.
    Numbered {
        first: i32,
        last: i32,
    },
}

/// How the client of one fetch behaves.
#[derive(Clone, Copy)]
pub(crate) struct FetchHabits {
    /// It looks for its coordinator only when it joins its group, and a refused fetch makes it join.
    pub rejoins_when_refused: bool,
    /// It fetches from each broker by itself, and does not notice if two give it the same records.
    pub has_a_fetcher_for_each_broker: bool,
    /// For five minutes it asks nobody at all if its preferred replica is down, or has only just come up.
    pub clings_to_preferred_replica: bool,
    /// It takes no metadata in which a partition lacks a leader, and drops a response's records for one partition's error.
    pub needs_every_partition: bool,
    /// It must never get an answer that holds nothing but a batch without records, which compaction leaves at the end of a log.
    /// Others need that batch to reach the end. This one stays before the gap until a record follows it, and misses none.
    pub wants_only_records: bool,
}

impl ClientProfile {
    pub fn note_request(&mut self, request: &Request, is_first: bool) {
        let (key, version) = (request.header.key, request.header.version);
        self.has_asked_for_versions |= key == ApiKey::ApiVersions;
        self.has_named_software |= key == ApiKey::ApiVersions && version >= 3;
        self.has_greeted_otherwise |= key == ApiKey::ApiVersions && version != API_VERSIONS_OF_KAFKAJS;
        self.has_mark_of_kafkajs |= key == ApiKey::OffsetCommit && version == OFFSET_COMMIT_OF_KAFKAJS
            || is_first && *request.client_id == *KAFKAJS;
        // So does Java 2.0, but only over a connection that it drops as soon as it has the answer.
        self.has_name_of_kafkajs |=
            self.has_begun_as_kafkajs && (key, version) == (ApiKey::Metadata, METADATA_OF_KAFKAJS);
        self.can_rebootstrap |= key == ApiKey::Metadata && version >= 13;
        if is_first {
            self.first_correlation = request.header.correlation;
            self.has_id_of_librdkafka = *request.client_id == *b"rdkafka";
            self.has_begun_as_kafkajs = (key, version, request.header.correlation)
                == (ApiKey::ApiVersions, API_VERSIONS_OF_KAFKAJS, 0);
            self.is_nameless =
                key == ApiKey::ApiVersions && !self.has_named_software && *request.client_id != *b"shoal";
            self.is_sarama = *request.client_id == *SARAMA.as_bytes();
        }
    }

    pub fn note_greeting(&mut self, greeting: &ApiVersionsRequest) {
        let name = &*greeting.client_software_name;
        if !name.is_empty() {
            (self.is_nameless, self.is_sarama, self.is_java) =
                (false, name == SARAMA, name == "apache-kafka-java");
        }
        self.is_franz_go |= name == "kgo";
        self.is_kafka_python |= name == "kafka-python";
        self.is_librdkafka |= is_greeting_of_librdkafka(greeting);
        let is_known =
            self.is_java || self.is_sarama || self.is_franz_go || self.is_kafka_python || self.is_librdkafka;
        self.has_own_name |= !name.is_empty() && !is_known;
    }
}

/// Who is shown a [gateway](crate::gateway), and whose requests that passes on.
///
/// KafkaJS is known by its versions, which no setting of its changes. It asks for them over one connection, and uses them on all.
/// So each connection is judged alone, and the second set must take in every client that the first may.
impl ClientProfile {
    pub fn of_tunnel(has_asked_for_versions: bool) -> Self {
        Self { has_asked_for_versions, ..Self::default() }
    }

    pub fn has_asked_for_versions(self) -> bool {
        self.has_asked_for_versions
    }

    pub fn note_shown_a_gateway(&mut self) {
        self.was_shown_a_gateway = true;
    }

    pub fn was_shown_a_gateway(self) -> bool {
        self.was_shown_a_gateway
    }

    /// Whether that is still an open question.
    pub fn may_have_been_shown_a_gateway(self) -> bool {
        self.may_be_kafkajs() && !self.was_shown_a_gateway
    }

    pub fn note_name_of_kafkajs(&mut self) {
        self.has_name_of_kafkajs = true;
    }

    pub fn has_name_of_kafkajs(self) -> bool {
        self.has_name_of_kafkajs && self.may_be_kafkajs()
    }

    pub fn is_surely_kafkajs(self) -> bool {
        (self.has_mark_of_kafkajs || self.has_name_of_kafkajs) && self.may_be_kafkajs()
    }

    /// Whether what another connection of its name has shown holds for this one. KafkaJS greets over only one, and Java over all.
    pub fn may_share_a_name_of_kafkajs(self) -> bool {
        !self.has_name_of_kafkajs && !self.has_asked_for_versions && self.may_be_kafkajs()
    }

    fn may_be_kafkajs(self) -> bool {
        !self.has_greeted_otherwise && !self.is_sarama
    }

    /// Of a Metadata request.
    pub fn needs_a_gateway(self, version: i16) -> bool {
        version == METADATA_OF_KAFKAJS && self.may_be_kafkajs()
    }

    fn may_use_a_gateway(self, is_like_theirs: bool, is_no_newer: bool) -> bool {
        is_no_newer && self.may_be_kafkajs() && (is_like_theirs || self.was_shown_a_gateway)
    }

    /// Whether a batch has the epochs that KafkaJS gives, or a client of Kafka 2.0. It need not be a sound batch.
    ///
    /// Kafka-python 2.0 gives the same leader epoch as KafkaJS, but no producer's. It knows the true leaders, so what it sends to a
    /// new one would overtake what the old one passes on.
    pub fn has_bytes_for_a_gateway(version: i16, batch: &[u8]) -> bool {
        let has_leader_epoch = || batch.get(LEADER_EPOCH_BYTES) == Some(&[0; 4]);
        let has_producer_epoch = || batch.get(PRODUCER_EPOCH_BYTES) != Some(&[0xff; 2]);
        match version {
            PRODUCE_OF_KAFKAJS => has_leader_epoch() && has_producer_epoch(),
            PRODUCE_OF_KAFKA_2_0 => !has_leader_epoch() || has_producer_epoch(),
            _ => false,
        }
    }

    pub fn may_write_to_a_gateway(self, version: i16, has_bytes_for_a_gateway: bool) -> bool {
        self.may_use_a_gateway(has_bytes_for_a_gateway, version <= PRODUCE_OF_KAFKAJS)
    }

    pub fn may_fetch_from_a_gateway(self, request: &FetchRequest, version: i16) -> bool {
        // One that names its rack may mean to read from a follower.
        let is_like_theirs = is_fetch_of_kafkajs(request, version) && request.rack_id.is_empty()
            || version == FETCH_OF_KAFKA_2_0;
        self.may_use_a_gateway(is_like_theirs, version <= FETCH_OF_KAFKAJS)
    }

    pub fn may_list_offsets_at_a_gateway(self, version: i16) -> bool {
        self.may_use_a_gateway(version == LIST_OFFSETS_OF_KAFKAJS, version <= LIST_OFFSETS_OF_KAFKAJS)
    }

    pub fn may_delete_records_at_a_gateway(self, version: i16) -> bool {
        self.may_use_a_gateway(version == DELETE_RECORDS_OF_KAFKAJS, version <= DELETE_RECORDS_OF_KAFKAJS)
    }

    /// KafkaJS does not mind if a response leaves a partition out. Java drops such a response.
    pub fn takes_partial_fetches(self, version: i16) -> bool {
        version == FETCH_OF_KAFKAJS && self.may_be_kafkajs()
    }
}

/// Connections and metadata.
impl ClientProfile {
    /// Sarama, kafka-go and kafka-python take some lists and descriptions that have an error for empty ones. The second names no
    /// software. Of those that do, only a few are known to read every error.
    pub fn may_overlook_errors(self) -> bool {
        let reads_errors = self.is_java || self.is_librdkafka || self.is_franz_go;
        self.is_nameless || self.is_sarama || self.has_named_software && !reads_errors
    }

    /// Librdkafka's `rd_kafka_list_groups` tells only how the last broker to answer has fared. Its newer call uses a later version.
    pub fn keeps_only_last_error(self, header: Header) -> bool {
        self.is_librdkafka && (header.key, header.version) == (ApiKey::ListGroups, 0)
    }

    /// Kafka-python asks only the brokers of its cached metadata for their lists. It fetches that again when a connection breaks.
    pub fn lists_by_cached_brokers(self) -> bool {
        self.is_kafka_python
    }

    /// Librdkafka's admin client gives a request up without closing its socket.
    pub fn may_leave_socket_open(greeting: &ApiVersionsRequest) -> bool {
        is_greeting_of_librdkafka(greeting)
    }

    /// Known only of Java, whose first connection this then is.
    pub fn has_just_been_made(self) -> bool {
        self.is_java && self.first_correlation == 0
    }

    pub fn repeating(self, header: Header) -> Repeating {
        if self.is_java {
            Repeating::Numbered { first: self.first_correlation, last: header.correlation }
        } else if self.is_librdkafka {
            Repeating::Never
        } else {
            Repeating::Perhaps
        }
    }

    /// Whether a commit of offsets may be refused because a newer connection of its client's name has committed since. Java then asks
    /// again. Librdkafka's admin client fails, so its name must be its own. Sarama would store nothing, and say nothing.
    pub fn commits_over_one_connection(self) -> bool {
        self.is_java || self.is_librdkafka && !self.has_id_of_librdkafka
    }

    /// KafkaJS keeps half an answer when it connects again, and then throws where no application can catch it. But it passes over a
    /// whole one that answers nothing, which would break any other client's connection.
    pub fn keeps_torn_answers(self) -> bool {
        self.is_surely_kafkajs()
    }

    /// Sarama 1.45 never opens a closed connection again for an admin request.
    pub fn may_never_reconnect(self) -> bool {
        self.is_sarama
    }

    /// Franz-go takes an orderly close in place of its first answer for a missing login, and gives up. It retries after a reset.
    /// Programs may give it another name.
    pub fn may_blame_settings_for_first_close(self) -> bool {
        self.is_franz_go || self.has_own_name
    }

    /// Librdkafka asks again for only those committed offsets that it is told are unstable. If its assignment has changed
    /// meanwhile, it starts from the offset beside that error, and takes the usual -1 for no commit.
    pub fn retries_only_unstable_offsets(self, version: i16) -> bool {
        self.is_librdkafka && version >= FIRST_OFFSET_FETCH_WITH_UNSTABLE
    }

    /// Librdkafka reconnects at once, unless its last connection is younger than 10 s.
    pub fn reconnects_slowly(self) -> bool {
        self.is_librdkafka
    }

    /// The leader epoch of a commit. Sarama sends zero where it knows none.
    pub fn meant_epoch(self, committed: i32) -> i32 {
        if self.is_sarama && committed == 0 { -1 } else { committed }
    }

    /// KafkaJS, which names no software, would be content with no leader for minutes.
    pub fn asks_again_for_missing_leaders(self) -> bool {
        self.has_named_software
    }

    /// After an error in a list of groups or transactions, Java asks only that broker again.
    pub fn keeps_partial_lists(self) -> bool {
        self.is_java
    }

    /// Librdkafka looks for a coordinator that it has dropped only when one of its connections opens or closes.
    pub fn may_search_only_on_disconnect(self) -> bool {
        self.is_librdkafka || self.has_own_name
    }

    /// Of an addition to a transaction. Librdkafka has only version 0, which no other library of its age uses.
    pub fn searches_only_on_disconnect(self, version: i16) -> bool {
        self.is_librdkafka || self.has_own_name && version == 0
    }

    /// Since 2.10 it then also leaves a group's coordinator that is no longer listed.
    pub fn leaves_unlisted_coordinator(self) -> bool {
        self.is_librdkafka && self.can_rebootstrap
    }
}

/// Writes.
impl ClientProfile {
    /// The first half of the next three: whether a batch has the bytes that KafkaJS would send. Other clients give no epoch where
    /// they give no id. It needs no connection, since it is asked on the thread that parses.
    pub fn has_unsafe_signature(version: i16, timeout: Duration, batch: BatchHeader<'_>) -> bool {
        version == PRODUCE_OF_KAFKAJS
            && batch.leader_epoch() == LeaderEpoch(0)
            && match batch.producer() {
                ProducerEpoch { id: -1, epoch } => epoch == 0,
                _ => timeout == TIMEOUT_OF_KAFKAJS,
            }
    }

    /// Its retry leaves out every broker that has answered. An idempotent producer of another client may be taken for it.
    pub fn may_split_sends(self) -> bool {
        !self.has_named_software
    }

    /// It takes back the sequence of a send that has failed, even if its batch was stored.
    pub fn may_rewind_sequences(self) -> bool {
        self.may_split_sends() && !self.is_sarama
    }

    /// It sends a refused batch again as it was. Sarama, which may write the same bytes but asks for metadata otherwise, would reorder its records.
    pub fn bears_refusals_in_sequence(self) -> bool {
        self.was_shown_a_gateway
    }

    /// Of an idempotent write to a gateway, or through one. The clients of Kafka 2.0 have an older version.
    pub fn never_takes_a_new_epoch(self, version: i16, is_in_tunnel: bool) -> bool {
        version == PRODUCE_OF_KAFKAJS && (is_in_tunnel || self.was_shown_a_gateway)
    }

    /// Whether a Metadata request of this version may be the one before such a retry.
    pub fn may_precede_split_retry(version: i16) -> bool {
        version == METADATA_OF_KAFKAJS
    }

    /// Sarama takes a new epoch for each record that fails, and sends what it has numbered before under that. It need not ask for versions.
    pub fn may_send_stale_sequences(self, version: i16) -> bool {
        version <= NEWEST_PRODUCE_OF_AN_OLDER_SARAMA && (self.is_sarama || !self.has_asked_for_versions)
    }

    /// Java puts off its request for metadata if it loses two connections at once.
    pub fn backs_off_after_resets(self) -> bool {
        self.is_java
    }

    /// Java renumbers its batches after one is refused for good, even those in flight.
    pub fn renumbers_after_refusal(self) -> bool {
        self.is_java
    }
}

/// Transactions.
impl ClientProfile {
    /// Librdkafka takes a batch's success for that of all before it. KafkaJS judges each batch by its own answer, and a needless
    /// refusal can cost it records.
    pub fn may_infer_earlier_successes(self) -> bool {
        self.has_named_software || !self.has_asked_for_versions
    }

    /// Whether it may be unable to show its earliest batch by sending that again. KafkaJS partitions its records anew for a retry,
    /// and Sarama 1.45 muddles its sequences. Neither writes to a new leader while it awaits the old, as Java does.
    pub fn may_garble_retries(self, version: i16) -> bool {
        version <= PRODUCE_OF_KAFKAJS && (self.is_sarama || self.may_be_kafkajs())
    }

    /// Whether a numbered batch has the bytes that KafkaJS or Sarama would send. Others give no leader's epoch.
    pub fn has_fragile_signature(version: i16, batch: BatchHeader<'_>) -> bool {
        version <= NEWEST_PRODUCE_OF_AN_OLDER_SARAMA && batch.leader_epoch() == LeaderEpoch(0)
    }

    /// Not all bear a needless refusal. An abort of librdkafka then hangs, KafkaJS leaves records out of its retry, Sarama 1.45
    /// muddles its sequences, and franz-go waits 5 s for metadata.
    pub fn after_abort(self, version: i16, has_fragile_signature: bool) -> AfterAbort {
        if self.is_librdkafka {
            AfterAbort::BySequence
        } else if has_fragile_signature && version == PRODUCE_OF_KAFKAJS && self.may_rewind_sequences() {
            AfterAbort::Watch
        } else if has_fragile_signature || self.is_sarama || self.is_franz_go {
            AfterAbort::RepeatIfNoneCame
        } else {
            AfterAbort::Repeat
        }
    }

    /// Sarama 1.45 asks for the versions alongside its first request, if at all.
    pub fn awaits_versions(self) -> bool {
        !self.is_sarama
    }

    /// Java takes a new epoch whenever it aborts with a write in doubt.
    pub fn may_reuse_sequences(self) -> bool {
        !self.is_java
    }

    /// Librdkafka's retries for other partitions can take the places in flight that one partition's need.
    pub fn retries_in_rounds(self) -> bool {
        self.is_librdkafka
    }

    /// An abort of librdkafka can drop a batch that it has numbered.
    pub fn abort_leaves_gaps(self) -> bool {
        self.is_librdkafka
    }

    /// Librdkafka may abort a transaction to which it has added nothing.
    pub fn may_abort_nothing(self) -> bool {
        self.is_librdkafka
    }

    /// Of a transactional producer's request to a coordinator. KafkaJS gives its transaction up if the connection closes.
    pub fn repeats_after_close(self, version: i16) -> bool {
        version != TRANSACTIONS_OF_KAFKAJS || self.has_named_software
    }

    /// Whether it repeats such a request after a close or an error, where Sarama must not be taken for KafkaJS.
    pub fn repeats_steps(self, version: i16) -> bool {
        self.repeats_after_close(version) || self.is_sarama
    }

    /// KafkaJS has one set of offsets for each AddOffsetsToTxn, and repeats all of it. Others repeat only those that were refused.
    pub fn repeats_offsets_whole(self, version: i16) -> bool {
        !self.repeats_steps(version)
    }

    /// KafkaJS means to repeat TxnOffsetCommit on COORDINATOR_LOAD_IN_PROGRESS, but has that error's name wrong.
    pub fn repeats_offsets_while_loading(self, version: i16) -> bool {
        self.repeats_after_close(version)
    }
}

/// Fetches.
impl ClientProfile {
    pub fn of_fetch(self, request: &FetchRequest, version: i16) -> FetchHabits {
        // KafkaJS fetches over a connection that never asks for versions.
        let is_kafkajs =
            !self.has_asked_for_versions && self.may_be_kafkajs() && is_fetch_of_kafkajs(request, version);
        // After a batch without records kafka-python 2.0.2 throws, and kafka-go goes back to offset 1.
        let is_old_kafka_python = version == NEWEST_FETCH_OF_OLD_KAFKA_PYTHON && !self.has_named_software;
        FetchHabits {
            rejoins_when_refused: is_kafkajs,
            has_a_fetcher_for_each_broker: is_kafkajs,
            clings_to_preferred_replica: is_kafkajs,
            needs_every_partition: is_kafkajs,
            wants_only_records: is_old_kafka_python || is_fetch_of_kafka_go(request, version),
        }
    }
}

/// Confluent's wrappers give their own names, and others keep the library's in the name or the version.
fn is_greeting_of_librdkafka(greeting: &ApiVersionsRequest) -> bool {
    let (name, version) = (&*greeting.client_software_name, &*greeting.client_software_version);
    ["rdkafka", "confluent-kafka"].iter().any(|it| name.contains(it) || version.contains(it))
}

/// Its newest version, with no session and no leader's epoch.
fn is_fetch_of_kafkajs(request: &FetchRequest, version: i16) -> bool {
    let first = request.topics.first().and_then(|topic| topic.partitions.first());
    version == FETCH_OF_KAFKAJS
        && request.session_epoch == CLOSING_EPOCH
        && first.is_some_and(|it| it.current_leader_epoch < 0)
}

/// Its newest version, without a session, for one partition, with one limit in both places. Sarama, which may use that
/// version too, has two limits.
fn is_fetch_of_kafka_go(request: &FetchRequest, version: i16) -> bool {
    let [topic] = &request.topics[..] else { return false };
    let [partition] = &topic.partitions[..] else { return false };
    version == NEWEST_FETCH_OF_KAFKA_GO
        && request.session_epoch == CLOSING_EPOCH
        && partition.partition_max_bytes == request.max_bytes
}
