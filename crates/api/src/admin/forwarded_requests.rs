//! Requests that wait for the controller. One is answered only when this broker's own image shows the
//! outcome, so a client that creates a topic here can use it here at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use shoal_base::{Account, BrokerId, Moment, Now, Shares};
use shoal_kafka_codec::{Encodable, ErrorCode};
use shoal_metadata::{
    Acl, Admin, Author, Done, Fenced, FencingToken, Image, NewPartitions, Refusal, Reply, Subjects, Topic,
};

use super::{named_twice, unconfirmed};
use crate::alarms::Alarms;
use crate::client_presence::Probe;
use crate::connections::{Connections, Reason, Responder};
use crate::failure::Failure;
use crate::late_rules::LateRule;
use crate::security::{AuditProgress, Rights, audit};
use crate::{ConnectionId, Output, topics};

/// With the wait at the gate, less than clients wait by default, so that they hear why.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(20);
/// Steps that the controller has yet to answer. A client that hangs up does not take its own back.
const MAX_STEPS: usize = 250_000;
/// While the requests that wait take more memory than this, only those of users who have few are passed on.
const MAX_MEMORY: usize = 64 << 20;
/// Topics being created on first use, at one time.
const MAX_FIRST_USES: usize = 256;

/// What became of each step of a forwarded request, in order.
pub(crate) struct Outcomes {
    steps: std::vec::IntoIter<Result<(), Failure>>,
    /// By all the steps together.
    pub deleted_acls: Vec<Acl>,
    /// The brokers that may not know of a password or a right that any step has taken away.
    pub unheard: BTreeSet<BrokerId>,
}

impl Outcomes {
    pub fn take(&mut self) -> Result<(), Failure> {
        self.steps.next().expect("a response has an entry for each step")
    }
}

type Finish = Box<dyn FnOnce(&Image, Outcomes, &mut Connections) + Send>;

struct ForwardedRequest {
    /// If any step went to the controller.
    audited: Option<Rights>,
    account: Account,
    fencing_token: Option<FencingToken>,
    /// The steps that the controller has fenced, by token. They are sent again if the client is shown to be there.
    fenced: Vec<(u64, Fenced)>,
    /// The steps that wait for the verdict on those that look fenced. `None` until its steps are first sent.
    withheld: Option<Vec<Output>>,
    /// Whether its client would do harm by sending it again whole.
    is_unrepeatable: bool,
    /// A step that the controller has not answered shows a time-out.
    outcomes: Vec<Result<(), Failure>>,
    deleted_acls: Vec<Acl>,
    unheard: BTreeSet<BrokerId>,
    /// The tokens of its steps start here.
    first_token: u64,
    /// Its steps that the controller has yet to answer, and one more while it is held.
    unanswered: usize,
    held_until: Moment,
    /// Of the first image that shows every outcome.
    index: u64,
    expires: Moment,
    memory: usize,
    finish: Finish,
}

impl ForwardedRequest {
    /// Clients take NOT_CONTROLLER for any part to mean that nothing was done, and send the whole request again. So the steps
    /// that look fenced go first, and the others share their fate. Gives those to send now.
    fn first_round(&mut self, image: &Image, steps: Vec<Output>) -> Vec<Output> {
        let looks_fenced = |step: &Output| match step {
            Output::Admin { admin, fencing_token: Some(token), .. } => {
                self.is_unrepeatable && Subjects::of(image, admin).fence(image, token, admin).is_some()
            }
            _ => false,
        };
        let (first, rest): (Vec<_>, Vec<_>) = steps.into_iter().partition(looks_fenced);
        let (first, rest) = if first.is_empty() { (rest, first) } else { (first, rest) };
        self.withheld = Some(rest);
        first
    }

    /// The refusals of its fenced steps stand. If a race has let another step through, they must not invite a repeat.
    fn refuse_whole(&mut self) {
        let place = |token: u64| (token - self.first_token) as usize;
        let Some(&(token, _)) = self.fenced.first() else { return };
        for step in self.withheld.iter().flatten() {
            if let Output::Admin { token: other, .. } = step {
                self.outcomes[place(*other)] = self.outcomes[place(token)].clone();
            }
        }
        let may_be_done = |it: &Result<(), Failure>| {
            it.as_ref().err().is_none_or(|it| it.code == ErrorCode::RequestTimedOut)
        };
        if self.is_unrepeatable && self.outcomes.iter().any(may_be_done) {
            let why = "This part may be older than a change that it would undo, so it did nothing; send it again alone.";
            let refusals = self.outcomes.iter_mut().filter_map(|it| it.as_mut().err());
            for refusal in refusals.filter(|it| it.code == ErrorCode::NotController) {
                *refusal = Failure::new(ErrorCode::PolicyViolation, why);
            }
        }
    }

    /// A fenced step that has been overwritten while it was here counts as done, and then undone.
    fn confirm_overwritten(&mut self, image: &Image, arrived_by: u64) {
        let Some(FencingToken { author, .. }) = self.fencing_token else { return };
        let is_overwritten =
            |(_, it): &mut (u64, Fenced)| Subjects::are_overwritten(image, &it.admin, author, arrived_by);
        for (token, _) in self.fenced.extract_if(.., is_overwritten) {
            self.outcomes[(token - self.first_token) as usize] = Ok(());
        }
    }
}

#[derive(Default)]
pub(crate) struct ForwardedRequests {
    /// Tells the connections of this run from those of all others.
    salt: u64,
    forwarded_requests: BTreeMap<ConnectionId, ForwardedRequest>,
    /// Whose forwarded request each unanswered token is part of.
    tokens: BTreeMap<u64, ConnectionId>,
    next_token: u64,
    /// How many of those each user has.
    steps: Shares<MAX_STEPS>,
    /// What the requests of all the forwarded requests take.
    memory: Shares<MAX_MEMORY>,
    first_uses: BTreeMap<u64, Arc<str>>,
    /// Forwarded requests that the controller has answered in full.
    answered: Vec<ConnectionId>,
    /// The same, if it has fenced some of their steps.
    fenced: Vec<ConnectionId>,
    alarms: Alarms,
    holds: Alarms,
    unsent: Vec<Output>,
    /// The forwarded requests that the audit log has yet to tell of: their first tokens, and their steps.
    untold: Vec<(Rights, u64, Vec<Output>)>,
    /// Steps that wait until the log is written up to there, but not beyond that moment.
    unlogged: VecDeque<(u64, Moment, Vec<Output>)>,
    look_at_log: Option<Moment>,
    audit: Arc<AuditProgress>,
}

impl ForwardedRequests {
    pub fn new(seed: u64, audit: Arc<AuditProgress>) -> Self {
        Self { salt: SmallRng::seed_from_u64(seed).random(), audit, ..Self::default() }
    }

    /// Asks the controller for the steps that have not already failed, and then responds.
    pub fn run<R: Encodable>(
        &mut self,
        now: Now,
        to: Responder,
        mut steps: Vec<Result<Admin, Failure>>,
        response: impl FnOnce(&Image, Outcomes) -> R + Send + 'static,
    ) {
        assert_eq!(to.late_rule, LateRule::Controller, "{:?} changes the cluster", to.header.key);
        refuse_repeats(&mut steps);
        let author = Author(self.salt ^ to.connection.0);
        let fencing_token = to.read_index.map(|issued| FencingToken {
            issued,
            author,
            present_at: to.present_at,
            caller: to.rights.caller(),
        });
        if fencing_token.is_none() {
            // Refusals too were worked out from an image that may be old.
            steps.fill(Err(unconfirmed()));
        }
        let account = to.rights.account();
        let fits = self.memory.total() <= MAX_MEMORY || to.memory <= self.memory.reserved(account);
        let room = if fits { self.steps.room(account) } else { 0 };
        for step in steps.iter_mut().filter(|step| step.is_ok()).skip(room) {
            *step = Err(Failure::new(ErrorCode::ThrottlingQuotaExceeded, "Too many changes are under way."));
        }
        let (connection, first_token, expires) = (to.connection, self.next_token, now.at + FORWARD_TIMEOUT);
        self.next_token += steps.len() as u64;
        let unanswered = steps.iter().flatten().count();
        // One that was refused outright does not wait, and must not take room from those who have rights.
        let memory = if unanswered > 0 { to.memory } else { 0 };
        self.memory.change(account, 0, memory);
        self.steps.change(account, 0, unanswered);
        let is_audited = to.rights.are_audited() && !steps.iter().flatten().all(audit::is_part_of_a_write);
        let audited = is_audited.then(|| to.rights.clone());
        let is_unrepeatable = unanswered > 1 && steps.iter().flatten().any(is_unrepeatable);
        let of_others = self.unsent.len();
        let outcomes = (first_token..).zip(steps).map(|(token, step)| {
            self.unsent.push(Output::Admin { token, admin: step?, fencing_token: fencing_token.clone() });
            self.tokens.insert(token, connection);
            Err(timed_out())
        });
        let outcomes = outcomes.collect();
        self.untold
            .extend(audited.clone().map(|rights| (rights, first_token, self.unsent.split_off(of_others))));
        let finish: Finish =
            Box::new(|image, outcomes, connections| connections.respond(to, &response(image, outcomes)));
        self.forwarded_requests.insert(
            connection,
            ForwardedRequest {
                audited,
                account,
                fencing_token,
                fenced: Vec::new(),
                withheld: None,
                is_unrepeatable,
                outcomes,
                deleted_acls: Vec::new(),
                unheard: BTreeSet::new(),
                first_token,
                unanswered,
                held_until: Moment::START,
                index: 0,
                expires,
                memory,
                finish,
            },
        );
        self.alarms.set(expires, connection);
        if unanswered == 0 {
            self.answered.push(connection);
        }
    }

    /// Keeps the forwarded request that has just begun from being answered before then, unless it was refused outright.
    pub fn hold(&mut self, connection: ConnectionId, until: Moment) {
        if let Some(forwarded_request) = self
            .forwarded_requests
            .get_mut(&connection)
            .filter(|forwarded_request| forwarded_request.unanswered > 0)
        {
            (forwarded_request.unanswered, forwarded_request.held_until) =
                (forwarded_request.unanswered + 1, until);
            self.holds.set(until, connection);
        }
    }

    /// Starts to create a topic with the cluster's defaults. Returns what to tell the client meanwhile.
    pub fn create_on_first_use(&mut self, name: &Arc<str>, rights: &Rights) -> ErrorCode {
        if !Topic::is_legal_name(name) {
            return ErrorCode::InvalidTopicException;
        }
        if topics::is_internal(name) {
            return ErrorCode::UnknownTopicOrPartition;
        }
        if self.audit.is_full() {
            return ErrorCode::LeaderNotAvailable;
        }
        let (token, of_others) = (self.next_token, self.unsent.len());
        self.create_unasked(name, || {
            let partitions = NewPartitions::Placed { count: None, copies: None };
            Admin::CreateTopic { name: name.to_string(), partitions, config: BTreeMap::new() }
        });
        if rights.are_audited() && self.next_token > token {
            self.untold.push((rights.clone(), token, self.unsent.split_off(of_others)));
        }
        ErrorCode::LeaderNotAvailable
    }

    /// Nobody waits for the outcome: the client asks again, and so do we.
    pub fn create_unasked(&mut self, name: &str, creation: impl FnOnce() -> Admin) {
        if self.first_uses.len() < MAX_FIRST_USES && !self.first_uses.values().any(|other| **other == *name) {
            self.first_uses.insert(self.next_token, name.into());
            self.unsent.push(Output::Admin {
                token: self.next_token,
                admin: creation(),
                fencing_token: None,
            });
            self.next_token += 1;
        }
    }

    pub fn handle_image(&mut self, image: &Image) {
        self.steps.set_users(image.access().most_users());
        self.memory.set_users(image.access().most_users());
    }

    pub fn handle_reply(&mut self, token: u64, mut reply: Reply) {
        self.first_uses.remove(&token);
        let Some(connection) = self.tokens.remove(&token) else { return };
        let forwarded_request = self
            .forwarded_requests
            .get_mut(&connection)
            .expect("a forwarded request takes its tokens with it");
        self.steps.change(forwarded_request.account, 1, 0);
        forwarded_request
            .fenced
            .extend(reply.as_mut().err().and_then(|refusal| Some((token, *refusal.fenced.take()?))));
        forwarded_request.outcomes[(token - forwarded_request.first_token) as usize] = reply
            .map(|Done { index, deleted_acls, unheard }| {
                forwarded_request.index = forwarded_request.index.max(index);
                forwarded_request.deleted_acls.extend(deleted_acls);
                forwarded_request.unheard.extend(unheard);
            })
            .map_err(Failure::from);
        self.count_answer(connection);
    }

    fn count_answer(&mut self, connection: ConnectionId) {
        let forwarded_request =
            self.forwarded_requests.get_mut(&connection).expect("a forwarded request takes its hold with it");
        forwarded_request.unanswered -= 1;
        if forwarded_request.unanswered > forwarded_request.withheld.as_ref().map_or(0, Vec::len) {
            return;
        }
        match &mut forwarded_request.withheld {
            _ if !forwarded_request.fenced.is_empty() => self.fenced.push(connection),
            Some(rest) if !rest.is_empty() => self.unsent.append(rest),
            _ => self.answered.push(connection),
        }
    }

    /// The connection's client was still there after the decisions up to this index.
    pub fn handle_present(&mut self, connection: ConnectionId, present_at: u64) {
        let Some(forwarded_request) = self.forwarded_requests.get_mut(&connection) else { return };
        self.steps.change(forwarded_request.account, 0, forwarded_request.fenced.len());
        forwarded_request.unanswered += forwarded_request.fenced.len();
        forwarded_request.fenced.sort_by_key(|&(token, _)| token);
        for (token, fenced) in forwarded_request.fenced.drain(..) {
            forwarded_request.outcomes[(token - forwarded_request.first_token) as usize] = Err(timed_out());
            self.tokens.insert(token, connection);
            let fencing_token = forwarded_request
                .fencing_token
                .clone()
                .map(|fencing_token| FencingToken { present_at, ..fencing_token });
            self.unsent.push(Output::Admin { token, admin: fenced.admin, fencing_token });
        }
    }

    /// Probes the client for the forwarded request's fenced steps, or else lets their refusals stand.
    fn review_fenced(&mut self, now: Moment, connection: ConnectionId, connections: &mut Connections) {
        let fenced = self.forwarded_requests[&connection].fenced.iter();
        let probes: Option<Vec<_>> = connections
            .fence(connection)
            .and_then(|fence| fenced.map(|(_, step)| fence.probe_for_change(now, step)).collect());
        match probes.into_iter().flatten().reduce(Probe::and) {
            Some(probe) => connections.probe(connection, probe),
            None => {
                let refused = self.forwarded_requests.get_mut(&connection).expect("it has just been read");
                // Only an image with the decisions that have fenced its steps can show that they are overwritten.
                refused.index =
                    refused.fenced.iter().map(|(_, step)| step.index).fold(refused.index, u64::max);
                self.answered.push(connection);
            }
        }
    }

    /// No change goes to the controller before its line has left this process, so none can outlive that in a crash.
    fn send_once_logged(&mut self, now: Moment, image: &Image) {
        fn numbered(steps: &[Output]) -> impl Iterator<Item = (u64, &Admin)> {
            steps.iter().filter_map(|step| match step {
                Output::Admin { token, admin, .. } => Some((*token, admin)),
                _ => None,
            })
        }
        for (rights, change, steps) in self.untold.drain(..) {
            let told = numbered(&steps)
                .map(|(token, admin)| format!("({}) {}", token - change + 1, audit::describe(image, admin)));
            rights.audit(|| format!("asks, in change {change}, to {}", Vec::from_iter(told).join("; ")));
            self.unlogged.push_back((self.audit.end(), now + AuditProgress::PATIENCE, steps));
        }
        while let Some((.., steps)) = self.unlogged.pop_front_if(|(end, ..)| !self.audit.holds_back(*end)) {
            self.unsent.extend(steps);
        }
        while let Some((.., steps)) = self.unlogged.pop_front_if(|(_, until, _)| *until <= now) {
            let refusal = Refusal::untried(AuditProgress::UNREAD);
            numbered(&steps).for_each(|(token, _)| self.handle_reply(token, Err(refusal.clone())));
        }
        self.look_at_log = self.unlogged.front().map(|_| now + AuditProgress::LOOK_AGAIN);
    }

    fn send(&mut self, image: &Image, outputs: &mut Vec<Output>) {
        let connection_of = |step: &Output| match step {
            Output::Admin { token, .. } => self.tokens.get(token).copied(),
            _ => None,
        };
        let mut unsent = self.unsent.drain(..).peekable();
        while let Some(connection) = unsent.peek().map(connection_of) {
            let steps = std::iter::from_fn(|| unsent.next_if(|it| connection_of(it) == connection));
            match connection.and_then(|it| self.forwarded_requests.get_mut(&it)) {
                Some(request) if request.withheld.is_none() => {
                    outputs.extend(request.first_round(image, steps.collect()))
                }
                _ => outputs.extend(steps),
            }
        }
    }

    pub fn poll(
        &mut self,
        now: Now,
        image: &Image,
        connections: &mut Connections,
        outputs: &mut Vec<Output>,
    ) {
        self.send_once_logged(now.at, image);
        while let Some(connection) = self.holds.take_due(now.at) {
            self.count_answer(connection);
        }
        self.send(image, outputs);
        while let Some(connection) = self.fenced.pop() {
            self.review_fenced(now.at, connection, connections);
        }
        self.finish(image, connections, |it| it.next_visible(image).or_else(|| it.alarms.take_due(now.at)));
    }

    /// Answers the request that has just been handled if it was refused outright, so that its user is charged for the time.
    pub fn answer_at_once(&mut self, connection: ConnectionId, image: &Image, connections: &mut Connections) {
        let is_refused = |it: &Self| {
            it.answered.last() == Some(&connection) && it.forwarded_requests[&connection].index == 0
        };
        self.finish(image, connections, |it| is_refused(it).then_some(connection));
    }

    fn finish(
        &mut self,
        image: &Image,
        connections: &mut Connections,
        next: impl Fn(&mut Self) -> Option<ConnectionId>,
    ) {
        while let Some(connection) = next(self) {
            let mut forwarded_request =
                self.forwarded_requests.remove(&connection).expect("a forwarded request ends once");
            self.memory.change(forwarded_request.account, forwarded_request.memory, 0);
            self.answered.retain(|&other| other != connection);
            self.alarms.cancel(forwarded_request.expires, connection);
            self.holds.cancel(forwarded_request.held_until, connection);
            for (token, outcome) in (forwarded_request.first_token..).zip(&mut forwarded_request.outcomes) {
                self.steps.change(
                    forwarded_request.account,
                    usize::from(self.tokens.remove(&token).is_some()),
                    0,
                );
                if outcome.is_ok() && image.index < forwarded_request.index {
                    *outcome = Err(timed_out());
                }
            }
            forwarded_request.refuse_whole();
            if let Some(fence) = connections.fence(connection) {
                forwarded_request.confirm_overwritten(image, fence.index_of_request());
            }
            if let Some(rights) = &forwarded_request.audited {
                rights.audit(|| {
                    format!(
                        "is told of change {}: {}",
                        forwarded_request.first_token,
                        audit::sum_up(&forwarded_request.outcomes)
                    )
                });
            }
            let outcomes = Outcomes {
                steps: forwarded_request.outcomes.into_iter(),
                deleted_acls: forwarded_request.deleted_acls,
                unheard: forwarded_request.unheard,
            };
            connections.cancel_probe(connection);
            (forwarded_request.finish)(image, outcomes, connections);
            if !forwarded_request.fenced.is_empty() {
                connections.close(connection, Reason::LateRequest);
            }
        }
    }

    pub fn has(&self, connection: ConnectionId) -> bool {
        self.forwarded_requests.contains_key(&connection)
    }

    pub fn deadline(&self) -> Option<Moment> {
        shoal_base::earliest([self.alarms.next(), self.holds.next(), self.look_at_log])
    }

    fn next_visible(&self, image: &Image) -> Option<ConnectionId> {
        self.answered
            .iter()
            .copied()
            .find(|connection| self.forwarded_requests[connection].index <= image.index)
    }
}

/// Four bytes of a request can name a partition, and a step takes a kilobyte on its way to the controller and
/// back. So each partition gets one step, and a request's cost is bounded by what the cluster holds.
fn refuse_repeats(steps: &mut [Result<Admin, Failure>]) {
    let mut seen = BTreeSet::new();
    for step in steps {
        if let Ok(
            Admin::DeleteRecords { partition, .. }
            | Admin::Reassign { partition, .. }
            | Admin::ElectPreferred(partition)
            | Admin::ElectUnvouched(partition, _),
        ) = step.as_ref().map(Admin::bare)
            && !seen.insert(*partition)
        {
            *step = Err(named_twice());
        }
    }
}

/// Its repeat would take what has been made since, or be told that there was nothing to do.
fn is_unrepeatable(step: &Admin) -> bool {
    matches!(
        step.bare(),
        Admin::CreateTopic { .. }
            | Admin::AddPartitions { .. }
            | Admin::Reassign { replicas: None, .. }
            | Admin::DeleteTopic(_)
            | Admin::DeleteAcls(_)
            | Admin::SetCredential { credential: None, .. }
    )
}

fn timed_out() -> Failure {
    Failure::new(
        ErrorCode::RequestTimedOut,
        "This broker did not hear the outcome in time. The change may still take effect.",
    )
}
