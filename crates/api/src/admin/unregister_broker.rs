//! UnregisterBroker, which says that a broker is going for good. Kafka forgets it at once and leaves its
//! copies to the operator; Shoal drains it.

use shoal_base::BrokerId;
use shoal_kafka_codec::messages::{UnregisterBrokerRequest, UnregisterBrokerResponse};
use shoal_metadata::Admin;

use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::failure::Outcome;
use crate::handler::{Call, Handler};

impl Handler for UnregisterBrokerRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let drain = Admin::Drain { broker: BrokerId(self.broker_id.0), cancel: false };
        api.forwarded_requests.run(call.now, call.to, vec![Ok(drain)], |_, mut outcomes| {
            let outcome = outcomes.take();
            UnregisterBrokerResponse::default()
                .with_error_code(outcome.code())
                .with_error_message(outcome.message())
        });
    }
}
