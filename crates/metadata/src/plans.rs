//! Changes that were planned from one image, and are safe only while nobody else changes what they rest on.
//!
//! Removing a deny is safe only beside the allows that the plan saw, and shortening a default only beside the topics' own
//! configs that it saw. So every change of those raises a [fence](crate::Fences), and a plan's steps are held to them.

use serde::{Deserialize, Serialize};
use shoal_base::{Version, decode, encode};

use crate::subjects::Subject;
use crate::{Admin, Author, Image, SubjectId};

/// The tagged field of IncrementalAlterConfigs, CreateAcls and DeleteAcls that holds a [`Plan`].
pub const PLAN_TAG: i32 = 0x5370;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Of the image from which it was made.
    pub index: u64,
    /// Drawn by its client, so that its own steps do not fence it, whichever connections they take.
    pub author: Author,
}

impl Plan {
    pub const SINCE: Version = Version::V13;

    pub fn to_bytes(self) -> Vec<u8> {
        encode(&self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes).ok()
    }

    /// Whether anybody else has since changed what this step rests on.
    pub fn is_outdated(self, image: &Image, step: &Admin) -> bool {
        let has_changed = |it: Subject| image.fences.known_against(self.author, it.id()) > self.index;
        match step.bare() {
            Admin::ConfigureCluster { .. } => {
                has_changed(Subject::AnySetting) || has_changed(Subject::AnyConfig(None))
            }
            Admin::ConfigureTopic { topic, .. } => {
                // A topic's own fence may have been forgotten.
                let may_have_changed =
                    image.fences.against(self.author, Subject::AnyConfig(Some(*topic)).id()) > self.index;
                has_changed(Subject::AnySetting) || may_have_changed && has_changed(Subject::AnyConfig(None))
            }
            Admin::CreateAcl(_) | Admin::DeleteAcls(_) => has_changed(Subject::AnyAcl),
            _ => false,
        }
    }

    /// The fences that are never forgotten, since a large plan's own steps would otherwise stand in for them.
    pub(crate) fn lasting_grounds() -> [SubjectId; 3] {
        [Subject::AnySetting, Subject::AnyConfig(None), Subject::AnyAcl].map(Subject::id)
    }

    /// What any plan may rest on, of all that this request changes.
    pub fn grounds_changed_by(admin: &Admin) -> Vec<SubjectId> {
        match admin.bare() {
            Admin::ConfigureCluster { .. } => vec![Subject::AnySetting.id()],
            Admin::ConfigureTopic { topic, .. } | Admin::EditTopicLists { topic, .. } => {
                vec![Subject::AnyConfig(None).id(), Subject::AnyConfig(Some(*topic)).id()]
            }
            Admin::CreateAcl(_) | Admin::DeleteAcls(_) => vec![Subject::AnyAcl.id()],
            _ => Vec::new(),
        }
    }
}
