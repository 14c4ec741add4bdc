//! That the operator uses every command which changes the cluster. A new kind does not compile until it has a mark
//! here, and CI then fails until some seed reaches that. And that the operator is not answered from the past.

use std::time::Duration;

use shoal_base::{BrokerId, TopicId, mark};
use shoal_metadata::{Admin, Image, MirrorChange};
use shoal_status::Status;

use crate::Sim;
use crate::promise::broken;

impl Sim {
    /// A status that names a controller is no older than the question. `before` was the newest metadata then. If no
    /// decision has been made since, they must tell the same.
    pub(crate) fn check_is_current(&self, before: &Image, status: &Status) {
        if !status.is_current() || self.image() != *before || self.world().checks.excuses.has_lost_decisions {
            return;
        }
        let told = status.brokers.iter().map(|it| (it.id, it.since_unix_ms, it.draining));
        let decided = before.brokers().map(|it| (it.id().0, it.health.since_unix_ms, it.draining));
        if !told.eq(decided) || status.topics.len() != before.topics().count() {
            broken!(OneOrder, "broker {} has given an old status for a current one", status.seen_by);
        }
    }

    pub(crate) fn id_of_topic(&self, name: &str) -> Option<TopicId> {
        self.image().topic_named(name).map(|topic| topic.id)
    }

    /// `value` is what broker `at` has given for the config, or has left it at, when it was asked at that time.
    pub(crate) fn check_is_not_past(
        &self,
        at: BrokerId,
        asked: Duration,
        topic: (&str, TopicId),
        name: &str,
        value: &Option<String>,
    ) {
        let is_past = self.world().checks.registers.is_past(asked, topic, name, value);
        if is_past
            && self.id_of_topic(topic.0) == Some(topic.1)
            && !self.world().checks.excuses.has_lost_decisions
        {
            broken!(OneOrder, "by broker {at}, {name} of {} is {value:?}, which had been replaced", topic.0);
        }
    }
}

/// To be called for each that a broker passes on to the controller.
pub fn note_command(admin: &Admin) {
    match admin {
        Admin::CreateTopic { .. } => mark!("operator: creates a topic"),
        Admin::DeleteTopic(_) => mark!("operator: deletes a topic"),
        Admin::AddPartitions { .. } => mark!("operator: grows a topic"),
        Admin::ConfigureTopic { .. } | Admin::EditTopicLists { .. } => mark!("operator: configures a topic"),
        Admin::ConfigureGroup { .. } => mark!("operator: configures a group"),
        Admin::ConfigureCluster { .. } => mark!("operator: changes the settings"),
        Admin::DeleteRecords { .. } => mark!("operator: deletes records"),
        Admin::Reassign { replicas: Some(_), .. } => mark!("operator: reassigns a partition"),
        Admin::Reassign { replicas: None, .. } => mark!("operator: cancels a reassignment"),
        Admin::ElectPreferred(_) => mark!("operator: elects a preferred leader"),
        Admin::Drain { cancel: false, .. } => mark!("operator: drains a broker"),
        Admin::Drain { cancel: true, .. } => mark!("operator: cancels a drain"),
        Admin::Maintenance { .. } => mark!("operator: starts or ends a maintenance"),
        Admin::ElectUnvouched(..) => mark!("operator: forces a leader"),
        Admin::Gone { .. } => mark!("operator: goes on without a broker"),
        Admin::Rehearse(_) => mark!("operator: only validates a request"),
        Admin::SetCredential { .. } => mark!("operator: changes a user"),
        Admin::AcknowledgeLosses(_) => mark!("operator: acknowledges losses"),
        Admin::ChangeQuotas { .. } => mark!("operator: changes a quota"),
        Admin::RaiseVersion(_) => mark!("operator: raises the cluster version"),
        Admin::ClaimStore { .. } => mark!("operator: claims the object store"),
        Admin::RetireAddress(_) => mark!("operator: retires a floating address"),
        Admin::CreateAcl(_) => mark!("operator: grants a right"),
        Admin::Mirror(change) => match **change {
            MirrorChange::Create { .. } => mark!("operator: mirrors a topic"),
            MirrorChange::Follow { .. } => mark!("operator: has a mirrored topic follow its source"),
            MirrorChange::Promote { .. } => mark!("operator: promotes a mirrored topic"),
            MirrorChange::Note(_) => {}
        },
        Admin::Copying(_) => {}
        Admin::Stamped(_, admin) | Admin::Warranted(_, admin) | Admin::Planned(_, admin) => {
            note_command(admin)
        }
        Admin::DeleteAcls(_) => mark!("operator: takes rights away"),
    }
}
