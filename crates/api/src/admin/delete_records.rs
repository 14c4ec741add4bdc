//! DeleteRecords. The leader checks the offset, and the new start goes into the metadata log, so deleted
//! records do not return with a new leader or an old disk.
//!
//! A deposed leader would go by an end that the partition has left behind, so the leadership is confirmed first.

use std::collections::BTreeMap;

use shoal_base::{LeaderEpoch, Now, Offset, PartitionId};
use shoal_metadata::{Admin, Floor, Lineage, Operation};
use shoal_replication::{Refusal, Replicas, Waiter};
use shoal_wire::ErrorCode;
use shoal_wire::messages::delete_records_request::DeleteRecordsPartition;
use shoal_wire::messages::delete_records_response::{DeleteRecordsPartitionResult, DeleteRecordsTopicResult};
use shoal_wire::messages::{DeleteRecordsRequest, DeleteRecordsResponse};
use slab::Slab;

use super::Errands;
use crate::admin::EchoNeed;
use crate::connections::Responder;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::security::Rights;
use crate::{Api, topics};

const HIGH_WATERMARK: Offset = -1;
/// Tells our waiters from those of fetches, look-ups and groups.
const WAITER_MARK: u64 = 1 << 60;

impl Handler for DeleteRecordsRequest {
    fn echo_need(&self) -> EchoNeed {
        EchoNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let (vacancy, mut confirmations) = (api.record_deletions.waiting.vacant_entry(), BTreeMap::new());
        let mut unanswered = BTreeMap::new();
        for topic in &self.topics {
            for asked in &topic.partitions {
                let Ok(partition) = find(replicas, &to.rights, &topic.name, asked) else { continue };
                let (key, position) = (vacancy.key() as u64, confirmations.len() as u32);
                let waiter = Waiter(WAITER_MARK | key << 32 | u64::from(position));
                confirmations.entry(partition).or_insert_with(|| {
                    replicas
                        .confirm(now, partition, waiter)
                        .map(|()| _ = unanswered.insert(position, partition))
                });
            }
        }
        let waiting = Waiting { to, request: *self, confirmations, unanswered };
        if waiting.unanswered.is_empty() {
            waiting.proceed(now, replicas, &mut api.errands);
        } else {
            vacancy.insert(waiting);
        }
    }
}

/// The requests that wait for word that we still lead, which replication gives or refuses within a few seconds.
#[derive(Default)]
pub(crate) struct RecordDeletions {
    /// A waiter is a key of this and of that request's `unanswered`.
    waiting: Slab<Waiting>,
}

struct Waiting {
    to: Responder,
    request: DeleteRecordsRequest,
    confirmations: BTreeMap<PartitionId, Result<(), Refusal>>,
    unanswered: BTreeMap<u32, PartitionId>,
}

impl RecordDeletions {
    pub fn awaits(waiter: Waiter) -> bool {
        waiter.0 & WAITER_MARK != 0
    }
}

impl Api {
    pub(crate) fn handle_confirmed_for_deletion(
        &mut self,
        now: Now,
        Waiter(waiter): Waiter,
        outcome: Result<(), Refusal>,
        replicas: &Replicas,
    ) {
        let key = ((waiter & !WAITER_MARK) >> 32) as usize;
        let waiting = &mut self.record_deletions.waiting[key];
        let partition = waiting.unanswered.remove(&(waiter as u32)).expect("a confirmation has one outcome");
        waiting.confirmations.insert(partition, outcome);
        if waiting.unanswered.is_empty() {
            let waiting = self.record_deletions.waiting.remove(key);
            if self.connections.origin(waiting.to.connection).is_some() {
                waiting.proceed(now, replicas, &mut self.errands);
            }
        }
    }
}

impl Waiting {
    fn proceed(self, now: Now, replicas: &Replicas, errands: &mut Errands) {
        let (mut steps, mut results) = (Vec::new(), Vec::new());
        for topic in self.request.topics {
            let partitions = topic.partitions.iter().map(|asked| {
                let planned = find(replicas, &self.to.rights, &topic.name, asked).and_then(|partition| {
                    self.confirmations.get(&partition).copied().unwrap_or(Err(Refusal::NotLeader))?;
                    plan(replicas, partition, asked.offset)
                });
                let start = planned.as_ref().map_or(-1, |&(_, start)| start);
                steps.push(planned.map(|(admin, _)| admin));
                DeleteRecordsPartitionResult::default()
                    .with_partition_index(asked.partition_index)
                    .with_low_watermark(start)
            });
            results.push(
                DeleteRecordsTopicResult::default()
                    .with_partitions(partitions.collect())
                    .with_name(topic.name),
            );
        }
        errands.run(now, self.to, steps, move |_, mut outcomes| {
            for result in results.iter_mut().flat_map(|topic| &mut topic.partitions) {
                result.error_code = outcomes.take().code();
                if result.error_code != 0 {
                    result.low_watermark = -1;
                }
            }
            DeleteRecordsResponse::default().with_topics(results)
        });
    }
}

fn find(
    replicas: &Replicas,
    rights: &Rights,
    topic: &str,
    asked: &DeleteRecordsPartition,
) -> Result<PartitionId, Failure> {
    let topic = rights.topic(replicas.image(), Operation::Delete, topic)?;
    topics::refuse_internal(topic)?;
    let partition = topics::partition_of(topic, asked.partition_index)?;
    replicas.leading(partition)?;
    if !topic.config.retention.delete {
        return Err(ErrorCode::PolicyViolation.into());
    }
    Ok(partition)
}

/// What to ask of the controller, and where the log will then start.
fn plan(replicas: &Replicas, partition: PartitionId, asked: Offset) -> Result<(Admin, Offset), Failure> {
    let leading = replicas.leading(partition)?;
    let before = match asked {
        offset if (0..=leading.high_watermark).contains(&offset) => offset,
        _ if !leading.is_settled() => return Err(ErrorCode::LeaderNotAvailable.into()),
        HIGH_WATERMARK => leading.high_watermark,
        _ => return Err(ErrorCode::OffsetOutOfRange.into()),
    };
    let offset = before.max(leading.log.start());
    let floor = Floor { offset, epoch: leading.log.epoch_at(offset - 1).unwrap_or(leading.epoch) };
    // A floor does not reach across an unvouched election, since other logs may have other records there. Ours is
    // the witness that the records from before it led up to the floor.
    let partings = replicas.image().lineage(partition).into_iter().flat_map(Lineage::recovery_epochs);
    let before_each = partings.filter(|&began| began <= floor.epoch).filter_map(|began| {
        let (epoch, end) = leading.log.end_of_epoch(LeaderEpoch(began.0.saturating_sub(1)))?;
        Some(Floor { offset: end.min(offset), epoch })
    });
    Ok((Admin::DeleteRecords { partition, floor, earlier: before_each.collect() }, offset))
}
