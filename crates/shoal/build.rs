//! Finds the commit that `shoal --version` names.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-env-changed=SHOAL_COMMIT");
    // In any other profile, each commit would rebuild this package's tests.
    let of_checkout = || (env::var("PROFILE").ok()? == "release").then(checked_out)?;
    let commit = env::var("SHOAL_COMMIT").ok().filter(|it| !it.is_empty()).or_else(of_checkout);
    println!("cargo::rustc-env=BUILT_FROM={}", commit.as_deref().unwrap_or("commit not recorded"));
}

fn checked_out() -> Option<String> {
    let moves_of_head = git(&["rev-parse", "--git-path", "logs/HEAD"])?;
    // Cargo takes a missing file for one that always changes.
    if Path::new(&moves_of_head).exists() {
        println!("cargo::rerun-if-changed={moves_of_head}");
    }
    git(&["rev-parse", "--short=10", "HEAD"])
}

/// It is told where to look, since sources without a history may lie inside another repository.
fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--git-dir=../../.git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
