//! What a target remembers of its copies. Before cluster version 11 it remembers nothing.
//!
//! ```text
//! rights/SOURCE/MARK   a right that was seen at that source
//! whole                a restore has brought settings, rights and quotas
//! alone                of a topic: it was restored without those
//! ends/N               of a topic: where its Nth thousand of partitions ended at the promotion
//! reused/N             of a topic: likewise, if the source had records beyond them, or may have
//! compactable/N        of a topic: likewise, how far they may be compacted until then, and by which configs
//! unread               of a topic: a forced promotion has left a group with records to read
//! flaw/N               of a topic: how its partition N was found to differ from the source's
//! doubt/…              of a topic: why a forced promotion might leave it flawed
//! sealed               of a topic: a forced promotion has begun
//! closed               of a topic at a source: its copy has been promoted
//! reopened             of a topic at a source: an operator has undone that
//! ties/NAME            which markers belong to one transaction
//! ```

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use kafka_protocol::ResponseError::InvalidRequest;
use shoal_base::Offset;
use shoal_metadata::{CopyNote, MirrorChange};
use shoal_status::Question;
use uuid::Uuid;

use super::Cluster;
use crate::ends::Key;

pub(crate) const DOUBTS: &str = "doubt/";
/// How the names of those doubts go on that are about transactions in part, and may never pass.
pub(crate) const TEARS: &str = "torn";
pub(crate) const ENDS: &str = CopyNote::ENDS;
const BYTES_A_REQUEST: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Notes {
    pub are_kept: bool,
    texts: BTreeMap<(Option<Uuid>, String), String>,
}

impl Notes {
    /// Those whose names begin so, each with the rest of its name.
    pub fn under<'a>(
        &'a self,
        topic: Option<Uuid>,
        prefix: &'a str,
    ) -> impl Iterator<Item = (&'a str, &'a str)> {
        let later = self.texts.range((topic, prefix.to_owned())..).take_while(move |(key, _)| key.0 == topic);
        later.map_while(move |((_, name), text)| Some((name.strip_prefix(prefix)?, text.as_str())))
    }

    pub fn has(&self, topic: Option<Uuid>, name: &str) -> bool {
        self.texts.contains_key(&(topic, name.to_owned()))
    }

    fn lack(&self, note: &CopyNote) -> bool {
        self.are_kept && self.texts.get(&(note.topic, note.name.clone())) != note.text.as_ref()
    }

    pub fn flaws(&self, topic: Uuid) -> impl Iterator<Item = &str> {
        self.under(Some(topic), "flaw/").map(|(_, text)| text)
    }

    pub fn end_at_promotion(&self, key: &Key) -> Option<Offset> {
        self.end(ENDS, key)
    }

    fn end(&self, prefix: &str, key: &Key) -> Option<Offset> {
        let name = CopyNote::name_of_ends(prefix, key.index as u32);
        CopyNote::end_in(self.texts.get(&(Some(key.topic.copy_id), name))?, key.index as u32)
    }
}

pub(super) fn notes_of_ends<'a>(
    prefix: &str,
    ends: impl Iterator<Item = (&'a Key, &'a Offset)>,
) -> Vec<CopyNote> {
    let ends = Vec::from_iter(ends);
    let together = ends.chunk_by(|(a, _), (b, _)| {
        a.topic == b.topic && !(b.index as u32).is_multiple_of(CopyNote::ENDS_A_NOTE)
    });
    Vec::from_iter(together.map(|ends| CopyNote {
        topic: Some(ends[0].0.topic.copy_id),
        name: CopyNote::name_of_ends(prefix, ends[0].0.index as u32),
        text: Some(Vec::from_iter(ends.iter().map(|(_, end)| end.to_string())).join(" ")),
    }))
}

impl Cluster {
    pub(crate) async fn notes(&self) -> Result<Notes> {
        let notes: Vec<CopyNote> = match self.client.ask(&Question::CopyNotes).await {
            Err(error) if error.code() == Some(InvalidRequest) => return Ok(Notes::default()),
            outcome => self.needed("read what was noted of the copies", outcome)?,
        };
        let texts = notes.into_iter().filter_map(|it| Some(((it.topic, it.name), it.text?)));
        Ok(Notes { are_kept: true, texts: texts.collect() })
    }

    /// Only where notes [are kept](Notes::are_kept).
    pub(crate) async fn note(&self, notes: impl Iterator<Item = CopyNote>) -> Result<()> {
        self.needed("note what has been copied", self.send_notes(notes).await)
    }

    pub(crate) async fn note_if_kept(&self, notes: Vec<CopyNote>) -> Result<()> {
        match self.send_notes(notes.into_iter()).await {
            Err(error) if error.code() == Some(InvalidRequest) => Ok(()),
            outcome => self.needed("note what has been copied", outcome),
        }
    }

    pub(crate) async fn send_notes(&self, notes: impl Iterator<Item = CopyNote>) -> shoal_client::Result<()> {
        let mut notes = notes.peekable();
        while notes.peek().is_some() {
            let (mut some, mut bytes) = (Vec::new(), 0);
            while let Some(note) = notes.next_if(|_| bytes < BYTES_A_REQUEST) {
                bytes += size_of::<CopyNote>() + note.name.len() + note.text.as_ref().map_or(0, String::len);
                some.push(note);
            }
            self.change_mirror(MirrorChange::Note(some)).await?;
        }
        Ok(())
    }

    /// Each of these partitions has been compared with its source.
    pub(crate) async fn note_flaws(&self, keys: &[Key], flaws: &BTreeMap<Key, String>) -> Result<()> {
        let notes = self.notes().await?;
        let found = keys.iter().map(|key| CopyNote {
            topic: Some(key.topic.copy_id),
            name: format!("flaw/{}", key.index),
            text: flaws.get(key).cloned(),
        });
        self.note(found.filter(|it| notes.lack(it))).await
    }

    /// Where the source's records end in all partitions of some topics, unless that is noted already. A promoted topic's logs
    /// tell it too, but only until retention has passed those offsets.
    pub(crate) async fn note_ends(&self, prefix: &str, keys: &[Key], ends: &[Offset]) -> Result<()> {
        let notes = self.notes().await?;
        let is_new = |(key, _): &(&Key, _)| notes.are_kept && notes.end(prefix, key).is_none();
        self.note(notes_of_ends(prefix, keys.iter().zip(ends).filter(is_new)).into_iter()).await
    }

    /// The copy has everything that the source held once it had reached the ends of the `allowance`.
    pub(crate) async fn allow_compaction(&self, allowance: &[CopyNote]) -> Result<()> {
        let notes = self.notes().await?;
        self.note(allowance.iter().filter(|it| notes.lack(it)).cloned()).await
    }

    pub(crate) async fn ends_at_promotion(&self, keys: &[Key]) -> Result<Vec<Offset>> {
        let (notes, mirrors) = (self.notes().await?, self.mirrors().await?);
        for key in keys {
            mirrors.get(&key.topic.text).with_context(|| format!("{key} has just been deleted"))?;
        }
        let told = self.ends_of_epochs(keys, |key| mirrors[&key.topic.text].mirror.first_epoch.0 - 1).await?;
        Ok(keys.iter().zip(told).map(|(key, told)| notes.end_at_promotion(key).unwrap_or(told)).collect())
    }
}
