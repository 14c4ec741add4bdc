//! Compares both sides of one partition.
//!
//! Records at the same offset must be the same. Each side compacts by itself, so in a compacted topic one may have what the
//! other has removed. There, every key must end with the same value on both. If the partition has transactions, it is read
//! a second time, as by a consumer of committed records.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use shoal_base::{Batch, Offset};
use shoal_records::Records;

use super::reader::{Reader, Side};
use crate::cluster::Cluster;
use crate::ends::{Key, Outcome, is_stand_in};

const SIDES: [&str; 2] = ["the source", "the copy"];
/// What comes before this in a batch is its place, and the epoch of whoever stored it.
const CHECKSUM: usize = 17;
/// Of a log that keeps growing. To hide a key from all of them, compaction would have to overtake each.
const MOST_READINGS: usize = 20;

#[derive(Clone, Copy)]
pub struct Rules {
    pub is_compacted: bool,
    /// Its own retention is at work, and its records from this offset on are its own.
    pub promoted_at: Option<Offset>,
}

#[derive(Default)]
pub struct Compared {
    pub records: u64,
    /// The first.
    pub difference: Option<String>,
}

type Hash = [u8; 16];

/// A record, as far as it is compared.
struct Print {
    offset: Offset,
    contents: Hash,
    key: Option<Hash>,
    is_tombstone: bool,
}

/// One reading of both sides.
struct Pass<S> {
    readers: [Reader<S>; 2],
    offsets: Range<Offset>,
    is_compacted: bool,
    records: u64,
    has_transactions: bool,
    /// Where each key's value is on either side. A key that both have deleted is left out.
    values: HashMap<Hash, [Option<Offset>; 2]>,
}

pub async fn compare(
    sides: [Arc<impl Side>; 2],
    key: Key,
    [theirs, ours]: [Extent; 2],
    rules: Rules,
) -> Outcome<Compared> {
    if rules.promoted_at.is_none() && (ours.start > theirs.start || ours.end > theirs.end) {
        let words = format!(
            "the copy has offsets {} to {}, and the source {} to {}",
            ours.start, ours.end, theirs.start, theirs.end
        );
        return Ok(Compared { records: 0, difference: Some(words) });
    }
    let new_pass = |end: Offset, only_committed| {
        let offsets = theirs.start.max(ours.start)..end.min(rules.promoted_at.unwrap_or(end));
        let readers =
            sides.clone().map(|side| Reader::new(side, key.clone(), offsets.clone(), only_committed));
        let is_compacted = rules.is_compacted;
        Pass { readers, offsets, is_compacted, records: 0, has_transactions: false, values: HashMap::new() }
    };
    let mut pass = new_pass(theirs.end.min(ours.end), false);
    let (mut difference, records) = (pass.run().await?, pass.records);
    if difference.is_none() && pass.has_transactions {
        pass = new_pass(theirs.stable.start.min(ours.stable.start), true);
        difference = pass.run().await?.map(|words| format!("among the committed records, {words}"));
        // With all that the source has, the copy has the end of every transaction that has ended there.
        if difference.is_none() && ours.end == theirs.end && ours.stable.end < theirs.stable.start {
            difference =
                Some(format!("the transaction at offset {} is open only in the copy", ours.stable.end));
        }
    }
    if difference.is_none() {
        difference = pass.differing_value(&sides, &key).await?;
    }
    Ok(Compared { records, difference })
}

impl<S: Side> Pass<S> {
    /// Gives the first difference between records.
    async fn run(&mut self) -> Outcome<Option<String>> {
        loop {
            let [theirs, ours] = &mut self.readers;
            let next = <[_; 2]>::from(tokio::try_join!(theirs.peek(), ours.peek())?);
            let Some(base) = next.into_iter().flatten().min() else { return Ok(None) };
            let batches =
                [0, 1].map(|side| (next[side] == Some(base)).then(|| self.readers[side].take()).flatten());
            self.has_transactions |= batches.iter().flatten().any(|it| it.header().is_transactional());
            let is_marker = batches.iter().flatten().any(|it| it.header().is_control());
            let wanted = self.start()..self.offsets.end;
            if let [Some(theirs), Some(ours)] = &batches
                && !self.is_compacted
                && wanted.start <= base
                && theirs[CHECKSUM..] == ours[CHECKSUM..]
            {
                self.records += if is_marker { 0 } else { ours.header().record_count() as u64 };
                continue;
            }
            let prints = [prints(batches[0].as_ref(), &wanted)?, prints(batches[1].as_ref(), &wanted)?];
            for (side, print) in (0..2).flat_map(|side| prints[side].iter().map(move |print| (side, print))) {
                let (other, offset) = (&prints[1 - side], print.offset);
                match other.binary_search_by_key(&offset, |it| it.offset) {
                    Ok(at) if other[at].contents != print.contents => {
                        return Ok(Some(format!("the records at offset {offset} differ")));
                    }
                    Err(_) if !self.is_compacted => {
                        return Ok(Some(format!("only {} has a record at offset {offset}", SIDES[side])));
                    }
                    twin => self.records += u64::from(twin.is_ok() && side == 0 && !is_marker),
                }
                if let Some(key) = print.key.filter(|_| self.is_compacted && !is_marker) {
                    let value = self.values.entry(key).or_default();
                    value[side] = (!print.is_tombstone).then_some(offset);
                    if *value == [None; 2] {
                        self.values.remove(&key);
                    }
                }
            }
        }
    }

    fn start(&self) -> Offset {
        self.readers[0].start.max(self.readers[1].start)
    }

    async fn differing_value(&mut self, sides: &[Arc<S>; 2], key: &Key) -> Outcome<Option<String>> {
        let (start, values) = (self.start(), &mut self.values);
        values
            .retain(|_, value| value[0] != value[1] && value.iter().flatten().any(|&offset| offset >= start));
        // A side may have removed a value for a record that it has taken since the comparison began, and that one in turn
        // while we look for it. Only a reading during which the log did not grow is sure to have missed nothing.
        for side in sides {
            let mut from = self.offsets.end;
            for _ in 0..MOST_READINGS {
                if values.is_empty() {
                    break;
                }
                let end = side.last_stable(key).await?;
                if end <= from {
                    break;
                }
                let mut reader = Reader::new(side.clone(), key.clone(), from..end, true);
                while !values.is_empty() && reader.peek().await?.is_some() {
                    let later = prints(reader.take().as_ref(), &(from..end))?;
                    later.into_iter().filter_map(|print| print.key).for_each(|key| _ = values.remove(&key));
                }
                from = end;
            }
        }
        let latest = values
            .values()
            .filter_map(|value| Some((value[0].max(value[1])?, usize::from(value[1] > value[0]))));
        // Or a tombstone has come and gone on both sides, and the value with it.
        for (offset, side) in BTreeSet::from_iter(latest) {
            let mut reader = Reader::new(sides[side].clone(), key.clone(), offset..offset + 1, false);
            if reader.peek().await?.is_some()
                && !prints(reader.take().as_ref(), &(offset..offset + 1))?.is_empty()
            {
                return Ok(Some(format!(
                    "the record at offset {offset} is its key's last value only in {}",
                    SIDES[side]
                )));
            }
        }
        Ok(None)
    }
}

pub struct Extent {
    pub start: Offset,
    /// The last stable offset, before and after the end was asked for.
    pub stable: Range<Offset>,
    pub end: Offset,
}

pub async fn extents(cluster: &Cluster, keys: &[Key]) -> anyhow::Result<Vec<Extent>> {
    let before = cluster.last_stable_offsets(keys).await?;
    let located = cluster.locate_all(keys).await?;
    let stable = before.into_iter().zip(cluster.last_stable_offsets(keys).await?);
    let extents = located.into_iter().zip(stable).map(|(it, (before, after))| Extent {
        start: it.bounds.start,
        stable: before..after,
        end: it.bounds.end,
    });
    Ok(extents.collect())
}

fn prints(batch: Option<&Batch>, wanted: &Range<Offset>) -> Outcome<Vec<Print>> {
    let Some(batch) = batch.filter(|it| !is_stand_in(it.header())) else { return Ok(Vec::new()) };
    let unreadable =
        |error| format!("the batch at {} cannot be opened: {error}", batch.header().base_offset());
    let (mut records, mut prints) = (Records::of(batch).map_err(unreadable)?, Vec::new());
    while let Some(record) = records.next_record().map_err(unreadable)? {
        let (time, headers) =
            (record.timestamp.to_be_bytes(), record.headers().flat_map(|(name, value)| [Some(name), value]));
        prints.extend(wanted.contains(&record.offset).then(|| Print {
            offset: record.offset,
            contents: hash([Some(&time[..]), record.key, record.value].into_iter().chain(headers)),
            key: record.key.map(|key| hash([Some(key)])),
            is_tombstone: record.value.is_none(),
        }));
    }
    Ok(prints)
}

fn hash<'a>(fields: impl IntoIterator<Item = Option<&'a [u8]>>) -> Hash {
    let mut hasher = blake3::Hasher::new();
    for field in fields {
        hasher
            .update(&field.map_or(-1, |bytes| bytes.len() as i32).to_be_bytes())
            .update(field.unwrap_or_default());
    }
    *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer")
}
