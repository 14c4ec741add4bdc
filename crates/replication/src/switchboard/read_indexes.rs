//! However many deciders want a read index, a broker has one question before the controller, whose answer all get.

use shoal_base::Moment;

use crate::barrier::READ_INDEX_AGAIN;

#[derive(Default)]
pub struct ReadIndexes {
    /// The round of the unanswered question, and when it was asked.
    in_flight: Option<(u64, Moment)>,
    wanted: Option<u64>,
}

impl ReadIndexes {
    /// A decider repeats this if no answer comes, or the controller changes.
    pub fn want(&mut self, now: Moment, round: u64, controller_since: Moment) {
        self.in_flight.take_if(|&mut (_, at)| at <= controller_since || now - at >= READ_INDEX_AGAIN);
        self.wanted = self.wanted.max(Some(round));
    }

    pub fn hear(&mut self, round: u64) {
        self.in_flight.take_if(|&mut (asked, _)| asked <= round);
        self.wanted.take_if(|&mut wanted| wanted <= round);
    }

    /// The round to ask for now, if any.
    pub fn ask(&mut self, now: Moment) -> Option<u64> {
        let round = self.wanted.take_if(|_| self.in_flight.is_none())?;
        self.in_flight = Some((round, now));
        Some(round)
    }
}
