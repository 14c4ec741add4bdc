//! Founds the cluster once in its life. Brokers that have lost their disks look just like new ones, so a ConfigMap records
//! the cluster's id. While that is there nothing is founded, and every broker that starts is pinned to the id.

use anyhow::Result;
use serde_json::json;
use shoal_server::next_step_of_init;

use super::api::{Api, is_not_found};
use crate::commands::seeds::{Outcome, Seeds};

pub fn found_unless_on_record(api: &Api, set: &str, seeds: &Seeds) -> Result<()> {
    let (maps, name) = (format!("/api/v1/namespaces/{}/configmaps", api.namespace), format!("{set}-cluster"));
    match api.get(&format!("{maps}/{name}")) {
        Err(error) if is_not_found(&error) => {}
        record => {
            let id = &record?["data"]["SHOAL_CLUSTER_ID"];
            tracing::info!(
                "the ConfigMap {name} names cluster {}, so none is founded",
                id.as_str().unwrap_or("")
            );
            return Ok(());
        }
    }
    let owner = api.get(&format!("/apis/apps/v1/namespaces/{}/statefulsets/{set}", api.namespace))?;
    let Outcome { cluster, has_instructed } = seeds.lead(next_step_of_init)?;
    let metadata = json!({ "name": name, "labels": owner["spec"]["selector"]["matchLabels"] });
    api.post(&maps, &json!({ "metadata": metadata, "data": { "SHOAL_CLUSTER_ID": cluster.to_string() } }))?;
    let verb = if has_instructed { "founded" } else { "found" };
    tracing::info!("{verb} cluster {cluster}, and recorded it in the ConfigMap {name}");
    Ok(())
}
