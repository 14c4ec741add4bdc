//! Why a partition has no leader, in words for an operator.

use std::collections::BTreeSet;

use shoal_base::{BrokerId, PartitionId};

use crate::{Image, Partition};

impl Image {
    /// The brokers that may hold a log of the partition, and are not in sync. They cannot win an election, but are heard.
    pub fn outsiders(&self, id: PartitionId) -> impl Iterator<Item = BrokerId> {
        let replicas = self.partition(id).into_iter().flat_map(|partition| &partition.replicas);
        let behind = replicas.filter(|replica| !replica.is_in_sync()).map(|replica| replica.broker);
        behind.chain(self.leftovers(id).map(|(broker, _)| broker))
    }

    /// `None` if the partition has a leader.
    pub fn waiting_for(&self, id: PartitionId) -> Option<String> {
        let partition = self.partition(id).filter(|partition| partition.leader.is_none())?;
        let (up, down): (Vec<_>, Vec<_>) = partition.in_sync().partition(|&broker| self.is_live(broker));
        let blank: Vec<_> = partition.blank().collect();
        let came_back = format!("{} came back with an empty or a different disk", list(&blank, "and"));
        let others_up = up.iter().filter(|broker| !blank.contains(broker)).count();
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
            format!(
                "waiting for a newer disk: {all} came back with less than before, and no other copy was in sync"
            )
        } else if !blank.is_empty() && !down.is_empty() && others_up < Partition::WITNESSES {
            format!("waiting for {} to return, which may hold more: {came_back}", list(&down, "or"))
        } else if !up.is_empty() && !down.is_empty() && up.iter().all(|&broker| self.may_be_old(broker)) {
            let (down, up) = (list(&down, "or"), list(&up, "and"));
            format!(
                "waiting for {down} to return, which may hold more: {up} came back with a restored or copied disk"
            ) + &if_this_lasts
        } else if up.len() >= Partition::WITNESSES || down.is_empty() {
            let hearing = format!("waiting to hear how far the log reaches on {}", list(&up, "and"));
            let hearing = match down.is_empty() {
                true => hearing,
                false => format!("{hearing}, or for {} to return if a log is blank", list(&down, "or")),
            };
            hearing + &if_this_lasts
        } else if up.is_empty() {
            format!("waiting for {} to return: no in-sync replica is up", list(&down, "or"))
        } else {
            let (down, up) = (list(&down, "or"), list(&up, "and"));
            format!("waiting for {down} to return: {up} has restarted or found damage, and may lack writes")
        })
    }
}

fn list(brokers: &[BrokerId], joint: &str) -> String {
    let names: Vec<_> =
        BTreeSet::from_iter(brokers).iter().map(|broker| format!("broker {broker}")).collect();
    names.join(&format!(" {joint} "))
}
