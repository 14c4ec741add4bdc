//! What an operator and a monitoring system can see.

use std::io::{Read, Write};
use std::net::TcpStream;

use shoal_client::{Client, Config};
use shoal_status::{Health, Status};

use super::cluster::{client_address, http_address};
use super::{Broker, Cluster, wait_for};
use crate::limits::REFUSAL;

impl Cluster {
    /// A client that knows every broker, and retries.
    pub fn patient_client(&self) -> Client {
        Client::new(Config::new(self.everyone().into_iter().map(client_address).collect()))
    }

    pub fn status_at(&self, broker: Broker) -> Option<Status> {
        self.block_on(self.client_of(broker).status_at(&client_address(broker))).ok()
    }

    pub fn await_healthy(&self) {
        let is_healthy = |&id: &Broker| self.status_at(id).is_some_and(|it| it.health == Health::Healthy);
        wait_for("every broker says Healthy", || self.running().iter().all(is_healthy).then_some(()));
    }

    /// Waits until `/readyz` says 200 on every broker that runs.
    pub fn await_ready(&self) {
        let is_ready = |&id: &Broker| self.http(id, "/readyz").is_some_and(|(code, _)| code == 200);
        wait_for("every broker is ready", || self.running().iter().all(is_ready).then_some(()));
    }

    /// Waits until `/readyz` says 503 with these words.
    pub fn await_unready(&self, broker: Broker, words: &str) {
        wait_for(&format!("broker {broker} is not ready, and says {words:?}"), || {
            self.http(broker, "/readyz").filter(|(code, why)| *code == 503 && why.contains(words))
        });
    }

    /// Of the topic's first partition.
    pub fn leader_of(&self, topic: &str) -> Option<Broker> {
        let client = self.client_of(self.running()[0]);
        Some(self.block_on(client.topic(topic)).ok()?.leader(0)?.0)
    }

    /// The status code and the body.
    pub fn http(&self, broker: Broker, path: &str) -> Option<(u16, String)> {
        let (mut stream, mut response) = (TcpStream::connect(http_address(broker)).ok()?, String::new());
        stream.set_read_timeout(Some(REFUSAL)).ok()?;
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
        stream.read_to_string(&mut response).ok()?;
        let (head, body) = response.split_once("\r\n\r\n")?;
        Some((head.split(' ').nth(1)?.parse().ok()?, body.to_owned()))
    }

    pub fn metric(&self, broker: Broker, name: &str) -> Option<f64> {
        let (_, page) = self.http(broker, "/metrics")?;
        page.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }
}
