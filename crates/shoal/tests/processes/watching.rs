//! Topics, groups and brokers one by one: the dashboard's pages in a browser, and the metrics that name them.

use std::fs;

use serde_json::Value;

use crate::browser::Browser;
use crate::harness::{Cluster, Folder, eventually};
use crate::http::get;
use crate::logins::{ADMIN_PASSWORD, with_passwords};

/// It would mark the page if it were taken for HTML, and end a label or a fragment if it were not escaped.
const HOSTILE: &str = r#"<img src=x onerror="document.title=1">"}\#&topic=x"#;

fn open(cluster: &Cluster, fragment: &str) -> Browser {
    Browser::open(&format!("http://{}/#{fragment}", cluster.layout().http_address(0).unwrap()))
}

fn click(browser: &mut Browser, selector: &str, text: &str) {
    browser.shows(selector, &[text]);
    let [selector, text] = [selector, text].map(Value::from);
    browser.evaluate(&format!(
        "[...document.querySelectorAll({selector})].find(it => it.innerText.includes({text})).click()"
    ));
}

fn seek(browser: &mut Browser, partition: u32, from: &str) {
    browser.evaluate(&format!(
        "partition.value = {partition}; from.value = {}; seek.requestSubmit()",
        Value::from(from)
    ));
}

/// The sum over all brokers of the series that begin so.
fn total(cluster: &Cluster, series: &str) -> i64 {
    let page = |broker| {
        let url = format!("http://{}/metrics/named", cluster.layout().http_address(broker).unwrap());
        cluster.shell(&format!("curl -s --noproxy '*' {url}"))
    };
    let pages = String::from_iter((0..cluster.layout().brokers).map(page));
    pages
        .lines()
        .filter(|line| line.starts_with(series))
        .map(|line| line.rsplit(' ').next().unwrap().parse::<i64>().unwrap())
        .sum()
}

#[test]
fn the_pages_lead_from_a_group_to_the_record_at_which_it_stands_and_all_stays_text() {
    let mut cluster = Cluster::of(3);
    let long = "fleet-".repeat(41);
    cluster.create_topic(&long, 2);
    fs::write(cluster.folder.join("hostile"), HOSTILE).unwrap();
    cluster.shell(&format!(
        r#"seq 120 | shoal produce {long} -p 1; shoal produce {long} -p 1 -k "$(cat hostile)" < hostile
           printf '\xff\x00\n%05000d\n' 7 | shoal produce {long} -p 1; shoal topic set {long} retention.ms=30d
           echo a | kcat -b $SHOAL_BOOTSTRAP -P -t {long} -p 1 -H "trace=$(cat hostile)"
           shoal group seek "$(cat hostile)" {long} 120 -p 1"#
    ));
    let mut browser = open(&cluster, "");
    browser.shows("#groups", &[HOSTILE, "4"]);
    let overflows =
        "[groups, topics, records, document.documentElement].some(it => it.scrollWidth > it.clientWidth)";
    assert_eq!(browser.evaluate(overflows), false, "a long name pushes the lag out of view");

    click(&mut browser, "#groups a", HOSTILE);
    browser.shows("#subject", &[HOSTILE]);
    browser.shows("#facts", &["Lag 4 records"]);
    click(&mut browser, "#tables a", "120");
    browser.shows(
        "#records",
        &[&format!("{HOSTILE} {HOSTILE}"), r"\xff\x00 binary", "and 3 kB more", &format!("trace: {HOSTILE}")],
    );
    browser.shows("#tables", &["retention.ms 2592000000", HOSTILE]);
    assert_eq!(browser.evaluate(overflows), false);
    assert_eq!(browser.evaluate("document.querySelectorAll('main img').length"), 0);

    seek(&mut browser, 1, " 1 Hour ago ");
    browser.shows("#records td.number", &["0 1 2", "49"]);
    click(&mut browser, "#records a", "Next");
    browser.shows("#records td.number", &["50 51", "99"]);
    seek(&mut browser, 1, "2999-01-01T00:00Z");
    browser.shows("#records", &["no records from there on", "ends at 124"]);
    seek(&mut browser, 1, "yesterday");
    browser.shows("#records", &["give start, end, an offset"]);
    seek(&mut browser, 2, "start");
    browser.shows("#records", &["has partitions 0 to 1"]);

    browser.evaluate("location.hash = ''");
    click(&mut browser, "a.tile[data-broker='2']", "up");
    browser.shows("#facts", &["State up"]);
    browser.shows("#tables", &[&long]);
    cluster.kill(&[2]);
    browser.shows("#facts", &["State dead"]);
    browser.evaluate("location.hash = 'topic=nothing'");
    browser.shows("#subject", &["there is no such topic"]);
}

#[test]
fn pages_and_metrics_stay_small_with_40_000_partitions() {
    let mut cluster = Cluster::of(1);
    for topic in 0..4 {
        cluster.create_topic(&format!("wide{topic}"), 10_000);
        cluster.shell(&format!("shoal group seek all wide{topic} start"));
    }
    cluster.shell("seq 7 | shoal produce wide3 -p 9999");
    let mut browser = open(&cluster, "group=all");
    browser.shows("#facts", &["Lag 7 records", "40,000 partitions"]);
    browser.shows("#tables tbody tr:first-child", &["wide3 9999 0 7 7"]);
    browser.evaluate("location.hash = 'topic=wide3&first=9900'");
    browser.shows("#tables", &["9,900 to 9,999 of 10,000"]);
    click(&mut browser, "#tables a", "9999");
    browser.shows("#records td.number", &["0 1 2 3 4 5 6"]);
    assert!(browser.evaluate("document.querySelectorAll('tr').length").as_u64().unwrap() < 200);
    for path in
        ["/metrics/named", "/group.json?group=all", "/topic.json?topic=wide0", "/broker.json?broker=0"]
    {
        let (code, page) = get(&cluster, "http", path, &[]);
        assert!(code == 200 && page.len() < 30_000, "{path}: {code}, {} bytes", page.len());
    }
}

#[test]
fn the_brokers_metrics_add_up_to_each_topics_traffic_and_each_groups_lag() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("trips", 6);
    cluster.create_topic("idle", 1);
    fs::write(cluster.folder.join("hostile"), format!("{HOSTILE}\nx")).unwrap();
    cluster.shell(
        r#"shoal group seek billing trips start; shoal group seek "$(cat hostile)" idle start
           for p in 0 1 2 3 4 5; do seq $((100 + p)) | shoal produce trips -p $p; done
           shoal group seek billing trips 40 -p 0; shoal consume trips > /dev/null"#,
    );
    let of_trips = |name| total(&cluster, &format!("shoal_topic_{name}{{topic=\"trips\"}}"));
    let of_billing =
        |name| total(&cluster, &format!("shoal_group_{name}{{group=\"billing\",topic=\"trips\"}}"));
    eventually("the lag", || of_billing("lag_records") == 575);
    assert_eq!(
        ["worst_partition_lag_records", "committed_offsets", "unmeasured_partitions"].map(of_billing),
        [105, 40, 0]
    );
    let written = of_trips("written_bytes_total");
    assert!(written > 615);
    assert_eq!(
        ["written_records_total", "fetched_bytes_total", "size_bytes", "stored_bytes"].map(of_trips),
        [615, written, written, 3 * written]
    );
    assert_eq!(total(&cluster, "shoal_topic_written_records_total{topic=\"idle\"}"), 0);
    for broker in 0..3 {
        let address = cluster.layout().http_address(broker).unwrap();
        cluster.shell(&format!(
            "set -o pipefail; curl -sf --noproxy '*' http://{address}/metrics/named | promtool check metrics"
        ));
    }
}

#[test]
fn a_visitor_sees_only_what_its_user_may() {
    let cluster = Cluster::locked(1, Folder::new(), with_passwords(Default::default()));
    let admin = |line: &str| {
        cluster.shell(&format!("set -e; export SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD}; {line}"))
    };
    admin(
        "shoal topic create pay; echo salary | shoal produce pay; shoal group seek payroll pay start
         echo marmot | shoal user set oncall; shoal acl allow oncall describe --cluster",
    );
    let ask = |path: &str| get(&cluster, "http", path, &["--user", "oncall:marmot"]);
    let paths = [
        "/topic.json?topic=pay",
        "/group.json?group=payroll",
        "/records.json?topic=pay&partition=0&from=start",
    ];
    for path in paths.iter().chain(&["/metrics/named", "/broker.json?broker=0"]) {
        assert_eq!(get(&cluster, "http", path, &[]).0, 401, "{path}");
    }
    eventually("the user to be let in", || ask("/metrics/named").0 == 200);
    assert_eq!(paths.map(|path| ask(path).0), [403; 3]);
    assert!(!ask("/metrics/named").1.contains("payroll"));
    assert!(!get(&cluster, "http", "/metrics", &[]).1.contains("pay"));

    admin("shoal acl allow oncall describe --topic pay; shoal acl allow oncall describe --group payroll");
    eventually("the rights to hold", || paths.map(|path| ask(path).0) == [200, 200, 403]);
    assert!(ask("/metrics/named").1.contains(r#"shoal_group_lag_records{group="payroll",topic="pay"} 1"#));
    admin("shoal acl allow oncall read --topic pay");
    eventually("the record", || ask(paths[2]).1.contains("salary"));

    // The broker asks from an address of its own, which this does not name.
    admin("shoal acl deny oncall read --topic pay --host 127.9.9.9");
    let from_there =
        || get(&cluster, "http", paths[2], &["--user", "oncall:marmot", "--interface", "127.9.9.9"]).0;
    eventually("the visitor's address to count", || from_there() == 403);
    assert_eq!(ask(paths[2]).0, 200);
}

#[test]
fn a_name_that_a_client_chose_cannot_steer_the_operators_terminal() {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("trips", 1);
    cluster.shell(r#"shoal group seek "$(printf 'a\033[2J\nb')" trips start"#);
    let listed = cluster.shell("shoal group list");
    assert!(listed.contains(r"a\u{1b}[2J\nb") && !listed.contains('\u{1b}'), "{listed:?}");
}

#[test]
fn a_file_of_settings_may_have_spaces_in_its_lists_and_keys_for_others() {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("trips", 1);
    let bootstrap = format!("SHOAL_BOOTSTRAP=127.0.0.1:1, {}\n", cluster.layout().address(0));
    for more in ["", "AWS_REGION=eu-west-1\nSSL_CERT_FILE=ca.crt\nSHOAL_FROM_PASSWORD=pencil\n"] {
        fs::write(cluster.folder.join("shoal.env"), bootstrap.clone() + more).unwrap();
        let listed = cluster.shell("env -u SHOAL_BOOTSTRAP shoal topic list --config shoal.env");
        assert!(listed.contains("trips"), "{listed}");
    }
}
