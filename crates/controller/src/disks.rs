//! Keeps a record of how far each broker's disk has got, and compares it with the disk that the broker comes back with.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, PartitionId, Sender, mark};
use shoal_metadata::{BrokerState, Copied, LogDisk, Partition, Record, Registration, ReplicaState, Request};

use crate::draft::Draft;
use crate::{names, words};

/// The reports of so long share one record, however many brokers there are. A cluster without writes has none.
const GATHER_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Frames {
    reported: BTreeMap<BrokerId, (Incarnation, u64)>,
    due: Option<Moment>,
}

impl Frames {
    pub fn hear(&mut self, draft: &Draft, from: Sender, frames: u64) {
        let earlier = self.reported.get(&from.id).filter(|it| it.0 == from.incarnation).map_or(0, |it| it.1);
        self.reported.insert(from.id, (from.incarnation, frames.max(earlier)));
        self.due.get_or_insert(draft.now() + GATHER_FOR);
        // A copy that reaches this broker's record will pass for its moved folder.
        if draft.image().broker_state(from.id) == Some(BrokerState::Stopped) {
            self.due = Some(draft.now());
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    /// To be called at the end of each decision. A machine that was put back with its memory exits when it sees the
    /// record, so a decision that gives out leaderships carries all that is known.
    pub fn record(&mut self, draft: &mut Draft) {
        if self.due.is_some_and(|at| at <= draft.now()) || draft.has_new_leaders() {
            self.record_now(draft);
        }
    }

    /// To be called before any broker registers, so that its disk is compared with all that its last run has reported.
    pub fn record_before(&mut self, draft: &mut Draft, requests: &[(Sender, Request)]) {
        let restarts = |(from, request): &(Sender, Request)| {
            matches!(request, Request::Register { .. })
                && self.reported.get(&from.id).is_some_and(|&(run, _)| run != from.incarnation)
        };
        if requests.iter().any(restarts) {
            self.record_now(draft);
        }
    }

    fn record_now(&mut self, draft: &mut Draft) {
        if self.due.take().is_some() {
            let reported = std::mem::take(&mut self.reported).into_iter();
            let current = reported.filter(|&(id, (run, _))| draft.image().is_current(id, run));
            let frames = current.map(|(id, (_, frames))| (id, frames)).collect();
            draft.push(Record::FramesSynced(frames));
        }
    }
}

/// Nothing is left to decide, but the operator should know of a disk that loses data.
pub fn hear_repaired(draft: &mut Draft, broker: BrokerId, mut repaired: Vec<PartitionId>) {
    repaired.retain(|&id| draft.image().partition(id).is_some());
    if !repaired.is_empty() {
        let copies = words::partitions(draft.image(), &repaired);
        draft.note_damage(format!("broker {broker} found damage in {copies}, which is gone again"));
    }
}

/// A disk goes back as a whole, so what one of its logs lacks casts doubt on all.
pub fn contradict(draft: &mut Draft, broker: BrokerId, id: PartitionId) {
    if draft.image().disk_of(broker).is_some_and(|disk| !disk.may_be_old()) {
        mark!("controller: another broker's log shows that a disk is old");
        draft.push(Record::DiskContradicted(broker));
        let name = words::partitions(draft.image(), &[id]);
        draft.note(format!(
            "broker {broker} lacks committed records of {name}, so its disk may be an old one"
        ));
    }
}

/// Ends the doubt about a broker's disk, if no replica is left that it could be about. To be called before any more of
/// them become suspects.
pub fn end_doubt(draft: &mut Draft, broker: BrokerId) {
    let is_suspect = |partition: &Partition| {
        partition.replica(broker).is_some_and(|it| it.replica_state == ReplicaState::Suspect)
    };
    let is_doubted =
        draft.image().disk_of(broker).is_some_and(|disk| disk.expected.is_some() || disk.is_contradicted);
    if is_doubted && !draft.image().partitions().any(|(_, it)| is_suspect(it)) {
        draft.push(Record::DiskVouchedFor(broker));
    }
}

/// Records a new run, with what its disk is worth.
pub fn register(draft: &mut Draft, registration: &Registration) {
    end_doubt(draft, registration.id);
    names::disregard_twin(draft, registration);
    if registration.disk.is_some_and(|disk| disk.copy == Some(Copied::AllWereMoved)) {
        // The operator's word covers no disk that is in doubt, and a doubt stays on record until somebody looks.
        for broker in Vec::from_iter(draft.image().brokers().map(|it| it.id())) {
            end_doubt(draft, broker);
        }
        draft.push(Record::DisksMoved);
    }
    let (image, last) = (draft.image(), draft.image().disk_of(registration.id));
    let is_from_after_stop = registration.disk.is_some_and(|disk| disk.copy == Some(Copied::AfterStop));
    // A take-over, which is also how backups are adopted, has raised the alarm for whatever is missing.
    let is_accounted_for =
        is_from_after_stop || image.broker(registration.id).is_some_and(|it| image.has_leapt_since(it));
    let disk = registration.disk.map(|disk| {
        last.map_or(LogDisk { copy: None, ..disk }, |last| disk.following(last, is_accounted_for))
    });
    mark!("controller: a broker's disk has gone back", if disk.is_some_and(|it| it.has_gone_back()));
    draft.push(Record::BrokerRegistered(Box::new(Registration { disk, ..registration.clone() })));
    let id = registration.id;
    if draft.image().drained_disk(id).is_some_and(|drained| Some(drained) == registration.disk_id()) {
        mark!("controller: a drained broker returns after it was forgotten");
        draft.push(Record::DiskDrained(id, None));
        draft.push(Record::DrainingChanged(id, true));
        draft.note(format!(
            "broker {id} has a disk that was drained, and gets nothing until `shoal drain {id} --cancel`"
        ));
    }
}
