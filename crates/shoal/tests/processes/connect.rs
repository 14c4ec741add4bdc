//! Kafka Connect on a locked cluster, with the rights and the properties that `docs/guides/connect.md` gives it.

use std::fs;
use std::io::Write;
use std::process::Command;

use shoal_local_cluster::private_address;

use crate::certificates::Authority;
use crate::documents::commands_in;
use crate::foreign::java;
use crate::harness::{Cluster, Folder, eventually};
use crate::logins::{ADMIN_PASSWORD, with_passwords};

const GUIDE: &str = include_str!("../../../../docs/guides/connect.md");

#[test]
fn a_file_goes_through_a_topic_exactly_once_while_a_broker_is_killed() {
    let folder = Folder::new();
    let authority = Authority::new(&folder, "authority");
    let mut cluster = Cluster::locked(3, folder, with_passwords(authority.locks()));
    let trusted = authority.file.display();
    let admin = format!("export SHOAL_TLS_CA={trusted} SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD}");
    cluster.shell(&format!("set -e; {admin}\n{}", commands_in("docs/guides/connect.md")));

    let given = GUIDE.split_once("```properties\n").unwrap().1.split_once("```").unwrap().0;
    let given = format!("{given}ssl.truststore.location={trusted}\n");
    let login =
        || given.lines().filter(|line| ["security.", "ssl.", "sasl."].iter().any(|it| line.starts_with(it)));
    let repeated = ["producer.", "consumer.", "admin."]
        .map(|it| String::from_iter(login().map(|line| format!("{it}{line}\n"))));
    let (rest, bootstrap, strings) =
        (private_address(1), cluster.bootstrap(), "org.apache.kafka.connect.storage.StringConverter");
    let own = format!(
        "bootstrap.servers={bootstrap}\nlisteners=http://{rest}\nkey.converter={strings}\nvalue.converter={strings}\n\
         plugin.discovery=service_load\noffset.flush.interval.ms=500\n"
    );
    let properties = cluster.file("worker.properties", &(own + &given + &repeated.concat()));
    let mut worker = java("java-tools");
    let _worker = cluster
        .folder
        .start("worker", worker.args(["org.apache.kafka.connect.cli.ConnectDistributed", &properties]));

    let (input, output) = (cluster.file("input", ""), cluster.file("output", ""));
    let source = format!(
        r#""connector.class": "FileStreamSource", "file": "{input}", "topic": "erp.lines", "exactly.once.support": "required",
           "topic.creation.default.partitions": 1, "topic.creation.default.replication.factor": 3"#
    );
    let sink = format!(
        r#""connector.class": "FileStreamSink", "file": "{output}", "topics": "erp.lines",
           "consumer.override.isolation.level": "read_committed""#
    );
    for (name, config) in [("source", source), ("sink", sink)] {
        let mut put = Command::new("curl");
        put.args([
            "-sf",
            "--noproxy",
            "*",
            "-X",
            "PUT",
            "-H",
            "Content-Type: application/json",
            "-d",
            &format!("{{{config}}}"),
        ]);
        put.arg(format!("http://{rest}/connectors/{name}/config"));
        eventually("the worker to take the connector", || put.output().unwrap().status.success());
    }

    let mut file = fs::File::options().append(true).open(&input).unwrap();
    let mut append = |numbers: std::ops::Range<u32>| numbers.for_each(|it| writeln!(file, "{it}").unwrap());
    append(0..1000);
    eventually("the first lines", || fs::read_to_string(&output).unwrap().ends_with("\n999\n"));
    append(1000..2000);
    cluster.kill_a_leader();
    append(2000..3000);
    // The sink itself may repeat a line after a failover, so the topic is what must be exact.
    eventually("the last lines", || fs::read_to_string(&output).unwrap().ends_with("\n2999\n"));
    let stored = cluster.shell(&format!("{admin}; shoal consume erp.lines"));
    assert!(stored == fs::read_to_string(&input).unwrap(), "the topic has {} lines", stored.lines().count());
}
