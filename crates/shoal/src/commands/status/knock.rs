//! The brokers watch each other's peer ports. Only from outside does it show whether clients can reach a broker,
//! believe its certificate, and find the right broker there. It also shows that one has just been killed, which the
//! cluster needs a moment to find out. And each broker is asked for what only it knows, such as that it refuses writes.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::BrokerId;
use shoal_client::{Client, Error};
use shoal_metadata::words;
use shoal_status::{Finding, Health, Status};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// Long enough for a lost packet to be sent again.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
/// Well within the usual limit on open files.
const AT_ONCE: usize = 200;

/// What keeps a client from using a broker at its advertised address.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Obstacle {
    Closed,
    HangsUp,
    NotKafka,
    Tls(String),
    AnotherBroker(i32),
}

/// Takes Healthy back if a client could not use the advertised address of a broker with copies, or if one knows better.
pub async fn try_brokers(client: &Client, status: &mut Status) {
    let has_a_say = |id| id == status.seen_by || Some(id) == status.controller;
    let tried = Vec::from_iter(status.brokers.iter().filter(|it| it.copies > 0 || has_a_say(it.id)));
    let mut worst = None;
    let (mut obstacles, mut is_any_open) = (BTreeMap::<_, Vec<_>>::new(), false);
    for brokers in tried.chunks(AT_ONCE) {
        let knocks = JoinSet::from_iter(brokers.iter().map(|broker| {
            let (id, has_copies, address) = (broker.id, broker.copies > 0, broker.address.clone());
            let client = client.clone();
            async move { (id, has_copies, knock(&client, id, &address).await) }
        }));
        for (id, has_copies, outcome) in knocks.join_all().await {
            let (objection, obstacle) = outcome.map_or_else(|it| (None, Some(it)), |it| (it, None));
            worst = worst
                .into_iter()
                .chain(objection)
                .max_by_key(|it| (it.health == Health::Failing, it.seen_by));
            is_any_open |= obstacle != Some(Obstacle::Closed);
            if let Some(obstacle) = obstacle.filter(|_| has_copies) {
                obstacles.entry(obstacle).or_default().push(BrokerId(id));
            }
        }
    }
    // Where no advertised address is open, not even that of the broker which has just answered, this command runs outside
    // the clients' network, as behind a forwarded port. Then the knocks say nothing about the cluster.
    if let Some(worst) = worst {
        *status = worst;
    } else if is_any_open && !obstacles.is_empty() {
        status.health = Health::Degraded;
        status.headline =
            "The cluster knows of nothing wrong, but some brokers cannot be reached from here.".to_owned();
    }
    for (obstacle, mut brokers) in obstacles {
        brokers.sort();
        status.findings.push(obstacle.finding(&brokers));
    }
}

/// Gives the broker's own status, if that is current and not Healthy.
/// A broker that is slow to answer is the cluster's to judge, and one that refuses this password may take others.
async fn knock(client: &Client, id: i32, address: &str) -> Result<Option<Status>, Obstacle> {
    if !matches!(timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await, Ok(Ok(_))) {
        return Err(Obstacle::Closed);
    }
    match timeout(CONNECT_TIMEOUT, client.status_at(address)).await.unwrap_or(Err(Error::TimedOut)) {
        Ok(status) if status.seen_by != id => Err(Obstacle::AnotherBroker(status.seen_by)),
        Ok(status) => Ok(Some(status).filter(|it| it.is_current() && it.health != Health::Healthy)),
        Err(Error::Tls(why)) => Err(Obstacle::Tls(why.to_string())),
        Err(Error::Disconnected(_)) => Err(Obstacle::HangsUp),
        Err(Error::Protocol(_)) => Err(Obstacle::NotKafka),
        Err(_) => Ok(None),
    }
}

impl Obstacle {
    fn finding(&self, brokers: &[BrokerId]) -> Finding {
        let (what, check) = match self {
            Self::Closed => ("accepts no connection from here".to_owned(), "firewalls and --advertise"),
            Self::HangsUp => (
                "hangs up without an answer".to_owned(),
                "whether it wants a login (--user) or TLS, and any proxy",
            ),
            Self::NotKafka => ("does not speak Kafka's protocol".to_owned(), "--advertise and any proxy"),
            Self::Tls(why) => (format!("fails at TLS from here ({why})"), "its certificate"),
            Self::AnotherBroker(other) => (format!("leads to broker {other}"), "--advertise and any proxy"),
        };
        Finding {
            what: format!("The advertised address of {} {what}.", words::brokers(brokers)),
            advice: format!(
                "Clients that are shut out too cannot write there. Check {check}, or stop the broker."
            ),
        }
    }
}
