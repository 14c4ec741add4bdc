//! FindCoordinator. The first use of any group, or of any transactional id, creates the topic that they all live in.
//!
//! A broker that is cut off names its best guess before it hangs up. KafkaJS ends for good if no broker names any, and
//! kafka-go asks only the first that it can connect to. A wrong guess is refused by the broker that it names.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use shoal_base::PartitionId;
use shoal_kafka_codec::messages::find_coordinator_response::Coordinator;
use shoal_kafka_codec::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Broker, Endpoint, Operation};
use shoal_partitions::ReplicaHandle;

use crate::connections::Reason;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::transactions::tell_of_search;
use crate::{Api, ConnectionId};

const GROUP: i8 = 0;
const TRANSACTION: i8 = 1;
const NOBODY: BrokerId = BrokerId(-1);

impl Handler for FindCoordinatorRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let sends_away = api.sends_away(&call);
        let Call { now, replicas, to } = call;
        let (kind, image) = (self.key_type, replicas.image());
        let mut find = |topic, key: &str| {
            let home = shoal_coordinator::home_of(image, topic, key);
            if home.is_none() && !sends_away {
                api.forwarded_requests.create_unasked(topic, || shoal_coordinator::creation(topic));
            }
            let leader = home.and_then(|home| image.broker(likely_leader(replicas, home, to.connection)?));
            let found =
                leader.filter(|leader| leader.is_live()).and_then(|it| Some((it, it.endpoint(to.listener)?)));
            found.ok_or(ErrorCode::CoordinatorNotAvailable.into())
        };
        let mut answer = |key: StrBytes| {
            let found = match kind {
                GROUP => {
                    let right = to.rights.on_group(image, Operation::Describe, &key);
                    right.map_err(Failure::from).and_then(|()| find(shoal_groups::TOPIC, &key))
                }
                TRANSACTION => {
                    let right = to.rights.on_transactional_id(image, Operation::Describe, &key);
                    right.map_err(Failure::from).and_then(|()| find(shoal_transactions::TOPIC, &key))
                }
                _ => Err(Failure::new(
                    ErrorCode::UnsupportedVersion,
                    "The state of a share group is at its group's coordinator.",
                )),
            };
            describe(found).with_key(key)
        };
        let response = FindCoordinatorResponse::default();
        let response = if to.header.version >= 4 {
            response.with_coordinators(self.coordinator_keys.into_iter().map(answer).collect())
        } else {
            let Coordinator { node_id, host, port, error_code, error_message, .. } = answer(self.key.clone());
            let client = api.connections.profile(to.connection);
            if kind == TRANSACTION && error_code == 0 && client.may_search_only_on_disconnect() {
                tell_of_search(now, replicas, &self.key);
            }
            if kind == GROUP
                && error_code == 0
                && client.may_search_only_on_disconnect()
                && let Some(notes) = api.connections.notes(to.connection)
            {
                notes.referred_to = Some(shoal_base::BrokerId(node_id.0));
            }
            let response = response.with_error_code(error_code).with_error_message(error_message);
            response.with_node_id(node_id).with_host(host).with_port(port)
        };
        // An old image must refuse nothing, since some errors are final.
        let is_found = response.error_code == 0 && response.coordinators.iter().all(|it| it.error_code == 0);
        let connection = to.connection;
        if is_found || !sends_away {
            api.connections.respond(to, &response);
        }
        if sends_away {
            api.connections.close(connection, Reason::CutOff);
        }
    }
}

/// If a cut has stopped the leader on record, each connection is told one of those that may have succeeded it.
fn likely_leader(
    replicas: &ReplicaHandle,
    home: PartitionId,
    asker: ConnectionId,
) -> Option<shoal_base::BrokerId> {
    let partition = replicas.image().partition(home)?;
    if let Some((leader, _)) = replicas.leader_of(home).filter(|_| !replicas.is_led_in_vain(partition)) {
        return Some(leader);
    }
    let others = partition.in_sync().filter(|&it| Some(it) != partition.leader);
    let beyond = others.filter(|it| replicas.is_cut_off() || replicas.beyond_a_cut().contains(it));
    beyond.max_by_key(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one((asker, it)))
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
