//! DescribeCluster: the brokers, and which of them is the controller.

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_cluster_response::DescribeClusterBroker;
use shoal_kafka_codec::messages::{DescribeClusterRequest, DescribeClusterResponse};

use crate::Api;
use crate::handler::{Call, Handler};

const BROKER_ENDPOINTS: i8 = 1;
const CONTROLLER_ENDPOINTS: i8 = 2;

impl Handler for DescribeClusterRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Some(call) = api.unless_cut_off(call) else { return };
        if self.endpoint_type != BROKER_ENDPOINTS {
            let error = match self.endpoint_type {
                CONTROLLER_ENDPOINTS => ErrorCode::MismatchedEndpointType,
                _ => ErrorCode::UnsupportedEndpointType,
            };
            let response =
                DescribeClusterResponse::default().with_error_code(error.code()).with_error_message(Some(
                    "Shoal has no separate controllers: use --bootstrap-server.".into(),
                ));
            return api.connections.respond(call.to, &response);
        }
        let image = call.replicas.image();
        let brokers = image.brokers().filter(|broker| broker.is_live() || self.include_fenced_brokers);
        let brokers = brokers.filter_map(|broker| Some((broker, broker.endpoint(call.to.listener)?)));
        let brokers = brokers.map(|(broker, endpoint)| {
            DescribeClusterBroker::default()
                .with_broker_id(broker.id().0.into())
                .with_host(endpoint.host.clone().into())
                .with_port(endpoint.port.into())
                .with_rack((!broker.rack().is_empty()).then(|| broker.rack().to_owned().into()))
                .with_is_fenced(!broker.is_live())
        });
        let mut response = DescribeClusterResponse::default()
            .with_cluster_id(image.cluster.to_string().into())
            .with_controller_id(api.controller(image, call.to.listener).0.into())
            .with_brokers(brokers.collect());
        if self.include_cluster_authorized_operations {
            response.cluster_authorized_operations = call.to.rights.cluster_operations(image);
        }
        api.connections.respond(call.to, &response);
    }
}
