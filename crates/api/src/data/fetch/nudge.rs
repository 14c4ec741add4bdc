//! Makes consumers ask for metadata after a broker has been fenced.
//!
//! A consumer whose fetch waits at a machine without power hears nothing until its own time-out, and Kafka's protocol
//! cannot push metadata. But most consumers also fetch from other brokers. Each of those answers one fetch with an
//! error after which the consumer asks for metadata, and so learns of the new leaders.
//!
//! The errors are ones that Kafka gives too, and that clients handle without telling the application. No connection is
//! closed and no producer is touched, so a nudge cannot make a client write anything twice.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashSet;
use shoal_base::{BrokerId, Moment, earliest, mark};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::FetchResponse;
use shoal_kafka_codec::messages::fetch_response::{FetchableTopicResponse, PartitionData};
use shoal_metadata::{BrokerState, Delta, Image};
use uuid::Uuid;

use crate::ConnectionId;

/// librdkafka, which keeps no fetch sessions, asks for metadata at the broker that it last wrote to, counting in whole
/// seconds. After this long that is no longer the dead one.
const DELAY_WITHOUT_SESSION: Duration = Duration::from_secs(1);
/// A round lasts long enough for a consumer that was between two fetches to send the next.
const ROUND: Duration = Duration::from_secs(2);
/// The least time from the start of one round to the next. It doubles with each round, so that brokers that keep coming
/// and going cost a consumer two requests for metadata a minute.
const SHORTEST_GAP: Duration = Duration::from_millis(500);
const LONGEST_GAP: Duration = Duration::from_secs(30);
/// After this long without a round, the gap is the shortest again.
const CALM_AFTER: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Nudges {
    /// `None` until the first image, whose fenced brokers are no news.
    fenced: Option<BTreeSet<BrokerId>>,
    next_round_at: Option<Moment>,
    /// When the last round began, and how long after that the next may.
    last_round: Option<(Moment, Duration)>,
    round: Option<Round>,
}

struct Round {
    ends_at: Moment,
    /// Until then only consumers with a session are nudged.
    widens_at: Option<Moment>,
    nudged: FxHashSet<ConnectionId>,
}

impl Nudges {
    pub fn handle_image(&mut self, now: Moment, image: &Image, delta: &Delta) {
        if delta.brokers.is_empty() && !delta.everything {
            return;
        }
        let fenced = image.brokers().filter(|broker| broker.health.broker_state == BrokerState::Fenced);
        let fenced = BTreeSet::from_iter(fenced.map(|broker| broker.id()));
        if self.fenced.as_ref().is_some_and(|before| !fenced.is_subset(before)) {
            let allowed_at = self.last_round.map_or(now, |(began, gap)| now.max(began + gap));
            mark!("api: a nudge is put off because the last was recent", if allowed_at > now);
            self.next_round_at.get_or_insert(allowed_at);
        }
        self.fenced = Some(fenced);
    }

    /// Returns whether fetches that are already waiting have become due for a nudge.
    pub fn poll(&mut self, now: Moment) -> bool {
        self.round.take_if(|round| round.ends_at <= now);
        if self.next_round_at.take_if(|at| *at <= now).is_none() {
            return self.round.as_mut().and_then(|round| round.widens_at.take_if(|at| *at <= now)).is_some();
        }
        let gap = match self.last_round {
            Some((began, gap)) if now - began < CALM_AFTER => LONGEST_GAP.min(2 * gap),
            _ => SHORTEST_GAP,
        };
        self.last_round = Some((now, gap));
        let widens_at = Some(now + DELAY_WITHOUT_SESSION);
        self.round = Some(Round { ends_at: now + ROUND, widens_at, nudged: FxHashSet::default() });
        true
    }

    pub fn is_in_a_round(&self) -> bool {
        self.round.is_some()
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.next_round_at,
            self.round.as_ref().map(|round| round.widens_at.unwrap_or(round.ends_at)),
        ])
    }

    /// The answer that this connection's waiting fetch gets in place of records, if it is owed one. `first` gives one of
    /// the partitions that the fetch asks for.
    ///
    /// Only fetches that name topics by id are nudged. Older clients may not know these errors, and Sarama would pause
    /// for two seconds and still not leave the dead broker.
    pub fn take(
        &mut self,
        connection: ConnectionId,
        has_session: bool,
        first: impl FnOnce() -> Option<(Uuid, i32)>,
    ) -> Option<FetchResponse> {
        let round = self.round.as_mut().filter(|round| has_session || round.widens_at.is_none())?;
        let (topic, index) = first().filter(|_| round.nudged.insert(connection))?;
        let response = FetchResponse::default();
        if has_session {
            mark!("api: a consumer is nudged through its fetch session");
            return Some(response.with_error_code(ErrorCode::FetchSessionTopicIdError.code()));
        }
        let partition = PartitionData::default()
            .with_partition_index(index)
            .with_error_code(ErrorCode::NotLeaderOrFollower.code())
            .with_high_watermark(-1);
        let topic = FetchableTopicResponse::default().with_topic_id(topic).with_partitions(vec![partition]);
        Some(response.with_responses(vec![topic]))
    }
}
