//! Floating addresses when an operator changes or mistakes the flags, and when a large rack dies.

use std::collections::BTreeSet;
use std::net::IpAddr;

use shoal_base::{BrokerId, Incarnation};
use shoal_metadata::{Admin, Claim, Endpoint, Registration, Request};

use crate::world::World;

fn ip(number: i32) -> IpAddr {
    [10, 1, (number / 256) as u8, number as u8].into()
}

/// A new run of a broker in rack `id % 3`.
fn run(id: i32, incarnation: u64, floating_ip: IpAddr) -> Registration {
    Registration {
        id: BrokerId(id),
        incarnation: Incarnation(incarnation),
        rack: format!("rack{}", id % 3),
        client_endpoint: Endpoint { host: floating_ip.to_string(), port: 9092 },
        peer_address: ([127, 0, 0, 1], 9093).into(),
        disk: None,
        floating_ip: Some(floating_ip),
    }
}

impl World {
    fn with_floating_ips(brokers: i32) -> Self {
        let mut world = Self::new(0, 3);
        (0..brokers).for_each(|id| assert!(world.admit(&run(id, 1, ip(id)))));
        world
    }

    fn claim(&mut self, run: &Registration, added_in: Option<u64>) {
        let replaces = self.image.broker(run.id).map(|broker| broker.incarnation());
        let claim = Claim {
            registration: run.clone(),
            replaces,
            added_in,
            versions: self.versions,
            listeners: Default::default(),
            is_verified_restart: false,
        };
        self.controller.handle_request(self.now, run.sender(), Request::Claim(claim.into()));
        self.commit();
    }

    /// Claims the address, and adds it at once. Returns whether the run is then live.
    fn admit(&mut self, run: &Registration) -> bool {
        self.claim(run, None);
        self.claim(run, self.epoch(run.floating_ip.unwrap()));
        self.image.is_live(run.id) && self.image.is_current(run.id, run.incarnation)
    }

    fn epoch(&self, ip: IpAddr) -> Option<u64> {
        self.image.floating_ip(ip).map(|address| address.epoch)
    }

    fn holder(&self, ip: IpAddr) -> Option<i32> {
        self.image.floating_ip(ip)?.holder.map(|(id, _)| id.0)
    }

    fn release(&mut self, broker: i32, ip: IpAddr) {
        self.send(broker, Request::ReleaseIps(vec![(ip, self.epoch(ip).unwrap())]));
    }
}

#[test]
fn one_entry_fences_a_hundred_brokers_and_gives_each_address_an_address_holder_of_its_own() {
    let mut world = World::with_floating_ips(300);
    let commits = world.commits;
    world.fence((1..300).step_by(3));
    assert_eq!(world.commits, commits + 1);
    let address_holders: BTreeSet<_> = (1..300).step_by(3).map(|id| world.holder(ip(id)).unwrap()).collect();
    assert!(
        address_holders.len() == 100 && address_holders.iter().all(|address_holder| address_holder % 3 != 1)
    );
}

#[test]
fn an_add_from_an_earlier_epoch_admits_nobody() {
    let (mut world, returning) = (World::with_floating_ips(3), run(1, 2, ip(1)));
    world.fence([1]);
    let address_holder = world.holder(ip(1)).unwrap();
    world.claim(&returning, None);
    let before_the_release = world.epoch(ip(1));
    world.release(address_holder, ip(1));
    world.claim(&returning, before_the_release);
    assert!(!world.image.is_live(BrokerId(1)));
    assert!(world.admit(&returning));
}

#[test]
fn a_request_to_return_from_before_the_fence_admits_nobody() {
    let mut world = World::with_floating_ips(3);
    world.fence([1]);
    world.send(1, Request::Return);
    assert!(!world.image.is_live(BrokerId(1)));
}

#[test]
fn an_address_goes_back_to_an_address_holder_if_its_claimant_falls_silent() {
    let mut world = World::with_floating_ips(3);
    world.fence([1]);
    world.claim(&run(1, 2, ip(1)), None);
    assert_eq!(world.holder(ip(1)), Some(1));
    world.wait(2000);
    assert!(matches!(world.holder(ip(1)), Some(0 | 2)));
}

#[test]
fn an_address_is_given_to_another_broker_only_once_it_has_been_retired() {
    let (mut world, newcomer) = (World::with_floating_ips(3), run(7, 1, ip(1)));
    assert!(!world.admit(&newcomer));
    assert_eq!(world.holder(ip(1)), Some(1));
    assert!(world.admin(Admin::RetireAddress(ip(1))).is_err());

    world.fence([1]);
    assert!(!world.admit(&newcomer));
    world.admin(Admin::RetireAddress(ip(1))).unwrap();
    assert_eq!(world.holder(ip(1)), None);
    assert!(!world.admit(&run(1, 1, ip(1))));
    assert!(world.admit(&newcomer));
    assert!(!world.admit(&run(1, 2, ip(1))));
    world.wait(10_000);
    assert_eq!(world.holder(ip(1)), Some(7));
}

#[test]
fn an_address_that_its_owner_no_longer_uses_is_taken_from_the_address_holder_and_forgotten() {
    let mut world = World::with_floating_ips(3);
    world.fence([1]);
    let address_holder = world.holder(ip(1)).unwrap();
    assert!(world.admit(&run(1, 2, ip(9))));
    assert_eq!(world.holder(ip(1)), None);
    world.release(address_holder, ip(1));
    world.release(1, ip(1));
    assert_eq!(world.image.floating_ip(ip(1)), None);
}

#[test]
fn only_a_broker_with_an_address_of_the_same_family_is_an_address_holder() {
    let mut world = World::new(2, 3);
    assert!(world.admit(&run(2, 1, "fd00::2".parse().unwrap())) && world.admit(&run(3, 1, ip(3))));
    world.fence([3]);
    assert_eq!(world.holder(ip(3)), None);
    assert!(world.admit(&run(6, 1, ip(6))));
    assert_eq!(world.holder(ip(3)), Some(6));
}

#[test]
fn an_address_holder_that_is_removed_from_the_cluster_still_owes_the_address_if_it_rejoins() {
    let mut world = World::with_floating_ips(4);
    world.fence([1]);
    let address_holder = BrokerId(world.holder(ip(1)).unwrap());
    for broker in [BrokerId(1), address_holder] {
        world.admin(Admin::Drain { broker, cancel: false }).unwrap();
    }
    world.fence([address_holder.0]);
    world.wait(40_000);
    assert!(world.image.broker(address_holder).is_none() && world.image.broker(BrokerId(1)).is_none());
    world.release(world.image.floating_ip(ip(1)).unwrap().former_holders.last().unwrap().0.0, ip(1));
    assert!(world.admit(&run(1, 2, ip(1))));
    assert!(world.image.floating_ip(ip(1)).unwrap().former_run_of(address_holder).is_some());
}

/// The address holder's `add` may have ended after the owner's, so the owner must add the address once more.
#[test]
fn a_claim_does_not_count_in_the_entry_in_which_a_former_holder_gives_the_address_up() {
    let mut world = World::with_floating_ips(3);
    world.fence([0]);
    let (address_holder, _) = world.image.floating_ip(ip(0)).unwrap().holder.unwrap();
    let owner = run(0, 2, ip(0));
    world.claim(&owner, None);
    let epoch = world.epoch(ip(0)).unwrap();
    let claim = Claim {
        registration: owner.clone(),
        replaces: Some(Incarnation(1)),
        added_in: Some(epoch),
        versions: world.versions,
        listeners: Default::default(),
        is_verified_restart: false,
    };
    world.controller.handle_request(world.now, owner.sender(), Request::Claim(claim.into()));
    world.send(address_holder.0, Request::ReleaseIps(vec![(ip(0), epoch)]));
    assert!(!world.image.is_live(BrokerId(0)), "it is admitted on an add that may have been overtaken");
    world.claim(&owner, world.epoch(ip(0)));
    assert!(world.image.is_live(BrokerId(0)));
}
