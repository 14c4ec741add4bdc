//! `shoal status --can-stop`: whether a broker can stop without stopping a partition or the quorum.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use shoal_client::Client;
use shoal_status::Question;
use tokio::time::{Instant, sleep};

use super::best_informed;
use crate::Exit;
use crate::print::Format;

#[derive(Serialize)]
struct Verdict {
    broker: i32,
    can_stop: bool,
    obstacles: Vec<String>,
}

pub async fn tell(client: &Client, broker: i32, give_up: Instant, format: Format) -> Result<()> {
    let obstacles = loop {
        let obstacles = obstacles(client, broker).await;
        if obstacles.as_ref().is_ok_and(Vec::is_empty) || Instant::now() >= give_up {
            break obstacles?;
        }
        sleep(Duration::from_millis(200)).await;
    };
    let verdict = Verdict { broker, can_stop: obstacles.is_empty(), obstacles };
    format.show(&verdict, |it| match it.can_stop {
        true => format!("Broker {broker} can stop."),
        false => format!("Broker {broker} cannot stop: {}.", it.obstacles.join("; ")),
    })?;
    if verdict.can_stop { Ok(()) } else { Err(Exit(3).into()) }
}

async fn obstacles(client: &Client, broker: i32) -> Result<Vec<String>> {
    if !best_informed(client).await?.is_current() {
        return Ok(vec!["there is no controller, so nobody knows which replicas are in sync".to_owned()]);
    }
    Ok(client.ask(&Question::Obstacles { broker }).await?)
}
