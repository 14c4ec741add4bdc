//! A share group at its coordinator. Its host stores what it writes, and holds its answers until that is committed.

mod claims;
mod deal;
mod members;
mod tenures;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{
    LeaderEpoch, Moment, Offset, PartitionId, TopicId, Undecodable, Version, decode, earliest, encode,
};
use shoal_metadata::{GroupConfig, Image};

use self::claims::Claims;
#[cfg(test)]
pub(crate) use self::members::Member;
use self::members::Members;
pub use self::members::{Beat, Described, Membership, Profile, Step};
#[cfg(test)]
pub(crate) use self::tenures::Saved;
use self::tenures::Tenures;
use crate::{Grip, Holdings, Progress, ToCoordinator, ToLeader};

const REMIND_EVERY: Duration = Duration::from_secs(2);

/// Each record makes sense by itself, so a crash may keep any prefix of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Key<'a> {
    Member(&'a str),
    Progress(PartitionId),
}

/// What a group may see and do while it decides something.
pub struct Host<'a> {
    pub now: Moment,
    pub image: &'a Image,
    pub config: &'a GroupConfig,
    /// Grows when a topic is created, grown or deleted.
    pub topics_version: u64,
    /// The bytes by which the group may grow.
    pub room: usize,
    pub random: u64,
    /// Without a value it erases the key.
    pub write: &'a mut dyn FnMut(Key<'_>, Option<&[u8]>),
}

impl Host<'_> {
    /// Whether the partition's dead records get letters. Those must name its topic.
    fn has_letters_of(&self, id: PartitionId) -> bool {
        self.config.dead_letter_topic.is_some() && self.image.partition(id).is_some()
    }

    fn save(&mut self, key: Key<'_>, value: &impl Serialize) {
        (self.write)(key, Some(&encode(value)));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    UnknownMember,
    /// The member is to join again, and name its topics.
    Fenced,
    NotEmpty,
    /// It would drop dead letters.
    OwesLetters,
    Full,
    Invalid(&'static str),
}

#[derive(Default)]
pub struct Group {
    members: Members,
    tenures: Tenures,
    claims: Claims,
    /// While dead letters are owed: when their leaders are next told so.
    reminds_at: Option<Moment>,
}

impl Group {
    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn is_blank(&self) -> bool {
        !self.has_members() && self.tenures.is_empty()
    }

    /// Roughly what it takes in memory.
    pub fn bytes(&self) -> usize {
        self.members.bytes() + self.tenures.bytes()
    }

    pub fn restore(
        &mut self,
        written_in: LeaderEpoch,
        key: Key,
        value: Option<&[u8]>,
    ) -> Result<(), Undecodable> {
        match key {
            Key::Member(id) => self.members.restore(id, value.map(decode).transpose()?),
            Key::Progress(id) => self.tenures.restore(written_in, id, value.map(decode).transpose()?),
        }
        Ok(())
    }

    /// Once all is restored. Every member gets a whole session in which to find its new coordinator.
    pub fn resume(&mut self, host: &mut Host) {
        self.tenures.drop_forgotten(host);
        self.members.resume(host);
        self.claims = Claims::after_load(self.tenures.opened().collect(), host.now + host.config.lock);
        self.plan_reminders(host);
    }

    /// `None` for a member that has left.
    pub fn beat(&mut self, host: &mut Host, beat: Beat) -> Result<Option<Membership>, Refusal> {
        self.members.beat(host, beat)
    }

    /// Returns the partitions whose leaders are to be sent [`ToLeader::LettersOwed`].
    pub fn tick(&mut self, host: &mut Host) -> Vec<PartitionId> {
        self.members.remove_silent(host);
        let is_due = self.reminds_at.take_if(|at| *at <= host.now).is_some();
        self.plan_reminders(host);
        Vec::from_iter(self.tenures.owing().take_while(|_| is_due && host.image.version >= Version::V13))
    }

    /// A leader knows of a group only once a member has fetched, and dead letters must not wait for one.
    fn plan_reminders(&mut self, host: &Host) {
        if self.tenures.owing().next().is_some() {
            self.reminds_at.get_or_insert(host.now + REMIND_EVERY);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.members.deadline(), self.reminds_at])
    }

    /// Forgets the progress in deleted topics.
    pub fn sweep(&mut self, host: &mut Host) {
        let image = host.image;
        self.tenures.delete_if(host, |id| image.topic(id.topic).is_none());
        self.claims.forget_topics(host.now, |topic| image.topic(topic).is_none());
    }

    /// A leader that is not answered asks again.
    pub fn handle_leader(
        &mut self,
        host: &mut Host,
        id: PartitionId,
        question: ToCoordinator,
    ) -> Option<ToLeader> {
        match question {
            ToCoordinator::Open { serial, epoch, start } => {
                // Or a member that lingers would bring back what an operator has deleted.
                let is_wanted = self.members.subscribe_to(&host.image.topic(id.topic)?.name)
                    || self.tenures.owes_letters_in(id);
                let answer = is_wanted.then(|| self.tenures.open(host, id, serial, epoch, start))??;
                self.claims.note_heard(host.now, id);
                Some(answer)
            }
            ToCoordinator::Save { tenure, version, progress } => {
                Some(self.save(host, id, (tenure, version), progress, &Holdings::default()))
            }
            ToCoordinator::SaveAndClaim { tenure, version, progress, holdings } => {
                Some(self.save(host, id, (tenure, version), progress, &holdings))
            }
        }
    }

    fn save(
        &mut self,
        host: &mut Host,
        id: PartitionId,
        (tenure, version): (u64, u64),
        progress: Progress,
        holdings: &Holdings,
    ) -> ToLeader {
        let Some(latest) = self.tenures.save(host, id, tenure, version, progress) else {
            return ToLeader::Fenced { tenure };
        };
        self.plan_reminders(host);
        let denied = match version == latest {
            true => self.claims.replace(host.now, id, holdings, host.now + host.config.lock),
            false => holdings.claims.iter().filter(|it| it.1 == Grip::Promised).map(|it| it.0).collect(),
        };
        match denied.is_empty() {
            true => ToLeader::Saved { tenure, version },
            false => ToLeader::SavedButDenied { tenure, version, denied },
        }
    }

    /// With the group's epoch.
    pub fn describe(&self) -> (i32, Vec<Described>) {
        self.members.describe()
    }

    /// Wherever it is known which records are the group's.
    pub fn progress<'a>(
        &'a self,
        image: &'a Image,
    ) -> impl Iterator<Item = (PartitionId, Cow<'a, Progress>)> {
        self.tenures.progress(image)
    }

    /// Makes every record from these offsets on new, and all earlier ones settled but for their dead letters.
    pub fn reset(&mut self, host: &mut Host, starts: BTreeMap<PartitionId, Offset>) -> Result<(), Refusal> {
        self.check_empty()?;
        self.tenures.reset(host, starts)
    }

    /// The progress in these topics, or in all. Returns those in which it had any.
    pub fn forget(
        &mut self,
        host: &mut Host,
        topics: Option<&BTreeSet<TopicId>>,
    ) -> Result<BTreeSet<TopicId>, Refusal> {
        self.check_empty()?;
        let is_doomed = |id: PartitionId| topics.is_none_or(|topics| topics.contains(&id.topic));
        if self.tenures.owing().any(|id| is_doomed(id) && host.has_letters_of(id)) {
            return Err(Refusal::OwesLetters);
        }
        Ok(self.tenures.delete_if(host, is_doomed))
    }

    fn check_empty(&self) -> Result<(), Refusal> {
        if self.has_members() { Err(Refusal::NotEmpty) } else { Ok(()) }
    }
}
