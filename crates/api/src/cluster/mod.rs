//! Questions that any broker answers from its own image.

mod api_versions;
mod describe_cluster;
mod describe_configs;
mod describe_log_dirs;
mod describe_quorum;
mod describe_topic_partitions;
mod list_config_resources;
mod list_partition_reassignments;
mod metadata;
mod missing_topics;
mod stopped_leaders;

use shoal_base::BrokerId;
use shoal_kafka_codec::messages::ApiKey;
use shoal_metadata::{Broker, Image};

use crate::Api;
use crate::connections::Reason;
use crate::handler::Call;

pub(crate) use api_versions::TooNew;
pub(crate) use metadata::{MetadataCache, write_broker};
pub(crate) use missing_topics::MissingTopics;

/// What any stock client needs in order to start, at a cluster that has no controller at all.
const MOST_ANSWERS_IN_DOUBT: u8 = 5;
/// The connection may carry writes that succeed. Librdkafka makes the next one at once, unless its last is younger than 10 s.
const LEAST_STAY_IN_DOUBT: std::time::Duration = std::time::Duration::from_secs(12);

impl Api {
    /// Hangs up if this broker hears from no other, or gets no metadata. Its image may be long out of date, and a
    /// client that got any answer would keep asking here instead of trying another broker.
    ///
    /// One that hears only some cannot tell whether the rest have a controller. So it answers, but not for ever.
    pub(crate) fn unless_cut_off<'a>(&mut self, call: Call<'a>) -> Option<Call<'a>> {
        if !self.sends_away(&call) {
            return Some(call);
        }
        match call.to.header.key {
            // Later on, a reset could cost earlier answers.
            ApiKey::ApiVersions => self.connections.close(call.to.connection, Reason::CutOffAtStart),
            _ => self.connections.close(call.to.connection, Reason::CutOff),
        }
        None
    }

    /// The verdict behind [`Self::unless_cut_off`]. To be asked once for a request.
    pub(crate) fn sends_away(&mut self, call: &Call<'_>) -> bool {
        let in_doubt = self
            .connections
            .count_answers_in_doubt(call.to.connection, !call.replicas.beyond_a_cut().is_empty());
        let may_stay = in_doubt <= MOST_ANSWERS_IN_DOUBT
            || self.connections.profile(call.to.connection).reconnects_slowly()
                && self.connections.has_shown_purpose(call.to.connection)
                && self
                    .connections
                    .fence(call.to.connection)
                    .is_some_and(|it| call.now.at - it.opened.at < LEAST_STAY_IN_DOUBT);
        call.replicas.is_cut_off() || self.troubles.lacks_metadata || !may_stay
    }

    /// Where clients are told to send admin requests. Any broker can take them.
    fn controller(&self, image: &Image, listener: Option<&str>) -> BrokerId {
        self.quorum
            .controller
            .filter(|&id| image.broker(id).is_some_and(|it| serves(it, listener)))
            .unwrap_or(self.me)
    }
}

/// Whether the clients of a listener can use the broker.
pub(crate) fn serves(broker: &Broker, listener: Option<&str>) -> bool {
    broker.is_live() && broker.endpoint(listener).is_some()
}
