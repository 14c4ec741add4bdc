//! What `shoal export` and `shoal apply` read, from one image that the controller has confirmed.

use shoal_metadata::Operation::{Describe, DescribeConfigs};
use shoal_metadata::{Image, Plan, Topic};
use shoal_status::{Configuration, ConfiguredTopic, Parts};

use crate::failure::Failure;
use crate::security::Rights;
use crate::topics;

/// `has_logins` says whether the broker knows who its clients are.
pub(crate) fn of(
    image: &Image,
    rights: &Rights,
    parts: Parts,
    has_logins: bool,
) -> Result<Configuration, Failure> {
    if parts.settings || parts.quotas {
        rights.on_cluster(image, DescribeConfigs)?;
    }
    if parts.acls || parts.topics {
        rights.on_cluster(image, Describe)?;
    }
    let is_listed = |it: &&Topic| !it.is_stage() && !topics::is_internal(&it.name) && rights.sees(image, it);
    let describe = |it: &Topic| {
        rights
            .on_topic(image, DescribeConfigs, &it.name)
            .map(|()| (it.name.to_string(), ConfiguredTopic::of(it)))
    };
    Ok(Configuration {
        index: (image.version >= Plan::SINCE).then_some(image.index),
        settings: parts.settings.then(|| image.settings().given.clone()),
        topics: parts.topics.then(|| image.topics().filter(is_listed).map(describe).collect()).transpose()?,
        acls: (parts.acls && has_logins).then(|| image.access().acls().collect()),
        quotas: parts
            .quotas
            .then(|| image.quotas().iter().map(|(who, rates)| (who.clone(), *rates)).collect()),
    })
}
