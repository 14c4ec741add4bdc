//! A member of a consumer group, in either protocol. It reads no records: it keeps its place in the group, and
//! commits offsets for the partitions that it owns.

mod classic;
mod consumer;
mod embedded;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::GroupId;
use kafka_protocol::protocol::{Request, StrBytes};
use tracing::debug;

use super::bookmark::Committer;
use super::{Bookmark, Connection, TopicPartition, Trouble, text};
use crate::check::{Exchange, MemberNumber};
use crate::promise::broken;
use crate::{Sim, secs};

const REQUEST_TIMEOUT: Duration = secs(2);
/// No session is shorter, in either protocol, however low the thresholds are.
const SHORTEST_SESSION: Duration = secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Classic,
    /// KIP-848.
    Consumer,
    /// Each member speaks one of those two, so that the group changes back and forth while it runs.
    Mixed,
}

/// What all the members of a group agree on.
#[derive(Clone, Debug)]
pub struct Group {
    pub name: Rc<str>,
    pub protocol: Protocol,
    /// All the partitions of the topics that it subscribes to.
    pub partitions: Rc<[TopicPartition]>,
    pub rebalance_timeout: Duration,
}

pub struct Member {
    sim: Sim,
    group: Group,
    number: MemberNumber,
    is_classic: bool,
    /// It keeps its partitions while it joins again, and gives up only those that it is told to.
    is_cooperative: bool,
    /// The lasting name of a static member.
    instance: Option<StrBytes>,
    id: StrBytes,
    /// Its generation or member epoch. `None` while it must join.
    epoch: Option<i32>,
    owned: BTreeSet<TopicPartition>,
    /// When it sent the last request that renewed all of its time-outs.
    renewed_at: Option<Duration>,
    last_poll_failed: bool,
    connection: Option<Connection>,
}

impl Sim {
    /// It joins with its first [`Member::poll`].
    pub fn member(&self, group: &Group, instance: Option<&str>) -> Member {
        let is_mixed = group.protocol == Protocol::Mixed;
        let is_classic =
            group.protocol == Protocol::Classic || is_mixed && self.roll(|dice| dice.chance(0.6));
        Member {
            is_classic,
            // A static one may miss a generation, and its leader then cannot know what it owns.
            is_cooperative: is_mixed
                && is_classic
                && instance.is_none()
                && self.roll(|dice| dice.chance(0.5)),
            sim: self.clone(),
            group: group.clone(),
            number: self.world().checks.ownership.add_member(),
            instance: instance.map(text),
            id: StrBytes::default(),
            epoch: None,
            owned: BTreeSet::new(),
            renewed_at: None,
            last_poll_failed: false,
            connection: None,
        }
    }
}

impl Member {
    /// The partitions that it believes to be its own.
    pub fn owned(&self) -> &BTreeSet<TopicPartition> {
        &self.owned
    }

    /// Sends one heartbeat, or makes one attempt to join. Then reads the offsets of any partitions that it gained.
    pub async fn poll(&mut self) -> Result<(), Trouble> {
        let before = self.owned.clone();
        let outcome = if self.is_classic { self.poll_classic().await } else { self.poll_consumer().await };
        debug!(
            "member {} of {} at {:?}: {outcome:?}, {:?}",
            self.number, self.group.name, self.epoch, self.owned
        );
        self.last_poll_failed = outcome.is_err();
        outcome.inspect_err(|&trouble| self.handle_trouble(trouble))?;
        for partition in &self.owned - &before {
            let (sim, bookmark) = (self.sim.clone(), self.bookmark(&partition));
            let committed = sim.committed(self.connection().await, &bookmark).await;
            committed.inspect_err(|_| self.connection = None)?;
        }
        Ok(())
    }

    /// Commits once for one of its partitions, if it has any.
    pub async fn commit(&mut self) -> Result<(), Trouble> {
        let partition = self.sim.roll(|dice| dice.pick_any(&self.owned));
        let (Some(partition), Some(epoch)) = (partition, self.epoch) else { return Ok(()) };
        let (sim, bookmark) = (self.sim.clone(), self.bookmark(partition));
        let committer = Committer { member: self.id.clone(), instance: self.instance.clone(), epoch };
        let connection = self.connection().await;
        let asked = sim.now();
        let committed = sim.commit_as(connection, &bookmark, committer).await;
        match committed {
            Ok(_) => self.confirm(asked),
            Err(Trouble::Refused(error)) if !error.is_retriable() => {
                sim.world().tally.add("clients: commits of members fenced", 1)
            }
            Err(_) => self.connection = None,
        }
        committed.map(drop)
    }

    /// Gives up its partitions, and tries once to say so.
    pub async fn leave(mut self) {
        self.set_owned(BTreeSet::new());
        _ = if self.is_classic { self.leave_classic().await } else { self.leave_consumer().await };
    }

    fn handle_trouble(&mut self, trouble: Trouble) {
        use ResponseError::*;
        match trouble {
            Trouble::Refused(RebalanceInProgress) if self.is_cooperative => self.join_again(),
            Trouble::Refused(RebalanceInProgress | IllegalGeneration | MemberIdRequired) => self.must_join(),
            Trouble::Refused(UnreleasedInstanceId) => {}
            Trouble::Refused(UnknownMemberId | FencedMemberEpoch) => {
                self.check_expulsion();
                self.must_join();
                self.id = StrBytes::default();
            }
            // The request of an earlier life may have arrived late, and taken the name back.
            Trouble::Refused(FencedInstanceId) if self.instance.is_some() => {
                self.must_join();
                self.id = StrBytes::default();
            }
            Trouble::Refused(error) if !error.is_retriable() => {
                broken!(Refusal, "member {} of {} was refused with {error:?}", self.number, self.group.name)
            }
            Trouble::Refused(_) | Trouble::Lost(_) => self.connection = None,
        }
    }

    /// A member that keeps its time-outs keeps its place, whatever befalls the coordinators.
    fn check_expulsion(&self) {
        let Some(renewed_at) = self.renewed_at else { return };
        // A broker's clock may run fast by a quarter.
        let safe_for = SHORTEST_SESSION.min(self.group.rebalance_timeout) * 3 / 4;
        let silence = self.sim.now() - renewed_at;
        if silence < safe_for {
            broken!(OneOwner, "member {} of {} was expelled after {silence:?}", self.number, self.group.name);
        }
        self.sim.world().tally.add("clients: members expelled", 1);
    }

    fn join_again(&mut self) {
        (self.epoch, self.renewed_at) = (None, None);
    }

    fn must_join(&mut self) {
        self.join_again();
        self.set_owned(BTreeSet::new());
    }

    fn set_owned(&mut self, owned: BTreeSet<TopicPartition>) {
        let world = &mut *self.sim.world();
        for partition in self.owned.difference(&owned) {
            world.checks.ownership.release(&self.bookmark(partition), self.number);
        }
        world.tally.add("clients: partitions assigned", owned.difference(&self.owned).count() as u64);
        self.owned = owned;
    }

    /// The coordinator has just accepted a request, which shows that all that the member owns was still its own.
    fn confirm(&self, asked: Duration) {
        let world = &mut *self.sim.world();
        let exchange = Exchange { asked, answered: world.now };
        let sent_ms = world.unix_ms() - (world.now - asked).as_millis() as i64 - 1;
        world.checks.bookmarks.attend(&self.group.name, sent_ms, &world.checks.ledger);
        for partition in &self.owned {
            world.checks.ownership.confirm(&self.bookmark(partition), self.number, exchange);
        }
    }

    /// Returns when the request was sent, and its answer.
    async fn call<R: Request>(
        &mut self,
        request: &R,
        version: i16,
        timeout: Duration,
    ) -> Result<(Duration, R::Response), Trouble> {
        let sim = self.sim.clone();
        let connection = self.connection().await;
        let asked = sim.now();
        let answer = connection.call(request, version, timeout).await;
        // Neither protocol can tell a late heartbeat from a new one, so none may arrive after the next.
        Ok((asked, answer.inspect_err(|_| connection.abort())?))
    }

    async fn connection(&mut self) -> &mut Connection {
        if self.connection.is_none() {
            let coordinator = self.sim.coordinator(&self.bookmark(&self.group.partitions[0])).await;
            self.connection = Some(self.sim.connect(coordinator));
        }
        self.connection.as_mut().expect("it was just made")
    }

    fn bookmark(&self, partition: &TopicPartition) -> Bookmark {
        Bookmark { group: self.group.name.clone(), partition: partition.clone() }
    }

    fn group_id(&self) -> GroupId {
        GroupId(text(&self.group.name))
    }
}
