//! What a shard does about records that its log has lost: it holds [spot checks](crate::spot_check) and [inquests](crate::inquest).

use shoal_base::{Marker, PartitionId, ProducerEpoch, Query, Traces, Version};

use super::{Shard, World};
use crate::entry::Entry;
use crate::state::{Loss, Partitions, State};
use crate::{Refusal, home_of};

impl Shard {
    pub fn handle_last_marker(&mut self, world: &mut World, query: Query, marker: Option<Marker>) {
        if let Some(name) = self.by_producer.get(&query.producer.id).cloned()
            && let Some(Entry { state, spot_check: Some(spot_check), .. }) = self.entries.get_mut(&name)
            && state.producer() == query.producer
        {
            spot_check.handle_last_marker(query.partition, marker);
            self.end_spot_check_if_complete(world, &name);
        }
    }

    pub(super) fn end_spot_check_if_complete(&mut self, world: &mut World, name: &str) {
        self.visit(world, name, |entry, world| {
            let ended = entry.spot_check.take_if(|it| it.has_ended || it.unheard.is_empty());
            if ended.is_some_and(|it| it.has_ended) {
                (entry.state.loss, entry.save_at) = (Some(Loss::LaterRecords), Some(world.now.at));
                entry.begin_inquest(name, world.replicas.image());
            }
        });
    }

    pub fn handle_traces(
        &mut self,
        world: &mut World,
        producer: i64,
        after: u64,
        all: Vec<(PartitionId, Traces)>,
    ) {
        if let Some(name) = self.by_producer.get(&producer).cloned()
            && let Some(Entry { state, inquest: Some(inquest), .. }) = self.entries.get_mut(&name)
            && (state.producer().id, state.number()) == (producer, after)
        {
            all.into_iter().for_each(|(partition, traces)| inquest.hear(state, partition, traces));
            self.end_inquest_if_complete(world, &name);
        }
    }

    /// Gives a producer of which the log has nothing a transactional id, by which an operator can name it.
    pub(super) fn enter_lost_producer(&mut self, world: &mut World, producer: ProducerEpoch) {
        let image = world.replicas.image();
        let is_fit =
            |name: &String| home_of(image, name) == Some(self.term.id) && !self.entries.contains_key(&**name);
        let name = (0_u64..).map(|number| format!("lost-producer-{}-{number}", producer.id)).find(is_fit);
        let state = State::of_lost(producer, world.unix_ms());
        self.enter(world, name.expect("the names never end").into(), Entry::new(state));
    }

    pub(super) fn end_inquest_if_complete(&mut self, world: &mut World, name: &str) {
        if let Some(Entry { state, inquest: Some(inquest), .. }) = self.entries.get(name)
            && inquest.obstacle(world.replicas, state).is_none()
        {
            // It is tried again with the next round of questions.
            _ = self.end_inquest(world, name, &Partitions::new());
        }
    }

    /// The producer is the one that the operator was shown, so a late request decides no later inquest.
    pub(super) fn resolve(
        &mut self,
        world: &mut World,
        name: &str,
        producer: ProducerEpoch,
        commits: &Partitions,
    ) -> Result<(), Refusal> {
        let entry = self.entries.get(name).ok_or(Refusal::UnknownId)?;
        // Below version 12 no partition is heard, so none could be sent a commit. Their leaders abort by themselves.
        let is_possible = commits.is_empty() || world.replicas.image().version >= Version::V12;
        if entry.inquest.is_none() || entry.state.producer() != producer || !is_possible {
            return Err(Refusal::NotOpen);
        }
        self.end_inquest(world, name, commits)?;
        tracing::warn!(
            "an operator has resolved what was in doubt of {name:?}, and committed it in {} partitions",
            commits.len()
        );
        Ok(())
    }

    fn end_inquest(&mut self, world: &mut World, name: &str, commits: &Partitions) -> Result<(), Refusal> {
        // A backup is reading the partitions' ends, and no commit may pass.
        if self.pause.deadline().is_some() {
            return Err(Refusal::Loading);
        }
        let entry = self.entries.get_mut(name).expect("an id with an inquest does not expire");
        let inquest = entry.inquest.take().expect("the caller has seen it");
        let endings = inquest.endings(&entry.state, commits);
        let loss = entry.state.loss.take().expect("only a loss leads to an inquest");
        self.change(world, name, |entry, cx| {
            let adopted = entry.state.adopt(cx, loss, endings);
            adopted.inspect_err(|_| (entry.state.loss, entry.inquest) = (Some(loss), Some(inquest)))
        })
    }
}
