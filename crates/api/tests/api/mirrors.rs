
/// `journal/bugs/restore-of-a-tiered-topic-fills-the-disks.md`
#[test]
fn a_tiered_copy_keeps_little_on_its_disks_until_its_first_cut() {
    let cluster = &mut standby();
    let given = [("remote.storage.enable", "true"), ("local.retention.ms", "7200000")];
    let mut topic = cluster.image.topic_named(TOPIC).unwrap().clone();
    topic.config = shoal_metadata::TopicConfig::parse(given.map(|(key, it)| (key.into(), it.into())).into()).unwrap();
    assert_eq!(cluster.image.local_retention_of(&topic).max_bytes, Some(32 << 20));
    let cut = shoal_metadata::CutHead { id: shoal_metadata::CutId { term: TERM, number: 1 }, unix_ms: 0 };
    edit_state(cluster, |state| state.earlier_cut = Some(cut));
    assert_eq!(cluster.image.local_retention_of(&topic).max_bytes, None);
}
