//! A leader tells a share group's coordinator where its logs begin and end, once each has passed the read barrier.

use std::task::Poll;
use std::time::Duration;

use shoal_base::{Moment, Now};
use shoal_partitions::{Arrival, Isolation, ReplicaHandle};
use shoal_shares::{Bounds, Message, Post, Viewpoint};

use super::lags::MOST_ASKED;

/// A partition that has not passed by then is left out, so that the coordinator hears of the others in time.
const BARRIER_TIMEOUT: Duration = Duration::from_millis(600);

/// Which message the question wants.
#[derive(Clone, Copy)]
pub(super) enum Form {
    Extents,
    Bounds,
}

#[derive(Default)]
pub(crate) struct Tellings {
    /// In the order of their deadlines.
    waiting: Vec<Telling>,
    is_stirred: bool,
}

struct Telling {
    /// With the question's serial.
    to: (Post, u64, Form),
    arrival: Arrival,
    due: Moment,
    left: Vec<Viewpoint>,
    found: Vec<(Viewpoint, Bounds)>,
}

impl Tellings {
    pub(super) fn begin(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        to: (Post, u64, Form),
        left: Vec<Viewpoint>,
    ) {
        if self.waiting.iter().map(|it| it.left.len() + it.found.len()).sum::<usize>() + left.len()
            <= MOST_ASKED
        {
            let (arrival, due) = (replicas.note_arrival(), now.at + BARRIER_TIMEOUT);
            self.waiting.push(Telling { to, arrival, due, left, found: Vec::new() });
            self.is_stirred = true;
        }
    }

    /// Some read may have passed the barrier.
    pub fn wake(&mut self) {
        self.is_stirred = !self.waiting.is_empty();
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.waiting.first().map(|it| if self.is_stirred { Moment::START } else { it.due })
    }

    pub(super) fn poll(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        if self.deadline().is_none_or(|at| now.at < at) {
            return;
        }
        self.is_stirred = false;
        self.waiting.iter_mut().for_each(|it| it.look(now, replicas));
        for Telling { to: (back, serial, form), found, .. } in
            self.waiting.extract_if(.., |it| it.left.is_empty() || it.due <= now.at)
        {
            let message = match form {
                Form::Bounds => Message::Bounds { serial, bounds: found },
                Form::Extents => {
                    let extents =
                        found.into_iter().map(|(asked, it)| ((asked.id, asked.reads_committed), it.readable));
                    Message::Extents { serial, extents: extents.collect() }
                }
            };
            back.send(now, replicas, &message);
        }
    }
}

impl Telling {
    fn look(&mut self, now: Now, replicas: &mut ReplicaHandle) {
        self.left.retain(|&asked| {
            let Poll::Ready(offsets) = replicas.current_offsets(now, asked.id, self.arrival) else {
                return true;
            };
            let isolation =
                if asked.reads_committed { Isolation::ReadCommitted } else { Isolation::ReadUncommitted };
            let end_of_epoch = asked.epoch.and_then(|epoch| replicas.end_of_earlier_epoch(asked.id, epoch));
            self.found.extend(
                offsets.map(|it| (asked, Bounds { readable: it.start..it.end_for(isolation), end_of_epoch })),
            );
            false
        });
    }
}
