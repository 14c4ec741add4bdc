//! A mirror's write: batches of another cluster's log, which keep their offsets and all their bytes but the leader epoch.
//!
//! It names its term, and the offset at which the log must end, and is refused whole otherwise. So a repeat, a late request and
//! a second mirror store nothing, and the mirror needs no state of its own. The batches are not opened: the source has judged
//! their records, and whatever reads records here passes over those that it cannot decode.

use shoal_base::{BatchError, NewBatch, Offset, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Copies, Image, Operation, Term, TopicConfig, Warrant};
use shoal_records::RecordError;

use crate::failure::Failure;
use crate::security::Rights;
use crate::topics::{self, TopicKey};

/// This leaves the log room to go on for ever.
const HIGHEST_OFFSET: Offset = 1 << 62;

pub(super) struct Copied {
    /// A command from before cluster version 12 names none.
    term: Option<Term>,
    pub log_end: Offset,
    pub batches: Vec<NewBatch>,
}

impl Copied {
    /// `allowance` is the number of batches that the request may still hold.
    pub fn read(tag: &[u8], mut records: &[u8], allowance: &mut usize) -> Result<Self, Failure> {
        let invalid = |why| Failure::from(RecordError::Invalid(why));
        let (term, log_end) =
            Warrant::read_produce_tag(tag).ok_or_else(|| invalid("a copy names no offset"))?;
        let (mut batches, mut end) = (Vec::new(), log_end);
        while !records.is_empty() || batches.is_empty() {
            *allowance =
                allowance.checked_sub(1).ok_or(invalid("a request may copy at most 4,096 batches"))?;
            let batch = NewBatch::copy_from(records).map_err(RecordError::from)?;
            let header = batch.header();
            let span = header.end_offset() - header.base_offset();
            if ![0, end, header.base_offset(), header.end_offset(), HIGHEST_OFFSET].is_sorted()
                || !(0..=span).contains(&header.record_count().into())
            {
                return Err(RecordError::from(BatchError::Offsets).into());
            }
            if batch.len() as u64 > TopicConfig::LARGEST_BATCH {
                return Err(ErrorCode::MessageTooLarge.into());
            }
            (end, records) = (header.end_offset(), &records[batch.len()..]);
            batches.push(batch);
        }
        Ok(Self { term, log_end, batches })
    }

    pub fn records(&self) -> u32 {
        self.batches.iter().fold(0, |sum, batch| sum.saturating_add(batch.header().record_count() as u32))
    }
}

/// A copy speaks for any producer and ends any transaction, so the right to write is not enough.
pub(super) fn admit_copy(
    image: &Image,
    rights: &Rights,
    topic: &TopicKey,
    index: i32,
    copied: &Copied,
) -> Result<PartitionId, Failure> {
    rights.on_topic_key(image, Operation::Write, topic)?;
    rights.on_cluster(image, Operation::Alter)?;
    let topic = topic.find(image)?;
    if !topic.is_mirrored() {
        return Err(Failure::new(
            ErrorCode::PolicyViolation,
            "The topic is not mirrored, or has been promoted.",
        ));
    }
    let is_made_up = |batch: &NewBatch| batch.header().is_control() && batch.header().max_timestamp() == 0;
    let is_barred_by_seal = match copied.term {
        // This broker is behind.
        Some(term) if term > image.copies.last_term => return Err(ErrorCode::NotLeaderOrFollower.into()),
        Some(term) => image.held_in(term, topic)?.is_sealed && topic.is_stage(),
        None => {
            Copies::check_termless_in(image.version)?;
            // An older replica would take it for the marker of one producer.
            if copied.batches.iter().any(|it| it.header().aborts_all()) {
                Copies::check_exist_in(image.version)?;
            }
            image.copies.state(topic.uuid).is_some_and(|it| it.is_sealed)
                && !copied.batches.iter().all(is_made_up)
        }
    };
    if is_barred_by_seal {
        let why = "A forced promotion of the topic has begun; `shoal mirror promote --force` finishes it.";
        return Err(Failure::new(ErrorCode::PolicyViolation, why));
    }
    Ok(topics::partition_of(topic, index)?)
}
