//! The HTTP port: the dashboard in a browser, and the metrics and rules in `promtool`.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::certificates::Authority;
use crate::documents::repository;
use crate::harness::{Cluster, Folder, eventually};
use crate::logins::{ADMIN_PASSWORD, with_passwords};

/// The status code and the body.
pub fn get(cluster: &Cluster, scheme: &str, path: &str, options: &[&str]) -> (u16, String) {
    let url = format!("{scheme}://{}{path}", cluster.layout().http_address(0).unwrap());
    let curl = Command::new("curl")
        .args(["-s", "--noproxy", "*", "-w", "%{http_code}", &url])
        .args(options)
        .output();
    let mut body = String::from_utf8(curl.unwrap().stdout).unwrap();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

#[test]
fn the_dashboard_shows_a_rack_die_and_return() {
    let mut cluster = Cluster::in_racks(9, 3);
    cluster.create_topic("trips", 18);
    // Whoever can name a group must not be able to write to an operator's page.
    cluster.shell("shoal group seek '<img src=x>' trips start && seq 1234 | shoal produce trips");
    let controller = cluster.controller().unwrap();
    let (rack, victims) = (cluster.layout().rack(controller), cluster.layout().rack_mates(controller));
    let host = (controller + 1) % 3;
    let mut browser = Browser::open(&format!("http://{}", cluster.layout().http_address(host).unwrap()));
    browser.shows("#verdict", &["Healthy"]);
    browser.shows("#figures", &["9 of 9", &format!("Broker {controller}")]);
    browser.shows("#topics", &["trips 18 3 in sync"]);
    browser.shows("#groups", &["<img src=x> Empty 0 trips 1,234"]);
    browser.shows("#throughput", &["records"]);
    eventually("the writes in the chart", || {
        browser.evaluate("document.querySelector('#wait path.line')?.getAttribute('d').length > 0") == true
    });

    cluster.kill(&victims);
    browser.shows(".rack.dead h3", &[&rack, "down"]);
    browser.shows(".tile.dead", &[&format!("{} dead", victims[0]), &format!("{} dead", victims[2])]);
    browser.shows("#verdict", &["Degraded", "Every partition takes writes", &format!("All of {rack}")]);
    browser.shows(
        "#events .trouble",
        &["fenced: the process is gone", "3 witnesses", "leaders moved", "committed in"],
    );
    browser.shows("#topics", &["18 short of a copy"]);

    cluster.revive(&victims).unwrap();
    browser.shows("#verdict", &["Healthy"]);
    browser.shows("#events", &["restarted"]);
    browser.shows("#figures", &["9 of 9"]);
    assert_eq!(browser.evaluate("document.querySelectorAll('.tile.up').length"), 9);

    cluster.kill(&[host]);
    browser.shows("#verdict", &["No contact"]);
}

/// `UPDATE_EXPECT=1 cargo test --workspace reference` writes the page anew.
#[test]
fn the_reference_lists_every_metric() {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("trips", 1);
    let mut page = String::new();
    eventually("the broker to lead", || {
        page = get(&cluster, "http", "/metrics", &[]).1;
        page.contains("\nshoal_leaders 1\n")
    });
    page += &get(&cluster, "http", "/metrics/named", &[]).1;
    let told = |prefix| page.lines().filter_map(move |line| line.strip_prefix(prefix)?.split_once(' '));
    let rows = told("# HELP ").zip(told("# TYPE "));
    // The served order is kept, since a metric's help may refer to the one before.
    let rows =
        Vec::from_iter(rows.map(|((name, help), (_, kind))| format!("| `{name}` | {kind} | {help} |\n")));
    let head = "# Metrics\n\nGenerated from what a broker serves. Those of topics and groups are at `/metrics/named`, and the others at `/metrics`.\n\
                [Monitoring](../guides/monitoring.md) has the alerts.\n\
                Every broker reports the `shoal_cluster_` figures as it sees them, so take their `max`.\n\n\
                | Metric | Type | Meaning |\n|---|---|---|\n";
    expect_test::expect_file!["../../../../docs/reference/metrics.md"]
        .assert_eq(&(head.to_owned() + &rows.concat()));
}

#[test]
fn promtool_accepts_the_metrics_and_all_that_uses_them() {
    let mut cluster = Cluster::of(1);
    let empty = get(&cluster, "http", "/metrics", &[]).1;
    cluster.create_topic("trips", 2_000);
    cluster.shell("seq 1234 | shoal produce trips");
    let mut page = String::new();
    eventually("the writes to be counted", || {
        page = get(&cluster, "http", "/metrics", &[]).1;
        page.contains("\nshoal_written_records_total 1234\n") && page.contains("\nshoal_leaders 2000\n")
    });
    assert_eq!(page.lines().count(), empty.lines().count());
    cluster.shell("shoal group seek billing trips start");
    page += &get(&cluster, "http", "/metrics/named", &[]).1;

    let read = |name| fs::read_to_string(repository().join(name)).unwrap();
    let (alerts, grafana) = (read("deploy/alerts.yaml"), read("deploy/grafana.json"));
    let words = [&alerts, &grafana].map(|text| text.split(|c: char| !c.is_alphanumeric() && c != '_'));
    for name in
        words.into_iter().flatten().filter(|word| word.starts_with("shoal_") || word.starts_with("process_"))
    {
        assert!(
            page.lines().any(|line| line.split([' ', '{']).next() == Some(name)),
            "there is no metric {name}"
        );
    }
    assert_labels_are_served(&alerts, &page);
    for alert in alerts.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(
            read("docs/guides/monitoring.md").contains(&format!("| `{alert}` |")),
            "{alert} is not explained"
        );
    }

    let grafana: Value = serde_json::from_str(&grafana.replace("$__rate_interval", "1m")).unwrap();
    let queries =
        grafana["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let rules =
        queries.enumerate().map(|(n, query)| json!({"record": format!("query{n}"), "expr": query["expr"]}));
    let rules = json!({"groups": [{"name": "grafana", "rules": Vec::from_iter(rules)}]});
    fs::write(cluster.folder.join("queries.yaml"), rules.to_string()).unwrap();
    fs::write(cluster.folder.join("metrics"), page).unwrap();
    let deploy = repository().join("deploy").display().to_string();
    cluster.shell(&format!(
        "promtool check metrics < metrics && promtool check rules queries.yaml '{deploy}/alerts.yaml' &&
         promtool test rules '{deploy}/alerts.test.yaml'"
    ));
}

/// A rule that names a label or a value which no broker serves is valid, and never fires.
fn assert_labels_are_served(alerts: &str, page: &str) {
    let is_served =
        |metric: &str, label: &str| page.lines().any(|line| line.starts_with(metric) && line.contains(label));
    let is_name = |c: char| c.is_alphanumeric() || c == '_';
    let mut checked = 0;
    for rule in alerts.split("- alert: ").skip(1) {
        let expression = rule.lines().find_map(|line| line.trim().strip_prefix("expr: ")).unwrap();
        for (brace, _) in expression.match_indices('{') {
            let metric = expression[..brace].rsplit(|c| !is_name(c)).next().unwrap();
            for matcher in expression[brace + 1..].split('}').next().unwrap().split(',') {
                let (label, values) = matcher.split_once('"').unwrap();
                for value in values.trim_end_matches('"').split('|') {
                    let label = format!("{}=\"{value}\"", label.trim_matches(|c| !is_name(c)));
                    assert!(is_served(&format!("{metric}{{"), &label), "{metric} has no {label}");
                    checked += 1;
                }
            }
        }
        let lists = ["by (", "on (", "$labels."].into_iter().flat_map(|start| rule.split(start).skip(1));
        for label in lists.flat_map(|list| list.split([')', '}']).next().unwrap().split(',')).map(str::trim) {
            let mut metrics = expression.split(|c| !is_name(c)).filter(|word| word.starts_with("shoal_"));
            let is_from_prometheus = ["job", "instance"].contains(&label)
                || rule.contains("kube_statefulset_") && ["namespace", "statefulset"].contains(&label);
            let is_known =
                is_from_prometheus || metrics.any(|metric| is_served(metric, &format!("{label}=\"")));
            assert!(is_known, "nothing in {expression} has the label {label}");
        }
    }
    assert!(checked > 0, "no selector was found");
}

#[test]
fn a_broker_that_waits_for_others_is_alive_but_not_ready_and_says_for_whom() {
    let mut cluster = Cluster::of(3);
    eventually("readiness", || get(&cluster, "http", "/readyz", &[]).0 == 200);
    cluster.kill(&[0, 1, 2]);
    cluster.revive(&[0]).unwrap();
    eventually("a reason", || get(&cluster, "http", "/readyz", &[]).1.contains("waiting for voters 1, 2"));
    assert_eq!(get(&cluster, "http", "/readyz", &[]).0, 503);
    assert_eq!(get(&cluster, "http", "/livez", &[]).0, 200);
    assert_eq!(get(&cluster, "http", "/", &["-X", "POST"]).0, 405);
    eventually("the same from `shoal status`", || {
        let said = cluster.shell("shoal status; echo exit $?");
        said.contains("waiting for voters 1, 2") && said.ends_with("exit 4\n")
    });
}

#[test]
fn a_proxy_is_told_who_is_fenced_but_only_by_a_broker_that_has_a_controller() {
    let mut cluster = Cluster::of(3);
    let verdict = |cluster: &Cluster, id: i32| get(cluster, "http", &format!("/brokers/{id}/verdict"), &[]).0;
    eventually("a verdict", || verdict(&cluster, 2) == 200);
    assert_eq!(verdict(&cluster, 7), 404);
    cluster.kill(&[2]);
    eventually("the fence", || verdict(&cluster, 2) == 410);
    assert_eq!(verdict(&cluster, 1), 200);
    cluster.kill(&[1]);
    eventually("no verdict without a controller", || verdict(&cluster, 2) == 503);
}

#[test]
fn with_authentication_the_dashboard_takes_only_users_who_may_describe_the_cluster() {
    let folder = Folder::new();
    let authority = Authority::new(&folder, "authority");
    let mut locks = with_passwords(authority.locks());
    locks.environment.push(("SHOAL_TLS_PEER_CA", authority.file.clone().into()));
    let cluster = Cluster::locked(3, folder, locks);
    let trusted = authority.file.to_str().unwrap();
    let admin = |line: &str| {
        cluster.shell(&format!(
            "export SHOAL_TLS_CA='{trusted}' SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD}; {line}"
        ))
    };
    let overview = |login| get(&cluster, "https", "/overview.json", &["--cacert", trusted, "--user", login]);
    for path in ["/", "/main.js", "/overview.json"] {
        assert_eq!(get(&cluster, "https", path, &["--cacert", trusted]).0, 401);
    }
    assert_eq!(get(&cluster, "https", "/metrics", &["--cacert", trusted]).0, 200);

    admin("echo marmot | shoal user set oncall && shoal topic create trips && seq 77 | shoal produce trips");
    eventually("the user to be known", || overview("oncall:marmot").1.contains("shoal acl allow"));
    admin("shoal acl allow oncall describe --cluster");
    eventually("traffic from all brokers", || overview("oncall:marmot").1.contains(r#""records":77"#));
    assert_eq!((overview("oncall:ferret").0, overview("nobody:marmot").0), (401, 401));
    admin("shoal user delete oncall");
    eventually("the user to be out", || overview("oncall:marmot").0 == 401);
}

/// `journal/bugs/private-authority-shows-false-zeros.md`
#[test]
fn the_dashboard_shows_unknown_traffic_as_unknown() {
    let folder = Folder::new();
    let locks = Authority::new(&folder, "authority").locks();
    let cluster = Cluster::locked(1, folder, locks);
    let mut browser = Browser::open(&format!("https://{}", cluster.layout().http_address(0).unwrap()));
    browser.shows("#throughput", &["TLS failed", "--tls-cert"]);
    browser.shows("#figures", &["? a second not every broker could be asked"]);
}
