//! The control thread: gossip, Raft and signals. It shares no lock, socket or disk queue with the
//! data thread, so a broker that is swamped or whose disk hangs can still say so.

mod datagrams;
mod doorway;
mod knocks;
mod messenger;
mod peers;
mod reception;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Moment, earliest};
use shoal_disk::Disk;
use shoal_node::{ControlInput, ControlOutput, ControlPlane, Policy, ShardReports};
use signal_hook_mio::v1_0::Signals;

pub use self::peers::{PeerPort, Peers};
pub use self::reception::Reception;
use crate::events::{Mailbox, Reactor, Source};
use crate::mail::{ControlMail, DataMail, Delivery};
use crate::shards::Shards;
use crate::workers::Workers;
use crate::{Error, clock};

/// How long last words may take to leave.
const FLUSH_WITHIN: Duration = Duration::from_millis(250);

/// Lets another thread see how the broker is.
pub struct Probe {
    pub(crate) control: Mailbox<ControlMail>,
    /// Whom the broker lets in, and so who may be shown what is seen.
    pub policy: Policy,
}

impl Probe {
    /// Returns at once. `deliver` runs on the control thread, and must only pass the sample on.
    pub fn request(&self, deliver: Delivery) {
        self.control.send(ControlMail::Sample(deliver));
    }
}

pub struct ControlLoop {
    pub plane: ControlPlane,
    pub reactor: Reactor<ControlMail>,
    pub peers: Peers,
    pub signals: Signals,
    pub disk: Arc<dyn Disk>,
    pub data: Shards,
    pub reports: ShardReports,
}

impl ControlLoop {
    pub fn run(mut self) -> Result<(), Error> {
        let disk_worker = Workers::new("metadata", 1);
        let (mut inputs, mut outputs, mut exit) = (Vec::new(), Vec::new(), None);
        let mut deadline = Some(Moment::START);
        loop {
            self.gather(deadline, &mut inputs)?;
            let now = clock::now();
            if self.peers.reception.deadline().is_some_and(|give_up| give_up <= now.at) {
                return Err(Error::WrongSecret);
            }
            inputs.drain(..).for_each(|input| self.plane.handle(now, input));
            self.plane.poll(now, &mut outputs);
            for output in outputs.drain(..) {
                match output {
                    ControlOutput::Datagram(to, payload) => self.peers.send_datagram(now.at, to, payload),
                    ControlOutput::Message(to, message) => self.peers.send_message(now.at, to, message),
                    ControlOutput::Knock(address) => self.peers.knock(now.at, address),
                    ControlOutput::Data(word) => self.data.tell(word),
                    ControlOutput::Disk(job) => {
                        let (disk, mailbox) = (Arc::clone(&self.disk), self.reactor.mailbox());
                        disk_worker.run(move || {
                            mailbox.send(ControlMail::Input(ControlInput::Disk(job.run(&*disk))))
                        });
                    }
                    ControlOutput::Exit(result) => _ = exit.get_or_insert(result),
                }
            }
            self.peers.flush(now.at);
            if let Some(result) = exit {
                self.wind_down();
                return result.map_err(Error::Fatal);
            }
            deadline =
                earliest([self.plane.deadline(), self.peers.deadline(), self.peers.reception.deadline()]);
        }
    }

    /// Waits for something to happen, and takes in all that has. Says how many data threads ended.
    fn gather(&mut self, deadline: Option<Moment>, inputs: &mut Vec<ControlInput>) -> Result<u8, Error> {
        let (mut mail, mut data_ended) = (Vec::new(), 0);
        self.reactor.wait(deadline, &mut mail);
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Signals => inputs.extend(self.signals.pending().map(|_| ControlInput::Terminate)),
                _ => self.peers.note(source, id, event),
            }
        }
        let now = clock::moment();
        for mail in mail {
            match mail {
                ControlMail::Input(ControlInput::Data(word)) => {
                    inputs.extend(self.reports.merge(word).map(ControlInput::Data))
                }
                ControlMail::Input(input) => inputs.push(input),
                ControlMail::Dial(to, shard) => self.peers.dial_link(now, to, shard),
                ControlMail::Sample(deliver) => deliver(self.plane.sample(now)),
                ControlMail::Serving => self.peers.reception.handle_belonging(),
                ControlMail::DataEnded(result) => data_ended += result.map(|()| 1)?,
            }
        }
        self.peers.read(now, inputs);
        Ok(data_ended)
    }

    /// Lets every thread send what they have queued, without waiting long for anyone.
    fn wind_down(&mut self) {
        let until = clock::moment() + FLUSH_WITHIN;
        let mut running = self.data.count();
        (0..running).for_each(|shard| self.data.send(shard, DataMail::Stop { until }));
        while !(running == 0 && self.peers.is_flushed()) && clock::moment() < until {
            let deadline = earliest([Some(until), self.peers.deadline()]);
            running = running.saturating_sub(self.gather(deadline, &mut Vec::new()).unwrap_or(1));
            self.peers.flush(clock::moment());
        }
    }
}
