//! The leader's side of a session: hearing where a follower stands, and telling it where to go on.

use shoal_base::{BrokerId, Offset, mark};
use shoal_metadata::ReplicaState;
use shoal_storage::Log;

use super::Leader;
use super::deletion::would_miss_tombstones;
use super::progress::{Deletions, Feed, Progress};
use crate::context::Context;
use crate::message::{FromFollower, FromLeader, Message, Position, Session};

impl Leader {
    pub fn has_follower(&self, broker: BrokerId) -> bool {
        self.followers.iter().any(|follower| follower.broker == broker)
    }

    pub fn has_damaged_follower(&self, broker: BrokerId) -> bool {
        self.followers.iter().any(|follower| follower.broker == broker && follower.is_damaged)
    }

    pub fn has_compared_logs_with(&self, broker: BrokerId) -> bool {
        self.followers.iter().any(|follower| follower.broker == broker && follower.is_compared)
    }

    pub(super) fn note_compared(&mut self, cx: &mut Context, with: BrokerId) {
        self.follower(with).into_iter().for_each(|follower| follower.is_compared = true);
        cx.broker.barrier.review_by(cx.now.at);
    }

    pub fn handle_follower(
        &mut self,
        cx: &mut Context,
        from: BrokerId,
        session: Session,
        said: FromFollower,
    ) {
        let log = cx.log(self.id);
        let Some(follower) = self.follower(from) else { return };
        match said {
            FromFollower::Saved(saved) if follower.was_sent(session, saved) => {
                let awaited = if follower.counts() { log.committed() } else { 0 };
                follower.durability.high_watermark.reach(saved, awaited, cx.now.at);
                if saved > log.committed() {
                    self.learn_early_commit(cx, saved);
                }
                self.advance(cx);
            }
            FromFollower::Saved(_) => {}
            FromFollower::Deleted(start) => {
                follower.deletions.iter_mut().for_each(|deletions| deletions.confirm(session, start))
            }
            FromFollower::Promised(before) => {
                follower.deletions.iter_mut().for_each(|deletions| deletions.note_promise(session, before))
            }
            FromFollower::HasReaders => {
                follower.readers_in = Some(session);
                self.tell_followers_with_readers(cx, log.committed());
            }
            FromFollower::Shown(shown) => self.handle_shown(cx, from, session, shown),
            FromFollower::Follow(position, shown) => {
                follower.open_at(session, position, log);
                if position.has_parted_from(log) {
                    self.part_with(cx, from, session, position, None);
                } else {
                    self.begin_matching(cx, from, session, position);
                    self.handle_shown(cx, from, session, shown);
                }
            }
            FromFollower::Leave(position) => {
                follower.open_at(session, position, log);
                if position.is_full && !position.has_parted_from(log) && !must_restart(log, position) {
                    follower.feed = Feed::Unfit { session, end: position.end };
                    self.learn_high_watermark(cx, position);
                }
                if !(position.has_commit_beyond(cx.log(self.id)) && self.must_yield(cx, from, position, None))
                {
                    self.note_compared(cx, from);
                }
            }
            FromFollower::Damaged => {
                follower.open(session);
                (follower.feed, follower.would_cut, follower.is_damaged) =
                    (Feed::Damaged, Some(session), true);
                self.note_compared(cx, from);
            }
        }
        self.watch(cx);
    }

    /// The follower's log has proved to be a prefix of ours.
    pub(super) fn begin_session(
        &mut self,
        cx: &mut Context,
        with: BrokerId,
        session: Session,
        theirs: Position,
    ) {
        let (id, epoch_start) = (self.id, self.epoch_start);
        self.watch(cx);
        self.note_compared(cx, with);
        if must_restart(cx.log(id), theirs) {
            self.follower(with)
                .into_iter()
                .for_each(|f| f.feed = Feed::Restarting { session, not_before: 0 });
            return cx.broker.links.peer(with).into_iter().for_each(|peer| peer.fall_behind(id));
        }
        self.learn_high_watermark(cx, theirs);
        self.learn_early_commit(cx, theirs.committed);
        self.compare_generations(cx, with, session, theirs.provenance);
        self.begin_streaming(cx, with, session, theirs);
        let (cutoffs, purged) = self.deletion.compare(cx, id, self.followers.get_mut(with), theirs);
        let (history, clean_before) = (cx.log(id).history_for(theirs.last), cx.log(id).clean_before());
        let begin = FromLeader::Begin { history, epoch_start, cutoffs, purged, clean_before };
        cx.broker.links.send(with, &Message::ToFollower(session, begin));
        if self.shares_generation_with(cx, with) {
            super::markers::tell_what_is_open_again(cx, with, session, theirs);
        } else {
            super::markers::tell_before_replacing(cx, with, session, theirs.end);
        }
        self.tell_ages(cx, with, session, theirs.end);
        super::markers::tell_transactions(cx, with, session, theirs.start..theirs.end);
        if self.followers.get_mut(with).is_some_and(|it| !it.is_in_sync()) {
            super::retries::tell_checksums(cx, with, session, theirs.start..theirs.end);
        }
        if let Some(peer) = cx.broker.links.peer(with).filter(|_| theirs.end >= epoch_start) {
            peer.ask_to_confirm(cx.now.at, session, theirs.end);
        }
        // Its first batch may be long in coming, and until then it would take itself for level.
        let committed = cx.log(id).committed();
        if (epoch_start..committed).contains(&theirs.end) && !theirs.is_full && !theirs.is_damaged {
            cx.broker.links.send(with, &Message::ToFollower(session, FromLeader::Readable(committed)));
        }
        self.tell_high_watermark(cx);
    }

    /// Where disks are full, our high watermark may not rise for long, and the last leader knew a later one.
    /// One that is no more than the follower's start shows nothing, since it may have skipped an uncommitted tail.
    fn learn_high_watermark(&mut self, cx: &mut Context, theirs: Position) {
        let (log, committed) = (cx.log(self.id), theirs.committed.min(self.epoch_start));
        if theirs.is_full && theirs.committed > theirs.start && committed > log.committed() {
            mark!("replication: a leader learns the high watermark from a full follower");
            self.commit(cx, committed);
        }
    }

    fn begin_streaming(&mut self, cx: &mut Context, to: BrokerId, session: Session, theirs: Position) {
        let (sent, told) = (theirs.end, theirs.committed);
        let (log_end, epoch_start) = (cx.log(self.id).end(), self.epoch_start);
        let (Some(follower), Some(peer)) = (self.follower(to), cx.broker.links.peer(to)) else { return };
        follower.feed = match follower.is_full && sent >= epoch_start {
            true => Feed::Ended { session, sent, told },
            false => Feed::Streaming { session, sent, told },
        };
        if sent < log_end {
            follower.durability.records.owe(log_end, cx.now.at);
            peer.fall_behind(session.partition);
        }
    }

    /// A follower that is trusted has been running all the while, and knows them.
    fn tell_ages(&mut self, cx: &mut Context, to: BrokerId, session: Session, held: Offset) {
        let log = cx.log(self.id);
        if log.start() < held && self.follower(to).is_some_and(|it| it.replica_state != ReplicaState::Trusted)
        {
            let ages = log.ages_held(held, cx.disk.store.timekeeper().time(cx.now));
            cx.broker.links.send(to, &Message::ToFollower(session, FromLeader::Ages(ages)));
        }
    }

    /// What the follower has synced stays true; what was on its way may be lost.
    pub fn end_session(&mut self, with: BrokerId) {
        if let Some(follower) = self.follower(with) {
            (follower.matching, follower.feed, follower.deletions) = (None, Feed::None, None);
            follower.is_compared = false;
        }
    }

    /// These brokers have long had no link. Each now owes us the answer that its next session begins with.
    pub fn handle_lost_links(&mut self, cx: &mut Context, lost: &[BrokerId]) {
        let (log_end, mut any) = (cx.log(self.id).end(), false);
        for follower in self.followers.iter_mut().filter(|f| f.counts() && lost.contains(&f.broker)) {
            follower.durability.records.owe(log_end, cx.now.at);
            any = true;
        }
        if any {
            self.watch(cx);
        }
    }

    pub fn matched_sessions(&self) -> impl Iterator<Item = (BrokerId, Session)> {
        self.followers.iter().filter_map(|follower| match follower.feed {
            Feed::Streaming { session, .. } | Feed::Ended { session, .. } => Some((follower.broker, session)),
            _ => None,
        })
    }

    /// Whether our damage keeps us from ever vouching for an in-sync follower that could lead instead. It
    /// holds every acknowledged write, unless its disk has forgotten some too: and if that shows, we wait.
    pub fn strands_a_suspect(&self, cx: &Context) -> bool {
        let committed = cx.log(self.id).committed();
        self.followers
            .iter()
            .any(|f| f.live && f.replica_state == ReplicaState::Suspect && f.stranded_at >= Some(committed))
    }

    /// Has the followers that count save the high watermark. The others, and any that is still catching up, hear it with their
    /// next batch.
    pub(super) fn begin_second_round(&mut self, cx: &mut Context) {
        let high_watermark = cx.log(self.id).committed();
        for follower in self.followers.iter_mut().filter(|follower| follower.counts()) {
            if self.writes.are_waiting() && follower.durability.high_watermark.synced < Some(high_watermark) {
                follower.durability.high_watermark.owe(high_watermark, cx.now.at);
            }
            if let Feed::Streaming { session, sent, told } | Feed::Ended { session, sent, told } =
                &mut follower.feed
                && (follower.delegated + 1..=*sent).contains(&high_watermark)
                && std::mem::replace(told, high_watermark) < high_watermark
                && let Some(peer) = cx.broker.links.peer(follower.broker)
            {
                peer.send_second_round(cx.now.at, *session, FromLeader::Committed(high_watermark));
            }
        }
    }

    /// Also tells a follower that saves it unasked. That can wait for a review, since the next batch often brings it for nothing.
    pub(super) fn tell_high_watermark(&mut self, cx: &mut Context) {
        self.begin_second_round(cx);
        let high_watermark = cx.log(self.id).committed();
        for follower in self.followers.iter_mut().filter(|follower| follower.delegated >= high_watermark) {
            if let Feed::Streaming { session, sent, told } = &mut follower.feed
                && *sent >= high_watermark
                && std::mem::replace(told, high_watermark) < high_watermark
            {
                let message = Message::ToFollower(*session, FromLeader::Readable(high_watermark));
                cx.broker.links.send(follower.broker, &message);
            }
        }
    }
}

impl Progress {
    fn open(&mut self, session: Session) {
        (self.matching, self.feed, self.deletions) = (None, Feed::None, Some(Deletions::new(session)));
        self.durability.forget();
        (self.delegated, self.pairing) = (0, None);
        self.would_cut.take_if(|told_in| *told_in != session);
    }

    fn open_at(&mut self, session: Session, theirs: Position, log: &Log) {
        self.open(session);
        (self.is_full, self.is_damaged) = (theirs.is_full, theirs.is_damaged || self.would_cut.is_some());
        self.unstored_from = theirs.unstored_from;
        self.may_have_committed = self.may_have_committed.min(theirs.committed);
        // What we have deleted at those offsets were other records.
        self.deletions.take_if(|_| theirs.has_parted_from(log) && theirs.has_commit_beyond(log));
    }
}

/// Whether a follower whose log is a prefix of ours cannot simply be sent the rest.
fn must_restart(log: &Log, Position { last, end, purged, .. }: Position) -> bool {
    end < log.start() || would_miss_tombstones(log, end, purged) || last.is_none() && end != log.start()
}
