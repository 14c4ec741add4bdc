//! Holds the refusals that KafkaJS gets when [a leadership moves](super::moved_leaders).

use shoal_base::{Moment, Now, PartitionId};
use shoal_kafka_codec::ErrorCode;
use shoal_replication::{Notice, Replicas};

use super::{Produce, Produces, Stage};
use crate::connections::Responder;
use crate::{Api, topics};

impl Produce {
    pub(super) fn remind_at(
        &self,
        now: Moment,
        to: &Responder,
        replicas: &Replicas,
        api: &mut Api,
    ) -> Option<Moment> {
        let told = self.is_of_kafkajs.then(|| api.connections.reminders(to.connection))??;
        api.produces.moved_leaders.remind_at(
            now,
            told,
            self.entries.iter().filter_map(|it| it.find(replicas)),
        )
    }

    /// Every entry has its outcome.
    pub(super) fn conclude(
        self: Box<Self>,
        to: Responder,
        now: Now,
        was_deposed: bool,
        replicas: &Replicas,
        api: &mut Api,
    ) {
        if self.is_of_kafkajs
            && let Some(told) = api.connections.reminders(to.connection)
        {
            if self.entries.iter().any(|it| it.error() == Some(ErrorCode::NotLeaderOrFollower))
                && let Some(at) = api.produces.moved_leaders.fail_at(now.at, told, was_deposed)
            {
                return api.produces.refuse_at(at, to, self, ErrorCode::UnknownServerError);
            }
            told.note_answer();
        }
        self.answer(to, now, replicas, api);
    }
}

impl Produces {
    /// Writes can come between an image and the poll that takes its notices.
    pub fn handle_image(&mut self, now: Moment, replicas: &Replicas) {
        let image = replicas.image();
        let has_moved = |id: PartitionId| {
            image.topic(id.topic).is_some_and(|it| topics::refuse_internal(it).is_ok())
                && image.partition(id).is_some_and(|it| it.epoch > image.first_epochs.of(id.topic))
        };
        for notice in replicas.coming_notices() {
            match *notice {
                Notice::Elected(id) if has_moved(id) => self.moved_leaders.note_elected(now, id),
                Notice::Deposed(id) if has_moved(id) => self.moved_leaders.note_deposed(now),
                _ => {}
            }
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.held.front().map(|&(at, ..)| at)
    }

    /// KafkaJS takes the first error of an answer for that of all its entries.
    pub(super) fn refuse_at(
        &mut self,
        at: Moment,
        to: Responder,
        mut request: Box<Produce>,
        code: ErrorCode,
    ) {
        request.entries.iter_mut().for_each(|entry| entry.stage = Stage::Failed(code.into()));
        self.held.insert(self.held.partition_point(|it| it.0 <= at), (at, to, request));
    }
}

impl Api {
    pub(crate) fn release_refusals(&mut self, now: Now, replicas: &Replicas) {
        while let Some((_, to, request)) = self.produces.held.pop_front_if(|it| it.0 <= now.at) {
            request.answer(to, now, replicas, self);
        }
    }
}
