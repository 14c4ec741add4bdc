//! Going on without a broker that is down or demoted. Until then, an election among restarted replicas waits for it.

use std::time::Duration;

use shoal_base::{BrokerId, mark};
use shoal_metadata::{Partition, Record, Refusal, RefusalKind};

use crate::draft::Draft;

/// However short the setting is, a broker that is up gets this long.
const TIME_TO_REPORT: Duration = Duration::from_secs(3);

pub fn give_up_on_request(draft: &mut Draft, id: BrokerId, since: Duration) -> Result<(), Refusal> {
    let Some(broker) = draft.image().broker(id) else {
        return Err(Refusal::new(RefusalKind::UnknownBroker, format!("The cluster has no broker {id}.")));
    };
    if !broker.health.broker_state.is_absent() {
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

/// Does what `auto.gone.after.ms` says, for an election that has `waited` so long. An absence that is on record counts
/// too, so that a new controller does not wait all over.
pub fn give_up_overdue(draft: &mut Draft, partition: &Partition, waited: Duration) {
    let Some(wait) = draft.image().settings().gone_after else { return };
    let has_lasted = |broker| draft.history.unchanged_for(broker, wait) <= draft.now();
    let mut overdue = draft.image().awaited_by(partition);
    overdue.retain(|&id| waited >= wait || draft.image().broker(id).is_some_and(has_lasted));
    for id in overdue {
        mark!("controller: a broker is given up after the wait that was set");
        give_up(draft, id, "auto.gone.after.ms has passed");
    }
}

/// Whether that setting also lets such an election do without a broker that seems well, and does not report.
pub fn excuses_silence(draft: &Draft, waited: Duration) -> bool {
    draft.image().settings().gone_after.is_some_and(|wait| waited >= wait.max(TIME_TO_REPORT))
}

fn give_up(draft: &mut Draft, id: BrokerId, why: &str) {
    if !draft.image().is_gone(id) {
        draft.push(Record::BrokerGone(id));
        draft.note_trouble(format!("broker {id} is gone: {why}; no election waits for it until it returns"));
    }
}
