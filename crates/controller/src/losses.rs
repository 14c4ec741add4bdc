//! Alarms about records that brokers have set aside or cannot read, and an operator's acknowledgement of any loss.

use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Incarnation, LeaderEpoch, PartitionId, Sender, Version};
use shoal_metadata::{Broker, Record, SetAside, Skip, Unreadable};

use crate::draft::Draft;
use crate::words;

pub fn hear_set_aside(draft: &mut Draft, broker: BrokerId, files: SetAside) {
    let before = draft.image().broker(broker).map(|it| it.set_aside.clone());
    let Some(before) = before.filter(|before| *before != files) else { return };
    // An operator has removed the newer files. Had that left as many as before, some of these would be new.
    let is_old =
        files.newest_number() < before.newest_number() && files.committed_files < before.committed_files;
    if let Some(name) = files
        .newest_committed
        .as_ref()
        .filter(|_| files.newest_committed != before.newest_committed && !is_old)
    {
        let more = match files.committed_files.saturating_sub(before.committed_files) {
            0 | 1 => String::new(),
            new => format!(" and {}", words::count(new as usize - 1, "more file")),
        };
        draft.raise_loss(format!(
            "broker {broker} held committed records that the cluster may have lost, and set them aside in \
             logs/{name}{more}"
        ));
    }
    if files.unconfirmed_files > before.unconfirmed_files {
        let new = words::count((files.unconfirmed_files - before.unconfirmed_files) as usize, "file");
        draft.note(format!(
            "broker {broker} set aside {new} of records that a new leader lacks, and that are not known to have \
             been acknowledged"
        ));
    }
    draft.push(Record::SetAsideChanged(broker, Box::new(files)));
}

/// When each broker made its newest report, as far as this controller has heard. The metadata has that only from cluster
/// version 12, and only for reports that changed something.
#[derive(Default)]
pub struct UnreadableReports(FxHashMap<BrokerId, (Incarnation, Duration)>);

impl UnreadableReports {
    pub fn hear(&mut self, draft: &mut Draft, from: Sender, found: Unreadable, as_of: Duration) {
        let is_overtaken =
            self.0.get(&from.id).is_some_and(|&(run, newest)| run == from.incarnation && as_of < newest);
        if !is_overtaken {
            self.0.insert(from.id, (from.incarnation, as_of));
            hear_unreadable(draft, from.id, found, as_of);
        }
    }
}

/// An older report that comes late would raise alarms for what can be read again.
fn hear_unreadable(draft: &mut Draft, broker: BrokerId, found: Unreadable, as_of: Duration) {
    let is_news = |before: &Broker| before.unreadable != found && before.unreadable_as_of <= Some(as_of);
    if !draft.image().broker(broker).is_some_and(is_news) {
        return;
    }
    for (id, offsets) in found.lost.iter().take(Unreadable::MOST_LISTED) {
        let is_known = draft
            .image()
            .lost_offsets(*id)
            .any(|known| known.start <= offsets.start && offsets.end <= known.end);
        if !is_known && draft.image().partition(*id).is_some_and(|it| it.replica(broker).is_some()) {
            let name = words::partitions(draft.image(), &[*id]);
            draft.raise_loss(format!(
                "broker {broker} cannot read {name} from offset {} until {}, and no other copy has those records",
                offsets.start, offsets.end
            ));
        }
    }
    draft.push(Record::UnreadableChanged(broker, Box::new(found)));
    if draft.image().version >= Version::V12 {
        draft.push(Record::UnreadableDated(broker, as_of));
    }
}

/// The leader may have gone by a setting that the operator has since taken back.
pub fn give_up(draft: &mut Draft, leader: BrokerId, lost: Vec<(PartitionId, LeaderEpoch, Skip)>) {
    for (id, epoch, skip) in lost {
        let image = draft.image();
        if image.partition(id).is_some_and(|it| it.leader == Some(leader) && it.epoch == epoch)
            && image.topic(id.topic).is_some_and(|topic| topic.config.skips_unreadable)
            && !image.skips(id).iter().any(|known| known.covers(&skip))
        {
            let (name, offsets) = (words::partitions(image, &[id]), &skip.offsets);
            draft.note(format!("{name} is given up from offset {} until {}", offsets.start, offsets.end));
            draft.edit_election_history(id, |election_history| election_history.add_skip(skip));
        }
    }
}

pub fn acknowledge(draft: &mut Draft, through: u64) {
    let open = draft.image().losses().open();
    draft.push(Record::LossesAcknowledged(through));
    let ended = open - draft.image().losses().open();
    if ended > 0 {
        draft.note(format!("an operator acknowledged {}", words::count(ended as usize, "loss alarm")));
    }
}
