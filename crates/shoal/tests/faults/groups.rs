//! Consumer groups of real clients, in both protocols, whose coordinator fails just as a member joins.
//!
//! No member may skip a record or be sent back behind an acknowledged commit, and the group must go on reading.

use std::time::Duration;

use crate::rig::{Broker, Cluster, DiskCalls, Members, Setup, under_load};

type Step = fn(&mut Cluster, &[Broker]);

const SLOW_WRITE: Duration = Duration::from_millis(30);

#[test]
fn a_classic_group_rebalances_through_the_loss_of_its_coordinator() {
    rebalance_through_faults("classic");
}

#[test]
fn a_consumer_group_rebalances_through_the_loss_of_its_coordinator() {
    rebalance_through_faults("consumer");
}

fn rebalance_through_faults(protocol: &str) {
    under_load(Setup::of(3), |cluster| {
        let mut members = Members::start(cluster, protocol, 2);
        members.await_progress(cluster, 0);

        let faults: [(Step, Step); 2] =
            [(Cluster::kill, Cluster::start), (Cluster::isolate, |cluster, _| cluster.network.mend())];
        for (harm, undo) in faults {
            let coordinator = [members.coordinator(cluster)];
            let witness = cluster.all_but(&coordinator)[0];
            members.resize(3);
            harm(cluster, &coordinator);
            members.await_progress(cluster, witness);
            undo(cluster, &coordinator);
            cluster.await_whole();
            // The coordinator has just moved back. librdkafka says only once that it leaves, and if it told the
            // wrong broker, the group would wait out its session of 45 s.
            members.await_progress(cluster, witness);
            members.resize(2);
            members.await_progress(cluster, witness);
        }

        // With slow disks, a commit that was acknowledged too early would be lost with the power.
        let everyone = cluster.everyone();
        everyone
            .iter()
            .for_each(|&id| cluster.delay_disk(id, Some("journal"), DiskCalls::Writes, SLOW_WRITE));
        members.await_progress(cluster, 0);
        members.resize(3);
        cluster.cut_power(&everyone);
        cluster.start(&everyone);
        cluster.await_whole();
        members.await_progress(cluster, 0);
        members.finish();
    });
}
