//! The cluster version, and who may register at it.

use shoal_base::{BrokerId, Version, Versions};
use shoal_metadata::{Admin, NewPartitions, RefusalKind};

use crate::world::{P, World};

fn restart_as(world: &mut World, broker: i32, oldest: u8, newest: u8) -> bool {
    let before = world.sender(broker);
    world.versions = Versions { oldest: Version(oldest), newest: Version(newest) };
    world.restart([broker]);
    world.sender(broker) != before
}

#[test]
fn it_is_raised_only_once_every_broker_on_record_supports_it_and_never_lowered() {
    let mut world = World::new(3, 3);
    let raise =
        |world: &mut World, to| (world.admin(Admin::RaiseVersion(Version(to))), world.image.version.0);
    assert!(restart_as(&mut world, 0, 11, 12) && restart_as(&mut world, 1, 11, 13));
    assert!(restart_as(&mut world, 2, 11, 11));
    world.fence([2]);
    assert_eq!(raise(&mut world, 12), (Err(RefusalKind::InvalidVersion), 11));
    assert!(restart_as(&mut world, 2, 11, 12));
    assert_eq!(raise(&mut world, 13), (Err(RefusalKind::InvalidVersion), 11));
    assert_eq!(raise(&mut world, 12), (Ok(()), 12));
    assert_eq!(raise(&mut world, 12), (Ok(()), 12));
    assert_eq!(raise(&mut world, 11), (Err(RefusalKind::InvalidVersion), 12));
}

#[test]
fn a_broker_registers_only_if_it_supports_it() {
    let mut world = World::new(2, 2);
    assert!(!restart_as(&mut world, 1, 12, 13));
    assert!(restart_as(&mut world, 0, 11, 12) && restart_as(&mut world, 1, 11, 12));
    world.admin(Admin::RaiseVersion(Version(12))).unwrap();
    assert!(!restart_as(&mut world, 1, 11, 11));
    assert!(restart_as(&mut world, 1, 12, 13));
    assert_eq!(world.image.broker(BrokerId(1)).unwrap().versions, world.versions);
}

#[test]
fn no_config_is_taken_before_its_version() {
    let mut world = World::with_one_partition(4);
    let (changes, replace) = (|name: &str| [(name.to_owned(), Some("2".to_owned()))].into(), false);
    let partitions = NewPartitions::Placed { count: None, copies: None };
    for admin in [
        Admin::ConfigureCluster { changes: changes("num.partitions"), replace },
        Admin::ConfigureTopic { topic: P.topic, changes: changes("retention.ms"), replace },
        Admin::CreateTopic {
            name: "new".into(),
            partitions,
            config: [("retention.ms".into(), "2".into())].into(),
        },
    ] {
        world.image.version = Version::V10;
        assert_eq!(world.admin(admin.clone()), Err(RefusalKind::InvalidConfig));
        world.image.version = Version::V11;
        assert_eq!(world.admin(admin), Ok(()));
    }
}
