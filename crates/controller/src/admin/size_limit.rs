//! Keeps the metadata small enough to be sent in one message.
//!
//! A broker that starts is sent all of it, so a cluster whose metadata outgrew the largest message could
//! never take a broker back. Partitions have a limit of their own. This one is for names, settings, users and ACLs.

use std::time::Duration;

use shoal_base::{Moment, encode};
use shoal_metadata::{Admin, Copying, Fact, Image, RefusalKind, Step};

use super::{Answer, refuse};

/// A quarter of the largest message. 200,000 partitions take about 3 MB.
const MOST_BYTES: usize = 64 << 20;
/// Whoever may configure a prefix of groups can make up any number of them, and must leave room for all else.
const MOST_BYTES_OF_GROUPS: usize = MOST_BYTES / 4;
/// So that whoever has filled the metadata can still be stopped.
const RESERVE_FOR_DENIALS: usize = 1 << 20;
/// Measuring visits everything, so requests that are refused must not make the controller do it in a loop.
const MEASURE_AGAIN: Duration = Duration::from_secs(1);
/// For ids, lengths and a first partition.
const OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct SizeLimit {
    all: Estimate,
    of_groups: Estimate,
}

/// When something was measured, and its size then plus all that has been asked for since.
#[derive(Default)]
struct Estimate(Option<(Moment, usize)>);

impl Estimate {
    fn admits(&mut self, now: Moment, growth: usize, most: usize, measure: impl FnOnce() -> usize) -> bool {
        self.0.take_if(|(at, bytes)| *bytes + growth > most && now - *at >= MEASURE_AGAIN);
        let (_, bytes) = self.0.get_or_insert_with(|| (now, measure()));
        let fits = *bytes + growth <= most;
        *bytes += growth * usize::from(fits);
        fits
    }
}

impl SizeLimit {
    pub fn admit(&mut self, now: Moment, image: &Image, admin: &Admin) -> Answer {
        if !may_add_much(image, admin) {
            return Ok(());
        }
        // The image holds a topic's name twice.
        let growth = 2 * encode(admin).len() + OVERHEAD_BYTES;
        let of_group = |name: &String| encode(&(name, image.group_config(name))).len() + OVERHEAD_BYTES;
        let of_groups = || image.configured_groups().map(of_group).sum();
        if matches!(admin.bare(), Admin::ConfigureGroup { .. })
            && !self.of_groups.admits(now, growth, MOST_BYTES_OF_GROUPS, of_groups)
        {
            let message = "The configs of all groups are at their limit of 16 MB; delete some.";
            return refuse(RefusalKind::InvalidRequest, message);
        }
        let denies = matches!(admin.bare(), Admin::CreateAcl(acl) if !acl.rule.allow);
        let most = MOST_BYTES + RESERVE_FOR_DENIALS * usize::from(denies);
        if !self.all.admits(now, growth, most, || encode(&(image, image.supplement())).len()) {
            let message = "The cluster's metadata is at its limit of 64 MB; delete topics, users or ACLs.";
            return refuse(RefusalKind::InvalidRequest, message);
        }
        Ok(())
    }
}

/// Shortening retention is always allowed, since it is the way out of a full disk. So is replacing a password.
fn may_add_much(image: &Image, admin: &Admin) -> bool {
    let is_retention = |name: &str, value: &str| name.starts_with("retention.") && value.len() <= 20;
    match admin.bare() {
        Admin::Copying(change) => match &**change {
            Copying::InTerm(_, Step::Note { facts, .. }) => facts.iter().any(|it| {
                matches!(it, Fact::Right { state: Some(_), .. } | Fact::Flaw { words: Some(_), .. })
            }),
            change => matches!(change, Copying::Release { is_released: true, .. }),
        },
        Admin::CreateTopic { .. } | Admin::CreateAcl(_) | Admin::EditTopicLists { .. } => true,
        Admin::Mirror(change) if let shoal_metadata::MirrorChange::Note(notes) = &**change => {
            // Those about topics are few, and a promotion needs them.
            notes.iter().any(|it| it.topic.is_none() && it.text.is_some())
        }
        Admin::SetCredential { user, credential, .. } => {
            credential.is_some() && image.access().credentials(user).is_empty()
        }
        Admin::ConfigureGroup { changes, .. } => changes.values().any(Option::is_some),
        Admin::ChangeQuotas { changes, .. } => changes.values().any(Option::is_some),
        Admin::ConfigureTopic { changes, .. } => {
            changes.iter().any(|(name, value)| value.as_ref().is_some_and(|it| !is_retention(name, it)))
        }
        _ => false,
    }
}
