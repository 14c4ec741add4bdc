//! Hooks that fail, crawl and hang. They matter only while other faults move addresses, so they come and go
//! beside a storm's faults, and are not among them.

use crate::{HookFault, Sim, Task, ms, secs};

/// Goes on until the task is cancelled. Some seeds with floating addresses have none.
pub fn trouble(sim: &Sim) -> Option<Task> {
    sim.world().setup.floating?;
    let mut dice = sim.dice();
    if dice.chance(0.3) {
        return None;
    }
    Some(sim.spawn(async move |sim| {
        loop {
            let slow = HookFault::Slow(dice.span(ms(100), secs(8)));
            let faults = [HookFault::Fails, HookFault::Hangs, HookFault::Late(secs(8)), slow, slow];
            let fault = dice.chance(0.7).then(|| dice.pick(&faults));
            sim.set_hook_fault(sim.any_broker(), fault);
            sim.sleep(dice.up_to(secs(3))).await;
        }
    }))
}
