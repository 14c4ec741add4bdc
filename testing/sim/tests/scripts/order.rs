//! One order of decisions, and what a broker may do while it lags behind that order.

use std::cell::RefCell;
use std::rc::Rc;

use kafka_protocol::ResponseError;
use shoal_base::BrokerId;
use shoal_sim::{Sim, ms, secs};

use crate::cast::*;

/// Its successor follows a fence, or a plain election with everyone alive.
#[test]
fn a_leader_whose_metadata_is_five_seconds_behind_acknowledges_nothing_and_refuses_at_once() {
    for is_fenced in [false, true] {
        apart(async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            let mut stale = sim.producer(&partition).await;
            sim.delay_metadata(A, secs(5));
            if is_fenced {
                sim.pause(A);
            } else {
                while sim.reassign(&partition, Some(&[B, C, A])).await.is_err() {}
                _ = sim.timeout(ms(50), sim.elect_preferred_leaders()).await;
            }
            sim.expect(FAILOVER, "B leads", || sim.leader_of(&partition) == Some(B)).await;
            let succeeded = sim.now();
            sim.resume(A);

            while sim.now() - succeeded < ms(4900) {
                assert_eq!(leader_in(&sim.image_of(A).unwrap(), &partition), Some(A));
                assert_eq!(refusal(sim, &mut stale, A, ms(20)).await, ResponseError::NotLeaderOrFollower);
                assert!(sim.latest_offset(&mut sim.connect(A), &partition).await.is_err());
                _ = sim.timeout(ms(10), async { producer.try_write_at(B).await }).await;
            }
            assert!(sim.log_of(B, &partition).unwrap().committed > 10, "B took writes meanwhile");
        });
    }
}

/// In the order of their creation.
fn topics_of(sim: &Sim, broker: BrokerId) -> Vec<String> {
    let image = sim.belief_of(broker).image;
    let mut topics: Vec<_> = image.topics().map(|topic| (topic.id, topic.name.clone())).collect();
    topics.sort();
    topics.into_iter().map(|(_, name)| name).collect()
}

/// The simulator compares whole images at every index, which covers leader changes. This looks from outside.
#[test]
fn every_broker_applies_a_prefix_of_the_same_order() {
    apart(async |sim| {
        let created = Rc::new(RefCell::new(Vec::new()));
        let creators = [A, B, BrokerId(0), BrokerId(1)].map(|broker| {
            let created = Rc::clone(&created);
            sim.spawn(async move |sim| {
                for topic in (0..).map(|number| format!("t{broker}-{number}")) {
                    if try_create(&sim, broker, &topic, secs(1)).await {
                        created.borrow_mut().push(topic);
                    }
                    sim.sleep(ms(300)).await;
                }
            })
        });
        sim.delay_metadata(C, secs(2));
        let (mut views, mut terms) = (Vec::new(), Vec::new());
        for _ in 0..3 {
            sim.expect(FAILOVER, "there is a controller", || sim.controller().is_some()).await;
            let controller = sim.controller().unwrap();
            terms.push(sim.belief_of(controller).quorum.term);
            sim.isolate(&[controller]);
            assert!(!try_create(sim, controller, &format!("doomed{}", terms.len()), ms(100)).await);
            for tick in 0..60 {
                if tick == 40 {
                    sim.repair(&[controller], &sim.brokers());
                }
                views.push(sim.brokers().into_iter().map(|it| topics_of(sim, it)).collect::<Vec<_>>());
                sim.sleep(ms(100)).await;
            }
        }
        creators.into_iter().for_each(|creator| sim.cancel(creator));
        sim.heal();
        sim.settle().await;

        let order = topics_of(sim, A);
        assert!(terms.is_sorted_by(|earlier, later| earlier < later) && created.borrow().len() > 50);
        assert!(views.iter().any(|view| view.iter().any(|topics| topics.len() + 10 < view[5].len())));
        assert!(views.iter().flatten().all(|topics| order.starts_with(topics)));
        assert!(created.borrow().iter().all(|topic| order.contains(topic)));
    });
}
