//! The command line leaves nothing out without saying so.

use std::process::Command;

use crate::harness::{Cluster, Expect, SHOAL, eventually, shoal};

fn one_broker() -> Cluster {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("t", 1);
    cluster
}

#[test]
fn produce_keeps_every_line_once_and_in_order_through_a_failover() {
    let mut cluster = Cluster::of(3);
    cluster.create_topic("t", 1);
    let (lines, bootstrap) = ("seq -f %060.0f 1000000", cluster.bootstrap());
    let line = format!("{lines} | {SHOAL} produce t --bootstrap {bootstrap}");
    let mut producer = cluster.folder.start("producer", Command::new("sh").args(["-c", &line]));
    eventually("the first lines", || cluster.end_offset("t") > 100_000);
    cluster.kill_a_leader();
    producer.succeeds();
    assert_eq!(cluster.shell("shoal consume t | cksum"), cluster.shell(&format!("{lines} | cksum")));
}

#[test]
fn json_tells_binary_values_apart() {
    let printed = one_broker().shell(r"printf '\x80\n\x81\nok\n' | shoal produce t; shoal consume t --json");
    for field in [r#""value_base64":"gA==""#, r#""value_base64":"gQ==""#, r#""value":"ok""#] {
        assert!(printed.contains(field), "{printed}");
    }
}

#[test]
fn produce_splits_what_is_too_large_and_keeps_the_order() {
    let cluster = one_broker();
    let (lines, key) = (cluster.folder.join("lines").display().to_string(), "k".repeat(100));
    cluster.shell(&format!(
        "shoal topic set t max.message.bytes=10000 && seq 20000 > {lines} && shoal produce t --key {key} < {lines} \
         && shoal consume t | cmp - {lines}"
    ));
}

#[test]
fn headers_and_tombstones_outlast_the_splitting_of_a_batch() {
    let read = one_broker().shell(
        "shoal topic set t max.message.bytes=2000 > /dev/null && seq -f %.0f:NULL 3000 | shoal produce t -s : --null-marker NULL -H a=b 2> /dev/null \
         && kcat -b $SHOAL_BOOTSTRAP -t t -Ceq -f '%k %S %h\\n'",
    );
    assert_eq!(read, String::from_iter((1..=3000).map(|key| format!("{key} -1 a=b\n"))));
}

#[test]
fn following_takes_in_new_partitions_and_ends_with_its_topic() {
    let cluster = one_broker();
    let mut follow = shoal(&format!("consume t --follow --bootstrap {}", cluster.bootstrap()));
    let mut follower = cluster.folder.start("follower", &mut follow);
    cluster.shell("echo before | shoal produce t");
    follower.prints("before");
    cluster.shell("shoal topic grow t --partitions 2 && echo after | shoal produce t -p 1");
    follower.prints("after");
    cluster.shell("shoal topic delete t --yes && shoal topic create t --partitions 1");
    follower.fails();
}

#[test]
fn following_from_beyond_the_end_prints_nothing_earlier() {
    let cluster = one_broker();
    let mut follow = shoal(&format!("consume t --follow --from 5 -n 1 --bootstrap {}", cluster.bootstrap()));
    let mut follower = cluster.folder.start("follower", &mut follow);
    cluster.shell("for offset in 0 1 2 3 4 5; do echo $offset | shoal produce t; done");
    assert_eq!(follower.succeeds(), "5\n");
}

#[test]
fn draining_a_dead_broker_that_has_the_only_copy_ends_and_says_why() {
    let mut cluster = Cluster::of(4);
    let topic = crate::harness::new_topic("t", 4, 1);
    cluster.ask(async |client| client.create_topic(&topic).await).unwrap();
    crate::harness::eventually("broker 3 leads a partition", || {
        cluster.view(0).is_ok_and(|view| view.leaders().any(|leader| leader == Some(3)))
    });
    cluster.kill(&[3]);
    let printed = cluster.shell("! shoal drain 3 2>&1");
    assert!(printed.contains("cannot be moved, since no broker leads 1 partition (t-"), "{printed}");
}
