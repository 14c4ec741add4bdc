//! The state of every log at one place in the WAL.
//!
//! It is kept twice. The copies are overwritten one after the other, so a power cut can tear only one,
//! and a flipped bit costs nothing.

use std::io;

use serde::{Deserialize, Serialize};
use shoal_base::{Offset, PartitionId, Version, crc32c, decode, or_default};
use shoal_disk::{Disk, File};

use crate::bundle;
use crate::log::{Fingerprint, Log, Provenance, SavedLog, SharedTransactions};
use crate::lost;
use crate::segment::{SealKeys, WriteBack};
use crate::trouble::{OtherVersion, Trouble};
use crate::wal::Mark;

const COPIES: [&str; 2] = ["checkpoint-0", "checkpoint-1"];
const FORMAT: u8 = 6;
/// A start reads at each of these places before it goes on, and a failing disk may take long over each.
const MOST_FURTHER_DAMAGE: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    /// Counts checkpoints.
    pub number: u64,
    pub replay_from: Mark,
    pub next_file: u64,
    pub producer_budget: u64,
    pub uptime_ms: u64,
    pub logs: Vec<(PartitionId, SavedLog)>,
    /// Where known damage begins, beyond the first of each log. Older checkpoints end before it, as they do before any
    /// field that is added below.
    #[serde(deserialize_with = "or_default")]
    pub further_damage: Vec<(PartitionId, Offset)>,
    /// Of the logs that have been compacted, or are of a later generation than the first.
    #[serde(deserialize_with = "or_default")]
    pub provenances: Vec<(PartitionId, Provenance)>,
    /// The uptime at the oldest deletion that has yet to be erased.
    #[serde(deserialize_with = "or_default")]
    pub unerased_since_ms: Option<u64>,
    /// Since version 10, of the logs that have held any.
    #[serde(deserialize_with = "or_default")]
    pub transactions: Vec<(PartitionId, SharedTransactions)>,
    /// Since version 11, of the tiered logs that have deleted records.
    #[serde(deserialize_with = "or_default")]
    pub tier_starts: Vec<(PartitionId, Offset)>,
    /// Since version 11, of the batches in segments that are not committed.
    #[serde(deserialize_with = "or_default")]
    pub fingerprints: Vec<(PartitionId, Vec<Fingerprint>)>,
    /// Since version 11, of the logs that have deleted records and were then tiered, until their tiers meet them.
    #[serde(deserialize_with = "or_default")]
    pub untiered_starts: Vec<(PartitionId, Offset)>,
    /// Since version 12, of the logs whose partitions have given records up.
    #[serde(deserialize_with = "or_default")]
    pub skips: Vec<(PartitionId, Vec<shoal_base::Skip>)>,
    /// Since version 12, of the segments that have them.
    #[serde(deserialize_with = "or_default")]
    pub seal_keys: SealKeys,
    /// Since version 12. The round that saves the checkpoint fills it in.
    #[serde(deserialize_with = "or_default")]
    pub bundled: bundle::Saved,
}

impl Checkpoint {
    /// What a store with no checkpoint starts from. Its WAL is short, and so bounds its producers.
    pub const NONE: Self = Self {
        number: 0,
        replay_from: Mark::FIRST,
        next_file: 0,
        producer_budget: u64::MAX,
        uptime_ms: 0,
        logs: Vec::new(),
        further_damage: Vec::new(),
        provenances: Vec::new(),
        unerased_since_ms: None,
        transactions: Vec::new(),
        tier_starts: Vec::new(),
        fingerprints: Vec::new(),
        untiered_starts: Vec::new(),
        skips: Vec::new(),
        seal_keys: SealKeys::NONE,
        bundled: bundle::Saved::NONE,
    };

    pub fn add(&mut self, id: PartitionId, log: &Log, version: Version) {
        self.logs.extend(log.save().map(|saved| (id, saved)));
        let room = MOST_FURTHER_DAMAGE - self.further_damage.len();
        self.further_damage.extend(log.damage().skip(1).take(room).map(|it| (id, it.start)));
        self.provenances.extend(Some((id, log.provenance())).filter(|it| it.1 != Provenance::default()));
        self.transactions.extend(Some((id, log.shared_transactions())).filter(|it| !it.1.is_none()));
        self.tier_starts.extend(Some((id, log.tier_start())).filter(|it| it.1 > 0));
        if log.committed() < log.end() && version >= Version::V11 {
            let flushed = log.tail.flushed_fingerprints(log.committed());
            self.fingerprints.extend((!flushed.is_empty()).then_some((id, flushed)));
        }
        self.untiered_starts.extend(log.logged_untiered_start.map(|start| (id, start)));
        self.skips.extend((!log.skips().is_empty()).then(|| (id, log.skips().to_vec())));
        self.seal_keys.add(log.segments());
    }

    /// Takes in the logs of another store, as they were at the same place in the WAL.
    pub fn absorb(&mut self, other: Self) {
        let Self {
            number: _,
            replay_from: _,
            next_file,
            producer_budget,
            uptime_ms,
            logs,
            further_damage,
            provenances,
            unerased_since_ms: _,
            transactions,
            tier_starts,
            fingerprints,
            untiered_starts,
            skips,
            seal_keys,
            bundled: _,
        } = other;
        self.next_file = self.next_file.max(next_file);
        self.producer_budget = self.producer_budget.max(producer_budget);
        self.uptime_ms = self.uptime_ms.max(uptime_ms);
        self.logs.extend(logs);
        self.further_damage.extend(further_damage);
        self.further_damage.truncate(MOST_FURTHER_DAMAGE);
        self.provenances.extend(provenances);
        self.transactions.extend(transactions);
        self.tier_starts.extend(tier_starts);
        self.fingerprints.extend(fingerprints);
        self.untiered_starts.extend(untiered_starts);
        self.skips.extend(skips);
        self.seal_keys.absorb(seal_keys);
    }

    /// A checksum, a length, and that many bytes: the format and the checkpoint.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = vec![0; 8];
        shoal_base::encode_onto(&mut bytes, &(FORMAT, self));
        let len = u32::try_from(bytes.len() - 8).expect("a checkpoint is far smaller than memory");
        bytes[4..8].copy_from_slice(&len.to_le_bytes());
        let checksum = crc32c(&bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    fn is_possible(&self) -> bool {
        self.replay_from.is_possible()
            && self.bundled.is_possible()
            && self.logs.iter().all(|(_, log)| log.is_possible())
    }

    /// Finds the newest whole copy, makes it durable, and repairs the other from it. Also returns which
    /// copy to overwrite first, which is never the only whole one.
    pub fn recover(disk: &dyn Disk) -> io::Result<(Option<Self>, usize)> {
        let (mut copies, mut unreadable) = ([None, None], None);
        for (copy, name) in COPIES.into_iter().enumerate() {
            match read_all(&*disk.open(name)?) {
                Ok(bytes) => copies[copy] = decode_copy(copy, bytes)?,
                Err(error) => unreadable = Some((copy, error)),
            }
        }
        if let Some((copy, error)) = unreadable {
            if copies[1 - copy].is_none() {
                return Err(error);
            }
            // A new file, since even a write to part of a bad sector may fail.
            tracing::error!(
                "{} cannot be read ({error}), and is made anew from the other copy",
                COPIES[copy]
            );
            disk.remove(COPIES[copy])?;
        }
        let number = |copy: usize| copies[copy].as_ref().map(|(checkpoint, _)| checkpoint.number);
        let best = usize::from(number(1) > number(0));
        let Some((checkpoint, bytes)) = copies.into_iter().nth(best).flatten() else { return Ok((None, 0)) };
        for copy in [best, 1 - best] {
            write_copy(disk, copy, &bytes, WriteBack::Later).or_else(Trouble::unless_full)?;
        }
        Ok((Some(checkpoint), 1 - best))
    }

    /// For when no copy is whole, and something was lost with them. A copy holds the last batches of every log.
    pub fn keep_damaged_copies(disk: &dyn Disk) -> io::Result<()> {
        for name in COPIES {
            if disk.open(name)?.size()? > 0 {
                lost::keep_whole(disk, name)?;
                disk.open(name)?;
            }
        }
        Ok(())
    }
}

pub(crate) fn pad_for_copy(disk: &dyn Disk, copy: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
    bytes.resize(bytes.len().max(disk.open(COPIES[copy])?.size()? as usize), 0);
    Ok(())
}

pub(crate) fn write_copy(
    disk: &dyn Disk,
    copy: usize,
    bytes: &[u8],
    when: WriteBack<'_>,
) -> Result<(), Trouble> {
    let file = disk.open(COPIES[copy]).map_err(Trouble::Passing)?;
    when.write(&*file, 0, bytes)?;
    file.sync().map_err(Trouble::Fatal)
}

fn read_all(file: &dyn File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    Ok(bytes)
}

fn decode_copy(copy: usize, mut bytes: Vec<u8>) -> io::Result<Option<(Checkpoint, Vec<u8>)>> {
    let Some(len) = verified_len(&bytes) else {
        if !bytes.is_empty() {
            tracing::error!("{} is torn or damaged", COPIES[copy]);
        }
        return Ok(None);
    };
    bytes.truncate(len);
    match decode::<(u8, Checkpoint)>(&bytes[8..]) {
        Ok((FORMAT, checkpoint)) if checkpoint.is_possible() => Ok(Some((checkpoint, bytes))),
        Ok((FORMAT, _)) => Err(io::Error::other("the checkpoint contradicts itself")),
        _ => Err(io::Error::other(OtherVersion("checkpoint"))),
    }
}

fn verified_len(bytes: &[u8]) -> Option<usize> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let len = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    (crc32c(rest.get(..4 + len)?) == u32::from_le_bytes(*checksum)).then_some(8 + len)
}

#[cfg(test)]
shoal_golden::pin!("storage": Checkpoint, crate::change::Change, crate::bookmark::Bookmark);
