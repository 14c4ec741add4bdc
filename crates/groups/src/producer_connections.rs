//! A late commit of offsets could undo a later one of its transaction. Before KIP-890 it could also join the next transaction,
//! since nothing in it says which it means. But a producer that gives a request up hangs up, and then either repeats it over a
//! new connection or aborts.

use std::collections::BTreeMap;

use shoal_base::{Threshold, mark, threshold};

use crate::{PresenceCheck, Refusal, Sender, Tick, Transaction};

const KEPT: Threshold<usize> = threshold!("groups: producers whose connections are remembered", 4096, 1);

#[derive(Default)]
pub struct ProducerConnections {
    newer: BTreeMap<i64, Known>,
    older: BTreeMap<i64, Known>,
    /// Of all the others, so that forgetting never lets a request through.
    forgotten: Tick,
}

#[derive(Clone, Copy, Default)]
struct Known {
    /// When the newest connection was opened that the producer has used here, in the latest epoch that we know of.
    newest: Tick,
    epoch: i16,
    /// When its last abort arrived.
    aborted: Tick,
    /// Until then it may have sent offsets of which we know nothing.
    unheard: Tick,
    /// The number of its first transaction with offsets since then. Late ones can be in no other, since its own come behind them.
    first_with_offsets: Option<u64>,
}

impl ProducerConnections {
    /// Any producer may have used any connection that was opened until then.
    pub fn forget_until(&mut self, tick: Tick) {
        self.forgotten = self.forgotten.max(tick);
    }

    /// If no offsets had come for the transaction, they are likely to be on their way.
    pub fn note_abort(&mut self, producer: i64, now: Tick, had_offsets: bool) {
        let known = self.of(producer);
        let unheard = if had_offsets { known.unheard } else { now };
        self.keep(producer, Known { aborted: now, unheard, first_with_offsets: None, ..known });
    }

    pub fn doubt(&self, producer: i64, has_own_epoch: bool, sender: Sender) -> Option<PresenceCheck> {
        if has_own_epoch {
            return sender.doubt_if_opened_before(self.forgotten.min(self.of(producer).unheard));
        }
        let Known { aborted, unheard, .. } = self.of(producer);
        let after_abort =
            sender.doubt_if_opened_before(aborted).map(|it| PresenceCheck { looks_late: false, ..it });
        after_abort.into_iter().chain(sender.doubt_if_opened_before(unheard)).reduce(PresenceCheck::and)
    }

    /// The client was asked about any doubt when its request arrived. One that is left has arisen since.
    pub fn admit(&mut self, transaction: &mut Transaction, sender: Sender) -> Result<(), Refusal> {
        let (producer, known) = (transaction.producer.id, self.of(transaction.producer.id));
        // A later epoch may be another process's, whose connections are older.
        let epoch = transaction.producer.epoch;
        let known =
            if epoch > known.epoch { Known { newest: Tick::default(), epoch, ..known } } else { known };
        if sender.opened < known.newest {
            mark!("groups: a transaction's offsets come over a connection that was left");
            return Err(Refusal::LeftConnection);
        }
        if self.doubt(producer, transaction.has_own_epoch, sender).is_some() {
            return Err(Refusal::Loading);
        }
        let first_with_offsets = known.first_with_offsets.or(Some(transaction.number));
        let may_follow_abort = known.aborted > Tick::default() || sender.opened < known.unheard;
        if !may_follow_abort || first_with_offsets != Some(transaction.number) {
            transaction.earlier_sets = crate::EarlierSets::Own;
        }
        self.keep(producer, Known { newest: sender.opened, first_with_offsets, ..known });
        Ok(())
    }

    fn of(&self, producer: i64) -> Known {
        let known = self.newer.get(&producer).or(self.older.get(&producer));
        known.copied().unwrap_or(Known { unheard: self.forgotten, ..Known::default() })
    }

    fn keep(&mut self, producer: i64, known: Known) {
        self.newer.insert(producer, known);
        if self.newer.len() > KEPT.get() {
            let dropped = std::mem::replace(&mut self.older, std::mem::take(&mut self.newer));
            let last = dropped.into_values().map(|it| it.newest.max(it.aborted)).max();
            self.forget_until(last.unwrap_or_default());
        }
    }
}
