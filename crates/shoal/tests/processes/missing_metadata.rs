//! A lone broker whose metadata folder is missing has no peer to fetch it from. It must keep its logs.

use std::fs;
use std::path::Path;

use crate::harness::{Cluster, Expect, eventually, shoal};

const RECORDS: &str = "seq -f %05000g 3000";

/// A broker that has written a topic and been killed.
fn written() -> Cluster {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("t", 1);
    cluster.shell(&format!("{RECORDS} | shoal produce t"));
    cluster.kill(&[0]);
    cluster
}

fn start_fails(cluster: &Cluster, data: &Path) -> String {
    let (listen, peer_listen) = (cluster.layout().address(0), cluster.layout().peer_address(0));
    let mut broker =
        shoal(&format!("broker --id 0 --listen {listen} --peer-listen {peer_listen} --data-dir"));
    cluster.folder.start("refused", broker.arg(data)).fails()
}

#[test]
fn it_does_not_start_until_the_folder_is_back() {
    let mut cluster = written();
    let (data, aside) = (cluster.layout().data_dir(0), cluster.folder.join("aside"));
    fs::rename(data.join("metadata"), &aside).unwrap();
    assert!(start_fails(&cluster, &data).contains("the metadata folder is missing or empty"));

    fs::rename(aside, data.join("metadata")).unwrap();
    cluster.revive(&[0]).unwrap();
    cluster.shell(&format!("shoal status --wait 60 && shoal consume t | cmp - <({RECORDS})"));
}

#[test]
fn it_does_not_start_beside_the_metadata_of_another_cluster() {
    let (cluster, other) = (written(), written());
    let data = cluster.layout().data_dir(0);
    fs::remove_dir_all(data.join("metadata")).unwrap();
    fs::rename(other.layout().data_dir(0).join("metadata"), data.join("metadata")).unwrap();
    assert!(start_fails(&cluster, &data).contains("but the logs beside it to cluster"));
}

/// As the runbook says, for metadata that is gone for good.
#[test]
fn it_sets_its_logs_aside_once_an_operator_lets_it_found_a_new_cluster() {
    let mut cluster = written();
    let data = cluster.layout().data_dir(0).display().to_string();
    cluster.shell(&format!("rm -r {data}/metadata {data}/logs/id.cluster.*"));
    cluster.revive(&[0]).unwrap();
    cluster.found().unwrap();
    eventually("the alarm", || cluster.shell("shoal status || true").contains("1 loss alarm"));
    cluster.shell(&format!("shoal losses read {data}/logs/set-aside.*.t-0.*.committed | cmp - <({RECORDS})"));
}
