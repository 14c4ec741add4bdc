//! Asks each broker's pod whether it can stop, writes the verdict into the pod's label, and evicts outdated pods.
//!
//! It keeps no state. While it is away the labels stay, and a new pod has none, so one ready pod at most can be evicted.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde_json::{Value, json};
use shoal_status::{Presence, Roster, Sample};
use tracing::level_filters::LevelFilter;

use super::api::{Api, ask_pod};
use super::decide::{Answer, Broker, next_to_replace, verdict};
use super::founding::found_unless_on_record;
use crate::commands::seeds::Seeds;
use crate::logging::{Log, LogFormat};

const PAUSE: Duration = Duration::from_secs(1);
/// The chart's disruption budgets select by it.
const LABEL: &str = "shoal/can-stop";
const REASON: &str = "shoal/why-not";

#[derive(clap::Args)]
pub struct Args {
    /// The brokers' StatefulSet, in this pod's namespace
    #[arg(long, value_name = "NAME")]
    stateful_set: String,
    /// The authorities of the brokers' certificate
    #[arg(long, env = "SHOAL_TLS_CA", value_name = "FILE")]
    tls_ca: PathBuf,
    /// The port of the brokers' --http
    #[arg(long, value_name = "PORT", default_value_t = 9094)]
    http_port: u16,
    #[command(flatten)]
    seeds: Seeds,
    /// How to write the log, which goes to standard error
    #[arg(long, env = "SHOAL_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

pub fn run(args: Args) -> Result<()> {
    Log::start(LevelFilter::INFO, args.log_format)?;
    let guard = Guard { api: Api::of_this_pod()?, args };
    thread::scope(|scope| {
        // Beside the rest, so that pods which cannot start are replaced even before the founding.
        scope.spawn(|| {
            while let Err(error) =
                found_unless_on_record(&guard.api, &guard.args.stateful_set, &guard.args.seeds)
            {
                tracing::warn!("the founding waits: {error:#}");
                thread::sleep(5 * PAUSE);
            }
        });
        let mut said = None;
        loop {
            let complaint = guard.turn().err().map(|error| format!("{error:#}"));
            if let Some(complaint) = complaint.as_ref().filter(|_| complaint != said) {
                tracing::warn!("{complaint}");
            }
            said = complaint;
            thread::sleep(PAUSE);
        }
    })
}

struct Guard {
    api: Api,
    args: Args,
}

impl Guard {
    fn turn(&self) -> Result<()> {
        let (namespace, set) = (&self.api.namespace, self.api.stateful_set(&self.args.stateful_set)?);
        let labels = set["spec"]["selector"]["matchLabels"].as_object().into_iter().flatten();
        let selector = Vec::from_iter(labels.map(|(key, value)| format!("{key}={}", text(value)))).join(",");
        let path = format!("/api/v1/namespaces/{namespace}/pods");
        let list = self.api.get(&format!("{path}?labelSelector={selector}"))?;
        let pods = list["items"].as_array().context("the API server lists no pods")?;
        let brokers = self.survey(&set, pods)?;

        let mut verdicts = Vec::from_iter(pods.iter().zip(brokers.iter().map(|it| verdict(it, &brokers))));
        // No budget may see a new yes beside one that no longer holds.
        verdicts.sort_by_key(|(_, verdict)| verdict.reason().is_none());
        let mut is_settled = true;
        for (pod, verdict) in &verdicts {
            let (metadata, label, reason) = (&pod["metadata"], verdict.label(), verdict.reason());
            let is_new = metadata["labels"][LABEL] != label;
            if is_new || metadata["annotations"][REASON].as_str() != reason {
                let change = json!({ "uid": metadata["uid"], "labels": { LABEL: label }, "annotations": { REASON: reason } });
                self.api.patch(&format!("{path}/{}", name_of(pod)), &json!({ "metadata": change }))?;
            }
            if is_new {
                tracing::info!(reason, "can {} stop? {label}", name_of(pod));
                is_settled = false;
            }
        }

        // The budgets get a pause in which to count new labels.
        let Some(next) = next_to_replace(&brokers).filter(|_| is_settled) else { return Ok(()) };
        let (pod, _) = pods.iter().zip(&brokers).find(|(_, it)| it.id == next.id).expect("it is one of them");
        let eviction = json!({
            "apiVersion": "policy/v1",
            "kind": "Eviction",
            "metadata": { "name": name_of(pod) },
            "deleteOptions": { "preconditions": { "uid": pod["metadata"]["uid"] } },
        });
        let evicted = self.api.post(&format!("{path}/{}/eviction", name_of(pod)), &eviction);
        evicted.with_context(|| format!("the upgrade of {} waits", name_of(pod)))?;
        tracing::info!("evicted {}, which was outdated", name_of(pod));
        Ok(())
    }

    fn survey(&self, set: &Value, pods: &[Value]) -> Result<Vec<Broker>> {
        let ask = |pod: &Value, path| {
            let name =
                format!("{}.{}.{}.svc", name_of(pod), text(&set["spec"]["serviceName"]), self.api.namespace);
            let ip = text(&pod["status"]["podIP"]).parse().map_err(|_| anyhow!("it has no address"))?;
            ask_pod(&name, SocketAddr::new(ip, self.args.http_port), path, &self.args.tls_ca)
        };
        let roster_of = |pod| {
            let (_, json) = ask(pod, Roster::PATH).ok().filter(|(is_sure, _)| *is_sure)?;
            serde_json::from_str::<Roster>(&json).ok()
        };
        let (answers, rosters) = thread::scope(|scope| {
            let answers = Vec::from_iter(pods.iter().map(|pod| scope.spawn(|| ask(pod, "/can-stop"))));
            let rosters = Vec::from_iter(pods.iter().map(|pod| scope.spawn(|| roster_of(pod))));
            (joined(answers), joined(rosters))
        });
        let roster = rosters.into_iter().flatten().max_by_key(|it| it.index).and_then(|it| it.brokers);

        let broker = |(pod, answer): (&Value, Result<(bool, String)>)| {
            let (metadata, status) = (&pod["metadata"], &pod["status"]);
            let id = text(&metadata["labels"]["apps.kubernetes.io/pod-index"]).parse();
            let id = id.with_context(|| format!("the pod {} has no index", name_of(pod)))?;
            let is_down = roster
                .as_ref()
                .is_some_and(|all| !all.iter().any(|it| it.id.0 == id && it.presence == Presence::Live));
            let mut containers = status["containerStatuses"].as_array().into_iter().flatten();
            let runs = containers.any(|it| it["name"] == "broker" && it["state"]["running"].is_object());
            let mut conditions = status["conditions"].as_array().into_iter().flatten();
            Ok(Broker {
                id,
                answer: match answer {
                    _ if is_down => Answer::Down,
                    Ok((true, words)) => Answer::CanStop { in_maintenance: words == Sample::HAS_LEAVE },
                    Ok((false, reason)) => Answer::Cannot(reason),
                    Err(_) if !runs => Answer::Down,
                    Err(error) => Answer::Cannot(format!("it does not answer: {error:#}")),
                },
                is_ready: conditions.any(|it| it["type"] == "Ready" && it["status"] == "True"),
                is_terminating: !metadata["deletionTimestamp"].is_null(),
                is_outdated: metadata["labels"]["controller-revision-hash"]
                    != set["status"]["updateRevision"]
                    && set["status"]["observedGeneration"] == set["metadata"]["generation"],
                revision: metadata["labels"]["controller-revision-hash"].to_string(),
            })
        };
        pods.iter().zip(answers).map(broker).collect()
    }
}

fn joined<T>(threads: Vec<thread::ScopedJoinHandle<T>>) -> Vec<T> {
    threads.into_iter().map(|it| it.join().expect("asking does not panic")).collect()
}

fn name_of(pod: &Value) -> &str {
    text(&pod["metadata"]["name"])
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
