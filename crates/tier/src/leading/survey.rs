//! A leader's search of the store for objects that its log lacks. They are left when metadata is rolled back, or an election
//! does without committed records, and no broker may remember them.
//!
//! - **No upload passes them unseen.** A run's metadata never goes back, so a run that has seen the tier grow knows that
//!   somebody has looked. Any other looks behind the tier's end before it uploads.
//! - **The alarm comes first.** It is proposed along with any later end, and only the present leader is believed. Its entry in
//!   the metadata stays until some leader has [set all of them aside](crate::set_aside). That may have to wait for a claim.
//! - **No sweep deletes one before that.** So one that arrives late, or that a deletion has passed, is found then.
//! - **No upload has a rival:** an object with other records at its offsets, whose name fits the log all the same. Readers could
//!   not tell the two apart, so the rival is set aside and deleted first.

use shoal_base::{Offset, PartitionId};
use shoal_metadata::{BadObject, Image};
use shoal_storage::Log;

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
    /// For the right to copy the rest, or to displace these rivals.
    Waiting(Offset, Vec<Name>),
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
        matches!(self, Self::Looking(_)) || matches!(self, Self::Waiting(_, rivals) if !rivals.is_empty())
    }

    pub fn has_work(&self) -> bool {
        !matches!(self, Self::Found(..)) && !self.is_at_rest()
    }

    pub fn is_at_rest(&self) -> bool {
        matches!(self, Self::Waiting(..) | Self::Over)
    }

    /// For when the broker's rights have changed.
    pub fn resume(&mut self, folder: &str) {
        match self {
            Self::Waiting(from, rivals) if !rivals.is_empty() => {
                *self = Self::Displacing(*from, std::mem::take(rivals))
            }
            Self::Waiting(from, _) | Self::Copying(from, _) => *self = Self::new(folder, Some(*from), None),
            _ => {}
        }
    }

    /// The offset from which it has found objects.
    fn found(&self) -> Option<Offset> {
        match *self {
            Self::Found(from, _)
            | Self::Displacing(from, _)
            | Self::Copying(from, _)
            | Self::Waiting(from, _) => Some(from),
            Self::Looking(_) | Self::Over => None,
        }
    }

    fn find(&mut self, from: Offset, rivals: Vec<Name>) {
        *self = Self::Found(self.found().map_or(from, |it| it.min(from)), rivals);
    }

    pub fn work(&self, memory: Memory) -> Option<Work> {
        match self {
            Self::Looking(after) => Some(Work::Survey { memory, after: after.clone(), may_copy: false }),
            Self::Copying(_, after) => Some(Work::Survey { memory, after: after.clone(), may_copy: true }),
            Self::Displacing(_, rivals) => Some(Work::Displace(rivals.clone())),
            Self::Found(..) | Self::Waiting(..) | Self::Over => None,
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
        let is_free = self.is_at_rest();
        if is_free {
            self.find(rivals[0].base, rivals);
        }
        is_free
    }

    /// `is_held` says whether some job has lacked a right since the last [resumption](Self::resume).
    pub fn handle_outcome(&mut self, folder: &str, outcome: Outcome, is_held: bool) {
        match (outcome, &mut *self) {
            (Outcome::Surveyed(key), Self::Looking(after) | Self::Copying(_, after)) => *after = key,
            (Outcome::Lacking(from), _) => self.find(from, Vec::new()),
            (Outcome::Held, Self::Displacing(from, rivals)) => {
                *self = Self::Waiting(*from, std::mem::take(rivals))
            }
            (_, Self::Displacing(from, _)) => *self = Self::new(folder, Some(*from), None),
            (_, Self::Copying(from, _)) if is_held => *self = Self::Waiting(*from, Vec::new()),
            _ => *self = Self::Over,
        }
    }
}

impl Led {
    pub(super) fn memory(&self, log: &Log) -> Memory {
        let is_on_record = matches!(self.survey, Survey::Waiting(..));
        Memory { history: log.history_for(None), announced: self.announced.clone(), is_on_record }
    }

    /// The bad objects, behind what the survey has found.
    pub(super) fn to_report(&self) -> Vec<BadObject> {
        let found = self.survey.found().map(BadObject::to_set_aside);
        found.into_iter().chain(self.bad_objects.iter().cloned()).take(BadObject::MOST).collect()
    }
}
