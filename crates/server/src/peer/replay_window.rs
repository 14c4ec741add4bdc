//! Signs datagrams so that each is accepted at most once, and only by the process that it was for.
//!
//! A window of counters stops repeats, but a restart forgets it, and timestamps would make gossip
//! depend on synchronised clocks. So every process draws a random *session*, and accepts only
//! letters that name it. Any other genuine letter is bounced with the right session, and its sender
//! posts it again if it really has just sent it. First contact thus costs one more round trip.
//!
//! ```text
//! letter: 0, sender's session, receiver's session, counter, payload, tag (covers the receiver's address)
//! bounce: 1, receiver's session, the letter's tag, tag
//! ```

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use rustc_hash::FxHashMap;
use shoal_base::Moment;
use shoal_base::failover::LONGEST_ROUND_TRIP;

use super::Secret;
use super::secret::{TAG_BYTES, Tag};
use crate::clock;

const LETTER: u8 = 0;
const BOUNCE: u8 = 1;
const LETTER_HEADER_BYTES: usize = 1 + 3 * 8;

/// No round trip can be measured before a bounce has been answered.
const REPOST_WITHIN: Duration = LONGEST_ROUND_TRIP;
const MAX_RECENT: usize = 2048;
/// Beyond this, everyone is forgotten and a new session drawn, which keeps old letters out.
const MAX_CORRESPONDENTS: usize = 16_384;

#[derive(Debug, PartialEq, Eq)]
pub enum Opened {
    Payload(Bytes),
    Send(SocketAddr, Vec<u8>),
    Nothing,
}

pub struct ReplayWindow {
    key: Secret,
    /// As advertised, which is how others address their letters.
    me: SocketAddr,
    session: u64,
    routes: FxHashMap<SocketAddr, Route>,
    /// By the sender's session.
    seen: FxHashMap<u64, Window>,
    recent: VecDeque<Posted>,
}

#[derive(Default)]
struct Route {
    /// A guess, which a bounce corrects.
    session: u64,
    letters: u64,
}

struct Posted {
    at: Moment,
    tag: Tag,
    to: SocketAddr,
    payload: Bytes,
}

impl ReplayWindow {
    pub fn new(secret: &Secret, me: SocketAddr) -> Self {
        Self {
            key: secret.derive("datagrams", &[]),
            me,
            session: clock::random(),
            routes: FxHashMap::default(),
            seen: FxHashMap::default(),
            recent: VecDeque::new(),
        }
    }

    /// What every letter from an acquaintance has, and no stranger can guess: these bytes, at this offset.
    pub fn watermark(&self) -> (u32, u64) {
        (1 + 8, self.session)
    }

    pub fn close(&mut self, now: Moment, to: SocketAddr, payload: Bytes) -> Vec<u8> {
        self.forget_old(now);
        let route = self.routes.entry(to).or_default();
        route.letters += 1;
        let mut letter = Vec::with_capacity(LETTER_HEADER_BYTES + payload.len() + TAG_BYTES);
        letter.put_u8(LETTER);
        [self.session, route.session, route.letters].into_iter().for_each(|word| letter.put_u64(word));
        letter.put_slice(&payload);
        let tag = self.key.tag(&[&letter, &address_bytes(to)]);
        letter.put_slice(&tag);
        self.recent.push_back(Posted { at: now, tag, to, payload });
        letter
    }

    pub fn open(&mut self, now: Moment, from: SocketAddr, datagram: &[u8]) -> Opened {
        self.forget_old(now);
        let opened = datagram.split_last_chunk().and_then(|(signed, tag)| match *signed.first()? {
            LETTER if self.key.verifies(&[signed, &address_bytes(self.me)], tag) => {
                self.open_letter(from, &signed[1..], tag)
            }
            BOUNCE if self.key.verifies(&[signed], tag) => self.open_bounce(now, &signed[1..]),
            _ => None,
        });
        opened.unwrap_or(Opened::Nothing)
    }

    fn open_letter(&mut self, from: SocketAddr, mut fields: &[u8], tag: &Tag) -> Option<Opened> {
        let mut word = || fields.try_get_u64().ok();
        let (sender, receiver, counter) = (word()?, word()?, word()?);
        if receiver != self.session {
            let mut bounce = [&[BOUNCE][..], &self.session.to_be_bytes(), tag].concat();
            bounce.extend(self.key.tag(&[&bounce]));
            return Some(Opened::Send(from, bounce));
        }
        self.seen.entry(sender).or_default().admit(counter).then(|| {
            // Spares our answer a bounce of its own.
            self.routes.entry(from).or_insert(Route { session: sender, letters: 0 });
            Opened::Payload(Bytes::copy_from_slice(fields))
        })
    }

    fn open_bounce(&mut self, now: Moment, mut fields: &[u8]) -> Option<Opened> {
        let session = fields.try_get_u64().ok()?;
        let position = self.recent.iter().position(|posted| posted.tag == fields)?;
        let Posted { to, payload, .. } = self.recent.remove(position)?;
        self.routes.entry(to).or_default().session = session;
        Some(Opened::Send(to, self.close(now, to, payload)))
    }

    fn forget_old(&mut self, now: Moment) {
        while self.recent.len() > MAX_RECENT
            || self.recent.front().is_some_and(|p| now - p.at > REPOST_WITHIN)
        {
            self.recent.pop_front();
        }
        if self.routes.len().max(self.seen.len()) > MAX_CORRESPONDENTS {
            self.routes.clear();
            self.seen.clear();
            self.session = clock::random();
        }
    }
}

fn address_bytes(address: SocketAddr) -> [u8; 18] {
    let ip = match address {
        SocketAddr::V4(v4) => v4.ip().to_ipv6_mapped(),
        SocketAddr::V6(v6) => *v6.ip(),
    };
    let mut bytes = [0; 18];
    bytes[..16].copy_from_slice(&ip.octets());
    bytes[16..].copy_from_slice(&address.port().to_be_bytes());
    bytes
}

/// Which of the newest 64 counters have been seen. Older ones count as seen.
#[derive(Default)]
struct Window {
    newest: u64,
    /// Bit n stands for `newest - n`.
    seen: u64,
}

impl Window {
    fn admit(&mut self, counter: u64) -> bool {
        let shifted = |bits: u64, by: u64| bits.unbounded_shl(by.min(64) as u32);
        if counter > self.newest {
            self.seen = shifted(self.seen, counter - self.newest);
            self.newest = counter;
        }
        let fresh = shifted(1, self.newest - counter) & !self.seen;
        self.seen |= fresh;
        fresh != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Moment = Moment::START;

    fn broker(port: u16) -> ReplayWindow {
        ReplayWindow::new(&Secret::new(b"secret"), ([10, 0, 0, 1], port).into())
    }

    /// Lets the two bounce and repost until something is delivered or nothing is left to send.
    fn carry(now: Moment, from: &mut ReplayWindow, to: &mut ReplayWindow, datagram: &[u8]) -> Option<Bytes> {
        match to.open(now, from.me, datagram) {
            Opened::Payload(payload) => Some(payload),
            Opened::Send(_, answer) => carry(now, to, from, &answer),
            Opened::Nothing => None,
        }
    }

    fn acquainted() -> (ReplayWindow, ReplayWindow) {
        let (mut a, mut b) = (broker(1), broker(2));
        let first = a.close(NOW, b.me, "first".into());
        assert_eq!(carry(NOW, &mut a, &mut b, &first).unwrap(), "first");
        assert_eq!(carry(NOW, &mut a, &mut b, &first), None);
        (a, b)
    }

    #[test]
    fn an_answer_needs_no_bounce() {
        let (mut a, mut b) = acquainted();
        let answer = b.close(NOW, a.me, "answer".into());
        assert_eq!(a.open(NOW, b.me, &answer), Opened::Payload("answer".into()));
    }

    #[test]
    fn letters_arrive_in_any_order_but_only_once() {
        let (mut a, mut b) = acquainted();
        let letters: Vec<_> = (0..100).map(|_| a.close(NOW, b.me, "news".into())).collect();
        let mut delivered = || letters.iter().rev().filter_map(|l| carry(NOW, &mut a, &mut b, l)).count();
        assert_eq!([delivered(), delivered()], [64, 0]);
    }

    #[test]
    fn a_restarted_broker_takes_new_letters_but_no_recorded_ones() {
        let (mut a, b) = acquainted();
        let recorded = a.close(NOW, b.me, "old".into());
        let (mut b, later) = (broker(2), NOW + 2 * REPOST_WITHIN);
        assert_eq!(carry(later, &mut a, &mut b, &recorded), None);
        let new = a.close(later, b.me, "new".into());
        assert_eq!(carry(later, &mut a, &mut b, &new).unwrap(), "new");
    }

    #[test]
    fn altered_misdirected_and_foreign_letters_get_no_answer() {
        let (mut a, mut b) = acquainted();
        let letter = a.close(NOW, b.me, "news".into());
        for at in 0..letter.len() {
            let mut altered = letter.clone();
            altered[at] ^= 1;
            assert_eq!(b.open(NOW, a.me, &altered), Opened::Nothing);
            assert_eq!(b.open(NOW, a.me, &letter[..at]), Opened::Nothing);
        }
        assert_eq!(broker(3).open(NOW, a.me, &letter), Opened::Nothing);
        let foreign = ReplayWindow::new(&Secret::new(b"another"), a.me).close(NOW, b.me, "news".into());
        assert_eq!(b.open(NOW, a.me, &foreign), Opened::Nothing);
        assert_eq!(b.open(NOW, a.me, &letter), Opened::Payload("news".into()));
    }

    /// `journal/bugs/guessing-not-slowed.md`
    #[test]
    #[should_panic(expected = "an eavesdropper has found the secret")]
    fn a_recorded_letter_confirms_no_guess_of_the_secret() {
        let [from, to] = [1, 2].map(|port| SocketAddr::from(([10, 0, 0, 1], port)));
        let recorded = ReplayWindow::new(&Secret::new(b"second"), from).close(NOW, to, "news".into());
        let seems_right = |guess: &[u8]| {
            ReplayWindow::new(&Secret::new(guess), to).open(NOW, from, &recorded) != Opened::Nothing
        };
        assert!(seems_right(b"first") == seems_right(b"second"), "an eavesdropper has found the secret");
    }
}
