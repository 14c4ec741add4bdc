//! Kafka's client quotas: how many bytes a second a user or a client id may write to one broker, and read from it.

use std::fmt;
use std::num::NonZero;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::access::Spellings;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum QuotaKey {
    ProducerByteRate,
    ConsumerByteRate,
}

impl QuotaKey {
    pub const ALL: [Self; 2] = [Self::ProducerByteRate, Self::ConsumerByteRate];

    pub fn name(self) -> &'static str {
        match self {
            Self::ProducerByteRate => "producer_byte_rate",
            Self::ConsumerByteRate => "consumer_byte_rate",
        }
    }
}

/// What an entity says about the user, or about the client id.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EntityName {
    Named(String),
    /// Each that has no quota of its own gets one of this size.
    Default,
    /// It is not part of the entity, so all share the quota.
    Absent,
}

/// Whom a quota is for. At least one of the two is not absent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QuotaEntity {
    pub user: EntityName,
    pub client_id: EntityName,
}

impl fmt::Display for QuotaEntity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part = |kind, name: &EntityName| match name {
            EntityName::Named(name) => Some(format!("{kind} {name:?}")),
            EntityName::Default => Some(format!("each {kind}")),
            EntityName::Absent => None,
        };
        let parts = [part("user", &self.user), part("client id", &self.client_id)];
        f.write_str(&Vec::from_iter(parts.into_iter().flatten()).join(" with "))
    }
}

/// Bytes a second, in the order of [`QuotaKey::ALL`].
pub type Rates = [Option<NonZero<u64>>; 2];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Quotas {
    /// Each entity has at least one rate.
    entities: OrdMap<QuotaEntity, Rates>,
    spellings: Spellings,
}

shoal_base::stored_form! {
    struct Quotas {
        #[serde(deserialize_with = "crate::careful::map")]
        entities: OrdMap<QuotaEntity, Rates>,
    }
    without spellings
}

impl Quotas {
    pub fn is_empty(&self) -> bool {
        self.entities.is_empty()
    }

    /// A quick test that nothing changed. It may miss that nothing did.
    pub fn is_same_as(&self, other: &Self) -> bool {
        self.entities.ptr_eq(&other.entities)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&QuotaEntity, &Rates)> {
        self.entities.iter()
    }

    pub fn rates(&self, entity: &QuotaEntity) -> Rates {
        self.entities.get(entity).copied().unwrap_or_default()
    }

    /// The quota that holds for a client, and the entity that set it. The order is Kafka's: whatever names the
    /// user comes first, then the default user, then what leaves the user out; and likewise for the client id.
    pub fn find(&self, key: QuotaKey, user: &str, client_id: &str) -> Option<(QuotaEntity, NonZero<u64>)> {
        let choices = |name: &str| [EntityName::Named(name.into()), EntityName::Default, EntityName::Absent];
        let named = self.entities.keys().filter_map(|entity| match &entity.user {
            EntityName::Named(name) => Some(name),
            _ => None,
        });
        let spelled = self.spellings.of(user, named).iter().cloned().map(EntityName::Named);
        let mut entities = spelled.chain(choices(user)).flat_map(|user| {
            choices(client_id).map(|client_id| QuotaEntity { user: user.clone(), client_id })
        });
        entities.find_map(|entity| self.rates(&entity)[key as usize].map(|rate| (entity, rate)))
    }

    pub(crate) fn set(&mut self, entity: QuotaEntity, rates: Rates) {
        self.spellings = Spellings::default();
        if rates == Rates::default() {
            self.entities.remove(&entity);
        } else {
            self.entities.insert(entity, rates);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::EntityName::{Absent, Default, Named};
    use super::*;

    #[test]
    fn a_quota_holds_under_kafkas_name_for_a_certificate() {
        let (mut quotas, rate) = (Quotas::default(), NonZero::new(7));
        let find = |quotas: &Quotas| {
            quotas.find(QuotaKey::ProducerByteRate, "EMAIL=a@b,CN=ann", "app").map(|it| it.1)
        };
        assert_eq!(find(&quotas), None);
        let user = Named("1.2.840.113549.1.9.1=#1603614062,CN=ann".into());
        quotas.set(QuotaEntity { user, client_id: Absent }, [rate, None]);
        assert_eq!(find(&quotas), rate);
    }

    #[test]
    fn the_most_particular_quota_holds_in_kafkas_order() {
        let (ann, app) = (|| Named("ann".into()), || Named("app".into()));
        let order = [
            (ann(), app()),
            (ann(), Default),
            (ann(), Absent),
            (Default, app()),
            (Default, Default),
            (Default, Absent),
            (Absent, app()),
            (Absent, Default),
        ];
        let mut quotas = Quotas::default();
        for (user, client_id) in order.into_iter().rev() {
            let entity = QuotaEntity { user, client_id };
            quotas.set(entity.clone(), [NonZero::new(1), None]);
            assert_eq!(quotas.find(QuotaKey::ProducerByteRate, "ann", "app").unwrap().0, entity);
            assert_eq!(quotas.find(QuotaKey::ConsumerByteRate, "ann", "app"), None);
        }
    }
}
