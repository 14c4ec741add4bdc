//! Clients' connections. Requests finish in any order, and their replies leave in the order asked.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment, ProducerOwner, earliest, prefetch_value};
use shoal_groups::Tick;
use shoal_kafka_codec::messages::ApiKey;
use shoal_kafka_codec::{Encodable, Header, Writer};
use shoal_metadata::{Issued, QuotaKey};
pub use shoal_partitions::ConnectionId;

use crate::admin::unconfirmed;
use crate::alarms::Alarms;
use crate::data::{Gaps, GivenUp};
use crate::failure::Failure;
use crate::fence::{Fence, Point, Probe};
use crate::lists::Listed;
use crate::quotas::{Limits, Throttle, Throttles};
use crate::security::{Rights, is_for_strangers};
use crate::{Output, Request};

/// How long a client that meant another broker may stay, in order to learn where that one is.
const MISROUTED_MAY_STAY: Duration = Duration::from_secs(1);
/// Of a request and its answer together. Below this, building the answer takes about a millisecond at most.
const LARGE_ANSWER_BYTES: usize = 32 << 10;
/// Kafka's name for the user of a client that does not authenticate.
pub(crate) const ANONYMOUS: &str = "ANONYMOUS";

/// What the transport knows of a client.
#[derive(Clone, Debug)]
pub struct Origin {
    pub address: SocketAddr,
    pub encrypted: bool,
    /// The subject of the certificate that it showed, which has been checked.
    pub certificate: Option<String>,
    /// The name of the listener by which it came. The first has none.
    pub listener: Option<&'static str>,
    /// Its listener demands neither a login nor a certificate, whatever the broker's others do.
    pub may_be_anonymous: bool,
}

impl From<SocketAddr> for Origin {
    fn from(address: SocketAddr) -> Self {
        Self { address, encrypted: false, certificate: None, listener: None, may_be_anonymous: false }
    }
}

/// The state to answer one request. It cannot be copied, so no request is answered twice.
#[must_use]
pub(crate) struct Responder {
    pub connection: ConnectionId,
    pub header: Header,
    pub rights: Rights,
    pub listener: Option<&'static str>,
    /// The request's [`Request::memory`].
    pub memory: usize,
    /// Present if the image has every decision from before the request was read. See [`crate::admin::Gate`].
    pub read_index: Option<Issued>,
    /// If it has a read index, [the index](shoal_metadata::FencingToken::present_at) after which its client was still there.
    pub present_at: u64,
    /// How many requests came before it on its connection.
    turn: u64,
}

impl Responder {
    /// Fails unless the request may be answered from the image.
    pub fn confirmed(&self) -> Result<(), Failure> {
        self.read_index.map(drop).ok_or_else(unconfirmed)
    }
}

/// Its software's name, and its client id unless that is set.
const SARAMA: &str = "sarama";

/// All that is known of a client because of its connection.
struct Connection {
    origin: Origin,
    /// `None` while it is a stranger.
    rights: Option<Rights>,
    is_misrouted: bool,
    /// It has asked for more than any new connection does.
    has_shown_purpose: bool,
    has_asked_for_versions: bool,
    has_named_software: bool,
    can_rebootstrap: bool,
    /// It began by asking for the versions, and named no software.
    is_nameless: bool,
    is_of_sarama: bool,
    /// By their checksum, when it was first told to send a transaction's offsets again, since the last event that put those in doubt.
    told_to_repeat: VecDeque<(u32, Point)>,
    answers_in_doubt: u8,
    logged_in_as: Option<String>,
    /// `None` while the cluster has no quotas.
    limits: Option<Box<Limits>>,
    gaps: Gaps,
    given_up: GivenUp,
    is_of_java: bool,
    /// For each [`Listed`], a bit for each shard that its next list must cover.
    owed_shards: [u64; 2],
    fence: Box<Fence>,
    /// Of the next answer, as a probe.
    has_sent_first_byte: bool,
    asked: u64,
    answered: u64,
    /// The replies that wait for an earlier one, each in its place behind the oldest unanswered request.
    early: VecDeque<Option<Frame>>,
}

impl Connection {
    fn awaits_answer(&self) -> bool {
        self.answered < self.asked
    }

    fn look_up_quotas(&mut self, throttles: &Throttles, client_id: &[u8]) {
        let user = self.logged_in_as.as_deref().or(self.origin.certificate.as_deref());
        throttles.look_up(&mut self.limits, user.unwrap_or(ANONYMOUS), client_id);
    }
}

#[derive(Default)]
pub(crate) struct Connections {
    open: FxHashMap<ConnectionId, Box<Connection>>,
    /// When to hang up on each connection that was meant for another broker, soonest first.
    misrouted: VecDeque<(Moment, ConnectionId)>,
    /// Whether a connection has opened or closed since their addresses were last asked for.
    has_changed: bool,
    /// When the probes end that have been acknowledged.
    acknowledged: Alarms,
    outputs: Vec<Output>,
    /// Sent in answer to fetches, and not yet metered.
    pub fetched_bytes: u64,
    pub by_topic: crate::topic_meter::TopicMeter,
    pub throttles: Throttles,
    /// See [`Api::large_answers`](crate::Api::large_answers).
    pub large_answers: Vec<ConnectionId>,
}

impl Connections {
    pub fn open(&mut self, id: ConnectionId, origin: Origin, rights: Option<Rights>, now: Point) {
        self.has_changed = true;
        let connection = Connection {
            origin,
            rights,
            is_misrouted: false,
            has_shown_purpose: false,
            has_asked_for_versions: false,
            has_named_software: false,
            can_rebootstrap: false,
            is_nameless: false,
            is_of_sarama: false,
            told_to_repeat: VecDeque::new(),
            answers_in_doubt: 0,
            logged_in_as: None,
            limits: None,
            gaps: Gaps::default(),
            given_up: GivenUp::default(),
            is_of_java: false,
            owed_shards: [0; 2],
            fence: Box::new(Fence::new(now)),
            has_sent_first_byte: false,
            asked: 0,
            answered: 0,
            early: VecDeque::new(),
        };
        self.open.insert(id, Box::new(connection));
    }

    pub fn prefetch(&self, id: ConnectionId) {
        self.open.get(&id).into_iter().for_each(|connection| prefetch_value::<Connection>(connection));
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn addresses_if_changed(&mut self) -> Option<Vec<SocketAddr>> {
        std::mem::take(&mut self.has_changed)
            .then(|| self.open.values().map(|it| it.origin.address).collect())
    }

    pub fn forget(&mut self, id: ConnectionId) {
        self.has_changed |= self.open.remove(&id).is_some();
        self.throttles.release(id);
    }

    /// `None` if we have closed the connection since the request was read, or do so now.
    pub fn admit(
        &mut self,
        id: ConnectionId,
        request: &Request,
        read_index: Option<Issued>,
    ) -> Option<Responder> {
        let header = request.header;
        let connection = self.open.get_mut(&id)?;
        let rights = match &connection.rights {
            Some(rights) => rights.clone(),
            None if is_for_strangers(header.key) => Rights::UNBOUND,
            None => {
                self.hang_up(id, "it has not logged in");
                return None;
            }
        };
        connection.look_up_quotas(&self.throttles, &request.client_id);
        connection.has_shown_purpose |= !is_for_strangers(header.key) && header.key != ApiKey::Metadata;
        connection.has_asked_for_versions |= header.key == ApiKey::ApiVersions;
        connection.has_named_software |= header.key == ApiKey::ApiVersions && header.version >= 3;
        connection.can_rebootstrap |= header.key == ApiKey::Metadata && header.version >= 13;
        if connection.asked == 0 {
            connection.is_nameless = header.key == ApiKey::ApiVersions
                && !connection.has_named_software
                && *request.client_id != *b"shoal";
            connection.is_of_sarama = *request.client_id == *SARAMA.as_bytes();
        }
        let turn = connection.asked;
        connection.asked += 1;
        let present_at = read_index.map_or(0, |_| connection.fence.present_at());
        let listener = connection.origin.listener;
        Some(Responder {
            listener,
            connection: id,
            header,
            rights,
            memory: request.memory(),
            read_index,
            present_at,
            turn,
        })
    }

    /// Counts the answers in a row that may have sent its client the wrong way, with the one that is to follow.
    pub fn count_answers_in_doubt(&mut self, id: ConnectionId, is_in_doubt: bool) -> u8 {
        let Some(connection) = self.open.get_mut(&id) else { return 0 };
        connection.answers_in_doubt =
            if is_in_doubt { connection.answers_in_doubt.saturating_add(1) } else { 0 };
        connection.answers_in_doubt
    }

    pub fn fence(&mut self, id: ConnectionId) -> Option<&mut Fence> {
        self.open.get_mut(&id).map(|connection| &mut *connection.fence)
    }

    /// Finds out whether the client still waits for its only open request. If so, [`Self::next_present`] will tell.
    pub fn probe(&mut self, id: ConnectionId, probe: Probe) {
        let Some(connection) = self.open.get_mut(&id).filter(|it| it.awaits_answer()) else { return };
        connection.fence.add_probe(probe);
        let sends = probe.sends_first_byte && !std::mem::replace(&mut connection.has_sent_first_byte, true);
        self.outputs.push(Output::Probe(id, sends.then(Frame::first_byte)));
    }

    pub fn handle_acknowledged(&mut self, id: ConnectionId) {
        if let Some(probe) = self.fence(id).and_then(|fence| fence.probe) {
            self.acknowledged.set(probe.ends_after, id);
        }
    }

    /// A connection whose probe has succeeded, and after which point its client was there.
    pub fn next_present(&mut self, now: Moment) -> Option<(ConnectionId, Point)> {
        loop {
            let id = self.acknowledged.take_due(now)?;
            let waiting = self.open.get_mut(&id).filter(|it| it.awaits_answer());
            if let Some(present) = waiting.and_then(|connection| connection.fence.note_present()) {
                return Some((id, present));
            }
        }
    }

    /// For a request that is answered before its probe has ended.
    pub fn cancel_probe(&mut self, id: ConnectionId) {
        if let Some(probe) = self.fence(id).and_then(|fence| fence.probe.take()) {
            self.acknowledged.cancel(probe.ends_after, id);
        }
    }

    pub fn origin(&self, id: ConnectionId) -> Option<&Origin> {
        self.open.get(&id).map(|connection| &connection.origin)
    }

    pub fn rights(&self, id: ConnectionId) -> Option<&Rights> {
        self.open.get(&id)?.rights.as_ref()
    }

    pub fn has_shown_purpose(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.has_shown_purpose)
    }

    pub fn has_asked_for_versions(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.has_asked_for_versions)
    }

    pub fn has_named_software(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.has_named_software)
    }

    /// KIP-1102, which librdkafka has since 2.10.
    pub fn can_rebootstrap(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.can_rebootstrap)
    }

    /// How many it has made, if all are answered.
    pub fn requests_if_idle(&self, id: ConnectionId) -> Option<u64> {
        self.open.get(&id).filter(|it| !it.awaits_answer()).map(|it| it.asked)
    }

    pub fn note_software(&mut self, id: ConnectionId, name: &str) {
        if let Some(connection) = self.open.get_mut(&id).filter(|_| !name.is_empty()) {
            (connection.is_nameless, connection.is_of_sarama) = (false, name == SARAMA);
            connection.is_of_java = name == "apache-kafka-java";
            connection.gaps.is_of_java = connection.is_of_java;
        }
    }

    pub fn is_of_sarama(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.is_of_sarama)
    }

    /// Sarama and kafka-go take some lists and descriptions that have an error for empty ones. The second names no software.
    pub fn may_overlook_errors(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.is_nameless || connection.is_of_sarama)
    }

    /// Refuses in a way that such a client reports. Sarama 1.45 would never open a closed connection again, so it gets
    /// an answer that is too short to decode.
    pub fn refuse_unmistakably(&mut self, to: Responder, why: &str) {
        if !self.is_of_sarama(to.connection) {
            return self.close(to, why);
        }
        let mut writer = Writer::responding(to.header, 1);
        writer.bool(false);
        self.reply(to, writer.finish());
    }

    /// Adds to the shards that the connection's next list must cover, and returns all of those.
    pub fn owe_shards(&mut self, id: ConnectionId, listed: Listed, shards: u64) -> u64 {
        let Some(owed) = self.open.get_mut(&id).map(|it| &mut it.owed_shards[listed as usize]) else {
            return shards;
        };
        *owed |= shards;
        *owed
    }

    /// As [`Self::respond_with_list`]. A success covers the shards that were owed.
    pub fn respond_with_shards(
        &mut self,
        to: Responder,
        listed: Listed,
        code: i16,
        response: &impl Encodable,
    ) {
        if let Some(connection) = self.open.get_mut(&to.connection).filter(|_| code == 0) {
            connection.owed_shards[listed as usize] = 0;
        }
        self.respond_with_list(to, code, response);
    }

    /// `code` is the response's own.
    pub fn respond_with_list(&mut self, to: Responder, code: i16, response: &impl Encodable) {
        match code != 0 && self.may_overlook_errors(to.connection) {
            true => self.refuse_unmistakably(to, "its client would take a refusal for an empty list"),
            false => self.respond(to, response),
        }
    }

    /// When the connection was first told to repeat offsets after `changed`. That is `now` if it has not been yet.
    pub fn told_to_repeat(&mut self, id: ConnectionId, checksum: u32, changed: Tick, now: Point) -> Point {
        const KEPT: usize = 64;
        let Some(told) = self.open.get_mut(&id).map(|it| &mut it.told_to_repeat) else { return now };
        told.retain(|(_, then)| changed <= then.tick);
        if let Some(&(_, then)) = told.iter().find(|it| it.0 == checksum) {
            return then;
        }
        told.truncate(KEPT - 1);
        told.push_front((checksum, now));
        now
    }

    pub fn is_idle(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| !connection.awaits_answer())
    }

    pub fn has_logged_in(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.logged_in_as.is_some())
    }

    /// The quota that held for the connection's last request.
    pub fn throttle(&self, id: ConnectionId, key: QuotaKey) -> Option<Throttle> {
        self.open.get(&id)?.limits.as_ref()?.get(key).cloned()
    }

    /// For a request that is yet to be admitted.
    pub fn look_up_quotas(&mut self, id: ConnectionId, client_id: &[u8]) {
        self.open.get_mut(&id).into_iter().for_each(|it| it.look_up_quotas(&self.throttles, client_id));
    }

    pub fn mute(&mut self, id: ConnectionId, until: Moment) {
        self.outputs.push(Output::Mute(id, until));
    }

    pub fn gaps(&mut self, id: ConnectionId) -> Option<&mut Gaps> {
        self.open.get_mut(&id).map(|connection| &mut connection.gaps)
    }

    /// Whether a batch must not overtake one that its client was told to send again. KafkaJS judges each batch by its
    /// own answer, and a needless refusal can cost it records.
    pub fn keeps_order_of_retries(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|it| it.has_named_software || !it.has_asked_for_versions)
    }

    /// That client takes a new epoch whenever it aborts with a write in doubt.
    pub fn is_of_java(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.is_of_java)
    }

    pub fn given_up(&mut self, id: ConnectionId) -> Option<&mut GivenUp> {
        self.open.get_mut(&id).map(|connection| &mut connection.given_up)
    }

    pub fn producer_owner(&self, id: ConnectionId) -> ProducerOwner {
        let Some(it) = self.open.get(&id) else { return ProducerOwner::NOBODY };
        // Where ACLs hold for it, a client without a login is a user like any other.
        let anonymous = || it.rights.as_ref().filter(|it| !it.is_unbound()).map(|_| ANONYMOUS);
        let user = it.logged_in_as.as_deref().or(it.origin.certificate.as_deref()).or_else(anonymous);
        user.map_or(ProducerOwner::NOBODY, ProducerOwner::of_user)
    }

    pub fn welcome(&mut self, id: ConnectionId, user: String, rights: Rights) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        (connection.rights, connection.logged_in_as, connection.limits) =
            (Some(rights), Some(user.clone()), None);
        self.outputs.push(Output::Welcome(id, user));
    }

    /// It is still sent the answer that it awaits, and is then hung up on.
    pub fn revoke(&mut self, id: ConnectionId) {
        self.open.get_mut(&id).into_iter().for_each(|connection| connection.rights = None);
    }

    pub fn reply(&mut self, to: Responder, mut frame: Frame) {
        let Some(connection) = self.open.get_mut(&to.connection) else { return };
        let Some(place) = to.turn.checked_sub(connection.answered) else { return };
        if std::mem::take(&mut connection.has_sent_first_byte) {
            let Some(rest) = frame.after_first_byte() else {
                return self.close(to, "its answer is too long to follow the probe");
            };
            frame = rest;
        }
        let mut next = Some(frame);
        if let Some(place) = (place as usize).checked_sub(1) {
            connection.early.resize(connection.early.len().max(place + 1), None);
            connection.early[place] = next.take();
        }
        while let Some(frame) = next {
            next = connection.early.pop_front().flatten();
            connection.answered += 1;
            self.outputs.push(Output::Reply(to.connection, frame));
        }
        if connection.rights.is_none() && connection.logged_in_as.is_some() {
            self.hang_up(to.connection, "its user's password was changed or deleted");
        }
    }

    /// Answers the only open request with nothing. Its own answer is dropped, whenever that comes.
    pub fn give_up(&mut self, id: ConnectionId) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        if connection.awaits_answer() {
            connection.early.pop_front();
            connection.answered += 1;
            self.outputs.push(Output::Reply(id, Frame::default()));
        }
    }

    /// Replies with a message of the library's.
    pub fn respond(&mut self, to: Responder, response: &impl Encodable) {
        let mut writer = Writer::responding(to.header, 128);
        match writer.message(response) {
            Ok(()) => {
                let frame = writer.finish();
                self.large_answers
                    .extend((to.memory + frame.len() >= LARGE_ANSWER_BYTES).then_some(to.connection));
                self.reply(to, frame);
            }
            Err(why) => self.close(to, &why),
        }
    }

    /// Answers by hanging up.
    pub fn close(&mut self, to: Responder, why: &str) {
        self.hang_up(to.connection, &format!("{why} ({:?})", to.header.key));
    }

    pub fn reset(&mut self, to: Responder, why: &str) {
        if self.open.contains_key(&to.connection) {
            self.outputs.push(Output::ResetOnClose(to.connection));
        }
        self.close(to, why);
    }

    /// For a write that wants no answer, and has failed.
    pub fn dismiss(&mut self, to: Responder) {
        self.outputs.extend(self.open.contains_key(&to.connection).then_some(Output::Dismiss(to.connection)));
        self.reply(to, Frame::default());
    }

    pub fn respond_and_hang_up(&mut self, to: Responder, response: &impl Encodable) {
        let id = to.connection;
        self.respond(to, response);
        self.hang_up(id, "its login failed");
    }

    pub fn hang_up(&mut self, id: ConnectionId, why: &str) {
        if let Some(connection) = self.open.remove(&id) {
            tracing::debug!(client = %connection.origin.address, "closing a connection: {why}");
            self.has_changed = true;
            self.throttles.release(id);
            self.outputs.push(Output::Close(id));
        }
    }

    /// With that end the requests that wait, such as a long fetch.
    pub fn hang_up_on_leased_rights(&mut self) {
        let leased = self.open.iter().filter(|(_, it)| it.rights.as_ref().is_some_and(Rights::are_leased));
        for id in BTreeSet::from_iter(leased.map(|(&id, _)| id)) {
            self.hang_up(id, "its rights may have been taken back");
        }
    }

    pub fn note_misrouted(&mut self, now: Moment, id: ConnectionId) {
        if self.open.get_mut(&id).is_some_and(|it| !std::mem::replace(&mut it.is_misrouted, true)) {
            self.misrouted.push_back((now + MISROUTED_MAY_STAY, id));
        }
    }

    pub fn poll(&mut self, now: Moment) {
        while let Some(&(_, id)) = self.misrouted.front().filter(|(at, _)| *at <= now) {
            self.misrouted.pop_front();
            self.hang_up(id, "it meant another broker");
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.misrouted.front().map(|&(at, _)| at), self.acknowledged.next()])
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }
}
