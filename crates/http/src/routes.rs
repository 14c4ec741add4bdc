//! What is served where. Nothing here changes anything.
//!
//! `/metrics`, the roster and the health checks need no login, and name no topic, group or user.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::IpAddr;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::{Method, Request, StatusCode, header};
use serde_json::Value;
use shoal_client::{BrokerId, Login, Security};
use shoal_metadata::Operation;
use shoal_node::Policy;
use shoal_status::{Freshness, Roster, Sample};
use tokio::sync::Semaphore;

use crate::door::{Door, Visitor};
use crate::places::Places;
use crate::roster::Rosters;
use crate::sampler::{Sampler, Snapshot};
use crate::subject::Subject;
use crate::survey::{Survey, explained};
use crate::{Delivery, Tls, details, metrics, named_metrics, overview, verdict};

type Response = hyper::Response<Full<Bytes>>;

/// Each keeps a connection to every broker.
const MAX_SURVEYS: usize = 8;
/// Each may hold the metadata of every partition, or a batch of records.
const LOOKUPS_AT_ONCE: usize = 2;
/// A thread that has not turned for this long is frozen. A shorter stall may pass, and a restart would cost more.
const FROZEN_AFTER: Duration = Duration::from_secs(10);

const TEXT: &str = "text/plain; charset=utf-8";
const METRICS: &str = "text/plain; version=0.0.4; charset=utf-8";
const JSON: &str = "application/json";
const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("page/style.css")),
    ("/logo.svg", "image/svg+xml", include_str!("page/logo.svg")),
    ("/main.js", SCRIPT, include_str!("page/main.js")),
    ("/dom.js", SCRIPT, include_str!("page/dom.js")),
    ("/map.js", SCRIPT, include_str!("page/map.js")),
    ("/chart.js", SCRIPT, include_str!("page/chart.js")),
    ("/lists.js", SCRIPT, include_str!("page/lists.js")),
    ("/details.js", SCRIPT, include_str!("page/details.js")),
];

pub struct Site {
    sampler: Rc<Sampler>,
    /// Its samples are [`Freshness::Confirmed`].
    confirming: Sampler,
    rosters: Rc<Rosters>,
    pub places: RefCell<Places>,
    data_dir: PathBuf,
    pub tls: Option<Tls>,
    brokers_take_tls: bool,
    door: Door,
    /// One for each login, since users may see different groups.
    surveys: RefCell<HashMap<String, Weak<Survey>>>,
    lookups: Semaphore,
}

impl Site {
    pub fn new(
        request_sample: Rc<dyn Fn(Freshness, Delivery)>,
        policy: Policy,
        most_agents: usize,
        data_dir: PathBuf,
        tls: Option<Tls>,
        brokers_take_tls: bool,
    ) -> Self {
        let [sampler, confirming] = [Freshness::AsKnown, Freshness::Confirmed].map(|freshness| {
            let request = request_sample.clone();
            Sampler::new(Box::new(move |delivery| request(freshness, delivery)))
        });
        let sampler = Rc::new(sampler);
        Self {
            confirming,
            rosters: Rosters::new(sampler.clone()),
            sampler,
            places: RefCell::new(Places::new(most_agents)),
            data_dir,
            tls,
            brokers_take_tls,
            door: Door::new(policy),
            surveys: RefCell::default(),
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
        }
    }

    pub async fn answer(&self, request: Request<Incoming>, from: IpAddr) -> Response {
        if !matches!(*request.method(), Method::GET | Method::HEAD) {
            return say(
                StatusCode::METHOD_NOT_ALLOWED,
                "this port only shows; use the `shoal` command to change",
            );
        }
        if request.uri().path() == "/livez" {
            return self.liveness().await;
        }
        if request.uri().path() == Roster::PATH {
            return match self.rosters.answer(request.uri().query().unwrap_or_default()).await {
                Some(roster) => {
                    respond(StatusCode::OK, JSON, serde_json::to_vec(&roster).expect("it has no map"))
                }
                None => say(verdict::OUT_OF_DATE.0, verdict::OUT_OF_DATE.1),
            };
        }
        let subject = verdict::subject(request.uri().path());
        let snapshot = match subject {
            Some(_) => self.sampler.take_within(verdict::FRESH_FOR).await,
            None => self.sampler.take().await,
        };
        let Some(snapshot) = snapshot else {
            return say(StatusCode::SERVICE_UNAVAILABLE, "the broker's control thread does not answer");
        };
        if let Some((status, text)) = subject.map(|subject| verdict::answer(&snapshot.sample, subject)) {
            return say(status, text);
        }
        match request.uri().path() {
            "/readyz" => match snapshot.sample.unready(snapshot.status()) {
                Some(why) => say(StatusCode::SERVICE_UNAVAILABLE, &why),
                None => say(StatusCode::OK, "ready"),
            },
            "/can-stop" => self.can_stop(snapshot).await,
            "/metrics" => {
                let certificate_expires = self.tls.as_ref().map(|tls| tls.served().expires);
                respond(
                    StatusCode::OK,
                    METRICS,
                    metrics::render(
                        &snapshot,
                        &self.data_dir,
                        certificate_expires,
                        self.places.borrow().agents(),
                    ),
                )
            }
            _ => self.dashboard(&request, from, &snapshot).await,
        }
    }

    /// A no may rest on old news, and a yes only on every decision from before the request.
    async fn can_stop(&self, mut snapshot: Rc<Snapshot>) -> Response {
        if snapshot.sample.obstacles_to_stopping().is_empty() {
            let Some(confirmed) = self.confirming.take_next().await else {
                return say(StatusCode::SERVICE_UNAVAILABLE, Sample::MAY_BE_STALE);
            };
            snapshot = confirmed;
        }
        match snapshot.sample.obstacles_to_stopping() {
            obstacles if !obstacles.is_empty() => say(StatusCode::SERVICE_UNAVAILABLE, &obstacles.join("; ")),
            _ if snapshot.sample.is_in_maintenance() => say(StatusCode::OK, Sample::HAS_LEAVE),
            _ => say(StatusCode::OK, "it can stop"),
        }
    }

    /// Alive means that both event loops turn. A disk that hangs is no reason to restart, so it does not count.
    async fn liveness(&self) -> Response {
        let (thread, silent_for) = match self.sampler.take().await {
            Some(snapshot) => ("data", snapshot.sample.data_thread_silent_for),
            None => ("control", self.sampler.unanswered_for()),
        };
        if silent_for < FROZEN_AFTER {
            return say(StatusCode::OK, "alive");
        }
        let why = format!("the broker's {thread} thread has not answered for {} s", silent_for.as_secs());
        say(StatusCode::SERVICE_UNAVAILABLE, &why)
    }

    async fn dashboard(&self, request: &Request<Incoming>, address: IpAddr, snapshot: &Snapshot) -> Response {
        let authorization = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let authorization = authorization.unwrap_or_default();
        let visitor = Visitor { address, encrypted: self.tls.is_some(), authorization };
        let login = match self.door.admit(visitor, &snapshot.sample.image).await {
            Ok(login) => login,
            Err((status, why)) => return say(status, why),
        };
        let path = request.uri().path();
        if let Some(&(_, kind, body)) = FILES.iter().find(|(its_path, ..)| *its_path == path) {
            return respond(StatusCode::OK, kind, body);
        }
        let (image, me) = (&snapshot.sample.image, BrokerId(snapshot.sample.me.0));
        let Some(subject) = Subject::of(request.uri()) else {
            return say(
                StatusCode::NOT_FOUND,
                "try /, /metrics, /metrics/named, /livez, /readyz or /can-stop",
            );
        };
        if let Some((login, right)) = login.as_ref().zip(subject.right())
            && !self.door.allows(login.user(), address, right, image)
        {
            return say(
                StatusCode::FORBIDDEN,
                &format!("this user lacks the right {:?} on the {:?}", right.0, right.1),
            );
        }
        let user = login.as_ref().map(|login| login.user().to_owned());
        let sees = &|kind, name: &str| {
            let right = (Operation::Describe, kind, name);
            user.as_ref().is_none_or(|user| self.door.allows(user, address, right, image))
        };
        // The scheme can be spelled in many ways, and the credentials in one.
        let credentials = login.as_ref().and(authorization.split_once(' ')).map_or("", |it| it.1);
        let Some(survey) = self.survey(credentials, login) else {
            return say(StatusCode::TOO_MANY_REQUESTS, "too many users are watching; use another broker");
        };
        if let Subject::Overview = subject {
            return respond(StatusCode::OK, JSON, overview::render(snapshot, &survey, sees));
        }
        let (_turn, client) = (self.lookups.acquire().await, survey.client(image));
        let document =
            |found: anyhow::Result<Value>| found.map(|it| respond(StatusCode::OK, JSON, it.to_string()));
        let answer = match subject {
            Subject::Overview => unreachable!("it has been answered"),
            Subject::Metrics => named_metrics::render(client, me, sees)
                .await
                .map(|it| respond(StatusCode::OK, METRICS, it))
                .map_err(Into::into),
            Subject::Topic { name, first } => document(details::topic(client, &name, first).await),
            Subject::Records { topic, partition, from } => {
                document(details::records(client, &topic, partition, &from).await)
            }
            Subject::Group(name) => document(details::group(client, &name, sees).await),
            Subject::Broker(id) => document(details::broker(client, id, sees).await),
        };
        answer.unwrap_or_else(|why| say(StatusCode::SERVICE_UNAVAILABLE, &explained(&why)))
    }

    fn survey(&self, key: &str, login: Option<Login>) -> Option<Rc<Survey>> {
        let mut surveys = self.surveys.borrow_mut();
        surveys.retain(|_, survey| survey.strong_count() > 0);
        // A survey keeps the authorities that it began with, so new ones need a new survey.
        let (edition, tls) = self.tls.as_ref().filter(|_| self.brokers_take_tls).map(Tls::for_client).unzip();
        let key = format!("{} {key}", edition.unwrap_or_default());
        surveys.get(&key).and_then(Weak::upgrade).or_else(|| {
            (surveys.len() < MAX_SURVEYS).then(|| {
                let survey = Survey::start(self.sampler.clone(), Security { tls, login });
                surveys.insert(key, Rc::downgrade(&survey));
                survey
            })
        })
    }
}

fn say(status: StatusCode, text: &str) -> Response {
    let mut response = respond(status, TEXT, format!("{text}\n"));
    if status == StatusCode::UNAUTHORIZED {
        let challenge = header::HeaderValue::from_static(r#"Basic realm="Shoal", charset="UTF-8""#);
        response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
    }
    response
}

fn respond(status: StatusCode, kind: &str, body: impl Into<Bytes>) -> Response {
    hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, kind)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; frame-ancestors 'none'")
        .body(Full::new(body.into()))
        .expect("the headers are our own")
}
