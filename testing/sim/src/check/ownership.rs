//! Who owns which partition in a consumer group, judged only by what its members were told.
//!
//! A member may believe that it owns a partition long after the group has gone on without it. What must never
//! happen is that a coordinator agrees with it, once the partition has been confirmed to somebody else.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use crate::Bookmark;
use crate::promise::broken;

/// One life of a member, whatever ids the coordinator gives it.
pub type MemberNumber = u32;

#[derive(Default)]
pub struct Ownership {
    members: MemberNumber,
    claims: BTreeMap<Bookmark, Vec<Claim>>,
    /// The leader of each generation of a classic group, as far as it was told to members that joined.
    generations: BTreeMap<Rc<str>, BTreeMap<i32, String>>,
}

/// A member's belief that it has owned a partition without a break.
struct Claim {
    member: MemberNumber,
    /// When the answer that first gave it the partition arrived.
    since: Duration,
    /// When an answer arrived that confirmed the partition to a member that had asked after `since`.
    overtaken: Option<(Duration, MemberNumber)>,
}

/// A request that a coordinator accepted. It did so at some time between these two.
#[derive(Clone, Copy)]
pub struct Exchange {
    pub asked: Duration,
    pub answered: Duration,
}

/// A group may begin just below the limit and wrap to one. No run is long enough to reach the upper half from there.
fn in_order(generation: i32) -> (bool, i32) {
    (generation < 1 << 30, generation)
}

impl Ownership {
    pub fn add_member(&mut self) -> MemberNumber {
        self.members += 1;
        self.members
    }

    /// A coordinator has given the member this partition, or has accepted a request from it as the owner.
    pub fn confirm(&mut self, bookmark: &Bookmark, member: MemberNumber, exchange: Exchange) {
        let claims = self.claims.entry(bookmark.clone()).or_default();
        match claims.iter().find(|claim| claim.member == member) {
            Some(&Claim { overtaken: Some((at, other)), .. }) if at < exchange.asked => broken!(
                OneOwner,
                "group {} still takes member {member} for the owner of {}, which member {other} had at {at:?}",
                bookmark.group,
                bookmark.partition
            ),
            Some(_) => {}
            None => claims.push(Claim { member, since: exchange.answered, overtaken: None }),
        }
        for claim in claims.iter_mut().filter(|claim| claim.member != member && claim.since < exchange.asked)
        {
            claim.overtaken.get_or_insert((exchange.answered, member));
        }
    }

    pub fn release(&mut self, bookmark: &Bookmark, member: MemberNumber) {
        self.claims.entry(bookmark.clone()).or_default().retain(|claim| claim.member != member);
    }

    pub fn newest_generation(&self, group: &str) -> Option<i32> {
        self.generations.get(group)?.keys().copied().max_by_key(|&it| in_order(it))
    }

    /// `before` was the newest generation when the member asked to join. `leader` is a name that lasts when a
    /// static member restarts.
    pub fn join(&mut self, group: &Rc<str>, before: Option<i32>, generation: i32, leader: &str) {
        if Some(in_order(generation)) < before.map(in_order) {
            broken!(OneOwner, "group {group} has gone back from generation {before:?} to {generation}");
        }
        let leaders = self.generations.entry(group.clone()).or_default();
        let known = leaders.entry(generation).or_insert_with(|| leader.to_owned());
        if known != leader {
            broken!(OneOwner, "generation {generation} of group {group} is led by both {known} and {leader}");
        }
    }
}
