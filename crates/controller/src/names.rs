//! Holding a deleted topic's name until nobody can answer for that topic. [`NameHold`] says who must know first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shoal_base::{BrokerId, DiskId, Moment};
use shoal_metadata::{
    Admin, Broker, BrokerState, DeletionReport, Image, NameHold, Record, Refusal, RefusalKind, Registration,
    Topic,
};

use crate::admin::queue::Asked;
use crate::draft::Draft;
use crate::inbox::Inbox;

/// Enough for a coordinator that has just died to be replaced, and less than a request may wait for the controller.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(4);
/// Beyond this a creation is refused at once.
const MOST_WAITING: usize = 10_000;

pub fn hold(draft: &mut Draft, topic: &Topic) {
    let hold = NameHold::of(draft.image(), topic);
    let blank = topic.partitions.iter().filter(|it| it.is_all_blank()).flat_map(|it| &it.replicas);
    let missing = blank.filter_map(|it| Some((it.broker, it.missing_disk?)));
    let displaced = missing.filter(|(_, disk)| draft.image().displaced_disks.contains(disk));
    for (member, disk) in BTreeMap::from_iter(displaced) {
        draft.push(Record::NameAwaitsDisk(topic.id, member, disk));
    }
    record(draft, topic.name.clone(), hold);
}

/// Each name gets one record, however many brokers speak of it.
pub fn hear(draft: &mut Draft, reports: &[(BrokerId, DeletionReport)]) {
    let (names, mut changed) = (draft.image().deleted_names().clone(), BTreeMap::new());
    for (from, report) in reports {
        for (name, topic) in &report.topics {
            if let Some(hold) = names.hold_on(name).filter(|hold| hold.topic == *topic) {
                let hold = changed.entry(name).or_insert_with(|| hold.clone());
                if !hold.is_replaced(draft.image(), *from) {
                    hold.in_sync_sets.retain(|members| !members.contains(from));
                }
                hold.coordinators.retain(|index| !report.coordinators.contains(index));
            }
        }
    }
    for (name, hold) in changed.into_iter().filter(|(name, hold)| names.hold_on(name) != Some(hold)) {
        record(draft, name.clone(), hold);
    }
}

/// A broker that has stopped cleanly confirms no write. One that was only found dead may be cut off, even if it is drained.
pub fn excuse_removed(draft: &mut Draft, removed: &Broker) {
    if removed.health.broker_state == BrokerState::Stopped {
        let (id, disk) = (removed.id(), removed.registration.disk_id());
        edit_holds_for(draft, id, |draft, hold| {
            if hold.awaited_disk(draft.image(), id).is_none_or(|own| Some(own) == disk) {
                hold.in_sync_sets.retain(|members| !members.contains(&id));
            }
        });
    }
}

/// To be called before a run is registered. Another machine with a member's id cannot speak for it, since that may still run.
pub fn disregard_twin(draft: &mut Draft, new: &Registration) {
    let (image, id) = (draft.image(), new.id);
    let old_disk = image.broker(id).map_or(image.drained_disk(id), |old| old.registration.disk_id());
    let has_ended = image.broker(id).is_some_and(|old| {
        old.health.broker_state == BrokerState::Stopped || old.registration.peer_address == new.peer_address
    });
    let is_twin = !has_ended && old_disk != new.disk_id();
    let disk_to_await = old_disk.filter(|_| is_twin);
    note_displaced(draft, disk_to_await, new.disk_id());
    if !is_twin {
        return;
    }
    edit_holds_for(draft, id, |draft, hold| match disk_to_await {
        _ if hold.awaited_disk(draft.image(), id).is_some() => {}
        Some(disk) => draft.push(Record::NameAwaitsDisk(hold.topic, id, disk)),
        None => {
            let others =
                hold.in_sync_sets.iter().map(|set| set.iter().copied().filter(|&it| it != id).collect());
            hold.in_sync_sets = others.collect();
        }
    });
}

/// A disk stays on the list until it is back, or no replica misses it.
fn note_displaced(draft: &mut Draft, displaced: Option<DiskId>, present: Option<DiskId>) {
    let (image, before) = (draft.image(), &draft.image().displaced_disks);
    if displaced.is_some() || present.is_some_and(|it| before.contains(&it)) {
        let missed = image.partitions().flat_map(|(_, it)| &it.replicas).filter_map(|it| it.missing_disk);
        let kept = missed.filter(|&it| before.contains(&it) && Some(it) != present);
        let after = BTreeSet::from_iter(kept.chain(displaced));
        draft.push(Record::DisplacedDisksChanged(after.into_iter().collect()));
    }
}

fn edit_holds_for(draft: &mut Draft, member: BrokerId, edit: impl Fn(&mut Draft, &mut NameHold)) {
    let names = draft.image().deleted_names().clone();
    for (name, before) in
        names.holds().filter(|(_, it)| it.in_sync_sets.iter().any(|set| set.contains(&member)))
    {
        let mut hold = before.clone();
        edit(draft, &mut hold);
        if hold != *before {
            record(draft, name.to_owned(), hold);
        }
    }
}

pub fn check_free(image: &Image, name: &str) -> Result<(), Refusal> {
    let Some(hold) = image.deleted_names().hold_on(name).filter(|_| !image.settings().reuse_held_names)
    else {
        return Ok(());
    };
    let message = format!(
        "The deleted topic '{name}' may live on at {}; bring them back, or if they are surely stopped, set \
         unclean.topic.recreation.enable.",
        hold.whereabouts(image)
    );
    Err(Refusal::new(RefusalKind::NameHeld, message))
}

/// For a new topic that [`check_free`] has let through.
pub fn take(draft: &mut Draft, name: &str) {
    if let Some(hold) = draft.image().deleted_names().hold_on(name) {
        let awaited = hold.whereabouts(draft.image());
        draft.push(Record::NameHeld(name.to_owned(), None));
        draft.raise_loss(format!(
            "topic {name} created again by an operator's override; what {awaited} may acknowledge for the old one is lost"
        ));
    }
}

fn record(draft: &mut Draft, name: String, hold: NameHold) {
    draft.push(Record::NameHeld(name, (!hold.is_over()).then(|| Box::new(hold))));
}

/// Creations that came so soon after a deletion that its name was still held.
#[derive(Default)]
pub struct Creations {
    /// Oldest first, each with the end of its wait.
    waiting: VecDeque<(Moment, Asked)>,
    due: VecDeque<Asked>,
}

impl Creations {
    /// One whose wait is over, or else the first in the inbox that need not wait.
    pub fn next_admin(&mut self, now: Moment, image: &Image, inbox: &mut Inbox) -> Option<Asked> {
        if let Some(due) = self.due.pop_front() {
            return Some(due);
        }
        loop {
            let asked = inbox.next_admin(now, image)?;
            if !awaits_name(image, &asked.1) || self.waiting.len() >= MOST_WAITING {
                return Some(asked);
            }
            self.waiting.push_back((now + RELEASE_TIMEOUT, asked));
        }
    }

    pub fn review(&mut self, now: Moment, image: &Image) {
        for (until, asked) in std::mem::take(&mut self.waiting) {
            if until > now && awaits_name(image, &asked.1) {
                self.waiting.push_back((until, asked));
            } else {
                self.due.push_back(asked);
            }
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        if self.due.is_empty() { self.waiting.front().map(|&(until, ..)| until) } else { Some(Moment::START) }
    }
}

fn awaits_name(image: &Image, admin: &Admin) -> bool {
    match admin {
        Admin::CreateTopic { name, .. } => {
            image.deleted_names().hold_on(name).is_some() && !image.settings().reuse_held_names
        }
        Admin::Rehearse(admin) => awaits_name(image, admin),
        _ => false,
    }
}
