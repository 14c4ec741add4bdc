//! A real S3 server on loopback, behind a relay that can slow it down or take it away.
//!
//! It is versitygw, which `cargo xtask fetch` builds. Each object is a file in [`S3::folder`].

#![allow(dead_code, reason = "each test binary uses a part")]

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::TempDir;

const KEY_ID: &str = "shoal-test";
const SECRET: &str = "not-a-secret";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// Each request takes so much longer.
    Delay(Duration),
    /// Connections are closed as soon as they are used.
    Refusing,
    /// Requests get no answer until this changes.
    Silent,
}

pub struct S3 {
    server: Child,
    dir: TempDir,
    address: SocketAddr,
    relay: Arc<Relay>,
}

struct Relay {
    socket: PathBuf,
    weather: Mutex<Weather>,
    requests: AtomicU64,
    is_over: AtomicBool,
}

impl S3 {
    pub const URL: &str = "s3://shoal/test";

    pub fn start() -> Self {
        Self::start_in(&std::env::temp_dir())
    }

    pub fn start_in(parent: &Path) -> Self {
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/s3-server/versitygw");
        let dir = TempDir::new_in(parent).unwrap();
        let (root, socket) = (dir.path().join("root"), dir.path().join("socket"));
        fs::create_dir_all(root.join("shoal")).unwrap();
        let mut command = Command::new(program);
        command.env_clear().args([
            "--quiet",
            "--keep-alive",
            "--access",
            KEY_ID,
            "--secret",
            SECRET,
            "--port",
        ]);
        command.arg(&socket).args(["posix", "--nometa"]).arg(root).stdout(Stdio::null());
        let server = command.spawn().expect("there is no S3 server; run `cargo xtask fetch`");

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let weather = Mutex::new(Weather::Delay(Duration::ZERO));
        let relay = Arc::new(Relay { socket, weather, requests: 0.into(), is_over: false.into() });
        let s3 = Self { server, dir, address: listener.local_addr().unwrap(), relay: Arc::clone(&relay) };
        let deadline = Instant::now() + Duration::from_secs(60);
        while UnixStream::connect(&relay.socket).is_err() {
            assert!(Instant::now() < deadline, "the S3 server does not listen");
            thread::sleep(Duration::from_millis(20));
        }
        // The threads that it starts inherit its name.
        let accepting = thread::Builder::new().name("relay".into()).spawn(move || {
            for client in listener.incoming().flatten().take_while(|_| !relay.is_over.load(Relaxed)) {
                let relay = Arc::clone(&relay);
                thread::spawn(move || relay.serve(&client));
            }
        });
        accepting.unwrap();
        s3
    }

    /// Every client must be given these, or it would look for a cloud's metadata service.
    pub fn variables(&self) -> Vec<(String, String)> {
        let endpoint = format!("http://{}", self.address);
        let variables = [
            ("AWS_ENDPOINT_URL", &*endpoint),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", KEY_ID),
            ("AWS_SECRET_ACCESS_KEY", SECRET),
        ];
        variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }

    /// What [`Self::URL`] stands for.
    pub fn folder(&self) -> PathBuf {
        self.dir.path().join("root/shoal/test")
    }

    pub fn set_weather(&self, weather: Weather) {
        *self.relay.weather.lock().unwrap() = weather;
    }

    pub fn process_id(&self) -> u32 {
        self.server.id()
    }

    pub fn requests(&self) -> u64 {
        self.relay.requests.load(Relaxed)
    }
}

impl Drop for S3 {
    fn drop(&mut self) {
        self.relay.is_over.store(true, Relaxed);
        self.set_weather(Weather::Refusing);
        _ = TcpStream::connect(self.address);
        _ = self.server.kill();
        _ = self.server.wait();
    }
}

impl Relay {
    fn serve(&self, client: &TcpStream) -> io::Result<()> {
        let (server, is_answered) = (&UnixStream::connect(&self.socket)?, AtomicBool::new(true));
        client.set_nodelay(true)?;
        let hang_up = || _ = (client.shutdown(Shutdown::Both), server.shutdown(Shutdown::Both));
        thread::scope(|scope| {
            scope.spawn(|| {
                copy(server, client, || {
                    is_answered.store(true, Relaxed);
                    true
                });
                hang_up();
            });
            // What a client sends after an answer is its next request.
            copy(client, server, || !is_answered.swap(false, Relaxed) || self.admit());
            hang_up();
        });
        Ok(())
    }

    fn admit(&self) -> bool {
        self.requests.fetch_add(1, Relaxed);
        loop {
            let weather = *self.weather.lock().unwrap();
            match weather {
                Weather::Refusing => return false,
                Weather::Silent => thread::sleep(Duration::from_millis(20)),
                Weather::Delay(delay) => {
                    thread::sleep(delay);
                    return true;
                }
            }
        }
    }
}

fn copy(mut from: impl Read, mut to: impl Write, may_pass: impl Fn() -> bool) {
    let mut buffer = vec![0; 256 << 10];
    while let Ok(read @ 1..) = from.read(&mut buffer)
        && may_pass()
        && to.write_all(&buffer[..read]).is_ok()
    {}
}
