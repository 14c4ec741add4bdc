//! Turns what the disk has finished into acknowledgements and notices.

use shoal_base::PartitionId;
use shoal_storage as storage;

use super::{LOOK_AHEAD, Replicas};
use crate::context::AfterSync;
use crate::message::{FromFollower, Message};
use crate::notice::Notice;
use crate::role::Role;
use crate::switchboard::sections::Address;

impl Replicas {
    pub(super) fn release_synced(&mut self) {
        let cx = &mut self.cx;
        let synced = cx.disk.store.synced();
        while let Some((_, then)) = cx.unsynced.pop_front_if(|(lsn, _)| *lsn <= synced) {
            match then {
                AfterSync::LeaderHolds(id, epoch, end) => self.held.push((id, epoch, end)),
                AfterSync::LeaderSaved(id, epoch, saved) => {
                    self.roles.with_leader_of(id, epoch, |leader| leader.handle_own_save(cx, saved))
                }
                AfterSync::FollowerSaved(leader, session, saved) => {
                    cx.broker.links.send(leader, &Message::ToLeader(session, FromFollower::Saved(saved)));
                }
                AfterSync::LeaderDeleted(id, epoch, start) => {
                    self.roles.with_leader_of(id, epoch, |leader| leader.handle_own_start(cx, start))
                }
                AfterSync::LeaderPromised(id, epoch, before) => {
                    self.roles.with_leader_of(id, epoch, |leader| leader.handle_own_promise(cx, before))
                }
                AfterSync::FollowerPromised(leader, session, before) => {
                    cx.broker.links.send(leader, &Message::ToLeader(session, FromFollower::Promised(before)));
                }
                AfterSync::FollowerDeleted(leader, session, start) => {
                    cx.broker.links.send(leader, &Message::ToLeader(session, FromFollower::Deleted(start)));
                }
                AfterSync::Reverted => self.must_exit = true,
                AfterSync::Credit(way, bytes) => self.credits.push((way, bytes)),
                AfterSync::Probed(link) => {
                    cx.broker
                        .links
                        .peer_on(link)
                        .into_iter()
                        .for_each(|it| it.say(Address::FIRST, Message::Probed));
                }
            }
        }
        // As with a follower's points, the last of a log stands for those before it.
        for held in self.held.rchunks(LOOK_AHEAD) {
            held.iter().for_each(|&(id, ..)| _ = self.expect(id));
            for &(id, epoch, end) in held.iter().rev() {
                self.roles.with_leader_of(id, epoch, |leader| leader.handle_own_sync(&mut self.cx, end));
            }
        }
        self.held.clear();
    }

    pub(super) fn read_storage_notices(&mut self) {
        while let Some(notice) = self.cx.disk.store.next_notice() {
            let id = match notice {
                storage::Notice::Loaded(id) => {
                    self.strays.question_about(&mut self.cx, id);
                    self.inquiries.handle_loaded(&mut self.cx, &self.roles, id);
                    if let Some(follower) = self.roles.follower(id) {
                        follower.show(&mut self.cx);
                    }
                    id
                }
                storage::Notice::Expired(id, expiry) => {
                    self.handle_expired(id, expiry);
                    continue;
                }
                storage::Notice::Compacted(id) => {
                    match self.roles.get_mut(&id) {
                        Some(Role::Leader(leader)) => leader.handle_compacted(&mut self.cx),
                        Some(Role::Follower(follower)) => follower.promise_what_is_clean(&mut self.cx),
                        _ => {}
                    }
                    continue;
                }
                storage::Notice::Received(id) => {
                    self.catch_up.receivers.go_on(&mut self.cx, &mut self.roles, id);
                    continue;
                }
                storage::Notice::SetAside(id) => {
                    self.handle_set_aside(id);
                    continue;
                }
                storage::Notice::Repaired(id) => {
                    self.handle_repaired(id);
                    id
                }
                storage::Notice::Damaged(id) => {
                    self.repairs.note_damage(id);
                    if let Some(follower) = self.roles.follower(id) {
                        follower.open_session(&mut self.cx);
                    }
                    id
                }
            };
            if let Some(leader) = self.roles.leader(id) {
                leader.reexamine(&mut self.cx);
            }
            self.cx.broker.links.peers().for_each(|peer| peer.handle_loaded(id));
            self.cx.notices.push_back(Notice::Readable(id));
        }
    }

    /// Some or all of the log's damage is gone.
    fn handle_repaired(&mut self, id: PartitionId) {
        match self.roles.get_mut(&id) {
            Some(Role::Leader(leader)) => {
                leader.review_generation(&mut self.cx);
                leader.feed_the_stranded(&mut self.cx);
            }
            Some(Role::Follower(follower)) => follower.review_damage(&mut self.cx),
            _ => {}
        }
    }
}
