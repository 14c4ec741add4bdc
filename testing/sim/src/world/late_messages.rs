//! Messages about transactions that come late, or twice. Only those that the control planes carry can be told apart here.

use shoal_base::{BrokerId, Sender, TransactionMessage};
use shoal_node::{DataInput, Inquiry, ToData};

use super::{Event, World};
use crate::{ms, secs};

impl World {
    /// Leaves those that go on time.
    pub(super) fn delay_some(
        &mut self,
        from: BrokerId,
        to: BrokerId,
        messages: &mut Vec<TransactionMessage>,
    ) {
        let Some(from) = self.process(from).and_then(|it| it.data.replicas().first().own_registration())
        else {
            return;
        };
        let from = from.registration.sender();
        messages.retain(|message| {
            if !self.dice.chance(self.late_share) {
                return true;
            }
            let at = self.now + self.dice.span(ms(1), secs(8));
            self.agenda.add(at, Event::LateMessage(to, Box::new((from, message.clone()))));
            self.dice.chance(0.7)
        });
    }

    pub(super) fn deliver_late(&mut self, to: BrokerId, (from, message): (Sender, TransactionMessage)) {
        self.tally.add("transactions: messages between brokers that come late", 1);
        self.tell_data(to, DataInput::Control(ToData::Inquiry(from, Inquiry::OfTransactions(vec![message]))));
    }
}
