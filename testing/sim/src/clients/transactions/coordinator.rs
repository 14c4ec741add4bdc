//! A client's way to one coordinator, and the copies of its requests that the network delivers late.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, EndTxnRequest, FindCoordinatorRequest, TxnOffsetCommitRequest,
};
use kafka_protocol::protocol::Request;
use shoal_base::BrokerId;
use tracing::debug;

use crate::clients::{Connection, outcome, text};
use crate::{Sim, Trouble, ms, secs};

pub const GROUP: i8 = 0;
pub const TRANSACTION: i8 = 1;

pub struct Coordinator {
    sim: Sim,
    find: FindCoordinatorRequest,
    connection: Option<Connection>,
    pub timeout: Duration,
    /// How often a request is first given up, with its connection, and arrives after its retry.
    pub lateness: f64,
    /// Its ends and offsets may then come over a connection that opens only with them.
    pub is_behind_proxy: bool,
    /// How many times the last request was sent.
    pub attempts: u32,
}

impl Coordinator {
    pub fn new(sim: &Sim, kind: i8, key: &str) -> Self {
        let find = FindCoordinatorRequest::default().with_key_type(kind).with_key(text(key));
        Self {
            sim: sim.clone(),
            find,
            connection: None,
            timeout: secs(3),
            lateness: 0.0,
            is_behind_proxy: false,
            attempts: 0,
        }
    }

    /// Until an answer is final. `code` finds its error.
    pub async fn call<R: Request + Clone + 'static>(
        &mut self,
        request: &R,
        version: i16,
        code: impl Fn(&R::Response) -> i16,
    ) -> Result<R::Response, ResponseError> {
        self.attempts = 0;
        loop {
            let mut connection = self.connection().await;
            self.attempts += 1;
            if self.sim.roll(|dice| dice.chance(self.lateness)) {
                if self.is_behind_proxy && [EndTxnRequest::KEY, TxnOffsetCommitRequest::KEY].contains(&R::KEY)
                {
                    self.sim.send_through_slow_proxy(connection.broker, request.clone(), version);
                } else {
                    self.sim.send_late(connection, request.clone(), version);
                }
                continue;
            }
            let answer = connection.call(request, version, self.timeout).await.map_err(Trouble::Lost);
            let answer = answer.and_then(|answer| outcome(code(&answer)).map(|()| answer));
            let (key, broker) = (ApiKey::try_from(R::KEY).expect("it is Kafka's"), connection.broker);
            debug!("{key:?} of {} at b{broker}: {:?}", self.find.key, answer.as_ref().map(|_| ()));
            match answer {
                Err(Trouble::Lost(_)) | Err(Trouble::Refused(ResponseError::NotCoordinator)) => {}
                Err(Trouble::Refused(error))
                    if error.is_retriable() || error == ResponseError::ConcurrentTransactions =>
                {
                    self.connection =
                        Some(connection).filter(|_| error != ResponseError::CoordinatorNotAvailable);
                }
                Err(Trouble::Refused(error)) => {
                    self.connection = Some(connection);
                    return Err(error);
                }
                Ok(answer) => {
                    self.connection = Some(connection);
                    return Ok(answer);
                }
            }
            self.sim.sleep(self.sim.roll(|dice| dice.span(ms(5), ms(200)))).await;
        }
    }

    /// It hangs up unless an answer comes in time.
    pub async fn call_once<R: Request>(&mut self, request: &R, version: i16) -> Option<R::Response> {
        let mut connection = self.connection().await;
        let answer = connection.call(request, version, self.timeout).await.ok()?;
        self.connection = Some(connection);
        Some(answer)
    }

    /// As most real clients, it sends nothing else before the broker has answered once.
    pub async fn connection(&mut self) -> Connection {
        while self.connection.is_none() {
            let found = self.sim.insist(&self.find, 3, |answer| answer.error_code == 0).await;
            let mut connection = self.sim.connect(BrokerId(found.node_id.0));
            match connection.call(&ApiVersionsRequest::default(), 0, self.timeout).await {
                Ok(_) => self.connection = Some(connection),
                Err(_) => self.sim.sleep(ms(50)).await,
            }
        }
        self.connection.take().expect("the loop ends with one")
    }
}

impl Sim {
    /// The proxy connects only after a while, and then keeps the socket open.
    pub(super) fn send_through_slow_proxy<R: Request + 'static>(
        &self,
        to: BrokerId,
        request: R,
        version: i16,
    ) {
        let delay = self.roll(|dice| dice.span(ms(1), secs(5)));
        self.world().tally.add("transactions: requests whose connections open late", 1);
        self.spawn(async move |sim| {
            sim.sleep(delay).await;
            _ = sim.connect(to).call(&request, version, secs(5)).await;
        });
    }

    /// Half of the time the socket stays open, as behind a proxy.
    pub(super) fn send_late<R: Request + 'static>(
        &self,
        mut connection: Connection,
        request: R,
        version: i16,
    ) {
        if self.roll(|dice| dice.chance(0.5)) {
            connection.give_up();
        }
        let delay = self.roll(|dice| dice.span(ms(1), secs(5)));
        self.world().tally.add("transactions: requests that come late", 1);
        self.spawn(async move |sim| {
            sim.sleep(delay).await;
            debug!(
                "a late {:?} goes to b{}",
                ApiKey::try_from(R::KEY).expect("it is Kafka's"),
                connection.broker
            );
            connection.send(&request, version);
            sim.sleep(delay).await;
        });
    }
}
