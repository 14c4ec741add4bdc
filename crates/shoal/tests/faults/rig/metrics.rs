//! What a broker counts, so that a story can tell that it has put the broker in the mode that it is about.

use super::{Broker, Cluster, wait_for};

impl Cluster {
    /// Waits until the counter has grown by so much from now, on each of these brokers.
    pub fn await_growth(&self, brokers: &[Broker], name: &str, by: u32) {
        let read = || brokers.iter().map(|&id| self.metric(id, name)).collect::<Option<Vec<_>>>();
        let before = wait_for(&format!("{brokers:?} tell {name}"), read);
        wait_for(&format!("{name} grows by {by} on {brokers:?}"), || {
            read()?.iter().zip(&before).all(|(now, before)| *now >= before + f64::from(by)).then_some(())
        });
    }

    /// Waits until one of these brokers has counted anything since it started.
    pub fn await_count(&self, brokers: &[Broker], name: &str) {
        let has_counted = |&&id: &&Broker| self.metric(id, name) > Some(0.0);
        wait_for(&format!("one of {brokers:?} counts {name}"), || brokers.iter().find(has_counted));
    }
}
