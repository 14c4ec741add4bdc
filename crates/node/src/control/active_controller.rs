//! The controller's term of office: its decisions go into the quorum's log one at a time, and those who
//! asked hear back once they have committed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now, earliest};
use shoal_controller::Controller;
use shoal_metadata::{Acl, Admin, AgeClock, Done, FencingToken, Image, Refusal, Reply};
use shoal_quorum::{Quorum, Read};

use super::chronicle::Chronicle;
use super::envelope::ForwardedRequest;
use super::read_indexes::ReadIndexes;

const CHOOSE_VOTERS: Duration = Duration::from_millis(500);
/// A decision that has not committed after so long is shown as a failure.
const COMMIT_WITHIN: Duration = Duration::from_secs(4);

type Outcomes = Vec<(u64, Result<(), Refusal>)>;

pub struct ActiveController {
    pub term: u64,
    pub controller: Controller,
    pub read_indexes: ReadIndexes,
    chronicle: Chronicle,
    forwarded_requests: BTreeMap<u64, ForwardedRequest>,
    next_token: u64,
    /// The replies that wait for the entry in flight.
    undelivered: Outcomes,
    /// Those that needed no entry. A deposed controller would give them wrongly, and say that a setting is in force
    /// which its successor has changed.
    unconfirmed: VecDeque<(Read, Outcomes)>,
    deleted_acls: BTreeMap<u64, Vec<Acl>>,
    choose_voters_at: Moment,
    /// While other voters are wanted, the index of the image that called for them. A later one may not.
    change_chosen_by: Option<u64>,
    /// The index of the last image whose partitions were decoded for a verdict.
    decoded: u64,
    /// The index of the image that an entry in flight is to follow, and since when.
    in_flight: Option<(u64, Moment)>,
}

impl ActiveController {
    pub fn new(me: BrokerId, term: u64, seed: u64, now: Now, age: AgeClock) -> Self {
        Self {
            term,
            controller: Controller::new(me, seed ^ term, now, age),
            read_indexes: ReadIndexes::default(),
            chronicle: Chronicle::new(me, term, now),
            forwarded_requests: BTreeMap::new(),
            next_token: 0,
            undelivered: Vec::new(),
            unconfirmed: VecDeque::new(),
            deleted_acls: BTreeMap::new(),
            choose_voters_at: now.at,
            change_chosen_by: None,
            decoded: 0,
            in_flight: None,
        }
    }

    pub fn handle_admin(
        &mut self,
        forwarded_request: ForwardedRequest,
        admin: Admin,
        fencing_token: Option<FencingToken>,
    ) -> Result<(), Refusal> {
        // Nobody knows what our predecessor decided after it issued this.
        if fencing_token.as_ref().is_some_and(|fencing_token| fencing_token.issued.term != self.term) {
            return Err(Refusal::untried("The controller has changed"));
        }
        self.next_token += 1;
        self.forwarded_requests.insert(self.next_token, forwarded_request);
        match fencing_token {
            Some(fencing_token) => {
                self.controller.handle_with_fencing_token(self.next_token, admin, fencing_token)
            }
            None => self.controller.handle_admin(self.next_token, admin),
        }
        Ok(())
    }

    /// A rack's fence reads every partition, so they are decoded while its silence is being waited out.
    pub fn expect_verdict(&mut self, now: Now, image: &Image) {
        self.controller.expect_verdict(now);
        if std::mem::replace(&mut self.decoded, image.index) != image.index {
            image.partitions().for_each(drop);
        }
    }

    pub fn cannot_commit(&self, now: Moment) -> bool {
        self.in_flight.is_some_and(|(_, since)| now - since >= COMMIT_WITHIN)
    }

    /// Returns the replies that are now due.
    pub fn poll(&mut self, now: Now, quorum: &mut Quorum) -> Vec<(ForwardedRequest, Reply)> {
        // The quorum proposes its steps back to back, and must not take the next by a choice that is out of date.
        if self.change_chosen_by.is_some_and(|then| then != quorum.image().index) {
            self.choose_voters(now, quorum);
        }
        self.in_flight.take_if(|(after, _)| *after != quorum.image().index || quorum.can_propose());
        if !quorum.can_propose() {
            self.in_flight.get_or_insert((quorum.image().index, now.at));
            return Vec::new();
        }
        let mut due = std::mem::take(&mut self.undelivered);
        self.chronicle.handle_commit(now.at, quorum.image());
        self.controller.handle_doubt_of_identity(quorum.may_be_a_clone());
        self.controller.handle_witnesses(quorum.may_have_gone_back(), quorum.heard_witnesses());
        self.controller.handle_answered_witnesses(quorum.answered_witnesses());
        if quorum.take_adoption() {
            self.controller.handle_adoption(now, quorum.image());
        }
        let mut decision = self.controller.decide(now, quorum.image());
        self.deleted_acls.append(&mut decision.deleted_acls);
        let records = self.chronicle.annotate(now.at, quorum.image(), decision.records);
        if records.is_empty() && !decision.replies.is_empty() {
            self.unconfirmed.push_back((quorum.begin_read(), std::mem::take(&mut decision.replies)));
        }
        while let Some((_, replies)) = self.unconfirmed.pop_front_if(|(read, _)| quorum.has_read(*read)) {
            due.extend(replies);
        }
        if !records.is_empty() {
            quorum.propose(now, records);
            self.undelivered = decision.replies;
        }
        let index = quorum.image().index;
        if self.choose_voters_at <= now.at {
            self.choose_voters(now, quorum);
        }
        let address = |(token, outcome): (_, Result<(), _>)| {
            let deleted_acls = self.deleted_acls.remove(&token).unwrap_or_default();
            Some((
                self.forwarded_requests.remove(&token)?,
                outcome.map(|()| Done { deleted_acls, ..Done::at(index) }),
            ))
        };
        due.into_iter().filter_map(address).collect()
    }

    fn choose_voters(&mut self, now: Now, quorum: &mut Quorum) {
        let mut voters = quorum.voters();
        let wanted = self.controller.choose_voters(now, quorum.image(), &voters);
        voters.sort_unstable();
        self.choose_voters_at = now.at + CHOOSE_VOTERS;
        self.change_chosen_by = (wanted != voters).then_some(quorum.image().index);
        quorum.want_voters(wanted);
    }

    pub fn deadline(&self, quorum: &Quorum) -> Option<Moment> {
        earliest([Some(self.choose_voters_at), self.controller.deadline(), self.chronicle.deadline()])
            .filter(|_| quorum.can_propose())
    }
}
