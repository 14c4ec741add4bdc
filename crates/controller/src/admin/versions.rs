//! Raising the cluster version. A broker registers only if it supports the active one, and that is raised only to one that
//! all on record support. So whoever is registered can read whatever is sent to it.

use shoal_base::{Version, mark};
use shoal_metadata::{Record, RefusalKind};

use super::{Answer, refuse};
use crate::draft::Draft;
use crate::words;

pub fn raise(draft: &mut Draft, to: Version) -> Answer {
    let active = draft.image().version;
    if to < active {
        return refuse(
            RefusalKind::InvalidVersion,
            format!("The cluster version is {active}, and cannot be lowered."),
        );
    }
    // One that is down counts too, or it could not come back with the copies that it has.
    let unable =
        Vec::from_iter(draft.image().brokers().filter(|it| !it.versions.contains(to)).map(|it| it.id()));
    if !unable.is_empty() {
        let who = words::brokers(&unable);
        let message = format!(
            "Cluster version {to} is not supported by {who}; upgrade every broker, and drain those that are gone for good."
        );
        return refuse(RefusalKind::InvalidVersion, message);
    }
    if to > active {
        mark!("controller: the cluster version is raised");
        draft.push(Record::VersionRaised(to));
        draft.note(format!("cluster version raised from {active} to {to} on request"));
    }
    Ok(())
}
