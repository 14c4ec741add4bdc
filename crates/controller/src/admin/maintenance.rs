//! Maintenance is the controller's leave for a broker to stop. It is given one request after another, so two operators cannot
//! both count on the broker that the other stops. Self-repair then moves the broker's leaders, and the replicas that have no spare.
//! The leave stands until the maintenance ends: no later request may make a partition depend on the broker.

use shoal_base::{BrokerId, PartitionId, TopicId, mark};
use shoal_metadata::{Admin, Broker, Image, MirrorChange, Partition, Record, RefusalKind, Topic, words};

use super::{Answer, refuse};
use crate::draft::Draft;

pub fn change(draft: &mut Draft, id: BrokerId, begins: bool) -> Answer {
    let Some(broker) = draft.image().broker(id) else {
        return refuse(RefusalKind::UnknownBroker, format!("The cluster has no broker {id}."));
    };
    if broker.in_maintenance == begins {
        return Ok(());
    }
    if begins {
        check_may_begin(draft, id)?;
    }
    draft.push(Record::MaintenanceChanged(id, begins));
    draft.note(format!("broker {id} {} maintenance on request", if begins { "is in" } else { "has left" }));
    Ok(())
}

fn check_may_begin(draft: &Draft, id: BrokerId) -> Answer {
    let image = draft.image();
    if draft.history.voters.is_empty() {
        return refuse(
            RefusalKind::InvalidRequest,
            "The controller has only just taken office; try again.".to_owned(),
        );
    }
    // One that is down would keep its leave when it returns.
    let mut obstacles = image.obstacles_to_absence(id, &draft.history.voters);
    let hosts = image.brokers().filter(|it| it.id() != id && it.can_stand_in() && !it.draining).count();
    let cannot_move =
        |id: &PartitionId| image.partition(*id).is_some_and(|it| it.destination().count() > hosts);
    obstacles.without_spare.retain(cannot_move);
    let mut clauses = obstacles.in_words(Some(image));
    if clauses.is_empty() {
        return Ok(());
    }
    mark!("controller: maintenance is refused");
    if !obstacles.without_spare.is_empty() {
        clauses.push("no other broker could take that replica".to_owned());
    }
    refuse(RefusalKind::InvalidRequest, format!("Broker {id} cannot stop: {}.", clauses.join("; ")))
}

/// The partitions whose replicas, or whose need of them, a request may change.
pub enum Reach {
    Partition(PartitionId),
    Topic(TopicId),
    NewTopic(String),
    Cluster,
}

impl Reach {
    /// `None` if no leave is at stake.
    pub fn of(image: &Image, admin: &Admin) -> Option<Self> {
        let reach = match admin.bare() {
            Admin::Reassign { partition, .. } => Self::Partition(*partition),
            Admin::AddPartitions { topic, .. }
            | Admin::ConfigureTopic { topic, .. }
            | Admin::EditTopicLists { topic, .. } => Self::Topic(*topic),
            Admin::CreateTopic { name, .. } => Self::NewTopic(name.clone()),
            Admin::ConfigureCluster { .. } => Self::Cluster,
            Admin::Mirror(change) => match &**change {
                MirrorChange::Create { name, .. } => Self::NewTopic(name.clone()),
                MirrorChange::Follow { topic, .. } => Self::Topic(image.topic_with_uuid(*topic)?.id),
                MirrorChange::Promote { .. } | MirrorChange::Note(_) => return None,
            },
            _ => return None,
        };
        image.brokers().any(|it| it.in_maintenance).then_some(reach)
    }
}

/// Refuses a change after which a partition depends on a broker in maintenance, if it did not before.
pub fn check_leaves_stand(before: &Image, after: &Image, reach: &Reach) -> Answer {
    let check = |topic: &Topic, id: PartitionId, partition: &Partition| {
        let earlier = before.topic(id.topic).zip(before.partition(id));
        let has_come_to_rest = after.rests_on_maintenance(topic, partition)
            && !earlier.is_some_and(|(topic, it)| before.rests_on_maintenance(topic, it));
        // A new partition is not refused because a further broker is down: that is a failure, which any leave is subject to.
        let can_stand_in = |id| after.broker(id).is_some_and(Broker::can_stand_in);
        let has_come_to_need = |broker| {
            topic.needs(partition, broker, can_stand_in)
                && earlier.is_some_and(|(topic, it)| !topic.needs(it, broker, can_stand_in))
        };
        let mut with_leave = partition.brokers().filter(|&it| after.is_in_maintenance(it));
        let Some(broker) = with_leave.find(|&it| has_come_to_rest || has_come_to_need(it)) else {
            return Ok(());
        };
        mark!("controller: a change that would take back a leave to stop is refused");
        let name = words::partitions(after, &[id]);
        refuse(
            RefusalKind::InvalidRequest,
            format!(
                "Broker {broker} is in maintenance and may stop, and {name} would take no writes without it; end that maintenance first."
            ),
        )
    };
    let check_topic = |topic: &Topic| topic.partitions().try_for_each(|(id, it)| check(topic, id, it));
    match reach {
        Reach::Partition(id) => after
            .topic(id.topic)
            .zip(after.partition(*id))
            .map_or(Ok(()), |(topic, it)| check(topic, *id, it)),
        Reach::Topic(id) => after.topic(*id).map_or(Ok(()), check_topic),
        Reach::NewTopic(name) => after.topic_named(name).map_or(Ok(()), check_topic),
        Reach::Cluster => after.topics().try_for_each(check_topic),
    }
}
