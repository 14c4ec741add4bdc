//! FindCoordinator. The first use of any group creates the topic that they all live in.

use shoal_groups::{TOPIC, home_of};
use shoal_kafka_codec::messages::find_coordinator_response::Coordinator;
use shoal_kafka_codec::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Broker, Endpoint, Operation};
use shoal_replication::Replicas;

use crate::Api;
use crate::connections::Responder;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

const GROUP: i8 = 0;
const TRANSACTION: i8 = 1;
const NOBODY: BrokerId = BrokerId(-1);

impl Handler for FindCoordinatorRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Some(Call { replicas, to, .. }) = api.unless_cut_off(call) else { return };
        let kind = self.key_type;
        let mut answer = |key: StrBytes| {
            let found = match kind {
                GROUP => find(replicas, &to, &key),
                _ => Err(unsupported(kind, to.header.version)),
            };
            if found.code() == ErrorCode::CoordinatorNotAvailable.code()
                && replicas.image().topic_named(TOPIC).is_none()
            {
                api.forwarded_requests.create_unasked(TOPIC, shoal_groups::creation);
            }
            describe(found).with_key(key)
        };
        let response = FindCoordinatorResponse::default();
        let response = if to.header.version >= 4 {
            response.with_coordinators(self.coordinator_keys.into_iter().map(answer).collect())
        } else {
            let Coordinator { node_id, host, port, error_code, error_message, .. } = answer(self.key);
            let response = response.with_error_code(error_code).with_error_message(error_message);
            response.with_node_id(node_id).with_host(host).with_port(port)
        };
        api.connections.respond(to, &response);
    }
}

/// Not an error that clients retry, or they would wait for ever.
fn unsupported(kind: i8, version: i16) -> Failure {
    let code = match (kind, version) {
        // Librdkafka, which asks in these versions, retries all but this. Java would drop the message that comes with it.
        (TRANSACTION, ..=2) => ErrorCode::TransactionalIdAuthorizationFailed,
        _ => ErrorCode::UnsupportedVersion,
    };
    Failure::new(code, "Shoal has no transactions or share groups: set no transactional.id.")
}

fn find<'a>(
    replicas: &'a Replicas,
    to: &Responder,
    group: &str,
) -> Result<(&'a Broker, &'a Endpoint), Failure> {
    let image = replicas.image();
    to.rights.on_group(image, Operation::Describe, group)?;
    let leader = home_of(image, group).and_then(|home| image.broker(replicas.leader_of(home)?.0));
    Ok(leader
        .filter(|leader| leader.is_live())
        .and_then(|it| Some((it, it.endpoint(to.listener)?)))
        .ok_or(ErrorCode::CoordinatorNotAvailable)?)
}

fn describe(found: Result<(&Broker, &Endpoint), Failure>) -> Coordinator {
    let coordinator =
        Coordinator::default().with_error_code(found.code()).with_error_message(found.message());
    let Ok((broker, endpoint)) = found else { return coordinator.with_node_id(NOBODY).with_port(-1) };
    coordinator
        .with_node_id(broker.id().0.into())
        .with_host(endpoint.host.clone().into())
        .with_port(endpoint.port.into())
}
