//! Cursors on partitions that another shard owns.
//!
//! The session stays on its connection's shard. A cursor there sends a read to the owner, which keeps a cursor of
//! its own for it. The owner answers each read at once. If it had no records, the read stands, and is answered again
//! whenever there is news, until an answer has records or an error.

use rustc_hash::FxHashMap;
use shoal_base::{Batch, Now, Offset, PartitionId};
use shoal_replication::{Refusal, Replicas, Waiter};
use shoal_wire::ErrorCode;

use super::cursor::{Bounds, Cursor, Part, Progress, Quota};
use super::{Place, Watch};
use crate::security::Rights;
use crate::topics::TopicKey;

pub(crate) struct FetchMessage(pub(super) Place, pub(super) Word);

pub(super) enum Word {
    Read(Read),
    /// To the read with this serial number.
    Answer(u64, Answer),
    /// The cursor has gone.
    Forget,
}

pub(super) struct Read {
    pub serial: u64,
    pub topic: TopicKey,
    pub id: PartitionId,
    pub offset: Offset,
    pub epoch: i32,
    pub max_bytes: usize,
}

pub(super) struct Answer {
    pub status: Status,
    pub batches: Vec<Batch>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Status {
    pub error: Option<ErrorCode>,
    pub bounds: Bounds,
    pub expecting: bool,
}

/// A read that a cursor has sent, and the newest answer to it.
pub(super) struct Sent {
    pub serial: u64,
    pub offset: Offset,
    pub epoch: i32,
    pub answer: Option<Answer>,
}

/// The cursors that this shard keeps for sessions on other shards.
#[derive(Default)]
pub(super) struct Proxies {
    proxies: FxHashMap<Place, Proxy>,
    marked: Vec<Place>,
}

struct Proxy {
    cursor: Cursor,
    /// The serial number of the read that stands, and what it was last told.
    standing: Option<(u64, Option<Status>)>,
}

impl Proxies {
    pub fn handle_read(&mut self, place: Place, read: Read, watch: &mut Watch) {
        let proxy = self.proxies.entry(place).or_insert_with(|| Proxy {
            cursor: Cursor::on(place, read.topic, read.id, watch),
            standing: None,
        });
        proxy.cursor.move_to(read.offset, read.epoch, read.max_bytes);
        proxy.standing = Some((read.serial, None));
        self.mark(place);
    }

    pub fn forget(&mut self, place: Place, watch: &mut Watch) {
        if let Some(mut proxy) = self.proxies.remove(&place) {
            proxy.cursor.unwatch(watch);
        }
    }

    pub fn mark(&mut self, place: Place) {
        if let Some(proxy) = self.proxies.get_mut(&place).filter(|proxy| proxy.standing.is_some())
            && !std::mem::replace(&mut proxy.cursor.marked, true)
        {
            self.marked.push(place);
        }
    }

    pub fn confirm(&mut self, place: Place, waiter: Waiter, outcome: Result<(), Refusal>) {
        if self.proxies.get_mut(&place).is_some_and(|proxy| proxy.cursor.confirm(waiter, outcome)) {
            self.mark(place);
        }
    }

    pub fn poll(&mut self, now: Now, replicas: &mut Replicas, watch: &mut Watch) {
        while let Some(place) = self.marked.pop() {
            let Some(Proxy { cursor, standing }) = self.proxies.get_mut(&place) else { continue };
            cursor.marked = false;
            let Some((serial, told)) = standing.take() else { continue };
            let (mut part, mut quota) = (Part::new(0), Quota::new(1, usize::MAX));
            // The session's shard has checked the rights.
            let progress = cursor.gather(now, replicas, &Rights::UNBOUND, watch, &mut part, &mut quota);
            let status = Status { error: part.error, bounds: part.bounds, expecting: part.expecting };
            if progress == Progress::Failed {
                self.forget(place, watch);
            } else if part.batches.is_empty() {
                *standing = Some((serial, Some(status)));
                if told == Some(status) {
                    continue;
                }
            }
            let answer = Answer { status, batches: part.batches };
            watch.unsent.push((place.0.home(), FetchMessage(place, Word::Answer(serial, answer))));
        }
    }
}
