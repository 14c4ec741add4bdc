//! One read, at any of three replicas, that arrives after a client has been told that one record was deleted, or written.
//!
//! The metadata elects, drops and admits, and each broker applies it at its own pace. The reader's broker asks its peers and
//! the controller, whose answers take any time. A tombstone's life is a deletion without a floor: each replica promises to
//! hide the value, and the life begins when all that count have.

use stateright::{Model, Property};

use crate::Verdict;

const BROKERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Every other in-sync replica must answer, and not just one.
    AllMustAnswer,
    /// A follower asks its fellow followers too.
    FollowersAskEachOther,
    /// A follower waits for every change that a peer names. For a leader only later epochs matter.
    FollowersAwaitEveryChange,
    /// A leader asks the replica that it has proposed, and names it to its followers, who ask it too.
    ProposedMustAnswer,
    FollowersHearOfProposals,
    /// A later epoch that a peer has named is remembered, since the broker may yet come to lead in an earlier one.
    LaterEpochsAreKept,
    /// The controller's answer counts only once the image has reached its index.
    ImageMustReachTheReadIndex,
    OnlyInSyncReplicasServe,
    OnlyCommittedRecordsAreServed,
    /// A replica that holds more than it knows to be committed tells no end.
    UncommittedRecordsHideTheEnd,
    /// For an end, the read index needs one peer's answer beside it.
    ReadIndexNeedsAPeer,
    /// For an end, a leader counts only followers whose logs it has found to be prefixes of its own.
    LogsAreCompared,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Event {
    Deletion,
    Write,
    /// And then the leader's machine is put back with its memory, and is read before anything else is decided or copied.
    RevertedWrite,
}

#[derive(Clone, Copy)]
pub struct ReadBarrier {
    pub event: Event,
    /// The most that the metadata gets.
    pub entries: usize,
    pub without: Option<Rule>,
}

/// The partition at one index of the metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Image {
    epoch: u8,
    leader: u8,
    out_of_sync: Option<u8>,
    has_floor: bool,
}

impl Image {
    fn is_in_sync(self, broker: usize) -> bool {
        self.out_of_sync != Some(broker as u8)
    }

    fn is_led_by(self, broker: usize) -> bool {
        usize::from(self.leader) == broker
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    index: u8,
    /// The epoch in which it deleted the record, or last told a leader that it holds it.
    synced_in: Option<u8>,
    knows_committed: bool,
    /// It leads, and has proposed the replica that its image has out of sync.
    has_proposed: bool,
    /// What it has answered the reader's broker.
    answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Answer {
    index: u8,
    epoch: u8,
    has_proposed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: Vec<Image>,
    replicas: [Replica; BROKERS],
    is_written: bool,
    is_told: bool,
    is_reverted: bool,
    reader: Option<u8>,
    read_index: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Decide(Image),
    Apply(usize),
    Delete(usize),
    Write(usize),
    /// A follower makes its log like its leader's.
    Copy(usize),
    LearnCommit(usize),
    Propose(usize),
    TellClient(usize),
    Read(usize),
    Answer(usize),
    ReadIndex,
}

impl State {
    fn image(&self, broker: usize) -> Image {
        self.log[usize::from(self.replicas[broker].index)]
    }

    fn decisions(&self) -> impl Iterator<Item = Image> {
        let (last, index) = (self.log[self.log.len() - 1], self.log.len() as u8 - 1);
        let followers = (0..BROKERS as u8).filter(move |&it| it != last.leader && last.is_in_sync(it.into()));
        let elections = followers.clone().map(move |leader| Image { epoch: last.epoch + 1, leader, ..last });
        let drops = followers.filter(move |_| last.out_of_sync.is_none());
        let is_proposed = self.replicas.iter().any(|it| it.has_proposed && it.index == index);
        elections
            .chain(drops.map(move |it| Image { out_of_sync: Some(it), ..last }))
            .chain(is_proposed.then_some(Image { out_of_sync: None, ..last }))
            .chain((!last.has_floor).then_some(Image { has_floor: true, ..last }))
    }

    /// The leader with which this broker has a session.
    fn leader_of(&self, broker: usize) -> Option<Replica> {
        let (image, leader) = (self.image(broker), usize::from(self.image(broker).leader));
        (leader != broker && self.image(leader).epoch == image.epoch).then_some(self.replicas[leader])
    }
}

impl ReadBarrier {
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self, threads)
    }

    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether this leader can have heard that the replica has synced the event.
    fn has_heard(&self, state: &State, leader: usize, replica: usize) -> bool {
        let epoch = state.image(leader).epoch;
        state.replicas[replica]
            .synced_in
            .is_some_and(|it| it == epoch || it < epoch && self.event == Event::Deletion)
    }

    /// Whether this peer's answer counts for an end.
    fn counts_for_an_end(&self, state: &State, me: usize, peer: usize) -> bool {
        let [own, theirs] = [me, peer].map(|it| state.replicas[it]);
        let is_prefix = own.synced_in.is_some() || theirs.synced_in.is_none();
        theirs.answer.is_some()
            && (is_prefix || !state.image(me).is_led_by(me) || !self.has(Rule::LogsAreCompared))
    }

    /// The reader's replica, if it may answer.
    fn past_the_barrier(&self, state: &State, is_for_an_end: bool) -> Option<Replica> {
        let me = usize::from(state.reader?);
        let (image, own) = (state.image(me), state.replicas[me]);
        let has_read_index =
            state.read_index.is_some_and(|it| it <= own.index || !self.has(Rule::ImageMustReachTheReadIndex));
        let may_serve = image.is_in_sync(me) || !self.has(Rule::OnlyInSyncReplicasServe);
        // Without a revert a peer may be down, and the read index is then enough.
        let is_seconded = !(is_for_an_end && state.is_reverted && self.has(Rule::ReadIndexNeedsAPeer))
            || (0..BROKERS).any(|peer| image.is_in_sync(peer) && self.counts_for_an_end(state, me, peer));
        (may_serve && (has_read_index && is_seconded || self.do_peers_agree(state, me, is_for_an_end)))
            .then_some(own)
    }

    fn do_peers_agree(&self, state: &State, me: usize, is_for_an_end: bool) -> bool {
        let (image, own) = (state.image(me), state.replicas[me]);
        let leads = image.is_led_by(me);
        let of_leader = state.replicas[usize::from(image.leader)].answer;
        let is_proposed = own.has_proposed
            || of_leader.is_some_and(|it| it.has_proposed) && self.has(Rule::FollowersHearOfProposals);
        let is_asked = |&peer: &usize| {
            peer != me
                && (image.is_in_sync(peer) || is_proposed && self.has(Rule::ProposedMustAnswer))
                && (leads || image.is_led_by(peer) || self.has(Rule::FollowersAskEachOther))
        };
        let agrees = |peer: usize| {
            state.replicas[peer].answer.is_some_and(|it| {
                match leads || !self.has(Rule::FollowersAwaitEveryChange) {
                    true => it.epoch <= image.epoch,
                    false => it.index <= own.index,
                }
            })
        };
        let agrees = |peer| agrees(peer) && (!is_for_an_end || self.counts_for_an_end(state, me, peer));
        let mut asked = (0..BROKERS).filter(is_asked);
        if self.has(Rule::AllMustAnswer) { asked.all(agrees) } else { asked.any(agrees) }
    }

    fn serves(&self, state: &State) -> bool {
        self.past_the_barrier(state, false).is_some_and(|own| match self.event {
            Event::Deletion => own.synced_in.is_none(),
            _ => {
                own.synced_in.is_some()
                    && (own.knows_committed || !self.has(Rule::OnlyCommittedRecordsAreServed))
            }
        })
    }

    fn says_that_the_log_is_empty(&self, state: &State) -> bool {
        let is_sure = |own: Replica| own.synced_in.is_none() || !self.has(Rule::UncommittedRecordsHideTheEnd);
        self.event != Event::Deletion
            && !self.serves(state)
            && self.past_the_barrier(state, true).is_some_and(is_sure)
    }
}

impl Model for ReadBarrier {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        // A floor is only for a deletion.
        let first = |out_of_sync| Image {
            epoch: 0,
            leader: 0,
            out_of_sync,
            has_floor: self.event != Event::Deletion,
        };
        Vec::from(
            [None, Some(2)].map(|out_of_sync| State { log: vec![first(out_of_sync)], ..State::default() }),
        )
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(state.decisions().filter(|_| state.log.len() <= self.entries).map(Step::Decide));
        let of_event: &[fn(usize) -> Step] = match self.event {
            Event::Deletion => &[Step::Delete],
            _ => &[Step::Write, Step::Copy, Step::LearnCommit],
        };
        let common = [Step::Apply, Step::Propose, Step::TellClient, Step::Read, Step::Answer];
        steps.extend(of_event.iter().chain(&common).flat_map(|step| (0..BROKERS).map(step)));
        steps.push(Step::ReadIndex);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let (leads, epoch) = (|it| before.image(it).is_led_by(it), |it| before.image(it).epoch);
        match step {
            Step::Read(me) if self.event == Event::RevertedWrite => {
                let leads_now = leads(me) && before.log.last() == Some(&before.image(me));
                state.reader =
                    Some((leads_now && before.is_told && !before.is_reverted).then_some(me as u8)?);
                let own = &mut state.replicas[me];
                (own.synced_in, own.knows_committed, state.is_reverted) = (None, false, true);
            }
            Step::Decide(_) | Step::Copy(_) if before.is_reverted => return None,
            Step::Decide(image) => state.log.push(image),
            Step::Apply(me) => {
                let own = &mut state.replicas[me];
                (own.index, own.has_proposed) = (own.index + 1, false);
                if before.log.get(usize::from(own.index))?.has_floor && self.event == Event::Deletion {
                    own.synced_in.get_or_insert(epoch(me));
                }
            }
            Step::Delete(me) => _ = state.replicas[me].synced_in.get_or_insert(epoch(me)),
            Step::Write(me)
                if leads(me) && (!before.is_written || before.replicas[me].synced_in.is_some()) =>
            {
                (state.is_written, state.replicas[me].synced_in) = (true, Some(epoch(me)));
            }
            Step::Copy(me) => {
                state.replicas[me].synced_in = before.leader_of(me)?.synced_in.and(Some(epoch(me)))
            }
            Step::LearnCommit(me) if before.replicas[me].synced_in.is_some() => {
                state.replicas[me].knows_committed |= before.leader_of(me)?.knows_committed;
            }
            Step::Propose(me) if leads(me) => {
                let newcomer = before.image(me).out_of_sync?.into();
                state.replicas[me].has_proposed |=
                    before.replicas[me].synced_in.is_none() || self.has_heard(before, me, newcomer);
            }
            Step::TellClient(me) if leads(me) && self.has_heard(before, me, me) => {
                let image = before.image(me);
                let mut counted =
                    (0..BROKERS).filter(|&it| image.is_in_sync(it) || before.replicas[me].has_proposed);
                let is_on_record = image.has_floor && self.event == Event::Deletion;
                if is_on_record || counted.all(|it| self.has_heard(before, me, it)) {
                    state.is_told |= before.reader.is_none();
                    state.replicas[me].knows_committed = self.event != Event::Deletion;
                }
            }
            Step::Read(me) if before.is_told || self.event != Event::Deletion => {
                state.reader.get_or_insert(me as u8);
            }
            Step::Answer(me) if usize::from(before.reader?) != me => {
                let is_kept = self.has(Rule::LaterEpochsAreKept) || leads(before.reader?.into());
                let Replica { index, has_proposed, .. } = before.replicas[me];
                let epoch = if is_kept { epoch(me) } else { 0 };
                state.replicas[me].answer.get_or_insert(Answer { index, epoch, has_proposed });
            }
            Step::ReadIndex if before.reader.is_some() => {
                _ = state.read_index.get_or_insert(before.log.len() as u8 - 1)
            }
            _ => return None,
        }
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no deleted record is served", |model: &Self, state: &State| {
                !(model.event == Event::Deletion && model.serves(state))
            }),
            Property::always("whoever can be elected holds what is served", |model: &Self, state: &State| {
                let mut electable = (0..BROKERS).filter(|&it| state.log[state.log.len() - 1].is_in_sync(it));
                !(model.event == Event::Write && model.serves(state))
                    || electable.all(|it| state.replicas[it].synced_in.is_some())
            }),
            Property::always("no acknowledged record is denied", |model: &Self, state: &State| {
                !(state.is_told && model.says_that_the_log_is_empty(state))
            }),
        ]
    }
}
