//! The same requests, wrong ones included, go to one Shoal broker and to one of Apache Kafka. The answers must
//! differ in exactly the ways that `docs/reference/compatibility.md` lists.

mod access;
mod admin;
mod answer;
mod groups;
pub mod kafka;
mod probe;
mod quotas;
mod records;
#[path = "../../../../api/tests/api/samples.rs"]
mod samples;
mod transactions;

use std::collections::BTreeSet;

use shoal_local_cluster::Locks;

use self::answer::Answer;
use self::kafka::Kafka;
use self::probe::{PASSWORD, Probe};
use crate::harness::{Cluster, Folder};

const DOCUMENT: &str = include_str!("../../../../../docs/reference/compatibility.md");

fn interview(address: String) -> Vec<(String, Answer)> {
    let mut probe = Probe::new(address);
    for script in
        [records::script, groups::script, transactions::script, access::script, admin::script, quotas::script]
    {
        script(&mut probe);
    }
    probe.answers
}

#[test]
fn shoal_answers_as_kafka_does_except_where_documented() {
    let environment = vec![("SHOAL_SASL", "true".into()), ("SHOAL_ADMIN_PASSWORD", PASSWORD.into())];
    let shoal = Cluster::locked(1, Folder::new(), Locks { environment, client: probe::as_user("admin") });
    let kafka = Kafka::start(&shoal.folder);
    let (ours, theirs) = (interview(shoal.bootstrap()), interview(kafka.address.clone()));
    assert!(ours.iter().map(|(label, _)| label).eq(theirs.iter().map(|(label, _)| label)));
    println!("compared {} answers", ours.len());

    let found: BTreeSet<_> = (theirs.iter().zip(&ours))
        .filter_map(|((label, theirs), (_, ours))| {
            Some(format!("| {label} | {} |", theirs.difference(ours)?))
        })
        .collect();
    let table = DOCUMENT.lines().skip_while(|line| !line.starts_with("| Request | Kafka | Shoal |")).skip(2);
    let rows = table.take_while(|line| line.starts_with('|'));
    let documented: BTreeSet<_> = rows.map(|row| row.split_inclusive('|').take(4).collect()).collect();
    let list = |these: &BTreeSet<String>, not| Vec::from_iter(these.difference(not).cloned()).join("\n");
    let (new, gone) = (list(&found, &documented), list(&documented, &found));
    assert!(found == documented, "not documented:\n{new}\n\ndocumented, but not so:\n{gone}");
}
