//! A group that changes its protocol again and again, while its coordinators lose power.

use shoal_base::marks;
use shoal_sim::{Group, Protocol, Setup, ms, script, secs};

use crate::cast::*;

#[test]
fn no_partition_has_two_owners_and_no_member_loses_its_place() {
    let lowered = [("coordinator: bytes of a batch", 1)].into();
    script(Setup { lowered, ..Setup::of(3) }, async |sim| {
        let mut partitions = Vec::new();
        for topic in ["t", "u", "v"] {
            partitions.push(written(sim, topic, &sim.brokers()).await.0);
        }
        let (protocol, partitions) = (Protocol::Mixed, partitions.into());
        let group = Group { name: "g".into(), protocol, partitions, rebalance_timeout: secs(2) };
        for instance in [None, None, Some("static")] {
            let group = group.clone();
            sim.spawn(async move |sim| {
                let dice = &mut sim.dice();
                loop {
                    let mut member = sim.member(&group, instance);
                    for _ in 0..dice.between(5, 60) {
                        _ = (member.poll().await, member.commit().await);
                        sim.sleep(dice.up_to(ms(200))).await;
                    }
                    member.leave().await;
                }
            });
        }
        let dice = &mut sim.dice();
        for _ in 0..30 {
            sim.sleep(dice.span(secs(5), secs(10))).await;
            let broker = dice.pick(&sim.brokers());
            sim.cut_power(broker);
            sim.sleep(secs(1)).await;
            sim.start(broker);
        }
        assert!(marks::times_reached("groups: a classic group becomes a consumer group") > 2);
        assert!(marks::times_reached("groups: a consumer group becomes a classic group") > 2);
    });
}
