//! However a broker is flooded, another tenant's request soon has its turn.
//!
//! The wait is measured in what the processor gives to flooders meanwhile. So it is the same check while the broker is
//! paused, or slow, or busy with its other honest clients.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_node::Load;

use crate::clients::USER_WITHOUT_RIGHTS;
use crate::ms;
use crate::promise::broken;
use crate::world::World;

/// There are up to three flooding tenants. Each may get one visit in before a request is read and one before it goes
/// in, and the longest takes about 50 ms.
const LONGEST_WAIT: Duration = ms(350);
/// They may also get their shares beside the honest clients that come first.
const FLOODERS_TO_HONEST: u32 = 8;

/// The time that one broker's processor has given to clients.
#[derive(Clone, Copy, Default)]
pub struct Shares {
    flooders: Duration,
    honest: Duration,
}

/// The shares when a request began to wait.
#[derive(Clone, Copy)]
pub struct Wait(Shares);

impl Shares {
    pub fn count(&mut self, is_flooder: bool, time: Duration) {
        *if is_flooder { &mut self.flooders } else { &mut self.honest } += time;
    }

    pub fn begin_wait(&self) -> Wait {
        Wait(*self)
    }

    pub fn check(&self, wait: Option<Wait>) {
        let Some(Wait(then)) = wait else { return };
        let (flooders, honest) = (self.flooders - then.flooders, self.honest - then.honest);
        if flooders > LONGEST_WAIT + honest * FLOODERS_TO_HONEST {
            broken!(
                Fairness,
                "a request has waited while flooders got {flooders:?}, and all others {honest:?}"
            );
        }
    }
}

/// Whatever a user without rights could be charged under its own name, it could also spend of a quota that it shares.
pub fn check_debts(broker: BrokerId, load: &Load) {
    let mut debts = load.throttling.debtors.iter();
    if let Some(debt) = debts.find(|debt| debt.user.as_deref() == Some(USER_WITHOUT_RIGHTS)) {
        broken!(Rights, "broker {broker} has charged a user without rights: {debt:?}");
    }
}

impl World {
    pub fn check_fairness(&self) {
        for process in self.brokers().filter_map(|broker| self.process(broker)) {
            process.clients.ports.values().for_each(|port| process.clients.shares.check(port.wait));
        }
    }
}
