//! What the tasks of a run share: its clock, and the topics under test.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kafka_protocol::protocol::StrBytes;
use shoal_client::Client;

use crate::clock::{Clock, Micros, micros};
use crate::history::Ledger;
use crate::record::Seal;
use crate::tally::Tally;
use crate::{Plan, Stream};

/// What the tasks of one thread share.
pub struct Context {
    pub client: Client,
    pub clock: Clock,
    pub delivery_timeout: Micros,
    pub read_pause: Duration,
    pub rack: StrBytes,
    tally: Mutex<Tally>,
}

impl Context {
    pub fn new(client: Client, clock: Clock, plan: &Plan) -> Self {
        let tally = Mutex::new(Tally::new(clock.window.clone()));
        Self {
            client,
            clock,
            delivery_timeout: micros(plan.delivery_timeout),
            read_pause: plan.read_pause,
            rack: StrBytes::from_string(plan.rack.clone()),
            tally,
        }
    }

    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().unwrap()
    }
}

/// A topic under test.
pub struct Subject {
    pub stream: Stream,
    pub topic: Arc<shoal_client::Topic>,
    pub producers: u32,
    pub seals: Vec<Seal>,
    ledgers: Vec<Mutex<Ledger>>,
}

impl Subject {
    pub fn new(stream: Stream, topic: Arc<shoal_client::Topic>, producers: u32) -> Self {
        let seals = (0..stream.partitions).map(|partition| Seal::new(&topic.name, partition)).collect();
        let ledgers = (0..stream.partitions).map(|_| Mutex::new(Ledger::new(producers))).collect();
        Self { stream, topic, producers, seals, ledgers }
    }

    pub fn partitions(&self) -> Range<usize> {
        0..self.ledgers.len()
    }

    pub fn ledger(&self, partition: usize) -> MutexGuard<'_, Ledger> {
        self.ledgers[partition].lock().unwrap()
    }
}
