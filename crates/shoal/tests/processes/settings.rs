//! A broker that is set up by a file, and logs JSON.

use std::fs;

use serde_json::{Value, json};
use shoal_local_cluster::{Signal, private_address};

use crate::harness::{Cluster, Expect, Folder, shoal};

#[test]
fn a_flag_beats_the_environment_which_beats_the_file() {
    let (folder, address) = (Folder::new(), private_address(1));
    let (host, port) = (address.ip(), address.port());
    let settings = format!(
        "# a comment\nSHOAL_ID=1\nSHOAL_ID=7\nSHOAL_RACK='from file'\nSHOAL_DATA_DIR=data\nSHOAL_LOG_FORMAT=text\n\
         SHOAL_LISTEN={address}\nSHOAL_PEER_LISTEN={host}:{}\nSHOAL_HTTP={host}:{}\n",
        port + 1,
        port + 2
    );
    fs::write(folder.join("shoal.env"), settings).unwrap();
    let broker = || {
        let mut command = shoal("broker --config shoal.env --rack from-flag");
        command
            .current_dir(folder.join(""))
            .env("SHOAL_LOG_FORMAT", "json")
            .env("SHOAL_RACK", "from environment");
        command
    };
    let mut first = folder.start("first", &mut broker());
    let status = folder
        .start("status", &mut shoal(&format!("status --wait 100 --json --bootstrap {address}")))
        .succeeds();
    let brokers = serde_json::from_str::<Value>(&status).unwrap()["brokers"].take();
    assert_eq!((&brokers[0]["id"], &brokers[0]["rack"]), (&json!(7), &json!("from-flag")));
    assert!(folder.start("second", &mut broker()).fails().contains("give --http another address"));

    first.signal(Signal::TERM);
    let lines =
        Vec::from_iter(first.succeeds().lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    assert_eq!(lines.iter().filter(|line| line["message"] == "broker 7 joined").count(), 1);
}

#[test]
fn a_name_that_does_not_exist_cannot_be_unset() {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("trips", 1);
    for command in ["settings unset unclean.topic.recreation", "topic unset trips retention"] {
        let said = cluster.shell(&format!("shoal {command} 2>&1 || echo failed"));
        assert!(said.contains("there is no setting called") && said.contains("failed"), "{said}");
    }
}
