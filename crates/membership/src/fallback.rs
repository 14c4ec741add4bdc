//! Datagrams go by TCP as well wherever a firewall lets only that through.
//!
//! A monitor whose pings get no answer from a machine that does take connections sends one ping by TCP too. An answer goes
//! back the way that the question came, so the monitor learns which ways work. While only TCP does, it sends everything
//! both ways, and asks the peer to do the same. The first pong by UDP ends that.
//!
//! A peer that is merely stalled or starved answers by UDP no later than by TCP, and so costs only the trials.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{Moment, mark};

use crate::message::{Body, Message};
use crate::timing::{is_due, ms};
use crate::{Output, Way};

/// Before a ping is tried by TCP, and between such trials. It is well under any wait for a kernel that answers.
const UDP_TIMEOUT: Duration = ms(300);
/// No stall explains pongs that come only by TCP for this long.
const SURE_AFTER: Duration = ms(1000);
const TELL_AGAIN: Duration = ms(1000);
/// A monitor gets round to every broker of a large rack several times within this.
const WORD_STANDS_FOR: Duration = ms(6000);

#[derive(Default)]
pub struct Fallback {
    /// The peers that owe us a pong by UDP.
    unanswered: BTreeMap<SocketAddr, Unanswered>,
    /// When each peer last showed or said that datagrams do not pass between us.
    blocked: BTreeMap<SocketAddr, Moment>,
}

struct Unanswered {
    since: Moment,
    /// TCP has shown a sign of life since the last trial.
    is_worth_a_trial: bool,
    tried: Option<Moment>,
    /// When the first pong came by TCP.
    answers_by_tcp: Option<Moment>,
    told: Option<Moment>,
}

impl Fallback {
    pub fn handle_sign_of_life(&mut self, peer: SocketAddr) {
        if let Some(unanswered) = self.unanswered.get_mut(&peer) {
            unanswered.is_worth_a_trial = true;
        }
    }

    /// Returns whether to tell the peer that datagrams do not pass.
    pub fn handle_pong(&mut self, now: Moment, peer: SocketAddr, pinged: Moment, way: Way) -> bool {
        if way == Way::Udp {
            self.unanswered.remove(&peer);
        }
        let Some(it) = self.unanswered.get_mut(&peer).filter(|it| pinged >= it.since) else { return false };
        let is_sure = pinged - *it.answers_by_tcp.get_or_insert(now) >= SURE_AFTER;
        let must_tell = is_sure && is_due(it.told, TELL_AGAIN, now);
        if must_tell {
            mark!("membership: a witness reaches a broker only by TCP");
            it.told = Some(now);
            self.handle_blocked(now, peer);
        }
        must_tell
    }

    pub fn handle_blocked(&mut self, now: Moment, peer: SocketAddr) {
        self.blocked.insert(peer, now);
    }

    pub fn is_blocked(&self, now: Moment, peer: SocketAddr) -> bool {
        self.blocked.get(&peer).is_some_and(|&at| now - at < WORD_STANDS_FOR)
    }

    pub fn keep_only(&mut self, is_peer: impl Fn(&SocketAddr) -> bool) {
        self.unanswered.retain(|peer, _| is_peer(peer));
        self.blocked.retain(|peer, _| is_peer(peer));
    }

    /// Adds a copy by TCP for each of the datagrams from `first` on that needs one.
    pub fn copy(&mut self, now: Moment, outputs: &mut Vec<Output>, first: usize) {
        for at in first..outputs.len() {
            if let Output::Send { to, message, way: Way::Udp } = &outputs[at]
                && self.needs_copy(now, *to, message)
            {
                outputs.push(Output::Send { to: *to, message: message.clone(), way: Way::Tcp });
            }
        }
    }

    fn needs_copy(&mut self, now: Moment, to: SocketAddr, message: &Message) -> bool {
        match message.body {
            // Gossip would need a connection between every two brokers, and the monitors can do without it.
            Body::Swim(_) | Body::Pong { .. } | Body::Date { .. } => false,
            Body::Ping(..) => self.unanswered.entry(to).or_insert(Unanswered::new(now)).takes_ping(now),
            _ => self.is_blocked(now, to),
        }
    }
}

impl Unanswered {
    fn new(now: Moment) -> Self {
        Self { since: now, is_worth_a_trial: false, tried: None, answers_by_tcp: None, told: None }
    }

    fn takes_ping(&mut self, now: Moment) -> bool {
        let is_trial = self.is_worth_a_trial && now - self.tried.unwrap_or(self.since) >= UDP_TIMEOUT;
        if is_trial {
            (self.is_worth_a_trial, self.tried) = (false, Some(now));
        }
        is_trial || self.answers_by_tcp.is_some()
    }
}
