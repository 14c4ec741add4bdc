//! Records and images lie on disks and pass between brokers of different versions. Their encoding follows from
//! the order of fields and variants, so an innocent edit can change it. If one must, raise the formats that
//! "Upgrades" in `docs/operations.md` lists.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use expect_test::expect;
use shoal_auth::{Credential, Hash};
use shoal_base::{BrokerId, Incarnation, LeaderEpoch, PartitionId, TopicId, crc32c, decode, encode};
use shoal_metadata::{
    Acl, ClockState, Delta, Duty, Endpoint, EntityName, Event, FloatingIp, Floor, Image, Lineage, Operation,
    Partition, QuotaEntity, Record, Registration, ResourceKind, Rule, SetAside, Settings, TopicConfig,
};
use uuid::Uuid;

fn given(name: &str, value: &str) -> BTreeMap<String, String> {
    [(name.to_owned(), value.to_owned())].into()
}

/// In the order of the enum.
fn one_of_each_kind() -> Vec<Record> {
    let (broker, topic) = (BrokerId(1), TopicId(2));
    let id = PartitionId { topic, index: 0 };
    let ip = "10.0.1.1".parse().unwrap();
    let holder = Some((broker, Incarnation(3)));
    let floating = FloatingIp { holder, former_holders: vec![(BrokerId(5), Incarnation(21))], epoch: 20 };
    let registration = Registration {
        id: broker,
        incarnation: Incarnation(3),
        rack: "rack".into(),
        client_endpoint: Endpoint { host: "host".into(), port: 9092 },
        peer_address: "10.0.0.1:9093".parse().unwrap(),
        disk: None,
        floating_ip: Some(ip),
    };
    let acl = |name: &str| Acl {
        kind: ResourceKind::Topic,
        name: name.into(),
        prefixed: false,
        principal: "User:ann".into(),
        rule: Rule { host: "*".into(), operation: Operation::Read, allow: true },
    };
    let credential = Credential::of_stretched(Hash::Sha256, &[4; 32], b"salt", Credential::USUAL_ITERATIONS);
    let mut lineage = Lineage::default();
    lineage.add_recovery(LeaderEpoch(15), 16);
    lineage.add_removal(broker, LeaderEpoch(17));
    let set_aside =
        SetAside { committed_files: 1, unconfirmed_files: 18, newest_committed: Some("file".into()) };
    vec![
        Record::BrokerRegistered(registration.into()),
        Record::DutyChanged(broker, Duty::Stopped),
        Record::DrainingChanged(broker, true),
        Record::BrokerRemoved(BrokerId(5)),
        Record::TopicCreated { id: topic, uuid: Uuid::from_u128(6), name: "trips".into() },
        Record::TopicConfigured(topic, TopicConfig::parse(given("retention.ms", "7")).unwrap().into()),
        Record::TopicDeleted(TopicId(8)),
        Record::PartitionsAdded(topic, vec![Partition::new([broker])]),
        Record::PartitionChanged(id, Partition { version: 9, ..Partition::new([broker, BrokerId(5)]) }),
        Record::FloorRaised(id, Floor { offset: 10, epoch: LeaderEpoch(15) }),
        Record::SettingsChanged(Settings::parse(given("num.partitions", "11")).unwrap().into()),
        Record::Noted(Event::new(12, "news".into())),
        Record::PartitionsPinned(topic, 0..1),
        Record::Echoed(broker, 13),
        Record::EventTimed(1, Duration::from_millis(14)),
        Record::CredentialChanged {
            user: "ann".into(),
            hash: Hash::Sha256,
            credential: Some(credential.into()),
        },
        Record::AclAdded(acl("trips").into()),
        Record::AclRemoved(acl("fares").into()),
        Record::LineageChanged(id, lineage.into()),
        Record::SetAsideChanged(broker, set_aside.into()),
        Record::LossRaised(Event::of_trouble(19, "loss".into())),
        Record::LossesAcknowledged(0),
        Record::ClockCompared(broker, ClockState::Wrong { ahead_ms: -16 }),
        Record::FloatingIpChanged(ip, Some(floating.into())),
        Record::HookReported(broker, true),
        Record::LagChanged(
            broker,
            Some(shoal_base::Lag { took: Duration::from_millis(20), others_took: Duration::from_millis(2) }),
        ),
        Record::QuotasChanged(
            QuotaEntity { user: EntityName::Named("ann".into()), client_id: EntityName::Default }.into(),
            [NonZero::new(20), None],
        ),
        Record::RefusalsReported(broker, true),
    ]
}

#[test]
fn records_and_images_keep_their_bytes() {
    let (mut image, mut checksums) = (Image::default(), String::new());
    for record in one_of_each_kind() {
        let bytes = encode(&record);
        assert_eq!(decode::<Record>(&bytes).unwrap(), record);
        checksums += &format!("kind {}: {:08x}\n", bytes[0], crc32c(&bytes));
        image.apply(record, &mut Delta::default());
    }
    checksums += &format!("image: {:08x}\n", crc32c(&encode(&image)));
    expect![[r#"
        kind 0: e2b5f2cc
        kind 1: f130f21e
        kind 2: fa25429a
        kind 3: ae64f773
        kind 4: b7369c23
        kind 5: 907ebf7f
        kind 6: 12777e2f
        kind 7: 7a46be97
        kind 8: 5a6f24ac
        kind 9: ca0ad99c
        kind 10: 2e0a14a9
        kind 11: 3ffc1625
        kind 12: 7805c8dc
        kind 13: fbc7d7e6
        kind 14: 1f7a798e
        kind 15: b996358c
        kind 16: 76535e00
        kind 17: d2f91339
        kind 18: 10b2f3d2
        kind 19: d53983c4
        kind 20: 4b85742d
        kind 21: 938c7ff8
        kind 22: 77c6d9b9
        kind 23: f3801f89
        kind 24: fdb953d8
        kind 25: 6d0c5861
        kind 26: bd64bc72
        kind 27: 179793ab
        image: 498fe79b
    "#]]
    .assert_eq(&checksums);
}

/// An older broker exits on a kind that it does not know, so "Upgrades" says what a new one needs first.
#[test]
fn there_is_no_further_kind_of_record() {
    let error = |kind: usize| decode::<Record>(&[kind as u8]).unwrap_err().to_string();
    let (kinds, unknown) = (one_of_each_kind().len(), error(127));
    assert_ne!(error(kinds - 1), unknown);
    assert_eq!(error(kinds), unknown);
}

#[test]
fn a_config_keeps_a_key_that_it_does_not_know() {
    let mut newer = given("retention.bytes", "7");
    newer.extend(given("yet.to.be.invented", "true"));
    let config: TopicConfig = decode(&encode(&newer)).unwrap();
    assert_eq!(config.retention.max_bytes, Some(7));
    assert_eq!(encode(&config), encode(&newer));
}

#[test]
fn a_value_that_makes_no_sense_is_not_taken_for_the_default() {
    assert!(decode::<TopicConfig>(&encode(&given("retention.ms", "for ever"))).is_err());
}

#[test]
fn a_partition_without_replicas_is_refused() {
    assert!(decode::<Partition>(&encode(&Partition::new([]))).is_err());
}
