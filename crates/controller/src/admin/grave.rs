//! The changes that no later one can make good, since they destroy data or let somebody in.

use shoal_metadata::{Admin, Image, Topic};

/// The images are those before and after the change.
pub fn is_grave(before: &Image, after: &Image, admin: &Admin) -> bool {
    let keeps_less = |old: &Topic| {
        after.topic(old.id).is_some_and(|new| {
            new.config.retention.keeps_less_than(&old.config.retention)
                || new.config.skips_unreadable && !old.config.skips_unreadable
        })
    };
    match admin.bare() {
        Admin::DeleteTopic(_) | Admin::DeleteRecords { .. } => true,
        Admin::ConfigureTopic { topic, .. } | Admin::EditTopicLists { topic, .. } => {
            before.topic(*topic).is_some_and(keeps_less)
        }
        Admin::ConfigureCluster { .. } => {
            after.settings().offsets_retention < before.settings().offsets_retention
                || before.topics().any(keeps_less)
        }
        Admin::SetCredential { credential, .. } => credential.is_some(),
        Admin::CreateAcl(acl) => acl.rule.allow,
        Admin::DeleteAcls(filter) => {
            before.access().acls().any(|acl| !acl.rule.allow && filter.matches(&acl))
        }
        _ => false,
    }
}
