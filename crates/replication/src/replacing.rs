//! An outdated follower fetches its leader's batches again, as a damaged one does, and goes on following meanwhile.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use shoal_base::{Moment, Offset, PartitionId};

use crate::context::Context;
use crate::message::{Message, Repairing, Session};
use crate::role::{Role, Roles};
use crate::timeouts::ASK_AGAIN;

/// Each takes the room of a segment, and patches take no credit on their link.
const MOST_AT_ONCE: usize = 4;
/// Within one session, no answer comes only for offsets that the leader has deleted.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Replacements {
    wants: BTreeMap<PartitionId, Want>,
}

struct Want {
    session: Session,
    again_at: Moment,
    /// The leader cannot read the offsets, so other logs go first.
    is_refused: bool,
}

impl Replacements {
    pub fn review(&mut self, cx: &mut Context, roles: &Roles) {
        let now = cx.now.at;
        self.wants.retain(|_, want| now < want.again_at);
        let mut busy = 0;
        for id in Vec::from_iter(cx.disk.store.logs_being_replaced()) {
            let Some(Role::Follower(follower)) = roles.get(&id) else {
                cx.disk.store.stop_replacing(id);
                continue;
            };
            let (session, want) =
                (follower.session, self.wants.get(&id).filter(|it| it.session == follower.session));
            if !follower.has_begun() || want.is_some_and(|it| it.is_refused) || busy == MOST_AT_ONCE {
                continue;
            }
            busy += 1;
            if want.is_none()
                && let Some(offsets) = cx.disk.store.go_on_replacing(now, id)
            {
                cx.broker
                    .links
                    .send(follower.leader, &Message::Repairing(session, Repairing::WantAnew(offsets)));
                self.wants.insert(id, Want { session, again_at: now + ANSWER_WITHIN, is_refused: false });
            }
        }
    }

    /// It may be the answer to what the log's damage wants instead, and then does no harm.
    pub fn offer(&mut self, cx: &mut Context, id: PartitionId, answer: &Repairing) {
        let (now, asked) = (cx.now.at, self.wants.remove(&id));
        match answer {
            Repairing::Patch(patch) => cx.disk.store.replace(now, id, patch),
            Repairing::Lacks(offsets) => match lacked_by_both(cx, id, offsets.start) {
                Some(lost) => {
                    cx.disk.store.replace_with_hole(now, id, offsets.start..offsets.end.min(lost.end))
                }
                None => {
                    let refused = |want| (id, Want { again_at: now + ASK_AGAIN, is_refused: true, ..want });
                    self.wants.extend(asked.map(refused));
                }
            },
            Repairing::Want(_) | Repairing::WantAnew(_) | Repairing::Loading => {}
        }
    }
}

/// The leader cannot read this offset. If we can, it is about to be repaired from our copy.
fn lacked_by_both(cx: &mut Context, id: PartitionId, offset: Offset) -> Option<Range<Offset>> {
    _ = cx.disk.store.read(id, offset, Offset::MAX, 0);
    let lost = cx.image.lost_offsets(id).find(|it| it.contains(&offset)).cloned();
    lost.or(cx.log(id).damage_at(offset))
}
