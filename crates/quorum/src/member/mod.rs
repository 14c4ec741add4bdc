//! A broker that knows its cluster: it applies what is committed, and passes events between the parts.

mod adoption;
mod going_on;
mod roll_call;
mod take_over;
mod witness;

use std::collections::BTreeSet;
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{BrokerId, ClusterId, Moment, Now, Sender, earliest};
use shoal_metadata::{Absence, Delta};

use self::take_over::TakeOver;
use self::witness::CommitAttestation;
use crate::consensus::Consensus;
use crate::log::{Position, Run};
use crate::message::{Body, LARGEST_COUNT, Message, News};
use crate::spread::{Calling, CatchUp, ControllerHeartbeats, Push, Relay};
use crate::state::{State, Unreadable, is_readable, unpack};
use crate::store::{Stored, Writer};
use crate::{Config, JoinList, LostHistory, Output, listed};

/// How long a restarted only voter gives later voters to call it.
const LISTEN: Duration = Duration::from_secs(1);
/// A poll that comes this late means that we were stalled ourselves.
const OWN_STALL: Duration = Duration::from_millis(300);

pub struct Member {
    me: Sender,
    pub state: State,
    pub delta: Option<Delta>,
    pub consensus: Consensus,
    relay: Relay,
    catch_up: CatchUp,
    heartbeats: ControllerHeartbeats,
    calling: Calling,
    /// Whether this run has known of a controller. Until then its state may be of any age.
    has_had_controller: bool,
    /// Whether this run began on a folder that it found, and has not taken over since.
    is_restart: bool,
    has_checked_join_list: bool,
    /// The addresses that have answered our roll call.
    present: BTreeSet<SocketAddr>,
    /// What a voter last said stands in the way of an election, and when.
    awaited: (Vec<Absence>, Moment),
    /// The brokers that only the end of the log named at the start, until this run has registered.
    once_known: BTreeSet<SocketAddr>,
    /// The names of the join list that have no address yet.
    unresolved: Vec<String>,
    take_over: Option<TakeOver>,
    /// An operator has told this run that the cluster's copied folders were only moved.
    pub were_folders_moved: bool,
    /// This run has adopted backups, and its controller has yet to hear of that.
    pub has_adopted: bool,
    witness: CommitAttestation,
    /// Until an operator has checked the settings.
    pub lost_history: Option<LostHistory>,
    outbox: Vec<(SocketAddr, Body)>,
}

impl Member {
    pub fn new(config: &Config, stored: Stored, writer: Writer, now: Moment) -> Self {
        let may_have_peers = !config.join.is_empty() || !writer.identity().contacts.is_empty();
        let is_restart = writer.is_clean();
        let (mut consensus, state) = Consensus::new(config.me, stored, writer, config.seed, now);
        if is_restart && may_have_peers {
            consensus.listen_if_alone(now + LISTEN);
        }
        Self {
            me: config.me,
            state,
            delta: None,
            consensus,
            relay: Relay::default(),
            catch_up: CatchUp::default(),
            heartbeats: ControllerHeartbeats::default(),
            calling: Calling::new(config.me, &config.join, !config.seed, now),
            has_had_controller: false,
            is_restart,
            has_checked_join_list: false,
            present: BTreeSet::new(),
            awaited: (Vec::new(), now),
            once_known: BTreeSet::new(),
            unresolved: Vec::new(),
            take_over: config.take_over.map(|term| TakeOver::new(now, term)),
            were_folders_moved: false,
            has_adopted: false,
            witness: CommitAttestation::default(),
            lost_history: None,
            outbox: Vec::new(),
        }
    }

    pub fn controller(&self, now: Moment) -> Option<Sender> {
        let heard_of =
            || Some(self.heartbeats.current(now)?.0.controller).filter(|it| it.address != self.me.address);
        self.consensus.leading().map(|_| self.me).or_else(heard_of)
    }

    pub fn waiting_for(&self, now: Moment) -> Option<String> {
        if let Some(awaited) = self.awaited_for_history(now).or_else(|| self.awaited_for_adoption(now)) {
            Some(awaited)
        } else if self.controller(now).is_some() {
            None
        } else if self.consensus.is_voter() {
            let obstacle = self
                .consensus
                .obstacle(now)
                .map(|obstacle| obstacle + &self.warning_of_witness())
                .or_else(|| self.awaited_for_witness())
                .or_else(|| self.awaited_by_roll_call());
            let voters = listed(self.state.voter_ids());
            obstacle.or_else(|| Some(format!("the voters (brokers {voters}) to elect a controller")))
        } else if self.state.voters.is_empty() {
            let contacts = listed(&self.consensus.writer.identity().contacts);
            Some(format!("a member of cluster {} to answer at {contacts}", self.state.image.cluster))
        } else {
            let (voters, whom) =
                (listed(self.state.voter_ids()), self.awaited_by_voters(now).unwrap_or_default());
            Some(format!("word of a controller from the voters (brokers {voters}){whom}"))
        }
    }

    pub fn handle_stranger(
        &mut self,
        from: Sender,
        cluster: Option<ClusterId>,
        body: Body,
    ) -> Result<(), String> {
        match (body, cluster) {
            (Body::Call { dialed, .. }, None) if self.stands_alone() => {
                self.outbox.push((from.address, Body::Alone { dialed }))
            }
            (Body::Call { dialed, .. }, None) => {
                let knows_caller = self.state.address_of(from.id) == Some(from.address);
                let join = self.calling.whole_list();
                self.outbox.push((from.address, Body::Founded { dialed, join, knows_caller }))
            }
            (Body::Call { dialed, .. }, Some(_)) => {
                self.outbox.push((from.address, Body::Foreign { dialed }))
            }
            (Body::Foreign { dialed }, Some(theirs)) if self.calling.note_foreign(dialed) => {
                return Err(format!(
                    "the data folder belongs to cluster {0}, but the --join addresses answer for cluster {theirs}; \
                     correct --join, or if those brokers were wiped and founded a new cluster by mistake, empty their folders \
                     and start them with --cluster-id {0}. Pass another --data-dir only if that cluster is no longer wanted",
                    self.state.image.cluster
                ));
            }
            _ => {}
        }
        Ok(())
    }

    /// A message from ourselves, under another name on the join list, or from a second process with our id.
    pub fn handle_namesake(&mut self, from: Sender, body: &Body) -> Result<(), String> {
        if from.address == self.me.address {
            if let Body::RollCall { dialed, .. } = body {
                self.handle_own_roll_call(from, *dialed);
            }
            return Ok(());
        }
        if self.state.image.is_current(self.me.id, self.me.incarnation) {
            self.outbox.extend(matches!(body, Body::Call { .. }).then_some((from.address, Body::Beacon)));
            return Ok(());
        }
        Err(format!(
            "broker id {} is already in use by a live broker at {}; choose another --id",
            from.id, from.address
        ))
    }

    pub fn handle(&mut self, now: Moment, from: Sender, Message { news, body }: Message) {
        if body.entries().is_some_and(|run| !self.can_read(run)) {
            return tracing::warn!(
                "broker {} sent a metadata entry that cannot be read; ignoring it",
                from.id
            );
        }
        self.calling.note_member();
        self.consensus.hear(now, from, news.term);

        // A heartbeat may have been held up for any time, and an entry of a later term shows that its reign is over.
        let terms = self.consensus.log().end().term..=news.term;
        if let Some((heartbeat, good_for)) =
            news.heartbeat.filter(|(heartbeat, _)| terms.contains(&heartbeat.term))
        {
            self.heartbeats.hear(now, heartbeat, good_for);
        }
        let mut push = if self.consensus.is_voter() { Push::Due } else { self.push_by_hearsay() };
        match body {
            Body::Beacon
            | Body::Unfounded { .. }
            | Body::Foreign { .. }
            | Body::Founded { .. }
            | Body::Alone { .. } => {}
            Body::Nudge => push = if self.is_in_tree() { Push::Due } else { push },
            Body::Call { witnessed, .. } => {
                self.hear_witness(from, witnessed);
                self.ask_unregistered_caller(from);
                self.outbox.push((from.address, self.answer_call(now)));
                self.outbox.extend(self.refute(witnessed).map(|answer| (from.address, answer)));
                // A broker that has moved can be asked only where it calls from.
                let on_record = self.state.address_of(from.id);
                self.call_roll(on_record.filter(|it| self.absent().contains(it)).map(|_| from.address));
            }
            Body::RollCall { dialed, by } => {
                let witnessed = self.witness.knows;
                self.outbox.push((from.address, Body::Present { dialed, to: by, witnessed }))
            }
            Body::Present { dialed, to, witnessed } if to == self.me.incarnation => {
                self.hear_witness(from, witnessed);
                self.note_word(from);
                self.note_answer(now, from, news);
                self.handle_present(from, dialed, news)
            }
            Body::Present { .. } => {}
            Body::Awaiting(absences) => self.awaited = (absences, now),
            Body::Excuse(absence) => self.consensus.excuse(now, absence),
            Body::AskTail { log_end } => self.offer_tail(now, from, log_end),
            Body::Tail(run) => self.handle_tail(now, run),
            Body::Pull if news.applied == 0 && !self.may_seed_blank_voters() => {}
            Body::Pull => {
                let (me, log) = (self.me.id, self.consensus.log());
                let answer = self.relay.answer_pull(now, me, from.id, news.applied, &self.state, log);
                self.outbox.extend(answer.map(|answer| (from.address, answer)));
            }
            Body::Committed(run) => {
                self.compare_histories(now, from, &run);
                if self.consensus.learn(now, run) {
                    self.catch_up.note_delivery(from.id);
                } else {
                    push = Push::NotComing;
                }
            }
            Body::Snapshot { index, .. } if index <= self.consensus.committed() => {
                self.catch_up.note_delivery(from.id);
                push = Push::NotComing;
            }
            Body::Snapshot { packed, .. } => {
                // One that is of no use counts as no answer, so that the next pull waits.
                match unpack(&packed) {
                    Ok(snapshot) if self.is_plausible(&snapshot, news.term) => {
                        self.catch_up.note_delivery(from.id);
                        self.install(now, snapshot);
                    }
                    Ok(_) => {}
                    Err(Unreadable) => tracing::warn!(
                        "broker {} sent metadata of another version of Shoal; run the same on both",
                        from.id
                    ),
                }
                push = Push::NotComing;
            }
            Body::Invite { to } => {
                if self.consensus.handle_invitation(now, to, news.applied, &self.state) {
                    self.outbox.push((from.address, Body::Ready));
                }
            }
            Body::Ready => self.consensus.handle_ready(now, from, news.applied),
            Body::Raft(message) => {
                if !self.consensus.handle(now, from, message) {
                    self.outbox.push((from.address, Body::Beacon));
                }
            }
        }
        // While there is no controller every broker calls the voters, and a blank one must not pull from those in turn.
        if news.seeds || self.state.index() > 0 {
            self.note_ahead(now, from, news.applied, push);
        }
    }

    pub fn handle_join_list(&mut self, list: JoinList) {
        self.calling.set_join(&list.addresses);
        self.unresolved = list.unresolved;
    }

    pub fn handle_newer_index(&mut self, now: Moment, index: u64, at: Sender) {
        self.note_ahead(now, at, index, self.push_by_hearsay());
    }

    pub fn handle_lost(&mut self, now: Moment, id: BrokerId) {
        self.consensus.handle_lost(now, id);
        self.catch_up.handle_lost(now, id);
        // The others hear of a loss only once it is on record, and that entry brings the new controller's heartbeat. If they
        // all asked around meanwhile, the voters would be busy with new connections just when they should pass it on.
        if self.consensus.is_voter() {
            self.heartbeats.handle_lost(now, id);
        }
    }

    fn note_ahead(&mut self, now: Moment, peer: Sender, index: u64, push: Push) {
        if index > self.consensus.committed() && self.consensus.leading().is_none() {
            self.catch_up.note_ahead(now, peer, index, push);
        }
    }

    fn push_by_hearsay(&self) -> Push {
        if self.is_in_tree() {
            Push::Descending { partitions: self.state.image.partition_count() }
        } else {
            Push::NotComing
        }
    }

    /// The disk of a former voter holds the metadata of the day it left. Voters that have lost theirs must not
    /// start from that, or they would elect one of themselves and forget all that came later.
    fn may_seed_blank_voters(&self) -> bool {
        self.consensus.is_voter() || self.has_had_controller
    }

    fn is_in_tree(&self) -> bool {
        self.state.image.is_live(self.me.id) && self.state.image.is_current(self.me.id, self.me.incarnation)
    }

    /// Whatever gets into the log must be applied, and can never be skipped.
    fn can_read(&self, run: &Run) -> bool {
        let known = self.consensus.committed().saturating_sub(run.after.index) as usize;
        run.entries.iter().skip(known).all(|entry| is_readable(&entry.data))
    }

    fn is_plausible(&self, snapshot: &State, term: u64) -> bool {
        snapshot.image.cluster == self.state.image.cluster
            && snapshot.index() < LARGEST_COUNT
            // One that is further on in an earlier term is of another history.
            && (self.state.term.max(1)..=term).contains(&snapshot.term)
            && !snapshot.voters.is_empty()
    }

    fn install(&mut self, now: Moment, snapshot: State) {
        if self.consensus.restart_from(now, &snapshot) {
            let before = mem::replace(&mut self.state, snapshot);
            if self.state.lacks(before.position()) {
                let shared_until = self.state.shared_with(&before);
                self.lost_history = Some(LostHistory { image: before.image, shared_until });
            }
            self.note_applied(now, Delta::everything(), true);
        }
    }

    /// Applies what the folder held. `in_sync_watermark` is the last decision that the machine remembers.
    pub fn start(
        &mut self,
        now: Moment,
        in_sync_watermark: Option<(ClusterId, Position)>,
    ) -> Result<(), String> {
        if self.state.index() > 0 {
            self.apply(now)?;
            if self.is_only_voter() {
                self.consensus.doubt_being_alone();
            }
            self.remember_names();
            self.note_applied(now, Delta::everything(), true);
        }
        let in_sync_watermark =
            in_sync_watermark.filter(|(cluster, _)| *cluster == self.state.image.cluster).map(|(_, it)| it);
        let remembered = [self.state.position(), self.consensus.writer.identity().witnessed];
        self.witness = CommitAttestation::of(remembered.into_iter().chain(in_sync_watermark));
        Ok(())
    }

    /// Waits for no disk: an entry that is committed is durable on enough others.
    fn apply(&mut self, now: Moment) -> Result<(), String> {
        if self.state.index() == self.consensus.committed() {
            return Ok(());
        }
        let (mut delta, voters) = (Delta::for_holder(self.me.id), self.state.voters.clone());
        for index in self.state.index() + 1..=self.consensus.committed() {
            let entry = self.consensus.log().entry(index).expect("only applied entries are dropped");
            self.state.apply(entry.term, &entry.data, &mut delta).map_err(|Unreadable| {
                format!("metadata entry {index} was written by a newer Shoal; upgrade this broker")
            })?;
            self.consensus.note_entry(&self.state);
        }
        let roster_changed = !delta.brokers.is_empty() || voters != self.state.voters;
        self.note_applied(now, delta, roster_changed);
        Ok(())
    }

    fn note_applied(&mut self, now: Moment, delta: Delta, roster_changed: bool) {
        self.consensus.note_applied(now, &self.state);
        if roster_changed {
            self.relay.take_place(&self.state, self.me.id);
            // A log that was cut at some damage may name fewer brokers than the contacts do.
            if self.absent().is_empty() {
                self.consensus.writer.set_contacts(self.calling.contacts(&self.state));
            }
        }
        match &mut self.delta {
            Some(untaken) => untaken.extend(delta),
            None => self.delta = Some(delta),
        }
    }

    /// `expected` is when this poll was due.
    pub fn poll(&mut self, time: Now, expected: Option<Moment>, out: &mut Vec<Output>) -> Result<(), String> {
        let now = time.at;
        if expected.is_some_and(|expected| now - expected > OWN_STALL) {
            self.consensus.excuse_silence(now);
        }
        self.check_join_list()?;
        self.check_not_refuted()?;
        self.apply(now)?;
        self.take_over(time)?;
        self.bear_witness(time);
        if let Some(controller) = self.controller(now)
            && !mem::replace(&mut self.has_had_controller, true)
            && controller != self.me
        {
            // Our first calls may have missed it, and only a controller can raise the alarm.
            self.call_as_witness(controller);
        }
        self.review_roll();
        if self.controller(now).is_some_and(|it| it != self.me)
            || !self.is_roll_complete()
            || self.consensus.is_blank()
        {
            // If we take ourselves for the only voter, our disk may be old, or a process with our id has the seat.
            self.consensus.listen_if_alone(now + LISTEN);
        }
        self.consensus.poll(now, &self.state);
        if let Some(term) = self.consensus.leading() {
            self.heartbeats.beat(now, self.me, term, self.consensus.is_confirmed(now));
        }
        out.extend(self.consensus.next_job(now, &self.state).map(Output::Disk));
        out.extend(self.consensus.take_knocks(now, &self.state).into_iter().map(Output::Knock));
        self.spread(now);

        let (term, applied) = (self.consensus.term(), self.state.index());
        let news = News {
            term,
            applied,
            seeds: self.may_seed_blank_voters(),
            heartbeat: self.heartbeats.current(now),
        };
        let raft = self.consensus.take_messages(&self.state).into_iter().map(|(to, it)| (to, Body::Raft(it)));
        let messages = raft.chain(mem::take(&mut self.outbox));
        out.extend(messages.map(|(to, body)| Output::Send { to, message: Message { news, body } }));
        Ok(())
    }

    fn spread(&mut self, now: Moment) {
        let needy = self.catch_up.give_up(now) || !self.is_in_tree() || now >= self.heartbeat_overdue_at();
        let needy = needy && self.consensus.leading().is_none();
        let Self { state, consensus, outbox, .. } = self;
        let has_heartbeat = self.heartbeats.take_unrelayed();
        // New connections would get in the way of an entry.
        if has_heartbeat && self.relay.has_pushed_all(state) {
            self.relay.greet(now, self.me.id, state, outbox);
        }
        if has_heartbeat && consensus.is_voter() && consensus.leading().is_none() {
            // Only the controller has a use for its connections, and an election must not have to make the others.
            let others = state.voter_addresses().filter(|&address| address != self.me.address);
            outbox.extend(others.map(|address| (address, Body::Beacon)));
        }
        self.relay.push(state, consensus.log(), has_heartbeat, outbox);
        consensus.trim(state);
        (self.catch_up.round_trip, self.calling.round_trip) =
            (consensus.round_trip(), consensus.round_trip());
        outbox.extend(self.catch_up.poll(now, state.index()).map(|source| (source, Body::Pull)));
        let (contacts, witnessed) = (&consensus.writer.identity().contacts, self.witness.knows);
        let has_asked = self.calling.ask(now, needy, state, contacts, witnessed, outbox);
        self.calling.remind(now, state, witnessed, outbox);
        consensus.invite(now, state, outbox);
        if has_asked {
            self.call_roll(self.absent());
            self.offer_word(now);
        }
    }

    fn heartbeat_overdue_at(&self) -> Moment {
        self.heartbeats.overdue_at() + self.consensus.round_trip().usual
    }

    pub fn deadline(&self) -> Option<Moment> {
        let expects_heartbeat = !self.calling.is_asking() && self.consensus.leading().is_none();
        earliest([
            (self.consensus.committed() > self.state.index()).then_some(Moment::START),
            self.consensus.deadline(),
            self.catch_up.deadline(),
            self.calling.deadline(),
            self.witness.deadline(),
            expects_heartbeat.then(|| self.heartbeat_overdue_at()),
            self.take_over.as_ref().map(TakeOver::deadline),
        ])
    }
}
