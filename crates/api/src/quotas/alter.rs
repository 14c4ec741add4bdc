//! AlterClientQuotas. A key that would not be enforced is refused, so that nobody relies on it.

use std::collections::BTreeMap;
use std::num::NonZero;

use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::alter_client_quotas_request::{EntityData, EntryData, OpData};
use shoal_kafka_codec::messages::{
    AlterClientQuotasRequest, AlterClientQuotasResponse, alter_client_quotas_response,
};
use shoal_metadata::{Admin, EntityName, QuotaEntity, QuotaKey};

use super::{CLIENT_ID, USER};
use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::copying::Planned;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

impl Handler for AlterClientQuotasRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let planned = Planned::read(call.replicas.image(), &call.to.rights, &self.unknown_tagged_fields);
        let step = |entry: &EntryData| {
            let planned = planned.clone()?;
            let change =
                Admin::ChangeQuotas { entity: entity(&entry.entity)?, changes: changes(&entry.ops)? };
            Ok(if self.validate_only { Admin::Rehearse(Box::new(change)) } else { planned.stamp(change) })
        };
        let steps = self.entries.iter().map(step).collect();
        api.forwarded_requests.run(call.now, call.to, steps, move |_, mut outcomes| {
            let entries = self.entries.iter().map(|entry| {
                let outcome = outcomes.take();
                outcome_for(entry, outcome.code()).with_error_message(outcome.message())
            });
            AlterClientQuotasResponse::default().with_entries(entries.collect())
        });
    }
}

pub(crate) fn outcome_for(entry: &EntryData, code: i16) -> alter_client_quotas_response::EntryData {
    let parts = entry.entity.iter().map(|part| {
        alter_client_quotas_response::EntityData::default()
            .with_entity_type(part.entity_type.clone())
            .with_entity_name(part.entity_name.clone())
    });
    alter_client_quotas_response::EntryData::default().with_error_code(code).with_entity(parts.collect())
}

fn entity(parts: &[EntityData]) -> Result<QuotaEntity, Failure> {
    if parts.is_empty() {
        return Err(invalid("A quota needs a user, a client id, or both."));
    }
    let mut entity = QuotaEntity { user: EntityName::Absent, client_id: EntityName::Absent };
    for part in parts {
        let place = match part.entity_type.as_str() {
            USER => &mut entity.user,
            CLIENT_ID => &mut entity.client_id,
            _ => return Err(invalid("Shoal has quotas only for users and client ids.")),
        };
        *place = match part.entity_name.as_deref() {
            _ if *place != EntityName::Absent => return Err(invalid("The entity names one type twice.")),
            Some("") => return Err(invalid("A name cannot be empty.")),
            Some(name) => EntityName::Named(name.to_owned()),
            None => EntityName::Default,
        };
    }
    Ok(entity)
}

fn changes(ops: &[OpData]) -> Result<BTreeMap<QuotaKey, Option<NonZero<u64>>>, Failure> {
    let mut changes = BTreeMap::new();
    for op in ops {
        let Some(key) = QuotaKey::ALL.into_iter().find(|key| op.key.as_str() == key.name()) else {
            // Tools remove every key that they know when they delete an entity.
            if op.remove {
                continue;
            }
            return Err(invalid("Shoal enforces only producer_byte_rate and consumer_byte_rate."));
        };
        let is_whole = op.value.fract() == 0.0 && op.value <= i64::MAX as f64;
        let rate = match NonZero::new(op.value as u64) {
            _ if op.remove => None,
            Some(rate) if is_whole => Some(rate),
            _ => return Err(invalid("A quota is a whole number of bytes a second, above zero.")),
        };
        if changes.insert(key, rate).is_some() {
            return Err(invalid("The entry changes one quota twice."));
        }
    }
    Ok(changes)
}

fn invalid(message: &'static str) -> Failure {
    Failure::new(ErrorCode::InvalidRequest, message)
}
