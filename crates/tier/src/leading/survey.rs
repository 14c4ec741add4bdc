//! A leader's search of the store for objects that its log lacks. They are left when metadata is rolled back, or an election
//! does without committed records, and no broker may remember them.
//!
//! - **No upload passes them unseen.** A run's metadata never goes back, so a run that has seen the tier grow knows that
//!   somebody has looked. Any other looks behind the tier's end before it uploads.
//! - **The alarm comes first.** It is proposed along with any later end, and only the present leader is believed. Its entry in
//!   the metadata stays until some leader has [set all of them aside](crate::set_aside).
//! - **No sweep deletes one before that.** So one that arrives late, or that a deletion has passed, is found then.

use shoal_base::Offset;
use shoal_metadata::BadObject;
use shoal_storage::History;

use super::Led;
use crate::job::{Outcome, Work};
use crate::name::key_after;

pub enum Survey {
    /// Behind this key.
    Looking(String),
    /// From this offset on, which the metadata has yet to show.
    Found(Offset),
    Copying(Offset, String),
    Over,
}

impl Survey {
    /// `recorded` is the offset that the metadata shows as found, and `unsurveyed` the tier's end if nobody may have looked.
    pub fn new(folder: &str, recorded: Option<Offset>, unsurveyed: Option<Offset>) -> Self {
        match (recorded, unsurveyed) {
            (Some(from), end) => {
                Self::Copying(from, key_after(folder, end.map_or(from, |end| end.min(from))))
            }
            (None, Some(end)) => Self::Looking(key_after(folder, end)),
            (None, None) => Self::Over,
        }
    }

    pub fn holds_up_uploads(&self) -> bool {
        matches!(self, Self::Looking(_))
    }

    pub fn has_work(&self) -> bool {
        matches!(self, Self::Looking(_) | Self::Copying(..))
    }

    pub fn work(&self, history: History) -> Option<Work> {
        let (Self::Looking(after) | Self::Copying(_, after)) = self else { return None };
        Some(Work::Survey { history, after: after.clone(), may_copy: !self.holds_up_uploads() })
    }

    pub fn handle_recorded(&mut self, folder: &str, recorded: Option<Offset>) {
        if let Self::Found(from) = *self
            && recorded == Some(from)
        {
            *self = Self::new(folder, recorded, None);
        }
    }

    pub fn handle_outcome(&mut self, outcome: Outcome) {
        match (outcome, self) {
            (Outcome::Surveyed(key), Self::Looking(after) | Self::Copying(_, after)) => *after = key,
            (Outcome::Lacking(from), survey) => *survey = Self::Found(from),
            (_, survey) => *survey = Self::Over,
        }
    }
}

impl Led {
    /// The bad objects, behind what the survey has found.
    pub(super) fn to_report(&self) -> Vec<BadObject> {
        let found = match self.survey {
            Survey::Found(from) | Survey::Copying(from, _) => Some(BadObject::to_set_aside(from)),
            Survey::Looking(_) | Survey::Over => None,
        };
        found.into_iter().chain(self.bad_objects.iter().cloned()).take(BadObject::MOST).collect()
    }
}
