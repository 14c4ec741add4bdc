//! Commands for the programs of other projects, from where `cargo xtask fetch` puts them.

use std::path::{Path, PathBuf};
use std::process::Command;

pub fn source(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(path)
}

pub fn fetched(folder: &str) -> PathBuf {
    let path = source("../../../target").join(folder);
    assert!(path.exists(), "target/{folder} is missing; `cargo xtask fetch` gets it");
    path
}

pub fn last_release() -> PathBuf {
    fetched("last-release").join("shoal")
}

/// With the jars of a fetched folder. Many run at once and none for long, so it is set to start cheaply.
pub fn java(jars: &str) -> Command {
    let mut java = Command::new("java");
    java.args(["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx512m"]);
    java.arg("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn").arg("-cp").arg(fetched(jars).join("*"));
    java
}
