//! The brokers watch each other's peer ports. Only from outside does it show whether clients can reach a broker.
//! It also shows that one has just been killed, which the cluster needs a moment to find out.

use std::collections::BTreeSet;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_metadata::words;
use shoal_view::{Finding, Health, Status};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// Long enough for a lost packet to be sent again.
const PATIENCE: Duration = Duration::from_millis(2500);
/// Well within the usual limit on open files.
const AT_ONCE: usize = 200;

/// Takes Healthy back if the advertised address of a broker with copies accepts no connection.
pub async fn try_brokers(status: &mut Status) {
    let tried = Vec::from_iter(status.brokers.iter().filter(|it| it.copies > 0 || it.id == status.seen_by));
    let (mut closed, mut is_any_open) = (BTreeSet::new(), false);
    for brokers in tried.chunks(AT_ONCE) {
        let knocks = JoinSet::from_iter(brokers.iter().map(|broker| {
            let (id, has_copies, address) = (broker.id, broker.copies > 0, broker.address.clone());
            async move {
                (id, has_copies, matches!(timeout(PATIENCE, TcpStream::connect(address)).await, Ok(Ok(_))))
            }
        }));
        for (id, has_copies, is_open) in knocks.join_all().await {
            is_any_open |= is_open;
            closed.extend((has_copies && !is_open).then_some(BrokerId(id)));
        }
    }
    if !closed.is_empty() {
        report(status, &Vec::from_iter(closed), is_any_open);
    }
}

/// Where no advertised address is open, not even that of the broker which has just answered, this command runs outside
/// the clients' network, as behind a forwarded port. Then the knocks say nothing about the cluster.
fn report(status: &mut Status, closed: &[BrokerId], is_any_open: bool) {
    if is_any_open {
        status.health = Health::Degraded;
        status.headline =
            "The cluster knows of nothing wrong, but some brokers cannot be reached from here.".to_owned();
    }
    status.findings.push(Finding {
        what: format!("The advertised address of {} accepts no connection from here.", words::brokers(closed)),
        advice: "Clients that are shut out too cannot write there. Check firewalls and --advertise, or stop the broker."
            .to_owned(),
    });
}
