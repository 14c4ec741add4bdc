//! What this broker is to each of its partitions, as the metadata dictates.

use std::ops::{Deref, DerefMut};

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, LeaderEpoch, PartitionId};
use shoal_metadata::{Partition, Reach};
use shoal_storage::Lsn;

use crate::context::{Asked, Context};
use crate::follower::Follower;
use crate::leader::Leader;
use crate::message::Session;

pub enum Role {
    Leader(Box<Leader>),
    Follower(Box<Follower>),
    /// The log stands still, and the controller is told how far it reaches once `written` is synced.
    Leaderless {
        epoch: LeaderEpoch,
        written: Lsn,
        asked: Asked,
        committed_within: Option<Reach>,
    },
    /// We led, until a peer told us of an epoch that our own metadata has yet to reach.
    Superseded {
        epoch: LeaderEpoch,
        leader: Option<BrokerId>,
        committed_within: Option<Reach>,
    },
}

impl Role {
    pub fn new(
        cx: &mut Context,
        id: PartitionId,
        partition: &Partition,
        committed_within: Option<Reach>,
    ) -> Self {
        let epoch = partition.epoch;
        match partition.leader {
            Some(leader) if leader == cx.me.id => {
                let mut leader = Leader::new(cx, id, epoch, committed_within);
                leader.restore_markers(cx);
                Self::Leader(Box::new(leader))
            }
            Some(leader) => Self::Follower(Box::new(Follower::new(cx, id, epoch, leader))),
            None => {
                cx.watched.push(id);
                Self::Leaderless {
                    epoch,
                    written: cx.disk.store.written(),
                    asked: Asked::default(),
                    committed_within,
                }
            }
        }
    }

    pub fn epoch(&self) -> LeaderEpoch {
        match self {
            Self::Leader(leader) => leader.epoch,
            Self::Follower(follower) => follower.session.epoch,
            Self::Leaderless { epoch, .. } | Self::Superseded { epoch, .. } => *epoch,
        }
    }

    pub fn outlasts(&self, recorded: LeaderEpoch) -> bool {
        match self {
            Self::Superseded { epoch, .. } => *epoch > recorded,
            _ => self.epoch() == recorded,
        }
    }

    /// A peer has told us that our epoch is over, and not who follows.
    pub fn stop_leading(&mut self, cx: &mut Context) {
        if let Self::Leader(ours) = self {
            let epoch = ours.epoch.next();
            self.supersede(cx, epoch, None);
        }
    }

    pub fn supersede(&mut self, cx: &mut Context, epoch: LeaderEpoch, leader: Option<BrokerId>) {
        let committed_within = self.committed_within();
        std::mem::replace(self, Self::Superseded { epoch, leader, committed_within }).end(cx);
    }

    /// What we know from having led. It holds until we follow, since nothing is committed without a member's stamp.
    pub fn committed_within(&self) -> Option<Reach> {
        match self {
            Self::Leader(leader) => Some(leader.committed_within),
            Self::Follower(_) => None,
            Self::Leaderless { committed_within, .. } | Self::Superseded { committed_within, .. } => {
                *committed_within
            }
        }
    }

    pub fn end(self, cx: &mut Context) {
        match self {
            Self::Leader(leader) => leader.step_down(cx),
            Self::Follower(mut follower) => follower.end_session(cx),
            _ => {}
        }
    }

    /// The sessions in which one log has proved to be a prefix of the other.
    pub fn matched_sessions(&self) -> Vec<(BrokerId, Session)> {
        match self {
            Self::Leader(leader) => leader.matched_sessions().collect(),
            Self::Follower(follower) if follower.has_begun() => vec![(follower.leader, follower.session)],
            _ => Vec::new(),
        }
    }
}

#[derive(Default)]
pub struct Roles(FxHashMap<PartitionId, Role>);

impl Roles {
    pub fn leader(&mut self, id: PartitionId) -> Option<&mut Leader> {
        if let Role::Leader(leader) = self.0.get_mut(&id)? { Some(leader) } else { None }
    }

    pub fn follower(&mut self, id: PartitionId) -> Option<&mut Follower> {
        if let Role::Follower(follower) = self.0.get_mut(&id)? { Some(follower) } else { None }
    }

    /// For what a leader began, and must not hand to the leader of a later epoch.
    pub fn with_leader_of(&mut self, id: PartitionId, epoch: LeaderEpoch, act: impl FnOnce(&mut Leader)) {
        if let Some(leader) = self.leader(id).filter(|leader| leader.epoch == epoch) {
            act(leader);
        }
    }
}

impl Deref for Roles {
    type Target = FxHashMap<PartitionId, Role>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Roles {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
