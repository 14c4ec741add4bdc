//! The data thread: clients, replication links and the log store.
//!
//! A turn reads the links, serves the clients that the scheduler picks, polls the data plane once, and
//! writes each socket once. The busier the broker, the more a turn gathers, and the less each message
//! costs. A busy broker lends its sockets to [`SocketThreads`], and decides on what they brought in a
//! later turn.

mod bulk;
mod client;
mod clients;
mod connection;
mod disk;
mod parse_pool;
mod socket_threads;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::thread;

use shoal_base::{Moment, Now, earliest};
use shoal_disk::Disk;
use shoal_node::{ConnectionId, ControlInput, DataInput, DataOutput, DataPlane, FromData, LinkId, Load};

use self::bulk::BulkConnections;
use self::clients::Clients;
pub use self::clients::Limits;
pub use self::connection::Connection;
use self::disk::DiskLanes;
use self::parse_pool::ParsePool;
use self::socket_threads::{LONG_WRITE_BYTES, SocketThreads};
use crate::certificates::Certificates;
use crate::events::{Mailbox, Reactor, Source};
use crate::listeners::Terms;
use crate::log_throttle::LogThrottle;
use crate::mail::{ControlMail, DataMail};
use crate::net::{Lend, Lendable, Listener, Loan, Port, Scratch};
use crate::peer::{Arrival, Channels};
use crate::tls_acceptor::TlsAcceptor;
use crate::workers::Workers;
use crate::{Error, clock};

pub struct DataLoop {
    plane: DataPlane,
    reactor: Reactor<DataMail>,
    control: Mailbox<ControlMail>,
    parsers: ParsePool,
    disk: DiskLanes,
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
    links: Channels,
    bulk: BulkConnections,
    scratch: Scratch,
    socket_threads: SocketThreads,
    stop_by: Option<Moment>,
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
        Self {
            plane,
            parsers: ParsePool::new(limits.clients.parsers, reactor.mailbox()),
            disk: DiskLanes::new(disk, reactor.mailbox()),
            passwords: Workers::new("passwords", 1),
            socket_threads: SocketThreads::new(reactor.mailbox()),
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
            links: Channels::new(shoal_node::LARGEST_FRAME),
            scratch: Scratch::default(),
            stop_by: None,
        }
    }

    pub fn with_floating_port(self, floating_port: Option<(Port, Terms)>) -> Self {
        Self { floating_port, ..self }
    }

    pub fn only_in_an_open_cluster(self, needs_open_cluster: bool) -> Self {
        Self { needs_open_cluster, ..self }
    }

    pub fn run(mut self) -> Result<(), Error> {
        crate::recycling::begin_on_this_thread();
        let (mut mail, mut inputs, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        let mut deadline = Some(Moment::START);
        let (mut is_early, mut beat_began) = (false, Moment::START);
        use shoal_base::{switch, x};
        use std::sync::atomic::Ordering::SeqCst;
        let mut is_late = false;
        loop {
            self.reactor.wait(deadline, &mut mail);
            self.note_events();
            mail.drain(..).for_each(|mail| self.open(mail, &mut inputs));
            let began = clock::moment();
            if !is_late {
                beat_began = began;
            }
            x::HOLD.store(is_late && switch!("X_HOLD", 0) == 1, SeqCst);
            self.lend_readers_of_links(began);
            self.read_links(&mut inputs);

            let now = clock::now();
            inputs.drain(..).for_each(|input| self.plane.handle(now, input));
            if if switch!("X_CLIENTS", 0) == 1 { !is_late } else { !is_early } {
                self.serve_clients(now);
            }
            self.plane.set_shedding(self.clients.scheduler.is_shedding());
            self.poll(now, &mut outputs);
            self.clients.scheduler.set_pressure(self.plane.pressure());

            outputs.drain(..).try_for_each(|output| self.carry_out(now.at, output))?;
            if !is_early || switch!("X_FLUSH", 0) == 1 {
                self.lend_writers(clock::moment());
                self.flush(now.at);
            } else {
                self.clients.flush(now.at);
            }
            if std::mem::take(&mut is_early) {
                let until = beat_began + self.plane.pace(now.at);
                while x::BUSY.load(SeqCst) && clock::moment() < until {
                    thread::park_timeout(until - clock::moment());
                }
                (is_late, deadline) = (true, Some(Moment::START));
                continue;
            }
            let was_late = std::mem::take(&mut is_late);
            if let Some(until) = self.stop_by {
                self.wind_down(until);
                return Ok(());
            }
            let accepting = self.listeners.iter().filter_map(|(listener, _)| listener.deadline()).min();
            let undone = earliest([
                self.links.deadline(),
                self.clients.flush_deadline(),
                self.clients.scheduler.deadline(),
            ]);
            deadline = earliest([self.plane.deadline(), undone, accepting]);
            if undone.is_none_or(|due| due > now.at) {
                self.rest_until(beat_began + self.plane.pace(now.at));
                is_early = switch!("X_SPLIT", 0) == 1 && !self.plane.pace(now.at).is_zero();
            }
            if was_late {
                deadline = Some(Moment::START);
            }
        }
    }

    fn poll(&mut self, now: Now, outputs: &mut Vec<DataOutput>) {
        self.stopwatch.restart(clock::moment());
        self.plane.poll(now, outputs);
        self.clients.scheduler.expect(outputs.iter().filter_map(|output| match *output {
            DataOutput::Reply(client, _) => Some(client),
            _ => None,
        }));
        if !self.plane.large_answers().is_empty() {
            self.clients.scheduler.charge_for_answers(
                now.at,
                self.plane.large_answers(),
                self.stopwatch.lap(),
            );
        }
    }

    /// Lets work gather. It sleeps rather than waits for events, so that nobody pays for waking it.
    fn rest_until(&self, until: Moment) {
        while clock::moment() < until && self.socket_threads.run_one_here() {}
        thread::sleep(until - clock::moment());
    }

    fn note_events(&mut self) {
        let now = clock::moment();
        let clients = self.reactor.events().filter(|&(source, ..)| source == Source::Client);
        self.clients.scheduler.expect(clients.map(|(_, id, _)| ConnectionId(id)));
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Client => self.clients.note(now, ConnectionId(id), event.into()),
                Source::Channel => self.links.note(id, event),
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
                Ok(id) => inputs.push(DataInput::LinkUp { link: LinkId(id), dialed }),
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
            DataMail::LentClients(loan) => {
                Connection::expect(loan.connections(), &self.plane);
                self.clients.take_back(clock::moment(), loan);
            }
            DataMail::LentLinks(loan) => self.links.take_back(loan),
            DataMail::Stop { until } => self.stop_by = Some(until),
        }
    }

    fn least_calls(&mut self, now: Moment) -> Option<usize> {
        self.socket_threads.least_calls(now, self.clients.scheduler.backlog())
    }

    fn lend<T: Lendable>(&mut self, loans: Vec<Loan<T>>, wrap: fn(Loan<T>) -> DataMail) {
        for loan in loans {
            self.socket_threads.run(loan, wrap);
            self.plane.note_socket_job();
        }
    }

    fn lend_readers_of_links(&mut self, now: Moment) {
        let Some(least_calls) = self.least_calls(now) else { return };
        let loans = self.links.lend(now, Lend::Readers, least_calls);
        self.lend(loans, DataMail::LentLinks);
    }

    fn lend_writers(&mut self, now: Moment) {
        if self.socket_threads.have_time() {
            let loans = self.clients.lend_writers(now, LONG_WRITE_BYTES, 1);
            self.lend(loans, DataMail::LentClients);
        }
        let Some(least_calls) = self.least_calls(now) else { return };
        let loans = self.links.lend(now, Lend::ReadersAndWriters, least_calls);
        self.lend(loans, DataMail::LentLinks);
        let loans = self.clients.lend_writers(now, 0, least_calls);
        self.lend(loans, DataMail::LentClients);
    }

    fn read_links(&mut self, inputs: &mut Vec<DataInput>) {
        self.links.read(&mut self.scratch, |id, arrival| {
            inputs.push(match arrival {
                Arrival::Frame(frame) => DataInput::LinkFrame(LinkId(id), frame),
                Arrival::End => DataInput::LinkDown(LinkId(id)),
            });
        });
        self.links.take_progress(|id| inputs.push(DataInput::LinkProgress(LinkId(id))));
    }

    fn serve_clients(&mut self, now: Now) {
        let least_calls = self.least_calls(now.at);
        let loans = self.clients.serve(now, &mut self.scratch, &mut self.plane, least_calls);
        self.lend(loans, DataMail::LentClients);
        while let Some(job) = self.clients.scheduler.next_parse_job(now.at) {
            self.parsers.run(job);
        }
        let accept = |&mut (ref mut listener, terms): &mut (Listener, Terms)| {
            listener.accept(now.at).into_iter().map(move |it| (it, terms))
        };
        for ((stream, from), terms) in self.listeners.iter_mut().flat_map(accept) {
            for news in self.clients.admit(now.at, self.reactor.registry(), stream, from, terms) {
                self.plane.handle(now, news);
            }
        }
    }

    fn complete_report(&mut self, load: &mut Load) {
        self.clients.scheduler.report(load);
        if let Some(busiest) = load.busiest.as_ref().filter(|_| self.busyness.is_due()) {
            tracing::info!("this broker is busy: {busiest}");
        }
    }

    fn carry_out(&mut self, now: Moment, output: DataOutput) -> Result<(), Error> {
        match output {
            DataOutput::Listen => self.listen()?,
            DataOutput::Serve => self.serve()?,
            DataOutput::Reply(client, frame) => self.clients.reply(now, client, frame),
            DataOutput::Welcome(client, user) => self.clients.scheduler.welcome(now, client, user),
            DataOutput::Mute(client, until) => self.clients.scheduler.mute(client, until),
            DataOutput::Probe(client, frame) => self.clients.probe(now, client, frame),
            DataOutput::Close(client) => self.clients.close(now, client),
            DataOutput::Dial(to) => self.control.send(ControlMail::Dial(to)),
            DataOutput::DialBulk(to) => self.control.send(ControlMail::DialBulk(to)),
            DataOutput::LinkSend(link, frame) if self.bulk.has(link) => self.bulk.send(link, frame),
            DataOutput::Hangup(link) if self.bulk.has(link) => self.bulk.close(link),
            DataOutput::LinkSend(LinkId(id), frame) => self.links.send(id, &frame),
            DataOutput::Hangup(LinkId(id)) => self.links.close(id),
            DataOutput::Disk(job) => self.disk.run(job),
            DataOutput::CheckPassword(check) => {
                let done = self.reactor.mailbox();
                self.passwords
                    .run(move || done.send(DataMail::Input(DataInput::CheckedPassword(check.run()))));
            }
            DataOutput::Control(mut word) => {
                if let FromData::HealthCheck(_, load) = &mut word {
                    self.complete_report(load);
                }
                self.control.send(ControlMail::Input(ControlInput::Data(word)));
            }
        }
        Ok(())
    }

    fn listen(&mut self) -> Result<(), Error> {
        if let Some((port, terms)) = self.floating_port.take_if(|(port, _)| port.is_open()) {
            self.listen_on(port, terms, "--floating-ip")?;
        }
        std::mem::take(&mut self.ports)
            .into_iter()
            .try_for_each(|(port, terms)| self.listen_on(port, terms, terms.flag()))
    }

    fn listen_on(&mut self, port: Port, terms: Terms, flag: &'static str) -> Result<(), Error> {
        let address = port.address;
        let trouble = Error::port(flag, address);
        if let Some(certificates) = self.certificates.clone().filter(|_| terms.tls) {
            let (tls_acceptor, inside) =
                (TlsAcceptor::listen(port, certificates).map_err(trouble)?, self.reactor.mailbox());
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

    /// Links first: what they carry has further to go.
    fn flush(&mut self, now: Moment) {
        self.links.flush();
        self.clients.flush(now);
    }

    fn wind_down(&mut self, until: Moment) {
        self.listeners.clear();
        self.flush(clock::moment());
        if let Err(why) = self.plane.replicas().store().note_stop(self.disk.folder()) {
            tracing::warn!("cannot note how far the write-ahead log reaches: {why}");
        }
        while !(self.links.is_flushed() && self.clients.is_flushed()) && clock::moment() < until {
            let mut mail = Vec::new();
            self.reactor.wait(self.clients.flush_deadline().or(Some(until)), &mut mail);
            self.note_events();
            mail.retain(|mail| matches!(mail, DataMail::LentClients(_) | DataMail::LentLinks(_)));
            mail.into_iter().for_each(|mail| self.open(mail, &mut Vec::new()));
            self.flush(clock::moment());
        }
    }
}
