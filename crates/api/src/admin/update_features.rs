//! UpdateFeatures, which raises the cluster version. No other feature can be changed.

use shoal_base::Version;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::update_features_request::FeatureUpdateKey;
use shoal_kafka_codec::messages::update_features_response::UpdatableFeatureResult;
use shoal_kafka_codec::messages::{UpdateFeaturesRequest, UpdateFeaturesResponse};
use shoal_metadata::Admin;

use super::{named_twice, rehearsed_if};
use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

/// From this version on, a response has no result for each feature.
const WHOLE_SINCE: i16 = 2;

impl Handler for UpdateFeaturesRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    /// As in Kafka 4, the updates fail or succeed together.
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let raise =
            wanted(&self.feature_updates).map(|to| rehearsed_if(self.validate_only, Admin::RaiseVersion(to)));
        let has_results = call.to.header.version < WHOLE_SINCE;
        api.forwarded_requests.run(call.now, call.to, vec![raise], move |_, mut outcomes| {
            let outcome = outcomes.take();
            let result = UpdatableFeatureResult::default()
                .with_feature(Version::FEATURE.into())
                .with_error_message(None);
            UpdateFeaturesResponse::default()
                .with_error_code(outcome.code())
                .with_error_message(outcome.message())
                .with_results(Vec::from_iter((has_results && outcome.is_ok()).then_some(result)))
        });
    }
}

fn wanted(updates: &[FeatureUpdateKey]) -> Result<Version, Failure> {
    let invalid = |message| Failure::new(ErrorCode::InvalidUpdateVersion, message);
    if updates.is_empty() || updates.iter().any(|update| &*update.feature != Version::FEATURE) {
        return Err(invalid(format!("The only feature that can be changed is {}.", Version::FEATURE)));
    }
    let [FeatureUpdateKey { max_version_level: level, .. }] = updates else { return Err(named_twice()) };
    u8::try_from(*level).map(Version).map_err(|_| invalid(format!("There is no cluster version {level}.")))
}
