//! The operator's override, for a majority that is lost for good or that nobody can vouch for.

use std::time::Duration;

use shoal_base::Now;
use shoal_metadata::{Delta, Event, Record};

use super::Member;
use crate::state::{Anchors, Seat};

/// Before taking over, a broker gathers what its peers have applied, and gives an election its chance.
pub const TAKE_OVER_AFTER: Duration = Duration::from_secs(3);
/// A take-over leaps past any term or index that the lost voters can have reached. Whoever returns is then
/// merely far behind, and is given a snapshot.
const TERM_LEAP: u64 = 1_000_000;
const INDEX_LEAP: u64 = 1_000_000_000;

impl Member {
    pub(super) fn take_over(&mut self, Now { at: now, unix_ms }: Now) -> Result<(), String> {
        let Some((_, term)) = self.take_over.take_if(|(at, _)| *at <= now) else { return Ok(()) };
        if self.controller(now).is_some() || self.consensus.term() > term || self.state.index() == 0 {
            tracing::warn!(
                "not taking over: the cluster has moved on, or this broker has none of its metadata"
            );
            return Ok(());
        }
        // Our uncommitted tail may have been committed without our knowing, so it is kept.
        let log = self.consensus.log();
        let whole = log.run(self.state.index(), log.end().index).expect("only applied entries are dropped");
        self.consensus.learn(now, whole);
        self.apply(now)?;
        tracing::warn!(
            kept = self.state.index(),
            "taking over as the only voter; any later decision is lost"
        );

        let mut state = self.state.clone();
        state.term = self.consensus.term() + TERM_LEAP;
        state.image.index += INDEX_LEAP;
        state.image.leap_past_lost_decisions();
        let text = format!(
            "broker {} took over as the only voter by an operator's override; decisions that only the other \
             voters held are lost, and acknowledged writes may be lost with them",
            self.me.id
        );
        state.image.apply(Record::LossRaised(Event::of_trouble(unix_ms, text)), &mut Delta::default());
        state.seat(vec![Seat { id: self.me.id, address: self.me.address }]);
        state.anchors = Anchors::None;
        self.present = None;
        self.consensus.enter_term(now, state.term);
        self.install(now, state);
        Ok(())
    }
}
