//! Hearing every broker after a blackout, since any may know of decisions that the voters' disks have lost.
//!
//! Nothing expires while one is [unheard](shoal_metadata::Image::unheard), however full the disks are. Restarted replicas elect no leader:
//!
//! - for a few seconds, while an unheard broker may be up;
//! - while the unheard [could hold](shoal_metadata::Image::unheard_could_hold) a whole later ISR of the partition, not counting
//!   those that have answered and cannot register;
//! - while any is down, if decisions are known to be lost.

use std::mem;
use std::time::Duration;

use shoal_base::{BrokerId, Moment};
use shoal_metadata::{Broker, Image, Record};

use crate::draft::Draft;

/// By then a broker has answered or been fenced, unless it is cut off from the controller alone.
const TIME_TO_ANSWER: Duration = Duration::from_secs(5);
/// A broker tells twice a second of the logs for which the metadata gives it no replica.
const TIME_TO_REPORT_STRAYS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Witnesses {
    may_have_gone_back: bool,
    must_call_all: bool,
    called_at: Moment,
    heard: Vec<BrokerId>,
    last_heard_at: Moment,
    /// These have said what they know, though some may not have registered.
    pub answered: Vec<BrokerId>,
    due: Option<Moment>,
}

impl Witnesses {
    pub fn hear(&mut self, may_have_gone_back: bool, heard: Vec<BrokerId>) {
        self.must_call_all |=
            !mem::replace(&mut self.may_have_gone_back, may_have_gone_back) && may_have_gone_back;
        self.heard = heard;
        if self.must_call_all || !self.heard.is_empty() {
            self.due = Some(Moment::START);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    /// To be called before any broker registers, and so gets an image to act on.
    pub fn review(&mut self, draft: &mut Draft) {
        let (image, heard) = (draft.image().clone(), mem::take(&mut self.heard));
        let mut unheard = Vec::from_iter(image.unheard().iter().filter_map(|&id| image.broker(id)));
        let is_blackout = mem::take(&mut self.must_call_all);
        if is_blackout {
            crate::admin::end_terms_of_mirrors(draft);
        }
        if is_blackout && image.brokers().count() > 1 {
            // A take-over has raised the alarm for all that the brokers from before it may know.
            unheard =
                image.brokers().filter(|it| !image.is_gone(it.id()) && !image.has_leapt_since(it)).collect();
            self.called_at = draft.now();
        } else if !heard.is_empty() {
            unheard.retain(|it| !heard.contains(&it.id()));
            self.last_heard_at = draft.now();
        }
        self.due = None;
        if !unheard.is_empty() && !image.losses().are_settings_in_doubt() {
            self.excuse_absent(draft, &mut unheard);
        }
        let unheard = Vec::from_iter(unheard.into_iter().map(Broker::id));
        if unheard.iter().ne(image.unheard()) {
            draft.push(Record::UnheardChanged(unheard));
        }
    }

    /// Does what `auto.gone.after.ms` says.
    fn excuse_absent(&mut self, draft: &Draft, unheard: &mut Vec<&Broker>) {
        let Some(wait) = draft.image().settings().gone_after else { return };
        let excused_at = |it: &Broker| match it.is_live() {
            true => draft.history.unchanged_for(it, wait).max(self.answers_due(draft)),
            false => draft.history.unchanged_for(it, wait),
        };
        unheard.retain(|it| draft.now() < excused_at(it));
        self.due = unheard.iter().map(|it| excused_at(it)).min();
    }

    fn answers_due(&self, draft: &Draft) -> Moment {
        self.called_at.max(draft.history.term_began) + TIME_TO_ANSWER
    }

    /// The largest ISR that may be wholly on brokers that we have yet to hear. Once decisions are known to be lost, a
    /// broker must also tell of its logs, which takes its registration.
    pub fn largest_unheard_isr(&self, image: &Image) -> usize {
        let is_word_enough = !image.losses().are_settings_in_doubt();
        let is_silent = |id: &BrokerId| !(is_word_enough && self.answered.contains(id));
        image.could_hold(&Vec::from_iter(image.unheard().iter().copied().filter(is_silent)))
    }

    /// For how long an election among restarted replicas must have been held. `None` while none may end.
    pub fn shortest_election(&self, draft: &Draft) -> Option<Duration> {
        let (now, image) = (draft.now(), draft.image());
        let may_be_up = |&id: &BrokerId| image.is_live(id);
        if now < self.answers_due(draft) && image.unheard().iter().any(may_be_up) {
            None
        } else if image.losses().are_settings_in_doubt() {
            let has_heard_all = image.possible_holders().all(|id| may_be_up(&id));
            (has_heard_all && now >= self.last_heard_at + TIME_TO_REPORT_STRAYS)
                .then_some(TIME_TO_REPORT_STRAYS)
        } else {
            Some(Duration::ZERO)
        }
    }
}
