//! Share groups (KIP-932). Members and tools speak to the group's coordinator, and members get their records from the leaders.

mod bounds;
mod fetch;
mod lags;
mod letters;
mod members;
mod offsets;

use std::collections::BTreeMap;

use shoal_base::{BrokerId, Moment, Now, PartitionId, TransactionMessage, decode, earliest};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::Image;
use shoal_partitions::ReplicaHandle;
use shoal_shares::{Bounds, Dispatcher, Message, Post, SINCE, ToLeader, Viewpoint};
use slab::Slab;

use self::bounds::{Form, Tellings};
use self::lags::Lags;
use self::letters::Receipt;
use crate::connections::Responder;
use crate::failure::Failure;
use crate::{Api, ConnectionId};

pub(crate) struct Shares {
    pub dispatcher: Dispatcher,
    /// Of the requests that the dispatcher has.
    responders: BTreeMap<ConnectionId, Responder>,
    pub lags: Lags,
    pub tellings: Tellings,
    receipts: Slab<Receipt>,
}

impl Shares {
    pub fn new(me: BrokerId, seed: u64) -> Self {
        Self {
            dispatcher: Dispatcher::new(me, seed),
            responders: BTreeMap::new(),
            lags: Lags::new(seed),
            tellings: Tellings::default(),
            receipts: Slab::new(),
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.dispatcher.deadline(), self.lags.deadline(), self.tellings.deadline()])
    }
}

/// Fails unless a share group may have this name here.
pub(crate) fn check_group(image: &Image, name: &str) -> Result<(), Failure> {
    if image.version < SINCE {
        let message = format!("Share groups need cluster version {SINCE}; see `shoal raise-version`.");
        return Err(Failure::new(ErrorCode::UnsupportedVersion, message));
    }
    if name.is_empty() || name.len() > shoal_groups::LONGEST_ID {
        return Err(Failure::new(ErrorCode::InvalidRequest, "The group's id is empty or too long."));
    }
    Ok(())
}

impl Api {
    pub(crate) fn poll_shares(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        self.shares.dispatcher.poll(now, replicas);
        self.answer_share_fetches(now, replicas);
        self.shares.tellings.poll(now, replicas);
        self.poll_lags(now, replicas);
    }

    /// Here `via` is the broker that has brought it.
    pub(crate) fn handle_share_message(
        &mut self,
        now: Now,
        post: Post,
        body: Vec<u8>,
        replicas: &mut ReplicaHandle,
    ) {
        let Post { from, to, via } = post;
        if to != self.me {
            if via == from {
                replicas.send_transaction(now, to, TransactionMessage::Share { from, to, body });
            }
            return;
        }
        let (Ok(message), back) = (decode(&body), Post { from: to, to: from, via }) else { return };
        match message {
            Message::ToCoordinator { group, partition, question } => {
                self.groups.coordinator.handle_share_leader(now, replicas, back, (group, partition), question)
            }
            Message::ToLeader { group, partition, answer } => {
                self.shares.dispatcher.handle_answer(now, replicas, &group, partition, answer)
            }
            Message::DeadLetters { group, partition, serial, target, batch } => {
                let receipt =
                    Message::ToLeader { group, partition, answer: ToLeader::LettersWritten { serial } };
                self.handle_letters(now, replicas, target, &batch, (back, receipt));
            }
            Message::AskExtents { serial, partitions } => {
                let asked = partitions.into_iter().map(without_epoch).collect();
                self.shares.tellings.begin(now, replicas, (back, serial, Form::Extents), asked)
            }
            Message::AskBounds { serial, asked } => {
                self.shares.tellings.begin(now, replicas, (back, serial, Form::Bounds), asked)
            }
            Message::Extents { serial, extents } => {
                let bounds =
                    |(asked, readable)| (without_epoch(asked), Bounds { readable, end_of_epoch: None });
                self.handle_bounds(now, replicas, from, serial, extents.into_iter().map(bounds).collect())
            }
            Message::Bounds { serial, bounds } => self.handle_bounds(now, replicas, from, serial, bounds),
        }
    }
}

fn without_epoch((id, reads_committed): (PartitionId, bool)) -> Viewpoint {
    Viewpoint { id, reads_committed, epoch: None }
}
