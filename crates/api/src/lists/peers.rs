//! Fetches the list of one shard from its leader, and answers such questions. Since cluster version 12.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Now, PartitionId, TransactionMessage, decode, encode};
use shoal_coordinator::Ticket;
use shoal_kafka_codec::ErrorCode;
use shoal_partitions::ReplicaHandle;
use slab::Slab;

use super::{Cover, Listed};
use crate::Api;
use crate::inquiries::{OF_A_PEER, Parts};

/// The client is then told to ask again.
const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// Unanswered questions of one broker. Their answers take about as much memory as five whole lists.
const MOST_ASKED: usize = 256;

pub(crate) struct PeerLists {
    /// By serial, which is also the order of their deadlines.
    asked: BTreeMap<u64, Asked>,
    next_serial: u64,
    /// The questions of others that wait for our coordinators: who has asked, and its serial.
    answering: Slab<(BrokerId, u64)>,
}

struct Asked {
    listed: Listed,
    index: u32,
    ticket: Ticket,
    due: Moment,
}

impl PeerLists {
    pub fn new(seed: u64) -> Self {
        // An answer to an earlier run's question must not pass for one to ours.
        Self { asked: BTreeMap::new(), next_serial: seed >> 1, answering: Slab::new() }
    }

    /// Completes a client's inquiry, which has a part for each shard of this broker's coordinator.
    pub fn ask<A>(
        &mut self,
        now: Now,
        Cover { listed, here, elsewhere }: Cover,
        parts: &mut Parts<A>,
        replicas: &mut ReplicaHandle,
    ) {
        if parts.count() < here || self.asked.len() + elsewhere.len() > MOST_ASKED {
            return parts.refuse(ErrorCode::CoordinatorLoadInProgress.into());
        }
        for (partition, leader) in elsewhere {
            let (serial, due) = (self.next_serial, now.at + PEER_TIMEOUT);
            self.next_serial += 1;
            self.asked.insert(serial, Asked { listed, index: partition.index, ticket: parts.ticket(), due });
            replicas.send_transaction(now, leader, TransactionMessage::AskList { serial, partition });
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.asked.first_key_value().map(|(_, it)| it.due)
    }
}

impl Api {
    pub(crate) fn handle_ask_list(
        &mut self,
        now: Now,
        from: BrokerId,
        serial: u64,
        shard: PartitionId,
        replicas: &mut ReplicaHandle,
    ) {
        let is_its = |it: &Listed| it.topic(replicas.image()).is_some_and(|it| it.id == shard.topic);
        let Some(listed) = Listed::BOTH.into_iter().find(is_its) else { return };
        // Java merges groups by their ids, but not transactions.
        if listed == Listed::Transactions && self.lists.is_sure_to_list(now.at, listed, shard.index) {
            let entries = Some(encode(&Vec::<(String, shoal_transactions::Summary)>::new()));
            return replicas.send_transaction(now, from, TransactionMessage::List { serial, entries });
        }
        let ticket = Ticket(OF_A_PEER | self.peer_lists.answering.insert((from, serial)) as u64);
        match listed {
            Listed::Groups => self.groups.coordinator.list_shard(replicas, shard.index, ticket),
            Listed::Transactions => self.transactions.coordinator.list_shard(replicas, shard.index, ticket),
        }
    }

    /// `None` if the peer cannot list the shard now.
    pub(crate) fn handle_list(&mut self, serial: u64, entries: Option<&[u8]>) {
        let Some(Asked { listed, index, ticket, .. }) = self.peer_lists.asked.remove(&serial) else { return };
        let again = || ErrorCode::CoordinatorLoadInProgress.into();
        match listed {
            Listed::Groups => {
                let answer =
                    entries.and_then(|it| decode(it).ok()).map(|it| shoal_groups::Answer::Listed(index, it));
                self.groups.inquiries.handle_answer(ticket, answer.ok_or_else(again));
            }
            Listed::Transactions => {
                let answer = entries
                    .and_then(|it| decode(it).ok())
                    .map(|it| shoal_transactions::Answer::Listed(index, it));
                self.transactions.inquiries.handle_answer(ticket, answer.ok_or_else(again));
            }
        }
    }

    /// To be called after the coordinators have been polled.
    pub(crate) fn poll_peer_lists(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        while let Some((&serial, _)) =
            self.peer_lists.asked.first_key_value().filter(|(_, it)| it.due <= now.at)
        {
            self.handle_list(serial, None);
        }
        let of_groups = self.groups.inquiries.for_peers.drain(..).map(|(key, answer)| match answer {
            Ok(shoal_groups::Answer::Listed(_, entries)) => (key, Some(encode(&entries))),
            _ => (key, None),
        });
        let of_transactions =
            self.transactions.inquiries.for_peers.drain(..).map(|(key, answer)| match answer {
                Ok(shoal_transactions::Answer::Listed(_, entries)) => (key, Some(encode(&entries))),
                _ => (key, None),
            });
        for (key, entries) in of_groups.chain(of_transactions) {
            let (to, serial) = self.peer_lists.answering.remove(key);
            replicas.send_transaction(now, to, TransactionMessage::List { serial, entries });
        }
    }
}
