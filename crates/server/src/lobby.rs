//! With TLS, clients shake hands here, on a thread of their own. A handshake costs a signature, and
//! anyone may ask for one; neither a stranger nor a crowd that reconnects is to hold up those inside.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{Moment, earliest};

use crate::certificates::Certificates;
use crate::complaint::Complaint;
use crate::events::{Reactor, Source};
use crate::net::{Listener, Port, Stream};
use crate::{clock, process};

const PATIENCE: Duration = Duration::from_secs(10);
/// When they are taken the oldest goes, so squatters cannot keep a quick client out.
const MAX_WAITING: usize = 4096;

struct Caller {
    stream: Stream,
    from: SocketAddr,
    expires: Moment,
}

pub struct Lobby {
    reactor: Reactor<()>,
    listener: Listener,
    certificates: Certificates,
    /// Oldest first.
    waiting: BTreeMap<u64, Caller>,
    max_waiting: usize,
    last_id: u64,
    failure: Complaint,
}

impl Lobby {
    pub fn listen(port: Port, certificates: Certificates) -> io::Result<Self> {
        let reactor = Reactor::new()?;
        let listener = port.listen(reactor.registry())?;
        let (waiting, failure) = Default::default();
        // A quarter of the files that admitted clients leave for peers and logs.
        let max_waiting = MAX_WAITING.min(process::raise_open_file_limit() / 16);
        Ok(Self { reactor, listener, certificates, waiting, max_waiting, last_id: 0, failure })
    }

    pub fn run(mut self, mut let_in: impl FnMut(Stream, SocketAddr)) {
        loop {
            let oldest = self.waiting.values().next().map(|caller| caller.expires);
            self.reactor.wait(earliest([oldest, self.listener.deadline()]), &mut Vec::new());
            self.shake_hands(&mut let_in);
            let now = clock::moment();
            for (stream, from) in self.listener.accept(now) {
                _ = self.admit(Caller { stream, from, expires: now + PATIENCE });
            }
            while self.waiting.len() > self.max_waiting
                || self.waiting.values().next().is_some_and(|oldest| oldest.expires <= now)
            {
                self.waiting.pop_first();
            }
        }
    }

    fn admit(&mut self, mut caller: Caller) -> io::Result<()> {
        self.last_id += 1;
        caller.stream.tune(PATIENCE)?;
        caller.stream.register(self.reactor.registry(), Source::Handshake.token(self.last_id))?;
        caller.stream.start_tls(self.certificates.accept_client());
        self.waiting.insert(self.last_id, caller);
        Ok(())
    }

    fn shake_hands(&mut self, let_in: &mut impl FnMut(Stream, SocketAddr)) {
        for (source, id, event) in self.reactor.events() {
            if source == Source::Listener {
                self.listener.note();
            } else if let Some(mut caller) = self.waiting.remove(&id) {
                caller.stream.note(event);
                match caller.stream.shake_hands() {
                    Ok(false) => _ = self.waiting.insert(id, caller),
                    Ok(true) if caller.stream.deregister(self.reactor.registry()).is_ok() => {
                        let_in(caller.stream, caller.from);
                    }
                    Err(why) if why.kind() == ErrorKind::InvalidData && self.failure.is_due() => {
                        tracing::warn!("client {} failed the TLS handshake: {why}", caller.from);
                    }
                    _ => {}
                }
            }
        }
    }
}
