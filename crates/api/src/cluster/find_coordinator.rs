//! FindCoordinator: no broker coordinates groups or transactions, and this says so.
//!
//! It is advertised all the same, because librdkafka before 2.11.1 sends lz4 only to brokers that have it.

use shoal_wire::messages::find_coordinator_response::Coordinator;
use shoal_wire::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};
use shoal_wire::{ErrorCode, StrBytes};

use crate::Api;
use crate::request::{Call, Handler};

/// Not one that clients retry, or they would wait for ever.
const ERROR: i16 = ErrorCode::UnsupportedVersion.code();
const REASON: Option<StrBytes> = Some(StrBytes::from_static_str(
    "Shoal has no consumer groups or transactions: assign partitions, and set no group.id or transactional.id.",
));
const NOBODY: BrokerId = BrokerId(-1);

impl Handler for FindCoordinatorRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let response = FindCoordinatorResponse::default();
        let response = if call.to.header.version < 4 {
            response.with_error_code(ERROR).with_error_message(REASON).with_node_id(NOBODY)
        } else {
            let refusal =
                Coordinator::default().with_error_code(ERROR).with_error_message(REASON).with_node_id(NOBODY);
            let refusals = self.coordinator_keys.into_iter().map(|key| refusal.clone().with_key(key));
            response.with_coordinators(refusals.collect())
        };
        api.connections.respond(call.to, &response);
    }
}
