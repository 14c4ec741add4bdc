//! DescribeClientQuotas: there are none, and none can be set. Kafka's configs tool asks before it lists users.

use shoal_wire::messages::{DescribeClientQuotasRequest, DescribeClientQuotasResponse};

use crate::Api;
use crate::handler::{Call, Handler};

impl Handler for DescribeClientQuotasRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        api.connections
            .respond(call.to, &DescribeClientQuotasResponse::default().with_entries(Some(Vec::new())));
    }
}
