//! A cluster is backed up under load, destroyed and restored, as docs/guides/backup.md says.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use shoal_local_cluster::Locks;

use super::{Application, Guide, PASSWORD, Terminal, assert_same_records, has, with_logins};
use crate::harness::{Cluster, Expect, Folder, eventually};
use crate::s3::{S3, Weather};

/// By topic and partition, from the table that a restore prints.
type Ends = BTreeMap<(String, String), i64>;

fn is_before(ends: &Ends, record: &str) -> bool {
    let words = Vec::from_iter(record.split(' '));
    words[2].parse::<i64>().unwrap() < ends[&(words[0].to_owned(), words[1].to_owned())]
}

#[test]
fn every_record_and_commit_is_back_up_to_the_point_that_is_stated() {
    let (s3, folder) = (S3::start(), Folder::new());
    let keys = Vec::from_iter(s3.variables().iter().map(|(name, value)| format!("{name}={value}"))).join(" ");
    let site = || {
        let cluster = Cluster::locked(3, Folder::new(), with_logins(Locks::default()));
        let exports = format!(
            "export {keys} SHOAL_USER=admin SHOAL_PASSWORD={PASSWORD} SHOAL_BOOTSTRAP={}",
            cluster.bootstrap()
        );
        (cluster, Terminal::new(exports))
    };
    let mut guide = Guide::read("docs/guides/backup.md", &[("s3://backups/production", S3::URL)]);
    let (mut cluster, terminal) = site();
    folder
        .start("seed", &mut Application::command(&cluster.bootstrap(), ("admin", PASSWORD), "seed"))
        .succeeds();
    // Markers are purged as soon as they may be.
    terminal.run(
        "shoal quota set --for-client batch --produce 1MB\nshoal topic set balances delete.retention.ms=100",
    );
    let mut producer = Application::start(&folder, "produce", &cluster.bootstrap());
    let mut consumer = Application::start(&folder, "consume", &cluster.bootstrap());
    consumer.await_more("read", 1000);

    let back_up = guide.next("shoal backup");
    terminal.says(&back_up, "Backup 1-");
    producer.await_more("wrote", 500);
    s3.set_weather(Weather::Delay(Duration::from_millis(200)));
    let mut interrupted = terminal.start(&back_up);
    eventually("an object", || {
        fs::read_dir(s3.folder().join("records")).unwrap().count() > 1 || interrupted.exit_status().is_some()
    });
    drop(interrupted);
    s3.set_weather(Weather::Delay(Duration::ZERO));
    consumer.stop();
    producer.await_more("wrote", 500);
    let acknowledged = producer.told("wrote");
    let mut last = terminal.start(&back_up);
    cluster.kill(&[1]);
    last.succeeds();
    producer.await_more("wrote", 500);
    producer.stop();
    let look = "shoal acl list; shoal user list; shoal quota list; shoal settings; shoal topic settings stock; shoal consume trimmed --json
        shoal group describe billing --json | grep -o '\"topic[^}]*\"committed\":[0-9]*' | sort";
    let before = terminal.run(look);
    // A copy learns the fate of compacted transactions from nothing but what a consumer is sent.
    let standby = Cluster::of(1);
    let login =
        format!("SHOAL_FROM={} SHOAL_FROM_USER=admin SHOAL_FROM_PASSWORD={PASSWORD}", cluster.bootstrap());
    let copy = "shoal mirror --without-access --once && shoal mirror verify --without-access";
    has(&standby.shell(&format!("export {login}; {copy}")), "What is copied is equal");
    drop(cluster);

    let (mut cluster, terminal) = site();
    terminal.says(&guide.next("shoal backup list"), "1-");
    terminal.refuses(&back_up, "the backups of another cluster");
    let restore = guide.next("shoal restore");
    guide.end();
    s3.set_weather(Weather::Delay(Duration::from_millis(200)));
    let interrupted = terminal.start(&restore);
    terminal.await_words("shoal topic list", "payments");
    drop(interrupted);
    s3.set_weather(Weather::Delay(Duration::ZERO));
    let mut restoring = terminal.start(&restore);
    cluster.kill(&[2]);
    let told = restoring.succeeds();
    let rows = told
        .lines()
        .skip_while(|line| !line.starts_with("TOPIC"))
        .skip(1)
        .map(|row| Vec::from_iter(row.split_whitespace()));
    let ends =
        Ends::from_iter(rows.map(|row| ((row[0].to_owned(), row[1].to_owned()), row[3].parse().unwrap())));
    assert_eq!((ends.len(), ends[&("emptied".into(), "0".into())]), (14, 1000));
    assert!(
        acknowledged.iter().all(|record| is_before(&ends, record)),
        "the backup lacks an acknowledged write"
    );
    assert_eq!(terminal.run(look), before);

    // The group goes on from its commits, with its own password. Only a transaction that was open at an end may be missing.
    let mut new_producer = Application::start(&folder, "produce-again", &cluster.bootstrap());
    let mut new_consumer = Application::start(&folder, "consume-again", &cluster.bootstrap());
    new_producer.stop();
    let new = new_producer.told("wrote");
    eventually("the group's last record", || {
        new.iter().all(|record| new_consumer.told("read").contains(record))
    });
    new_consumer.stop();
    let read = [consumer.told("read"), new_consumer.told("read")].concat();
    let (mut kept, later): (Vec<_>, Vec<_>) =
        producer.told("wrote").into_iter().partition(|it| is_before(&ends, it));
    assert!(!later.is_empty(), "the load did not outlast the backup");
    let of_partition = |record: &str| record.rsplitn(3, ' ').last().unwrap().to_owned();
    let marker_after = |record: &String| {
        // The 20 payments of a transaction lie within 40 values.
        let transaction = |it: &String| it.rsplit('-').next().unwrap().parse::<u64>().unwrap() / 40;
        let offsets = kept
            .iter()
            .chain(&later)
            .filter(|it| of_partition(it) == of_partition(record) && transaction(it) == transaction(record));
        let last = offsets.map(|it| it.split(' ').nth(2).unwrap().parse::<i64>().unwrap()).max().unwrap();
        format!("{} {}", of_partition(record), last + 1)
    };
    let recent = kept.iter().rev().take(200).filter(|it| it.starts_with("payments "));
    let aborted = Vec::from_iter(recent.filter(|it| !is_before(&ends, &marker_after(it))).cloned());
    kept.retain(|record| !aborted.contains(record));
    assert_same_records([kept, new].concat(), read);
}

#[test]
fn backups_share_objects_and_a_damaged_one_is_never_restored() {
    let cluster = Cluster::of(1);
    let terminal =
        Terminal::new(format!("export SHOAL_BOOTSTRAP={} SHOAL_BACKUPS=store", cluster.bootstrap()));
    let objects = || terminal.run("find store/records -type f | sort");
    terminal.refuses("shoal restore", "has no backup");
    terminal.refuses("shoal backup --to ftp://host/folder", "an object store is");
    terminal.run(
        "shoal topic create trips\nshoal topic create fares\nseq 100 | shoal produce trips\nshoal backup",
    );
    terminal.run("seq 101 200 | shoal produce trips\nshoal group seek dispatch trips 150\nshoal backup");
    terminal.says("seq 201 300 | shoal produce trips\nshoal backup --keep 2", "Deleted 1 older backup");
    terminal.refuses("shoal backup --topics fares --keep 1", "which this one would leave out");
    assert_eq!(objects().lines().count(), 3);
    terminal.says("stat -c %a store", "700");

    terminal.refuses("shoal restore --consumers-restarted --topics trips", "exists here already");
    terminal.run("shoal topic delete trips --yes");
    terminal.refuses("shoal restore --exclude fares", "has topics of its own");
    terminal.refuses("shoal restore --consumers-restarted --topics trips --backup 1", "has no backup \"1\"");
    terminal.says(
        "shoal restore --consumers-restarted --topics trips --backup 2 --json",
        "\"start\":0,\"end\":200",
    );
    assert_eq!(terminal.run("shoal consume trips"), terminal.run("seq 200"));
    terminal.says("shoal group describe dispatch --json", "\"committed\":150");
    terminal.refuses("shoal restore --consumers-restarted --topics trips", "has been restored before");

    terminal.run("shoal topic delete trips --yes");
    let second = objects().lines().nth(1).unwrap().to_owned();
    terminal.run(&format!("cp {second} sound\nprintf X | dd of={second} bs=1 seek=5 conv=notrunc"));
    let damaged = format!("trips-0: the object {} is damaged", &second["store/".len()..]);
    let told = terminal.start("shoal restore --consumers-restarted --topics trips").fails();
    has(&told, &format!("warning: {damaged}"));
    has(&told, &format!("error: cannot copy {damaged}"));
    terminal.refuses("echo early | shoal produce trips", "shoal mirror promote");
    terminal
        .refuses(&format!("rm {second}\nshoal restore --consumers-restarted --topics trips"), "is missing");
    terminal.run(&format!("cp sound {second}\nshoal restore --consumers-restarted --topics trips"));
    assert_eq!(terminal.run("shoal consume trips"), terminal.run("seq 300"));

    terminal.run("shoal backup --full --keep 1");
    assert_eq!(objects().lines().count(), 1);
    terminal.refuses(
        "sed -i s/trips/traps/ store/backups/*\nshoal restore --consumers-restarted --topics trips",
        "it is damaged",
    );
}
