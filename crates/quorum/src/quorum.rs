//! The crate's face: a broker that is first outside any cluster, then stores its membership, then is a member.

use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{BrokerId, ClusterId, Moment, Now, RoundTrip, Sender};
use shoal_disk::Disk;
use shoal_metadata::{Absence, Delta, Image, QuorumStatus, Record, VoterStatus};

use crate::founding::Founding;
use crate::log::Position;
use crate::member::Member;
use crate::state::{Change, State};
use crate::store::{self, Found, Identity, Stored, Writer};
use crate::{Config, Done, Instruction, JoinList, Message, Output, Report, Site, Situation, StartError};

pub struct Quorum {
    config: Config,
    stage: Stage,
    blank: Image,
    /// What this machine's memory held at the start.
    last_decision: Option<(ClusterId, Position)>,
    /// The first member that this run has heard.
    introducer: Option<SocketAddr>,
    /// Of the last poll.
    now: Moment,
    /// When the last poll wanted the next.
    next_poll: Option<Moment>,
    has_input: bool,
    outbox: Vec<Output>,
}

enum Stage {
    Outside(Box<Founding>),
    /// It says nothing of its cluster until a power cut can no longer make it forget.
    Storing(Box<Member>),
    Member(Box<Member>),
    /// It has told the driver to exit, and takes no further part.
    Failed(Box<Image>),
}

/// The round of heartbeats that a read waits for.
#[derive(Clone, Copy)]
pub struct Read(u64);

impl Quorum {
    pub fn recover(config: Config, disk: &dyn Disk, now: Now) -> Result<Self, StartError> {
        let outside =
            |was_member| Stage::Outside(Box::new(Founding::new(config.clone(), was_member, now.at)));
        let stage = match store::recover(&config, disk)? {
            Found::Nothing => outside(false),
            Found::Ruins => outside(true),
            Found::Member(found) => Stage::Member(Box::new(Member::new(&config, found.0, found.1, now.at))),
        };
        let (blank, outbox) = (Image::default(), Vec::new());
        let last_decision = store::last_decision(disk);
        let mut quorum = Self {
            config,
            stage,
            blank,
            last_decision,
            introducer: None,
            now: now.at,
            next_poll: None,
            has_input: true,
            outbox,
        };
        quorum.attempt(|member| member.start(now.at, last_decision));
        Ok(quorum)
    }

    /// `None` until the broker has founded or joined one.
    pub fn cluster(&self) -> Option<ClusterId> {
        matches!(self.stage, Stage::Member(_) | Stage::Failed(_)).then(|| self.image().cluster)
    }

    pub fn image(&self) -> &Image {
        match &self.stage {
            Stage::Member(member) => &member.state.image,
            Stage::Failed(image) => image,
            Stage::Outside(_) | Stage::Storing(_) => &self.blank,
        }
    }

    /// The image that the whole log would make. After a crash, entries that were applied are not yet known to be committed.
    pub fn image_at_end_of_log(&self) -> Option<Image> {
        let member = self.member()?;
        let mut state = member.state.clone();
        while let Some(entry) = member.consensus.log().entry(state.index() + 1) {
            state.apply(entry.term, &entry.data, &mut Delta::default()).ok()?;
        }
        Some(state.image)
    }

    /// `Some` if the image has moved since this was last taken.
    pub fn take_delta(&mut self) -> Option<Delta> {
        let Stage::Member(member) = &mut self.stage else { return None };
        member.delta.take()
    }

    /// Our best guess at the Raft leader, which may be ourselves.
    pub fn controller(&self) -> Option<Sender> {
        self.member()?.controller(self.now)
    }

    pub fn voters(&self) -> Vec<BrokerId> {
        self.member().map(|member| member.state.voter_ids()).unwrap_or_default()
    }

    pub fn status(&self, now: Now) -> QuorumStatus {
        let Some(member) = self.member() else { return QuorumStatus::default() };
        let voter = |id| VoterStatus { id, log_end: member.consensus.reach_of(id) };
        QuorumStatus {
            controller: member.controller(now.at).map(|controller| controller.id),
            term: member.consensus.term(),
            committed: member.state.index(),
            voters: self.voters().into_iter().map(voter).collect(),
            anchors: member.state.anchors.ids().to_vec(),
            absences: member.absences(now.at),
        }
    }

    /// A sentence for the operator, while the broker cannot found, join or elect.
    pub fn waiting_for(&self) -> Option<String> {
        self.awaited().map(|awaited| format!("waiting for {awaited}"))
    }

    pub fn report(&self) -> Report {
        let situation = match &self.stage {
            Stage::Outside(founding) => founding.situation(),
            Stage::Member(member) => member.situation(self.now),
            Stage::Storing(_) => Situation::Unready(self.awaited().expect("it waits for its disk")),
            Stage::Failed(image) => Situation::Bystander(image.cluster),
        };
        Report { run: self.config.me, situation, is_starting: false }
    }

    fn awaited(&self) -> Option<String> {
        match &self.stage {
            Stage::Outside(founding) => Some(founding.waiting_for()),
            Stage::Storing(member) | Stage::Member(member) if member.consensus.writer.is_full() => {
                Some("free space on the disk of its data folder".to_owned())
            }
            Stage::Storing(_) => Some("its disk to store the cluster's id".to_owned()),
            Stage::Member(member) => member.waiting_for(self.now),
            Stage::Failed(_) => None,
        }
    }

    /// An operator says that the voters may go on despite these. Those that have ended are ignored.
    pub fn excuse(&mut self, now: Now, absences: &[Absence]) {
        if let Some(member) = self.input() {
            member.excuse(now.at, absences);
        }
    }

    /// Whether our votes count in full, whoever counts them: our own synced log holds this run's committed registration.
    pub fn is_trusted(&self) -> bool {
        self.member().is_some_and(|member| member.consensus.counts_by_itself())
    }

    pub fn were_folders_moved(&self) -> bool {
        self.member().is_some_and(|member| member.were_folders_moved)
    }

    /// Returns `true` once after this run has adopted backups.
    pub fn take_adoption(&mut self) -> bool {
        match &mut self.stage {
            Stage::Member(member) => std::mem::take(&mut member.has_adopted),
            _ => false,
        }
    }

    pub fn may_have_forgotten(&self) -> bool {
        self.member().is_some_and(|member| member.consensus.may_have_forgotten())
    }

    /// While we lead: whether that rests on the disks of restarted voters, so that other brokers may know of lost decisions.
    pub fn may_have_gone_back(&self) -> bool {
        self.member().is_some_and(|member| member.consensus.may_have_gone_back(&member.state))
    }

    /// While we lead: whether that rests on disks that may be copies, so that their originals may go on as well.
    pub fn may_be_a_clone(&self) -> bool {
        self.member().is_some_and(|member| member.consensus.may_be_a_clone(&member.state))
    }

    /// While we lead: those of [`Image::unheard`] that need be no longer.
    pub fn heard_witnesses(&self) -> Vec<BrokerId> {
        self.member().map(Member::heard_witnesses).unwrap_or_default()
    }

    /// While we lead: those of [`Image::unheard`] that have said what they know, even if they cannot register.
    pub fn answered_witnesses(&self) -> Vec<BrokerId> {
        self.member().map(Member::answered_witnesses).unwrap_or_default()
    }

    pub fn lost_history(&self) -> Option<&crate::LostHistory> {
        self.member()?.lost_history.as_ref()
    }

    /// Whether we have handed over, but should stay until the quorum is able to take us back.
    pub fn awaits_anchors(&self) -> bool {
        self.member().is_some_and(|member| member.consensus.awaits_anchors(self.now, &member.state))
    }

    /// Our term, while we are the Raft leader.
    pub fn leading(&self) -> Option<u64> {
        self.member()?.consensus.leading()
    }

    /// Whether we lead and the image is the whole log, so that a decision made on it is sound.
    pub fn can_propose(&self) -> bool {
        self.member().is_some_and(|member| member.consensus.can_propose())
    }

    /// Appends one atomic entry, and returns its index. It has taken effect if we still lead in the same term
    /// when the image reaches that index. Panics unless [`Self::can_propose`].
    pub fn propose(&mut self, now: Now, records: Vec<Record>) -> u64 {
        self.input().expect("only the leader proposes").consensus.propose(now.at, &Change::Records(records))
    }

    /// While we lead, moves towards these voters one at a time, taking in only brokers that have caught up.
    pub fn want_voters(&mut self, voters: Vec<BrokerId>) {
        if let Some(member) = self.input() {
            member.consensus.want_voters(voters);
        }
    }

    pub fn handle_message(
        &mut self,
        now: Now,
        from: Sender,
        their_cluster: Option<ClusterId>,
        message: Message,
    ) {
        if !message.is_plausible() {
            return;
        }
        self.has_input = true;
        if let Stage::Outside(founding) = &mut self.stage {
            match their_cluster {
                None => founding.handle(from, message.body, &mut self.outbox),
                Some(cluster) if founding.accepts(from, cluster, &message.body, &mut self.outbox) => {
                    self.enter(now.at, State::blank(cluster), Some(from))
                }
                Some(_) => {}
            }
        } else if their_cluster != self.cluster() {
            self.attempt(|member| member.handle_stranger(from, their_cluster, message.body));
        } else if from.id == self.config.me.id {
            self.attempt(|member| member.handle_namesake(from, &message.body));
        } else if let Some(member) = self.input() {
            member.handle(now.at, from, message);
        }
    }

    pub fn handle_instruction(&mut self, now: Now, instruction: Instruction) {
        match (&mut self.stage, instruction) {
            (Stage::Outside(founding), Instruction::Found(seeds)) => {
                founding.handle_instruction(now.at, seeds)
            }
            (Stage::Member(member), Instruction::Adopt(run, copies)) if run == self.config.me => {
                member.adopt(now.at, copies)
            }
            _ => return,
        }
        self.has_input = true;
    }

    pub fn site(&self, message: Option<&Message>) -> Site {
        Site::of(&self.config, self.introducer, message)
    }

    /// Whether to hear this sender. Not if it is of a copy of our cluster that runs elsewhere.
    pub fn admit(&mut self, from: Sender, cluster: Option<ClusterId>, site: Site) -> bool {
        if cluster.is_none() || cluster != self.cluster().or(self.config.pinned).or(self.config.logs_of) {
            return true;
        }
        let contacts = self.member().map_or(&[][..], |member| &member.consensus.writer.identity().contacts);
        let is_ours = site.is_ours(from, &self.config, self.member().map(|member| &member.state), contacts);
        if is_ours && from.id != self.config.me.id {
            self.introducer.get_or_insert(from.address);
        }
        is_ours
    }

    /// If the join list has host names, this comes before the first poll, and again whenever one of them changes.
    pub fn handle_join_list(&mut self, list: JoinList) {
        assert!(
            !list.addresses.is_empty() || self.cluster().is_some(),
            "only a member starts without an address"
        );
        self.has_input = true;
        self.config.join.clone_from(&list.addresses);
        match &mut self.stage {
            Stage::Outside(founding) => founding.handle_join_list(list),
            Stage::Storing(member) | Stage::Member(member) => member.handle_join_list(list),
            Stage::Failed(_) => {}
        }
    }

    pub fn handle_done(&mut self, now: Now, done: Done) {
        self.has_input = true;
        let (Stage::Storing(member) | Stage::Member(member)) = &mut self.stage else { return };
        if let Err(reason) = member.consensus.handle_done(now.at, done) {
            return self.fail(reason);
        }
        self.stage = match std::mem::replace(&mut self.stage, Stage::Failed(Box::default())) {
            Stage::Storing(member) if member.consensus.writer.has_written() => Stage::Member(member),
            unchanged => unchanged,
        };
    }

    /// There is evidence that this broker is gone. If it is the controller, an election starts at once.
    pub fn handle_lost(&mut self, now: Now, id: BrokerId) {
        if let Some(member) = self.input() {
            member.handle_lost(now.at, id);
        }
    }

    /// Writers have long waited for this broker. If it is the controller, and silent, an election starts at once.
    pub fn handle_overdue(&mut self, now: Now, id: BrokerId) {
        if let Some(member) = self.input() {
            member.consensus.handle_overdue(now.at, id);
        }
    }

    /// The machine at this address is up, and no broker listens there.
    pub fn handle_knock_refused(&mut self, now: Now, address: SocketAddr) {
        if let Some(member) = self.input() {
            member.consensus.handle_knock_refused(now.at, address, &member.state);
        }
    }

    /// Gossip says that `at` has applied the log up to `index`.
    pub fn handle_newer_index(&mut self, now: Now, index: u64, at: Sender) {
        if let Some(member) = self.input() {
            member.handle_newer_index(now.at, index, at);
        }
    }

    /// To be called before each poll, with the voters that answer pings.
    pub fn set_network(&mut self, round_trip: RoundTrip, pinged: impl Iterator<Item = BrokerId>) {
        if let Stage::Storing(member) | Stage::Member(member) = &mut self.stage {
            member.consensus.set_round_trip(round_trip);
            member.consensus.pinged.clear();
            member.consensus.pinged.extend(pinged);
        }
    }

    /// While true, passes leadership on if anybody will have it, and does not stand.
    pub fn step_aside(&mut self, aside: bool) {
        if let Stage::Storing(member) | Stage::Member(member) = &mut self.stage {
            self.has_input |= member.consensus.step_aside(aside) != aside;
        }
    }

    /// Begins a read of the metadata at the leader, as Raft's ReadIndex does. It costs no entry and no message.
    pub fn begin_read(&self) -> Read {
        Read(self.member().map_or(u64::MAX, |member| member.consensus.next_round()))
    }

    /// Somebody waits for the reads that have begun, so the heartbeats that end them go out by this moment.
    pub fn hurry_reads(&mut self, due: Moment) {
        if let Some(member) = self.input() {
            member.consensus.hurry_next_round(due);
        }
    }

    /// Whether [`Self::image`] holds all that had been committed when the read began, in this same term. It does not
    /// wait for an entry in flight, which may itself be waiting for the room that a deletion will make.
    pub fn has_read(&self, read: Read) -> bool {
        self.member().is_some_and(|Member { state, consensus, .. }| {
            let has_all = Some(state.term) == consensus.leading() && state.index() == consensus.committed();
            has_all && consensus.confirmed_round() >= read.0
        })
    }

    /// The age of the disk job in flight.
    pub fn stalled_for(&self, now: Moment) -> Duration {
        self.member().map_or(Duration::ZERO, |member| member.consensus.writer.stalled_for(now))
    }

    /// Gives an idle disk a job that changes nothing, so that [`Self::stalled_for`] shows whether it works.
    pub fn probe_disk(&mut self) {
        if let Some(member) = self.input() {
            member.consensus.writer.probe();
        }
    }

    pub fn poll(&mut self, time: Now, out: &mut Vec<Output>) {
        let (now, expected) = (time.at, self.next_poll);
        if let Stage::Outside(founding) = &mut self.stage
            && let Some(founded) = founding.poll(now, out)
        {
            self.enter(now, founded, None);
        }
        if let Stage::Storing(member) = &mut self.stage {
            out.extend(member.consensus.next_job(now, &member.state).map(Output::Disk));
        }
        self.attempt(|member| member.poll(time, expected, out));
        out.append(&mut self.outbox);

        (self.now, self.has_input) = (now, false);
        self.next_poll = match &self.stage {
            Stage::Outside(founding) => Some(founding.deadline()),
            Stage::Storing(member) => member.consensus.writer.deadline(),
            Stage::Member(member) => member.deadline().map(|deadline| deadline.max(now)),
            Stage::Failed(_) => None,
        };
    }

    pub fn deadline(&self) -> Option<Moment> {
        if self.has_input { Some(self.now) } else { self.next_poll }
    }

    fn member(&self) -> Option<&Member> {
        if let Stage::Member(member) = &self.stage { Some(member) } else { None }
    }

    /// The member, about to be told something that calls for a poll.
    fn input(&mut self) -> Option<&mut Member> {
        self.has_input = true;
        if let Stage::Member(member) = &mut self.stage { Some(member) } else { None }
    }

    fn attempt(&mut self, action: impl FnOnce(&mut Member) -> Result<(), String>) {
        if let Some(Err(reason)) = self.input().map(action) {
            self.fail(reason);
        }
    }

    fn fail(&mut self, reason: String) {
        self.stage = Stage::Failed(Box::new(self.image().clone()));
        self.outbox.push(Output::Fatal(reason));
    }

    /// Joins through a member, or else founds.
    fn enter(&mut self, now: Moment, state: State, through: Option<Sender>) {
        let (cluster, contacts) =
            (state.image.cluster, through.iter().map(|member| member.address).collect());
        let identity =
            Identity { broker: self.config.me.id, cluster, contacts, witnessed: Position::default() };
        let mut writer = Writer::new(identity, true);
        if through.is_none() {
            writer.note_new_log();
        }
        tracing::info!(%cluster, "{} a cluster", if through.is_none() { "founding" } else { "joining" });
        let mut member = Member::new(&self.config, Stored::at(state), writer, now);
        member.start(now, self.last_decision).expect("there is no entry to apply yet");
        self.stage = Stage::Storing(Box::new(member));
        // Answers that we know of no cluster are no longer true.
        self.outbox.clear();
    }
}
