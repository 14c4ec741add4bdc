//! Appends a mirror's batches, which come with their offsets.

use shoal_base::{NewBatch, Offset, mark};

use super::Leader;
use crate::context::Context;
use crate::notice::{Refusal, Writer};

impl Leader {
    /// The source has checked their sequences and their transactions. The log learns of both from the batches, as a follower's does.
    pub fn append_copies(
        &mut self,
        cx: &mut Context,
        log_end: Offset,
        batches: Vec<NewBatch>,
        writer: Writer,
    ) -> Result<(), Refusal> {
        cx.may_take(self.id, batches.iter().map(|batch| batch.len()).sum())?;
        if self.outruns_its_uploads(cx) {
            return Err(Refusal::DiskTrouble);
        }
        self.begin_write(cx)?;
        if cx.log(self.id).end() != log_end {
            mark!("replication: a mirror's write does not continue the log");
            return Err(Refusal::EndsElsewhere);
        }
        let last = batches.len() - 1;
        for (at, batch) in batches.into_iter().enumerate() {
            let base_offset = batch.header().base_offset();
            mark!("replication: a leader appends after a gap", if base_offset > cx.log(self.id).end());
            self.push(cx, batch, base_offset, (at == last).then_some(writer));
        }
        Ok(())
    }

    /// A tiered copy that is being filled waits for the store, and leaves to other topics the room that moves leave.
    fn outruns_its_uploads(&self, cx: &Context) -> bool {
        let most = cx.image.topic(self.id.topic).and_then(|it| cx.image.local_bytes_while_filling(it));
        most.is_some_and(|most| {
            let log = cx.log(self.id);
            // An open transaction holds the uploads up, and only further batches can end it.
            let stable = log
                .estimated_bytes_after(log.start())
                .saturating_sub(log.estimated_bytes_after(log.last_stable()));
            stable > 2 * most && cx.disk.store.usable_bytes() < 3 * cx.disk.room_for_writes
        })
    }
}
