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
/// Measuring visits everything, so requests that are refused must not make the controller do it in a loop.
const MEASURE_AGAIN: Duration = Duration::from_secs(1);
/// For ids, lengths and a first partition.
const OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct SizeLimit {
    /// When the image was measured, and its size then plus all that has been asked for since.
    estimate: Option<(Moment, usize)>,
}

impl SizeLimit {
    pub fn admit(&mut self, now: Moment, image: &Image, admin: &Admin) -> Answer {
        if !may_add_much(admin) {
            return Ok(());
        }
        // The image holds a topic's name twice.
        let growth = 2 * encode(admin).len() + OVERHEAD_BYTES;
        self.estimate.take_if(|(at, bytes)| *bytes + growth > MOST_BYTES && now - *at >= MEASURE_AGAIN);
        let (_, bytes) =
            self.estimate.get_or_insert_with(|| (now, encode(&(image, image.supplement())).len()));
        if *bytes + growth > MOST_BYTES {
            let message = "The cluster's metadata is at its limit of 64 MB; delete topics, users or ACLs.";
            return refuse(RefusalKind::InvalidRequest, message);
        }
        *bytes += growth;
        Ok(())
    }
}

/// Shortening retention is always allowed, since it is the way out of a full disk.
fn may_add_much(admin: &Admin) -> bool {
    let is_retention = |name: &str, value: &str| name.starts_with("retention.") && value.len() <= 20;
    match admin.bare() {
        Admin::Copying(change) => match &**change {
            Copying::InTerm(_, Step::Note { facts, .. }) => {
                facts.iter().any(|it| matches!(it, Fact::Right { state: Some(_), .. }))
            }
            change => matches!(change, Copying::Release { is_released: true, .. }),
        },
        Admin::CreateTopic { .. } | Admin::CreateAcl(_) | Admin::EditTopicLists { .. } => true,
        Admin::Mirror(change) if let shoal_metadata::MirrorChange::Note(notes) = &**change => {
            // Those about topics are few, and a promotion needs them.
            notes.iter().any(|it| it.topic.is_none() && it.text.is_some())
        }
        Admin::SetCredential { credential, .. } => credential.is_some(),
        Admin::ConfigureGroup { changes, .. } => changes.values().any(Option::is_some),
        Admin::ChangeQuotas { changes, .. } => changes.values().any(Option::is_some),
        Admin::ConfigureTopic { changes, .. } => {
            changes.iter().any(|(name, value)| value.as_ref().is_some_and(|it| !is_retention(name, it)))
        }
        _ => false,
    }
}
