//! Going on without a broker that is down. Until then, an election among restarted replicas waits for it.

use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::{Record, Refusal, RefusalKind};

use crate::draft::Draft;

pub fn give_up_on_request(draft: &mut Draft, id: BrokerId, since: Duration) -> Result<(), Refusal> {
    let Some(broker) = draft.image().broker(id) else {
        return Err(Refusal::new(RefusalKind::UnknownBroker, format!("The cluster has no broker {id}.")));
    };
    if !broker.health.duty.is_absent() {
        // Clients retry this kind. After a blackout, a dead broker looks live for a few seconds.
        let message = format!("Broker {id} is up, as far as the controller knows; stop it first.");
        return Err(Refusal::new(RefusalKind::PreferredUnavailable, message));
    }
    if broker.health.since != since {
        let message = format!("The state of broker {id} has changed since the request was made; look again.");
        return Err(Refusal::new(RefusalKind::PreferredUnavailable, message));
    }
    give_up(draft, id, "an operator says so");
    Ok(())
}

fn give_up(draft: &mut Draft, id: BrokerId, why: &str) {
    if !draft.image().is_gone(id) {
        draft.push(Record::BrokerGone(id));
        draft.note_trouble(format!("broker {id} is gone: {why}; no election waits for it until it returns"));
    }
}
