//! Every broker starts on a copy of its folders, which were only moved, or are backups that the cluster has outlived.
//!
//! Nobody may lead until the operator has said which. Then every record from before the copies is there.

use shoal_node::quorum::Copies;

use super::settings::keeping_all;
use super::take_over::keeps_its_promises_again;
use crate::check::TIME_TO_REPAIR;
use crate::{NewTopic, Sim, secs};

pub async fn strike(sim: &Sim) {
    if sim.voters().len() >= 3 && sim.is_sound() {
        let copies = sim.roll(|dice| dice.pick(&[Copies::Moved, Copies::Backups]));
        sim.within(4 * TIME_TO_REPAIR, "the cluster goes on from copies", unfold(sim, copies)).await;
    }
}

async fn unfold(sim: &Sim, copies: Copies) {
    let everyone = sim.brokers();
    if copies == Copies::Backups {
        // What the storm's topics delete after the backups comes back.
        sim.waive_all();
    }
    write_to_a_new_topic(sim, "precious").await;
    everyone.iter().for_each(|&broker| sim.cut_power(broker));
    let folders = Vec::from_iter(everyone.iter().map(|&broker| sim.copy_disks(broker)));
    if copies == Copies::Backups {
        sim.heal();
        write_to_a_new_topic(sim, "later").await;
        // A machine that has not rebooted still remembers the later decisions.
        let end = sim.roll(|dice| dice.pick(&[Sim::cut_power, Sim::crash]));
        everyone.iter().for_each(|&broker| end(sim, broker));
        sim.waive("later");
        sim.waive_lost_decisions();
    }
    folders.iter().for_each(|backup| sim.restore_folders(backup));
    everyone.iter().for_each(|&broker| sim.start(broker));
    sim.expect_throughout(secs(5), "copies elect no controller", || sim.controller().is_none()).await;
    sim.adopt(copies).await;
    sim.heal();
    sim.settle().await;
    let has_alarm = sim.image().losses().texts().any(|text| text.contains("from backups"));
    assert_eq!(has_alarm, copies == Copies::Backups);
    sim.audit().await;
    keeps_its_promises_again(sim).await;
}

async fn write_to_a_new_topic(sim: &Sim, name: &str) {
    sim.settle().await;
    let config = keeping_all(&[]);
    let topic = NewTopic { name: name.to_owned(), partitions: 1, copies: 3, config };
    let partition = sim.create_topic(&topic).await.remove(0);
    sim.producer(&partition).await.write().await;
    sim.settle().await;
}
