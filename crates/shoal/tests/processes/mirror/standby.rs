//! One Shoal follows another.

use kafka_protocol::messages::delete_records_request::{DeleteRecordsPartition, DeleteRecordsTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{DeleteRecordsRequest, DeleteRecordsResponse, ListOffsetsRequest};
use shoal_client::{Client, Target, check, topic_name};
use shoal_local_cluster::Locks;

use super::{PASSWORD, Terminal, has, with_logins};
use crate::certificates::Authority;
use crate::harness::{Cluster, Expect, Folder, eventually};
use crate::s3::S3;
use crate::tiered::cluster_with;

const EARLIEST_LOCAL: i64 = -4;

/// In the second, `shoal mirror` copies the first.
fn terminals(first: &Cluster, second: &Cluster, [of_first, of_second]: [&str; 2]) -> [Terminal; 2] {
    let from = of_first.replace("SHOAL_", "SHOAL_FROM_");
    [
        Terminal::new(format!("export SHOAL_BOOTSTRAP={} {of_first}", first.bootstrap())),
        Terminal::new(format!(
            "export SHOAL_BOOTSTRAP={} {of_second} SHOAL_FROM={} {from}",
            second.bootstrap(),
            first.bootstrap()
        )),
    ]
}

/// With TLS from an authority of its own, and logins. It gives the variables that let its admin in.
fn site(brokers: u16) -> (Cluster, String) {
    let folder = Folder::new();
    let authority = Authority::new(&folder, "authority");
    let exports =
        format!("SHOAL_TLS_CA={} SHOAL_USER=admin SHOAL_PASSWORD={PASSWORD}", authority.file.display());
    (Cluster::locked(brokers, folder, with_logins(authority.locks())), exports)
}

#[test]
fn a_standby_follows_every_change_and_takes_over_when_the_first_site_is_lost() {
    let ((mut first, of_first), (mut second, of_second)) = (site(3), site(3));
    let [main, standby] = terminals(&first, &second, [&of_first, &of_second]);
    main.run("shoal topic create trips -p 2\nseq 100 | shoal produce trips -p 0\nshoal group seek dispatch trips 60 -p 0");
    main.run("echo marmot | shoal user set billing\nshoal acl allow billing read --topic trips --topic 'invoices*'");
    standby.run("shoal acl allow oncall describe --cluster");
    let mut mirror = standby.start("shoal mirror");
    mirror.prints("only this cluster has it");
    let as_billing =
        |password| format!("SHOAL_USER=billing SHOAL_PASSWORD={password} shoal consume trips --from -1");
    standby.await_words(&as_billing("marmot"), "100");
    standby.refuses("shoal topic grow trips -p 5", "grows when its source does");

    let mut load = main.start("shoal bench --topics 1 --partitions 6 --producers 2 --rate 500 --warm-up 1 --seconds 4 --threads 1 --keep-topics");
    load.prints("measuring");
    first.kill_a_leader();
    second.kill_a_leader();
    load.succeeds();
    main.run("shoal topic grow trips -p 3\nshoal topic set trips retention.ms=1d\necho late | shoal produce trips -p 2");
    main.run("echo badger | shoal user set billing\nshoal acl remove billing read --topic 'invoices*'");
    standby.await_words(&as_billing("badger"), "late");
    eventually("the loss of a right", || !standby.run("shoal acl list").contains("invoices"));
    standby.says("shoal acl list", "oncall");
    standby.says("shoal mirror verify", "What is copied is equal, with 1 foreseen difference.");
    standby.says("shoal mirror status --topics trips --json", "\"lag\":0");

    // A commit arrives without its records, as it may just before a site is lost.
    let ahead = [("trips".to_owned(), [(0, 150)].into())].into();
    first.ask(async |client| client.commit_offsets("dispatch", &ahead).await).unwrap();
    standby.await_words("shoal group describe dispatch --json", "\"committed\":150");
    drop(first);
    mirror.prints("warning: ");
    standby.refuses("shoal mirror promote", "if the source is gone, add --force");
    standby.refuses("shoal mirror promote --force", "add --yes");
    standby.refuses("shoal mirror promote --force --yes", "--consumers-restarted");
    standby.says("shoal mirror promote --force --yes --consumers-restarted", "Promoted 2 topics");
    standby.says("shoal group describe dispatch --json", "\"committed\":100");
    standby.says(
        "echo next | shoal produce trips -p 0\nshoal consume trips -p 0 --from -1 --json",
        "\"offset\":100,",
    );
}

#[test]
fn a_mistake_is_named_and_changes_nothing() {
    let ((first, of_first), second) = (
        (
            Cluster::locked(1, Folder::new(), with_logins(Locks::default())),
            format!("SHOAL_USER=admin SHOAL_PASSWORD={PASSWORD}"),
        ),
        Cluster::of(1),
    );
    let [main, standby] = terminals(&first, &second, [&of_first, ""]);
    main.run(
        "shoal topic create trips\nshoal topic create fares\nshoal acl allow billing read --topic trips",
    );
    standby.run("shoal topic create fares");
    for (command, words) in [
        ("SHOAL_FROM_PASSWORD=wrong shoal mirror", "cannot reach the source"),
        ("unset SHOAL_FROM\nshoal mirror", "--from HOST:PORT"),
        ("unset SHOAL_FROM_USER\nshoal mirror --from $SHOAL_BOOTSTRAP", "name the same cluster"),
        ("shoal mirror --from PLAINTEXT://$SHOAL_FROM", "only a host and a port"),
        ("shoal mirror --topics Trips", "has no topic \"Trips\""),
        ("shoal mirror --topics 'tri.*'", "a dot is only a dot"),
        ("shoal mirror --exclude fares", "lets everybody do everything"),
        ("shoal mirror --without-access", "topic fares exists here already"),
        ("shoal mirror --without-access --exclude fares --once --copies 2", "must be from 1 to 1"),
        ("shoal mirror verify --without-access", "topic trips has no copy"),
        ("shoal mirror promote --without-access", "run `shoal mirror` first"),
        ("shoal mirror promote --force --yes", "no topic is mirrored here"),
    ] {
        standby.refuses(command, words);
    }
    assert!(!standby.run("shoal topic list").contains("trips"));

    standby.refuses("shoal mirror check --without-access --exclude fare", "\"fare\" names no topic");
    standby.says("shoal mirror --without-access --topics ' trips, t*' --once", "caught up");
    main.run("shoal topic delete trips --yes\nshoal topic create trips\necho new | shoal produce trips");
    standby.refuses("shoal mirror --without-access --topics trips --once", "the copy of an earlier topic");
    assert_eq!(standby.run("shoal consume trips 2>/dev/null"), "");
}

#[test]
fn a_copy_that_has_missed_a_tombstone_is_given_one() {
    let (first, second) = (Cluster::of(1), Cluster::of(1));
    let [main, standby] = terminals(&first, &second, ["", ""]);
    main.run("shoal topic create stock --set cleanup.policy=compact --set segment.ms=100 --set delete.retention.ms=100");
    main.run("printf 'pears:4\\nplums:7\\n' | shoal produce stock -s :");
    standby.says("shoal mirror --once\nshoal mirror verify", "Both sides are equal.");

    main.run("echo plums: | kcat -P -Z -K : -t stock -b $SHOAL_BOOTSTRAP");
    eventually("the purge", || {
        !main.run("echo pears:5 | shoal produce stock -s :\nshoal consume stock -s :").contains("plums")
    });
    standby.says("shoal mirror --once\nshoal mirror verify", "Both sides are equal.");
    standby.says("shoal mirror promote", "Promoted 1 topic");
    let last = "kcat -q -C -e -Z -t stock -f '%k %s\\n' -b $SHOAL_BOOTSTRAP | grep plums | tail -1";
    assert!(!standby.run(last).contains('7'));
}

#[test]
fn a_tiered_topic_is_copied_out_of_one_store_and_into_another() {
    let stores = [S3::start(), S3::start()];
    let [first, second] = stores.each_ref().map(|s3| cluster_with(s3, 1));
    let [main, standby] = terminals(&first, &second, ["", ""]);
    let delete_before = |offset: i64| {
        let partition = DeleteRecordsPartition::default().with_offset(offset);
        let topic =
            DeleteRecordsTopic::default().with_name(topic_name("trips")).with_partitions(vec![partition]);
        let request = DeleteRecordsRequest::default().with_topics(vec![topic]);
        let read = |it: DeleteRecordsResponse| check(it.topics[0].partitions[0].error_code, None);
        first.ask(async |client| client.call(Target::Leader("trips", 0), &request, read).await).unwrap();
    };
    let await_trimmed = |cluster: &Cluster, end| {
        let partition = ListOffsetsPartition::default().with_timestamp(EARLIEST_LOCAL);
        let topic =
            ListOffsetsTopic::default().with_name(topic_name("trips")).with_partitions(vec![partition]);
        let request = ListOffsetsRequest::default().with_replica_id((-1).into()).with_topics(vec![topic]);
        let ask = async |client: Client| client.call(Target::Leader("trips", 0), &request, Ok).await;
        eventually("the local copy to go", || {
            cluster.ask(ask).is_ok_and(|it| it.topics[0].partitions[0].offset == end)
        });
    };
    main.run("shoal topic create trips -p 1 --set remote.storage.enable=true --set local.retention.ms=500");
    main.run("for first in 0 1000 2000; do seq $first $((first + 999)) | shoal produce trips; done");
    delete_before(1500);
    await_trimmed(&first, 3000);
    // A cluster without a store refuses the local retention, and must take the topic's own.
    main.run("shoal topic set trips retention.ms=30d");
    let copy =
        format!("shoal mirror --once --from {} > /dev/null && shoal topic settings trips", first.bootstrap());
    has(&Cluster::of(1).shell(&copy), "2592000000");
    let mut mirror = standby.start("shoal mirror");
    await_trimmed(&second, 3000);
    // The copy's last batch is in the store by now.
    drop(std::mem::replace(&mut mirror, standby.start("shoal mirror")));
    main.run("seq 3000 3999 | shoal produce trips");
    delete_before(2500);
    standby.await_words("shoal consume trips --count 1", "2500");
    standby.says("shoal mirror verify", "Both sides are equal.");
    standby.says("shoal mirror promote", "Promoted 1 topic");
    mirror.succeeds();
    assert_eq!(
        standby.run("echo 4000 | shoal produce trips 2> /dev/null\nshoal consume trips"),
        standby.run("seq 2500 4000")
    );
}
