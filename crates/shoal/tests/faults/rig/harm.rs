//! Faults that take more than one step to bring about.

use shoal_local_cluster::Signal;

use super::cluster::note;
use super::{Broker, Cluster};

impl Cluster {
    pub fn kill(&mut self, brokers: &[Broker]) {
        self.assert_none_exited();
        self.signal(brokers, Signal::KILL);
        brokers.iter().for_each(|&id| _ = self.await_exit(id));
    }

    /// Lets it hand over.
    pub fn stop(&mut self, broker: Broker) {
        self.signal(&[broker], Signal::TERM);
        assert!(self.await_exit(broker).success());
    }

    pub fn pause(&mut self, brokers: &[Broker]) {
        self.signal(brokers, Signal::STOP);
    }

    pub fn resume(&mut self, brokers: &[Broker]) {
        self.signal(brokers, Signal::CONT);
    }

    pub fn freeze_disks(&mut self, brokers: &[Broker]) {
        note(format_args!("freeze the disks of {brokers:?}"));
        brokers.iter().for_each(|&id| self.disk(id).freeze());
    }

    pub fn thaw_disks(&mut self, brokers: &[Broker]) {
        note(format_args!("thaw the disks of {brokers:?}"));
        brokers.iter().for_each(|&id| self.disk(id).thaw());
    }

    /// They can send to the other brokers, but hear nothing from them. Clients still reach them.
    pub fn deafen(&mut self, brokers: &[Broker]) {
        note(format_args!("deafen {brokers:?}"));
        self.network.cut_one_way(&self.all_but(brokers), brokers);
    }

    pub fn mute(&mut self, brokers: &[Broker]) {
        note(format_args!("mute {brokers:?}"));
        self.network.cut_one_way(brokers, &self.all_but(brokers));
    }

    pub fn isolate(&mut self, brokers: &[Broker]) {
        self.deafen(brokers);
        self.mute(brokers);
    }

    /// As a snapshot of a running machine's disk would be.
    pub fn back_up(&mut self, broker: Broker) {
        self.pause(&[broker]);
        self.disk(broker).back_up();
        self.resume(&[broker]);
    }
}
