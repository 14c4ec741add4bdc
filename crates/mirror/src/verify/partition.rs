//! Compares both sides of one partition.
//!
//! Records at the same offset must be the same, and share the fate of their transaction. Each side compacts by itself, so in a
//! compacted topic one may have what the other has removed. There, every key must end with the same value on both.

use std::collections::HashMap;
use std::ops::Range;
use std::slice;
use std::sync::Arc;

use shoal_base::Offset;
use shoal_records::Records;

use super::reader::{Judged, Reader};
use crate::cluster::Cluster;
use crate::ends::{Key, Outcome};

const SIDES: [&str; 2] = ["the source", "the copy"];
/// What comes before this in a batch is its place, and the epoch of whoever stored it.
const CHECKSUM: usize = 17;

#[derive(Clone, Copy)]
pub struct Rules {
    pub is_compacted: bool,
    /// Its own retention is at work.
    pub is_promoted: bool,
}

#[derive(Default)]
pub struct Compared {
    pub records: u64,
    pub unsettled: u64,
    /// The first.
    pub difference: Option<String>,
}

type Hash = [u8; 16];

/// A record, as far as it is compared.
#[derive(PartialEq, Eq)]
struct Print {
    offset: Offset,
    contents: Hash,
    /// `None` unless a consumer of committed records sees it, and it has a key.
    key: Option<Hash>,
    is_tombstone: bool,
    is_aborted: bool,
}

pub async fn compare(sides: [Arc<Cluster>; 2], key: Key, rules: Rules) -> Outcome<Compared> {
    // The copy is asked first, since its start follows the source's.
    let (ours, theirs) = (extent(&sides[1], &key).await?, extent(&sides[0], &key).await?);
    let offsets = theirs.start.max(ours.start)..theirs.stable.min(ours.stable);
    let unsettled = (theirs.end.min(ours.end) - offsets.end.max(offsets.start)).max(0) as u64;
    let mut compared = Compared { unsettled, ..Compared::default() };
    if !rules.is_promoted && (ours.start > theirs.start || ours.end > theirs.end) {
        let words = format!("the copy has offsets {} to {}, and the source {} to {}", ours.start, ours.end, theirs.start, theirs.end);
        return Ok(Compared { difference: Some(words), ..compared });
    }

    let mut readers = sides.clone().map(|side| Reader::new(side, key.clone(), offsets.start, offsets.end));
    // Where each key's value is on either side. A key that both have deleted is left out.
    let mut values = HashMap::<Hash, [Option<Offset>; 2]>::new();
    loop {
        let [theirs, ours] = &mut readers;
        let (theirs, ours) = tokio::try_join!(theirs.peek(), ours.peek())?;
        let Some(base) = theirs.into_iter().chain(ours).min() else { break };
        let batches = [(0, theirs), (1, ours)].map(|(side, next)| (next == Some(base)).then(|| readers[side].take()));
        let wanted = readers[0].start.max(readers[1].start)..offsets.end;
        if let [Some(theirs), Some(ours)] = &batches
            && !rules.is_compacted
            && (theirs.is_aborted, &theirs.batch[CHECKSUM..]) == (ours.is_aborted, &ours.batch[CHECKSUM..])
            && wanted.start <= base
        {
            compared.records += if ours.batch.header().is_control() { 0 } else { ours.batch.header().record_count() as u64 };
            continue;
        }
        let prints = [prints(batches[0].as_ref(), &wanted)?, prints(batches[1].as_ref(), &wanted)?];
        let is_marker = batches.iter().flatten().any(|it| it.batch.header().is_control());
        for (side, print) in (0..2).flat_map(|side| prints[side].iter().map(move |print| (side, print))) {
            let other = &prints[1 - side];
            let difference = match other.binary_search_by_key(&print.offset, |it| it.offset).map(|at| &other[at]) {
                Ok(twin) if twin.contents != print.contents => Some("the records differ".to_owned()),
                Ok(twin) if twin != print => Some("only one side has aborted the record's transaction".to_owned()),
                Ok(_) => {
                    compared.records += u64::from(side == 0 && !is_marker);
                    None
                }
                Err(_) => (!rules.is_compacted).then(|| format!("only {} has a record", SIDES[side])),
            };
            if let Some(difference) = difference {
                return Ok(Compared { difference: Some(format!("at offset {}, {difference}", print.offset)), ..compared });
            }
            if let Some(key) = print.key.filter(|_| rules.is_compacted) {
                let value = values.entry(key).or_default();
                value[side] = (!print.is_tombstone).then_some(print.offset);
                if *value == [None; 2] {
                    values.remove(&key);
                }
            }
        }
    }

    let start = readers[0].start.max(readers[1].start);
    values.retain(|_, value| value[0] != value[1] && value.iter().flatten().any(|&offset| offset >= start));
    // A side may have removed a value for a record that it has taken since the comparison began.
    for (reader, side) in readers.iter_mut().zip(&sides) {
        if !values.is_empty() {
            reader.end = extent(side, &key).await?.stable;
        }
        while !values.is_empty() && reader.peek().await?.is_some() {
            let later = prints(Some(&reader.take()), &(offsets.end..Offset::MAX))?;
            later.into_iter().filter_map(|print| print.key).for_each(|key| _ = values.remove(&key));
        }
    }
    let latest = |value: &[Option<Offset>; 2]| value[0].max(value[1]).map(|offset| (offset, usize::from(value[1] > value[0])));
    compared.difference = values.values().filter_map(latest).min().map(|(offset, side)| {
        format!("the record at offset {offset} is its key's last value only in {}", SIDES[side])
    });
    Ok(compared)
}

struct Extent {
    start: Offset,
    stable: Offset,
    end: Offset,
}

async fn extent(cluster: &Cluster, key: &Key) -> Outcome<Extent> {
    let (keys, in_words) = (slice::from_ref(key), |error| format!("{error:#}"));
    let stable = cluster.last_stable_offsets(keys).await.map_err(in_words)?[0];
    let bounds = cluster.locate_all(keys).await.map_err(in_words)?[0].bounds;
    Ok(Extent { start: bounds.start, stable, end: bounds.end })
}

fn prints(judged: Option<&Judged>, wanted: &Range<Offset>) -> Outcome<Vec<Print>> {
    let Some(&Judged { ref batch, is_aborted }) = judged else { return Ok(Vec::new()) };
    let unreadable = |error| format!("the batch at {} cannot be opened: {error}", batch.header().base_offset());
    let (mut records, mut prints) = (Records::of(batch).map_err(unreadable)?, Vec::new());
    while let Some(record) = records.next_record().map_err(unreadable)? {
        let (time, headers) = (record.timestamp.to_be_bytes(), record.headers().flat_map(|(name, value)| [Some(name), value]));
        let is_seen = !is_aborted && !batch.header().is_control();
        prints.extend(wanted.contains(&record.offset).then(|| Print {
            offset: record.offset,
            contents: hash([Some(&time[..]), record.key, record.value].into_iter().chain(headers)),
            key: record.key.filter(|_| is_seen).map(|key| hash([Some(key)])),
            is_tombstone: record.value.is_none(),
            is_aborted,
        }));
    }
    Ok(prints)
}

fn hash<'a>(fields: impl IntoIterator<Item = Option<&'a [u8]>>) -> Hash {
    let mut hasher = blake3::Hasher::new();
    for field in fields {
        hasher.update(&field.map_or(-1, |bytes| bytes.len() as i32).to_be_bytes()).update(field.unwrap_or_default());
    }
    *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer")
}
