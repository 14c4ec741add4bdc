//! A folder that an earlier version has left is read as that version read it. `lab/cases/upgrade/stories` does more, with both binaries.

use std::fs;

use crate::harness::{Cluster, Expect, shoal};

pub const OLD_FOLDERS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/old_folders");

#[test]
fn a_folder_of_format_6_keeps_its_records_offsets_settings_and_users() {
    is_read_as_before("format-6");
}

#[test]
fn so_does_one_of_format_7() {
    is_read_as_before("format-7");
}

#[test]
fn so_does_one_of_format_8() {
    is_read_as_before("format-8");
}

#[test]
fn so_does_one_of_release_0_2_0() {
    is_read_as_before("format-9");
}

#[test]
fn so_does_one_of_release_0_3_0_with_its_transactions() {
    is_read_as_before("format-10");
}

#[test]
fn so_does_one_of_release_0_4_0() {
    is_read_as_before("format-11");
}

#[test]
fn so_does_one_of_release_0_5_0() {
    is_read_as_before("format-12");
}

fn is_read_as_before(name: &str) {
    let mut cluster = Cluster::of(1);
    cluster.kill(&[0]);
    let (listen, peer_listen) = (cluster.layout().address(0), cluster.layout().peer_address(0));
    let old = cluster.folder.join("old");
    fs::create_dir(&old).unwrap();
    cluster.shell(&format!("tar -xzmof {OLD_FOLDERS}/{name}.tar.gz -C {}", old.display()));
    // The second start finds what the first has made of it.
    for start in ["first", "second"] {
        let mut broker =
            shoal(&format!("broker --id 0 --sasl --listen {listen} --peer-listen {peer_listen} --data-dir"));
        broker.arg(old.join("data")).env("SHOAL_ADMIN_PASSWORD", "admins-password");
        let mut broker = cluster.folder.start(start, &mut broker);
        broker.prints("listening for clients");
        cluster.shell(&format!("shoal adopt --moved --join {peer_listen}"));
        cluster.shell(&format!("bash {OLD_FOLDERS}/look.sh | diff - {}/seen", old.display()));
    }
}
