//! A connection lasts only while its client's certificate would be taken anew. Those in use are checked again, on a thread of
//! their own, once they expire or the authorities change.

use std::collections::HashMap;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;
use std::{io, thread};

use shoal_node::ConnectionId;
use shoal_tls::rustls::pki_types::{CertificateDer, UnixTime};

use crate::certificates::Certificates;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Its connection owns it.
pub struct Shown {
    pub by: ConnectionId,
    pub chain: Vec<CertificateDer<'static>>,
}

pub type Watch = mpsc::Sender<Weak<Shown>>;

pub fn watch(certificates: Certificates, end: impl Fn(ConnectionId) + Send + 'static) -> io::Result<Watch> {
    let (watch, newcomers) = mpsc::channel();
    let work = move || {
        // Each with when to check it next. A newcomer's handshake may have gone by the authorities before these.
        let mut watched: Vec<(Weak<Shown>, Option<UnixTime>)> = Vec::new();
        let mut judge = certificates.judge_of_clients();
        loop {
            thread::sleep(LOOK_EVERY);
            let (now, before) = (certificates.date(), judge);
            judge = certificates.judge_of_clients();
            watched.extend(newcomers.try_iter().map(|shown| (shown, Some(now))));
            let mut verdicts = HashMap::new();
            watched.retain_mut(|(shown, check_at)| {
                let Some(shown) = shown.upgrade() else { return false };
                if Arc::ptr_eq(&before, &judge) && check_at.is_none_or(|at| now < at) {
                    return true;
                }
                let Shown { by, chain } = &*shown;
                let check = || (judge.takes(chain, now), shoal_tls::next_expiry(chain, now));
                let is_taken;
                (is_taken, *check_at) = *verdicts.entry(chain.clone()).or_insert_with(check);
                if !is_taken {
                    end(*by);
                }
                is_taken
            });
            for (chain, _) in verdicts.iter().filter(|(_, (is_taken, _))| !is_taken) {
                let subject = shoal_tls::subject(&chain[0]).unwrap_or_default();
                tracing::warn!(
                    "the certificate of {subject:?} has expired or is no longer trusted, so its connections end"
                );
            }
        }
    };
    thread::Builder::new().name("certified".into()).spawn(work).map(|_| watch)
}
