//! Why a partition has no leader, in words for an operator.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{BrokerId, PartitionId};

use crate::{Broker, BrokerState, Image, Partition, Replica};

impl Image {
    /// The brokers that may hold a log of the partition, and are not in sync. They cannot win an election, but are heard.
    pub fn outsiders(&self, id: PartitionId) -> impl Iterator<Item = BrokerId> {
        let replicas = self.partition(id).into_iter().flat_map(|partition| &partition.replicas);
        let behind = replicas.filter(|replica| !replica.is_in_sync()).map(|replica| replica.broker);
        behind.chain(self.strays(id).map(|(broker, _)| broker))
    }

    /// Whether nothing shows that the replica's disk has lost anything.
    pub fn has_sound_disk(&self, replica: &Replica) -> bool {
        replica.missing_disk.is_none() && !self.may_be_old(replica.broker)
    }

    /// The absent holders of a partition that has no leader, and could elect one if they were gone.
    pub fn awaited_by(&self, partition: &Partition) -> Vec<BrokerId> {
        let is_absent = |broker| self.broker_state(broker).is_some_and(BrokerState::is_absent);
        let could_lead = |it: &Replica| it.is_in_sync() && !is_absent(it.broker) && self.has_sound_disk(it);
        let could_elect = || match partition.in_sync().any(is_absent) {
            true => partition.replicas.iter().any(could_lead),
            false => !self.has_only_forgetful_disks(partition),
        };
        if partition.leader.is_some() || !could_elect() {
            return Vec::new();
        }
        let strangers = self.possible_holders().filter(|&it| partition.holders().all(|holder| holder != it));
        partition.holders().chain(strangers).filter(|&it| is_absent(it) && !self.is_gone(it)).collect()
    }

    /// Once decisions are known to be lost, any partition may have moved to a broker that is unheard.
    pub fn possible_holders(&self) -> impl Iterator<Item = BrokerId> {
        let unheard =
            Some(self.unheard()).filter(|it| !it.is_empty() && self.losses().are_settings_in_doubt());
        unheard.into_iter().flatten().copied()
    }

    /// The largest [`Partition::smallest_isr`] for which lost decisions could have put a whole ISR on the unheard brokers.
    /// The old replicas of such a partition would give its offsets out again, so they elect no leader.
    ///
    /// An ISR of two is not on one broker, nor in one rack of three or more. So one dead machine or rack stops only the
    /// partitions that have a single copy.
    pub fn unheard_could_hold(&self) -> usize {
        self.could_hold(&Vec::from_iter(self.unheard().iter().copied()))
    }

    /// The same for some of them.
    pub fn could_hold(&self, brokers: &[BrokerId]) -> usize {
        let mut racks = brokers.iter().filter_map(|&id| self.broker(id)).map(Broker::rack);
        let Some(first) = racks.next() else { return 0 };
        let has_three_racks = || {
            let present = self.brokers().filter(|it| !self.is_gone(it.id()));
            BTreeSet::from_iter(present.map(Broker::rack)).len() >= 3
        };
        if brokers.len() == 1 || racks.all(|it| it == first) && has_three_racks() { 1 } else { 2 }
    }

    /// The absent brokers that elections wait for, each with the number of partitions that wait for it.
    pub fn awaited(&self) -> BTreeMap<BrokerId, usize> {
        let mut counts = BTreeMap::new();
        for broker in self.partitions().flat_map(|(_, partition)| self.awaited_by(partition)) {
            *counts.entry(broker).or_default() += 1;
        }
        let held = self.unheard_could_hold();
        let waiting =
            self.partitions().filter(|(_, it)| it.leader.is_none() && it.smallest_isr() <= held).count();
        let is_absent = |&broker: &BrokerId| self.broker_state(broker).is_some_and(BrokerState::is_absent);
        for broker in self.unheard().iter().copied().filter(|it| waiting > 0 && is_absent(it)) {
            counts.entry(broker).and_modify(|it| *it = waiting.max(*it)).or_insert(waiting);
        }
        counts
    }

    /// `None` if the partition has a leader.
    pub fn waiting_for(&self, id: PartitionId) -> Option<String> {
        let partition = self.partition(id).filter(|partition| partition.leader.is_none())?;
        let (up, down): (Vec<_>, Vec<_>) = partition.in_sync().partition(|&broker| self.is_live(broker));
        let blank: Vec<_> = partition.blank().collect();
        let came_back = format!("{} came back with an empty or a different disk", list(&blank, "and"));
        let (members, dropped): (Vec<_>, _) = self
            .awaited_by(partition)
            .into_iter()
            .partition(|&it| partition.in_sync().any(|member| member == it));
        let awaited = if members.is_empty() { dropped } else { members };
        let if_this_lasts = match Vec::from_iter(self.outsiders(id).filter(|&it| self.is_live(it))).as_slice()
        {
            [] => String::new(),
            outsiders => format!(
                "; if this lasts, they may have less than {}, which is out of sync",
                list(outsiders, "or")
            ),
        };
        Some(if partition.is_all_blank() {
            format!("waiting for a disk to be mounted again: {came_back}, and no other copy was in sync")
        } else if self.has_only_forgetful_disks(partition) {
            let all = list(&Vec::from_iter(partition.in_sync()), "and");
            let may_be_whole =
                |it| self.disk_of(it).is_some_and(|disk| disk.needs_override() && !disk.has_gone_back());
            let with = match partition.in_sync().any(may_be_whole) {
                true => "copied files that may lack the last writes",
                false => "less than before",
            };
            format!("waiting for a newer disk: {all} came back with {with}, and no other copy was in sync")
        } else if !blank.is_empty() && !down.is_empty() {
            format!("waiting for {} to return, which may hold more: {came_back}", list(&down, "or"))
        } else if !up.is_empty() && !down.is_empty() && up.iter().all(|&broker| self.may_be_old(broker)) {
            let (down, up) = (list(&down, "or"), list(&up, "and"));
            format!(
                "waiting for {down} to return, which may hold more: {up} came back with a restored or copied disk"
            ) + &if_this_lasts
        } else if up.is_empty() && down.iter().all(|&broker| self.is_gone(broker)) {
            format!(
                "waiting for `shoal force-leader`, unless {} returns after all: every in-sync replica is gone",
                list(&down, "or")
            )
        } else if up.is_empty() {
            format!("waiting for {} to return: no in-sync replica is up", list(&down, "or"))
        } else if awaited.is_empty() && partition.smallest_isr() <= self.unheard_could_hold() {
            let unheard = list(&Vec::from_iter(self.unheard().iter().copied()), "and");
            format!("waiting to hear from {unheard} since the blackout: the partition may have moved there")
        } else if awaited.is_empty() {
            let hearing = format!("waiting to hear how far the log reaches on {}", list(&up, "and"));
            let hearing = match down.is_empty() {
                true => hearing,
                false => format!("{hearing}, or for {} to return if a log is blank", list(&down, "or")),
            };
            hearing + &if_this_lasts
        } else {
            let present = Vec::from_iter(up.into_iter().filter(|it| !awaited.contains(it)));
            let (awaited, names) = (list(&awaited, "and"), list(&present, "and"));
            match present.len() {
                1 => format!(
                    "waiting for {awaited} to return: {names} has restarted or found damage, and may lack writes"
                ),
                _ => format!(
                    "waiting for {awaited} to return, which may hold more: {names} have restarted or found damage{if_this_lasts}"
                ),
            }
        })
    }
}

fn list(brokers: &[BrokerId], joint: &str) -> String {
    let names: Vec<_> =
        BTreeSet::from_iter(brokers).iter().map(|broker| format!("broker {broker}")).collect();
    names.join(&format!(" {joint} "))
}
