//! Retries that wait until their producer has sent the batches behind them again too.
//!
//! Their originals may be [late writes of an aborted transaction](super::writers), of which the producer redoes only the first.
//! If it does, it must not be told of success, or it would commit the rest.

use std::collections::BTreeMap;

use shoal_base::{LeaderEpoch, Moment, Now, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_replication::{Refusal, Replicas};

use crate::writes::Writes;
use crate::{Rejection, Write};

const REST_IS_MISSING: &str = "Later batches are stored too. Send this one again, with all of those.";

#[derive(Default)]
pub(crate) struct DoubtedRetries(BTreeMap<(PartitionId, i64), Held>);

struct Held {
    until: Moment,
    leader_epoch: LeaderEpoch,
    is_final: bool,
    are_true: bool,
    batches: Vec<Write>,
}

impl DoubtedRetries {
    pub fn hold(
        &mut self,
        key: (PartitionId, i64),
        (until, is_final): (Moment, bool),
        leader_epoch: LeaderEpoch,
        write: Write,
    ) {
        let held = self.0.entry(key).or_insert(Held {
            until,
            leader_epoch,
            is_final,
            are_true: false,
            batches: Vec::new(),
        });
        held.are_true = false;
        held.batches.push(write);
    }

    pub fn vouch(&mut self, key: (PartitionId, i64)) {
        self.0.entry(key).and_modify(|it| (it.until, it.are_true) = (Moment::START, true));
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.0.values().map(|it| it.until).min()
    }
}

impl Writes {
    pub(super) fn review_doubted(&mut self, now: Now, replicas: &mut Replicas) {
        let due = Vec::from_iter(self.participant.doubted.0.extract_if(.., |_, it| it.until <= now.at));
        for ((id, producer), held) in due {
            for write in held.batches {
                let leading = replicas.leading(id).ok().filter(|it| it.epoch == held.leader_epoch);
                match leading.map(|it| held.are_true && it.log.transactions().open().contains_key(&producer))
                {
                    Some(true) => self.append_parked(now, write, replicas),
                    Some(false) if !held.is_final => self
                        .refuse_parked(&write, Rejection::new(ErrorCode::RequestTimedOut, REST_IS_MISSING)),
                    Some(false) => self.refuse_parked(&write, Refusal::ReusedSequence.into()),
                    None => self.refuse_parked(&write, Refusal::NotLeader.into()),
                }
            }
        }
    }
}
