//! Four client libraries with stock settings, through the silent loss of a rack and its return. These are short runs of
//! `lab/yardstick/clients`, which fails if a client throws, a record is lost, or a wait shows that a time-out had to end it.

use std::process::Command;
use std::thread;
use std::time::Duration;

use crate::limits::STOCK_CLIENTS;
use crate::rig::with_folder;

/// The rack's return would free the clients too, so it stays away for longer than they may wait.
const OFF_FOR: Duration = STOCK_CLIENTS.saturating_add(Duration::from_secs(1));
const LIBRARIES: [&str; 4] = ["Java", "librdkafka", "franz-go", "Sarama"];
/// With less, a library's 42 clients wait for the processor and not for Shoal. On a small machine the libraries take turns.
const CORES_FOR_A_LIBRARY: usize = 2;

fn lose_a_rack(network: &[&str]) {
    let at_once = (thread::available_parallelism().unwrap().get() / CORES_FOR_A_LIBRARY).max(1);
    with_folder(|logs| {
        for libraries in LIBRARIES.chunks(at_once) {
            let mut rig = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../lab/yardstick/clients"));
            rig.args(network).args(["--system", env!("CARGO_BIN_EXE_shoal")]).arg("--out").arg(logs);
            rig.args([
                "--off",
                &OFF_FOR.as_secs().to_string(),
                "--limit",
                &STOCK_CLIENTS.as_secs().to_string(),
            ]);
            let output = rig.arg("--libraries").args(libraries).output().unwrap();
            let said = [output.stdout, output.stderr].concat();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&said));
        }
    });
}

#[test]
fn a_reloaded_proxy_frees_every_client_of_a_dead_rack_and_none_of_a_stalled_broker() {
    lose_a_rack(&["proxy", "--tls"]);
}

#[test]
fn the_agent_frees_every_client_of_a_dead_rack_and_none_of_a_stalled_broker() {
    lose_a_rack(&["agent", "--tls"]);
}

#[test]
fn floating_addresses_free_every_client_behind_a_nat() {
    lose_a_rack(&["nat"]);
}

#[test]
fn floating_addresses_free_every_client_on_one_segment() {
    lose_a_rack(&["segment", "--tls"]);
}
