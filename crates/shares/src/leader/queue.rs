//! One group's work in one partition that we lead, and all that it says to the group's coordinator.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{
    Account, BrokerId, LeaderEpoch, Moment, Now, PartitionId, Threshold, Version, earliest, mark, threshold,
};
use shoal_coordinator::home_of;
use shoal_metadata::{GroupConfig, Topic};
use shoal_partitions::{Arrival, ReplicaHandle};

use super::inflation::{Inflater, Inflation, Pace};
use super::mail::Mail;
use super::opening::{Opening, find_start, fit_to_log};
use super::taking::Supply;
use super::window::Window;
use super::{Named, RequestId};
use crate::{Claim, Holdings, Message, Post, ToCoordinator, ToLeader};

/// It doubles with each question in a row that goes unanswered, three times at most.
const ASK_AGAIN: Duration = Duration::from_millis(100);
const LOOK_AGAIN: Duration = Duration::from_millis(20);
/// Further changes gather, and go in one.
const MOST_SAVES_UNDER_WAY: u32 = 4;
/// A tenure that hands out nothing would not learn that an operator has ended it.
const CHECK_EVERY: Duration = Duration::from_secs(10);
const IDLE_FOR: Threshold<Duration> =
    threshold!("shares: time that an unused queue is kept", Duration::from_secs(60), Duration::from_secs(1));
pub const QUEUE_BYTES: usize = 2048;
/// Each unsettled record may come to be a run by itself.
pub const LOCK_BYTES: usize = 64;

pub type QueueKey = (PartitionId, Arc<str>);

/// Whom a queue speaks for, and with what.
pub struct Voice<'a> {
    pub now: Now,
    pub me: BrokerId,
    pub key: &'a QueueKey,
    pub config: &'a GroupConfig,
    pub replicas: &'a mut ReplicaHandle,
}

pub struct Queue {
    /// It names the opening, and with that everything that is promised under the tenure.
    pub serial: u64,
    pub epoch: LeaderEpoch,
    stage: Stage,
    /// The fetches that wait for records, oldest first.
    pub hungry: BTreeSet<RequestId>,
    pub supply: Supply,
    pub used_at: Moment,
    pub pace: Pace,
    /// While a question is unanswered: when it is repeated, and where it went.
    asked: Option<(Moment, Option<BrokerId>)>,
    repeats: u32,
    /// As the dispatcher has them in its books.
    pub alarm: Option<Moment>,
    pub charged: (Account, usize),
}

enum Stage {
    Opening(Opening),
    Open(Box<Tenure>),
}

pub struct Tenure {
    id: u64,
    pub window: Window,
    /// Versions of the window.
    sent: u64,
    pub saved: u64,
    /// As the coordinator has said of that version.
    pub denied: Vec<Claim>,
    under_way: u32,
    checked_at: Moment,
    /// By version.
    pub awaited: VecDeque<Awaited>,
    pub record_bytes: usize,
    mail: Mail,
}

/// A part of a request that waits until a version is saved.
#[derive(Clone, Copy)]
pub struct Awaited {
    pub version: u64,
    pub request: RequestId,
    pub named: Named,
    /// Present if it is records, which must also pass the read barrier. Otherwise it is acknowledgements.
    pub arrival: Option<Arrival>,
    /// Likewise.
    pub claim: Option<Claim>,
}

impl Queue {
    pub fn new(now: Moment, serial: u64, epoch: LeaderEpoch, account: Account) -> Self {
        Self {
            serial,
            epoch,
            stage: Stage::Opening(Opening::Asking(None)),
            hungry: BTreeSet::new(),
            supply: Supply::Perhaps,
            used_at: now,
            pace: Pace::RESTED,
            asked: None,
            repeats: 0,
            alarm: None,
            charged: (account, QUEUE_BYTES),
        }
    }

    pub fn tenure(&mut self) -> Option<&mut Tenure> {
        if let Stage::Open(tenure) = &mut self.stage { Some(tenure) } else { None }
    }

    pub fn tenure_with_pace(&mut self) -> Option<(&mut Tenure, &mut Pace)> {
        if let Stage::Open(tenure) = &mut self.stage { Some((tenure, &mut self.pace)) } else { None }
    }

    pub fn bytes(&self) -> usize {
        QUEUE_BYTES
            + if let Stage::Open(it) = &self.stage { LOCK_BYTES * it.window.unsettled() as usize } else { 0 }
    }

    /// Makes sure that the tenure still holds, if a session is new here or that was last shown long ago.
    pub fn check(&mut self, now: Moment, is_newcomer: bool) {
        if let Some(tenure) = self.tenure().filter(|it| is_newcomer || it.checked_at + CHECK_EVERY <= now) {
            tenure.checked_at = now;
            tenure.window.touch();
            self.supply = Supply::Perhaps;
        }
    }

    /// Returns false if the tenure has ended.
    pub fn handle_answer(&mut self, answer: ToLeader) -> bool {
        let (answer, denied) = match answer {
            ToLeader::SavedButDenied { tenure, version, denied } => {
                (ToLeader::Saved { tenure, version }, denied)
            }
            answer => (answer, Vec::new()),
        };
        match (&mut self.stage, answer) {
            (Stage::Opening(it @ Opening::Asking(None)), ToLeader::New { serial, is_added })
                if serial == self.serial =>
            {
                *it = Opening::FindingStart { is_added, began: None };
            }
            (Stage::Opening(it @ Opening::Asking(_)), ToLeader::Opened { serial, tenure, progress })
                if serial == self.serial =>
            {
                *it = Opening::Checking { tenure, progress };
            }
            (Stage::Open(it), ToLeader::Saved { tenure, version })
                if tenure == it.id && it.saved < version =>
            {
                (it.saved, it.denied) = (version, denied);
                it.under_way = if version == it.sent { 0 } else { it.under_way.saturating_sub(1) };
                if version < it.sent {
                    self.repeats = 0;
                    return true;
                }
            }
            (Stage::Open(it), ToLeader::Fenced { tenure }) => return tenure != it.id,
            (Stage::Open(it), ToLeader::LettersWritten { serial }) => {
                it.mail.handle_receipt(serial, &mut it.window);
                self.supply = Supply::Perhaps;
                return true;
            }
            // If we know of no such letters, our tenure may have ended.
            (Stage::Open(it), ToLeader::LettersOwed) => {
                if it.window.dead(u64::MAX).next().is_none() {
                    it.window.touch();
                }
                return true;
            }
            _ => return true,
        }
        (self.asked, self.repeats) = (None, 0);
        true
    }

    /// Does what may bring records to hand out.
    pub fn advance(&mut self, voice: &mut Voice, serials: &mut u64, inflation: &mut Inflation) {
        let (now, id) = (voice.now, voice.key.0);
        if self.pace.resumes_at.take_if(|at| *at <= now.at).is_some() {
            self.supply = Supply::Perhaps;
        }
        let inflater = &mut Inflater { now: now.at, all: inflation, own: &mut self.pace };
        if let Stage::Opening(Opening::Checking { tenure, progress }) = &mut self.stage
            && fit_to_log(progress, voice.replicas, id).is_some()
        {
            let window = Window::of(std::mem::take(progress));
            self.stage = Stage::Open(Tenure::new(now.at, *tenure, window).into());
            self.supply = Supply::Perhaps;
        }
        match &mut self.stage {
            Stage::Opening(Opening::Asking(_) | Opening::Checking { .. }) => {}
            Stage::Opening(Opening::FindingStart { is_added, began }) => {
                let begin = || (voice.replicas.note_arrival(), voice.replicas.timekeeper().time(now).unix_ms);
                let (arrival, unix_ms) = *began.get_or_insert_with(begin);
                if voice.replicas.read_index_for(arrival).is_none() {
                    voice.replicas.ask_for_read_index(arrival);
                } else if let start @ Some(_) =
                    find_start(now, voice.replicas, id, voice.config, *is_added, (arrival, unix_ms), inflater)
                {
                    self.stage = Stage::Opening(Opening::Asking(start));
                }
            }
            Stage::Open(tenure) => {
                let version = tenure.window.version();
                tenure.window.end_lapsed_locks(now.at, voice.config);
                tenure.mail.advance(voice, &mut tenure.window, tenure.saved, serials, inflater);
                if version < tenure.window.version() {
                    self.supply = Supply::Perhaps;
                }
            }
        }
    }

    /// Sends what is due.
    pub fn speak(&mut self, voice: &mut Voice) {
        let (now, (partition, group)) = (voice.now, voice.key);
        let has_news = match &self.stage {
            Stage::Opening(opening) => self.asked.is_none() && matches!(opening, Opening::Asking(_)),
            Stage::Open(it) => it.sent < it.window.version() && it.under_way < MOST_SAVES_UNDER_WAY,
        };
        if !has_news && self.asked.is_none() {
            return;
        }
        let home = home_of(voice.replicas.image(), Topic::OF_GROUPS, group);
        let coordinator = home.and_then(|home| Some(voice.replicas.leader_of(home)?.0));
        let is_late = self.asked.is_some_and(|(again, _)| again <= now.at);
        if self.asked.is_some_and(|(_, to)| to != coordinator) {
            mark!("shares: a question follows its coordinator");
            self.repeats = 0;
        } else if is_late {
            self.repeats += 1;
        } else if !has_news {
            return;
        }
        let question = match &mut self.stage {
            &mut Stage::Opening(Opening::Asking(start)) => {
                ToCoordinator::Open { serial: self.serial, epoch: self.epoch, start }
            }
            Stage::Opening(_) => unreachable!("it has its answer"),
            Stage::Open(it) => {
                (it.sent, it.under_way, it.checked_at) = (it.window.version(), it.under_way + 1, now.at);
                let (tenure, version, progress) = (it.id, it.sent, it.window.progress(self.epoch));
                match it.window.holdings(voice.config) {
                    holdings
                        if holdings != Holdings::default()
                            && voice.replicas.image().version >= Version::V13 =>
                    {
                        ToCoordinator::SaveAndClaim { tenure, version, progress, holdings }
                    }
                    _ => ToCoordinator::Save { tenure, version, progress },
                }
            }
        };
        self.asked = Some((now.at + ASK_AGAIN * (1 << self.repeats.min(3)), coordinator));
        let Some(post) = coordinator.map(|to| Post::direct(voice.me, to)) else { return };
        let message = Message::ToCoordinator { group: group.to_string(), partition: *partition, question };
        if is_late && self.repeats > 1 {
            post.send_both_ways(now, voice.replicas, &message);
        } else {
            post.send(now, voice.replicas, &message);
        }
    }

    /// Whether it waits for its coordinator, or for the topic of its dead letters.
    pub fn awaits_others(&self) -> bool {
        self.asked.is_some() || matches!(&self.stage, Stage::Open(it) if it.mail.is_waiting())
    }

    /// Whether it has long been unused, and nothing would be lost with it.
    pub fn is_dispensable(&self, now: Moment) -> bool {
        let is_settled = || match &self.stage {
            Stage::Open(it) => {
                it.saved == it.window.version() && it.awaited.is_empty() && it.window.is_idle()
            }
            Stage::Opening(_) => true,
        };
        self.used_at + IDLE_FOR.get() <= now && self.hungry.is_empty() && is_settled()
    }

    pub fn deadline(&self, now: Moment) -> Option<Moment> {
        let idle = Some(self.used_at + IDLE_FOR.get()).filter(|&at| now < at);
        let (locks, letters, can_serve) = match &self.stage {
            Stage::Open(it) => (it.window.deadline(), it.mail.deadline(), self.supply == Supply::Perhaps),
            // No notice tells of a read index.
            Stage::Opening(Opening::FindingStart { .. }) => return Some(now + LOOK_AGAIN),
            Stage::Opening(_) => (None, None, false),
        };
        let serving = (can_serve && !self.hungry.is_empty()).then_some(now);
        earliest([idle, locks, letters, serving, self.pace.resumes_at, self.asked.map(|(again, _)| again)])
    }
}

impl Tenure {
    fn new(now: Moment, id: u64, window: Window) -> Self {
        Self {
            id,
            window,
            sent: 0,
            saved: 0,
            denied: Vec::new(),
            under_way: 0,
            checked_at: now,
            awaited: VecDeque::new(),
            record_bytes: 128,
            mail: Mail::default(),
        }
    }
}
