//! `cargo xtask guard` is a benchmark, so only its verdicts are tested.

use std::path::Path;
use std::process::Command;

#[test]
fn a_loss_of_a_fifth_fails_the_guard() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../lab/yardstick");
    let mut tests = Command::new("python3");
    assert!(
        tests.args(["-B", "-m", "unittest", "verdict_test"]).current_dir(folder).status().unwrap().success()
    );
}
