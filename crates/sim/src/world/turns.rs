//! A broker's two threads. A turn hands a state machine all that has piled up, polls it once, and carries
//! out what it asks, as the real server does.

use std::time::Duration;

use shoal_base::{BrokerId, Moment};
use shoal_node::{ControlInput, ControlOutput, DataInput, DataOutput};

use super::agenda::Alarm;
use super::drives::Work;
use super::network::{Cargo, broker_at};
use super::{Event, Process, Socket, World};
use crate::dice::micros;
use crate::promise::broken;
use crate::trace::Stamp;

/// How long a thread may take to wake, so that inputs pile up and the two threads race.
const WAKING: Duration = micros(150);
/// How often a paced turn leaves a socket unread, so that the server does not sleep after it.
const UNREAD: f64 = 0.05;
/// How often a sleeping thread wakes much too late, as on a machine that is short of CPU.
const OVERSLEEPING: f64 = 0.05;
/// Turns in a row that had no input and yet asked for another at once.
const MOST_IDLE_TURNS: u32 = 1000;

#[derive(Clone, Copy, Debug)]
pub enum Plane {
    Control,
    Data,
}

#[derive(Default)]
pub struct Thread {
    pub paused: bool,
    pub resumed_at: Duration,
    /// Until then neither an input nor a deadline brings a turn.
    asleep_until: Duration,
    due: Option<Duration>,
    alarm: Alarm,
    idle_turns: u32,
}

impl Process {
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

    pub(super) fn tell_data(&mut self, broker: BrokerId, input: DataInput) {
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
        let now = self.machine(broker).clock.read(self.now);
        let Some(process) = self.process_mut(broker) else { return };
        let (had_input, run, mut outputs) =
            (!process.control_inbox.is_empty(), process.incarnation, Vec::new());
        process.control_inbox.drain(..).for_each(|input| process.control.handle(now, input));
        process.control.poll(now, &mut outputs);
        let deadline = process.control.deadline();
        self.check_metadata_of(broker);

        let mut exit = None;
        for output in outputs {
            match output {
                ControlOutput::Datagram(to, bytes) => {
                    self.send_packet(broker, broker_at(to), Cargo::Datagram(bytes))
                }
                ControlOutput::Message(to, bytes) => {
                    self.send_packet(broker, broker_at(to), Cargo::Message(run, bytes))
                }
                ControlOutput::Knock(to) => self.send_packet(broker, broker_at(to), Cargo::Knock(run)),
                ControlOutput::Disk(job) => self.submit_job(broker, Work::Metadata(job)),
                ControlOutput::Data(word) => self.tell_data(broker, DataInput::Control(word)),
                ControlOutput::Exit(outcome) => exit = exit.or(Some(outcome)),
            }
        }
        match exit {
            Some(outcome) => self.exit(broker, outcome),
            None => self.sleep_until(broker, Plane::Control, deadline, had_input),
        }
    }

    fn data_turn(&mut self, broker: BrokerId) {
        let now = self.machine(broker).clock.read(self.now);
        let Some(process) = self.process_mut(broker) else { return };
        let (had_input, mut outputs) = (!process.data_inbox.is_empty(), Vec::new());
        process.data_inbox.drain(..).for_each(|input| process.data.handle(now, input));
        process.data.poll(now, &mut outputs);
        let (deadline, pace) = (process.data.deadline(), process.data.pace(now.at));
        let was_congested = std::mem::replace(&mut process.congested, process.data.is_congested());
        let is_relieved = was_congested && !process.congested;
        self.let_work_gather(broker, now.at, pace);
        if is_relieved {
            let sockets: Vec<_> = self.streams.sockets_of(broker).map(|(socket, _)| socket).collect();
            sockets.into_iter().for_each(|socket| self.pass_requests(socket));
        }

        for output in outputs {
            match output {
                DataOutput::Listen | DataOutput::Serve => {
                    self.process_mut(broker).into_iter().for_each(|it| it.serving = true)
                }
                DataOutput::Reply(connection, frame) => self.reply(connection, frame),
                DataOutput::Welcome(..) | DataOutput::CheckPassword(_) => unreachable!("nobody logs in here"),
                DataOutput::ToShard(..) => unreachable!("these brokers have one shard"),
                DataOutput::Close(connection) => self.close(Socket::numbered(connection.0)),
                DataOutput::Dial(to) => self.dial(broker, broker_at(to)),
                DataOutput::LinkSend(link, frame) => self.write(Socket::numbered(link.0), frame.to_bytes()),
                DataOutput::Hangup(link) => self.close(Socket::numbered(link.0)),
                DataOutput::Disk(job) => self.submit_job(broker, Work::Logs(job)),
                DataOutput::Control(word) => self.tell_control(broker, ControlInput::Data(word)),
            }
        }
        self.sleep_until(broker, Plane::Data, deadline, had_input);
    }

    /// The server's data thread sleeps out its pace after each turn, and hears nothing meanwhile.
    fn let_work_gather(&mut self, broker: BrokerId, began: Moment, pace: Duration) {
        if pace.is_zero() || self.dice.chance(UNREAD) {
            return;
        }
        let lateness = if self.dice.chance(OVERSLEEPING) { 2 * pace } else { WAKING };
        let until = self.machine(broker).clock.when(began + pace) + self.dice.up_to(lateness);
        self.process_mut(broker).into_iter().for_each(|process| process.data_thread.asleep_until = until);
    }

    fn sleep_until(&mut self, broker: BrokerId, plane: Plane, deadline: Option<Moment>, had_input: bool) {
        let Some(at) = deadline.map(|deadline| self.machine(broker).clock.when(deadline)) else { return };
        let now = self.now;
        let Some(thread) = self.process_mut(broker).map(|process| process.thread(plane)) else { return };
        thread.idle_turns = if at <= now && !had_input { thread.idle_turns + 1 } else { 0 };
        if thread.idle_turns > MOST_IDLE_TURNS {
            broken!(Survival, "the {plane:?} thread of broker {broker} spins");
        }
        self.turn_by(broker, plane, at.max(now + micros(1)));
    }
}
