//! The steps that the holder of a [term](super::terms) takes: cuts, what it notes, and promotions.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use shoal_base::{Offset, TopicId, Version, mark};
use shoal_metadata::{
    Closure, Copies, CopyRecord, CopyState, Copying, Cut, CutHead, CutPart, Fact, Mirror, Move, Promotion,
    Purpose, RefusalKind, Step, Tenure, Term, Topic,
};
use uuid::Uuid;

use super::terms::{self, edit, held, push, set_tenure};
use super::{Answer, mirrors, refuse};
use crate::draft::Draft;
use crate::layout::Layout;

/// Of a group's name, a flaw's words and the like.
const LONGEST_TEXT: usize = 4096;

pub fn change(draft: &mut Draft, layout: &mut Option<Layout>, rng: &mut SmallRng, change: Copying) -> Answer {
    Copies::check_version(draft.image().version, change.since())?;
    let (term, step) = match change {
        Copying::InTerm(term, step) => (term, step),
        Copying::TakeTerm { term, purpose, topics } => return terms::take(draft, term, purpose, &topics),
        Copying::Close { topics, closure } => {
            topics.into_iter().for_each(|topic| close(draft, topic, closure));
            return Ok(());
        }
        Copying::NoteLimit { topic, limit } => {
            let Some(_) = draft.image().topic_with_uuid(topic).filter(|it| it.mirror.is_some()) else {
                return refuse(RefusalKind::UnknownTopic, "The copy does not exist.");
            };
            edit(draft, topic, |state| state.source_limit = limit);
            return Ok(());
        }
        Copying::Release { group, is_released } => return release(draft, group, is_released),
        Copying::CallOff { sources, is_called_off } => {
            call_off(draft, sources, is_called_off);
            return Ok(());
        }
    };
    let tenure = terms::tenure(draft.image(), term)?;
    match step {
        Step::Note { serial, facts } => {
            if serial < tenure.noted {
                return refuse(RefusalKind::Displaced, "A later note has replaced this one.");
            }
            set_tenure(draft, term, Tenure { noted: serial, ..tenure });
            note(draft, term, facts);
        }
        Step::MakeStage(copy) => {
            let (topic, state) = held(draft.image(), term, copy)?;
            if state.stage.is_none() {
                let topic = topic.clone();
                let stage = mirrors::make_stage(draft, layout, rng, &topic)?;
                edit(draft, copy, |state| state.stage = Some(stage));
            }
        }
        Step::RecordCut { cut, serial } => record(draft, term, tenure, cut, serial)?,
        Step::FinishCut(number) => {
            if tenure.cut.is_none_or(|it| it.id.number != number) {
                return refuse(RefusalKind::Displaced, "That is not the term's last cut.");
            }
            set_tenure(draft, term, Tenure { done: tenure.cut, ..tenure });
        }
        Step::Seal(topics) => {
            if tenure.purpose != Purpose::ForcedPromotion {
                return refuse(RefusalKind::InvalidRequest, "Only a forced promotion seals its topics.");
            }
            topics.iter().try_for_each(|&topic| held(draft.image(), term, topic).map(drop))?;
            topics.iter().for_each(|&topic| edit(draft, topic, |state| state.is_sealed = true));
            let sealed = topics.iter().filter_map(|&it| draft.image().topic_with_uuid(it)?.mirror.as_ref());
            let clusters = BTreeSet::from_iter(sealed.map(|it| Mirror::cluster_in(&it.source).to_owned()));
            clusters.iter().for_each(|cluster| remember_takeover(draft, cluster));
        }
        Step::ConfirmRestart { topic, ends } => {
            let (copy, state) = held(draft.image(), term, topic)?;
            check_ends(copy, &ends)?;
            // An earlier run may have written markers of its own since it noted them.
            if state.reused.is_empty() {
                edit(draft, topic, |state| state.reused = ends);
            }
        }
        Step::Promote(promotion) => {
            *layout = None;
            promote(draft, term, tenure, promotion)?;
        }
        Step::End => terms::end(draft, term),
    }
    Ok(())
}

fn record(draft: &mut Draft, term: Term, tenure: Tenure, cut: Cut, serial: u64) -> Answer {
    let (image, head) = (draft.image().clone(), CutHead { id: cut.id, unix_ms: cut.unix_ms });
    if cut.id.term != term || cut.id.number <= tenure.cut.map_or(0, |it| it.id.number) {
        // A request whose answer was lost comes again.
        if tenure.cut == Some(head) {
            return Ok(());
        }
        mark!("controller: a cut that is not the latest is refused");
        return refuse(RefusalKind::Displaced, "A later cut is on record.");
    }
    for part in &cut.parts {
        let (topic, state) = held(&image, term, part.topic)?;
        let allowed = part.allowance.as_ref().map_or(0, |it| it.ends.len());
        if state.is_sealed || allowed.max(part.bounds.len()) > topic.partitions.len() {
            let message = format!("{} is sealed, or has fewer partitions than the cut names.", topic.name);
            return refuse(RefusalKind::InvalidRequest, message);
        }
    }
    let named = BTreeSet::from_iter(cut.parts.iter().map(|part| part.topic));
    for (topic, state) in image.copies.states().filter(|(_, it)| it.term == Some(term)) {
        match (named.contains(&topic), state.named_since) {
            (true, since) if since.is_none() || state.lost.is_some() => edit(draft, topic, |state| {
                (state.named_since, state.lost) = (since.or(Some(cut.id.number)), None);
            }),
            (false, Some(_)) => push(draft, CopyRecord::State(topic, image.copies.left_out(state))),
            _ => {}
        }
    }
    if image.copies.scopes.get(&term).is_none_or(|it| **it != cut.scope) {
        push(draft, CopyRecord::Scope(term, Some(cut.scope)));
    }
    for part in cut.parts {
        let blank = CutPart { topic: part.topic, ..CutPart::default() };
        if part != *image.copies.part(part.topic).unwrap_or(&blank) {
            push(draft, CopyRecord::Part(part));
        }
    }
    set_tenure(draft, term, Tenure { cut: Some(head), serial: serial.max(tenure.serial), ..tenure });
    Ok(())
}

/// The other copies of its last cut may hold commits or deletions that rest on its records.
pub fn void_last_cut_of(draft: &mut Draft, deleted: &Topic) {
    let copies = draft.image().copies.clone();
    let state = copies.state(deleted.uuid).filter(|_| deleted.is_mirrored());
    let Some(cut) = state.and_then(|it| copies.cut_of(it)) else { return };
    mark!("controller: a deleted copy voids its cut");
    // An earlier mirror may have named it too, and left its other copies behind.
    let has_named_it = |it: CutHead| {
        it == cut
            || it.id < cut.id && copies.scopes.get(&it.id.term).is_some_and(|scope| scope.has(&deleted.name))
    };
    let image = draft.image().clone();
    let source_of = |topic: &Topic| Some(Mirror::cluster_in(&topic.mirror.as_ref()?.source).to_owned());
    // A promoted topic has had its verdict, unless the deletion has cut that promotion short.
    let is_open = |it: &&Topic| it.is_mirrored() || state.is_some_and(|it| it.is_sealed);
    let is_sibling = |id| image.topic_with_uuid(id).filter(is_open).and_then(source_of) == source_of(deleted);
    let voided = copies.states().filter(|(id, it)| {
        it.lost.is_none() && copies.cut_of(it).is_some_and(has_named_it) && is_sibling(*id)
    });
    for (topic, _) in voided {
        edit(draft, topic, |state| state.lost = Some(deleted.name.clone()));
    }
}

/// A partition of this topic has been given a leader by force, and may have lost what cuts rest on: records, or the groups' commits.
///
/// The terms end too. Their holders know the logs' old ends, and would vouch for those with their next cuts.
pub fn void_cuts_after_override(draft: &mut Draft, overridden: TopicId) {
    let image = draft.image().clone();
    if image.version < Copies::SINCE {
        return;
    }
    let Some(name) = image.topic(overridden).map(|it| Topic::name_without_stage(&it.name)) else { return };
    let copies = image.listed_topics().filter(|it| it.is_mirrored());
    for copy in copies.filter(|it| it.name == name || name == Topic::OF_GROUPS) {
        if copy.name == name {
            void_last_cut_of(draft, copy);
            edit(draft, copy.uuid, |state| state.lost = Some(name.into()));
        } else {
            edit(draft, copy.uuid, |state| _ = state.lost.get_or_insert_with(|| name.into()));
        }
        image.copies.state(copy.uuid).and_then(|it| it.term).into_iter().for_each(|it| terms::end(draft, it));
    }
}

/// A mirror copies whatever lacks a copy, so the deletion of a promoted topic must be remembered without it.
pub fn remember_deletion(draft: &mut Draft, deleted: &Topic) {
    let Some(mirror) = deleted.mirror.as_ref().filter(|it| it.is_promoted) else { return };
    let state = draft.image().copies.state(deleted.uuid).cloned().unwrap_or_default();
    // The promotion may be from before cluster version 13.
    if state.is_sealed && !draft.image().copies.moves.contains_key(&mirror.source) {
        remember_takeover(draft, Mirror::cluster_in(&mirror.source));
    }
    let deletion = match state.source_limit {
        _ if state.is_sealed || !state.reused.is_empty() => Move::DeletedAfterForce,
        Some(_) => Move::DeletedAfterClosing,
        None => Move::Deleted,
    };
    // A restored topic's names its backup too.
    let source = mirror.source.split('@').next().unwrap_or_default();
    if draft.image().version >= Version::V13 && !draft.image().copies.moves.contains_key(source) {
        push(draft, CopyRecord::Move(source.into(), Some(deletion)));
    }
}

/// A forced promotion that leaves no topic of that cluster mirrored is no drill, and does not become one if a mirror adds a topic later.
fn remember_takeover(draft: &mut Draft, cluster: &str) {
    let image = draft.image().clone();
    let is_sealed = |it: &Topic| image.copies.state(it.uuid).is_some_and(|it| it.is_sealed);
    let copies = image.listed_topics().filter_map(|it| Some((it, &it.mirror.as_ref()?.source)));
    let copies = Vec::from_iter(copies.filter(|(_, source)| Mirror::cluster_in(source) == cluster));
    if image.version < Version::V13 || copies.iter().any(|(it, _)| it.is_mirrored() && !is_sealed(it)) {
        return;
    }
    for (copy, source) in copies.into_iter().filter(|(it, _)| is_sealed(it)) {
        // What is known of a mirrored topic's move is about an earlier copy.
        let known = image.copies.moves.get(source);
        if known.is_none_or(|&it| copy.is_mirrored() && it != Move::TakenOver) {
            push(draft, CopyRecord::Move(source.clone(), Some(Move::TakenOver)));
        }
    }
}

/// Only a topic that has been promoted has a move to call off.
fn call_off(draft: &mut Draft, sources: Vec<String>, is_called_off: bool) {
    let image = draft.image().clone();
    let mirrors = image.topics().filter_map(|it| it.mirror.as_ref());
    let promoted = BTreeSet::from_iter(mirrors.filter(|it| it.is_promoted).map(|it| &it.source));
    for source in sources {
        let (before, exists) = (image.copies.moves.get(&source).copied(), promoted.contains(&source));
        let after = match is_called_off {
            true => (exists || before.is_some()).then_some(Move::CalledOff),
            false => before.filter(|_| !exists),
        };
        if after != before {
            push(draft, CopyRecord::Move(source, after));
        }
    }
}

fn promote(draft: &mut Draft, term: Term, tenure: Tenure, promotion: Promotion) -> Answer {
    let Promotion { topic, source_epoch, ends, renews_retention } = promotion;
    let image = draft.image().clone();
    if image.topic_with_uuid(topic).is_some_and(|it| it.mirror.is_some() && !it.is_mirrored()) {
        return Ok(());
    }
    let (copy, state) = held(&image, term, topic)?;
    check_ends(copy, &ends)?;
    let lacking = match tenure.purpose {
        Purpose::Mirror => Some("a term that was taken for that"),
        Purpose::ForcedPromotion if !state.is_sealed => Some("its seal"),
        purpose if purpose.reuses_offsets() && state.reused.is_empty() => {
            Some("the operator's word that its consumers were started anew")
        }
        _ => None,
    };
    if let Some(lacking) = lacking {
        return refuse(
            RefusalKind::InvalidRequest,
            format!("{} is not promoted without {lacking}.", copy.name),
        );
    }
    mirrors::promote(draft, copy.id, source_epoch)?;
    let source = &copy.mirror.as_ref().expect("it is held").source;
    if image.copies.moves.get(source).is_some_and(|&it| it != Move::TakenOver) {
        push(draft, CopyRecord::Move(source.clone(), None));
    }
    let promoted_unix_ms = Some(draft.unix_ms());
    let renewed_unix_ms = promoted_unix_ms.filter(|_| renews_retention);
    edit(draft, topic, |state| {
        *state = CopyState { promoted_unix_ms, ..image.copies.left_out(state) };
        (state.term, state.stage, state.ends, state.renewed_unix_ms) = (None, None, ends, renewed_unix_ms);
    });
    push(draft, CopyRecord::Part(CutPart { topic, ..CutPart::default() }));
    mirrors::stage_of(&image, copy).into_iter().for_each(|stage| super::topics::remove(draft, stage));
    // A later mirror may bring the commits of a group that has since moved away.
    if tenure.purpose != Purpose::Restore
        && !image.copies.released.is_empty()
        && !draft.image().topics().any(|it| it.is_mirrored())
    {
        image
            .copies
            .released
            .iter()
            .for_each(|group| push(draft, CopyRecord::Released(group.clone(), false)));
    }
    Ok(())
}

fn check_ends(topic: &Topic, ends: &[Offset]) -> Answer {
    let message = format!("{} has another count of partitions; look again.", topic.name);
    if ends.len() == topic.partitions.len() { Ok(()) } else { refuse(RefusalKind::Displaced, message) }
}

/// A copy's state is recorded whole, so all its flaws go into one record.
fn note(draft: &mut Draft, term: Term, facts: Vec<Fact>) {
    let mut flaws = BTreeMap::<Uuid, Vec<_>>::new();
    for fact in facts {
        let exists = |topic| draft.image().topic_with_uuid(topic).is_some();
        match fact {
            Fact::Flaw { topic, .. } | Fact::Alone(topic) | Fact::Unborn(topic, _) if !exists(topic) => {}
            Fact::Flaw { topic, index, words } => flaws.entry(topic).or_default().push((index, words)),
            Fact::Alone(topic) => edit(draft, topic, |state| state.is_alone = true),
            Fact::Unborn(topic, unix_ms) => push(draft, CopyRecord::Unborn(topic, unix_ms)),
            Fact::SawAll if draft.image().copies.scopes.contains_key(&term) => {
                push(draft, CopyRecord::SawAll(term))
            }
            Fact::SawAll => {}
            Fact::Restored => push(draft, CopyRecord::Restored),
            Fact::Right { source, mark, state } => push(draft, CopyRecord::Right { source, mark, state }),
        }
    }
    for (topic, flaws) in flaws {
        edit(draft, topic, |state| {
            for (index, words) in flaws {
                match words {
                    Some(words) => {
                        state.flaws.insert(index, words[..words.floor_char_boundary(LONGEST_TEXT)].into())
                    }
                    None => state.flaws.remove(&index),
                };
            }
        });
    }
}

fn close(draft: &mut Draft, uuid: Uuid, closure: Closure) {
    let Some(before) = draft.image().topic_with_uuid(uuid).cloned() else { return };
    // A promotion that gives up opens what it has closed, and leaves the operator's word as it is.
    if closure != Closure::Open || before.is_closed {
        edit(draft, uuid, |state| state.closure = closure);
        mirrors::settle_if_closed(draft, &before);
    }
}

fn release(draft: &mut Draft, group: String, is_released: bool) -> Answer {
    if !(1..=LONGEST_TEXT).contains(&group.len()) {
        return refuse(RefusalKind::InvalidRequest, format!("A group's name has 1 to {LONGEST_TEXT} bytes."));
    }
    if draft.image().copies.released.contains(&group) != is_released {
        let deed = if is_released { "is released from" } else { "waits again for" };
        draft.note(format!("group {group:?} {deed} the mirror, on request"));
        push(draft, CopyRecord::Released(group, is_released));
    }
    Ok(())
}
