//! A drained broker is forgotten, and then something starts it again. It is given nothing.

use crate::check::TIME_TO_REPAIR;
use crate::{NewTopic, Sim, ms, secs};

pub async fn strike(sim: &Sim) {
    let staying = Vec::from_iter(sim.image().brokers().filter(|it| !it.draining).map(|it| it.id()));
    let most_copies = sim.image().partitions().map(|(_, it)| it.replicas.len()).max().unwrap_or(0);
    if staying.len() <= most_copies.max(3) || !sim.is_sound() {
        return;
    }
    let broker = sim.roll(|dice| dice.pick(&staying));
    let holds_nothing = || sim.image().partitions().all(|(_, it)| it.replica(broker).is_none());
    let story = async {
        while sim.drain(broker).await.is_err() {
            sim.sleep(ms(100)).await;
        }
        while !holds_nothing() || sim.voters().contains(&broker) {
            sim.sleep(ms(100)).await;
        }
        sim.settle().await;
        sim.cut_power(broker);
        while sim.image().broker(broker).is_some() {
            sim.sleep(ms(500)).await;
        }
    };
    sim.within(4 * TIME_TO_REPAIR, "a broker is drained and forgotten", story).await;
    sim.start(broker);
    sim.expect(TIME_TO_REPAIR, "it registers again", || sim.image().is_live(broker)).await;
    let partitions = staying.len() as i32;
    sim.create_topic(&NewTopic { name: "afterwards".to_owned(), partitions, copies: 3, config: Vec::new() })
        .await;
    sim.sleep(secs(4)).await;
    assert!(holds_nothing(), "broker {broker} was drained, and has been given copies again");
}
