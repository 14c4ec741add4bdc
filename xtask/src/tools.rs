//! Gets what the tests and the yardstick need, beyond Rust.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use anyhow::{Result, ensure};

use crate::{root, run};

/// A program, and the Debian package that holds it.
type Tool = (&'static str, &'static str);

const JDK: Tool = ("javac", "default-jdk-headless");
const MAVEN: Tool = ("mvn", "maven");
pub const FOR_TESTS: &[Tool] = &[JDK, MAVEN, ("kcat", "kcat")];
pub const FOR_YARDSTICK: &[Tool] =
    &[JDK, MAVEN, ("python3", "python3"), ("ip", "iproute2"), ("mkfs.ext4", "e2fsprogs")];

pub fn install(tools: &[Tool]) -> Result<()> {
    let missing: Vec<_> =
        tools.iter().filter(|(program, _)| !exists(program)).map(|&(_, package)| package).collect();
    if missing.is_empty() {
        return Ok(());
    }
    ensure!(
        rustix::process::geteuid().is_root() && exists("apt-get"),
        "some tools are missing; run `sudo apt-get install {}`, or your system's equivalent, and try again",
        missing.join(" ")
    );
    run(Command::new("apt-get").args(["update", "-qq"]))?;
    let mut install = Command::new("apt-get");
    install.env("DEBIAN_FRONTEND", "noninteractive").args(["install", "-qqy", "--no-install-recommends"]);
    run(install.args(missing))
}

/// Puts the official client's jars in `target/java-client`, unless those of this very list are there.
pub fn fetch_java_client() -> Result<()> {
    let (list, jars) = (root().join("crates/shoal/tests/java/pom.xml"), root().join("target/java-client"));
    let fetched = jars.join("pom.xml");
    if fs::read(&fetched).ok() == Some(fs::read(&list)?) {
        return Ok(());
    }
    if jars.exists() {
        fs::remove_dir_all(&jars)?;
    }
    let mut maven = Command::new("mvn");
    maven.args(["--quiet", "--batch-mode", "--file"]).arg(&list).arg("dependency:copy-dependencies");
    run(maven.arg(format!("-DoutputDirectory={}", jars.display())))?;
    fs::copy(list, fetched)?;
    Ok(())
}

fn exists(program: &str) -> bool {
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path)
        .chain(["/usr/sbin", "/sbin"].map(PathBuf::from))
        .any(|dir| dir.join(program).exists())
}
