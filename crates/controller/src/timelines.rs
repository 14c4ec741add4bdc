//! Begins the cluster's [timelines](shoal_metadata::Ownership), and decides on an operator's claim of the object store.
//!
//! The broker that is the controller does a claim's work in the store. It counts once that broker has reported it done.

use std::mem;

use rand::RngExt;
use rand::rngs::SmallRng;
use shoal_base::{BrokerId, Version, mark};
use shoal_metadata::{
    Broker, Image, Ownership, Refusal, RefusalKind, Relation, StoreClaim, StoreTrouble, TierChange, Timeline,
    TimelineId, TimelineReport, words,
};

use crate::draft::Draft;
use crate::tiers::push;

#[derive(Default)]
pub struct Timelines {
    may_be_a_clone: bool,
    must_end: bool,
}

impl Timelines {
    pub fn hear(&mut self, may_be_a_clone: bool) {
        self.must_end |= !mem::replace(&mut self.may_be_a_clone, may_be_a_clone) && may_be_a_clone;
    }

    /// To be called for each entry that may register a broker, so that none acts on a timeline that its original may have.
    pub fn review(&mut self, draft: &mut Draft, rng: &mut SmallRng) {
        if mem::take(&mut self.must_end) {
            edit(draft, Ownership::end_timeline);
        }
        let (image, unix_ms) = (draft.image(), draft.unix_ms());
        let ownership = &image.tiers.ownership;
        if image.version < Version::V12 || image.tiers.store.is_none() || ownership.current().is_some() {
            return;
        }
        let has_tiered =
            image.topics().any(|it| it.config.tiering.is_enabled) || !image.tiers.deleted_topics.is_empty();
        let has_legacy = has_tiered && ownership.timelines.is_empty();
        // Clones of a machine's memory share its random numbers, but not the time.
        let id = TimelineId((rng.random::<u64>() ^ unix_ms.cast_unsigned()).max(1));
        edit(draft, |it| {
            it.timelines.insert(id, Timeline::new(Relation::Current, Some(unix_ms)));
            has_legacy.then(|| it.meet(TimelineId::LEGACY, None));
        });
        if has_tiered {
            mark!("controller: a cluster with objects begins a timeline");
            draft.note(format!(
                "timeline {id} begins in the object store; earlier objects are deleted only after `shoal store claim`"
            ));
        }
    }
}

fn edit(draft: &mut Draft, change: impl FnOnce(&mut Ownership)) {
    let mut ownership = Ownership::clone(&draft.image().tiers.ownership);
    change(&mut ownership);
    if ownership != *draft.image().tiers.ownership {
        push(draft, TierChange::OwnershipChanged(ownership));
    }
}

pub fn hear(draft: &mut Draft, from: BrokerId, timeline: TimelineId, report: TimelineReport) {
    let ownership = &draft.image().tiers.ownership;
    if ownership.current() != Some(timeline) {
        return;
    }
    match report {
        TimelineReport::Opened { location, found } => edit(draft, |it| {
            let is_recorded = *it.location.get_or_insert_with(|| location.clone()) == location;
            if is_recorded || it.claim.as_ref().is_some_and(|it| it.location == location) {
                found.into_iter().for_each(|(id, began)| _ = it.meet(id, Some(began)));
                it.is_open |= is_recorded;
            }
        }),
        TimelineReport::Met(ids) => edit(draft, |it| ids.into_iter().for_each(|id| _ = it.meet(id, None))),
        TimelineReport::Due(ids) => edit(draft, |it| {
            for id in ids {
                let timeline = it.meet(id, None);
                timeline.has_due_objects = !timeline.is_owned && timeline.relation != Relation::Clone;
            }
        }),
        TimelineReport::Ended => {
            edit(draft, Ownership::end_timeline);
            draft.raise_loss(format!(
                "broker {from} has found that another copy of this cluster has claimed the object store, and may delete this one's objects; see `shoal store`"
            ));
        }
        TimelineReport::Claimed { number, failure } => {
            let Some(claim) = ownership.claim.clone().filter(|it| it.number == number) else { return };
            match failure.or_else(|| objection_to(draft.image(), &claim.location)) {
                Some(why) => fail_claim(draft, why),
                None => grant(draft, claim),
            }
        }
    }
}

/// Accepts an operator's claim, in the place of any that is under way.
pub fn claim(draft: &mut Draft, timeline: TimelineId, location: String) -> Result<(), Refusal> {
    let objection = match draft.image().tiers.ownership.current() == Some(timeline) {
        true => objection_to(draft.image(), &location),
        false => Some(format!("timeline {timeline} is not the current one; see `shoal store`")),
    };
    if let Some(why) = objection {
        return Err(Refusal::new(RefusalKind::InvalidRequest, format!("The store was not claimed: {why}.")));
    }
    let claim = StoreClaim { number: draft.image().index + 1, location };
    edit(draft, |it| (it.claim, it.claim_failure) = (Some(claim), None));
    Ok(())
}

/// Every live broker must have its store at the location.
fn objection_to(image: &Image, location: &str) -> Option<String> {
    let is_recorded = image.tiers.ownership.location.as_ref().is_none_or(|it| it == location);
    let has_another = |id: &BrokerId| match image.tiers.troubles.get(id) {
        None | Some(StoreTrouble::Away(_)) => !is_recorded,
        Some(StoreTrouble::Elsewhere(its)) => its != location,
        Some(_) => true,
    };
    let others =
        Vec::from_iter(image.brokers().filter(|it| it.is_live()).map(Broker::id).filter(has_another));
    let whom = words::brokers(&others);
    (!others.is_empty())
        .then(|| format!("it is not known to be {location} for {whom}; give every broker the same --object-store, and see `shoal status`"))
}

fn grant(draft: &mut Draft, claim: StoreClaim) {
    let has_moved = draft.image().tiers.ownership.is_moving();
    mark!("controller: the object store has moved", if has_moved);
    draft.note(match has_moved {
        true => format!("the object store is claimed on request, and is now {}", claim.location),
        false => "the object store is claimed on request".to_owned(),
    });
    edit(draft, |it| {
        for timeline in it.timelines.values_mut().filter(|it| it.relation != Relation::Clone) {
            (timeline.is_owned, timeline.has_due_objects) = (true, false);
        }
        (it.location, it.is_open, it.claim) = (Some(claim.location), true, None);
    });
}

pub fn fail_claim(draft: &mut Draft, why: String) {
    draft.note(format!("the claim of the object store has failed: {why}"));
    edit(draft, |it| it.fail_claim(why));
}
