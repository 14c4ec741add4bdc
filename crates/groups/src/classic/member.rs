//! A member of a classic group.

use std::time::Duration;

use bytes::Bytes;

use crate::context::Context;
use crate::last_change::LastChange;
use crate::limits::bytes_of_protocols;
use crate::migration::Migrant;
use crate::roster::Listed;
use crate::silence::Session;
use crate::{ClassicMember, Client, Join, Outcome, Partitions, Ticket};

pub struct Member {
    pub instance: Option<String>,
    client: Client,
    session: Duration,
    pub rebalance_timeout: Duration,
    pub protocols: Vec<(String, Bytes)>,
    pub assignment: Bytes,
    /// Its join while the group is joining, and its sync while the group is syncing.
    pub waiting: Option<Ticket>,
    /// Does not count while it waits for us.
    pub running: Session,
    pub fence: LastChange,
}

shoal_base::stored_form! {
    struct Member {
        instance: Option<String>,
        client: Client,
        session: Duration,
        rebalance_timeout: Duration,
        protocols: Vec<(String, Bytes)>,
        assignment: Bytes,
    }
    without waiting, running, fence
}

impl Member {
    pub fn new(join: Join) -> Self {
        let Join { caller, client, session, rebalance_timeout, protocols, .. } = join;
        let (assignment, waiting, running, fence) = Default::default();
        Self {
            instance: caller.instance,
            client,
            session,
            rebalance_timeout,
            protocols,
            assignment,
            waiting,
            running,
            fence,
        }
    }

    pub fn from_migrant(migrant: Migrant, assignment: Bytes) -> Self {
        let Migrant {
            instance, client, session_timeout, rebalance_timeout, protocols, session, fence, ..
        } = migrant;
        let (session, running) = (session_timeout, session);
        Self {
            instance,
            client,
            session,
            rebalance_timeout,
            protocols,
            assignment,
            waiting: None,
            running,
            fence,
        }
    }

    pub fn migrant(&self, id: &str, assigned: Partitions) -> Migrant {
        Migrant {
            id: id.to_owned(),
            instance: self.instance.clone(),
            client: self.client.clone(),
            session_timeout: self.session,
            rebalance_timeout: self.rebalance_timeout,
            protocols: self.protocols.clone(),
            assigned,
            session: self.running,
            fence: self.fence,
        }
    }

    pub fn keep_alive(&mut self, cx: &mut Context) {
        self.running = Session::begin(cx, self.session);
    }

    /// If it waits for an answer.
    pub fn tell(&mut self, cx: &mut Context, outcome: Outcome) {
        if let Some(ticket) = self.waiting.take() {
            cx.answer(ticket, outcome);
            self.keep_alive(cx);
        }
    }

    pub fn metadata(&self, protocol: &str) -> Option<&Bytes> {
        self.protocols.iter().find(|(name, _)| name == protocol).map(|(_, metadata)| metadata)
    }

    /// If it is a consumer.
    pub fn subscription(&self) -> &[u8] {
        self.protocols.first().map_or(&[], |(_, metadata)| metadata)
    }

    pub fn describe(&self, id: &str, protocol: &str) -> ClassicMember {
        ClassicMember {
            id: id.to_owned(),
            instance: self.instance.clone(),
            client: self.client.clone(),
            metadata: self.metadata(protocol).cloned().unwrap_or_default(),
            assignment: self.assignment.clone(),
        }
    }
}

impl Listed for Member {
    fn instance(&self) -> Option<&String> {
        self.instance.as_ref()
    }

    fn bytes(&self) -> usize {
        1024 + self.client.name.len() + bytes_of_protocols(&self.protocols) + self.assignment.len()
    }
}

#[cfg(test)]
shoal_golden::pin!("groups-classic-member": Member);
