//! Clients' connections. Requests finish in any order, and their replies leave in the order asked.
//!
//! A `Connection` owns what is known because of it, and that ends with it. A part that also indexes connections by something
//! else, as fetch sessions do by partition, hears of the end in `Api::forget_ended`.

mod closing;
mod delayed;
mod profile;

use std::collections::{BTreeSet, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Frame, Moment, ProducerOwner, TunnelClient, crc32c, prefetch_value};
use shoal_groups::Tick;
use shoal_kafka_codec::messages::{ApiKey, ApiVersionsRequest};
use shoal_kafka_codec::{Encodable, Header, Writer};
use shoal_metadata::{Issued, QuotaKey};
pub use shoal_partitions::ConnectionId;

use self::closing::Closed;
pub(crate) use self::closing::Reason;
use self::delayed::Timers;
pub(crate) use self::delayed::{Awaited, Delayed, Timer};
pub(crate) use self::profile::{ClientProfile, FetchHabits, PRODUCE_OF_KAFKAJS, Repeating};
use crate::admin::{ReadIndexWait, unconfirmed};
use crate::client_presence::{ClientPresence, Point, Probe};
use crate::data::{FetchNotes, Gaps, GivenUp, Rewinds, SplitSender, Unconfirmed};
use crate::failure::Failure;
use crate::lists::{self, Listed, ToldBrokers};
use crate::quotas::{Limits, Throttle, Throttles};
use crate::security::{Rights, is_for_strangers};
use crate::{Output, Request};

/// How long a client that meant another broker may stay, in order to learn where that one is.
const MISROUTED_MAY_STAY: Duration = Duration::from_secs(1);
/// Of a request and its answer together. Below this, building the answer takes about a millisecond at most.
const LARGE_ANSWER_BYTES: usize = 32 << 10;
/// A correlation id that KafkaJS gives no request, and no body.
pub const ANSWER_TO_NOTHING: &[u8] = &(-1_i32).to_be_bytes();
/// Kafka's name for the user of a client that does not authenticate.
pub(crate) const ANONYMOUS: &str = "ANONYMOUS";

/// All that a client's connections have in common: its address, and a checksum of its id.
pub(crate) type ClientName = (IpAddr, u32);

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
    /// Present if the image has every decision from before the request was read. See [`ReadIndexWait`].
    pub read_index: Option<Issued>,
    /// If it has a read index, [the index](shoal_metadata::FencingToken::present_at) after which its client was still there.
    pub present_at: u64,
    pub late_rule: crate::late_rules::LateRule,
    pub cut_wait: crate::groups::CutWait,
    /// How many requests came before it on its connection.
    turn: u64,
}

impl Responder {
    /// Fails unless the request may be answered from the image.
    pub fn confirmed(&self) -> Result<(), Failure> {
        self.read_index.map(drop).ok_or_else(unconfirmed)
    }
}

/// All that is known of a client because of its connection.
struct Connection {
    origin: Origin,
    /// `None` while it is a stranger.
    rights: Option<Rights>,
    profile: ClientProfile,
    /// It has asked for more than any new connection does.
    has_shown_purpose: bool,
    /// It has been dismissed, and ends once its writes have gone in.
    is_draining: bool,
    delayed: Option<Box<Delayed>>,
    logged_in_as: Option<String>,
    /// `None` while the cluster has no quotas.
    limits: Option<Box<Limits>>,
    gaps: Gaps,
    given_up: GivenUp,
    notes: Box<Notes>,
    fence: Box<ClientPresence>,
    /// Of the next answer, as a probe.
    has_sent_first_byte: bool,
    /// How many of its first requests were for the versions.
    greetings: u8,
    asked: u64,
    answered: u64,
    /// The replies that wait for an earlier one, each in its place behind the oldest unanswered request.
    early: VecDeque<Option<Frame>>,
}

/// What other requests than ordinary writes leave for their connection's later ones.
#[derive(Default)]
pub(crate) struct Notes {
    /// See [`shoal_partitions::ExplicitFlow::opened`].
    pub opened: i64,
    /// Of its first request.
    pub client_id: crate::request::ClientId,
    pub read_index_wait: ReadIndexWait,
    pub split_sender: SplitSender,
    pub rewinds: Rewinds,
    pub unconfirmed: Unconfirmed,
    pub fetches: FetchNotes,
    /// The group coordinator of which it was last told, if it must hear when that is fenced.
    pub referred_to: Option<BrokerId>,
    /// How many requests it had made by then.
    pub stranded_after: u64,
    /// By their checksum, when it was first told to send a transaction's requests again, since the last event that put those in doubt.
    told_to_repeat: VecDeque<(u32, Point)>,
    /// When the first request came whose answer a producer awaits: for the versions, or about a transaction.
    pub first_awaited: Option<Tick>,
    answers_in_doubt: u8,
    /// For each [`Listed`], a bit for each shard that its next list must cover.
    owed_shards: [u64; 2],
    /// In its last Metadata, if its client [lists by those](ClientProfile::lists_by_cached_brokers).
    pub told_brokers: Option<ToldBrokers>,
    /// In its last Metadata.
    pub choice: Option<crate::gateway::Choice>,
    /// A checksum of the brokers' runs that were told that its client is KafkaJS.
    pub announced_to: Option<u64>,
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
    timers: Timers,
    /// What the delayed requests are charged.
    delayed_bytes: usize,
    /// See [`Self::next_ended`].
    ended: Vec<ConnectionId>,
    pub closed: Closed,
    /// Whether a connection has opened or closed since their addresses were last asked for.
    has_changed: bool,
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
            profile: ClientProfile::default(),
            has_shown_purpose: false,
            is_draining: false,
            delayed: None,
            logged_in_as: None,
            limits: None,
            gaps: Gaps::default(),
            given_up: GivenUp::default(),
            notes: Box::new(Notes { opened: now.at.micros(), ..Notes::default() }),
            fence: Box::new(ClientPresence::new(now)),
            has_sent_first_byte: false,
            greetings: 0,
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
        self.open.keys().filter(|it| !it.is_tunnel()).count()
    }

    pub fn addresses_if_changed(&mut self) -> Option<Vec<SocketAddr>> {
        std::mem::take(&mut self.has_changed).then(|| {
            self.open.iter().filter(|it| !it.0.is_tunnel()).map(|(_, it)| it.origin.address).collect()
        })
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
                self.close(id, Reason::NotLoggedIn);
                return None;
            }
        };
        connection.look_up_quotas(&self.throttles, &request.client_id);
        connection.has_shown_purpose |= !is_for_strangers(header.key) && header.key != ApiKey::Metadata;
        connection.profile.note_request(request, connection.asked == 0);
        if connection.asked == 0 {
            connection.notes.client_id = request.client_id.clone();
        }
        let turn = connection.asked;
        if header.key == ApiKey::ApiVersions && turn == u64::from(connection.greetings) {
            connection.greetings = connection.greetings.saturating_add(1);
        }
        connection.asked += 1;
        let present_at = read_index.map_or(0, |_| connection.fence.present_at());
        let listener = connection.origin.listener;
        Some(Responder {
            cut_wait: Default::default(),
            listener,
            connection: id,
            header,
            rights,
            memory: request.memory(),
            read_index,
            present_at,
            late_rule: request.late_rule,
            turn,
        })
    }

    /// Counts the answers in a row that may have sent its client the wrong way, with the one that is to follow.
    pub fn count_answers_in_doubt(&mut self, id: ConnectionId, is_in_doubt: bool) -> u8 {
        let Some(Notes { answers_in_doubt: count, .. }) = self.notes(id) else { return 0 };
        *count = if is_in_doubt { count.saturating_add(1) } else { 0 };
        *count
    }

    pub fn answers_in_doubt(&self, id: ConnectionId) -> u8 {
        self.open.get(&id).map_or(0, |connection| connection.notes.answers_in_doubt)
    }

    pub fn notes(&mut self, id: ConnectionId) -> Option<&mut Notes> {
        self.open.get_mut(&id).map(|connection| &mut *connection.notes)
    }

    pub fn all_notes(&mut self) -> impl Iterator<Item = (ConnectionId, &mut Notes)> {
        self.open.iter_mut().map(|(&id, connection)| (id, &mut *connection.notes))
    }

    /// Nothing is known of one that has ended.
    pub fn profile(&self, id: ConnectionId) -> ClientProfile {
        self.open.get(&id).map(|connection| connection.profile).unwrap_or_default()
    }

    pub fn note_greeting(&mut self, id: ConnectionId, greeting: &ApiVersionsRequest) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        connection.profile.note_greeting(greeting);
        if connection.profile.awaits_versions() {
            connection.notes.first_awaited.get_or_insert(connection.fence.last.tick);
        }
    }

    pub fn note_shown_a_gateway(&mut self, id: ConnectionId) {
        self.open.get_mut(&id).into_iter().for_each(|it| it.profile.note_shown_a_gateway());
    }

    pub fn note_name_of_kafkajs(&mut self, id: ConnectionId) {
        self.open.get_mut(&id).into_iter().for_each(|it| it.profile.note_name_of_kafkajs());
    }

    /// What a leader must know to treat a tunnel as this connection.
    pub fn as_client_of_tunnels(&self, id: ConnectionId) -> Option<TunnelClient> {
        self.open.get(&id).map(|it| TunnelClient {
            address: it.origin.address,
            user: it.logged_in_as.clone().or_else(|| it.origin.certificate.clone()),
            client_id: it.notes.client_id.to_vec(),
            has_asked_for_versions: it.profile.has_asked_for_versions(),
            index_at_opening: it.fence.opened.index,
            opened: it.notes.opened,
        })
    }

    pub fn note_tunnel(&mut self, id: ConnectionId, has_asked_for_versions: bool, opened: i64) {
        let profile = ClientProfile::of_tunnel(has_asked_for_versions);
        self.open.get_mut(&id).into_iter().for_each(|it| (it.profile, it.notes.opened) = (profile, opened));
    }

    /// For a leader that asks whether the client of its tunnel is still there.
    pub fn probe_anew(&mut self, id: ConnectionId, now: Moment) {
        if let Some(shows) = self.fence(id).map(|it| it.present) {
            self.probe(id, Probe::of_presence(shows, now));
        }
    }

    pub fn is_open(&self, id: ConnectionId) -> bool {
        self.open.contains_key(&id)
    }

    /// Whether the connection that was opened at this tick still is. It visits them all.
    pub fn has_opened_at(&self, tick: Tick) -> bool {
        self.open.values().any(|it| it.fence.opened.tick == tick)
    }

    pub fn fence(&mut self, id: ConnectionId) -> Option<&mut ClientPresence> {
        self.open.get_mut(&id).map(|connection| &mut *connection.fence)
    }

    /// Finds out whether the client still waits for its only open request. If so, [`Timer::Probe`] will tell.
    pub fn probe(&mut self, id: ConnectionId, probe: Probe) {
        let Some(connection) = self.open.get_mut(&id).filter(|it| it.awaits_answer()) else { return };
        connection.fence.add_probe(probe);
        let frame = match probe.sends_first_byte && !id.is_tunnel() {
            true if connection.profile.keeps_torn_answers() => {
                Some(Bytes::from_static(ANSWER_TO_NOTHING).into())
            }
            true => (!std::mem::replace(&mut connection.has_sent_first_byte, true)).then(Frame::first_byte),
            false => None,
        };
        self.outputs.push(Output::Probe(id, frame));
    }

    pub fn handle_acknowledged(&mut self, id: ConnectionId) {
        if let Some(probe) = self.fence(id).and_then(|fence| fence.probe) {
            self.set_timer(id, Timer::Probe, probe.ends_after);
        }
    }

    /// The probe has succeeded. Gives the point after which the client was there, if that still waits.
    pub fn end_probe(&mut self, id: ConnectionId) -> Option<Point> {
        self.open.get_mut(&id).filter(|it| it.awaits_answer())?.fence.note_present()
    }

    /// For a request that is answered before its probe has ended.
    pub fn cancel_probe(&mut self, id: ConnectionId) {
        if self.fence(id).and_then(|fence| fence.probe.take()).is_some() {
            self.timers.cancel(id, Timer::Probe);
        }
    }

    pub fn origin(&self, id: ConnectionId) -> Option<&Origin> {
        self.open.get(&id).map(|connection| &connection.origin)
    }

    pub fn client_name(&self, id: ConnectionId) -> Option<ClientName> {
        self.open.get(&id).map(|it| (it.origin.address.ip(), crc32c(&it.notes.client_id)))
    }

    pub fn rights(&self, id: ConnectionId) -> Option<&Rights> {
        self.open.get(&id)?.rights.as_ref()
    }

    pub fn has_shown_purpose(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.has_shown_purpose)
    }

    /// How many it has made, if all are answered.
    pub fn requests_if_idle(&self, id: ConnectionId) -> Option<u64> {
        self.open.get(&id).filter(|it| !it.awaits_answer()).map(|it| it.asked)
    }

    /// For a client that [may overlook errors](ClientProfile::may_overlook_errors). One that may never reconnect gets an
    /// answer that is too short to decode.
    pub fn refuse_unmistakably(&mut self, to: Responder) {
        if !self.profile(to.connection).may_never_reconnect() {
            return self.close(to.connection, Reason::ErrorOverlooked);
        }
        let mut writer = Writer::responding(to.header, 1);
        writer.bool(false);
        self.reply(to, writer.finish());
    }

    /// Adds to the shards that the connection's next list must cover, and returns all of those.
    pub fn owe_shards(&mut self, id: ConnectionId, listed: Listed, shards: u64) -> u64 {
        let Some(owed) = self.open.get_mut(&id).map(|it| &mut it.notes.owed_shards[listed as usize]) else {
            return shards;
        };
        *owed |= shards;
        *owed
    }

    /// As [`Self::respond_with_list`]. A success covers the shards that were owed.
    pub fn respond_with_shards(
        &mut self,
        now: Moment,
        to: Responder,
        listed: Listed,
        code: i16,
        response: &impl Encodable,
    ) {
        if let Some(connection) = self.open.get_mut(&to.connection).filter(|_| code == 0) {
            connection.notes.owed_shards[listed as usize] = 0;
        }
        if code != 0 && self.profile(to.connection).keeps_only_last_error(to.header) {
            let mut writer = Writer::responding(to.header, 16);
            writer.message(response).expect("a refusal holds only its code");
            return self.delay(to, Awaited::Time(writer.finish()), Some(now + lists::ANSWERED_WITHIN));
        }
        self.respond_with_list(to, code, response);
    }

    /// `code` is the response's own.
    pub fn respond_with_list(&mut self, to: Responder, code: i16, response: &impl Encodable) {
        match code != 0 && self.profile(to.connection).may_overlook_errors() {
            true => self.refuse_unmistakably(to),
            false => self.respond(to, response),
        }
    }

    /// When the connection was first told to repeat a request after `changed`. That is `now` if it has not been yet.
    pub fn told_to_repeat(&mut self, id: ConnectionId, checksum: u32, changed: Tick, now: Point) -> Point {
        const KEPT: usize = 64;
        let Some(told) = self.open.get_mut(&id).map(|it| &mut it.notes.told_to_repeat) else { return now };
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
                return self.close(to.connection, Reason::Unanswerable);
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
            self.close(to.connection, Reason::CredentialRevoked);
        }
    }

    /// Ends a write that wants no answer.
    pub fn end_unawaited_write(&mut self, to: Responder, has_failed: bool) {
        if has_failed {
            // The only way to make a producer that reads no replies ask for metadata.
            self.close(to.connection, Reason::UnacknowledgedWriteFailed);
        }
        self.reply(to, Frame::default());
    }

    /// Ends the only open request, which an I/O thread has answered.
    pub fn release(&mut self, to: Responder) {
        if let Some(connection) = self.open.get_mut(&to.connection).filter(|it| it.answered == to.turn) {
            connection.answered += 1;
            self.outputs.push(Output::Release(to.connection));
        }
    }

    /// Answers the only open request with nothing. Its own answer is dropped, whenever that comes.
    pub fn give_up(&mut self, id: ConnectionId) {
        self.take_delayed(id);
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
                let is_large = to.memory + frame.len() >= LARGE_ANSWER_BYTES && !to.connection.is_tunnel();
                self.large_answers.extend(is_large.then_some(to.connection));
                self.reply(to, frame);
            }
            Err(why) => {
                tracing::debug!("cannot encode a response to {:?}: {why}", to.header.key);
                self.close(to.connection, Reason::Unanswerable);
            }
        }
    }

    /// With that end the requests that wait, such as a long fetch.
    pub fn close_those_with_leased_rights(&mut self) {
        let leased = self.open.iter().filter(|(_, it)| it.rights.as_ref().is_some_and(Rights::are_leased));
        for id in BTreeSet::from_iter(leased.map(|(&id, _)| id)) {
            self.close(id, Reason::RightsUnconfirmed);
        }
    }

    pub fn note_misrouted(&mut self, now: Moment, id: ConnectionId) {
        if self.is_open(id) && !self.timers.is_set(id, Timer::Misrouted) {
            self.set_timer(id, Timer::Misrouted, now + MISROUTED_MAY_STAY);
        }
    }

    pub fn drain_those_of_tunnels(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.extract_if(.., |output| match output {
            Output::Reply(id, _) | Output::Probe(id, _) | Output::Close(id) => id.is_tunnel(),
            _ => false,
        })
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }
}
