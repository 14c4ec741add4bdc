//! InitProducerId. An id is its owner, this broker's registration ordinal and then a counter. No ordinal is given
//! twice, so ids are unique without a word to the controller or the disk. Metadata that was rolled back does give one
//! twice, and an id has room for only half a million, so each run counts from a random place.

use shoal_base::ProducerOwner;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::{InitProducerIdRequest, InitProducerIdResponse};
use shoal_replication::Replicas;

use crate::Api;
use crate::handler::{Call, Handler};

#[derive(Default)]
pub(crate) struct ProducerIds {
    given: u32,
}

impl ProducerIds {
    fn next(&mut self, replicas: &Replicas, owner: ProducerOwner) -> Option<i64> {
        let run = replicas.own_registration()?;
        self.given = self.given.checked_add(1)?;
        let count = ((run.incarnation().0 >> 33) as u32).checked_add(self.given)?;
        Some(owner.id(run.ordinal, count))
    }
}

impl Handler for InitProducerIdRequest {
    /// A producer that already has an id gets a new one, as it does from Kafka.
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let owner = api.connections.producer_owner(call.to.connection);
        let id = match self.transactional_id.as_deref() {
            Some(id) if id.is_empty() => Err(ErrorCode::InvalidRequest),
            None if (self.producer_id.0 == -1) != (self.producer_epoch == -1) => {
                Err(ErrorCode::InvalidRequest)
            }
            Some(_) => Err(ErrorCode::UnsupportedVersion),
            None => api.producer_ids.next(call.replicas, owner).ok_or(ErrorCode::CoordinatorLoadInProgress),
        };
        let response = InitProducerIdResponse::default();
        let response = match id {
            Ok(id) => response.with_producer_id(id.into()).with_producer_epoch(0),
            Err(error) => response.with_error_code(error.code()).with_producer_epoch(-1),
        };
        api.connections.respond(call.to, &response);
    }
}
