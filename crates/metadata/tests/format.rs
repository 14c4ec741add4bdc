//! Records and images lie on disks and pass between brokers of different versions. Their encoding follows from
//! the order of fields and variants, so an innocent edit can change it. CONTRIBUTING.md says how to add to them.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use expect_test::expect;
use shoal_auth::{Credential, Hash};
use shoal_base::{
    BrokerId, Incarnation, Lag, LeaderEpoch, PartitionId, TopicId, Version, Versions, crc32c, decode, encode,
};
use shoal_metadata::{
    Acl, Author, BrokerHealth, BrokerState, Budget, ClockState, Delta, ElectionHistory, Endpoint, EntityName,
    Event, FloatingIp, Floor, Image, NameHold, Operation, Partition, QuotaEntity, Record, Refusals,
    Registration, ResourceKind, Rule, SetAside, Settings, Skip, StoreTrouble, SubjectId, TierChange,
    TopicConfig, Unreadable,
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
    let mut election_history = ElectionHistory::default();
    election_history.add_election(LeaderEpoch(15), 16);
    election_history.add_removal(broker, LeaderEpoch(17));
    election_history.add_skip(Skip { offsets: 32..33, epochs: LeaderEpoch(15)..=LeaderEpoch(17) });
    let set_aside =
        SetAside { committed_files: 1, unconfirmed_files: 18, newest_committed: Some("file".into()) };
    let health = BrokerHealth {
        broker_state: BrokerState::Slow(Lag {
            took: Duration::from_millis(20),
            others_took: Duration::from_millis(2),
        }),
        cause: "cause".into(),
        since: Duration::from_secs(22),
        since_unix_ms: 23,
        lapses: 24,
        hold_down: Duration::from_secs(25),
    };
    vec![
        Record::BrokerRegistered(registration.into()),
        Record::HealthChanged(broker, health.into()),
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
        Record::EventTimed(1, Duration::from_millis(14)),
        Record::CredentialChanged {
            user: "ann".into(),
            hash: Hash::Sha256,
            credential: Some(credential.into()),
        },
        Record::AclAdded(acl("trips").into()),
        Record::AclRemoved(acl("fares").into()),
        Record::ElectionHistoryChanged(id, election_history.into()),
        Record::SetAsideChanged(broker, set_aside.into()),
        Record::LossRaised(Event::of_trouble(19, "loss".into())),
        Record::LossesAcknowledged(0),
        Record::ClockCompared(broker, ClockState::Wrong { ahead_ms: -16 }),
        Record::FloatingIpChanged(ip, Some(floating.into())),
        Record::HookReported(broker, true),
        Record::BudgetChanged(Budget { spent: 26, refilled: Duration::from_secs(27), is_paused: true }),
        Record::QuotasChanged(
            QuotaEntity { user: EntityName::Named("ann".into()), client_id: EntityName::Default }.into(),
            [NonZero::new(20), None],
        ),
        Record::RefusalsReported(broker, Refusals { evicted: true, ..Refusals::default() }),
        Record::RoomForecast(broker, true),
        Record::AddressRetired(BrokerId(5)),
        Record::UnreadableChanged(
            broker,
            Unreadable { copies: 28, caught_up: vec![id], lost: vec![(id, 29..30)] }.into(),
        ),
        Record::NameHeld(
            "fares".into(),
            Some(
                NameHold { topic, in_sync_sets: [vec![broker].into()].into(), coordinators: vec![28] }.into(),
            ),
        ),
        Record::FramesSynced(vec![(broker, 31)]),
        Record::DiskVouchedFor(broker),
        Record::DiskContradicted(broker),
        Record::DateRenewed(34),
        Record::BrokerGone(broker),
        Record::VersionRaised(Version(35)),
        Record::VersionsReported(broker, Versions { oldest: Version(35), newest: Version(36) }),
        Record::TopicBeganNarrow(topic),
        Record::DiskDrained(BrokerId(5), NonZero::new(40).map(shoal_base::DiskId)),
        Record::FencesRestated(Box::default()),
        Record::Decided { index: 35, author: Author(36), subjects: vec![SubjectId(37)] },
        Record::EpochsUsedBefore(LeaderEpoch(35)),
        Record::TopicBegan(topic, LeaderEpoch(36)),
        Record::ListenersReported(
            broker,
            [("outside".into(), Endpoint { host: "far".into(), port: 41 })].into(),
        ),
        Record::DisksMoved,
        Record::Tiering(TierChange::TroubleReported(broker, Some(StoreTrouble::Away("late".into()))).into()),
        Record::TopicMirrored(
            topic,
            shoal_metadata::Mirror { source: "far".into(), first_epoch: LeaderEpoch(42), is_promoted: true }
                .into(),
        ),
        Record::PartitionsEdited(id, vec![decode(&encode(&0b10_1011_u16)).unwrap()]),
        Record::CopyNoted(
            shoal_metadata::CopyNote { topic: None, name: "a".into(), text: Some("b".into()) }.into(),
        ),
        Record::CrampedLogReported(BrokerId(1), Some(PartitionId { topic: TopicId(0), index: 0 })),
        Record::NameAwaitsDisk(topic, broker, shoal_base::DiskId(NonZero::new(43).unwrap())),
        Record::UnheardChanged(vec![broker]),
        Record::DisplacedDisksChanged(vec![shoal_base::DiskId(NonZero::new(44).unwrap())]),
        Record::CommitsCountFrom(id, LeaderEpoch(45)),
        Record::UnreadableDated(broker, Duration::from_secs(46)),
        Record::Copying(shoal_metadata::CopyRecord::LastTerm(shoal_metadata::Term(46)).into()),
        Record::MaintenanceChanged(broker, true),
        Record::GroupConfigured(
            "queue".into(),
            shoal_metadata::GroupConfig::parse([("share.delivery.count.limit".into(), "7".into())].into())
                .unwrap()
                .into(),
        ),
        Record::GroupConfiguredBy(
            "queue".into(),
            vec![(
                "errors.deadletterqueue.topic.name".into(),
                shoal_metadata::Caller { principal: "User:ann".into(), host: [10, 0, 0, 47].into() },
            )],
        ),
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
        kind 1: ad5236f2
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
        kind 13: a77f0cd6
        kind 14: 17ed6828
        kind 15: dfa27fca
        kind 16: 8eecfd8d
        kind 17: f2d7e208
        kind 18: 1e6ff861
        kind 19: 8ce5ba37
        kind 20: 802ee78f
        kind 21: 15e45080
        kind 22: a7874acf
        kind 23: b1180974
        kind 24: ffc6ed12
        kind 25: e572466c
        kind 26: b2d601d5
        kind 27: 179793ab
        kind 28: 76d80c0f
        kind 29: 83158694
        kind 30: 1c8a6676
        kind 31: 820e780d
        kind 32: 6fd1e427
        kind 33: 7c737c50
        kind 34: 2f4e2e9d
        kind 35: 5b364cbe
        kind 36: f38d8826
        kind 37: da01c450
        kind 38: 061eb515
        kind 39: 48bac528
        kind 41: 5de81901
        kind 40: 57ce08fa
        kind 42: 53619dd2
        kind 43: bfb8d345
        kind 44: 73d29f0a
        kind 45: cde8915c
        kind 46: e940e9c2
        kind 47: a5779a52
        kind 48: c4093ca2
        kind 49: ddf4585a
        kind 50: bbfccc16
        kind 51: c51a204e
        kind 52: 9dc5697e
        kind 53: b441caf9
        kind 54: c7cb5ce5
        kind 55: ab19753e
        kind 56: 45162ad8
        kind 57: b9bc3ab2
        kind 58: 6ab11693
        kind 59: 3ee0149c
        image: 44fbd9b3
    "#]]
    .assert_eq(&checksums);
}

#[test]
fn an_image_and_its_supplement_hold_all_that_records_have_said() {
    let apply = |mut image: Image, record| {
        image.apply(record, &mut Delta::default());
        image
    };
    let image = one_of_each_kind().into_iter().fold(Image::default(), apply);
    let frozen: Image = decode(&encode(&image)).unwrap();
    assert_eq!(image.supplement().into_iter().fold(frozen, apply), image);
}

/// An older broker exits on a kind that it does not know, so a new one must wait for its cluster version.
#[test]
fn there_is_no_further_kind_of_record() {
    let error = |kind: usize| decode::<Record>(&[kind as u8]).err().map(|it| it.to_string());
    let (kinds, unknown) = (one_of_each_kind().len(), error(127));
    assert!(unknown.is_some() && error(kinds - 1) != unknown);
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

/// `journal/bugs/drill-of-backups-without-a-store-passes-for-the-owner.md`
#[test]
fn an_adoption_is_dated_although_there_is_no_store_yet() {
    let [recovery, drill] = [1000, 2000].map(|unix_ms| {
        let mut image = Image::new(shoal_base::ClusterId(Uuid::nil()));
        image.apply(Record::VersionRaised(Version::V11), &mut Delta::default());
        image.leap_past_lost_decisions(unix_ms);
        image.lineage()
    });
    assert_ne!(recovery, drill);
}
