//! How much the store may hold. Each is a ceiling: a light load uses little of it.

use std::time::Duration;

use crate::seal::Secret;

const KB: u64 = 1 << 10;
const MB: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Memory for batches that no segment holds yet. More of it means fewer, larger writes.
    pub(crate) unflushed: u64,
    /// With many logs it is this much for each, up to 16 times as much.
    pub(crate) unflushed_of_a_log: u64,
    /// Memory for batches that segments already hold, kept for readers who are just behind.
    pub(crate) cached: u64,
    /// Memory for batches read back from segments, in each store. It grows up to 16 times while readers trail each other.
    pub(crate) loaded: u64,
    /// How long cached and loaded batches stay.
    pub(crate) linger: Duration,
    /// Memory waiting for the disk, beyond which writers are held back.
    pub(crate) backlog: u64,
    /// The most that a short WAL file grows at once, and an eighth of that for a long one. The write that needs the room waits for it.
    pub(crate) wal_growth: u64,
    /// A WAL this long gets a checkpoint at once, so this bounds the time that recovery takes.
    pub(crate) long_wal: u64,
    /// A WAL shorter than this is not worth a checkpoint.
    pub(crate) short_wal: u64,
    /// How long a WAL between the two waits for one.
    pub(crate) checkpoint_delay: Duration,
    /// The shortest tails ride in the checkpoint, up to this in all, so quiet logs need no file or sync.
    pub(crate) carried: u64,
    /// A batch this large is worth a read of its own, and so may stay in a shared file.
    pub(crate) large_batch: u64,
    /// On a saturated disk, so may a batch of this size. A pointer to a smaller one would save too little.
    pub(crate) medium_batch: u64,
    /// A frame this large is worth the dearer sync of a file that grows.
    pub(crate) large_frame: u64,
    /// A shared file takes no more frames once it is this long.
    pub(crate) shared_file: u64,
    /// A piece this large is worth a write and a sync of its segment's own file.
    pub(crate) large_piece: u64,
    /// What may lie in bundles, in all and on average for each log.
    pub(crate) bundled: u64,
    pub(crate) bundled_of_a_log: u64,
    /// Bytes of a segment for each entry of its index.
    pub(crate) index_interval: u64,
    /// Memory for the keys of one pass of compaction. Further ones go to a scratch file.
    pub(crate) keys: u64,
    /// Bytes that compaction reads in one job.
    pub(crate) slice: u64,
    /// Memory for the producer state of one log. See [`crate::Store::set_producer_budget`] for that of all.
    pub(crate) producers_of_a_log: u64,
    /// How long a segment that lies mostly before its log's start is left, before the rest of it is copied.
    pub(crate) trim_delay: Duration,
    /// An erasure waits a second for so many bytes that it would write, and at least for this delay.
    pub(crate) erased_a_second: u64,
    pub(crate) erasure_delay: Duration,
    /// From a start to the first scrub. The time of earlier runs counts too, since the broker may soon restart again.
    pub(crate) first_scrub_pause: Duration,
    /// From the end of one scrub to the start of the next.
    pub(crate) scrub_pause: Duration,
    /// Bytes that the scrub reads in one job.
    pub(crate) scrub_step: u64,
    /// Free space, beyond what the store has reserved or may yet write, below which the disk counts as full.
    pub(crate) margin: u64,
    /// A folder whose files have small numbers goes on from this one.
    pub(crate) first_file: u64,
    pub(crate) seal_secret: Secret,
    /// So many share the folder, and these limits.
    pub(crate) stores: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            unflushed: 16 * MB,
            unflushed_of_a_log: 16 * KB,
            cached: 24 * MB,
            loaded: 16 * MB,
            linger: Duration::from_secs(2),
            backlog: 64 * MB,
            wal_growth: 128 * KB,
            long_wal: 256 * MB,
            short_wal: MB,
            checkpoint_delay: Duration::from_secs(15),
            carried: 2 * MB,
            large_batch: 2 * KB,
            medium_batch: 512,
            large_frame: 64 * KB,
            shared_file: 64 * MB,
            large_piece: 64 * KB,
            bundled: 4096 * MB,
            bundled_of_a_log: MB,
            index_interval: 64 * KB,
            keys: 16 * MB,
            slice: MB,
            producers_of_a_log: 16 * MB,
            trim_delay: Duration::from_secs(60),
            erased_a_second: MB,
            erasure_delay: Duration::from_secs(60),
            first_scrub_pause: Duration::from_secs(300),
            scrub_pause: Duration::from_secs(3600),
            scrub_step: MB,
            margin: 8 * MB,
            first_file: 0,
            seal_secret: Secret::default(),
            stores: 1,
        }
    }
}

impl Limits {
    /// Before cluster version 12 a batch's seal depends on the low half of its file's number. A writer who could guess that could hide a sealed
    /// batch in a record, where a search past damage would find it.
    pub fn with_secret_file_numbers(self, random: u32) -> Self {
        Self { first_file: 1 << 32 | u64::from(random), ..self }
    }

    /// A broker must give one that it has drawn at random. The default is for tests.
    pub fn with_seal_secret(self, random: [u64; 2]) -> Self {
        Self { seal_secret: Secret(random), ..self }
    }

    /// So small that a few dozen records meet segments, indexes, checkpoints and cold reads. For tests.
    pub fn tiny() -> Self {
        Self {
            unflushed: 2 * KB,
            unflushed_of_a_log: 16,
            cached: KB,
            loaded: 16 * KB,
            linger: Duration::from_secs(1),
            backlog: MB,
            wal_growth: 16 * KB,
            long_wal: 64 * KB,
            short_wal: 16 * KB,
            checkpoint_delay: Duration::from_secs(2),
            carried: 512,
            large_batch: 200,
            medium_batch: 90,
            large_frame: 256,
            shared_file: 16 * KB,
            large_piece: KB,
            bundled: 256 * KB,
            bundled_of_a_log: 8 * KB,
            index_interval: 256,
            keys: 512,
            slice: 512,
            producers_of_a_log: 64 * KB,
            trim_delay: Duration::from_secs(3),
            erased_a_second: 16 * KB,
            erasure_delay: Duration::from_secs(3),
            first_scrub_pause: Duration::from_secs(8),
            scrub_pause: Duration::from_secs(8),
            scrub_step: KB,
            margin: 32 * KB,
            first_file: 0,
            seal_secret: Secret::default(),
            stores: 1,
        }
    }

    /// The tiny limits, with each size multiplied by a factor of its own, so that they are met in other orders.
    /// The backlog is only a little larger than what the store keeps in memory anyway, so writers are often held back.
    pub fn varied(mut factor: impl FnMut() -> u64) -> Self {
        let mut limits = Self::tiny();
        let sizes = [
            &mut limits.unflushed,
            &mut limits.cached,
            &mut limits.loaded,
            &mut limits.wal_growth,
            &mut limits.long_wal,
            &mut limits.carried,
            &mut limits.large_batch,
            &mut limits.large_frame,
            &mut limits.shared_file,
            &mut limits.index_interval,
            &mut limits.keys,
            &mut limits.slice,
        ];
        sizes.into_iter().for_each(|size| *size *= factor());
        Self { backlog: 2 * limits.unflushed.max(limits.carried) * factor(), ..limits }
    }
}
