//! Before cluster version 12, commands kept what they knew in notes of text. This file turns those into [`CopyState`]s, which
//! alone decide anything. The texts are kept for the old commands to read back, until the version is raised.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use shoal_base::{Offset, Version};
use uuid::Uuid;

use super::{Allowance, Closure, Copies, CopyRecord, CopyState, CutPart, RightState};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyNote {
    /// It goes when this topic does.
    pub topic: Option<Uuid>,
    pub name: String,
    /// `None` removes it.
    pub text: Option<String>,
}

impl CopyNote {
    pub const SINCE: Version = Version::V11;
    /// Of a mirrored topic: a forced promotion has begun, and it takes only the markers which that makes up.
    pub const SEALED: &str = "sealed";
    /// Of a topic in which a forced promotion leaves a group with records to read. The promotion makes its date the text.
    pub const UNREAD: &str = "unread";
    /// Of any topic: see [`Topic::is_closed`](crate::Topic::is_closed).
    pub const CLOSED: &str = "closed";
    /// An operator has undone that.
    pub const REOPENED: &str = "reopened";
    /// How the names begin of those that come and go with each round of transactions.
    pub const TIES: &str = "ties/";
    /// Of a mirrored topic: some of those rest on Kafka's clocks. It may come and go as often.
    pub const GUESSED: &str = "doubt/torn/guessed";

    /// How the names begin of a topic's [ends](Self::name_of_ends) at its promotion.
    pub const ENDS: &str = "ends/";
    /// Likewise, of those beyond which another history had records.
    pub const REUSED: &str = "reused/";
    /// Likewise, of those up to which a mirrored topic [may be compacted](crate::Image::compactable_before).
    pub const COMPACTABLE: &str = "compactable/";
    /// They stand in the order of their partitions, with spaces between them.
    pub const ENDS_A_NOTE: u32 = 1000;

    pub fn name_of_ends(prefix: &str, index: u32) -> String {
        format!("{prefix}{}", index / Self::ENDS_A_NOTE)
    }

    pub fn end_in(text: &str, index: u32) -> Option<Offset> {
        text.split(' ').nth((index % Self::ENDS_A_NOTE) as usize)?.parse().ok()
    }

    /// The last word of a [`COMPACTABLE`](Self::COMPACTABLE) one: the source's `min.compaction.lag.ms` and
    /// `delete.retention.ms`, at a moment when it had those records and compacted them.
    pub fn terms(lag_ms: u64, tombstone_life_ms: u64) -> String {
        format!("{lag_ms}/{tombstone_life_ms}")
    }

    /// One that says nothing but its name.
    pub fn mark(topic: Uuid, name: &str, is_set: bool) -> Self {
        Self { topic: Some(topic), name: name.into(), text: is_set.then(String::new) }
    }
}

/// By topic and name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct OldNotes(OrdMap<(Option<Uuid>, String), String>);

impl OldNotes {
    fn of(&self, topic: Uuid) -> impl Iterator<Item = (&String, &String)> {
        let later = self.0.range((Some(topic), String::new())..);
        later.map_while(move |((of, name), text)| (*of == Some(topic)).then_some((name, text)))
    }

    pub fn forget_topic(&mut self, topic: Uuid) {
        for name in Vec::from_iter(self.of(topic).map(|(name, _)| name.clone())) {
            self.0.remove(&(Some(topic), name));
        }
    }

    /// Doubts have no counterpart: a copy that has one has no cut either.
    fn translate(&self, topic: Uuid) -> (CopyState, CutPart) {
        let text = |name: &str| self.0.get(&(Some(topic), name.to_owned()));
        let pieces = |prefix: &'static str| (0..).map_while(move |piece| text(&format!("{prefix}{piece}")));
        let ends = |prefix| Vec::from_iter(pieces(prefix).flat_map(|it| it.split(' ')).flat_map(str::parse));
        let flaws = self
            .of(topic)
            .filter_map(|(name, words)| Some((name.strip_prefix("flaw/")?.parse().ok()?, words.clone())));
        let state = CopyState {
            is_sealed: text(CopyNote::SEALED).is_some(),
            flaws: flaws.collect(),
            ends: ends(CopyNote::ENDS),
            reused: ends(CopyNote::REUSED),
            renewed_unix_ms: text(CopyNote::UNREAD).and_then(|date| date.parse().ok()),
            is_alone: text("alone").is_some(),
            closure: match (text(CopyNote::CLOSED), text(CopyNote::REOPENED)) {
                (Some(_), _) => Closure::Closed,
                (None, Some(_)) => Closure::Reopened,
                (None, None) => Closure::Open,
            },
            ..CopyState::default()
        };
        let configs = pieces(CopyNote::COMPACTABLE).map(|text| {
            let (lag, life) = text.rsplit(' ').next()?.split_once('/')?;
            lag.parse::<u64>().ok().zip(life.parse::<u64>().ok())
        });
        let strictest = configs.reduce(|a, b| a.zip(b).map(|(a, b)| (a.0.max(b.0), a.1.max(b.1)))).flatten();
        let allowance = strictest.map(|(lag_ms, tombstone_life_ms)| Allowance {
            ends: ends(CopyNote::COMPACTABLE),
            lag_ms,
            tombstone_life_ms,
        });
        (state, CutPart { topic, allowance, bounds: Vec::new() })
    }
}

impl Copies {
    pub fn old_notes(&self) -> impl Iterator<Item = CopyNote> {
        self.old_notes.0.iter().map(|((topic, name), text)| CopyNote {
            topic: *topic,
            name: name.clone(),
            text: Some(text.clone()),
        })
    }

    pub fn has_old_note(&self, topic: Uuid, name: &str) -> bool {
        self.old_notes.0.contains_key(&(Some(topic), name.to_owned()))
    }

    /// Gives the topic that it is about.
    pub(crate) fn apply_old_note(&mut self, CopyNote { topic, name, text }: CopyNote) -> Option<Uuid> {
        if topic.is_none() && name == "whole" {
            self.is_restored = text.is_some();
        }
        if let Some((source, mark)) = name.strip_prefix("rights/").and_then(|it| it.rsplit_once('/')) {
            let state =
                text.as_ref().map(|it| if it == "done" { RightState::Copied } else { RightState::Planned });
            self.apply(CopyRecord::Right { source: source.into(), mark: mark.into(), state });
        }
        match text {
            Some(text) => self.old_notes.0.insert((topic, name), text),
            None => self.old_notes.0.remove(&(topic, name)),
        };
        let (state, part) = self.old_notes.translate(topic?);
        self.apply(CopyRecord::Part(part));
        self.apply(CopyRecord::State(topic?, state))
    }

    pub(crate) fn handle_version(&mut self, version: Version) {
        if version >= Self::SINCE {
            self.old_notes = OldNotes::default();
        }
    }
}

/// What a commit of a command from before cluster version 12 means. That command also sends the source's newest commit,
/// whose output may not have been copied yet. The coordinator keeps only the safe one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitCopy {
    /// It is the source's newest, or -1 if the source has none. Without a safe one, that stays what it was,
    /// but not before the log's `start`.
    Newest { safe: Option<Offset>, start: Offset },
    /// A group that is still at `from` goes back to this commit, or to its safe one, but not before the log's `start`.
    TakeBack { from: Offset, start: Offset },
}

impl CommitCopy {
    pub fn to_bytes(self) -> Vec<u8> {
        let (kind, offset, start) = match self {
            Self::Newest { safe, start } => (0, safe.unwrap_or(-1), start),
            Self::TakeBack { from, start } => (1, from, start),
        };
        [offset, start].into_iter().flat_map(Offset::to_be_bytes).chain([kind]).collect()
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (&[offset, start], &[kind]) = bytes.as_chunks() else { return None };
        let [offset, start] = [offset, start].map(Offset::from_be_bytes);
        match kind {
            0 => Some(Self::Newest { safe: (offset >= 0).then_some(offset), start }),
            1 => Some(Self::TakeBack { from: offset, start }),
            _ => None,
        }
    }
}
