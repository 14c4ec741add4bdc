//! A team moves from a running Apache Kafka, as docs/guides/coming-from-kafka.md says.

use std::collections::BTreeSet;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::{fs, io, thread};

use shoal_local_cluster::{Locks, private_address};

use super::{Application, Guide, Terminal, assert_same_records, has, with_logins};
use crate::differential::kafka::Kafka;
use crate::harness::{Cluster, Expect, Folder, eventually};

const SETTINGS: &str = "log.cleaner.backoff.ms=100
    transaction.state.log.replication.factor=1
    transaction.state.log.min.isr=1
    transaction.state.log.num.partitions=1
    log.flush.start.offset.checkpoint.interval.ms=100
    log.initial.task.delay.ms=100
    broker.session.timeout.ms=3000
    broker.heartbeat.interval.ms=300";

/// Stands for a name in DNS: an address that leads to whichever cluster it was last pointed at.
fn alias(target: Arc<Mutex<String>>) -> String {
    let listener = TcpListener::bind((private_address(0).ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(broker) = TcpStream::connect(&*target.lock().unwrap()) else { continue };
            for (mut from, mut to) in
                [(client.try_clone().unwrap(), broker.try_clone().unwrap()), (broker, client)]
            {
                thread::spawn(move || _ = (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            }
        }
    });
    address
}

#[test]
fn consumers_change_only_their_address_and_miss_and_repeat_nothing() {
    let mut cluster = Cluster::locked(3, Folder::new(), with_logins(Locks::default()));
    let (folder, shoal) = (Folder::new(), cluster.bootstrap());
    let mut kafka = Kafka::start_with(&folder, SETTINGS);
    let replacements =
        [("shoal-0:9092", &*shoal), ("kafka-0:9092", &kafka.address), ("kafka-password", Kafka::PASSWORD)];
    let mut guide = Guide::read("docs/guides/coming-from-kafka.md", &replacements);
    let terminal = Terminal::new(guide.next("export"));
    let at_kafka = "SHOAL_BOOTSTRAP=$SHOAL_FROM SHOAL_PASSWORD=$SHOAL_FROM_PASSWORD shoal";

    folder
        .start(
            "seed",
            Application::command(&kafka.address, ("admin", Kafka::PASSWORD), "seed").env("IS_KAFKA", "yes"),
        )
        .succeeds();
    terminal.run(&format!("{at_kafka} topic set orders unclean.leader.election.enable=true"));
    let name = Arc::new(Mutex::new(kafka.address.clone()));
    let mut producer = Application::start(&folder, "produce", &kafka.address);
    let mut consumer = Application::start(&folder, "consume", &kafka.address);
    let mut lingerer = Application::start(&folder, "linger", &alias(name.clone()));
    consumer.await_more("read", 100);
    for topic in ["stock", "balances"] {
        let first = format!("{at_kafka} consume {topic} --partition 0 --count 1 --json");
        eventually("gaps that compaction has left", || !terminal.run(&first).contains("\"offset\":0,"));
    }

    let checked = terminal.run(&guide.next("shoal mirror check"));
    for words in ["6 topics with 14 partitions", "3 ACLs", "unclean.leader.election.enable", "\"billing\""] {
        has(&checked, words);
    }
    terminal.says("shoal topic list --json", "[]");
    terminal.run(&guide.next("shoal user set"));

    let copy = guide.next("shoal mirror");
    let mut mirror = terminal.start(&copy);
    mirror.prints("copied");
    producer.await_more("wrote", 500);
    drop(mirror);
    let mut mirror = terminal.start(&copy);
    mirror.prints("copied");
    terminal.refuses("echo early | shoal produce orders", "shoal mirror promote");
    cluster.kill(&[1]);
    producer.await_more("wrote", 500);
    // Its leader epochs rise, and clients that move will name those.
    kafka.restart(&folder);
    cluster.revive(&[1]).unwrap();
    producer.await_more("wrote", 500);
    lingerer.await_more("wrote", 20);

    terminal.says(&guide.next("shoal mirror verify"), "What is copied is equal");
    terminal.says("shoal topic settings orders | grep ^retention.ms", "2592000000");
    terminal.refuses("shoal mirror promote --wait 0s", "still being written to");

    consumer.stop();
    producer.await_more("wrote", 500);
    producer.stop();
    fs::write(folder.join("pause"), "").unwrap();
    lingerer.process.prints("paused");
    terminal.says(&guide.next("shoal mirror promote"), "Promoted 6 topics");
    terminal.refuses(&guide.next("shoal mirror promote --force"), "add --yes");
    guide.end();
    has(&mirror.succeeds(), "Every topic has been promoted.");
    terminal.says("shoal mirror verify", "Both sides are equal.");
    terminal.says("shoal consume trimmed --count 1 --json", "\"offset\":777,");
    terminal.says("echo new | shoal produce emptied\nshoal consume emptied --json", "\"offset\":1000,");

    // If Kafka is killed while it ends a transaction, that may get the next one's outcome. The copy must show what Kafka shows.
    let mut survey = Application::start(&folder, "survey", &kafka.address);
    survey.stop();
    let payments = BTreeSet::from_iter(survey.told("read"));
    let (paid, orders): (BTreeSet<_>, _) =
        producer.told("wrote").into_iter().partition(|it| it.starts_with("payments "));
    let torn = Vec::from_iter(paid.symmetric_difference(&payments));
    assert!(torn.len() <= 20, "Kafka has more than one transaction wrong: {torn:?}");
    let kept = Vec::from_iter(orders.into_iter().chain(payments));

    drop(kafka);
    *name.lock().unwrap() = cluster.layout().address(0).to_string();
    fs::remove_file(folder.join("pause")).unwrap();
    let mut new_producer = Application::start(&folder, "produce-again", &shoal);
    let mut new_consumer = Application::start(&folder, "consume-again", &shoal);
    lingerer.await_more("wrote", 20);
    new_producer.await_more("wrote", 200);
    new_producer.stop();
    lingerer.stop();

    let written = [kept, new_producer.told("wrote"), lingerer.told("wrote")].concat();
    let read = |new_consumer: &Application| [consumer.told("read"), new_consumer.told("read")].concat();
    eventually("the group's last record", || read(&new_consumer).len() >= written.len());
    new_consumer.stop();
    assert_same_records(written.clone(), read(&new_consumer));
    assert_same_records(
        written.into_iter().filter(|it| it.starts_with("orders ")).collect(),
        lingerer.told("read"),
    );
}
