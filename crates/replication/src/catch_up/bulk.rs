//! The connections that carry ranges to one follower, for as long as there are any to carry.
//!
//! They keep old data out of the link's queue, and the driver serves them on other threads. One is not enough on a long line,
//! since Linux lets a connection have at most 4 MB in flight unless its operator says otherwise.

use std::collections::VecDeque;
use std::net::SocketAddr;

use shoal_base::mark;

use crate::notice::{LinkId, Output};
use crate::switchboard::post::Order;

pub struct Connections {
    address: SocketAddr,
    /// The next to be used comes first.
    pub open: VecDeque<LinkId>,
    dialing: usize,
    /// A dial has failed, so it does with those that it has.
    is_limited: bool,
}

impl Connections {
    pub fn new(address: SocketAddr) -> Self {
        Self { address, open: VecDeque::new(), dialing: 0, is_limited: false }
    }

    pub fn dial_up_to(&mut self, wanted: usize, outputs: &mut Vec<Output>) {
        self.is_limited &= !self.has_none();
        while !self.is_limited && self.open.len() + self.dialing < wanted {
            self.dialing += 1;
            outputs.push(Order::DialBulk(self.address).into());
        }
    }

    pub fn is_dialing(&self, address: SocketAddr) -> bool {
        self.address == address && self.dialing > 0
    }

    pub fn handle_dialed(&mut self, connection: Option<LinkId>) {
        self.dialing -= 1;
        self.is_limited |= connection.is_none();
        self.open.extend(connection);
        mark!("replication: a transfer has several connections", if self.open.len() > 1);
    }

    pub fn has_none(&self) -> bool {
        self.open.is_empty() && self.dialing == 0
    }

    pub fn next(&mut self) -> Option<LinkId> {
        self.open.pop_front().inspect(|&it| self.open.push_back(it))
    }
}
