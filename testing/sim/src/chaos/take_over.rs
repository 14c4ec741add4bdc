//! Most voters lose power under load, and the operator restarts one that is left with `--take-over`.
//!
//! If the survivors knew of every decision and the others return with their disks, nothing is excused. Otherwise those
//! disks are gone for good, as the documents demand, and `check::survivors` says what must still hold.

use std::rc::Rc;

use shoal_base::{BrokerId, mark};

use super::load::Crowd;
use super::settings::keeping_all;
use crate::check::{Demands, Survivors, TIME_TO_REPAIR, check_take_over};
use crate::promise::broken;
use crate::{Drive, NewTopic, Sim, ms, secs};

pub async fn strike(sim: &Sim) {
    if sim.voters().len() >= 3 && sim.is_sound() {
        sim.within(4 * TIME_TO_REPAIR, "the cluster gets over a lost majority", unfold(sim)).await;
    }
}

async fn unfold(sim: &Sim) {
    let (dice, crowd) = (&mut sim.dice(), Rc::<Crowd>::default());
    let config = [keeping_all(&[]), super::tiers::config_of_new_topic(sim)].concat();
    let topic =
        NewTopic { name: "precious".to_owned(), partitions: dice.scale(1, 3) as i32, copies: 3, config };
    let partitions = sim.create_topic(&topic).await;
    sim.settle().await;
    partitions.iter().for_each(|partition| crowd.gather_at(sim, partition, ms(100)));
    sim.sleep(dice.span(ms(100), secs(1))).await;

    let voters = sim.voters();
    let mut lost = dice.several(voters.len() / 2 + 2, voters);
    let successor = lost.pop().expect("there are voters");
    let left = sim.all_but(&lost);
    if dice.chance(0.6) {
        sim.cut(&lost, &left);
        sim.sleep(dice.span(ms(100), secs(3))).await;
    }
    lost.iter().for_each(|&broker| sim.cut_power(broker));
    sim.repair(&lost, &left);
    // A broker that has just heard of a controller rightly declines to take over, however old the message was.
    sim.expect(TIME_TO_REPAIR, "the lost voters' last messages arrive", || {
        !sim.world().has_packets_from(&lost)
    })
    .await;
    // The last of them shows in its receiver's belief only after that broker's next turn.
    sim.sleep(ms(100)).await;
    let has_noticed = |&broker: &BrokerId| sim.belief_of(broker).quorum.controller.is_none();
    sim.expect(ms(14_900), "the survivors miss the controller", || left.iter().all(has_noticed)).await;
    // It also declines if a survivor knows of a later term than it is given, and their last message may have begun one.
    let term = |broker| sim.belief_of(broker).quorum.term;
    let knows_the_term =
        || sim.voters().into_iter().filter(|it| left.contains(it)).all(|it| term(it) <= term(successor));
    sim.expect(secs(5), "the heir learns of the last term", knows_the_term).await;

    let best = left.iter().filter_map(|&broker| sim.image_of(broker)).max_by_key(|image| image.index);
    let (best, last) = (best.expect("the heir runs"), sim.image());
    let has_lost_decisions = best.index < last.index;
    let are_gone = has_lost_decisions || dice.chance(0.3);
    let mut survivors = Survivors::of(sim, &partitions);
    if are_gone {
        crowd.disperse(sim);
        sim.waive_all();
        sim.world().tally.add("fault: more disks forget than are allowed for", 1);
        lost.iter().for_each(|&broker| sim.wipe(broker, Drive::BOTH));
        sim.brokers().into_iter().for_each(|broker| survivors.look_at(sim, broker));
    }
    if has_lost_decisions {
        mark!("operator: takes over without the last decisions");
        sim.waive_lost_decisions();
    }

    let has_its_address = |&&voter: &&BrokerId| {
        let address = best.broker(successor).and_then(|it| best.floating_ip(it.registration.floating_ip?));
        address.is_some_and(|it| it.holder.iter().chain(&it.former_holders).any(|&(id, _)| id == voter))
    };
    let keepers = Vec::from_iter(lost.iter().filter(has_its_address).copied());
    sim.restart_with_take_over(successor);
    let has_taken_over = || sim.controller() == Some(successor) && take_overs(&sim.image()) == 1;
    sim.expect(secs(5), "the survivor takes over, with an alarm", has_taken_over).await;
    sim.world().tally.add("operator: take-overs", 1);
    // It must not take its address from a broker that may still be adding it.
    let is_free =
        || sim.belief_of(successor).is_trusted || !keepers.iter().any(|&it| sim.image().is_live(it));
    sim.expect(secs(10), "the lost voter that had its floating address is fenced", is_free).await;
    sim.expect(secs(5), "it registers", || sim.belief_of(successor).is_trusted).await;
    check_take_over(&last, &best, &sim.image(), successor);
    // Two that returned together could elect each other, which is why the documents say that they must stay off.
    for broker in lost {
        sim.start(broker);
        let has_joined = || sim.image_of(broker).is_some_and(|image| take_overs(&image) > 0);
        sim.expect(TIME_TO_REPAIR, "a lost voter follows the one that took over", has_joined).await;
    }
    if are_gone {
        sim.force_leaders_and_settle().await;
        survivors.check(sim, Demands { knows_what_is_blank: true, serves_survivors: false }).await;
        sim.expect_addresses_in_place().await;
        return keeps_its_promises_again(sim).await;
    }

    // The flag has been left in place, and the broker restarts where it hears of no controller.
    sim.settle().await;
    sim.isolate(&[successor]);
    sim.crash(successor);
    sim.start(successor);
    sim.sleep(secs(4)).await;
    sim.heal();
    sim.settle().await;
    crowd.disperse(sim);
    if take_overs(&sim.image()) != 1 {
        broken!(OneOrder, "broker {successor} has taken over twice with one --take-over");
    }
    sim.audit().await;
    mark!("operator: takes over, and nothing is lost");
}

pub async fn keeps_its_promises_again(sim: &Sim) {
    let config = keeping_all(&[("min.insync.replicas", "2")]);
    let topic = NewTopic { name: "afterwards".to_owned(), partitions: 1, copies: 3, config };
    let partition = sim.create_topic(&topic).await.remove(0);
    let mut producer = sim.producer(&partition).await;
    producer.write().await;
    sim.settle().await;
    let leader = sim.leader_of(&partition).expect("it has settled");
    sim.cut_power(leader);
    sim.start(leader);
    let last = producer.write().await;
    sim.consumer(&partition).read_to(last + 1).await;
    mark!("operator: writes go on after a take-over that lost disks");
}

fn take_overs(image: &shoal_metadata::Image) -> usize {
    image.losses().texts().filter(|text| text.contains("took over")).count()
}
