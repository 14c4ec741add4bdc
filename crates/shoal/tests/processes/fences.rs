//! Shoal's own client keeps connections for long, as in a mirror, and a broker closes the one whose change it fences.

use shoal_client::{Client, Scope};

use crate::harness::Cluster;

#[test]
fn two_clients_that_stay_connected_shorten_a_retention_in_turn() {
    let mut cluster = Cluster::of(1);
    cluster.create_topic("t", 1);
    let taking_turns = cluster.ask(async |client| {
        let clients: [Client; 2] = [client.sibling(), client.sibling()];
        for turn in 0..20 {
            let (client, ms) = (&clients[turn % 2], (1_000_000_000 - turn).to_string());
            client.change_settings(Scope::Topic("t"), &[("retention.ms".into(), Some(ms.clone()))]).await?;
            // These also fill its pool of connections.
            for _ in 0..4 {
                let configs = client.settings(Scope::Topic("t")).await?;
                assert!(configs.iter().any(|it| it.name == "retention.ms" && it.value == ms));
            }
        }
        shoal_client::Result::Ok(())
    });
    taking_turns.unwrap();
}
