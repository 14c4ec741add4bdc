//! A leader's search of the store for objects that its log lacks. They are left when metadata is rolled back, or an election
//! does without committed records, and no broker may remember them.
//!
//! - **No upload passes them unseen.** A run's metadata never goes back, so a run that has seen the tier grow knows that
//!   somebody has looked. Any other looks behind the tier's end before it uploads.
//! - **The alarm comes first.** It is proposed along with any later end, and only the present leader is believed. Its entry in
//!   the metadata stays until some leader has [set all of them aside](crate::set_aside).
//! - **No sweep deletes one before that.** So one that arrives late, or that a deletion has passed, is found then.
//! - **No upload has a rival:** an object with other records at its offsets, whose name fits the log all the same. Readers could
//!   not tell the two apart, so the rival is set aside and deleted first.

use shoal_base::{Offset, PartitionId};
use shoal_metadata::{BadObject, Image};

use super::Led;
use crate::job::{Outcome, Work};
use crate::name::{Name, key_after};
use crate::set_aside::Memory;

pub enum Survey {
    /// Behind this key.
    Looking(String),
    /// From this offset on, which the metadata has yet to show, and with any rivals.
    Found(Offset, Vec<Name>),
    Displacing(Offset, Vec<Name>),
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
        !matches!(self, Self::Found(..) | Self::Over)
    }

    pub fn work(&self, memory: Memory) -> Option<Work> {
        match self {
            Self::Looking(after) => Some(Work::Survey { memory, after: after.clone(), may_copy: false }),
            Self::Copying(_, after) => Some(Work::Survey { memory, after: after.clone(), may_copy: true }),
            Self::Displacing(_, rivals) => Some(Work::Displace(rivals.clone())),
            Self::Found(..) | Self::Over => None,
        }
    }

    pub fn handle_recorded(&mut self, folder: &str, image: &Image, id: PartitionId) {
        if let Self::Found(from, rivals) = self
            && image.tiers.bad_objects_of(id).contains(&BadObject::to_set_aside(*from))
        {
            // If only this machine was reverted, the metadata has by now shown them to be the right ones.
            rivals.retain(|it| image.tiers.get(id).is_none_or(|tier| tier.end < it.end));
            *self = match rivals.is_empty() {
                true => Self::new(folder, Some(*from), None),
                false => Self::Displacing(*from, std::mem::take(rivals)),
            };
        }
    }

    /// Returns `false` if it is busy. The next upload then finds them again.
    pub fn handle_rivals(&mut self, rivals: Vec<Name>) -> bool {
        let is_free = matches!(self, Self::Over);
        if is_free {
            *self = Self::Found(rivals[0].base, rivals);
        }
        is_free
    }

    pub fn handle_outcome(&mut self, outcome: Outcome) {
        match (outcome, self) {
            (Outcome::Surveyed(key), Self::Looking(after) | Self::Copying(_, after)) => *after = key,
            (Outcome::Lacking(from), survey) => *survey = Self::Found(from, Vec::new()),
            (_, survey) => *survey = Self::Over,
        }
    }
}

impl Led {
    /// The bad objects, behind what the survey has found.
    pub(super) fn to_report(&self) -> Vec<BadObject> {
        let found = match self.survey {
            Survey::Found(from, _) | Survey::Displacing(from, _) | Survey::Copying(from, _) => {
                Some(BadObject::to_set_aside(from))
            }
            Survey::Looking(_) | Survey::Over => None,
        };
        found.into_iter().chain(self.bad_objects.iter().cloned()).take(BadObject::MOST).collect()
    }
}
