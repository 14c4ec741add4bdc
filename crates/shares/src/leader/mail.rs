//! Takes a tenure's dead records to their end: a letter that another partition has committed, or the knowledge that none is due.
//!
//! Either is decided only after a read index. So it goes by the configs, the rights and the deletions of a time after their death.

use std::ops::Range;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Offset, PartitionId, earliest};
use shoal_partitions::Arrival;

use super::inflation::Inflater;
use super::letters::{Copied, Dead, Letters, check_topic_for_letters};
use super::queue::Voice;
use super::window::Window;
use crate::{Message, Post};

/// An append ends within this.
const LETTERS_TAKE: Duration = Duration::from_secs(5);
/// No notice tells of a read index, so it is looked for after a quarter of the wait so far, within these bounds.
const SHORTEST_DELAY: Duration = Duration::from_millis(1);
const LONGEST_DELAY: Duration = Duration::from_millis(100);
const WARN_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Mail {
    /// The read index that is awaited, the version of the window whose deaths came before it, and since when.
    inquiry: Option<(Arrival, u64, Moment)>,
    looks_at: Option<Moment>,
    /// The deaths up to this version have had their read index once.
    reviewed: u64,
    /// The last letters, until their receipt comes.
    sent: Option<Sent>,
    /// Nothing is sent before this, unless those are answered or their partition gets another leader.
    rests_until: Option<Moment>,
    /// It turns with each batch that goes unanswered, so the way that works is kept, and no batch goes both.
    goes_around: bool,
    warned_at: Option<Moment>,
}

struct Sent {
    serial: u64,
    covered: Vec<Range<Offset>>,
    target: PartitionId,
    leader: BrokerId,
}

impl Mail {
    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.looks_at, self.rests_until])
    }

    pub fn is_waiting(&self) -> bool {
        self.rests_until.is_some()
    }

    pub fn handle_receipt(&mut self, serial: u64, window: &mut Window) {
        if let Some(sent) = self.sent.take_if(|it| it.serial == serial) {
            sent.covered.into_iter().for_each(|offsets| window.bury(offsets));
            self.rests_until = None;
        }
    }

    /// Only the deaths that are `saved` count.
    pub fn advance(
        &mut self,
        voice: &mut Voice,
        window: &mut Window,
        saved: u64,
        serials: &mut u64,
        inflater: &mut Inflater,
    ) {
        let now = voice.now.at;
        self.looks_at = None;
        if let Some(until) = self.rests_until {
            let has_moved = |it: &Sent| {
                voice.replicas.leader_of(it.target).is_some_and(|(leader, _)| leader != it.leader)
            };
            match &self.sent {
                Some(sent) if has_moved(sent) => (self.sent, self.goes_around) = (None, false),
                _ if now < until => return,
                sent => self.goes_around ^= sent.is_some(),
            }
            self.rests_until = None;
        }
        if window.dead(saved).next().is_none() {
            self.inquiry = None;
            return;
        }
        let (arrival, version, since) =
            *self.inquiry.get_or_insert_with(|| (voice.replicas.note_arrival(), saved, now));
        self.looks_at = Some(now + ((now - since) / 4).clamp(SHORTEST_DELAY, LONGEST_DELAY));
        if voice.replicas.read_index_for(arrival).is_none() {
            return voice.replicas.ask_for_read_index(arrival);
        }
        window.reprieve(std::mem::replace(&mut self.reviewed, version), version, voice.config);
        let dead = Vec::from_iter(window.dead(version));
        match voice.config.dead_letter_topic.as_ref().filter(|_| !dead.is_empty()) {
            Some(name) if self.send(voice, name, &dead, serials, inflater).is_none() => return,
            Some(_) => (self.looks_at, self.rests_until) = (None, Some(now + LETTERS_TAKE)),
            None => {
                dead.into_iter().for_each(|(offsets, ..)| window.bury(offsets));
                self.sent = None;
            }
        }
        self.inquiry = None;
    }

    /// `None` if it is to be tried again soon.
    fn send(
        &mut self,
        voice: &mut Voice,
        name: &str,
        dead: &[Dead],
        serials: &mut u64,
        inflater: &mut Inflater,
    ) -> Option<()> {
        let (now, (id, group), image) = (voice.now, voice.key, voice.replicas.image());
        let topic = match check_topic_for_letters(image.topic_named(name)) {
            Ok(topic) => topic,
            Err(flaw) => {
                self.warn(now.at, || {
                    format!("the dead letters of share group {group:?} wait, since topic {name} {flaw}")
                });
                return Some(());
            }
        };
        let target = PartitionId { topic: topic.id, index: id.index % topic.partitions.len() as u32 };
        let (leader, _) = voice.replicas.leader_of(target)?;
        let source = &image.topic(id.topic)?.name;
        let barred =
            voice.config.setter_who_may_not_read(image, source).filter(|_| voice.config.copies_dead_letters);
        if let Some(user) = barred {
            self.warn(now.at, || {
                format!("the dead letters of share group {group:?} copy nothing of topic {source}, which {user:?} may not read")
            });
        }
        let copied = match voice.config.copies_dead_letters && barred.is_none() {
            true => Copied::read(now, voice.replicas, *id, dead[0].0.start)?,
            false => Copied::default(),
        };
        let (image, timekeeper) = (voice.replicas.image(), voice.replicas.timekeeper());
        let unix_ms = (!timekeeper.is_pending()).then(|| timekeeper.timestamp(now))?;
        let letters = Letters::new(unix_ms, image, group, *id, image.topic(target.topic)?)?;
        let (batch, covered) = letters.write(dead, &copied, inflater)?;
        *serials += 1;
        self.sent = Some(Sent { serial: *serials, covered, target, leader });
        let (group, batch) = (group.to_string(), batch.to_vec());
        let message = Message::DeadLetters { group, partition: *id, serial: *serials, target, batch };
        let post = Post::direct(voice.me, leader);
        if self.goes_around && leader != voice.me {
            post.send_around(now, voice.replicas, &message);
        } else {
            post.send(now, voice.replicas, &message);
        }
        Some(())
    }

    fn warn(&mut self, now: Moment, words: impl FnOnce() -> String) {
        if self.warned_at.is_none_or(|at| at + WARN_EVERY <= now) {
            tracing::warn!("{}", words());
            self.warned_at = Some(now);
        }
    }
}
