//! Carries what coordinators of transactions and leaders of partitions say to each other. Any message may be lost.
//!
//! Only brokers that share a partition have a link. Between any others, and while a link is down or crowded, the control planes carry it.

use shoal_base::{BrokerId, Now, Threshold, TransactionMessage, mark, threshold};

use super::Replicas;

use crate::message::Message;

/// A producer or a reader waits for each of these messages, so none goes behind more than this.
const MOST_AHEAD: Threshold<u64> =
    threshold!("replication: bytes on a link that a message about a transaction follows", 4 << 20, 1);

impl Replicas {
    pub fn send_transaction(&mut self, now: Now, to: BrokerId, message: TransactionMessage) {
        self.set_time(now);

        if to == self.cx.me.id {
            self.transaction_messages.push_back((to, message));
        } else if let Some(peer) = self.cx.broker.links.peer(to).filter(|peer| {
            peer.link
                .as_ref()
                .is_some_and(|link| link.sent - link.credited + link.others_in_flight < MOST_AHEAD.get())
        }) {
            peer.send(&Message::Transaction(Box::new(message)));
        } else if let Some(broker) = self.cx.image.broker(to) {
            mark!("replication: the control planes carry a message about a transaction");
            self.inquiries.of_transactions.entry(broker.registration.sender()).or_default().push(message);
        }
    }

    /// For a message that has gone unanswered, since only the way between the two may be cut. Each time another broker gets it, and passes it on.
    pub fn send_transaction_around(&mut self, now: Now, to: BrokerId, message: TransactionMessage) {
        let me = self.cx.me.id;
        let live = self.cx.image.brokers().filter(|it| it.is_live()).map(|it| it.id());
        let others = Vec::from_iter(live.filter(|&id| id != me && id != to));
        if to != me && !others.is_empty() {
            self.inquiries.detours += 1;
            self.send_transaction(now, others[self.inquiries.detours % others.len()], message);
        }
    }

    /// With its sender.
    pub fn next_transaction(&mut self) -> Option<(BrokerId, TransactionMessage)> {
        self.transaction_messages.pop_front()
    }
}
