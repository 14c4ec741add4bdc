//! A write on its way into a [tunnel](crate::gateway), and out of one.

use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Moment, NewBatch, Rewinding, Sequence, TunnelBatch, TunnelWrite};
use shoal_kafka_codec::messages::TopicName;
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Image, Operation};
use shoal_partitions::{ReplicaHandle, SequenceHint};
use shoal_records::Validated;
use smallvec::SmallVec;

use super::{Entry, Produce, Stage};
use crate::Api;
use crate::connections::{ClientProfile, Responder};
use crate::gateway::Job;
use crate::handler::{Call, Handler};
use crate::topics::TopicKey;

impl Produce {
    pub(super) fn is_for_a_gateway(&self, api: &Api, to: &Responder, replicas: &ReplicaHandle) -> bool {
        let profile = api.connections.profile(to.connection);
        profile.may_write_to_a_gateway(to.header.version, self.has_bytes_for_a_gateway)
            && match self.transactional_id.is_some() && profile.was_shown_a_gateway() {
                // A change to a tunnel amid a transaction would look like a new connection, which fails the one after an abort.
                true => api.passes_on_if(to, replicas, || true),
                false => {
                    api.passes_on(to, self.entries.iter().map(|it| (it.topic_name(), it.index)), replicas)
                }
            }
    }

    pub(super) fn pass_on(self, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let head =
            (self.transactional_id.as_ref().map(|it| it.to_string()), self.write_timeout(), self.bytes);
        let batches = Vec::from_iter(self.entries.into_iter().map(|entry| {
            let topic = TopicName(StrBytes::from_string(entry.topic_name().to_owned()));
            (topic, entry.index, entry.into_tunnel(&to, replicas.image()))
        }));
        let job = Job::of_write(now.at, to, head, batches.into_iter(), &mut api.connections);
        api.pass_on(now, job, replicas);
    }

    /// `None` if a batch is damaged, or its topic is unknown.
    pub fn of_tunnel(write: TunnelWrite, image: &Image) -> Option<Self> {
        let timeout = Duration::from_millis(write.timeout_ms.into());
        let entries: SmallVec<[Entry; 1]> =
            write.batches.into_iter().map(|it| Entry::of_tunnel(it, image)).collect::<Option<_>>()?;
        let is_fragile =
            |it: &Validated| ClientProfile::has_fragile_signature(write.version, it.batch.header());
        Some(Self {
            // A tunnel does not bring all of its client's batches. Outside a transaction the gateway repeats a refused one itself.
            has_fragile_signature: write.transactional_id.is_some()
                && entries.iter().filter_map(Entry::checked).any(is_fragile),
            transactional_id: write.transactional_id.map(Into::into),
            acks: -1,
            timeout,
            has_bytes_for_a_gateway: false,
            has_unsafe_signature: false,
            may_be_split: false,
            bytes: entries.iter().map(|it| it.bytes as usize).sum(),
            quota: None,
            throttled_until: Moment::START,
            entries,
        })
    }
}

impl Entry {
    fn topic_name(&self) -> &str {
        let TopicKey::Name(name) = &self.topic else { unreachable!("no gateway takes a version with ids") };
        name
    }

    fn into_tunnel(
        self,
        to: &Responder,
        image: &Image,
    ) -> Result<(TunnelBatch, Option<Sequence>), ErrorCode> {
        let id = to.rights.partition(image, Operation::Write, self.topic_name(), self.index)?;
        let Validated { batch, all_keyed, timestamps, first_record, plain_bytes, largest_inflated } =
            match self.stage {
                Stage::Checked(checked) => checked,
                Stage::Failed(failure) => return Err(failure.code),
                _ => unreachable!("no gateway takes a version with a mirror's tag"),
            };
        let batch = TunnelBatch {
            id,
            bytes: Bytes::copy_from_slice(&batch),
            as_sent: batch.as_sent.map(|it| Bytes::copy_from_slice(&it)),
            has_outgrown: self.has_outgrown,
            all_keyed,
            timestamps: timestamps.into_inner(),
            first_record,
            plain_bytes,
            largest_inflated,
            rewinding: match self.guessed {
                SequenceHint::SequenceReset { is_first } => Rewinding::SequenceReset { is_first },
                SequenceHint::MayOvertake { is_wide } => Rewinding::MayOvertake { is_wide },
                SequenceHint::Abandoned => Rewinding::Abandoned,
                SequenceHint::LostCount => Rewinding::LostCount,
                _ => Rewinding::None,
            },
        };
        Ok((batch, self.sequence))
    }

    fn of_tunnel(sent: TunnelBatch, image: &Image) -> Option<Self> {
        let TunnelBatch { id, all_keyed, first_record, plain_bytes, largest_inflated, .. } = sent;
        let mut batch = NewBatch::copy_from(&sent.bytes).ok()?;
        batch.as_sent = sent.as_sent.map(|it| NewBatch::copy_from(&it).map(Box::new)).transpose().ok()?;
        let timestamps = sent.timestamps.0..=sent.timestamps.1;
        Some(Self {
            topic: TopicKey::Name(image.topic(id.topic)?.name.as_str().into()),
            index: id.index as i32,
            id: None,
            sequence: batch.header().sequence(),
            is_earliest: false,
            bytes: batch.as_sent.as_deref().unwrap_or(&batch).len() as u32,
            stage: Stage::Checked(Validated {
                batch,
                all_keyed,
                timestamps,
                first_record,
                plain_bytes,
                largest_inflated,
            }),
            has_outgrown: sent.has_outgrown,
            first_record,
            guessed: match sent.rewinding {
                Rewinding::SequenceReset { is_first } => SequenceHint::SequenceReset { is_first },
                Rewinding::MayOvertake { is_wide } => SequenceHint::MayOvertake { is_wide },
                Rewinding::Abandoned => SequenceHint::Abandoned,
                Rewinding::LostCount => SequenceHint::LostCount,
                Rewinding::None => SequenceHint::None,
            },
        })
    }
}
