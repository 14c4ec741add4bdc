//! The data thread: clients, replication links and the log store.
//!
//! A [turn](shoal_node::turn) reads the links, starts a sync, serves the clients that the scheduler picks, polls the data plane once, and
//! writes each socket once. The busier the broker, the more a turn gathers, and the less each message
//! costs. A busy broker gives its sockets to [`IoThreads`], and then only decides. One with time to spare waits for a quick
//! sync itself, while a [`SyncWatchdog`] covers for it, unless it is idle enough to afford a hand-over.

mod bulk;
mod clients;
mod connection;
mod deciders;
mod disk;
mod dismissal;
mod io_threads;
mod links;
mod object_store;
mod parse_pool;
mod rhythm;
mod sync_watchdog;
#[cfg(test)]
mod tests;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use shoal_base::{Moment, Now, earliest};
use shoal_disk::Disk;
use shoal_node::storage::Job;
use shoal_node::turn::{self, Host, Parts, Pause};
use shoal_node::{
    ConnectionId, ControlInput, DataInput, DataOutput, DataOutputs, DataPlane, FromData, ParseJob, ToClient,
    ToData,
};

use self::bulk::BulkConnections;
use self::clients::Clients;
pub use self::clients::Limits;
use self::connection::Connection;
pub use self::deciders::DeciderOptions;
use self::deciders::DeciderThreads;
use self::disk::DiskLanes;
use self::io_threads::IoThreads;
pub use self::io_threads::Reports;
use self::links::Links;
use self::object_store::ObjectStoreLane;
use self::parse_pool::ParsePool;
use self::rhythm::Rhythm;
use self::sync_watchdog::SyncWatchdog;
use crate::certificates::Certificates;
use crate::events::{Mailbox, Reactor, Source};
use crate::health_check::HealthCheck;
use crate::listeners::Terms;
use crate::log_throttle::LogThrottle;
use crate::mail::{ControlMail, DataMail};
use crate::net::{Listener, Port, Scratch};
use crate::tls_acceptor::TlsAcceptor;
use crate::workers::Workers;
use crate::{Error, certified_clients, clock};

/// Handing over a shorter sync gains a write about 2 ms at most, and costs up to twice the CPU.
const WORTH_HANDING_OVER: Duration = Duration::from_micros(750);
/// The longest that a disk can hold up clients and links.
const PATIENCE_WITH_A_SYNC: Duration = Duration::from_millis(5);

pub struct DataLoop {
    plane: DataPlane,
    reactor: Reactor<DataMail>,
    control: Mailbox<ControlMail>,
    parsers: ParsePool,
    disk: DiskLanes,
    object_store: Option<ObjectStoreLane>,
    passwords: Workers,
    /// Each client port is in one of these two: it refuses connections until the broker can answer them.
    ports: Vec<(Port, Terms)>,
    listeners: Vec<(Listener, Terms)>,
    /// It is opened by whoever adds the floating address, which comes before the broker registers.
    floating_port: Option<(Port, Terms)>,
    /// A port with TLS goes to a TLS acceptor instead.
    certificates: Option<Certificates>,
    /// It checks nobody, and so must not begin to serve a cluster that has users or ACLs.
    needs_open_cluster: bool,
    clients: Clients,
    busyness: LogThrottle,
    stopwatch: clock::Stopwatch,
    links: Links,
    bulk: BulkConnections,
    scratch: Scratch,
    io_threads: IoThreads,
    deciders: DeciderThreads,
    tls_acceptors: Vec<Mailbox<HealthCheck>>,
    stop_by: Option<Moment>,
    /// Of the next turn.
    deadline: Option<Moment>,
    turn_began: Moment,
    rhythm: Rhythm,
    /// These are empty between turns.
    mail: Vec<DataMail>,
    inputs: Vec<DataInput>,
    outputs: DataOutputs,
}

impl DataLoop {
    pub fn new(
        plane: DataPlane,
        reactor: Reactor<DataMail>,
        control: Mailbox<ControlMail>,
        disk: Arc<dyn Disk>,
        ports: Vec<(Port, Terms)>,
        certificates: Option<Certificates>,
        limits: Limits,
    ) -> Self {
        let disk = DiskLanes::new(disk, plane.replicas().syncs(), reactor.mailbox());
        Self {
            deciders: DeciderThreads::new(plane.deciding(), disk.wal.clone(), reactor.mailbox()),
            plane,
            parsers: ParsePool::new(limits.clients.parsers, reactor.mailbox()),
            disk,
            object_store: None,
            passwords: Workers::new("passwords", 1),
            io_threads: IoThreads::for_spare_cores(reactor.mailbox()),
            bulk: BulkConnections::new(reactor.mailbox()),
            reactor,
            control,
            ports,
            listeners: Vec::new(),
            floating_port: None,
            certificates,
            needs_open_cluster: false,
            clients: Clients::new(limits),
            busyness: LogThrottle::default(),
            stopwatch: clock::Stopwatch::default(),
            links: Links::new(shoal_node::LARGEST_FRAME),
            scratch: Scratch::default(),
            tls_acceptors: Vec::new(),
            stop_by: None,
            deadline: Some(Moment::START),
            turn_began: Moment::START,
            rhythm: Rhythm::default(),
            mail: Vec::new(),
            inputs: Vec::new(),
            outputs: DataOutputs::default(),
        }
    }

    pub fn with_floating_port(self, floating_port: Option<(Port, Terms)>) -> Self {
        Self { floating_port, ..self }
    }

    pub fn with_object_store(mut self, bucket: Option<shoal_bucket::Bucket>) -> Self {
        if let Some(bucket) = bucket {
            self.plane.use_object_store(bucket.location().to_owned());
            self.object_store = Some(ObjectStoreLane::new(bucket, self.reactor.mailbox()));
        }
        self
    }

    pub fn with_deciders(mut self, options: DeciderOptions) -> Self {
        self.deciders.are_always_away = options.are_always_away;
        self
    }

    pub fn only_in_an_open_cluster(self, needs_open_cluster: bool) -> Self {
        Self { needs_open_cluster, ..self }
    }

    pub fn run(self) -> Result<(), Error> {
        let standby = Arc::new(SyncWatchdog::new().map_err(Error::System)?);
        let (other, theirs) = (thread::Builder::new().name("standby".into()), Arc::clone(&standby));
        other.spawn(move || Self::stand_by(&theirs)).map_err(Error::System)?;
        crate::recycling::begin_on_this_thread();
        let (mut this, account) = (Box::new(self), clock::ThreadAccount::of_this_thread());
        loop {
            let now = clock::moment();
            this.io_threads.review(now, this.clients.scheduler.backlog());
            let are_away = this.deciders.review(now, this.io_threads.have_all_sockets());
            if are_away != this.plane.replicas().are_away() {
                tracing::debug!(are_away, "the deciders move");
                this.plane.set_deciders_away(clock::now(), are_away);
                this.disk.wal.await_starters();
                this.deadline = Some(Moment::START);
            }
            this.plane.review_pace(now, || account.times(this.io_threads.are_employed()));
            match this.begin_turn() {
                Some(sync) if this.may_wait_for_syncs() && this.disk.is_quick(&sync) => {
                    this = this.wait_for(sync, &standby);
                }
                sync => sync.into_iter().for_each(|sync| this.hand_over(sync)),
            }
            if let ControlFlow::Break(outcome) = this.finish_turn() {
                return outcome;
            }
        }
    }

    /// The turns of one that has I/O threads are short too, but those would wait for it.
    fn may_wait_for_syncs(&self) -> bool {
        let hands_over =
            self.plane.hands_syncs_over(self.turn_began) && self.disk.mean_sync() > WORTH_HANDING_OVER;
        self.rhythm.are_turns_short()
            && !self.io_threads.are_employed()
            && !self.plane.replicas().are_away()
            && !hands_over
    }

    fn stand_by(standby: &SyncWatchdog<Box<Self>>) {
        loop {
            let mut this = standby.take_over();
            this.deadline = Some(Moment::START);
            while !standby.is_wanted_back() {
                this.begin_turn().into_iter().for_each(|sync| this.hand_over(sync));
                if let ControlFlow::Break(outcome) = this.finish_turn() {
                    return this.control.send(ControlMail::DataEnded(outcome));
                }
            }
            standby.give_back(this);
        }
    }

    /// Returns the turn's sync, if it has one.
    fn begin_turn(&mut self) -> Option<Job> {
        let is_left_over = self.plane.wants_sync();
        self.deciders.note_turn(None);
        self.reactor.wait(self.deadline, &mut self.mail);
        self.turn_began = clock::moment();
        self.deciders.note_turn(Some(self.turn_began));
        self.plane.wish_for_pace(self.rhythm.beat());
        self.take_in();
        self.rhythm.note_work(clock::moment() - self.turn_began);
        // A sync that the thread would wait for is left to the next turn if that follows at once. What has just come in is
        // then passed on before the sync, and not after it.
        let is_put_off = !is_left_over
            && self.plane.wants_sync()
            && self.may_wait_for_syncs()
            && self.disk.are_syncs_quick()
            && self.plane.pace(self.turn_began).is_zero();
        if is_put_off { None } else { self.plane.next_sync(clock::now()) }
    }

    fn hand_over(&mut self, sync: Job) {
        self.rhythm.note_sync(None);
        self.disk.wal.run(sync);
    }

    fn wait_for(self: Box<Self>, sync: Job, standby: &SyncWatchdog<Box<Self>>) -> Box<Self> {
        let (sync, mailbox) = (self.disk.wal.prepare(sync), self.reactor.mailbox());
        standby.put_down(self, PATIENCE_WITH_A_SYNC);
        let began = clock::moment();
        let (done, baton) = sync();
        let mut this = standby.pick_up(|| done.into_iter().for_each(|done| mailbox.send(done)));
        drop(baton);
        let ended = clock::moment();
        this.rhythm.note_sync(Some(ended - began));
        this.reactor.wait(Some(Moment::START), &mut this.mail);
        this.take_in();
        this.rhythm.note_work(clock::moment() - ended);
        this
    }

    fn finish_turn(&mut self) -> ControlFlow<Result<(), Error>> {
        let outcome = self.serve_and_rest();
        match self.stop_by {
            None if outcome.is_ok() => return ControlFlow::Continue(()),
            Some(until) if outcome.is_ok() => self.wind_down(until),
            _ => {}
        }
        ControlFlow::Break(outcome)
    }

    /// All that the last wait found, but for the clients' requests.
    fn take_in(&mut self) {
        self.note_events();
        self.open_mail();
        self.links.read(&mut self.scratch, &mut self.inputs);
        self.handle_inputs(clock::now());
    }

    fn open_mail(&mut self) {
        let (mut mail, mut inputs) = (mem::take(&mut self.mail), mem::take(&mut self.inputs));
        mail.drain(..).for_each(|mail| self.open(mail, &mut inputs));
        (self.mail, self.inputs) = (mail, inputs);
    }

    fn handle_inputs(&mut self, now: Now) {
        for input in self.inputs.drain(..) {
            let change =
                if let DataInput::Control(word) = &input { word.index_if_brokers_changed() } else { None };
            if let (DataInput::Control(ToData::Date(date)), Some(certificates)) = (&input, &self.certificates)
            {
                certificates.set_date(date.clone());
            }
            self.plane.handle(now, input);
            if let Some(index) = change {
                tracing::debug!(index, turn = ?(clock::moment() - now.at), "a change of brokers is in force");
            }
        }
    }

    fn serve_and_rest(&mut self) -> Result<(), Error> {
        let (now, mut outputs) = (clock::now(), mem::take(&mut self.outputs));
        turn::serve(self, now, &mut outputs)?;
        self.outputs = outputs;
        self.rhythm.note_turn(clock::moment() - now.at);

        let accepting = self.listeners.iter().filter_map(|(listener, _)| listener.deadline()).min();
        let Pause { gathering, deadline } = turn::pause(self, now.at, self.links.here.deadline());
        self.deadline = earliest([deadline, accepting]);
        if self.stop_by.is_none() && !gathering.is_zero() {
            self.rest_until(self.turn_began + gathering);
        }
        Ok(())
    }

    /// Lets work gather. It sleeps rather than waits for events, so that nobody pays for waking it.
    fn rest_until(&self, until: Moment) {
        thread::sleep(until - clock::moment());
    }

    fn note_events(&mut self) {
        let now = clock::moment();
        self.clients.take_back(now);
        let clients = self.reactor.events().filter(|&(source, ..)| source == Source::Client);
        self.clients.scheduler.expect(clients.map(|(_, id, _)| ConnectionId(id)));
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Client => self.clients.note(now, ConnectionId(id), |it| it.note(event.into())),
                Source::Channel => self.links.here.note(id, event),
                Source::Listener => self.listeners.iter_mut().for_each(|(listener, _)| listener.note()),
                _ => {}
            }
        }
    }

    fn open(&mut self, mail: DataMail, inputs: &mut Vec<DataInput>) {
        match mail {
            DataMail::Input(input) => inputs.push(input),
            DataMail::Parsed(parsed, took) => self.clients.handle_parsed(clock::moment(), *parsed, took),
            DataMail::Link(channel, dialed) => match self.links.add(self.reactor.registry(), *channel) {
                Ok(link) => inputs.push(DataInput::LinkUp { link, dialed }),
                Err(_) => inputs.extend(dialed.map(DataInput::DialFailed)),
            },
            DataMail::Bulk(channel, dialed) => {
                let connection = self.bulk.add(*channel, dialed.is_some()).ok();
                inputs.extend(dialed.map(|address| DataInput::BulkDialed(address, connection)));
            }
            DataMail::Client(stream, from, terms, _receipt) => {
                inputs.extend(self.clients.admit(
                    clock::moment(),
                    self.reactor.registry(),
                    stream,
                    from,
                    terms,
                ));
            }
            DataMail::Untrusted(client) => {
                self.clients.close(clock::moment(), client);
                inputs.push(DataInput::ClientGone(client));
            }
            DataMail::Reports(mut reports) => {
                let registry = self.reactor.registry();
                self.links.handle_reports(registry, &mut reports, inputs);
                let (now, threads) = (clock::moment(), &mut self.io_threads);
                inputs.extend(self.clients.handle_reports(now, registry, reports.clients, threads));
            }
            DataMail::Decided => {}
            DataMail::Stop { until } => self.stop_by = Some(until),
        }
    }

    fn listen(&mut self) -> Result<(), Error> {
        if let Some((port, terms)) = self.floating_port.take_if(|(port, _)| port.is_open()) {
            self.listen_on(port, terms, "--floating-ip")?;
        }
        mem::take(&mut self.ports)
            .into_iter()
            .try_for_each(|(port, terms)| self.listen_on(port, terms, terms.flag()))
    }

    fn listen_on(&mut self, port: Port, terms: Terms, flag: &'static str) -> Result<(), Error> {
        let address = port.address;
        let trouble = Error::port(flag, address);
        if let Some(certificates) = self.certificates.clone().filter(|_| terms.tls) {
            if self.clients.watch.is_none() {
                let inside = self.reactor.mailbox();
                let end = move |client| inside.send(DataMail::Untrusted(client));
                self.clients.watch =
                    Some(certified_clients::watch(certificates.clone(), end).map_err(Error::System)?);
            }
            let (proofs, inside) = (self.clients.proofs(), self.reactor.mailbox());
            let tls_acceptor = TlsAcceptor::listen(port, certificates, proofs).map_err(trouble)?;
            self.tls_acceptors.push(tls_acceptor.mailbox());
            let run = move || {
                tls_acceptor
                    .run(|stream, from, permit| inside.send(DataMail::Client(stream, from, terms, permit)))
            };
            std::thread::Builder::new().name("lobby".into()).spawn(run).map_err(Error::System)?;
        } else {
            self.listeners.push((port.listen(self.reactor.registry()).map_err(trouble)?, terms));
        }
        tracing::info!("listening for clients on {address}");
        Ok(())
    }

    fn serve(&mut self) -> Result<(), Error> {
        let access = self.plane.replicas().image().access();
        if self.needs_open_cluster && (access.has_acls() || access.users().next().is_some()) {
            return Err(Error::ClusterIsLocked);
        }
        self.listen()?;
        self.control.send(ControlMail::Serving);
        Ok(())
    }

    fn wind_down(&mut self, until: Moment) {
        self.listeners.clear();
        self.plane.set_deciders_away(clock::now(), false);
        self.links.recall_all(&mut self.io_threads);
        self.clients.recall_all(clock::moment(), &mut self.io_threads);
        turn::flush(self, clock::moment());
        if let Err(why) = self.plane.replicas().wal().note_stop(self.disk.folder()) {
            tracing::warn!("cannot note how far the write-ahead log reaches: {why}");
        }
        while !(self.links.is_flushed() && self.clients.is_flushed()) && clock::moment() < until {
            let mut mail = Vec::new();
            self.reactor.wait(self.clients.flush_deadline().or(Some(until)), &mut mail);
            self.note_events();
            mail.retain(|mail| matches!(mail, DataMail::Reports(_)));
            mail.into_iter().for_each(|mail| self.open(mail, &mut Vec::new()));
            turn::flush(self, clock::moment());
        }
    }
}

impl Host for DataLoop {
    type Transport = Connection;
    type Threads = IoThreads;
    type Error = Error;

    fn parts(&mut self) -> Parts<'_, Self> {
        let Self { plane, clients, io_threads, reactor, .. } = self;
        Parts { plane, clients, threads: io_threads, registry: reactor.registry() }
    }

    fn visit_clients(&mut self, now: Now) {
        self.clients.serve(now, &mut self.scratch, &mut self.plane, &mut self.io_threads);
        let accept = |&mut (ref mut listener, terms): &mut (Listener, Terms)| {
            listener.accept(now.at).into_iter().map(move |it| (it, terms))
        };
        for ((stream, from), terms) in self.listeners.iter_mut().flat_map(accept) {
            for news in self.clients.admit(now.at, self.reactor.registry(), stream, from, terms) {
                self.plane.handle(now, news);
            }
        }
    }

    /// A link that another thread has shows none. Only a data thread that is short of time gives its links away.
    fn backlog(&mut self, link: shoal_node::LinkId) -> Option<usize> {
        self.links.here.backlog(link.0)
    }

    fn parse(&mut self, job: ParseJob) {
        self.parsers.run(job);
    }

    fn take_late_inputs(&mut self, now: Now) {
        self.reactor.take_mail(|it| matches!(it, DataMail::Input(DataInput::Disk(..))), &mut self.mail);
        self.open_mail();
        self.handle_inputs(now);
    }

    fn start_timing(&mut self) {
        self.stopwatch.restart(clock::moment());
    }

    fn time_taken(&mut self) -> Duration {
        self.stopwatch.lap()
    }

    fn observe(&mut self, now: Moment, outputs: &[(ConnectionId, ToClient)]) {
        let logins = outputs.iter().filter(|(_, output)| matches!(output, ToClient::Welcome(_)));
        logins.for_each(|&(client, _)| self.clients.note_login(client));
        let sizes = outputs.iter().filter_map(|(_, output)| match output {
            ToClient::Reply(frame) => Some(frame.len()),
            _ => None,
        });
        self.io_threads.note_replies(now, sizes);
    }

    fn carry_out(&mut self, output: DataOutput) -> Result<(), Error> {
        match output {
            DataOutput::Listen => self.listen()?,
            DataOutput::Serve => self.serve()?,
            DataOutput::Dial(to) => self.control.send(ControlMail::Dial(to)),
            DataOutput::DialBulk(to) => self.control.send(ControlMail::DialBulk(to)),
            DataOutput::LinkSend(link, frame) if self.bulk.has(link) => self.bulk.send(link, frame),
            DataOutput::Hangup(link) if self.bulk.has(link) => self.bulk.close(link),
            DataOutput::LinkSend(link, frame) => {
                self.links.send(self.reactor.registry(), &mut self.io_threads, link, frame)
            }
            DataOutput::Hangup(link) => self.links.close(&mut self.io_threads, link),
            DataOutput::Disk(decider, job) => self.disk.run(decider, job),
            DataOutput::ObjectStore(decider, job) => {
                self.object_store.as_ref().expect("it was given one").run(decider, job)
            }
            DataOutput::CheckPassword(check) => {
                let done = self.reactor.mailbox();
                self.passwords
                    .run(move || done.send(DataMail::Input(DataInput::CheckedPassword(check.run()))));
            }
            DataOutput::Control(FromData::HealthCheck(health, load)) => {
                if let Some(busiest) = load.busiest.as_ref().filter(|_| self.busyness.is_due()) {
                    tracing::info!("this broker is busy: {busiest}");
                }
                let health_check =
                    HealthCheck::new(FromData::HealthCheck(health, load), self.control.clone());
                self.io_threads.pass(&health_check);
                self.deciders.pass(&health_check);
                self.tls_acceptors.iter().for_each(|it| it.send(health_check.clone()));
            }
            DataOutput::Control(word) => self.control.send(ControlMail::Input(ControlInput::Data(word))),
        }
        Ok(())
    }

    fn flush_others(&mut self, now: Moment) {
        let jobs = self.io_threads.send(self.plane.pace(now));
        self.plane.note_socket_jobs(jobs);
        self.deciders.set_pace(io_threads::pace_of_helpers(self.plane.pace(now)));
        self.links.here.flush();
    }

    fn flush_clients(&mut self, now: Moment) {
        self.clients.flush(now, clock::moment);
    }
}
