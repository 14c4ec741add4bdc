//! One group: its offsets, and its members, which are in a classic group or in a consumer group.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_base::{
    Account, LeaderEpoch, Moment, PartitionId, TopicId, Undecodable, Version, decode, mark, or_default,
};
use shoal_metadata::{Image, Topic};
use shoal_shares::{ToCoordinator, ToLeader};

use crate::classic::Classic;
use crate::consumer::Consumer;
use crate::context::{Context, World};
use crate::last_change::LastChange;
use crate::limits::{LONGEST_ID, MOST_MEMBERS};
use crate::offsets::{Entry, Offsets};
use crate::pending::{Pending, PendingOffset, TransactionKey};
use crate::record::Key;
use crate::share;
use crate::silence::Silences;
use crate::since::Since;
use crate::{
    Answer, Caller, Description, Kind, Outcome, Partitions, PresenceCheck, Question, Refusal, Sender,
    ShareQuestion, Step, Summary, Tick, Ticket, Transaction,
};

/// Kept from when a group first has a member.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Standing {
    kind: Kind,
    /// Offsets start to age only when the last member has left.
    empty: Option<Since>,
    #[serde(deserialize_with = "or_default")]
    owner: Account,
}

#[derive(Default)]
pub struct Group {
    /// Until it is resumed: the coordinator's epoch at its last record about each partition.
    last_written_in: std::collections::BTreeMap<PartitionId, LeaderEpoch>,
    /// Whose share its memory comes from: the first user that used it and was bound by ACLs. A group lasts as long as its
    /// standing or any of its offsets, so each of those records says it.
    pub owner: Account,
    standing: Option<Standing>,
    classic: Classic,
    consumer: Consumer,
    pub share: shoal_shares::Group,
    /// Of all that the share group has done, which each reset, deletion and save moves.
    share_fence: LastChange,
    pub offsets: Offsets,
    pending: Pending,
    pub silences: Silences,
    member_bytes: usize,
    pub alarm: Option<Moment>,
}

impl Group {
    /// Whether nothing would be lost with it.
    pub fn is_blank(&self) -> bool {
        !self.exists() && !self.classic.expects_newcomers()
    }

    pub fn exists(&self) -> bool {
        self.standing.is_some()
            || !self.offsets.is_empty()
            || !self.pending.is_empty()
            || !self.share.is_blank()
    }

    /// Roughly what it takes in memory.
    pub fn bytes(&self) -> usize {
        if self.is_blank() {
            0
        } else {
            2 * LONGEST_ID
                + self.member_bytes
                + self.offsets.bytes()
                + self.pending.bytes()
                + self.share.bytes()
        }
    }

    /// `None` if the question may be decided at once, as any may that will change no offset and no member. Each kind is
    /// named, so that a new one must choose its rule.
    pub fn doubt(
        &mut self,
        image: &Image,
        sender: Sender,
        question: &Question,
        absent: LastChange,
    ) -> Option<PresenceCheck> {
        match question {
            Question::Commit(caller, positions) => {
                let doubts = self.offsets.doubt_commit(sender, positions, absent).into_iter();
                let doubt =
                    doubts.chain(self.pending.doubt_commit(sender, positions)).reduce(PresenceCheck::and)?;
                match caller.epoch {
                    Some(_) => (!self.offsets.has_left(sender, positions)).then_some(doubt),
                    None => (!self.has_members()).then_some(doubt),
                }
            }
            Question::DeleteOffsets(partitions) => {
                let (_, doomed) = self.used_and_unused(image, partitions)?;
                self.doubt_deletion(sender, Some(&doomed))
            }
            Question::Delete | Question::Share(ShareQuestion::Reset(_) | ShareQuestion::Forget(_))
                if self.has_members() =>
            {
                None
            }
            Question::Share(ShareQuestion::Reset(_)) if self.share.is_blank() => {
                absent.doubt(sender, false).map(|doubt| PresenceCheck { looks_late: false, ..doubt })
            }
            Question::Share(ShareQuestion::Reset(_) | ShareQuestion::Forget(_)) | Question::Delete
                if !self.share.is_blank() =>
            {
                self.share_fence.doubt(sender, true)
            }
            Question::Share(ShareQuestion::Reset(_) | ShareQuestion::Forget(_)) => None,
            Question::Delete => self.doubt_deletion(sender, None),
            // A member that leaves does not come back under its id, so only a removal by its instance can meet a successor.
            Question::Leave(callers) if callers.len() <= MOST_MEMBERS => {
                let removed = callers.iter().filter(|it| it.member.is_empty());
                removed.filter_map(|it| self.fence_of(it)?.doubt(sender, false)).reduce(PresenceCheck::and)
            }
            Question::Join(_) | Question::Beat(_) => {
                self.fence_of(&question.changed_member()?)?.doubt(sender, false)
            }
            // These count only in the generation, the transaction or the term that they name.
            Question::Sync(_)
            | Question::Heartbeat(_)
            | Question::CommitInTransaction(..)
            | Question::Copy(..)
            | Question::CopyTermless(_) => None,
            // A member whose place or topics a late one has changed is told to join again. It holds no record by those.
            Question::Share(ShareQuestion::Beat(_)) => None,
            // These change nothing.
            Question::Leave(_)
            | Question::Offsets(..)
            | Question::SafeOffsets(..)
            | Question::Describe
            | Question::Share(ShareQuestion::Progress) => None,
        }
    }

    fn fence_of(&mut self, caller: &Caller) -> Option<&mut LastChange> {
        self.classic.fence_of(caller).or_else(|| self.consumer.fence_of(caller))
    }

    fn doubt_deletion(&self, sender: Sender, doomed: Option<&Partitions>) -> Option<PresenceCheck> {
        let doubts = self.offsets.doubt_deletion(sender, doomed).into_iter();
        doubts.chain(self.pending.doubt_deletion(sender, doomed)).reduce(PresenceCheck::and)
    }

    pub fn handle(&mut self, cx: &mut Context, ticket: Ticket, sender: Sender, question: Question) {
        let member = question.changed_member();
        let decided = self.decide(cx, ticket, sender, question);
        if let Some(fence) = member.filter(|_| decided.is_ok()).and_then(|it| self.fence_of(&it)) {
            *fence = fence.after_commit(sender, true);
        }
        if let Some(outcome) = decided.transpose() {
            cx.answer(ticket, outcome);
        }
        self.return_to_classic(cx);
        self.forget_ended_silences(cx);
    }

    /// `None` if the group keeps the ticket, to answer later.
    fn decide(
        &mut self,
        cx: &mut Context,
        ticket: Ticket,
        sender: Sender,
        question: Question,
    ) -> Result<Option<Answer>, Refusal> {
        let answer = match question {
            Question::Join(_) | Question::Beat(_) if cx.group.is_empty() => Err(Refusal::InvalidGroupId),
            Question::Share(question)
                if question.founds_group() && !self.has_consumers() || self.kind() == Kind::Share =>
            {
                let overwrites = matches!(question, ShareQuestion::Reset(_) | ShareQuestion::Forget(_));
                let answer = share::decide(cx, &mut self.share, question)?;
                if overwrites {
                    self.share_fence = self.share_fence.after_commit(sender, false);
                    if self.share.is_blank() {
                        *cx.fence_of_absent = cx.fence_of_absent.after_deletion(sender);
                    }
                }
                Ok(answer)
            }
            Question::Share(_) if self.exists() => Err(Refusal::OtherType),
            Question::Share(_) => Err(Refusal::UnknownGroup),
            Question::Join(_) if !self.share.is_blank() => Err(Refusal::NoCommonProtocol),
            _ if question.founds_groups() && !self.share.is_blank() => Err(Refusal::OtherType),
            Question::Join(_) if !self.consumer.is_empty() && !may_mix(cx) => Err(Refusal::NoCommonProtocol),
            Question::Join(join) if !self.consumer.is_empty() => {
                self.classic.join_consumers(cx, &mut self.consumer, join)
            }
            Question::Sync(sync) if !self.consumer.is_empty() => self.consumer.sync(cx, sync),
            Question::Heartbeat(caller) if !self.consumer.is_empty() => self.consumer.heartbeat(cx, &caller),
            Question::Join(join) => return self.classic.join(cx, ticket, join),
            Question::Sync(sync) => return self.classic.sync(cx, ticket, sync).map(|()| None),
            Question::Heartbeat(caller) => self.classic.heartbeat(cx, &caller),
            Question::Leave(callers) if callers.len() > MOST_MEMBERS => {
                Err(Refusal::Invalid("No group has that many members."))
            }
            Question::Leave(callers) if !self.consumer.is_empty() => Ok(self.consumer.remove(cx, &callers)),
            Question::Leave(callers) => Ok(self.classic.leave(cx, &callers)),
            Question::Beat(beat) => {
                if beat.step == Step::Join && !self.classic.is_empty() {
                    self.leave_classic(cx, &beat.instance)?;
                }
                self.consumer.beat(cx, beat)
            }
            Question::Copy(warrant, copies) => self.offsets.copy(cx, warrant, copies).map(|()| Answer::Done),
            Question::CopyTermless(copies) => self.offsets.copy_termless(cx, copies).map(|()| Answer::Done),
            // It was let in before a promotion closed the topic, which may since have had its last look at the offsets.
            Question::Commit(_, positions) | Question::CommitInTransaction(_, positions, _)
                if positions
                    .keys()
                    .any(|id| cx.world.image.topic(id.topic).is_some_and(|it| it.is_closed)) =>
            {
                Err(Refusal::Crossed)
            }
            Question::Commit(caller, positions) => {
                let partitions = positions.keys().copied().collect();
                self.check_committer(cx, &caller, &partitions)?;
                let is_member = caller.epoch.is_some();
                if is_member && self.offsets.has_left(sender, &positions) {
                    return Err(Refusal::NotCoordinator);
                }
                if self.offsets.may_undo_transaction(sender, &positions)
                    || self.pending.may_undo_transaction(sender, &positions)
                {
                    // A client that tried again by itself would undo it after all.
                    return Err(Refusal::Invalid("A transaction has committed later offsets meanwhile."));
                }
                self.offsets.commit(cx, sender, is_member, positions)?;
                self.pending.drop_earlier(cx, sender, &partitions);
                Ok(Answer::Done)
            }
            Question::CommitInTransaction(caller, positions, transaction) => {
                let Transaction { producer, number, earlier_sets, .. } = transaction;
                self.check_transactional_committer(cx, &caller, &positions.keys().copied().collect())?;
                match earlier_sets {
                    crate::EarlierSets::Late => self.pending.drop_transaction(cx, (producer.id, number)),
                    crate::EarlierSets::InDoubt
                        if self.pending.has_others((producer.id, number), &positions) =>
                    {
                        return Err(Refusal::MayFollowLateOffsets);
                    }
                    _ => {}
                }
                self.pending.add(cx, producer, number, positions).map(|()| Answer::Done)
            }
            Question::SafeOffsets(caller, wanted) => {
                let mut answer = self.decide(cx, ticket, sender, Question::Offsets(caller, wanted))?;
                if let Some(Answer::Offsets(committed, _)) = &mut answer {
                    self.offsets.make_safe(cx, committed);
                }
                return Ok(answer);
            }
            Question::Offsets(caller, wanted) => {
                if self.kind() == Kind::Consumer && caller.epoch.is_some() {
                    match self.consumer.check_reader(&caller) {
                        // A restore or a forced promotion removes the members that wait for these offsets. This refusal would
                        // end Java's consumer, which joins again by itself once its heartbeat is refused.
                        Err(Refusal::UnknownMember)
                            if wanted.iter().flatten().any(|id| has_reused_offsets(cx, *id)) => {}
                        checked => checked?,
                    }
                }
                Ok(Answer::Offsets(self.offsets.read(wanted.as_ref()), self.pending.partitions()))
            }
            _ if !self.exists() => Err(Refusal::UnknownGroup),
            Question::DeleteOffsets(partitions) => self.delete_offsets(cx, sender, partitions),
            Question::Describe => Ok(Answer::Described(self.describe())),
            Question::Delete if self.has_members() => Err(Refusal::NotEmpty),
            Question::Delete => {
                share::host(cx, &mut self.share, |it, host| it.forget(host, None)).map_err(share::refusal)?;
                *cx.fence_of_absent = cx.fence_of_absent.after_deletion(sender);
                self.delete(cx);
                Ok(Answer::Done)
            }
        };
        answer.map(Some)
    }

    /// From the leader of a partition that the share group reads.
    pub fn hear_leader(
        &mut self,
        cx: &mut Context,
        id: PartitionId,
        question: ToCoordinator,
    ) -> Option<ToLeader> {
        let written = cx.turn.records.bytes();
        let answer = share::host(cx, &mut self.share, |it, host| it.handle_leader(host, id, question));
        if written < cx.turn.records.bytes() {
            let now = LastChange::against_all(cx.world.shared.tick.advance(), Tick::default());
            self.share_fence = self.share_fence.along_with(now);
        }
        answer
    }

    /// See [`crate::migration`] for the order of the records.
    fn leave_classic(&mut self, cx: &mut Context, newcomer: &Option<String>) -> Result<(), Refusal> {
        if !may_mix(cx) {
            return Err(Refusal::OtherKind(
                "The group has classic members, and the cluster's version is below 12.",
            ));
        }
        self.classic.stop_waiting_for(cx, newcomer);
        if self.classic.is_empty() {
            return Ok(());
        }
        let (generation, migrants) = self.classic.migrants(cx)?;
        self.consumer.take_in(cx, generation, migrants)?;
        mark!("groups: a classic group becomes a consumer group");
        self.stand_as(cx, Kind::Consumer, None);
        self.classic.clear(cx);
        Ok(())
    }

    fn return_to_classic(&mut self, cx: &mut Context) {
        if let Some((epoch, migrants)) = self.consumer.migrants() {
            mark!("groups: a consumer group becomes a classic group");
            self.classic.take_in(cx, epoch, migrants);
            self.stand_as(cx, Kind::Classic, None);
            self.consumer.clear(cx);
        }
    }

    fn stand_as(&mut self, cx: &mut Context, kind: Kind, empty: Option<Since>) {
        let standing = Standing { kind, empty, owner: self.owner };
        if self.standing.replace(standing) != Some(standing) {
            cx.save(Key::Group, &standing);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.classic.tick(cx);
        self.consumer.tick(cx);
        self.pending.tick(cx);
        share::tick(cx, &mut self.share);
        self.forget_ended_silences(cx);
        self.silences.note(cx, self.classic.sessions().chain(self.consumer.sessions()));
    }

    /// Those in which it has pending offsets.
    pub fn transactions(&self) -> BTreeSet<TransactionKey> {
        self.pending.transactions()
    }

    /// The pending records go last, so that the marker finishes the job when it comes again after a crash.
    pub fn end_transaction(&mut self, cx: &mut Context, ended: TransactionKey, commits: bool) {
        if commits {
            self.pending.drop_superseded_by(cx, ended);
            for (id, position, fence) in self.pending.offsets_of(ended) {
                self.offsets.commit_pending(cx, id, position, fence);
            }
        }
        self.pending.drop_transaction(cx, ended);
    }

    /// The members of whose sessions a part had passed by then, or already counted as passed, with that part.
    pub fn long_silent_by(&mut self, at: Moment) -> impl Iterator<Item = (&String, Duration)> {
        let (sessions, silences) = (self.classic.sessions().chain(self.consumer.sessions()), &self.silences);
        sessions.filter_map(move |(id, it)| Some((id, it.half_passed_by(at).max(silences.passed(id, *it))?)))
    }

    fn forget_ended_silences(&mut self, cx: &mut Context) {
        self.silences.forget_ended(cx, |id| self.classic.session_of(id).or(self.consumer.session_of(id)));
    }

    /// Forgets the offsets of deleted topics, and what nobody has used for a long time. The setting that says
    /// how long may have been raised behind our back, so that takes two sweeps, with the controller's word between.
    pub fn sweep(&mut self, cx: &mut Context) {
        let World { now, image, time, confirmed_time, .. } = *cx.world;
        let clock = cx.clock;
        let has_expired = |committed: &Since, time| {
            let is_old = |since: &Since| clock.has_lasted(*since, image.settings().offsets_retention, time);
            let is_abandoned = self.standing.as_ref().is_none_or(|it| it.empty.as_ref().is_some_and(is_old));
            is_old(committed) && is_abandoned
        };
        // Its group may be running at the source, or may have until the promotion.
        let retention_ms = image.settings().offsets_retention.as_millis() as i64;
        let may_have_run_elsewhere = |topic: &Topic| {
            let promoted =
                topic.mirror.as_ref().and_then(|_| image.copies.state(topic.uuid)?.promoted_unix_ms);
            topic.is_mirrored() || promoted.is_some_and(|it| now.unix_ms < it.saturating_add(retention_ms))
        };
        let (mut is_any_spared, is_in_doubt) = (false, image.holds_expiry());
        self.offsets.delete_if(cx, |id, Entry { committed, .. }| {
            let is_spared = image.topic(id.topic).is_some_and(may_have_run_elsewhere);
            let seems_expired = !is_in_doubt && !is_spared && has_expired(committed, time);
            let is_expired = seems_expired && confirmed_time.is_some_and(|time| has_expired(committed, time));
            is_any_spared |= seems_expired && !is_expired;
            is_expired || image.topic(id.topic).is_none()
        });
        cx.world.shared.wants_time_confirmed |= is_any_spared;
        share::host(cx, &mut self.share, shoal_shares::Group::sweep);
        let has_offsets = !self.offsets.is_empty() || !self.pending.is_empty() || !self.share.is_blank();
        if !has_offsets && !self.has_members() && !self.classic.expects_newcomers() {
            self.delete(cx);
        }
    }

    /// Whether it has offsets that will expire unless somebody uses it.
    pub fn is_ageing(&self) -> bool {
        !self.offsets.is_empty() && !self.has_members()
    }

    /// The readings of the clock that its records hold.
    pub fn times(&self) -> impl Iterator<Item = Since> {
        self.offsets.commit_times().chain(self.standing.and_then(|it| it.empty))
    }

    /// To be called after anything that may have changed the members.
    pub fn take_stock(&mut self, cx: &mut Context) {
        self.consumer.take_stock();
        self.member_bytes = self.classic.bytes() + self.consumer.bytes();
        assert!(self.classic.is_empty() || self.consumer.is_empty(), "a group has members of one kind");
        match self.standing {
            _ if !self.classic.is_empty() => self.stand_as(cx, Kind::Classic, None),
            _ if !self.consumer.is_empty() => self.stand_as(cx, Kind::Consumer, None),
            _ if !self.share.is_blank() => self.stand_as(cx, Kind::Share, None),
            Some(Standing { kind, empty: None, .. }) => {
                self.stand_as(cx, kind, Some(cx.clock.at(cx.world.time)))
            }
            _ => {}
        }
    }

    pub fn restore(
        &mut self,
        written_in: LeaderEpoch,
        key: Key<'_>,
        value: Option<&[u8]>,
        fence: LastChange,
    ) -> Result<(), Undecodable> {
        fn read<T: DeserializeOwned>(value: Option<&[u8]>) -> Result<Option<T>, Undecodable> {
            value.map(decode).transpose()
        }
        if let Key::Offset(id) | Key::Pending(_, id) = key {
            self.last_written_in.insert(id, written_in);
        }
        match key {
            Key::Group => {
                self.standing = read(value)?;
                self.restore_owner(self.standing.map(|standing| standing.owner));
            }
            Key::Offset(id) => {
                let entry: Option<Entry> = read(value)?;
                self.restore_owner(entry.as_ref().map(|entry| entry.owner));
                self.offsets.restore(id, entry, fence);
            }
            Key::Pending(place, id) => {
                let entry: Option<PendingOffset> = read(value)?;
                self.restore_owner(entry.as_ref().map(|entry| entry.owner));
                self.pending.restore(place, id, entry, fence);
            }
            Key::Classic => self.classic.restore(read(value)?),
            Key::ClassicMember(id) => self.classic.restore_member(id, read(value)?, fence),
            Key::Consumer => self.consumer.restore(read(value)?),
            Key::ConsumerMember(id) => self.consumer.restore_member(id, read(value)?, fence),
            Key::Silence(id) => self.silences.restore(id, read(value)?),
            Key::Share(key) => {
                self.share.restore(written_in, key, value)?;
                self.share_fence = self.share_fence.along_with(fence);
            }
            Key::Clock => unreachable!("the shard keeps the clock"),
        }
        Ok(())
    }

    /// The last record has the last word, since the name may have been another's before.
    fn restore_owner(&mut self, on_record: Option<Account>) {
        self.owner = on_record.unwrap_or(self.owner);
    }

    /// Once all is restored. Every member gets a whole session in which to find its new coordinator, unless it is on
    /// record as silent.
    pub fn resume(&mut self, cx: &mut Context) {
        // Metadata that has gone back may have forgotten a partition, and would give its id to a new one.
        let image = cx.world.image;
        let written_in = std::mem::take(&mut self.last_written_in);
        let is_forgotten = |id| {
            image.partition(id).is_none()
                || written_in.get(&id).is_some_and(|&epoch| epoch < image.first_epochs.of_commits(id))
        };
        self.offsets.delete_if(cx, |id, _| is_forgotten(id));
        let unknown = self.pending.partitions().into_iter().filter(|&id| is_forgotten(id));
        self.pending.drop_partitions(cx, &unknown.collect());
        // A change of protocol was cut short.
        if !self.classic.is_empty() && !self.consumer.is_empty() {
            match self.kind() {
                Kind::Classic | Kind::Share => self.consumer.clear(cx),
                Kind::Consumer => self.classic.clear(cx),
            }
        }
        self.classic.resume(cx);
        self.consumer.resume(cx);
        share::host(cx, &mut self.share, shoal_shares::Group::resume);
        if !self.pending.is_empty() {
            self.pending.resume(cx);
        }
        self.silences.resume(cx, self.classic.sessions().chain(self.consumer.sessions()));
        self.forget_ended_silences(cx);
        cx.reshaped = true;
    }

    pub fn waiting(&self) -> impl Iterator<Item = Ticket> {
        self.classic.waiting()
    }

    pub fn summary(&self) -> Summary {
        match self.kind() {
            Kind::Classic => self.classic.summary(),
            Kind::Consumer => self.consumer.summary(),
            Kind::Share => share::summary(&self.share),
        }
    }

    fn describe(&self) -> Description {
        let members = match self.kind() {
            Kind::Classic => self.classic.describe(),
            Kind::Consumer => self.consumer.describe(),
            Kind::Share => {
                let (epoch, members) = self.share.describe();
                crate::Members::Share { epoch, members }
            }
        };
        Description { summary: self.summary(), members }
    }

    fn kind(&self) -> Kind {
        match self.standing.map(|standing| standing.kind) {
            _ if !self.share.is_blank() => Kind::Share,
            // An outsider's commit takes a name that a share group has left.
            Some(Kind::Share) if self.has_consumers() => Kind::Classic,
            kind => kind.unwrap_or_default(),
        }
    }

    fn has_members(&self) -> bool {
        !self.classic.is_empty() || !self.consumer.is_empty() || self.share.has_members()
    }

    /// Whether it has anything of a consumer group's, which keeps its name from a share group.
    fn has_consumers(&self) -> bool {
        !(self.classic.is_empty()
            && self.consumer.is_empty()
            && self.offsets.is_empty()
            && self.pending.is_empty())
    }

    /// An outsider may commit only while the group is empty.
    fn check_committer(
        &mut self,
        cx: &mut Context,
        caller: &Caller,
        partitions: &Partitions,
    ) -> Result<(), Refusal> {
        match self.kind() {
            _ if caller.epoch.is_none() && !self.has_members() => Ok(()),
            Kind::Classic => self.classic.check_committer(cx, caller),
            Kind::Consumer => self.consumer.check_committer(caller, partitions),
            Kind::Share => Err(Refusal::OtherType),
        }
    }

    /// A producer that does not name a member is fenced only by its transactional id (before KIP-447). One that does may
    /// commit amid a rebalance, since whoever gets the partition waits for the transaction.
    fn check_transactional_committer(
        &mut self,
        cx: &mut Context,
        caller: &Caller,
        partitions: &Partitions,
    ) -> Result<(), Refusal> {
        match self.check_committer(cx, caller, partitions) {
            _ if caller.epoch.is_none() && caller.member.is_empty() && caller.instance.is_none() => Ok(()),
            Err(Refusal::Rebalancing) => Ok(()),
            Err(Refusal::UnknownMember) if !self.exists() => Err(Refusal::WrongGeneration),
            Err(Refusal::StaleEpoch) => Err(Refusal::WrongGeneration),
            checked => checked,
        }
    }

    /// `None` if there are members of which it is not known what they read.
    fn used_and_unused(&self, image: &Image, partitions: &Partitions) -> Option<(Partitions, Partitions)> {
        let in_use: BTreeSet<TopicId> = match self.kind() {
            Kind::Classic => self.classic.topics(image)?,
            Kind::Consumer => self.consumer.topics(image)?,
            Kind::Share => BTreeSet::new(),
        };
        Some(partitions.iter().partition(|id| in_use.contains(&id.topic)))
    }

    fn delete_offsets(&mut self, cx: &mut Context, sender: Sender, partitions: Partitions) -> Outcome {
        let (kept, doomed) = self.used_and_unused(cx.world.image, &partitions).ok_or(Refusal::NotEmpty)?;
        *cx.fence_of_absent = cx.fence_of_absent.after_deletion(sender);
        self.offsets.delete_if(cx, |id, _| doomed.contains(&id));
        self.pending.drop_partitions(cx, &doomed);
        Ok(Answer::DeletedExcept(kept))
    }

    fn delete(&mut self, cx: &mut Context) {
        self.offsets.delete_if(cx, |_, _| true);
        self.pending.drop_partitions(cx, &self.pending.partitions());
        assert!(self.share.is_blank(), "a share group's progress goes first, since that may be refused");
        if self.standing.is_some() {
            [Key::Classic, Key::Consumer, Key::Group].into_iter().for_each(|key| cx.erase(key));
        }
        *self = Self { alarm: self.alarm, owner: self.owner, ..Self::default() };
    }
}

fn may_mix(cx: &Context) -> bool {
    cx.world.image.version >= Version::V12
}

fn has_reused_offsets(cx: &Context, id: PartitionId) -> bool {
    let copy = cx.world.image.topic(id.topic).filter(|it| it.mirror.is_some());
    copy.and_then(|it| cx.world.image.copies.state(it.uuid)).is_some_and(|it| !it.reused.is_empty())
}

#[cfg(test)]
shoal_golden::pin!("groups": Key<'static>, Standing, crate::offsets::Entry, crate::classic::Generation);
