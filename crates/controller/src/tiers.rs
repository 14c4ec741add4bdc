//! Tiered partitions: what their leaders have uploaded or let expire, and which topics may be tiered.
//!
//! Only the present leader is believed, since a former one's records may have been lost. No write waits for any of this, so
//! requests are gathered, and the more partitions a cluster has, the fewer entries it spends on them.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use shoal_base::{LeaderEpoch, Moment, Offset, PartitionId, Sender, Version, mark};
use shoal_metadata::{
    BadObject, Floor, Image, Record, Refusal, RefusalKind, Relation, Settings, StoreTrouble, Tier,
    TierChange, TierEpochs, TierProposal, TierRequest, Tiers, Topic, TopicConfig, Unmarked, words,
};

use crate::draft::{Draft, RECORDS_WORTH_A_COMMIT};
use crate::timelines;

const REST_PER_PARTITION: Duration = Duration::from_micros(25);
const SHORTEST_REST: Duration = Duration::from_millis(50);
const LONGEST_REST: Duration = Duration::from_secs(1);
/// Beyond it requests are dropped, and their senders repeat them.
const MOST_OTHERS: usize = 10_000;

#[derive(Default)]
pub struct TierRequests {
    /// A proposal that is repeated is kept once, so the partitions bound this.
    proposals: BTreeMap<PartitionId, (Sender, TierProposal, TierEpochs, Unmarked)>,
    others: Vec<(Sender, TierRequest)>,
    rest_until: Moment,
}

impl TierRequests {
    pub fn add(&mut self, from: Sender, request: TierRequest) {
        let proposals = match request {
            TierRequest::Move(proposals) => {
                proposals.into_iter().map(|it| (it, [].into(), Unmarked::default())).collect()
            }
            TierRequest::MoveWithEpochs(proposals) => proposals,
            _ => return self.others.extend((self.others.len() < MOST_OTHERS).then_some((from, request))),
        };
        for (proposal, epochs, unmarked) in proposals {
            if self
                .proposals
                .get(&proposal.partition)
                .is_none_or(|(_, kept, ..)| kept.epoch <= proposal.epoch)
            {
                self.proposals.insert(proposal.partition, (from, proposal, epochs, unmarked));
            }
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        (!self.proposals.is_empty() || !self.others.is_empty()).then_some(self.rest_until)
    }

    pub fn record(&mut self, draft: &mut Draft) {
        if self.deadline().is_none_or(|due| draft.now() < due) {
            return;
        }
        let may_ask = |image: &Image, from: Sender| image.is_current(from.id, from.incarnation);
        for (from, request) in mem::take(&mut self.others) {
            if may_ask(draft.image(), from) {
                hear(draft, from, request);
            }
        }
        let taken = self.proposals.extract_if(.., |_, _| true).take(RECORDS_WORTH_A_COMMIT.get());
        for (_, (from, proposal, epochs, unmarked)) in taken {
            if may_ask(draft.image(), from) {
                hear_proposal(draft, from, proposal, epochs, unmarked);
            }
        }
        let rest =
            (REST_PER_PARTITION * draft.image().partition_count() as u32).clamp(SHORTEST_REST, LONGEST_REST);
        self.rest_until = draft.now() + if self.proposals.is_empty() { rest } else { SHORTEST_REST };
    }
}

pub fn push(draft: &mut Draft, change: TierChange) {
    draft.push(Record::Tiering(Box::new(change)));
}

fn hear(draft: &mut Draft, from: Sender, request: TierRequest) {
    let (tiers, has_timelines) = (&draft.image().tiers, draft.image().version >= Version::V12);
    match request {
        TierRequest::MarkStore(store) if tiers.store.is_none() => {
            push(draft, TierChange::StoreMarked(store));
            draft.note(format!("broker {} has marked its object store as the cluster's", from.id));
        }
        TierRequest::ReportTrouble(trouble) if tiers.troubles.get(&from.id) != trouble.as_ref() => {
            push(draft, TierChange::TroubleReported(from.id, trouble));
        }
        TierRequest::ReportEmptied(uuid) if tiers.deleted_topics.contains(&uuid) => {
            push(draft, TierChange::Emptying(uuid, false));
        }
        TierRequest::RecallStarts(starts) => {
            for (id, start) in starts {
                if draft.image().is_tiered(id.topic) {
                    _ = delete_records(draft, id, start);
                }
            }
        }
        TierRequest::Announce(uploads) if has_timelines => {
            for (id, epoch, until) in uploads {
                if leads(draft.image(), from, id, epoch) {
                    announce(draft, id, until);
                }
            }
        }
        TierRequest::OfTimeline(timeline, report) => timelines::hear(draft, from.id, timeline, report),
        _ => {}
    }
}

fn leads(image: &Image, from: Sender, id: PartitionId, epoch: LeaderEpoch) -> bool {
    let leads = image.partition(id).is_some_and(|it| it.leader == Some(from.id) && it.epoch == epoch);
    mark!("controller: a deposed leader's upload is ignored", if !leads);
    leads && image.is_tiered(id.topic)
}

fn announce(draft: &mut Draft, id: PartitionId, until: Offset) {
    let mut announced = draft.image().tiers.announced(id);
    if mem::replace(&mut announced.until, until) < until {
        // A topic's deletion finds what to forget by the tiers.
        record_tier(draft, id, draft.image().tiers.get(id).unwrap_or_default());
        push(draft, TierChange::Announced(id, announced));
    }
}

/// Every change of a tier goes through here, so that its start passes no unannounced offset unnoticed.
pub fn record_tier(draft: &mut Draft, id: PartitionId, after: Tier) {
    let (before, mut announced) = (draft.image().tiers.get(id), draft.image().tiers.announced(id));
    if before != Some(after) {
        push(draft, TierChange::Moved(id, after));
    }
    announced.pass(before.unwrap_or_default(), after.start);
    if draft.image().version >= Version::V12 && announced != draft.image().tiers.announced(id) {
        push(draft, TierChange::Announced(id, announced));
    }
}

fn hear_proposal(
    draft: &mut Draft,
    from: Sender,
    proposal: TierProposal,
    epochs: TierEpochs,
    unmarked: Unmarked,
) {
    if proposal == TierProposal::of_untiered(proposal.partition) {
        let alarm = Tiers::alarm_for_objects_of(draft.image(), proposal.partition.topic);
        return alarm.into_iter().for_each(|text| draft.raise_loss(text));
    }
    let (image, TierProposal { partition: id, epoch, tier, mut bad_objects }) = (draft.image(), proposal);
    if !leads(image, from, id, epoch) || tier.start > tier.end {
        return;
    }
    let before = image.tiers.get(id).unwrap_or_default();
    let after = before.merged(tier);
    bad_objects.retain(|bad| after.start < bad.offsets.end);
    bad_objects.truncate(BadObject::MOST);
    let known = image.tiers.bad_objects_of(id).to_vec();
    let has_unmarked = image.tiers.unmarked(id).is_some() || !unmarked.outcomes.is_empty();
    if before.bytes < after.bytes && image.tiers.ownership.is_moving() {
        timelines::fail_claim(draft, format!("broker {} has uploaded meanwhile", from.id));
    }
    record_tier(draft, id, after);
    let reach_the_end = after.last.is_some() && epochs.last().map(|it| (it.0, it.1)) == after.last;
    if reach_the_end
        && draft.image().version >= Version::V12
        && draft.image().tiers.epochs_of(id) != Some(&epochs)
    {
        push(draft, TierChange::EpochsRecorded(id, epochs));
    }
    if has_unmarked && before.end < after.end && draft.image().version >= Version::V12 {
        push(draft, TierChange::UnmarkedChanged(id, unmarked));
    }
    if known != bad_objects {
        note_setting_aside(draft, id, &known, &bad_objects);
        let mut unreadable = bad_objects.iter().filter(|it| it.set_aside_from().is_none());
        if let Some(new) = unreadable.find(|it| known.iter().all(|old| old.offsets.end != it.offsets.end)) {
            let name = words::partitions(draft.image(), &[id]);
            draft.note_trouble(format!("in the object store, {new} in {name}"));
        }
        push(draft, TierChange::BadObjectsFound(id, bad_objects));
    }
}

fn note_setting_aside(draft: &mut Draft, id: PartitionId, before: &[BadObject], after: &[BadObject]) {
    let [before, after] = [before, after].map(|it| it.iter().find_map(BadObject::set_aside_from));
    let image = draft.image();
    let Some(topic) = image.topic(id.topic).filter(|_| before != after) else { return };
    let (name, folder) = (
        words::partitions(image, &[id]),
        format!("{}/set-aside/{}/{}", image.cluster.0, topic.uuid, id.index),
    );
    let is_unknown = |it: &shoal_metadata::Timeline| it.relation == Relation::Unknown;
    let cause = match image.tiers.ownership.timelines.values().any(is_unknown) {
        true => ": a drill has uploaded them, or the cluster has forgotten them",
        false => "",
    };
    let alarm = format!(
        "{name} lacks committed records that the object store has{cause}. They are set aside there, in the folder {folder}, once the cluster owns them; see `shoal store`"
    );
    match after {
        Some(_) if image.losses().texts().any(|open| *open == alarm) => {}
        Some(_) => draft.raise_loss(alarm),
        None => {
            draft.note(format!("the objects that {name} was found to lack have been set aside in {folder}, as far as this store has them"))
        }
    }
}

/// DeleteRecords. In a tiered partition a floor would be taken for local trimming, so the start itself moves. The leader
/// names its own epoch, which shows that the offset is of today's history.
pub fn delete_records(draft: &mut Draft, id: PartitionId, floor: Floor) -> Result<(), Refusal> {
    if draft.image().partition(id).is_none_or(|it| it.epoch != floor.epoch) {
        return Err(Refusal::new(RefusalKind::NoController, "The partition has changed; try again."));
    }
    let before = draft.image().tiers.get(id).unwrap_or_default();
    if before.start < floor.offset {
        record_tier(draft, id, before.starting_at(floor.offset));
    }
    Ok(())
}

/// To be called before the topic is deleted.
pub fn delete_topic(draft: &mut Draft, topic: &Topic) {
    if topic.config.tiering.is_enabled {
        push(draft, TierChange::Emptying(topic.uuid, true));
    }
}

/// No default may make a tiered topic a compacted one.
pub fn check_defaults(image: &Image, settings: &Settings) -> Result<(), Refusal> {
    let mut tiered = image.topics().filter(|it| it.config.tiering.is_enabled);
    match tiered.find(|it| settings.config_of(&it.name, &it.config).retention.compact) {
        Some(topic) => Err(Refusal::new(
            RefusalKind::InvalidConfig,
            format!(
                "{} is tiered, and cannot be compacted; first give it cleanup.policy=delete.",
                topic.name
            ),
        )),
        None => Ok(()),
    }
}

/// For a topic that is to be given this config.
pub fn check_config(image: &Image, name: &str, config: &TopicConfig) -> Result<(), Refusal> {
    let (topic, is_wanted) = (image.topic_named(name), config.tiering.is_enabled);
    let mut troubles = image.tiers.troubles.iter();
    let unfit =
        troubles.find(|&(&id, trouble)| image.is_live(id) && !matches!(trouble, StoreTrouble::Away(_)));
    let was_tiered = topic.is_some_and(|it| it.config.tiering.is_enabled);
    // Uploads that were never recorded would otherwise bring back what the topic deletes before it is tiered again.
    let objection = if was_tiered && !is_wanted {
        format!("{name} stays tiered; set remote.log.copy.disable=true to keep its new records local.")
    } else if let Some(conflict) = image.settings().config_of(name, config).tiering_conflict() {
        conflict.to_owned()
    } else if was_tiered || !is_wanted {
        return Ok(());
    } else if Topic::is_internal(name) {
        "An internal topic stays local; leave remote.storage.enable out.".to_owned()
    } else if image.tiers.store.is_none() {
        "remote.storage.enable needs an object store, and no broker has reached one yet; if every broker has --object-store, try again or see their logs."
            .to_owned()
    } else if let Some((id, trouble)) = unfit {
        format!(
            "remote.storage.enable needs every broker to have the same --object-store, but for broker {id} {trouble}."
        )
    } else {
        return Ok(());
    };
    Err(Refusal::new(RefusalKind::InvalidConfig, objection))
}
