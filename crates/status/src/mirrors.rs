//! The topics that a mirror has made.

use serde::{Deserialize, Serialize};
use shoal_metadata::{Image, Mirror};
use uuid::Uuid;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirroredTopic {
    pub name: String,
    pub id: Uuid,
    pub mirror: Mirror,
}

impl MirroredTopic {
    /// Those that have been promoted too.
    pub fn all(image: &Image) -> Vec<Self> {
        let mirrored = image.topics().filter_map(|topic| {
            Some(Self { name: topic.name.clone(), id: topic.uuid, mirror: topic.mirror.as_deref()?.clone() })
        });
        mirrored.collect()
    }
}
