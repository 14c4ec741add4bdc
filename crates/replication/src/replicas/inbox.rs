//! Passes what arrives on links to the replica that it is for, and turns away what is out of date.

use shoal_base::{BrokerId, LeaderEpoch, Moment, Now, Offset, PartitionId, Sender};
use shoal_storage::Log;
use smallvec::SmallVec;

use super::{LOOK_AHEAD, Replicas};
use crate::context::AfterSync;
use crate::link::channels::Way;
use crate::link::confirmations::Point;
use crate::link::{Append, BadFrame, FrameReader};
use crate::message::{FromFollower, FromLeader, Inquiry, Message, Session};
use crate::role::Role;
use crate::switchboard::post::{Greeting, Mail, Section};

/// The messages that every write causes.
pub enum Step {
    Append(Append),
    Committed(Session, Offset),
    Delegated(Session, Offset),
    DelegatedToPair(Session, Offset),
    FellowSynced { session: Session, pairing: u32, end: Offset },
    Saved(Session, Offset),
}

impl Replicas {
    /// In the order in which the switchboard has made it.
    pub fn handle_mail(&mut self, now: Now, mail: Mail) {
        self.set_time(now);
        let cx = &mut self.cx;
        match mail {
            Mail::Section(section) => self.handle_section(section),
            Mail::Greeted(greeting) => self.greet(&greeting),
            Mail::Down(link) => {
                self.catch_up.handle_down(cx, link);
                cx.broker.links.closed(link, &cx.clock);
                cx.broker.links.review(&cx.clock);
            }
            Mail::DialFailed(address) => cx.broker.links.dial_failed(address, &cx.clock),
            Mail::BulkDialed(address, connection) => self.catch_up.handle_dialed(cx, address, connection),
            Mail::BulkFrame(frame) => self.catch_up.receivers.handle_frame(cx, &self.roles, frame),
            Mail::Inquiry(from, inquiry) => self.handle_inquiry(from, inquiry),
            Mail::ReadIndex { round, index, issued } => self.handle_read_index(now, round, index, issued),
            Mail::Timings(from, timings) => self.comparison.handle_timings(cx, from, timings),
            Mail::OfTiering(word) => cx.tiering.handle_word(word),
            Mail::Reverted => {
                cx.broker.is_reverted = true;
                self.stop_leading();
            }
        }
    }

    fn handle_section(&mut self, Section { link, channel, bytes, frame_bytes, arrived_at }: Section) {
        let Some(from) = self.cx.broker.links.peer_on(link).map(|peer| peer.who.id) else { return };
        let way = Way { link, channel };
        match self.read_messages(from, way, arrived_at, &mut FrameReader::of_section(frame_bytes, bytes)) {
            Ok(0) => {}
            Ok(batch_bytes) => {
                self.cx.after_sync(AfterSync::Credit(way, batch_bytes));
                if let Some(peer) = self.cx.broker.links.peer(from) {
                    peer.dues.received += batch_bytes as u64;
                    peer.answer_times().into_iter().for_each(|times| times.is_of_interest = true);
                }
            }
            Err(error) => {
                tracing::warn!(broker = %from, %error, "closing a replication link");
                return self.cx.broker.links.hang_up(link, &self.cx.clock);
            }
        }
        if let Some(peer) = self.cx.broker.links.peer(from) {
            peer.heard(self.cx.now.at);
            peer.channel(channel)
                .into_iter()
                .for_each(|it| it.owed.note_written(self.cx.disk.store.written()));
        }
    }

    fn handle_inquiry(&mut self, from: Sender, inquiry: Inquiry) {
        let cx = &mut self.cx;
        match inquiry {
            Inquiry::Ask(questions) => questions
                .into_iter()
                .for_each(|(id, it)| self.inquiries.answer(cx, &self.roles, from, id, it)),
            Inquiry::OfTransactions(messages) => {
                self.transaction_messages.extend(messages.into_iter().map(|it| (from.id, it)))
            }
            Inquiry::Answer(answers) => {
                answers.into_iter().for_each(|(id, it)| self.strays.remove_on(cx, id, it))
            }
        }
    }

    /// A new link starts every session with its peer afresh.
    fn greet(&mut self, greeting: &Greeting) {
        let (cx, &Greeting { link, dialed, cluster, peer, run, channels, .. }) = (&mut self.cx, greeting);
        if cluster != cx.image.cluster || !cx.broker.links.greeted(greeting, &cx.clock) {
            if cluster == cx.image.cluster {
                cx.broker.links.explain(link, peer, run, &cx.image);
            }
            dialed.into_iter().for_each(|address| cx.broker.links.dial_failed(address, &cx.clock));
            return cx.broker.links.hang_up(link, &cx.clock);
        }
        cx.broker.barrier.handle_new_link(cx.now.at, peer, channels, cx.seat.decider.count());
        for role in self.roles.values_mut() {
            match role {
                Role::Leader(leader) => {
                    leader.end_session(peer);
                }
                Role::Follower(follower) if follower.leader == peer => follower.open_session(cx),
                _ => {}
            }
        }
    }

    /// Returns how many bytes the sender is to be given credit for. Its answers are timed by their arrival, so that it is not
    /// blamed for a decider of ours that is busy.
    fn read_messages(
        &mut self,
        from: BrokerId,
        way @ Way { link, channel }: Way,
        arrived_at: Moment,
        frame: &mut FrameReader,
    ) -> Result<usize, BadFrame> {
        let mut batch_bytes = 0;
        loop {
            let message = frame.message();
            let is_step = matches!(
                message,
                Ok(Some(
                    Message::Append { .. }
                        | Message::ToFollower(
                            _,
                            FromLeader::Committed(_)
                                | FromLeader::Delegated(_)
                                | FromLeader::DelegatedToPair(_)
                        )
                        | Message::FellowSynced { .. }
                        | Message::ToLeader(_, FromFollower::Saved(_))
                ))
            );
            if !is_step || self.steps.len() == LOOK_AHEAD {
                self.take_steps(from, channel)?;
            }
            let Some(message) = message? else { break };
            let cx = &mut self.cx;
            batch_bytes += message.credited_bytes();
            match message {
                Message::Append { session, high_watermark, is_point } => {
                    let batch = frame.batch().inspect_err(|_| self.steps.clear())?;
                    batch_bytes += batch.len();
                    self.steps.push(Step::Append(Append { session, high_watermark, is_point, batch }));
                }
                Message::ToFollower(session, FromLeader::Committed(offset)) => {
                    self.steps.push(Step::Committed(session, offset));
                }
                Message::ToFollower(session, FromLeader::Delegated(offset)) => {
                    self.steps.push(Step::Delegated(session, offset));
                }
                Message::ToFollower(session, FromLeader::DelegatedToPair(offset)) => {
                    self.steps.push(Step::DelegatedToPair(session, offset))
                }
                Message::FellowSynced { session, pairing, end } => {
                    self.steps.push(Step::FellowSynced { session, pairing, end })
                }
                Message::ToLeader(session, FromFollower::Saved(offset)) => {
                    self.steps.push(Step::Saved(session, offset))
                }
                Message::Point(session, end) => {
                    let is_level = matches!(self.roles.get(&session.partition),
                        Some(Role::Follower(it)) if it.is_in(from, session) && it.stamp_if_level(cx, end));
                    cx.broker
                        .links
                        .peer(from)
                        .into_iter()
                        .for_each(|it| it.owe(channel, is_level.then_some(Point { session, end })));
                }
                Message::Confirmed(count) => self.handle_confirmed(from, channel, count)?,
                Message::Declined(number) => {
                    let channel = cx.broker.links.peer(from).and_then(|peer| peer.channel(channel));
                    channel.map_or(Ok(()), |it| it.awaited.decline(number))?
                }
                Message::ToFollower(session, said) => {
                    self.pass_to_follower(from, session, said);
                }
                Message::ToLeader(session, said) => self.pass_to_leader(from, session, said),
                Message::AnyNews { round, index } => self.answer_question(way, round, index),
                Message::News(news) => self.handle_news(from, channel, news),
                Message::Superseded { partition, epoch, leader } => match self.roles.get_mut(&partition) {
                    Some(role) if matches!(&*role, Role::Leader(ours) if ours.epoch < epoch) => {
                        role.supersede(cx, epoch, leader);
                    }
                    _ => {}
                },
                Message::TopicDeleted { partition, index } => {
                    if let Some(role) = self.roles.get_mut(&partition).filter(|_| index > cx.image.index) {
                        role.stop_leading(cx);
                    }
                }
                Message::Dismissed(index) if index > cx.image.index => self.stop_leading(),
                Message::Dismissed(_) => {}
                Message::Ping => cx.broker.links.reply(way, &Message::Credit(0)),
                Message::Credit(bytes) => {
                    let background = cx.broker.pace.background;
                    cx.broker
                        .links
                        .peer(from)
                        .into_iter()
                        .for_each(|peer| peer.credit(arrived_at, bytes, background))
                }
                Message::Probe => {
                    self.roles.keys().take(1).for_each(|&id| cx.disk.store.touch(id));
                    cx.after_sync(AfterSync::Probed(link));
                }
                Message::Probed => {
                    cx.broker.links.answer_times(from).into_iter().for_each(|it| it.end_probe(arrived_at))
                }
                Message::Examine(accused) => {
                    cx.broker.links.peer(accused).into_iter().for_each(|it| _ = it.probe(cx.now.at))
                }
                Message::Repairing(session, said) => self.repairs.handle_repairing(
                    cx,
                    &mut self.roles,
                    &mut self.replacements,
                    from,
                    session,
                    said,
                ),
                Message::Transfer(session, number, said) => {
                    self.catch_up.handle_transfer(cx, &mut self.roles, from, session, number, said)
                }
                Message::Transaction(said) => self.transaction_messages.push_back((from, *said)),
                Message::Sounded => self.catch_up.soundings.handle_answer(from),
                Message::Hello(..) | Message::HelloFromDeciders(..) => {
                    return Err(BadFrame::Protocol("a second hello"));
                }
            }
        }
        Ok(batch_bytes)
    }

    /// Waiting for memory is most of what a small batch costs, so that of all the steps is fetched first.
    fn take_steps(&mut self, from: BrokerId, channel: usize) -> Result<(), BadFrame> {
        let mut steps = std::mem::take(&mut self.steps);
        let appends = steps.iter().filter_map(|step| match step {
            Step::Append(it) => Some((self.expect(it.session.partition)?, it.batch.header())),
            Step::Committed(session, _)
            | Step::Delegated(session, _)
            | Step::FellowSynced { session, .. }
            | Step::Saved(session, _) => self.expect(session.partition).and(None),
            // The fellow's word usually comes later, and only the last of them touches the log.
            Step::DelegatedToPair(session, _) => self.expect_role(session.partition).and(None),
        });
        Log::expect_appends(&SmallVec::<[_; LOOK_AHEAD]>::from_iter(appends));
        for step in steps.drain(..) {
            match step {
                Step::Append(append) => self.take_append(from, channel, append)?,
                Step::Committed(session, offset) => {
                    self.pass_to_follower(from, session, FromLeader::Committed(offset))
                }
                Step::Delegated(session, offset) => {
                    self.pass_to_follower(from, session, FromLeader::Delegated(offset))
                }
                Step::DelegatedToPair(session, offset) => {
                    self.pass_to_follower(from, session, FromLeader::DelegatedToPair(offset))
                }
                Step::FellowSynced { session, pairing, end } => {
                    if let Some(follower) =
                        self.roles.follower(session.partition).filter(|it| it.session == session)
                    {
                        follower.early_commit.hear(from, pairing, end);
                        follower.commit_early(&mut self.cx);
                    }
                }
                Step::Saved(session, offset) => {
                    self.pass_to_leader(from, session, FromFollower::Saved(offset))
                }
            }
        }
        self.steps = steps;
        Ok(())
    }

    fn pass_to_follower(&mut self, from: BrokerId, session: Session, said: FromLeader) {
        if let Some(Role::Follower(follower)) = self.roles.get_mut(&session.partition)
            && follower.is_in(from, session)
        {
            follower.handle(&mut self.cx, said);
            follower.tell_readers_of_commit(&mut self.cx);
        }
    }

    fn take_append(&mut self, from: BrokerId, channel: usize, append: Append) -> Result<(), BadFrame> {
        let Append { session, high_watermark, is_point, batch } = append;
        let end = batch.header().end_offset();
        let is_level = match self.roles.get_mut(&session.partition) {
            Some(Role::Follower(follower)) if follower.is_in(from, session) => {
                follower.append(&mut self.cx, batch, high_watermark)?;
                follower.tell_readers_of_commit(&mut self.cx);
                is_point && follower.stamp_if_level(&mut self.cx, end)
            }
            _ => {
                self.refuse_if_ended(from, session.partition, session.epoch);
                false
            }
        };
        if let Some(peer) = self.cx.broker.links.peer(from).filter(|_| is_point) {
            peer.owe(channel, is_level.then_some(Point { session, end }));
        }
        Ok(())
    }

    /// A fence ends the epoch of every partition that the broker led.
    fn stop_leading(&mut self) {
        self.roles.values_mut().for_each(|role| role.stop_leading(&mut self.cx));
    }

    /// Any of its logs may then lack records.
    pub(super) fn stop_leading_if_reverted(&mut self) {
        if self.cx.broker.is_reverted {
            self.stop_leading();
        }
    }

    pub(super) fn refuse_if_ended(
        &mut self,
        from: BrokerId,
        partition: PartitionId,
        theirs: LeaderEpoch,
    ) -> bool {
        let image = &self.cx.image;
        if partition.topic < image.next_topic_id() && image.topic(partition.topic).is_none() {
            self.cx.broker.links.send(from, &Message::TopicDeleted { partition, index: image.index });
            return true;
        }
        let Some(ours) = image.partition(partition).filter(|ours| ours.epoch > theirs) else {
            return false;
        };
        self.cx
            .broker
            .links
            .send(from, &Message::Superseded { partition, epoch: ours.epoch, leader: ours.leader });
        true
    }

    fn pass_to_leader(&mut self, from: BrokerId, session: Session, said: FromFollower) {
        let id = session.partition;
        if let Some(Role::Leader(leader)) = self.roles.get_mut(&id)
            && leader.epoch == session.epoch
            && leader.has_follower(from)
        {
            leader.handle_follower(&mut self.cx, from, session, said);
            return self.stop_leading_if_reverted();
        }
        let image = &self.cx.image;
        let may_come = match image.partition(id) {
            Some(partition) => partition.epoch <= session.epoch,
            None => image.topic(id.topic).is_some() || id.topic >= image.next_topic_id(),
        };
        // Only one message is kept, and a follower does not repeat these. A late report of an earlier session must not displace it.
        if may_come
            && matches!(said, FromFollower::Follow(..) | FromFollower::Damaged | FromFollower::Leave(_))
            && let Some(link) = self.cx.broker.links.peer(from).and_then(|peer| peer.link.as_mut())
        {
            link.early.insert(id, (session, said));
        }
    }

    pub(super) fn retry_early_follows(&mut self) {
        let mut early = Vec::new();
        for peer in self.cx.broker.links.peers() {
            let (from, Some(link)) = (peer.who.id, &mut peer.link) else { continue };
            early.extend(std::mem::take(&mut link.early).into_values().map(|opening| (from, opening)));
        }
        for (from, (session, said)) in early {
            self.pass_to_leader(from, session, said);
        }
    }
}
