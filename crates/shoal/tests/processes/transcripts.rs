//! What the commands print. Each file in `snapshots/` is a script and its output: lines that start with `$`
//! are run in order. `UPDATE_EXPECT=1` writes down what they print now.

use std::path::Path;

use shoal_local_cluster::Locks;

use crate::harness::{Cluster, Folder};
use crate::logins::{ADMIN_PASSWORD, with_passwords};

/// Takes out what differs from run to run.
const STEADY: &str = r"sed -E 's/[0-9a-f]{8}-[0-9a-f-]{27}/CLUSTER/; s/127[0-9.]+:[0-9]+( {2,})/HOST:PORT  /;
    s/127[0-9.]+:[0-9]+/HOST:PORT/; s/ADDRESS {2,}/ADDRESS    /; s/^[0-9-]{10} [0-9:.]{12}/TIME/; s/:1[0-9]{12}/:TIME/;
    s/from [0-9-]{10}T[0-9:]{8}Z,/from TIME,/'";

fn check(cluster: &Cluster, environment: &str, name: &str) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/processes/snapshots").join(name);
    let script = std::fs::read_to_string(&path).unwrap();
    let steps = script.lines().filter_map(|line| line.strip_prefix("$ ")).map(|command| {
        let printed = cluster.shell(&format!("{environment}\n({command} || echo [exit $?]) 2>&1 | {STEADY}"));
        format!("$ {command}\n{printed}")
    });
    expect_test::expect_file![path].assert_eq(&Vec::from_iter(steps).join("\n"));
}

#[test]
fn topics_records_groups_and_settings() {
    check(&Cluster::of(1), "", "everyday.txt");
}

#[test]
fn a_stuck_group_and_kafkas_flags() {
    check(&Cluster::of(1), "export TZ=CET-1", "daily-work.txt");
}

#[test]
fn users_and_acls() {
    let cluster = Cluster::locked(1, Folder::new(), with_passwords(Locks::default()));
    check(&cluster, &format!("export SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD}"), "access.txt");
}

#[test]
fn moving_partitions_and_changing_the_replication_factor() {
    check(&Cluster::in_racks(4, 3), "", "moves.txt");
}

#[test]
fn exporting_comparing_and_applying_a_file() {
    let cluster = Cluster::locked(3, Folder::new(), with_passwords(Locks::default()));
    check(&cluster, &format!("export SHOAL_USER=admin SHOAL_PASSWORD={ADMIN_PASSWORD}"), "files.txt");
}
