//! One run of a broker, reduced to a `Quorum`, a wish to be registered, and a controller that says yes.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Now, Sender, earliest};
use shoal_metadata::{Endpoint, Record, Registration};
use shoal_quorum::{Job, Output, Quorum};

use crate::ledger::decision;
use crate::world::address;

const REGISTER_EVERY: Duration = Duration::from_millis(100);

pub struct Process {
    pub me: Sender,
    pub quorum: Quorum,
    pub job: Option<Job>,
    pub wake_at: Option<Moment>,
    /// Each with the run that it knew to be on record. As at a real controller, it replaces no other.
    pub applicants: BTreeMap<BrokerId, (Sender, Option<Incarnation>)>,
    /// Proposed as one entry, with the name of its decision, as soon as this broker can.
    pub agenda: Option<(i64, Vec<Record>)>,
    /// Whom it last asked to register it, and when it asks again.
    asked: Option<(Sender, Moment)>,
}

pub fn rack_of(id: BrokerId) -> String {
    format!("rack{}", id.0 % 3)
}

impl Process {
    pub fn new(me: Sender, quorum: Quorum) -> Self {
        Self { me, quorum, job: None, wake_at: None, applicants: BTreeMap::new(), agenda: None, asked: None }
    }

    pub fn is_registered(&self) -> bool {
        self.quorum.image().is_current(self.me.id, self.me.incarnation)
    }

    pub fn run_on_record(&self, id: BrokerId) -> Option<Incarnation> {
        self.quorum.image().broker(id).map(|it| it.incarnation())
    }

    /// It runs under another machine's id, which a real controller would not register.
    fn is_twin(&self) -> bool {
        self.me.address != address(self.me.id.0 as usize)
    }

    /// Returns the controller, if it is time to ask it for a registration.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Output>) -> Option<Sender> {
        self.quorum.poll(now, out);
        if self.quorum.can_propose() {
            let applicants = std::mem::take(&mut self.applicants).into_values();
            let image = self.quorum.image();
            let applicants = applicants.filter(|&(it, replaces)| {
                self.run_on_record(it.id) == replaces && replaces != Some(it.incarnation)
            });
            let mut records: Vec<_> = applicants.map(|(it, _)| registered(it)).collect();
            if let Some((name, more)) = self.agenda.take() {
                records.push(decision(name, image));
                records.extend(more);
            }
            if !records.is_empty() {
                self.quorum.propose(now, records);
                self.quorum.poll(now, out);
            }
        }
        let Some(controller) = self.quorum.controller().filter(|_| !self.is_registered() && !self.is_twin())
        else {
            self.asked = None;
            return None;
        };
        self.asked.is_none_or(|(whom, again)| whom != controller || again <= now.at).then(|| {
            self.asked = Some((controller, now.at + REGISTER_EVERY));
            controller
        })
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.quorum.deadline(), self.asked.map(|(_, again)| again)])
    }
}

fn registered(Sender { id, incarnation, address }: Sender) -> Record {
    let client_endpoint = Endpoint { host: "localhost".to_owned(), port: 9092 };
    let registration = Registration {
        id,
        incarnation,
        rack: rack_of(id),
        floating_ip: None,
        client_endpoint,
        peer_address: address,
        disk: None,
    };
    Record::BrokerRegistered(Box::new(registration))
}
