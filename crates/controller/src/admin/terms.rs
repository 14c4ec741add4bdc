//! Terms, and the requests that name one. A copy has one writer at a time, and a request of an earlier one changes nothing.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::mark;
use shoal_metadata::{
    Admin, Copies, CopyRecord, CopyState, Image, MirrorChange, Purpose, Record, Refusal, RefusalKind, Stamp,
    Tenure, Term, Topic, Warrant,
};
use uuid::Uuid;

use super::{Answer, find_topic, mirrors, refuse};
use crate::draft::Draft;

/// Nothing ends the term of a command that is killed before it has made a copy, so the oldest of those make room.
const MOST_TERMS_WITHOUT_COPIES: usize = 64;

pub fn take(draft: &mut Draft, term: Term, purpose: Purpose, topics: &[Uuid]) -> Answer {
    let image = draft.image().clone();
    if term != image.copies.last_term.next() {
        mark!("controller: a term that is asked for is not the next");
        return refuse(RefusalKind::Displaced, "Another command has just taken a term; look again.");
    }
    let mut taken = BTreeMap::new();
    for &uuid in topics {
        let topic = image.topic_with_uuid(uuid).filter(|it| it.is_mirrored() && !it.is_stage());
        let Some(topic) = topic else {
            return refuse(RefusalKind::Displaced, "A copy has just been deleted or promoted; look again.");
        };
        let state = image.copies.state(uuid);
        if state.is_some_and(|it| it.is_sealed) && purpose != Purpose::ForcedPromotion {
            let advice = "`shoal mirror promote --force` finishes it";
            let message = format!("A forced promotion of {} has begun; {advice}.", topic.name);
            return refuse(RefusalKind::InvalidRequest, message);
        }
        taken.insert(uuid, (topic, state.and_then(|it| it.term)));
    }
    taken.values().filter_map(|&(_, earlier)| earlier).for_each(|earlier| end(draft, earlier));
    let copies = &draft.image().copies;
    let holding = BTreeSet::from_iter(copies.states().filter_map(|(_, it)| it.term));
    let idle = Vec::from_iter(copies.terms.keys().copied().filter(|it| !holding.contains(it)));
    idle.into_iter().rev().skip(MOST_TERMS_WITHOUT_COPIES).for_each(|idle| end(draft, idle));
    forget_unused_scopes(draft);

    push(draft, CopyRecord::LastTerm(term));
    set_tenure(draft, term, Tenure { purpose, serial: 0, noted: 0, cut: None, done: None });
    for (uuid, (topic, _)) in taken {
        edit(draft, uuid, |state| state.term = Some(term));
        // A leader that is in the new epoch has heard of the term, and has settled all writes from before it.
        for topic in [Some(topic), mirrors::stage_of(&image, topic)].into_iter().flatten() {
            mirrors::begin_epoch(draft, topic.id, *topic.mirror.clone().expect("it is mirrored"));
        }
    }
    Ok(())
}

fn forget_unused_scopes(draft: &mut Draft) {
    let copies = draft.image().copies.clone();
    let cuts = copies.states().flat_map(|(_, it)| [it.earlier_cut, it.earlier_done]).flatten();
    let used = BTreeSet::from_iter(cuts.map(|it| it.id.term).chain(copies.terms.keys().copied()));
    for &term in copies.scopes.keys().filter(|it| !used.contains(it)) {
        push(draft, CopyRecord::Scope(term, None));
    }
}

pub fn end(draft: &mut Draft, term: Term) {
    if !draft.image().copies.terms.contains_key(&term) {
        return;
    }
    let copies = draft.image().copies.clone();
    for (topic, state) in copies.states().filter(|(_, it)| it.term == Some(term)) {
        push(draft, CopyRecord::State(topic, CopyState { term: None, ..copies.left_out(state) }));
    }
    push(draft, CopyRecord::Tenure(term, None));
}

/// For when the disks may have gone back. A mirror remembers where its copies end, and would vouch for that with its next cuts.
/// It takes a new term by itself, and reads the ends again. The others go on, since an operator would have to start them again.
pub fn end_terms_of_mirrors(draft: &mut Draft) {
    let terms = draft.image().copies.terms.clone();
    terms.iter().filter(|(_, it)| it.purpose == Purpose::Mirror).for_each(|(&term, _)| end(draft, term));
}

pub fn tenure(image: &Image, term: Term) -> Answer<Tenure> {
    Copies::check_exist_in(image.version)?;
    image.copies.terms.get(&term).copied().ok_or_else(|| {
        mark!("controller: a request of an ended term is refused");
        Refusal::new(
            RefusalKind::Displaced,
            "Another mirror, restore or promotion has taken these topics over.",
        )
    })
}

/// The copy with this id, if the term holds it.
pub fn held(image: &Image, term: Term, uuid: Uuid) -> Answer<(&Topic, &CopyState)> {
    let Some(topic) = image.topic_with_uuid(uuid).filter(|it| !it.is_stage()) else {
        return refuse(RefusalKind::Displaced, "A copy has been deleted; look again.");
    };
    Ok((topic, image.held_in(term, topic)?))
}

pub fn check_stamp(image: &Image, stamp: Stamp, admin: &Admin) -> Answer {
    if stamp.serial < tenure(image, stamp.term)?.serial {
        mark!("controller: a change with an old serial is refused");
        return refuse(RefusalKind::Displaced, "A later plan has replaced this change.");
    }
    match admin {
        Admin::ConfigureTopic { topic, .. } | Admin::EditTopicLists { topic, .. } => {
            image.held_in(stamp.term, find_topic(image, *topic)?).map(drop)
        }
        Admin::Mirror(change) => match **change {
            MirrorChange::Create { .. } => Ok(()),
            MirrorChange::Follow { topic, .. } => held(image, stamp.term, topic).map(drop),
            MirrorChange::Promote { .. } | MirrorChange::Note(_) => Copies::check_termless_in(image.version),
        },
        _ => Ok(()),
    }
}

/// The change may have ended its own term.
pub fn raise_serial(draft: &mut Draft, stamp: Stamp) {
    let Some(&tenure) = draft.image().copies.terms.get(&stamp.term) else { return };
    set_tenure(draft, stamp.term, Tenure { serial: stamp.serial, ..tenure });
}

/// Input may go only once a cut has all that was made of it.
pub fn check_deletion(image: &Image, warrant: Warrant, admin: &Admin) -> Answer {
    let Admin::DeleteRecords { partition, .. } = admin else {
        return refuse(RefusalKind::InvalidRequest, "Only a deletion of records names a cut.");
    };
    let topic = find_topic(image, partition.topic)?;
    let state = image.held_under(warrant, topic)?;
    if warrant.cut.unwrap_or(0) == 0 && !topic.is_stage() && image.copies.cut_of(state).is_some() {
        return refuse(RefusalKind::InvalidRequest, format!("Records of {} go only with a cut.", topic.name));
    }
    Ok(())
}

pub fn set_tenure(draft: &mut Draft, term: Term, tenure: Tenure) {
    if draft.image().copies.terms.get(&term) != Some(&tenure) {
        push(draft, CopyRecord::Tenure(term, Some(tenure)));
    }
}

/// Records the topic's state if this changes it.
pub fn edit(draft: &mut Draft, topic: Uuid, change: impl FnOnce(&mut CopyState)) {
    let before = draft.image().copies.state(topic).cloned().unwrap_or_default();
    let mut after = before.clone();
    change(&mut after);
    if after != before {
        push(draft, CopyRecord::State(topic, after));
    }
}

pub fn push(draft: &mut Draft, record: CopyRecord) {
    draft.push(Record::Copying(Box::new(record)));
}
