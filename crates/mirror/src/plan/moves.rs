//! What has become of topics since their promotion: which have been deleted here for good, and which reopened at the source.

use std::collections::BTreeMap;

use shoal_cuts::{Promoted, is_to_be_copied};
use shoal_metadata::{Closure, Move};

use crate::catalog::{Catalog, Selection, Topic};
use crate::cluster::Mirrored;

#[derive(Default)]
pub(crate) struct Moves {
    /// The source's topics that get no copy again.
    pub deleted: BTreeMap<String, Topic>,
    /// The names of the promoted topics whose sources are in use again.
    pub called_off: Vec<String>,
    /// The sources of the moves that the target has yet to note as called off, and of those that stand again.
    pub to_call_off: Vec<String>,
    pub to_resume: Vec<String>,
}

impl Moves {
    pub fn of(source: &Catalog, target: &Mirrored, selection: &Selection) -> Self {
        let mut moves = Self::default();
        // Whoever restores a topic has asked for it.
        if source.backup.is_some() {
            return moves;
        }
        let copies = target.topics.values().filter(|it| source.is_origin_of(it) && selection.has(&it.name));
        let (promoted, mirrored): (Vec<_>, Vec<_>) = copies.partition(|it| it.mirror.is_promoted);
        let others = Promoted::of(promoted.len(), mirrored.len());
        for (name, topic) in &source.topics {
            let (key, closure) = (source.source_of(topic), source.closures.get(&topic.id).copied());
            let (noted, copy) = (target.view.moves.get(&key).copied(), target.topics.get(name));
            let copy = copy.filter(|it| it.mirror.source == key);
            if copy.is_some_and(|it| !it.mirror.is_promoted) {
                continue;
            }
            let has_moved =
                copy.map_or(noted.is_some(), |it| it.mirror.is_promoted && !target.of(it).is_sealed);
            let mut state = noted;
            match (closure, noted == Some(Move::CalledOff)) {
                (Some(Closure::Reopened), false) if has_moved => {
                    moves.to_call_off.push(key);
                    state = Some(Move::CalledOff);
                }
                (Some(Closure::Closed), true) if copy.is_some() => {
                    moves.to_resume.push(key);
                    state = None;
                }
                _ => {}
            }
            match copy {
                Some(_) => moves.called_off.extend((state == Some(Move::CalledOff)).then(|| name.clone())),
                None if is_to_be_copied(state, others) => {}
                None => _ = moves.deleted.insert(name.clone(), topic.clone()),
            }
        }
        moves
    }
}
