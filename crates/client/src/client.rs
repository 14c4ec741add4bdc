//! Calls on a cluster: find the broker that a request is for, and try again until it answers.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::{BrokerId, MetadataRequest, MetadataResponse};
use kafka_protocol::protocol::Request;
use tokio::time::{Instant, sleep, timeout};

use crate::admin::topic_name;
use crate::informants::{Informant, Informants};
use crate::metadata::Cache;
use crate::{Config, Connection, Error, Result, Topic, check};

/// Each look-up that overtakes another needs a new connection, whose handshake slows a slow broker further.
const LOOK_UPS_IN_A_TIMEOUT: u32 = 20;

/// The broker that a request is for.
#[derive(Clone, Copy, Debug)]
pub enum Target<'a> {
    Any,
    Broker(BrokerId),
    Controller,
    /// The leader of a topic's partition.
    Leader(&'a str, i32),
}

/// Cheap to clone: clones share their knowledge and their connections.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    config: Config,
    cache: Mutex<Cache>,
    /// By address, with no request outstanding. There are as many as have been in use at once.
    idle: Mutex<HashMap<String, Vec<Connection>>>,
    informants: Mutex<Informants>,
    /// Takes new connections for [`Target::Any`] round the brokers, so that a retry never meets the same dead one.
    turn: AtomicUsize,
}

impl Client {
    pub fn new(config: Config) -> Self {
        let (cache, idle, informants, turn) = Default::default();
        Self(Arc::new(Shared { config, cache, idle, informants, turn }))
    }

    /// Another client, which knows the same brokers and shares nothing from now on. Each asks a different one first.
    pub fn sibling(&self) -> Self {
        let sibling = Self::new(self.config().clone());
        sibling.0.cache.lock().unwrap().addresses = self.0.cache.lock().unwrap().addresses.clone();
        sibling.0.turn.store(self.0.turn.fetch_add(1, Relaxed), Relaxed);
        sibling
    }

    pub fn config(&self) -> &Config {
        &self.0.config
    }

    /// Sends `request` until `read` accepts the response, or fails in a way that no retry would mend.
    ///
    /// Kafka puts error codes in a different place in every response, so finding them is left to `read`.
    pub async fn call<R: Request, T>(
        &self,
        target: Target<'_>,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
    ) -> Result<T> {
        self.call_while(target, request, read, |error, _| error.is_retriable()).await
    }

    /// `may_repeat` is also told whether the attempt got as far as sending the request.
    pub(crate) async fn call_while<R: Request, T>(
        &self,
        target: Target<'_>,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
        may_repeat: impl Fn(&Error, bool) -> bool,
    ) -> Result<T> {
        let give_up = Instant::now() + self.config().patience;
        let mut doubt = !matches!(target, Target::Any) && self.address(target).is_none();
        let mut needs_controller = false;
        loop {
            let target =
                if needs_controller && matches!(target, Target::Any) { Target::Controller } else { target };
            let mut was_sent = false;
            let attempt = async {
                if doubt {
                    self.locate(target).await?;
                }
                read(self.attempt(target, request, &mut was_sent).await?).inspect_err(|it| self.heed(it))
            };
            match attempt.await {
                Err(error) if may_repeat(&error, was_sent) && Instant::now() < give_up => {
                    doubt = true;
                    // The controller may answer us, though it has not answered that broker.
                    needs_controller = matches!(error, Error::Refused { message: Some(it), .. } if it.contains(shoal_status::DID_NOTHING));
                }
                outcome => return outcome,
            }
            sleep(self.config().retry_backoff).await;
        }
    }

    /// A broker that fences a change says NOT_CONTROLLER and hangs up. It would fence it over any other connection that is as old.
    fn heed(&self, error: &Error) {
        if error.code() == Some(kafka_protocol::ResponseError::NotController) {
            self.0.idle.lock().unwrap().clear();
            *self.0.informants.lock().unwrap() = Default::default();
        }
    }

    /// One attempt, on what the cache says now.
    pub async fn call_once<R: Request>(&self, target: Target<'_>, request: &R) -> Result<R::Response> {
        self.attempt(target, request, &mut false).await
    }

    async fn attempt<R: Request>(
        &self,
        target: Target<'_>,
        request: &R,
        was_sent: &mut bool,
    ) -> Result<R::Response> {
        if matches!(target, Target::Any) {
            return self.call_any(request, was_sent).await;
        }
        let (address, mut connection) = self.take_connection(target).await?;
        *was_sent = true;
        let response = self.call_on(&mut connection, request).await;
        self.put_back(address, connection, response)
    }

    /// One attempt at requests that are all in flight together. `read` gets each answer that comes, in order.
    pub async fn pipeline<R: Request>(
        &self,
        target: Target<'_>,
        requests: &[R],
        mut read: impl FnMut(usize, R::Response),
    ) -> Result<()> {
        let (address, mut connection) = self.take_connection(target).await?;
        requests.iter().try_for_each(|request| connection.send(request))?;
        let reading = async {
            for index in 0..requests.len() {
                let response = timeout(self.config().request_timeout, connection.receive::<R>()).await;
                read(index, response.map_err(|_| Error::TimedOut)??);
            }
            Ok(())
        };
        let outcome = reading.await;
        self.put_back(address, connection, outcome)
    }

    /// If one connection has failed, the others to that address are no better.
    fn put_back<T>(&self, address: String, connection: Connection, outcome: Result<T>) -> Result<T> {
        let mut idle = self.0.idle.lock().unwrap();
        match outcome {
            Ok(_) => idle.entry(address).or_default().push(connection),
            Err(_) => _ = idle.remove(&address),
        }
        outcome
    }

    async fn take_connection(&self, target: Target<'_>) -> Result<(String, Connection)> {
        let address = self.address(target).ok_or(Error::NoRoute)?;
        let idle = self.0.idle.lock().unwrap().get_mut(&address).and_then(Vec::pop);
        let connection = match idle {
            Some(connection) => connection,
            None => Connection::open(&address, self.config()).await?,
        };
        Ok((address, connection))
    }

    async fn call_any<R: Request>(&self, request: &R, was_sent: &mut bool) -> Result<R::Response> {
        let idle = self.0.informants.lock().unwrap().take();
        let mut informant = match idle {
            Some(informant) => informant,
            None => Informant::new(self.connect(Target::Any).await?),
        };
        *was_sent = true;
        let response = self.call_on(&mut informant.connection, request).await?;
        self.0.informants.lock().unwrap().put_back(informant);
        Ok(response)
    }

    pub(crate) async fn call_on<R: Request>(
        &self,
        connection: &mut Connection,
        request: &R,
    ) -> Result<R::Response> {
        timeout(self.config().request_timeout, connection.call(request)).await.map_err(|_| Error::TimedOut)?
    }

    /// A connection of the caller's own.
    pub async fn connect(&self, target: Target<'_>) -> Result<Connection> {
        Connection::open(&self.address(target).ok_or(Error::NoRoute)?, self.config()).await
    }

    /// Some broker's view of the named topics, or of all. It also goes into the cache.
    pub async fn metadata(&self, topics: Option<&[String]>) -> Result<MetadataResponse> {
        self.call(Target::Any, &metadata_request(topics), |response| Ok(self.absorb(response))).await
    }

    /// Looks a topic up, waiting for it if it has only just been created.
    pub async fn topic(&self, name: &str) -> Result<Arc<Topic>> {
        self.call(Target::Any, &metadata_request(Some(&[name.to_owned()])), |response| {
            self.absorb(response).topics.iter().try_for_each(|topic| check(topic.error_code, None))?;
            self.0.cache.lock().unwrap().topics.get(name).cloned().ok_or_else(|| Error::missing("the topic"))
        })
        .await
    }

    /// Takes an address that came with a hint to a new leader (KIP-951).
    pub fn learn_address(&self, broker: BrokerId, host: &str, port: i32) {
        self.0.cache.lock().unwrap().learn_address(broker, host, port);
    }

    /// Looks up the topics marked stale, for ever. A look-up waits only briefly for the one before, as any may meet a silent broker.
    pub async fn keep_fresh(self) {
        let doubt = self.0.cache.lock().unwrap().doubt.clone();
        loop {
            doubt.notified().await;
            let stale = self.0.cache.lock().unwrap().take_stale();
            if !stale.is_empty() {
                let client = self.clone();
                let look_up = tokio::spawn(async move { client.refresh(&stale).await });
                let backoff = sleep(self.config().retry_backoff);
                _ = timeout(self.config().request_timeout / LOOK_UPS_IN_A_TIMEOUT, look_up).await;
                backoff.await;
            }
        }
    }

    async fn locate(&self, target: Target<'_>) -> Result<()> {
        match target {
            Target::Any => Ok(()),
            Target::Broker(_) | Target::Controller => self.refresh(&[]).await,
            Target::Leader(topic, _) => self.refresh(&[topic.to_owned()]).await,
        }
    }

    async fn refresh(&self, topics: &[String]) -> Result<()> {
        self.absorb(self.call_once(Target::Any, &metadata_request(Some(topics))).await?);
        Ok(())
    }

    pub(crate) fn absorb(&self, response: MetadataResponse) -> MetadataResponse {
        self.0.cache.lock().unwrap().absorb(&response);
        response
    }

    fn address(&self, target: Target) -> Option<String> {
        let cache = self.0.cache.lock().unwrap();
        let broker = match target {
            Target::Broker(id) => id,
            Target::Controller => cache.controller?,
            Target::Leader(topic, partition) => cache.topics.get(topic)?.leader(partition)?,
            Target::Any => return self.next_in_turn(&cache),
        };
        cache.addresses.get(&broker).cloned()
    }

    fn next_in_turn(&self, cache: &Cache) -> Option<String> {
        let mut known = self.config().bootstrap.iter().chain(cache.addresses.values());
        let turn = self.0.turn.fetch_add(1, Relaxed).checked_rem(known.clone().count())?;
        known.nth(turn).cloned()
    }
}

pub(crate) fn metadata_request(topics: Option<&[String]>) -> MetadataRequest {
    let topic = |name: &String| MetadataRequestTopic::default().with_name(Some(topic_name(name)));
    MetadataRequest::default()
        .with_topics(topics.map(|names| names.iter().map(topic).collect()))
        .with_allow_auto_topic_creation(false)
}
