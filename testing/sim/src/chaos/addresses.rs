//! Hooks that fail, crawl and hang, and an operator's mistakes with floating addresses. They matter most while other
//! faults move addresses, so they come and go beside a storm's faults, and are not among them.

use std::net::IpAddr;

use shoal_base::BrokerId;

use crate::world::{address_of, floating_ip_of};
use crate::{Dice, HookFault, ROUTER, Sim, Task, ms, secs};

/// Goes on until the tasks are cancelled. Some seeds with floating addresses have none.
pub fn trouble(sim: &Sim) -> Vec<Task> {
    let mut tasks = Vec::new();
    if sim.world().setup.floating.is_some() {
        let mut dice = sim.dice();
        tasks.extend(dice.chance(0.7).then(|| sim.spawn(harm_hooks)));
        tasks.extend(dice.chance(0.5).then(|| sim.spawn(make_mistakes)));
    }
    tasks
}

async fn harm_hooks(sim: Sim) {
    let mut dice = sim.dice();
    loop {
        let slow = HookFault::Slow(dice.span(ms(100), secs(8)));
        let faults = [HookFault::Fails, HookFault::Hangs, HookFault::Late(secs(8)), slow, slow];
        let fault = dice.chance(0.7).then(|| dice.pick(&faults));
        sim.set_hook_fault(sim.any_broker(), fault);
        sim.sleep(dice.up_to(secs(3))).await;
    }
}

async fn make_mistakes(sim: Sim) {
    let mut dice = sim.dice();
    loop {
        sim.sleep(dice.up_to(secs(8))).await;
        let (broker, lasts) = (sim.any_broker(), dice.up_to(secs(25)));
        match dice.between(0, 4) {
            0 => {
                sim.set_interface(broker, false);
                sim.sleep(dice.pick(&[ms(1), lasts])).await;
                sim.set_interface(broker, true);
            }
            1 => {
                let down = sim.brokers().into_iter().filter(|&it| !sim.image().is_live(it));
                _ = sim.retire_address(dice.pick_any(down).unwrap_or(broker)).await;
            }
            2 => {
                sim.crash(broker);
                sim.sleep(dice.span(ms(200), secs(2))).await;
                _ = sim.retire_address(broker).await;
                sim.start(broker);
            }
            _ => {
                let Some(wrong) = wrong_address(&sim, &mut dice, broker) else { continue };
                sim.restart_with_floating_ip(broker, wrong);
                sim.sleep(lasts).await;
                sim.restart_with_floating_ip(broker, floating_ip_of(broker));
            }
        }
    }
}

/// `None` while the last mistake is still on record. Two brokers that own each other's address both wait for a retirement.
fn wrong_address(sim: &Sim, dice: &mut Dice, broker: BrokerId) -> Option<IpAddr> {
    let image = sim.image();
    if image.brokers().any(|it| it.registration.floating_ip.is_some_and(|ip| ip != floating_ip_of(it.id()))) {
        return None;
    }
    let other = dice.pick_any(sim.all_but(&[broker]))?;
    Some(dice.pick(&[ROUTER, address_of(other).ip(), floating_ip_of(other)]))
}
