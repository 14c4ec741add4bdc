//! Four client libraries with stock settings, through the silent loss of a rack and its return. These are short runs of
//! `lab/yardstick/clients`, which fails if a client throws, a record is lost, or a wait shows that a time-out had to end it.

use std::process::Command;
use std::time::Duration;

use crate::limits::STOCK_CLIENTS;
use crate::rig::with_folder;

/// The rack's return would free the clients too, so it stays away for longer than they may wait.
const OFF_FOR: Duration = STOCK_CLIENTS.saturating_add(Duration::from_secs(1));

fn lose_a_rack(network: &[&str]) {
    with_folder(|logs| {
        let mut rig = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../lab/yardstick/clients"));
        rig.args(network).args(["--system", env!("CARGO_BIN_EXE_shoal")]).arg("--out").arg(logs);
        rig.args(["--off", &OFF_FOR.as_secs().to_string(), "--limit", &STOCK_CLIENTS.as_secs().to_string()]);
        let output = rig.output().unwrap();
        let said = [output.stdout, output.stderr].concat();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
    });
}

#[test]
fn a_reloaded_proxy_frees_every_client_of_a_dead_rack_and_none_of_a_stalled_broker() {
    lose_a_rack(&["proxy", "--tls"]);
}

#[test]
fn floating_addresses_free_every_client_behind_a_nat() {
    lose_a_rack(&["nat"]);
}

#[test]
fn floating_addresses_free_every_client_on_one_segment() {
    lose_a_rack(&["segment", "--tls"]);
}
