//! Other machines take the ids of brokers that may still run.

use std::num::NonZero;

use shoal_base::{BrokerId, DiskId, Incarnation, Versions};
use shoal_metadata::{Admin, DeletionReport, Request};

use crate::world::{P, World};

fn start_on(world: &mut World, id: i32, disk: u32, port: u16) {
    let old = world.image.broker(BrokerId(id)).unwrap().clone();
    let (mut registration, replaces) = (old.registration.clone(), Some(old.incarnation()));
    registration.incarnation = Incarnation(old.incarnation().0 + 100);
    registration.peer_address.set_port(port);
    registration.disk.as_mut().unwrap().mark.id = DiskId(NonZero::new(disk).unwrap());
    let (versions, listeners) = (old.versions, old.listeners);
    world.send(
        id,
        Request::Register { registration, replaces, is_verified_restart: false, versions, listeners },
    );
}

#[test]
fn twins_of_every_replica_do_not_free_a_name_and_machines_with_new_disks_do() {
    for (port, is_held) in [(9093, false), (9999, true)] {
        let mut world = World::with_one_partition(4);
        world.admin(Admin::RaiseVersion(Versions::SUPPORTED.newest)).unwrap();
        let topics = vec![(world.image.topic(P.topic).unwrap().name.clone(), P.topic)];
        let report = Request::ReportDeletions(DeletionReport { topics, coordinators: Vec::new() });
        (1..=3).for_each(|id| start_on(&mut world, id, 7, port));
        world.admin(Admin::DeleteTopic(P.topic)).unwrap();
        (1..=3).for_each(|id| world.send(id, report.clone()));
        assert_eq!(world.image.deleted_names().holds().count(), usize::from(is_held));

        start_on(&mut world, 1, 1, 9093);
        world.send(1, report);
        assert_eq!(world.image.deleted_names().holds().count(), 0);
    }
}
