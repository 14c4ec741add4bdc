//! What the data thread and an I/O thread say to each other. Each sends all of a turn at once.

use std::time::Duration;

use shoal_base::Frame;
use shoal_node::{LinkId, clients};

use crate::data::connection::Connection;
use crate::health_check::HealthCheck;
use crate::peer::{Arrival, Channel};

#[derive(Default)]
pub struct Orders {
    pub clients: clients::Orders<Connection>,
    pub links: Vec<LinkOrder>,
    /// For how long the thread may let work gather.
    pub pace: Duration,
    pub health_check: Option<HealthCheck>,
}

/// They are carried out in order, so a recall comes after all that was sent before it.
pub enum LinkOrder {
    Adopt(LinkId, Box<Channel>),
    Send(LinkId, Frame),
    Recall(LinkId),
}

/// A link is handed back after all else that is said of it.
#[derive(Default)]
pub struct Reports {
    pub clients: clients::Reports<Connection>,
    pub links: Vec<(LinkId, Arrival)>,
    /// Those on which more of a frame has come, but not all.
    pub progressed: Vec<LinkId>,
    pub returned_links: Vec<(LinkId, Box<Channel>)>,
}

impl Reports {
    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
            && self.links.is_empty()
            && self.progressed.is_empty()
            && self.returned_links.is_empty()
    }
}
