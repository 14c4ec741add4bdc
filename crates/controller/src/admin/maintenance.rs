//! Maintenance is the controller's leave for a broker to stop. It is given one request after another, so two operators cannot
//! both count on the broker that the other stops. Self-repair then moves the broker's leaders, and the replicas that have no spare.

use shoal_base::{BrokerId, PartitionId, mark};
use shoal_metadata::{Record, RefusalKind};

use super::{Answer, refuse};
use crate::draft::Draft;

pub fn change(draft: &mut Draft, id: BrokerId, begins: bool) -> Answer {
    let Some(broker) = draft.image().broker(id) else {
        return refuse(RefusalKind::UnknownBroker, format!("The cluster has no broker {id}."));
    };
    if broker.in_maintenance == begins {
        return Ok(());
    }
    if begins {
        check_may_begin(draft, id)?;
    }
    draft.push(Record::MaintenanceChanged(id, begins));
    draft.note(format!("broker {id} {} maintenance on request", if begins { "is in" } else { "has left" }));
    Ok(())
}

fn check_may_begin(draft: &Draft, id: BrokerId) -> Answer {
    let image = draft.image();
    if draft.history.voters.is_empty() {
        return refuse(
            RefusalKind::InvalidRequest,
            "The controller has only just taken office; try again.".to_owned(),
        );
    }
    // One that is down would keep its leave when it returns.
    let mut obstacles = image.obstacles_to_absence(id, &draft.history.voters);
    let hosts = image.brokers().filter(|it| it.id() != id && it.can_stand_in() && !it.draining).count();
    let cannot_move =
        |id: &PartitionId| image.partition(*id).is_some_and(|it| it.destination().count() > hosts);
    obstacles.without_spare.retain(cannot_move);
    let mut clauses = obstacles.in_words(Some(image));
    if clauses.is_empty() {
        return Ok(());
    }
    mark!("controller: maintenance is refused");
    if !obstacles.without_spare.is_empty() {
        clauses.push("no other broker could take that replica".to_owned());
    }
    refuse(RefusalKind::InvalidRequest, format!("Broker {id} cannot stop: {}.", clauses.join("; ")))
}
