//! A request on its way from the socket to its handler.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, TunnelWrite, prefetch_value};
use shoal_kafka_codec::messages::{ApiKey, SaslAuthenticateRequest};
use shoal_kafka_codec::{Decoded, Density, Header, Malformed, Reader};
use shoal_metadata::Image;
use shoal_partitions::ReplicaHandle;
use smallvec::SmallVec;

use crate::admin::ReadIndexNeed;
use crate::cluster::TooNew;
use crate::data::Produce;
use crate::handler::Handler;
use crate::late_rules::LateRule;
use crate::security::{BARE_TOKEN, is_for_strangers};
use crate::table;

/// What any request takes in memory, however short it is. With this, limits on bytes bound numbers too.
const OVERHEAD_BYTES: usize = 1024;

const ABOUT_RECORDS: [ApiKey; 2] = [ApiKey::Produce, ApiKey::Fetch];

/// Kept in place if it is of an ordinary length, since nearly every request only drops it again.
pub(crate) type ClientId = SmallVec<[u8; 32]>;

/// The I/O thread that has read a request.
#[derive(Clone, Copy)]
pub struct Seat {
    pub thread: usize,
    /// How many requests its connection has sent to the data thread, with this one. It wraps.
    pub requests: u32,
}

pub struct Request {
    pub(crate) header: Header,
    pub(crate) handler: Box<dyn Handler>,
    pub(crate) client_id: ClientId,
    pub(crate) read_index_need: ReadIndexNeed,
    pub(crate) late_rule: LateRule,
    /// The handler's, which the scheduler can thus know while that is still in another core's cache.
    pub(crate) write_timeout: Option<Duration>,
    /// Whether its connection may have more to read behind it. The scheduler sets this.
    pub is_followed: bool,
    /// Whether it may have arrived before the answer to the one before it. Likewise.
    pub was_sent_ahead: bool,
    /// Whether its client has been out of reach since the one before it. Likewise.
    pub follows_outage: bool,
    memory: usize,
    decoded_memory: usize,
    /// The part of its memory that recompressing has added.
    growth: usize,
    /// Whether it was too slow to parse on the data thread. The scheduler sets this.
    pub was_costly: bool,
    /// Present while its connection is on an I/O thread.
    pub seat: Option<Seat>,
}

/// What a connection's next frame may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expected {
    AnyRequest,
    /// It is a stranger, who must not be able to have records unpacked and checked.
    Login,
    /// It is logging in after version 0 of SaslHandshake, whose tokens have no header.
    BareToken,
}

/// What an API's parser is given.
pub(crate) struct Unparsed<'a> {
    pub header: Header,
    pub body: Reader<'a>,
    pub frame: &'a [u8],
    /// For a part of the frame that is to outlast the parsing.
    pub keep: &'a dyn Fn(&[u8]) -> Bytes,
    pub longest_field: usize,
    pub density: Density,
    pub is_overdue: &'a dyn Fn() -> bool,
}

impl Request {
    /// See [`Self::is_quick_to_parse`].
    pub const LARGEST_QUICK_FRAME: usize = 2 << 20;

    /// Decodes a frame, given without its length, and checks any records in it.
    pub fn parse(frame: Bytes) -> Result<Self, Malformed> {
        Self::parse_with(&frame, &|part| frame.slice_ref(part), &|| false)
    }

    /// The same, but refuses the compressed batches that are unchecked when `is_overdue` turns true. No other
    /// part of a request can take long for its size.
    pub fn parse_until(frame: Bytes, is_overdue: &dyn Fn() -> bool) -> Result<Self, Malformed> {
        Self::parse_with(&frame, &|part| frame.slice_ref(part), is_overdue)
    }

    /// The same for a frame that stays where it is. A write copies its batches either way.
    pub fn parse_in_place(frame: &[u8], is_overdue: &dyn Fn() -> bool) -> Result<Self, Malformed> {
        Self::parse_with(frame, &Bytes::copy_from_slice, is_overdue)
    }

    fn parse_with(
        frame: &[u8],
        keep: &dyn Fn(&[u8]) -> Bytes,
        is_overdue: &dyn Fn() -> bool,
    ) -> Result<Self, Malformed> {
        let (header, client_id, body) = Header::read(frame)?;
        let client_id = SmallVec::from_slice(&client_id[..client_id.len().min(table::LONGEST_CLIENT_NAME)]);
        let Some(api) = table::find(header) else {
            if header.key != ApiKey::ApiVersions {
                return Err(header.unsupported());
            }
            let request = Self::new(Header { version: 0, ..header }, Box::new(TooNew), 0, 0);
            return Ok(Self { client_id, ..request });
        };
        let unparsed = Unparsed {
            header,
            body,
            frame,
            keep,
            longest_field: api.longest_field,
            density: api.density,
            is_overdue,
        };
        let Decoded { message, memory } = (api.parse)(unparsed)?;
        Ok(Self { client_id, ..Self::new(header, message, frame.len(), memory) })
    }

    /// A write that a gateway has parsed. `None` if it cannot be taken.
    pub(crate) fn of_tunnel(write: TunnelWrite, client_id: &[u8], image: &Image) -> Option<Self> {
        let header = Header { key: ApiKey::Produce, version: write.version, correlation: 0 };
        let request = Self::new(header, Box::new(Produce::of_tunnel(write, image)?), 0, 0);
        Some(Self { client_id: client_id.into(), ..request })
    }

    fn new(header: Header, handler: Box<dyn Handler>, frame_bytes: usize, decoded_memory: usize) -> Self {
        Self {
            header,
            read_index_need: handler.read_index_need(),
            late_rule: handler.late_rule(),
            write_timeout: handler.write_timeout(),
            handler,
            client_id: SmallVec::new(),
            memory: OVERHEAD_BYTES + frame_bytes + decoded_memory,
            decoded_memory,
            growth: 0,
            was_costly: false,
            seat: None,
            is_followed: false,
            was_sent_ahead: false,
            follows_outage: false,
        }
    }

    /// A hint that it will soon be looked at, for one that another core has parsed.
    pub fn prefetch(&self) {
        prefetch_value(&*self.handler);
    }

    /// A hint that these will soon be handled. In one pass their cache misses overlap.
    pub fn expect<'a>(requests: impl ExactSizeIterator<Item = &'a Self>, replicas: &'a ReplicaHandle) {
        let mut prefetch = replicas.prefetch(requests.len());
        requests.for_each(|request| request.handler.expect(replicas.image(), &mut prefetch));
        prefetch.finish();
    }

    /// An estimate of the bytes that it takes until it is answered. That can be forty times its frame.
    pub fn memory(&self) -> usize {
        self.memory
    }

    /// The part of that which grows with its fields, as the time that its handler takes does. Records add nothing.
    pub fn decoded_memory(&self) -> usize {
        self.decoded_memory
    }

    pub fn frame_bytes(&self) -> usize {
        self.memory - self.decoded_memory - self.growth - OVERHEAD_BYTES
    }

    pub(crate) fn grow(&mut self, bytes: usize) {
        self.memory += bytes;
        self.growth += bytes;
    }

    /// Whether [`Self::parse_until`] is quick with this frame, apart from decompressing, which can be interrupted.
    /// Records are only checked and copied, while every few bytes of another request become a field.
    pub fn is_quick_to_parse(frame: &[u8]) -> bool {
        let is_produce = frame.starts_with(&(ApiKey::Produce as i16).to_be_bytes());
        frame.len() <= if is_produce { Self::LARGEST_QUICK_FRAME } else { 256 << 10 }
    }

    /// Whether it is a write or a fetch. No rule for those needs to know the state of their socket exactly.
    pub fn is_about_records(&self) -> bool {
        ABOUT_RECORDS.contains(&self.header.key)
    }

    /// The same, of a frame.
    pub fn is_frame_about_records(frame: &[u8]) -> bool {
        ABOUT_RECORDS.iter().any(|&key| frame.starts_with(&(key as i16).to_be_bytes()))
    }

    /// Whether a frame is a write that wants no answer, without a look at its records.
    pub fn is_unawaited_write(frame: &[u8]) -> bool {
        matches!(Self::head_of_write(frame), Some((_, None)))
    }

    /// The client id of a write, and its time-out if it wants an answer. The beginning of its frame is enough.
    pub(crate) fn head_of_write(frame: &[u8]) -> Option<(&[u8], Option<Duration>)> {
        let (_, client_id, mut body) = Header::read(frame).ok().filter(|it| it.0.key == ApiKey::Produce)?;
        let (_, acks, timeout_ms) = (body.string().ok()?, body.i16().ok()?, body.i32().ok()?);
        let timeout = (acks != 0).then(|| Duration::from_millis(timeout_ms.max(0) as u64));
        Some((&client_id[..client_id.len().min(table::LONGEST_CLIENT_NAME)], timeout))
    }

    /// As [`Self::parse`], but only for what is expected.
    pub fn parse_as(expected: Expected, frame: Bytes) -> Result<Self, Malformed> {
        match expected {
            Expected::Login if !is_for_strangers(Header::read(&frame)?.0.key) => Err(Malformed::Premature),
            Expected::Login | Expected::AnyRequest => Self::parse(frame),
            Expected::BareToken => {
                let bytes = frame.len();
                Ok(Self::new(
                    BARE_TOKEN,
                    Box::new(SaslAuthenticateRequest::default().with_auth_bytes(frame)),
                    bytes,
                    0,
                ))
            }
        }
    }

    /// Whether [bare tokens](Expected::BareToken) follow it, until its connection is welcomed or closed.
    pub fn announces_bare_tokens(&self) -> bool {
        (self.header.key, self.header.version) == (ApiKey::SaslHandshake, 0)
    }

    /// Whether it may be handled while earlier requests of its connection wait for their answers.
    pub fn pipelines(&self) -> bool {
        self.header.key == ApiKey::Produce
    }

    /// Adds the in-sync followers to which `leader` would have to send this write, each once and with its bytes.
    pub fn followers(&mut self, image: &Image, leader: BrokerId, all: &mut Vec<(BrokerId, u64)>) {
        for (id, bytes) in self.handler.as_produce().into_iter().flat_map(|write| write.appends(image)) {
            let led = image.partition(id).filter(|partition| partition.leader == Some(leader));
            for follower in led.into_iter().flat_map(|it| it.in_sync()).filter(|&it| it != leader) {
                match all.iter_mut().find(|(known, _)| *known == follower) {
                    Some((_, sum)) => *sum += u64::from(bytes),
                    None => all.push((follower, bytes.into())),
                }
            }
        }
    }

    /// Whether this broker leads every partition to which it would append.
    pub(crate) fn is_led_by(&mut self, replicas: &mut shoal_partitions::ReplicaHandle) -> bool {
        self.appends_to(replicas.image()).into_iter().all(|id| replicas.leading(id).is_ok())
    }

    pub fn appends_to(&mut self, image: &Image) -> Vec<shoal_base::PartitionId> {
        self.handler.as_produce().into_iter().flat_map(|it| it.appends(image)).map(|(id, _)| id).collect()
    }

    /// For how long its client waits, if it is a produce request that wants an answer.
    pub fn write_timeout(&self) -> Option<Duration> {
        self.write_timeout
    }

    /// Whether it is a produce request that wants an answer. If its client has gone, that will send it again or
    /// has given it up, so it need not be carried out.
    pub fn is_awaited_write(&self) -> bool {
        self.write_timeout.is_some()
    }

    /// Whether it commits offsets. If its client has gone, that may have committed later ones since, so it must be dropped.
    pub fn is_commit(&self) -> bool {
        self.header.key == ApiKey::OffsetCommit
    }

    /// Whether it deletes committed offsets, or a share group's progress. If its client has gone, it must be dropped too.
    pub fn deletes_offsets(&self) -> bool {
        self.late_rule == LateRule::GroupOfOperator
    }

    /// Whether it is an operator's request that waits for the controller. If its client has gone, it must be dropped.
    pub fn awaits_read_index(&self) -> bool {
        self.read_index_need != ReadIndexNeed::None
    }

    /// Whether it comes from an admin client, which may give a request up and leave its socket open.
    pub fn is_of_operator(&self) -> bool {
        self.awaits_read_index() || self.deletes_offsets() || self.handler.is_of_outsider()
    }

    /// Whether it opens a connection that may turn out to be such a client's.
    pub fn may_precede_operator(&self) -> bool {
        self.handler.may_leave_socket_open()
    }

    /// Whether only a producer or a member of a group would send it.
    pub fn rules_out_operator(&self) -> bool {
        use ApiKey::*;
        self.is_about_records()
            || matches!(
                self.header.key,
                InitProducerId | JoinGroup | ConsumerGroupHeartbeat | ShareGroupHeartbeat | ShareFetch
            )
    }

    /// Whether it does nothing without a read index, as is so of every change to the cluster.
    pub(crate) fn requires_read_index(&self) -> bool {
        self.read_index_need == ReadIndexNeed::Required
    }
}

/// Bodies are left out: they hold what people would not want in a log.
impl fmt::Debug for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} v{} #{}", self.header.key, self.header.version, self.header.correlation)
    }
}
