//! Names what a source has and no mirror copies, so that nobody learns of it after the move.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use kafka_protocol::messages::ListGroupsRequest;
use shoal_client::{Target, check};
use shoal_metadata::words::count;

use crate::cluster::Cluster;

const SHARE: &str = "neither its progress nor its configs are copied, so it would skip the records that wait for it. Before its \
                     members start on the copy, set its configs there, and its offsets with `shoal group seek --share`";
const STREAMS: &str = "its commits are copied, but Shoal lacks its protocol; start the application here with group.protocol=classic";

/// A standby does not know which there are.
pub(crate) fn of_share_groups_behind_a_standby() -> String {
    format!("any share group of the standby's source: {SHARE}")
}

fn untold(what: &str, error: shoal_client::Error) -> Vec<String> {
    vec![format!("{what}: not copied, and the source does not tell of its own ({error})")]
}

impl Cluster {
    /// A sentence for each thing, and for each kind that this source does not tell of.
    pub(crate) async fn uncopied(&self) -> Vec<String> {
        let (quotas, groups) = tokio::join!(self.quotas(), self.uncopied_groups_if_told());
        let quotas = match quotas.map(|quotas| quotas.len()) {
            Ok(0) => Vec::new(),
            Ok(quotas) => vec![format!("{}: not copied; see `shoal quota set`", count(quotas, "quota"))],
            Err(error) => untold("quotas", error),
        };
        [quotas, groups].concat()
    }

    /// A sentence for each group that will not go on from a copy as it would here.
    pub(crate) async fn uncopied_groups(&self) -> shoal_client::Result<Vec<String>> {
        let in_words = |(kind, name): (String, String)| match kind.as_str() {
            "" | "classic" | "consumer" => None,
            "share" => Some(format!("share group {name:?}: {SHARE}")),
            "streams" => Some(format!("Streams group {name:?}: {STREAMS}")),
            _ => Some(format!(
                "group {name:?}: only its commits are copied, since Shoal has no groups of the type {kind:?}"
            )),
        };
        Ok(self.kinds_of_groups().await?.into_iter().filter_map(in_words).collect())
    }

    /// Likewise, or else one that says why there are none.
    pub(crate) async fn uncopied_groups_if_told(&self) -> Vec<String> {
        self.uncopied_groups().await.unwrap_or_else(|error| untold("share groups", error))
    }

    /// Of a target: a sentence for each group that it has released.
    pub(crate) async fn released_groups(&self) -> anyhow::Result<Vec<String>> {
        let released = self.copies().await?.released.into_iter();
        Ok(released
            .map(|group| format!("group {group:?}: released, so its commits are not copied"))
            .collect())
    }

    /// Each group's type and name. Before Kafka 3.8 the type is empty, and all are classic.
    async fn kinds_of_groups(&self) -> shoal_client::Result<BTreeSet<(String, String)>> {
        let (brokers, request) =
            (self.client.metadata(Some(&[])).await?.brokers, ListGroupsRequest::default());
        let lists = brokers.iter().map(|broker| {
            self.client.call(Target::Broker(broker.node_id), &request, |it| {
                check(it.error_code, None).map(|()| it.groups)
            })
        });
        let groups = try_join_all(lists).await?.into_iter().flatten();
        Ok(groups.map(|it| (it.group_type.to_lowercase(), it.group_id.to_string())).collect())
    }
}
