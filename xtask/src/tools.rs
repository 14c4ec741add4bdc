//! Gets what the tests and the measurements need, beyond Rust.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, thread};

use anyhow::{Result, ensure};

use crate::{LAST_RELEASE, cargo, root, run, unpack};

/// A program, and the Debian package that holds it.
type Tool = (&'static str, &'static str);

const JDK: Tool = ("javac", "default-jdk-headless");
const MAVEN: Tool = ("mvn", "maven");
const IP: Tool = ("ip", "iproute2");
const PYTHON: Tool = ("python3", "python3");
const PIP: Tool = ("pip3", "python3-pip");
const NFT: Tool = ("nft", "nftables");
const MKFS: Tool = ("mkfs.ext4", "e2fsprogs");
const COMPILER: Tool = ("c++", "g++");
const KCAT: Tool = ("kcat", "kcat");
pub const HAPROXY: Tool = ("haproxy", "haproxy");
pub const OPENSSL: Tool = ("openssl", "openssl");
const FOR_TESTS: &[Tool] = &[
    JDK,
    MAVEN,
    IP,
    MKFS,
    PYTHON,
    PIP,
    NFT,
    HAPROXY,
    COMPILER,
    KCAT,
    ("chromium", "chromium"),
    ("promtool", "prometheus"),
    ("curl", "curl"),
    OPENSSL,
    ("npm", "npm"),
    ("go", "golang-go"),
];
pub const FOR_MEASURING: &[Tool] = &[JDK, MAVEN, IP, MKFS, PYTHON, NFT, COMPILER, KCAT];

/// The tests of upgrades run these. 0.4.0 founds a cluster of version 11, 0.3.0 of 10, and 0.2.0 of 9.
const RELEASES: [(&str, &str); 4] = [
    ("target/last-release", LAST_RELEASE),
    ("target/release-0.4.0", "0a88f6ce20"),
    ("target/release-0.3.0", "55896bb3b1"),
    ("target/release-0.2.0", "a6b4b4eef3"),
];

/// Everything that the tests need.
pub fn fetch() -> Result<()> {
    thread::scope(|scope| {
        let built = scope.spawn(|| RELEASES.into_iter().try_for_each(build_release));
        install(FOR_TESTS)?;
        fetch_clients()?;
        built.join().expect("running a command does not panic")
    })
}

/// Puts a release's `shoal` in its folder. It is built from this repository's history, as the tests are.
fn build_release((folder, commit): (&str, &str)) -> Result<()> {
    let folder = root().join(folder);
    let (sources, built) = (folder.join("sources"), folder.join(commit));
    if built.exists() {
        return Ok(());
    }
    unpack(commit, &sources)?;
    let mut build = cargo("build --quiet --locked --package shoal --target-dir target");
    run(build.env("CARGO_INCREMENTAL", "0").current_dir(&sources))?;
    fs::rename(sources.join("target/debug/shoal"), folder.join("shoal"))?;
    fs::remove_dir_all(sources)?;
    Ok(fs::write(built, "")?)
}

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

/// Puts each Kafka client and tool that the tests run in a folder of `target`.
fn fetch_clients() -> Result<()> {
    type Fetch = fn(&Path, &Path) -> Command;
    let wanted: [(&str, &str, Fetch); 8] = [
        ("../../../lab/yardstick/pom.xml", "yardstick/lib", maven),
        ("java/pom.xml", "java-client", maven),
        ("java/tools/pom.xml", "java-tools", maven),
        ("java/kafka-3.0.2/pom.xml", "kafka-3.0.2", maven),
        ("java/kafka-3.9.1/pom.xml", "kafka-3.9.1", maven),
        ("clients/python/kafka-python-3.txt", "kafka-python-3", pip),
        ("clients/node/package.json", "node-client", npm),
        ("clients/python/old.txt", "old-python-clients", pip),
    ];
    let (tests, target) = (root().join("crates/shoal/tests"), root().join("target"));
    // Go keeps track for itself of what it has fetched and built.
    let mut go = Command::new("go");
    go.current_dir(tests.join("clients/go")).args(["build", "-buildvcs=false", "-o"]);
    go.arg(target.join("go-clients/")).arg("./...");
    // The cases build these where there is no network.
    for module in ["in_rack", "traced"] {
        let folder = root().join("lab/cases/programs/stock").join(module);
        run(Command::new("go").args(["mod", "download"]).current_dir(folder))?;
    }
    thread::scope(|scope| {
        let built = scope.spawn(|| run(&mut go).and_then(|()| fetch_go_programs()));
        for (list, folder, fetch) in wanted {
            fetch_unless_there(&tests.join(list), &target.join(folder), fetch)?;
        }
        fetch_python_client()?;
        built.join().expect("running a command does not panic")
    })
}

fn fetch_go_programs() -> Result<()> {
    let wanted =
        [("crates/bucket/tests/s3/server.txt", "target/s3-server"), ("xtask/helm.txt", "target/helm")];
    wanted.into_iter().try_for_each(|(list, folder)| {
        fetch_unless_there(&root().join(list), &root().join(folder), go_install)
    })
}

pub fn fetch_python_client() -> Result<()> {
    install(&[PIP])?;
    let list = root().join("crates/shoal/tests/clients/python/requirements.txt");
    fetch_unless_there(&list, &root().join("target/python-client"), pip)
}

/// Gives their folder.
pub fn fetch_python_linters() -> Result<PathBuf> {
    let folder = root().join("target/python-linters");
    fetch_unless_there(&root().join("xtask/linters.txt"), &folder, pip).map(|()| folder)
}

/// A copy of the list marks a folder that holds all that it names.
fn fetch_unless_there(list: &Path, folder: &Path, fetch: fn(&Path, &Path) -> Command) -> Result<()> {
    let fetched = folder.join("fetched");
    if fs::read(&fetched).ok() == Some(fs::read(list)?) {
        return Ok(());
    }
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)?;
    fs::copy(list, folder.join(list.file_name().unwrap_or_default()))?;
    run(&mut fetch(list, folder))?;
    fs::copy(list, fetched)?;
    Ok(())
}

fn maven(list: &Path, folder: &Path) -> Command {
    let mut maven = Command::new("mvn");
    maven.args(["--quiet", "--batch-mode", "--file"]).arg(list).arg("dependency:copy-dependencies");
    maven.arg(format!("-DoutputDirectory={}", folder.display()));
    maven
}

/// The list names one program and its version.
fn go_install(list: &Path, folder: &Path) -> Command {
    let mut go = Command::new("go");
    go.arg("install").arg(fs::read_to_string(list).unwrap_or_default().trim()).env("GOBIN", folder);
    go
}

fn pip(list: &Path, folder: &Path) -> Command {
    let mut pip = Command::new("pip3");
    pip.args(["install", "--quiet", "--requirement"]).arg(list).arg("--target").arg(folder);
    pip
}

/// It finds the list in the folder.
fn npm(_list: &Path, folder: &Path) -> Command {
    let mut npm = Command::new("npm");
    npm.args(["install", "--silent", "--no-audit", "--ignore-scripts"]).current_dir(folder);
    npm
}

fn exists(program: &str) -> bool {
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path)
        .chain(["/usr/sbin", "/sbin"].map(PathBuf::from))
        .any(|dir| dir.join(program).exists())
}
