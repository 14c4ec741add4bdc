//! A broker's two threads. A turn hands a state machine all that has piled up, polls it once, and carries
//! out what it asks. The data thread's is [the server's own](shoal_node::turn).

use std::convert::Infallible;
use std::time::Duration;

use shoal_base::{BrokerId, Decider, Moment, Now, Offset, earliest, marks};
use shoal_node::turn::{self, Host, Parts, Pause};
use shoal_node::{
    ConnectionId, ControlInput, ControlOutput, DataInput, DataOutput, DataOutputs, FromData, ParseJob,
    ThreadTimes, ToClient,
};

use super::agenda::Alarm;
use super::drives::Work;
use super::io_threads::IoThreads;
use super::network::{Cargo, broker_at};
use super::transport::Queues;
use super::{Event, INSPECT_EVERY, Process, Socket, World};
use crate::check::{check_debts, note_command};
use crate::dice::micros;
use crate::promise::broken;
use crate::trace::Stamp;

/// How long a thread may take to wake, so that inputs pile up and the two threads race.
pub(super) const WAKING: Duration = micros(150);
/// How often a paced turn leaves a socket unread, so that the server does not sleep after it.
const UNREAD: f64 = 0.05;
/// How often a sleeping thread wakes much too late, as on a machine that is short of CPU.
const OVERSLEEPING: f64 = 0.05;
/// How long the data thread says that it has run between two reviews of its pace.
const RUNNING_A_REVIEW: Duration = micros(10_000);
/// Turns in a row that had no work and yet asked for another at once.
pub(super) const MOST_IDLE_TURNS: u32 = 1000;
/// The only work that needs no input: a coordinator reads as much of its log as one turn allows.
const LOADS_A_PIECE: &str = "coordinator: loading takes several polls";

#[derive(Clone, Copy, Debug)]
pub enum Plane {
    Control,
    Data,
}

#[derive(Default)]
pub struct Thread {
    pub paused: bool,
    pub resumed_at: Duration,
    /// When it was last resumed for more than a moment.
    last_ran_from: Duration,
    /// It sleeps or is busy. Until then neither an input nor a deadline brings a turn.
    asleep_until: Duration,
    due: Option<Duration>,
    alarm: Alarm,
    idle_turns: u32,
    /// Turns in a row that did nothing but load.
    loading_turns: Offset,
    times: ThreadTimes,
}

impl Thread {
    pub fn pause(&mut self, now: Duration) {
        if !std::mem::replace(&mut self.paused, true) && now - self.resumed_at > INSPECT_EVERY / 2 {
            self.last_ran_from = self.resumed_at;
        }
    }

    /// Whether it is paused, and has not been resumed for most of the time since the last inspection. One that stutters
    /// in step with the inspections is paused at each of them.
    pub fn has_been_paused(&self, now: Duration) -> bool {
        self.paused && now - self.last_ran_from >= INSPECT_EVERY
    }
}

impl Process {
    /// Each piece has a record at least, so loading is work for no more turns than the broker has records.
    fn counts_as_loading(&mut self, only_loaded: bool) -> bool {
        let turns = &mut self.data_thread.loading_turns;
        *turns = if only_loaded { *turns + 1 } else { 0 };
        only_loaded && *turns <= self.data.replicas().logs().map(|(_, log)| log.end() - log.start()).sum()
    }

    pub fn thread(&mut self, plane: Plane) -> &mut Thread {
        match plane {
            Plane::Control => &mut self.control_thread,
            Plane::Data => &mut self.data_thread,
        }
    }
}

impl World {
    pub fn tell_control(&mut self, broker: BrokerId, input: ControlInput) {
        if let Some(process) = self.process_mut(broker) {
            process.control_inbox.push(input);
            self.nudge(broker, Plane::Control);
        }
    }

    pub fn tell_data(&mut self, broker: BrokerId, input: DataInput) {
        if let Some(process) = self.process_mut(broker) {
            process.data_inbox.push(input);
            self.nudge(broker, Plane::Data);
        }
    }

    pub fn nudge(&mut self, broker: BrokerId, plane: Plane) {
        let soon = self.now + micros(1) + self.dice.up_to(WAKING);
        self.turn_by(broker, plane, soon);
    }

    fn turn_by(&mut self, broker: BrokerId, plane: Plane, at: Duration) {
        let Some(thread) = self.process_mut(broker).map(|process| process.thread(plane)) else { return };
        let at = at.max(thread.asleep_until);
        let due = *thread.due.insert(thread.due.map_or(at, |due| due.min(at)));
        if !thread.paused && thread.alarm.set(due) {
            self.agenda.add(due.max(self.now), Event::Turn(broker, plane));
        }
    }

    pub(super) fn take_turn(&mut self, broker: BrokerId, plane: Plane) {
        let now = self.now;
        let Some(thread) = self.process_mut(broker).map(|process| process.thread(plane)) else { return };
        if !thread.alarm.rings(now) || thread.paused {
            return;
        }
        match thread.due.take() {
            Some(later) if later > now => return self.turn_by(broker, plane, later),
            Some(_) => Stamp { at: now, broker: Some(broker) }.set(),
            None => return,
        }
        match plane {
            Plane::Control => self.control_turn(broker),
            Plane::Data => self.data_turn(broker),
        }
    }

    fn control_turn(&mut self, broker: BrokerId) {
        let (now, starvation) = (self.machine(broker).clock.read(self.now), self.machine(broker).starvation);
        let input_cost = self.setup.input_cost;
        let Some(process) = self.process_mut(broker) else { return };
        if let Some(outputs) = process.control_outbox.take() {
            return self.end_control_turn(broker, outputs, true);
        }
        let inputs = process.control_inbox.len() + process.peer_port.begin_turn();
        let (had_input, mut outputs) = (inputs > 0, Vec::new());
        let reading = starvation.map(|it| it.of_reading(&process.control_inbox)).unwrap_or_default();
        let reading = reading + input_cost * inputs as u32;
        process.control_inbox.drain(..).for_each(|input| process.control.handle(now, input));
        process.control.poll(now, &mut outputs);
        let voters = process.control.status().voters.len();
        self.checks.ledger.clocks.note_voters(voters);
        self.check_metadata_of(broker);
        self.check_admissions();

        if starvation.is_none() && reading.is_zero() {
            return self.end_control_turn(broker, outputs, had_input);
        }
        let writing = starvation.map(|it| it.of_writing(&outputs, &mut self.dice)).unwrap_or_default();
        let ends = self.now + micros(1) + reading + writing;
        let Some(process) = self.process_mut(broker) else { return };
        (process.control_outbox, process.control_thread.asleep_until) = (Some(outputs), ends);
        self.turn_by(broker, Plane::Control, ends);
    }

    fn end_control_turn(&mut self, broker: BrokerId, outputs: Vec<ControlOutput>, had_input: bool) {
        let Some(process) = self.process(broker) else { return };
        let (run, deadline) = (process.incarnation, process.control.deadline());
        if !process.control_inbox.is_empty() {
            self.nudge(broker, Plane::Control);
        }
        let mut exit = None;
        for output in outputs {
            match output {
                ControlOutput::Datagram(to, bytes) => {
                    self.send_packet(broker, broker_at(to), Cargo::Datagram(bytes))
                }
                ControlOutput::Message(to, bytes) => self.send_message(broker, broker_at(to), bytes),
                ControlOutput::Knock(to) => self.send_packet(broker, broker_at(to), Cargo::Knock(run)),
                ControlOutput::Disk(job) => self.submit_job(broker, Work::Metadata(job)),
                ControlOutput::Tickle { server, clients } => {
                    self.addresses.tickle(broker, server.ip(), clients.len())
                }
                ControlOutput::HangUp => self.hang_up_on_clients(broker),
                ControlOutput::Address(job) => self.begin_address_job(broker, run, job),
                ControlOutput::LookForAddress(ip) => {
                    let is_on_this_machine = self.addresses.is_on(self.now, broker, ip);
                    self.tell_control(broker, ControlInput::LookedForAddress { is_on_this_machine });
                }
                ControlOutput::Data(shoal_node::ToData::Image(image, _))
                    if self.machine(broker).reverts_to.is_some_and(|(_, known)| image.index <= known) => {}
                ControlOutput::Data(word) => self.tell_data(broker, DataInput::Control(word)),
                ControlOutput::Exit(outcome) => exit = exit.or(Some(outcome)),
            }
        }
        self.serve_peer_port(broker);
        let deadline = earliest([deadline, self.process(broker).and_then(|it| it.peer_port.deadline())]);
        match exit {
            Some(outcome) => self.exit(broker, outcome),
            None => self.sleep_until(broker, Plane::Control, deadline, had_input),
        }
    }

    fn data_turn(&mut self, broker: BrokerId) {
        let now = self.machine(broker).clock.read(self.now);
        self.report_syncs(broker, now);
        self.move_deciders(broker);
        self.review_pace(broker, now.at);
        let Some(process) = self.process_mut(broker) else { return };
        let had_input = !process.data_inbox.is_empty();
        process.data_inbox.drain(..).for_each(|input| process.data.handle(now, input));
        self.start_sync(broker, now);

        let pieces_loaded = marks::times_reached(LOADS_A_PIECE);
        let mut host = DataThread { world: self, broker, has_served: false };
        let Ok(()) = turn::serve(&mut host, now, &mut DataOutputs::default());
        let only_loaded = !had_input && marks::times_reached(LOADS_A_PIECE) > pieces_loaded;
        let had_work = host.process().counts_as_loading(only_loaded) || had_input || host.has_served;
        // The server would take a turn at once for this, and do nothing else in it.
        if host.process().data.pace(now.at).is_zero() {
            host.world.start_sync(broker, now);
        }
        let Pause { gathering, deadline } = turn::pause(&mut host, now.at, None);
        let deadline = earliest([deadline, host.process().clients.deadline()]);
        self.let_work_gather(broker, now.at, gathering);
        self.sleep_until(broker, Plane::Data, deadline, had_work);
        self.wake_deciders(broker);
    }

    fn carry_out(&mut self, broker: BrokerId, output: DataOutput) {
        match output {
            DataOutput::Listen | DataOutput::Serve => {
                self.process_mut(broker).into_iter().for_each(|it| it.serving = true)
            }
            DataOutput::CheckPassword(check) => {
                self.tell_data(broker, DataInput::CheckedPassword(check.run()))
            }
            DataOutput::Dial(to) => self.dial(broker, broker_at(to), false),
            DataOutput::DialBulk(to) => self.dial(broker, broker_at(to), true),
            DataOutput::LinkSend(link, frame) if frame.len() > self.setup.largest_frame => {
                self.close(Socket::numbered(link.0));
                self.tell_data(broker, DataInput::LinkDown(link));
            }
            DataOutput::LinkSend(link, frame) => self.write(Socket::numbered(link.0), frame.to_bytes()),
            DataOutput::Hangup(link) => self.close(Socket::numbered(link.0)),
            DataOutput::Disk(decider, job) => self.submit_job(broker, Work::Logs(decider, job)),
            DataOutput::ObjectStore(decider, job) => self.submit_to_store(broker, decider, job),
            DataOutput::Control(FromData::Ask(request)) if (self.machine(broker).loses_request)(&request) => {
            }
            DataOutput::Control(mut word) => {
                match &mut word {
                    FromData::Admin(_, admin, _) => note_command(admin),
                    FromData::Inquiry(to, shoal_node::Inquiry::OfTransactions(messages)) => {
                        self.delay_some(broker, to.id, messages)
                    }
                    FromData::HealthCheck(_, load) => check_debts(broker, load),
                    _ => {}
                }
                self.tell_control(broker, ControlInput::Data(word));
            }
        }
    }

    fn start_sync(&mut self, broker: BrokerId, now: Now) {
        if let Some(sync) = self.process_mut(broker).and_then(|process| process.data.next_sync(now)) {
            self.submit_job(broker, Work::Logs(Decider::ONLY, sync));
        }
    }

    /// Unless a script gives it cores of its own, the thread waits for one for up to as long as it runs.
    fn review_pace(&mut self, broker: BrokerId, now: Moment) {
        let machine = &mut self.machines[broker.0 as usize];
        let Some(Process { data, data_thread: Thread { times, .. }, .. }) = machine.process.as_deref_mut()
        else {
            return;
        };
        data.review_pace(now, || {
            times.ran += RUNNING_A_REVIEW;
            if !machine.has_idle_cores {
                times.waited_for_a_core += self.dice.up_to(RUNNING_A_REVIEW);
            }
            *times
        });
    }

    /// The server's data thread sleeps out its pace after each turn, and hears nothing meanwhile.
    fn let_work_gather(&mut self, broker: BrokerId, began: Moment, pace: Duration) {
        if pace.is_zero() || self.dice.chance(UNREAD) {
            return;
        }
        let lateness = if self.dice.chance(OVERSLEEPING) { 2 * pace } else { WAKING };
        let until = self.machine(broker).clock.when(began + pace) + self.dice.up_to(lateness);
        let Some(Process { data_thread, .. }) = self.process_mut(broker) else { return };
        data_thread.asleep_until = data_thread.asleep_until.max(until);
    }

    fn sleep_until(&mut self, broker: BrokerId, plane: Plane, deadline: Option<Moment>, had_work: bool) {
        let Some(at) = deadline.map(|deadline| self.machine(broker).clock.when(deadline)) else { return };
        let now = self.now;
        let Some(thread) = self.process_mut(broker).map(|process| process.thread(plane)) else { return };
        thread.idle_turns = if at <= now && !had_work { thread.idle_turns + 1 } else { 0 };
        if thread.idle_turns > MOST_IDLE_TURNS {
            broken!(Survival, "the {plane:?} thread of broker {broker} spins");
        }
        self.turn_by(broker, plane, at.max(now + micros(1)));
    }
}

/// The world, as one broker's data thread sees it during a turn.
struct DataThread<'a> {
    world: &'a mut World,
    broker: BrokerId,
    has_served: bool,
}

impl DataThread<'_> {
    fn process(&mut self) -> &mut Process {
        self.world.process_mut(self.broker).expect("no process ends within its data thread's turn")
    }
}

impl Host for DataThread<'_> {
    type Transport = Queues;
    type Threads = IoThreads;
    type Error = Infallible;

    fn parts(&mut self) -> Parts<'_, Self> {
        let Process { data, clients, .. } = self.process();
        Parts { plane: data, clients: &mut clients.all, threads: &mut clients.threads, registry: &() }
    }

    fn visit_clients(&mut self, now: Now) {
        let (spent, has_served) = self.world.serve_clients(self.broker, now);
        self.has_served = has_served;
        self.process().data_thread.asleep_until = self.world.now + spent;
    }

    fn backlog(&mut self, link: shoal_node::LinkId) -> Option<usize> {
        self.world.backlog(self.broker, super::Socket::numbered(link.0))
    }

    fn parse(&mut self, job: ParseJob) {
        self.world.begin_parsing(self.broker, job);
    }

    fn observe(&mut self, _: Moment, outputs: &[(ConnectionId, ToClient)]) {
        let (broker, clients) = (self.broker, &mut self.process().clients);
        outputs.iter().for_each(|(id, output)| clients.observe(broker, *id, output));
    }

    fn carry_out(&mut self, output: DataOutput) -> Result<(), Infallible> {
        self.world.carry_out(self.broker, output);
        Ok(())
    }

    fn flush_others(&mut self, now: Moment) {
        self.world.run_io_threads(self.broker, now);
    }

    fn flush_clients(&mut self, now: Moment) {
        self.world.flush_clients(self.broker, now);
    }
}
