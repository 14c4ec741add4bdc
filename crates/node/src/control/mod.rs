//! The half of a broker that coordinates. It passes events between membership, the quorum and the
//! controller, none of which knows the others.

mod active_controller;
mod addresses;
mod backlog;
mod chronicle;
mod clock;
mod detour;
mod envelope;
mod forwarded_requests;
mod hang_ups;
mod inputs;
mod lifecycle;
mod read_indexes;
mod refusals;
mod revocations;
mod tickles;
mod versions;
mod vitals;

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use shoal_api::Troubles;
use shoal_base::{
    BrokerId, ClusterId, Moment, Now, PeerHealth, RoundTrip, Sender, Stall, Version, Work, earliest, mark,
};
use shoal_disk::Disk;
use shoal_membership::{self as membership, Membership, Way};
use shoal_metadata::{AgeClock, BrokerState, Delta, Image, Issued, QuorumStatus, RecalledConfigs, Request};
use shoal_quorum::{self as quorum, Quorum, StartError};
use shoal_status::Sample;

use self::active_controller::ActiveController;
use self::addresses::Addresses;
pub use self::addresses::{ADDRESS_JOB_LIMIT, ADDRESS_LEASE, AddressAction, AddressJob, MOST_ADDRESS_JOBS};
use self::backlog::Backlog;
use self::clock::Clock;
use self::detour::Detour;
use self::envelope::{ForwardedRequest, Letter};
use self::forwarded_requests::ForwardedRequests;
use self::hang_ups::HangUps;
pub use self::inputs::ControlInput;
use self::lifecycle::{Circumstances, Lifecycle};
use self::read_indexes::OwnReads;
use self::revocations::Revocations;
use self::tickles::Tickles;
use self::versions::VersionGate;
use self::vitals::Vitals;
use crate::{Config, ToData};

/// A broker that has lacked its peers' metadata for this long gives clients none of its own.
const STALE_AFTER: Duration = Duration::from_secs(5);
/// A broker whose last turn is older than this may have been fenced since.
const STATUS_LASTS: Duration = Duration::from_secs(3);
/// After such a pause, it takes this long for word from before it to run out, or for a controller to miss its voters.
const TIME_TO_WAKE: Duration = Duration::from_secs(4);
const FIRST_COMPLAINT: Duration = Duration::from_secs(3);
const NEXT_COMPLAINT: Duration = Duration::from_secs(15);

pub enum ControlOutput {
    Datagram(SocketAddr, Bytes),
    /// Best effort, over a connection that is kept.
    Message(SocketAddr, Bytes),
    /// A bare TCP connect, to hear what the kernel there says.
    Knock(SocketAddr),
    /// To be run in order, one at a time.
    Disk(quorum::Job),
    /// To be answered by [`ControlInput::Address`]. Jobs for different addresses run side by side.
    Address(AddressJob),
    /// To be answered at once by [`ControlInput::LookedForAddress`].
    LookForAddress(IpAddr),
    /// Provoke a packet from each of these clients on its connection to `server`, an address that is now here.
    Tickle {
        server: SocketAddr,
        clients: Vec<SocketAddr>,
    },
    /// Tell every client that its connection has ended, without the help of the data thread.
    HangUp,
    Data(ToData),
    Exit(Result<(), String>),
}

pub struct ControlPlane {
    me: Sender,
    seed: u64,
    quorum: Quorum,
    membership: Membership,
    /// While this broker leads the quorum, at a cluster version at which it serves.
    active_controller: Option<ActiveController>,
    versions: VersionGate,
    lifecycle: Lifecycle,
    addresses: Addresses,
    tickles: Tickles,
    vitals: Vitals,
    hang_ups: HangUps,
    refusals: refusals::RefusalReports,
    forwarded_requests: ForwardedRequests,
    revocations: Revocations,
    own_reads: OwnReads,
    detour: Detour,
    backlog: Backlog<(Sender, Letter)>,
    clock: Clock,
    age: AgeClock,
    /// Whether the data plane has had its first image.
    serving: bool,
    /// Until then, by all that the disk held at the start. It lacks the passwords that the last run saw replaced.
    stored_image: Option<Image>,
    /// What membership and the data plane were last told.
    roster: (Vec<BrokerId>, Option<BrokerId>),
    status: QuorumStatus,
    /// The last controller that said that its decisions do not commit, and the index at which they stand.
    stuck_controller: Option<(Sender, u64)>,
    /// As of the last health check.
    round_trip: RoundTrip,
    complain_at: Option<Moment>,
    next_word_of_copies: Moment,
    polled_at: Moment,
    /// Until then, what it believes of the controller may be from before a long pause.
    doubtful_until: Option<Moment>,
    /// One part has had an input from another since it was last polled.
    stirred: bool,
    outputs: Vec<ControlOutput>,
}

impl ControlPlane {
    /// Blocks while it reads the metadata log.
    pub fn recover(config: &Config, disk: &dyn Disk, now: Now) -> Result<Self, StartError> {
        let Config { registration, join, pinned, logs_of, take_over, seed, .. } = config.clone();
        let (me, rack) = (registration.sender(), registration.rack.clone());
        let version = config.versions.newest;
        let of_quorum = quorum::Config { me, rack, join, pinned, logs_of, take_over, version, seed };
        let quorum = Quorum::recover(of_quorum, disk, now)?;
        let versions = VersionGate::new(now.at, config.versions, &quorum);
        Ok(Self {
            me,
            seed,
            age: AgeClock::new(now.at, quorum.image()),
            stored_image: config.policy.authenticates().then(|| quorum.image_at_end_of_log()).flatten(),
            quorum,
            membership: Membership::new(me, seed, now),
            active_controller: None,
            versions,
            addresses: Addresses::new(&registration, config.leases_addresses),
            tickles: Tickles::new(me, config.client_port),
            lifecycle: Lifecycle::new(registration, config.versions, config.listeners.clone()),
            refusals: refusals::RefusalReports::default(),
            vitals: Vitals::default(),
            hang_ups: HangUps::default(),
            forwarded_requests: ForwardedRequests::default(),
            revocations: Revocations::default(),
            own_reads: OwnReads::default(),
            detour: Detour::default(),
            backlog: Backlog::default(),
            clock: Clock::default(),
            serving: false,
            roster: (Vec::new(), None),
            status: QuorumStatus::default(),
            stuck_controller: None,
            round_trip: RoundTrip::default(),
            complain_at: None,
            next_word_of_copies: now.at,
            polled_at: now.at,
            doubtful_until: None,
            stirred: false,
            outputs: Vec::new(),
        })
    }

    /// `None` until this broker has founded or joined one.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.quorum.cluster()
    }

    pub fn report(&self) -> quorum::Report {
        self.quorum.report()
    }

    pub fn image(&self) -> &Image {
        self.quorum.image()
    }

    pub fn status(&self) -> &QuorumStatus {
        &self.status
    }

    /// For the driver's own waits for peers.
    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    /// Costs no more than a few clones, whatever the cluster's size.
    pub fn sample(&self, now: Moment) -> Sample {
        let moves = self
            .active_controller
            .as_ref()
            .map(|active_controller| active_controller.controller.load_moves())
            .unwrap_or_default();
        let is_current =
            now - self.polled_at < STATUS_LASTS && self.doubtful_until.is_none_or(|until| now >= until);
        let controller = self.status.controller.filter(|_| is_current);
        Sample {
            me: self.me.id,
            registered: self.serving,
            image: self.image().clone(),
            age: self.age.age(now),
            quorum: QuorumStatus { controller, ..self.status.clone() },
            waiting: self.waiting_for(),
            stall: self.stall(now),
            without_udp: self.membership.peers_without_udp(now),
            cannot_commit: self.cannot_commit(now),
            rights_have_lapsed: self.vitals.load.rights_lapse_at.is_some_and(|at| at <= now),
            lagged_ago: self.vitals.lagged_at.map(|at| now - at),
            load: self.vitals.load.clone(),
            has_recovered: self.vitals.has_started,
            leaders_moved_for_load: moves.leaders,
            copies_moved_for_load: moves.replicas,
            data_thread_silent_for: self.vitals.silent_for(now),
            floating: self.addresses.sample(),
            clock_ahead_ms: self.clock.ahead_ms(),
        }
    }

    /// Asks for a read index. Returns the number by which [`Self::has_read`] knows it. The question is not repeated.
    pub fn begin_read(&mut self, now: Now) -> u64 {
        let number = self.own_reads.next_number();
        self.ask(now, Request::UrgentReadIndex(number));
        number
    }

    /// Whether the image has every decision from before that read began.
    pub fn has_read(&self, number: u64) -> bool {
        self.own_reads.has_read(number, self.image().index)
    }

    /// See [`Membership::pongs`].
    pub fn pongs(&self) -> u64 {
        self.membership.pongs()
    }

    /// See [`Quorum::is_trusted`].
    pub fn is_trusted(&self) -> bool {
        self.quorum.is_trusted()
    }

    pub fn poll(&mut self, now: Now, outputs: &mut Vec<ControlOutput>) {
        if self.membership.is_reverted() {
            return outputs.push(exit_of_a_reverted_run());
        }
        self.excuse_last_turn(now.at);
        if now.at - std::mem::replace(&mut self.polled_at, now.at) >= STATUS_LASTS {
            self.doubtful_until = Some(now.at + TIME_TO_WAKE);
        }
        let is_health_check_due = self.vitals.poll(now.at, self.quorum.image().index);
        if is_health_check_due || self.membership.has_news_of_clocks() {
            self.compare_clocks(now);
        }
        self.spread_round_trip(now.at, is_health_check_due);
        if is_health_check_due {
            self.begin_health_check(now.at);
            self.tell_if_stuck(now.at);
            self.report_refusals(now);
            self.recall_configs(now);
            self.leave_client_list(now.at);
            self.outputs.extend(self.addresses.expected().map(ControlOutput::LookForAddress));
        }
        let stall = self.stall(now.at);
        self.membership.set_stall(stall);
        self.report_health(now, PeerHealth::default());

        while let Some((from, letter)) = self.backlog.take() {
            self.handle_letter(now, from, self.cluster(), letter);
        }

        // Evidence, election, verdict and commit follow each other without a turn of the driver between.
        self.stirred = true;
        while std::mem::take(&mut self.stirred) {
            // A slow controller is better than none, so a stalled broker stands again once there is none.
            let is_unfit = self.membership.is_unfit_to_control(self.quorum.stalled_for(now.at));
            let defers = is_unfit && self.quorum.controller().is_some();
            self.quorum.step_aside(defers || self.lifecycle.has_handed_over());
            self.poll_quorum(now);
            // The data thread must not see this image, by which it may lead.
            if self.lifecycle.is_reverted(self.quorum.image()) {
                return outputs.push(exit_of_a_reverted_run());
            }
            if let Err(reason) = self.versions.check(now.at, self.image().version) {
                return outputs.push(ControlOutput::Exit(Err(reason)));
            }
            self.spread_news(now);
            self.poll_membership(now);
            self.poll_addresses(now);
            self.poll_lifecycle(now, stall.is_some());
            self.poll_forwarded_requests(now);
            self.poll_revocations(now);
            self.poll_self_raise(now);
            self.poll_active_controller(now);
        }
        let steps = self.tickles.poll(now.at, self.quorum.image(), |ip| self.addresses.holds(ip));
        self.take_tickle_steps(steps);
        let is_fenced = self.image().broker_state(self.me.id) == Some(BrokerState::Fenced);
        if self.hang_ups.is_due(now.at, self.vitals.silent_for(now.at), is_fenced) {
            self.outputs.push(ControlOutput::HangUp);
        }
        self.complain_if_waiting(now.at);
        self.backlog.end_turn();
        outputs.append(&mut self.outputs);
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.quorum.deadline(),
            self.backlog.deadline(),
            self.quorum.cluster().and_then(|_| self.membership.deadline()),
            self.active_controller
                .as_ref()
                .and_then(|active_controller| active_controller.deadline(&self.quorum)),
            self.lifecycle.deadline(),
            self.addresses.deadline(),
            self.tickles.deadline(),
            self.forwarded_requests.deadline(self.polled_at),
            self.revocations.deadline(),
            Some(self.vitals.deadline(self.polled_at)),
        ])
    }

    fn spread_round_trip(&mut self, now: Moment, is_health_check_due: bool) {
        let pinged = self.roster.0.iter().copied().filter(|&id| self.membership.has_heard(now, id));
        self.quorum.set_network(self.membership.round_trip_of_votes(), pinged);
        let round_trip = self.membership.round_trip();
        if is_health_check_due && std::mem::replace(&mut self.round_trip, round_trip) != round_trip {
            mark!("node: a slow network stretches the waits for peers", if !round_trip.longest.is_zero());
            self.vitals.round_trip = round_trip;
            self.outputs.push(ControlOutput::Data(ToData::RoundTrip(round_trip)));
        }
    }

    /// A controller that spends long on a large decision must not take that for a stall of its data thread, and resign.
    fn excuse_last_turn(&mut self, now: Moment) {
        if self.active_controller.is_some() {
            self.vitals.excuse_turn(now - self.polled_at);
        }
    }

    fn stall(&self, now: Moment) -> Option<Stall> {
        self.addresses.stall(now).or_else(|| self.vitals.stall(now, self.quorum.stalled_for(now)))
    }

    /// The report goes both by UDP and by TCP, since the fault that it tells of may stop either.
    fn report_health(&mut self, now: Now, peers: PeerHealth) {
        let report =
            self.vitals.report(now.at, self.stall(now.at), peers, || self.quorum.image().brokers().count());
        if let Some(report) = report.filter(|_| self.serving) {
            self.membership.send_health(now, report.clone());
            self.ask(now, Request::ReportHealth(report));
        }
    }

    fn recall_configs(&mut self, now: Now) {
        let lost = self.quorum.lost_history();
        if let Some(recalled) =
            lost.and_then(|it| RecalledConfigs::of(&it.image, it.shared_until, self.image()))
        {
            self.ask(now, Request::RecallConfigs(recalled));
        }
    }

    fn cannot_commit(&self, now: Moment) -> bool {
        let stands = |(from, index)| self.quorum.controller() == Some(from) && self.image().index == index;
        self.active_controller
            .as_ref()
            .map_or(self.stuck_controller.is_some_and(stands), |it| it.cannot_commit(now))
    }

    /// The word needs no taking back: the next entry that commits ends it.
    fn tell_if_stuck(&mut self, now: Moment) {
        if self.active_controller.is_some() && self.cannot_commit(now) && self.image().version >= Version::V13
        {
            let others = self.image().brokers().filter(|it| it.is_live() && it.id() != self.me.id);
            for to in Vec::from_iter(others.map(|it| it.registration.sender().address)) {
                self.post(to, &Letter::CannotCommit(self.image().index));
            }
        }
    }

    fn waiting_for(&self) -> Option<String> {
        self.quorum.waiting_for().or_else(|| self.obstacle_to_admission())
    }

    fn obstacle_to_admission(&self) -> Option<String> {
        self.waiting_for_raise().or_else(|| self.addresses.waiting_for(self.image()))
    }

    fn begin_health_check(&mut self, now: Moment) {
        self.stored_image.take_if(|it| self.serving || it.index <= self.quorum.image().index);
        let newest = self.stored_image.as_ref().unwrap_or(self.image());
        let troubles = Troubles {
            waiting: self.waiting_for(),
            stall: self.stall(now),
            without_udp: self.membership.peers_without_udp(now),
            lacks_metadata: self.vitals.metadata_stall(now).is_some_and(|stall| stall.lasted > STALE_AFTER),
            cannot_commit: self.cannot_commit(now),
            busiest: self.vitals.load.busiest.clone(),
            awaited_by_raise: self.awaited_by_raise(),
            unconfirmed: (!self.serving).then(|| Box::new(newest.clone())),
        };
        self.outputs.push(ControlOutput::Data(ToData::HealthCheck(troubles)));
        // The metadata disk is mostly idle, and would look well between one entry and the next.
        if self.image().broker_state(self.me.id) == Some(BrokerState::Demoted(Work::MetadataDisk)) {
            self.quorum.probe_disk();
        }
    }

    fn poll_quorum(&mut self, now: Now) {
        let mut outputs = Vec::new();
        self.quorum.poll(now, &mut outputs);
        // An entry goes to eight children, and a rack's is megabytes long. They share one envelope.
        let mut last: Option<(quorum::Message, Bytes)> = None;
        for output in outputs {
            match output {
                quorum::Output::Send { to, message } => {
                    last.take_if(|(sent, _)| *sent != message);
                    let (_, sealed) = last.get_or_insert_with(|| {
                        (
                            message.clone(),
                            self.seal(self.quorum.site(Some(&message)), &Letter::Quorum(message)),
                        )
                    });
                    self.outputs.push(ControlOutput::Message(to, sealed.clone()));
                }
                quorum::Output::Disk(job) => self.outputs.push(ControlOutput::Disk(job)),
                quorum::Output::Knock(address) => self.outputs.push(ControlOutput::Knock(address)),
                quorum::Output::Fatal(reason) => self.outputs.push(ControlOutput::Exit(Err(reason))),
            }
        }
        self.keep_office(now);
    }

    fn keep_office(&mut self, now: Now) {
        self.age.follow(now.at, self.quorum.image());
        let term = self.quorum.leading().filter(|_| !self.awaits_raise());
        if self.active_controller.as_ref().map(|active_controller| active_controller.term) != term {
            self.active_controller = term.map(|term| {
                ActiveController::new(self.me.id, term, self.seed, self.clock.correct(now), self.age)
            });
            let on_record = self.quorum.image().broker(self.me.id).map(|it| it.incarnation());
            if let Some(active_controller) = &mut self.active_controller
                && on_record.is_some_and(|run| run != self.me.incarnation)
            {
                active_controller.controller.handle_own_restart(now);
            }
        }
    }

    fn spread_news(&mut self, now: Now) {
        let delta = self.quorum.take_delta();
        let image = self.quorum.image();
        let me = image.broker(self.me.id).filter(|it| it.incarnation() == self.me.incarnation);
        self.vitals.note_broker_state(now.at, me.map(|it| it.health.broker_state));
        let roster = (self.quorum.voters(), self.quorum.controller().map(|controller| controller.id));
        if delta.is_some() || roster != self.roster {
            self.membership.handle_roster(now, image, &roster.0, roster.1);
            self.roster = roster;
        }

        let status = self.quorum.status(now);
        if status != self.status {
            self.status = status.clone();
            self.outputs.push(ControlOutput::Data(ToData::Quorum(status)));
        }
        if let Some(delta) = delta.filter(|_| image.is_current(self.me.id, self.me.incarnation)) {
            let first = !std::mem::replace(&mut self.serving, true);
            if first {
                tracing::info!(broker = %self.me.id, cluster = %image.cluster, "registered");
            }
            let (image, delta) = (Box::new(image.clone()), if first { Delta::everything() } else { delta });
            if first {
                self.compare_clocks(now);
            }
            self.outputs.push(ControlOutput::Data(ToData::Image(image, delta)));
        }
    }

    fn poll_membership(&mut self, now: Now) {
        if self.cluster().is_none() {
            return;
        }
        let mut outputs = Vec::new();
        self.membership.poll(now, &mut outputs);
        for output in outputs {
            match output {
                membership::Output::Send { to, message, way: Way::Tcp } => {
                    self.post(to, &Letter::Datagram(message))
                }
                membership::Output::Send { to, message, way: Way::Udp } => {
                    self.outputs
                        .push(ControlOutput::Datagram(to, self.seal(self.quorum.site(None), &message)));
                }
                membership::Output::Knock(address) => self.outputs.push(ControlOutput::Knock(address)),
                membership::Output::Lost(broker) => {
                    self.quorum.handle_lost(now, broker);
                    self.stirred = true;
                }
                membership::Output::Overdue(broker) => {
                    self.quorum.handle_overdue(now, broker);
                    self.stirred = true;
                }
                membership::Output::NewerIndex { index, at } => {
                    self.vitals.handle_newer_index(now.at, index);
                    self.quorum.handle_newer_index(now, index, at);
                    self.stirred = true;
                }
                membership::Output::Health(from, report) => {
                    self.take_request(now, from, from, Request::ReportHealth(report))
                }
                membership::Output::Verdict(verdict) => {
                    if let Some(active_controller) = &mut self.active_controller {
                        active_controller.controller.handle_verdict(now, verdict);
                    }
                }
            }
        }
    }

    fn poll_addresses(&mut self, now: Now) {
        let is_informed = self.status.controller.is_some() && self.vitals.metadata_stall(now.at).is_none();
        let jobs = self.addresses.poll(now.at, self.quorum.image(), is_informed);
        self.outputs.extend(jobs.into_iter().map(ControlOutput::Address));
        for report in self.addresses.reports(now.at, self.quorum.image()) {
            self.ask(now, report);
        }
    }

    fn leave_client_list(&mut self, now: Moment) {
        let steps = self.tickles.leave_list(now, self.quorum.image());
        self.take_tickle_steps(steps);
    }

    fn take_tickle_steps(&mut self, steps: Vec<tickles::Step>) {
        for step in steps {
            match step {
                tickles::Step::Send(to, list) => self.post(to, &Letter::Clients(list)),
                tickles::Step::SendAddition(to, list) => self.post(to, &Letter::NewClients(list)),
                tickles::Step::Tickle(list) => {
                    self.outputs.push(ControlOutput::Tickle { server: list.server, clients: list.clients });
                }
            }
        }
    }

    fn poll_lifecycle(&mut self, now: Now, late: bool) {
        let stalled = !self.vitals.has_started || self.vitals.data_thread_stall(now.at).is_some();
        let (image, controller) = (self.quorum.image(), self.status.controller);
        let (disk_full, awaits_anchors) = (self.vitals.disk_full, self.quorum.awaits_anchors());
        let address = self.addresses.own_address(now.at, image);
        let is_vote_in_doubt = self.quorum.may_have_forgotten();
        let world = Circumstances {
            image,
            controller,
            stalled,
            late,
            disk_full,
            awaits_anchors,
            is_vote_in_doubt,
            were_folders_moved: self.quorum.were_folders_moved(),
            address,
        };
        match self.lifecycle.poll(now.at, &world) {
            Some(lifecycle::Step::Ask(request)) => self.ask(now, *request),
            Some(lifecycle::Step::Exit(outcome)) => self.outputs.push(ControlOutput::Exit(outcome)),
            None => {}
        }
    }

    fn poll_forwarded_requests(&mut self, now: Now) {
        for step in self.forwarded_requests.poll(now.at, self.quorum.controller()) {
            match step {
                forwarded_requests::Step::Send(to, token, admin, fencing_token) => {
                    self.send(
                        now,
                        to,
                        Letter::Admin(ForwardedRequest { origin: self.me, token }, admin, fencing_token),
                    );
                }
                forwarded_requests::Step::Fail(token, reply) => {
                    self.outputs.push(ControlOutput::Data(ToData::AdminReply(token, reply)));
                }
            }
        }
    }

    fn poll_revocations(&mut self, now: Now) {
        for step in self.revocations.poll(now.at, self.quorum.image()) {
            match step {
                revocations::Step::AskIndex(of) => self.send(now, of, Letter::AskIndex),
                revocations::Step::Reply(token, done) => {
                    self.outputs.push(ControlOutput::Data(ToData::AdminReply(token, Ok(done))));
                }
            }
        }
    }

    fn poll_active_controller(&mut self, now: Now) {
        let Some(active_controller) = &mut self.active_controller else { return };
        if self.membership.doubts_a_rack() {
            active_controller.expect_verdict(now, self.quorum.image());
        }
        active_controller.controller.handle_stalls(now, self.membership.last_stalls(now.at));
        let could_propose = self.quorum.can_propose();
        let read_indexes = active_controller
            .read_indexes
            .take_due(&self.quorum, Issued { term: active_controller.term, at: now.at });
        let replies = active_controller.poll(self.clock.correct(now), &mut self.quorum);
        self.stirred |= could_propose && !self.quorum.can_propose();
        for (via, read_index) in read_indexes {
            self.send(now, via, Letter::ReadIndex(read_index));
        }
        for (forwarded_request, reply) in replies {
            self.send(now, forwarded_request.origin, Letter::AdminReply(forwarded_request, Some(reply)));
        }
    }

    fn complain_if_waiting(&mut self, now: Moment) {
        if self.status.controller.is_some() && self.obstacle_to_admission().is_none() {
            self.complain_at = None;
        } else if *self.complain_at.get_or_insert(now + FIRST_COMPLAINT) <= now {
            self.complain_at = Some(now + NEXT_COMPLAINT);
            tracing::warn!("{}", self.waiting_for().as_deref().unwrap_or("no controller is in reach"));
        }
    }

    fn ask(&mut self, now: Now, request: Request) {
        let controller = self.quorum.controller();
        // A broker that hears of no controller may be the only one that does not, and the voters may still hear it.
        if controller
            .is_none_or(|controller| controller != self.me && self.detour.is_needed(now.at, self.round_trip))
        {
            let is_other = |&id: &_| Some(id) != controller.map(|it| it.id) && id != self.me.id;
            let others = self.quorum.voters().into_iter().filter(is_other);
            let addresses = others.filter_map(|id| Some(self.image().broker(id)?.registration.peer_address));
            let mut addresses = Vec::from_iter(addresses);
            if request.is_routine(self.image()) {
                addresses = Vec::from_iter(self.detour.next_of(&addresses));
            }
            let letter = Letter::Detour(self.me, request.clone());
            addresses.into_iter().for_each(|address| self.post(address, &letter));
        }
        if let Some(controller) = controller {
            self.send(now, controller, Letter::Request(request));
        }
    }

    fn send(&mut self, now: Now, to: Sender, letter: Letter) {
        if to == self.me {
            self.handle_letter(now, self.me, self.quorum.cluster(), letter);
        } else {
            self.post(to.address, &letter);
        }
    }

    fn post(&mut self, to: SocketAddr, letter: &Letter) {
        self.outputs.push(ControlOutput::Message(to, self.seal(self.quorum.site(None), letter)));
    }
}

/// Only a new run is a suspect, which others must vouch for.
fn exit_of_a_reverted_run() -> ControlOutput {
    let reason = "this broker has forgotten what others remember, as if it had been put back to a snapshot; start it again";
    ControlOutput::Exit(Err(reason.to_owned()))
}
