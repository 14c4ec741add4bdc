//! Dead letters at the leader of their topic, which judges, dates and counts them as it does a producer's batch.

use shoal_base::{Now, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_partitions::{Owner, ReplicaHandle, Waiter};
use shoal_records::{Allowance, Validated, validate};
use shoal_shares::{Message, Post, check_topic_for_letters};

use crate::Api;
use crate::data::timestamps;
use crate::failure::Failure;

/// Of the batches that are being appended here.
const MOST_LETTERS: usize = 256;

/// What to do once a batch is committed.
pub(super) struct Receipt {
    back: Post,
    message: Message,
    target: PartitionId,
    records: u32,
    bytes: u32,
}

impl Api {
    /// A failure gets no answer, and so the letters come again.
    pub(super) fn handle_letters(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        target: PartitionId,
        batch: &[u8],
        (back, message): (Post, Message),
    ) {
        let Ok(topic) = check_topic_for_letters(replicas.image().topic(target.topic)) else { return };
        let check = || -> Result<_, Failure> {
            let Validated { mut batch, timestamps, .. } = validate(batch, &mut Allowance::of(0))?;
            if batch.len() > topic.config.max_batch_bytes && batch.header().record_count() > 1 {
                return Err(ErrorCode::MessageTooLarge.into());
            }
            timestamps::settle(&mut batch, timestamps, &topic.config, replicas.timekeeper(), now)?;
            Ok(batch)
        };
        let batch = match check() {
            Ok(batch) => batch,
            Err(Failure { code, .. }) => {
                return tracing::warn!("topic {} refuses dead letters: {code:?}", topic.name);
            }
        };
        let (receipts, records, bytes) =
            (&mut self.shares.receipts, batch.header().record_count() as u32, batch.len() as u32);
        let waiter = Waiter { owner: Owner::DeadLetters, index: receipts.vacant_key() as u64 };
        if receipts.len() < MOST_LETTERS && replicas.append(now, target, batch, waiter).is_ok() {
            receipts.insert(Receipt { back, message, target, records, bytes });
        }
    }

    pub(crate) fn handle_letters_written(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        waiter: Waiter,
        succeeded: bool,
    ) {
        let Receipt { back, message, target, records, bytes } =
            self.shares.receipts.remove(waiter.index as usize);
        if succeeded {
            let of_topic = self.connections.by_topic.of(target.topic, replicas.image());
            of_topic.records_in += u64::from(records);
            of_topic.bytes_in += u64::from(bytes);
            back.send(now, replicas, &message);
        }
    }
}
