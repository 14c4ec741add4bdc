//! ApiVersions, the first request on a connection.

use shoal_base::{Version, Versions};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::api_versions_response::{
    ApiVersion, FinalizedFeatureKey, SupportedFeatureKey,
};
use shoal_kafka_codec::messages::{ApiVersionsRequest, ApiVersionsResponse};

use crate::handler::{Call, Handler};
use crate::{Api, table};

const FEATURES_SINCE: i16 = 3;
/// Clients that know of KIP-890 use it only if this is finalized.
const TRANSACTION_VERSION: (&str, i16) = ("transaction.version", 2);

impl Handler for ApiVersionsRequest {
    fn may_leave_socket_open(&self) -> bool {
        crate::connections::ClientProfile::may_leave_socket_open(self)
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        api.connections.note_greeting(call.to.connection, &self);
        if api.connections.profile(call.to.connection).has_just_been_made()
            && call.replicas.image().version >= crate::gateway::SINCE
            && api.repeated_deletions.are_recent(call.now.at)
            && let Some((_, client)) = api.connections.client_name(call.to.connection)
        {
            api.gateway.tell_all(shoal_base::TunnelMessage::Started(client), call.replicas);
        }
        // Java asks for metadata over a connection that it has before it opens another, so a broker that
        // is cut off must keep new connections from becoming usable too.
        let Some(call) = api.unless_cut_off(call) else { return };
        // From version 5 a client may say which broker of which cluster it meant to reach (KIP-1242).
        let ours = call.replicas.image().cluster;
        let error = match (&self.cluster_id, self.node_id) {
            (None, -1) => None,
            (None, _) | (_, -1) => Some(ErrorCode::InvalidRequest),
            (Some(cluster), _) if **cluster != ours.to_string() => Some(ErrorCode::RebootstrapRequired),
            (Some(_), broker) if broker == api.me.0 => None,
            // Kafka answers REBOOTSTRAP_REQUIRED here too, on which Java 4.4.0 closes its healthy connections, and may
            // throw or hang. The client needs only fresh metadata, which it can get here, and then a new connection.
            (Some(_), _) => {
                api.connections.note_misrouted(call.now.at, call.to.connection);
                None
            }
        };
        if api.connections.profile(call.to.connection).may_search_only_on_disconnect()
            && let Some(origin) = api.connections.origin(call.to.connection)
        {
            api.transactions.hang_ups.handle_greeting(
                call.now.at,
                call.to.connection,
                origin.address.ip(),
                &self,
            );
        }
        let mut response = response(error, call.replicas.image().version);
        if call.to.header.version >= FEATURES_SINCE {
            add_features(&mut response, api.versions, call.replicas.image().version);
        }
        api.connections.respond(call.to, &response);
    }
}

/// ApiVersions in a version that we do not know. The answer is in version 0, which every client reads.
pub(crate) struct TooNew;

impl Handler for TooNew {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        api.connections
            .respond(call.to, &response(Some(ErrorCode::UnsupportedVersion), call.replicas.image().version));
    }
}

fn add_features(response: &mut ApiVersionsResponse, supported: Versions, active: Version) {
    let supported = SupportedFeatureKey::default()
        .with_name(Version::FEATURE.into())
        .with_min_version(supported.oldest.0.into())
        .with_max_version(supported.newest.0.into());
    let finalized = FinalizedFeatureKey::default()
        .with_name(Version::FEATURE.into())
        .with_min_version_level(active.0.into())
        .with_max_version_level(active.0.into());
    let (name, level) = TRANSACTION_VERSION;
    response.supported_features = vec![
        supported,
        SupportedFeatureKey::default().with_name(name.into()).with_min_version(level).with_max_version(level),
    ];
    response.finalized_features = vec![
        finalized,
        FinalizedFeatureKey::default()
            .with_name(name.into())
            .with_min_version_level(level)
            .with_max_version_level(level),
    ];
    // It only rises, so it can be its own epoch.
    response.finalized_features_epoch = active.0.into();
}

fn response(error: Option<ErrorCode>, active: Version) -> ApiVersionsResponse {
    let apis = table::advertised(active).map(|(key, versions)| {
        ApiVersion::default()
            .with_api_key(key)
            .with_min_version(*versions.start())
            .with_max_version(*versions.end())
    });
    ApiVersionsResponse::default()
        .with_error_code(error.map_or(0, |error| error.code()))
        .with_api_keys(apis.collect())
}
