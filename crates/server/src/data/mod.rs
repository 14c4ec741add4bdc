//! The data thread: clients, replication links and the log store.
//!
//! A turn reads the links and some of the clients, polls the data plane once, and writes each socket
//! once. The busier the broker, the more a turn gathers, and the less each message costs. The
//! sockets of a large turn are shared out among a [`Crew`].

mod accounts;
mod client;
mod clients;
mod disk;
mod ready;
#[cfg(test)]
mod tests;

use std::mem;
use std::sync::Arc;
use std::thread;

use shoal_base::{Moment, Now, earliest};
use shoal_disk::Disk;
use shoal_node::{ControlInput, DataInput, DataOutput, DataPlane, LinkId};

use self::clients::Clients;
pub use self::clients::Limits;
use self::disk::DiskLanes;
use self::ready::{CLIENTS_A_TURN, ReadyClients};
use crate::certificates::Certificates;
use crate::crew::Crew;
use crate::events::{Mailbox, Reactor, Source};
use crate::lobby::Lobby;
use crate::mail::{ControlMail, DataMail};
use crate::net::{Listener, Port, Scratch};
use crate::peer::{Arrival, Channels};
use crate::shards::Shards;
use crate::workers::Workers;
use crate::{Error, clock};

pub struct DataLoop {
    plane: DataPlane,
    reactor: Reactor<DataMail>,
    control: Mailbox<ControlMail>,
    shards: Shards,
    disk: DiskLanes,
    passwords: Workers,
    /// Only the first shard has it. The client port is one of these two: it refuses connections until the broker can answer them.
    port: Option<Port>,
    listener: Option<Listener>,
    /// With these, the port goes to a lobby instead.
    certificates: Option<Certificates>,
    clients: Clients,
    ready: ReadyClients,
    links: Channels,
    scratch: Scratch,
    crew: Crew,
    /// What the last turn gave to links: the best guess at how much the next will read.
    link_bytes: usize,
    stop_by: Option<Moment>,
}

impl DataLoop {
    pub fn new(
        plane: DataPlane,
        reactor: Reactor<DataMail>,
        control: Mailbox<ControlMail>,
        shards: Shards,
        disk: Arc<dyn Disk>,
        entrance: Option<(Port, Option<Certificates>)>,
        limits: Limits,
    ) -> Self {
        let shard = plane.replicas().shard();
        let (port, certificates) = entrance.unzip();
        Self {
            plane,
            disk: DiskLanes::new(disk, reactor.mailbox()),
            passwords: Workers::new("passwords", 1),
            reactor,
            control,
            shards,
            port,
            listener: None,
            certificates: certificates.flatten(),
            clients: Clients::of_shard(shard, limits),
            ready: ReadyClients::default(),
            links: Channels::new(shoal_node::LARGEST_FRAME),
            scratch: Scratch::default(),
            crew: if shard.count == 1 { Crew::default() } else { Crew::nobody() },
            link_bytes: 0,
            stop_by: None,
        }
    }

    pub fn run(mut self) -> Result<(), Error> {
        let (mut mail, mut inputs, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        let mut deadline = Some(Moment::START);
        loop {
            self.reactor.wait(deadline, &mut mail);
            self.note_events();
            mail.drain(..).for_each(|mail| self.open(mail, &mut inputs));
            let began = clock::moment();
            self.attend_to_clients(CLIENTS_A_TURN);
            self.read(began, &mut inputs);

            let now = clock::now();
            inputs.drain(..).for_each(|input| self.plane.handle(now, input));
            self.serve_clients(now);
            self.plane.poll(now, &mut outputs);
            self.clients.set_congested(self.plane.is_congested());

            outputs.drain(..).try_for_each(|output| self.carry_out(output))?;
            self.flush(now.at);
            if let Some(until) = self.stop_by {
                self.wind_down(until);
                return Ok(());
            }
            let accepting = self.listener.as_ref().and_then(Listener::deadline);
            let waiting = (!self.ready.is_empty()).then_some(Moment::START);
            let unread = earliest([self.links.deadline(), self.clients.deadline(), waiting]);
            deadline = earliest([self.plane.deadline(), unread, accepting]);
            if unread.is_none() {
                // Asleep rather than waiting for events, so that nobody pays for waking us.
                thread::sleep(began + self.plane.pace(now.at) - clock::moment());
            }
        }
    }

    fn note_events(&mut self) {
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Client => self.ready.note(id, event.into()),
                Source::Channel => self.links.note(id, event),
                Source::Listener => self.listener.iter_mut().for_each(Listener::note),
                _ => {}
            }
        }
    }

    fn attend_to_clients(&mut self, count: usize) {
        self.ready.pass_on(count, |id, readiness| self.clients.note(id, readiness));
    }

    fn open(&mut self, mail: DataMail, inputs: &mut Vec<DataInput>) {
        match mail {
            DataMail::Input(input) => inputs.push(input),
            DataMail::Link(channel, dialed) => match self.links.add(self.reactor.registry(), *channel) {
                Ok(id) => inputs.push(DataInput::LinkUp { link: LinkId(id), dialed }),
                Err(_) => inputs.extend(dialed.map(DataInput::DialFailed)),
            },
            DataMail::Client(stream, from) => {
                inputs.extend(self.clients.admit(clock::moment(), self.reactor.registry(), stream, from));
            }
            DataMail::Stop { until } => self.stop_by = Some(until),
        }
    }

    fn read(&mut self, now: Moment, inputs: &mut Vec<DataInput>) {
        let (sockets, bytes) = (self.links.active() + self.clients.active(), mem::take(&mut self.link_bytes));
        if self.crew.help(sockets, bytes, || self.links.read_ahead(), || self.clients.read_ahead(now)) {
            self.plane.note_crew_job();
        }
        self.links.read(&mut self.scratch, |id, arrival| {
            inputs.push(match arrival {
                Arrival::Frame(frame) => DataInput::LinkFrame(LinkId(id), frame),
                Arrival::End => DataInput::LinkDown(LinkId(id)),
            });
        });
    }

    fn serve_clients(&mut self, now: Now) {
        self.clients.read(now.at, &mut self.scratch, &mut |input| self.plane.handle(now, input));
        for (stream, from) in self.listener.iter_mut().flat_map(|listener| listener.accept(now.at)) {
            self.shards.deal(stream, from);
        }
    }

    fn carry_out(&mut self, output: DataOutput) -> Result<(), Error> {
        match output {
            DataOutput::Listen => self.listen()?,
            DataOutput::Serve => self.serve()?,
            DataOutput::Reply(client, frame) => self.clients.reply(client, frame),
            DataOutput::Welcome(client, user) => self.clients.welcome(client, user),
            DataOutput::Close(client) => self.clients.close(client),
            DataOutput::Dial(to) => self.control.send(ControlMail::Dial(to, self.plane.replicas().shard())),
            DataOutput::ToShard(shard, mail) => {
                self.shards.send(shard, DataMail::Input(DataInput::FromShard(mail)))
            }
            DataOutput::LinkSend(LinkId(id), frame) => {
                self.link_bytes += frame.len();
                self.links.send(id, &frame);
            }
            DataOutput::Hangup(LinkId(id)) => self.links.close(id),
            DataOutput::Disk(job) => self.disk.run(job),
            DataOutput::CheckPassword(check) => {
                let done = self.reactor.mailbox();
                self.passwords
                    .run(move || done.send(DataMail::Input(DataInput::CheckedPassword(check.run()))));
            }
            DataOutput::Control(word) => self.control.send(ControlMail::Input(ControlInput::Data(word))),
        }
        Ok(())
    }

    fn listen(&mut self) -> Result<(), Error> {
        let Some(port) = self.port.take() else { return Ok(()) };
        let address = port.address;
        let trouble = Error::port("--listen", address);
        if let Some(certificates) = self.certificates.take() {
            let (lobby, inside) = (Lobby::listen(port, certificates).map_err(trouble)?, self.shards.clone());
            let run = move || lobby.run(|stream, from| inside.deal(stream, from));
            std::thread::Builder::new().name("lobby".into()).spawn(run).map_err(Error::System)?;
        } else {
            self.listener = Some(port.listen(self.reactor.registry()).map_err(trouble)?);
        }
        tracing::info!("listening for clients on {address}");
        Ok(())
    }

    fn serve(&mut self) -> Result<(), Error> {
        self.listen()?;
        self.control.send(ControlMail::Serving);
        Ok(())
    }

    /// Links first: what they carry has further to go.
    fn flush(&mut self, now: Moment) {
        let (sockets, bytes) = (self.links.active() + self.clients.active(), self.link_bytes);
        if self.crew.help(sockets, bytes, || self.links.flush_ahead(), || self.clients.flush_ahead(now)) {
            self.plane.note_crew_job();
        }
        self.links.flush();
        self.clients.flush(now);
    }

    fn wind_down(&mut self, until: Moment) {
        self.listener = None;
        self.attend_to_clients(usize::MAX);
        self.flush(clock::moment());
        while !(self.links.is_flushed() && self.clients.is_flushed()) && clock::moment() < until {
            self.reactor.wait(Some(until), &mut Vec::new());
            self.note_events();
            self.attend_to_clients(usize::MAX);
            self.flush(clock::moment());
        }
    }
}
