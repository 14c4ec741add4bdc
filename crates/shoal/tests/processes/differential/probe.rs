//! Puts requests to one broker, and notes its answers.

use std::fmt::Debug;

use shoal_auth::{Hash, Password};
use shoal_client::{Client, Config, Connection, Error, Login, Mechanism, NewTopic, Security};
use shoal_kafka_codec::Request;
use shoal_kafka_codec::messages::{ApiKey, TopicName};
use tokio::runtime::{Builder, Runtime};
use uuid::Uuid;

use super::answer::Answer;
use crate::harness::{PATIENCE, eventually, new_topic};

/// Every user's.
pub const PASSWORD: &str = "pencil";

pub fn as_user(user: &str) -> Security {
    Security {
        tls: None,
        login: Some(Login::new(Mechanism::Scram(Hash::Sha256), user, Password::new(PASSWORD))),
    }
}

pub fn named(topic: &'static str) -> TopicName {
    TopicName(topic.into())
}

pub struct Probe {
    runtime: Runtime,
    admin: Client,
    config: Config,
    connection: Option<Connection>,
    pub answers: Vec<(String, Answer)>,
}

impl Probe {
    pub fn new(address: String) -> Self {
        let config =
            Config { security: as_user("admin"), request_timeout: PATIENCE, ..Config::new(vec![address]) };
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        Self { runtime, admin: Client::new(config.clone()), config, connection: None, answers: Vec::new() }
    }

    /// Later requests go over a new connection.
    pub fn reconnect(&mut self, security: Security) {
        (self.config.security, self.connection) = (security, None);
    }

    /// In the newest version that Shoal speaks.
    pub fn ask<R: Request<Response: Debug + Default>>(&mut self, what: &str, request: R) -> R::Response {
        let (_, versions) = shoal_api::supported_versions().find(|(key, _)| *key == R::KEY).unwrap();
        self.ask_as(what, *versions.end(), request)
    }

    /// A hang-up gives the default response. An empty `what` is asked only to prepare for something else.
    pub fn ask_as<R: Request<Response: Debug + Default>>(
        &mut self,
        what: &str,
        version: i16,
        request: R,
    ) -> R::Response {
        let outcome = self.runtime.block_on(async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => Connection::open(&self.config.bootstrap[0], &self.config).await.unwrap(),
            };
            connection.send_as(&request, version).unwrap();
            let answer = tokio::time::timeout(PATIENCE, connection.receive::<R>()).await;
            let response = answer.unwrap_or_else(|_| panic!("no answer to {what}"))?;
            self.connection = Some(connection);
            Ok::<_, Error>(response)
        });
        if !what.is_empty() {
            let label = format!("{:?}: {what}", ApiKey::try_from(R::KEY).unwrap());
            self.answers.push((label, outcome.as_ref().map_or_else(|_| Answer::hang_up(), Answer::of)));
        }
        outcome.unwrap_or_default()
    }

    pub fn create(&mut self, name: &str, settings: &[(&str, &str)]) -> Uuid {
        let settings = settings.iter().map(|&(name, value)| (name.into(), value.into())).collect();
        self.runtime.block_on(async {
            self.admin.create_topic(&NewTopic { settings, ..new_topic(name, 1, 1) }).await.unwrap();
            let id = self.admin.topic(name).await.unwrap().id;
            self.admin.end_offset(name, 0).await.map(|_| id).unwrap()
        })
    }

    /// Kafka answers a change before its broker shows it. Once a later one shows, so do all before.
    pub fn catch_up(&mut self) {
        let marker = ["marker".to_owned()];
        self.create(&marker[0], &[]);
        self.runtime.block_on(self.admin.delete_topic(&marker[0])).unwrap();
        let is_gone =
            || self.runtime.block_on(self.admin.metadata(Some(&marker))).unwrap().topics[0].error_code == 3;
        eventually("the marker to go", is_gone);
    }
}
