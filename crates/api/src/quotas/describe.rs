//! DescribeClientQuotas.

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::describe_client_quotas_request::ComponentData;
use shoal_kafka_codec::messages::describe_client_quotas_response::{EntityData, EntryData, ValueData};
use shoal_kafka_codec::messages::{DescribeClientQuotasRequest, DescribeClientQuotasResponse};
use shoal_metadata::{EntityName, QuotaEntity, QuotaKey, Rates};

use super::{CLIENT_ID, IP, USER};
use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

const MATCH_EXACT: i8 = 0;
const MATCH_DEFAULT: i8 = 1;
const MATCH_SPECIFIED: i8 = 2;

impl Handler for DescribeClientQuotasRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Description
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let entries = check(&self.components).and(call.to.confirmed()).map(|()| {
            let matching = call.replicas.image().quotas().iter().filter(|(entity, _)| matches(&self, entity));
            matching.map(|(entity, rates)| describe(entity, rates)).collect()
        });
        let response = DescribeClientQuotasResponse::default()
            .with_error_code(entries.code())
            .with_error_message(entries.message())
            .with_entries(entries.ok());
        api.connections.respond(call.to, &response);
    }
}

/// After this there are at most two components.
fn check(components: &[ComponentData]) -> Result<(), Failure> {
    let invalid = |message| Err(Failure::new(ErrorCode::InvalidRequest, message));
    for (position, component) in components.iter().enumerate() {
        let (kind, earlier) = (component.entity_type.as_str(), &components[..position]);
        if kind.is_empty() || earlier.iter().any(|other| other.entity_type == component.entity_type) {
            return invalid("A filter names each type of entity at most once.");
        }
        if ![USER, CLIENT_ID, IP].contains(&kind) {
            return Err(Failure::new(ErrorCode::UnsupportedVersion, "There is no such type of entity."));
        }
        if kind == IP && components.len() > 1 {
            return invalid("An address cannot be combined with a user or a client id.");
        }
        let has_name = component._match.is_some();
        if !matches!(
            (component.match_type, has_name),
            (MATCH_EXACT, true) | (MATCH_DEFAULT | MATCH_SPECIFIED, false)
        ) {
            return invalid("An exact match needs a name, and no other may have one.");
        }
    }
    Ok(())
}

fn matches(request: &DescribeClientQuotasRequest, entity: &QuotaEntity) -> bool {
    let parts = [(USER, &entity.user), (CLIENT_ID, &entity.client_id), (IP, &EntityName::Absent)];
    parts.into_iter().all(|(kind, name)| {
        let asked = request.components.iter().find(|component| component.entity_type.as_str() == kind);
        match (asked, name) {
            (None, name) => !request.strict || *name == EntityName::Absent,
            (Some(_), EntityName::Absent) => false,
            (Some(asked), _) if asked.match_type == MATCH_SPECIFIED => true,
            (Some(asked), EntityName::Default) => asked.match_type == MATCH_DEFAULT,
            (Some(asked), EntityName::Named(name)) => asked._match.as_deref() == Some(name),
        }
    })
}

fn describe(entity: &QuotaEntity, rates: &Rates) -> EntryData {
    let parts =
        [(CLIENT_ID, &entity.client_id), (USER, &entity.user)].into_iter().filter_map(|(kind, name)| {
            let name = match name {
                EntityName::Named(name) => Some(name.clone().into()),
                EntityName::Default => None,
                EntityName::Absent => return None,
            };
            Some(EntityData::default().with_entity_type(kind.into()).with_entity_name(name))
        });
    let values = QuotaKey::ALL.into_iter().zip(rates).filter_map(|(key, &rate)| {
        Some(ValueData::default().with_key(key.name().into()).with_value(rate?.get() as f64))
    });
    EntryData::default().with_entity(parts.collect()).with_values(values.collect())
}
