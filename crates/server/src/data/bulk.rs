//! The connections that carry old data to followers. Each has a thread of its own, which seals and writes its frames, or reads
//! and verifies them, so the data thread touches none of those bytes.

use std::io;
use std::thread;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::Frame;
use shoal_node::{DataInput, LinkId};

use crate::clock;
use crate::events::{Mailbox, Reactor, Source};
use crate::mail::DataMail;
use crate::net::Scratch;
use crate::peer::{Arrival, Channel, Channels};

/// Their numbers lie beyond those of all links.
const FIRST_ID: u64 = 1 << 62;
/// [`Channels`] must be flushed now and then, to mind a peer that has stalled.
const LONGEST_SLEEP: Duration = Duration::from_millis(500);

/// `None` hangs up.
type Order = Option<Frame>;

pub struct BulkConnections {
    data_thread: Mailbox<DataMail>,
    dialed: FxHashMap<LinkId, Mailbox<Order>>,
    last_id: u64,
}

impl BulkConnections {
    pub fn new(data_thread: Mailbox<DataMail>) -> Self {
        Self { data_thread, dialed: FxHashMap::default(), last_id: FIRST_ID }
    }

    pub fn has(&self, link: LinkId) -> bool {
        link.0 > FIRST_ID
    }

    /// One that was dialled must be closed, even once it is down. One that was accepted lasts until its peer hangs up.
    pub fn add(&mut self, channel: Channel, is_dialed: bool) -> io::Result<LinkId> {
        self.last_id += 1;
        let (link, data_thread) = (LinkId(self.last_id), self.data_thread.clone());
        let (reactor, mut channels) = (Reactor::new()?, Channels::new(shoal_node::LARGEST_FRAME));
        let (id, orders) = (channels.add(reactor.registry(), channel)?, reactor.mailbox());
        thread::Builder::new().name("bulk".into()).spawn(move || {
            crate::process::lower_thread_priority(crate::process::Priority::Background);
            serve(reactor, channels, id, &data_thread);
            data_thread.send(DataMail::Input(DataInput::LinkDown(link)));
        })?;
        self.dialed.extend(is_dialed.then_some((link, orders)));
        Ok(link)
    }

    pub fn send(&self, link: LinkId, frame: Frame) {
        if let Some(orders) = self.dialed.get(&link) {
            orders.send(Some(frame));
        }
    }

    pub fn close(&mut self, link: LinkId) {
        self.dialed.remove(&link).into_iter().for_each(|orders| orders.send(None));
    }
}

impl Drop for BulkConnections {
    fn drop(&mut self) {
        self.dialed.values().for_each(|orders| orders.send(None));
    }
}

fn serve(mut reactor: Reactor<Order>, mut channels: Channels, id: u64, data_thread: &Mailbox<DataMail>) {
    let (mut orders, mut scratch, mut is_open) = (Vec::new(), Scratch::default(), true);
    while is_open {
        reactor.wait(channels.deadline().or(Some(clock::moment() + LONGEST_SLEEP)), &mut orders);
        let events = reactor.events().filter(|(source, ..)| *source == Source::Channel);
        events.for_each(|(_, id, event)| channels.note(id, event));
        channels.read(&mut scratch, |_, arrival| match arrival {
            Arrival::Frame(frame) => data_thread.send(DataMail::Input(DataInput::BulkFrame(frame))),
            Arrival::End => is_open = false,
        });
        for order in orders.drain(..) {
            match order {
                Some(frame) => channels.send(id, &frame),
                None => is_open = false,
            }
        }
        channels.flush();
    }
}
