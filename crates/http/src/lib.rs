//! A broker's HTTP port: Prometheus metrics, health checks and the dashboard.
//!
//! It has a thread of its own, and shares no lock with the broker. However many ask, the control thread
//! hands over two [`Sample`]s a second at most, or forty while a proxy or an agent asks about fences, each a few cloned pointers, and all the counting and
//! formatting happens here. What only other brokers know it fetches as any client would, and only while
//! someone is looking.

mod details;
mod door;
mod machine;
mod metrics;
mod named_metrics;
mod overview;
mod password_checks;
mod places;
mod roster;
mod routes;
mod sampler;
mod subject;
mod survey;
mod tls;
mod verdict;

use std::cell::Cell;
use std::convert::Infallible;
use std::net::{IpAddr, TcpListener};
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;
use std::{io, thread};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use shoal_node::Policy;
use shoal_status::{Freshness, Roster, Sample};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::{LocalSet, spawn_local, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::routes::Site;
pub use crate::tls::Tls;

const MAX_REQUEST_BYTES: usize = 16 << 10;
const TIME_TO_ASK: Duration = Duration::from_secs(5);
/// After this a connection makes room, even if its client never reads. For an agent it counts from the last request.
const LIFETIME: Duration = Duration::from_secs(120);

/// Where a sample is to go. It does not block.
pub type Delivery = Box<dyn FnOnce(Sample) + Send>;

pub struct Config {
    pub listener: TcpListener,
    pub data_dir: PathBuf,
    pub tls: Option<Tls>,
    /// Whether the brokers' `--listen`, where the dashboard asks them, takes TLS.
    pub brokers_take_tls: bool,
}

/// Serves until the process ends. `request_sample` must not block.
pub fn start(
    config: Config,
    policy: Policy,
    most_agents: usize,
    request_sample: impl Fn(Freshness, Delivery) + Send + 'static,
) -> io::Result<()> {
    let runtime = start_runtime()?;
    config.tls.iter().filter(|_| config.brokers_take_tls).for_each(Tls::warn_unless_trusted);
    config.listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(config.listener) })?;
    let serve = async move || {
        let site = Rc::new(Site::new(
            Rc::new(request_sample),
            policy,
            most_agents,
            config.data_dir,
            config.tls,
            config.brokers_take_tls,
        ));
        for id in 0.. {
            let Ok((socket, from)) = listener.accept().await else {
                sleep(Duration::from_millis(100)).await;
                continue;
            };
            let caller = Caller {
                site: site.clone(),
                id,
                from: from.ip(),
                leaves_at: Cell::new(Instant::now() + LIFETIME),
            };
            let task = spawn_local(caller.serve(socket));
            site.places.borrow_mut().add(id, from.ip(), task.abort_handle());
            // Those who are in get a turn for each newcomer, or a flood would push them out unanswered.
            yield_now().await;
        }
    };
    thread::Builder::new().name("http".into()).spawn(move || LocalSet::new().block_on(&runtime, serve()))?;
    Ok(())
}

/// Tokio looks names up on threads that it starts as needed, and panics if it has none and the system refuses one.
/// So the first is started now, and none ends.
fn start_runtime() -> io::Result<tokio::runtime::Runtime> {
    const MOST_LOOKUPS_AT_ONCE: usize = 8;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder
        .thread_name("http-names")
        .max_blocking_threads(MOST_LOOKUPS_AT_ONCE)
        .thread_keep_alive(Duration::MAX);
    let runtime = builder.enable_all().build()?;
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}

/// One connection.
struct Caller {
    site: Rc<Site>,
    id: u64,
    from: IpAddr,
    leaves_at: Cell<Instant>,
}

impl Caller {
    async fn serve(self, socket: TcpStream) {
        let time_is_up = async {
            while Instant::now() < self.leaves_at.get() {
                sleep_until(self.leaves_at.get()).await;
            }
        };
        tokio::select! {
            () = self.greet(socket) => {}
            () = time_is_up => {}
        }
        self.site.places.borrow_mut().remove(self.id);
    }

    async fn greet(&self, socket: TcpStream) {
        _ = socket.set_nodelay(true);
        match &self.site.tls {
            None => self.converse(socket).await,
            Some(tls) => {
                if let Ok(Ok(socket)) = timeout(TIME_TO_ASK, tls.served().acceptor.accept(socket)).await {
                    self.converse(socket).await;
                }
            }
        }
    }

    async fn converse(&self, socket: impl AsyncRead + AsyncWrite + Unpin) {
        let service = service_fn(|request: hyper::Request<_>| async move {
            if request.uri().path() == Roster::PATH {
                self.site.places.borrow_mut().note_agent(self.id, self.from);
                self.leaves_at.set(Instant::now() + LIFETIME);
            }
            Ok::<_, Infallible>(self.site.answer(request, self.from).await)
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(TIME_TO_ASK).max_buf_size(MAX_REQUEST_BYTES);
        _ = http.serve_connection(TokioIo::new(socket), service).await;
    }
}
