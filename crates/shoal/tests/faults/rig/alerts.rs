//! The alert rules that we ship, run by Prometheus's own tool on what the brokers really serve.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use super::{Broker, Cluster, wait_for};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yaml");
/// Longer than any rule waits before it fires.
const MINUTES: u32 = 20;

impl Cluster {
    pub fn await_alert(&self, alert: &str) {
        wait_for(&format!("{alert} would fire"), || self.would_fire(alert).then_some(()));
    }

    /// Whether the alert would fire if the metrics of the running brokers stayed as they are now.
    pub fn would_fire(&self, alert: &str) -> bool {
        let series = Vec::from_iter(self.running().into_iter().flat_map(|broker| self.scrape(broker)));
        let firing = format!(r#"ALERTS{{alertname="{alert}",alertstate="firing"}}"#);
        let question = json!({
            "expr": format!("group(max_over_time({firing}[{MINUTES}m]))"),
            "eval_time": format!("{MINUTES}m"),
            "exp_samples": [{"labels": "{}", "value": 1}],
        });
        let test = json!({"interval": "1m", "input_series": series, "promql_expr_test": [question]});
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, json!({"rule_files": [RULES], "tests": [test]}).to_string()).unwrap();

        let run = Command::new("promtool").args(["test", "rules"]).arg(file.path()).output().unwrap();
        let said = String::from_utf8_lossy(&[run.stdout, run.stderr].concat()).into_owned();
        assert!(run.status.success() || said.contains("got: nil"), "{said}");
        run.status.success()
    }

    /// Each sample as a series that keeps its value. A counter has just risen to it from zero.
    fn scrape(&self, broker: Broker) -> Vec<Value> {
        let (_, page) = self.http(broker, "/metrics").unwrap_or_default();
        let samples = page.lines().filter(|line| !line.starts_with('#')).filter_map(|it| it.rsplit_once(' '));
        let series = samples.map(|(series, value)| {
            let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
            let first = if name.ends_with("_total") { "0" } else { value };
            json!({
                "series": format!(r#"{name}{{job="shoal",instance="{broker}",{labels}"#),
                "values": format!("{first} {value}+0x{MINUTES}"),
            })
        });
        series.collect()
    }
}
