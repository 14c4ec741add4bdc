//! Client quotas.

use std::collections::BTreeMap;
use std::num::NonZero;

use shoal_metadata::{QuotaEntity, QuotaKey, Record};

use crate::draft::Draft;

pub fn change(draft: &mut Draft, entity: QuotaEntity, changes: BTreeMap<QuotaKey, Option<NonZero<u64>>>) {
    let before = draft.image().quotas().rates(&entity);
    let after = QuotaKey::ALL.map(|key| changes.get(&key).copied().unwrap_or(before[key as usize]));
    if after == before {
        return;
    }
    let described = changes.iter().map(|(key, rate)| match rate {
        Some(rate) => format!("{}={rate}", key.name()),
        None => format!("no {}", key.name()),
    });
    draft.note(format!("{entity} now has {}", Vec::from_iter(described).join(" and ")));
    draft.push(Record::QuotasChanged(Box::new(entity), after));
}
