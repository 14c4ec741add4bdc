//! What the cluster has lost or may have lost, and where records have been set aside.

use serde::{Deserialize, Serialize};
use shoal_metadata::Image;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Losses {
    /// The alarms that no operator has acknowledged.
    pub open: u64,
    /// All that were ever raised. To acknowledge this number leaves any later alarm standing.
    pub raised: u64,
    /// The newest of the open alarms, oldest first.
    pub alarms: Vec<String>,
    pub set_aside: Vec<SetAside>,
}

/// The files of records that one broker keeps in its logs folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAside {
    pub broker: i32,
    pub committed_files: u32,
    pub unconfirmed_files: u32,
}

impl Losses {
    pub(crate) fn of(image: &Image) -> Self {
        let files = image.brokers().map(|broker| SetAside {
            broker: broker.id().0,
            committed_files: broker.set_aside.committed_files,
            unconfirmed_files: broker.set_aside.unconfirmed_files,
        });
        Self {
            open: image.losses().open(),
            raised: image.losses().raised,
            alarms: image.losses().texts().cloned().collect(),
            set_aside: files.filter(|it| it.committed_files > 0 || it.unconfirmed_files > 0).collect(),
        }
    }
}
