//! The commands that the README and the guides show are run, in order, as they are written.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use shoal_local_cluster::private_address;

use crate::foreign;
use crate::harness::{Expect, Folder, SHOAL};

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Blocks of shell, and comments, which hold the mishaps and checks that a reader need not see.
pub fn commands_in(document: &str) -> String {
    let (mut script, mut fence) = (String::new(), None);
    for line in fs::read_to_string(repository().join(document)).unwrap().lines() {
        let hidden = line.strip_prefix("<!-- test: ").and_then(|line| line.strip_suffix(" -->"));
        match (line.strip_prefix("```"), &fence) {
            (Some(language), None) => fence = Some(matches!(language, "" | "sh")),
            (Some(_), Some(_)) => fence = None,
            (None, Some(true)) => script += &format!("{line}\n"),
            (None, _) => script.extend(hidden.map(|line| format!("{line}\n"))),
        }
    }
    assert!(script.contains("shoal "), "{document} shows no commands");
    script
}

/// `bash`, with the `shoal` under test first on its path.
pub fn bash(folder: &Folder) -> Command {
    let path = format!("{}:{}", Path::new(SHOAL).parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.current_dir(folder.join("")).env("PATH", path).env("no_proxy", "*").arg("-c");
    bash
}

/// The start of loopback addresses that no other test uses, to which a last number is added.
fn network(which: u32) -> String {
    let process = std::process::id();
    format!("127.{}.{}.", 1 + which * 48 + (process >> 8) % 48, process & 255)
}

#[test]
fn the_runbook_works_from_a_first_cluster_to_a_lost_majority() {
    let folder = Folder::new();
    let commands = ["operations", "monitoring", "runbook"]
        .map(|page| commands_in(&format!("docs/guides/{page}.md")))
        .concat()
        .replace("10.0.0.", &network(0));
    let script = format!("{}\n{commands}", include_str!("stand_ins/machines.sh"));
    folder.start("runbook", bash(&folder).arg(script).env("ROOT", folder.join(""))).succeeds();
}

/// A script that sets up the first cluster of docs/guides/operations.md, and then runs `commands`.
fn on_the_first_cluster(commands: &str, network: &str) -> String {
    let operations = commands_in("docs/guides/operations.md");
    let (first_cluster, _) = operations.split_once("shoal consume orders\n").unwrap();
    format!("{}\n{first_cluster}{commands}", include_str!("stand_ins/machines.sh"))
        .replace("10.0.0.", network)
}

#[test]
fn the_first_cluster_is_locked_as_the_guide_says() {
    let (folder, commands) = (Folder::new(), commands_in("docs/guides/security.md"));
    let (without_kafkas_tools, _) = commands.split_once("cat > admin.properties").unwrap();
    let script = on_the_first_cluster(without_kafkas_tools, &network(4));
    folder.start("locking", bash(&folder).arg(script).env("ROOT", folder.join(""))).succeeds();
}

#[test]
fn a_cluster_of_the_last_release_is_upgraded_as_the_guide_says() {
    let folder = Folder::new();
    let script = on_the_first_cluster(&commands_in("docs/guides/upgrading.md"), &network(3));
    let mut bash = bash(&folder);
    bash.arg(script).env("ROOT", folder.join("")).env("INSTALLED", foreign::last_release());
    folder.start("upgrade", &mut bash).succeeds();
}

#[test]
fn the_start_leads_to_a_secured_cluster_of_three() {
    let folder = Folder::new();
    let commands = commands_in("docs/guides/start.md").replace("127.0.0.", &network(2));
    let script = format!("{}\n{commands}", include_str!("stand_ins/installed.sh"));
    folder.start("start", bash(&folder).arg(script)).succeeds();
}

#[test]
fn the_guide_to_tiered_storage_works() {
    let (folder, commands) = (Folder::new(), commands_in("docs/guides/tiered-storage.md"));
    let script = format!("{}\n{commands}", include_str!("stand_ins/clone.sh"));
    folder
        .start("guide", bash(&folder).arg(script).env("SHOAL_BOOTSTRAP", private_address(3).to_string()))
        .succeeds();
}

#[test]
fn the_readme_works() {
    let (folder, address, network) = (Folder::new(), private_address(9).to_string(), network(1));
    let machine = format!("{network}9");
    let commands = commands_in("README.md")
        .replace("SECRET=…", "SECRET=only-for-the-test-of-the-readme")
        .replace("localhost:9092", &address)
        .replace("127.0.0.1:9092", &address)
        .replace("HOST:", &format!("{machine}:"))
        .replace("HOST", &format!("{network}1"));
    let script = format!("{}\n{commands}", include_str!("stand_ins/clone.sh"));
    folder
        .start("readme", bash(&folder).arg(script).env("SHOAL_BOOTSTRAP", address).env("MACHINE", machine))
        .succeeds();
}

/// The case `proxy-needs-dns` shows what HAProxy does without these lines.
#[test]
fn the_proxy_keeps_a_brokers_last_address_whatever_its_name_server_does() {
    let configure =
        |broker| Command::new(repository().join("deploy/haproxy-config")).arg(broker).output().unwrap();
    let config = String::from_utf8(configure("0=broker0.example.com").stdout).unwrap();
    let resolvers = config.split("\n\n").find(|section| section.starts_with("resolvers system")).unwrap();
    for failure in ["nx", "other", "refused", "timeout"] {
        assert!(resolvers.lines().any(|line| line.trim() == format!("hold {failure} 20d")), "{resolvers}");
    }
    assert!(!configure("0=broker0").status.success(), "HAProxy would never follow a name that is not whole");
}
