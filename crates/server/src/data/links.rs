//! The replication links, each of which is on the data thread or on an [I/O thread](super::io_threads).

use std::io;

use mio::Registry;
use rustc_hash::FxHashMap;
use shoal_base::Frame;
use shoal_node::{DataInput, LinkId};

use super::io_threads::{IoThreads, LinkOrder, Reports};
use crate::net::Scratch;
use crate::peer::{Arrival, Channel, Channels};

pub struct Links {
    pub here: Channels,
    away: FxHashMap<LinkId, Away>,
}

enum Away {
    On(usize),
    /// With the frames that must follow those which its thread was given.
    Recalled {
        unsent: Vec<Frame>,
        is_closed: bool,
    },
}

impl Links {
    pub fn new(max_frame_bytes: usize) -> Self {
        Self { here: Channels::new(max_frame_bytes), away: FxHashMap::default() }
    }

    pub fn add(&mut self, registry: &Registry, channel: Channel) -> io::Result<LinkId> {
        self.here.add(registry, channel).map(LinkId)
    }

    pub fn read(&mut self, scratch: &mut Scratch, inputs: &mut Vec<DataInput>) {
        self.here.read(scratch, |id, arrival| inputs.push(input_of(LinkId(id), arrival)));
        self.here.take_progress(|id| inputs.push(DataInput::LinkProgress(LinkId(id))));
    }

    pub fn handle_reports(
        &mut self,
        registry: &Registry,
        reports: &mut Reports,
        inputs: &mut Vec<DataInput>,
    ) {
        for (id, arrival) in reports.links.drain(..) {
            let is_open = !matches!(self.away.get(&id), Some(Away::Recalled { is_closed: true, .. }));
            if arrival == Arrival::End {
                self.away.remove(&id);
            }
            inputs.extend(is_open.then(|| input_of(id, arrival)));
        }
        inputs.extend(reports.progressed.drain(..).map(DataInput::LinkProgress));
        for (id, channel) in reports.returned_links.drain(..) {
            let Some(Away::Recalled { unsent, is_closed }) = self.away.remove(&id) else {
                unreachable!("a link comes back only when it is recalled")
            };
            if self.here.adopt(registry, id.0, *channel).is_err() {
                inputs.push(DataInput::LinkDown(id));
            }
            unsent.iter().for_each(|frame| self.here.send(id.0, frame));
            if is_closed {
                self.here.close(id.0);
            }
        }
    }

    /// Only queues the frame. A link that is in the wrong place for the present load moves when it is next used.
    pub fn send(&mut self, registry: &Registry, threads: &mut IoThreads, id: LinkId, frame: Frame) {
        let place = threads.place_of_link(id.0);
        match (self.away.get(&id), place) {
            (Some(&Away::On(thread)), _) if place != Some(thread) => self.recall(threads, id),
            (None, Some(thread)) => {
                if let Some(channel) = self.here.give_up(registry, id.0) {
                    threads.order_link(thread, LinkOrder::Adopt(id, Box::new(channel)));
                    self.away.insert(id, Away::On(thread));
                }
            }
            _ => {}
        }
        match self.away.get_mut(&id) {
            None => self.here.send(id.0, &frame),
            Some(&mut Away::On(thread)) => threads.order_link(thread, LinkOrder::Send(id, frame)),
            Some(Away::Recalled { unsent, .. }) => unsent.push(frame),
        }
    }

    /// It is sent its last frames first.
    pub fn close(&mut self, threads: &mut IoThreads, id: LinkId) {
        self.recall(threads, id);
        match self.away.get_mut(&id) {
            Some(Away::Recalled { is_closed, .. }) => *is_closed = true,
            _ => self.here.close(id.0),
        }
    }

    pub fn recall_all(&mut self, threads: &mut IoThreads) {
        Vec::from_iter(self.away.keys().copied()).into_iter().for_each(|id| self.recall(threads, id));
    }

    fn recall(&mut self, threads: &mut IoThreads, id: LinkId) {
        if let Some(&Away::On(thread)) = self.away.get(&id) {
            threads.order_link(thread, LinkOrder::Recall(id));
            self.away.insert(id, Away::Recalled { unsent: Vec::new(), is_closed: false });
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.away.is_empty() && self.here.is_flushed()
    }
}

fn input_of(id: LinkId, arrival: Arrival) -> DataInput {
    match arrival {
        Arrival::Frame(frame) => DataInput::LinkFrame(id, frame),
        Arrival::End => DataInput::LinkDown(id),
    }
}
