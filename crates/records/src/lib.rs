//! The records inside a batch. Most of Shoal moves batches without opening them; this crate is for the
//! few places that must look: checking what a producer sent, recompressing it, compacting, and finding a time.

mod allowance;
mod build;
mod codec;
mod compare;
mod lz4;
mod marker;
mod read;
mod validate;
mod varint;

pub use allowance::Allowance;
pub use build::{BatchBuilder, recompress, retain, with_tombstones};
pub use codec::{Codec, Compression};
pub use compare::{Likeness, begins_among, has_same_bytes, likeness, may_share_a_record};
pub use marker::{marker_batch, marker_of};
pub use read::{MAX_INFLATED_BYTES, Record, Records};
pub use validate::{Validated, validate};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error(transparent)]
    Batch(#[from] shoal_base::BatchError),
    #[error("the batch names an unknown compression codec")]
    UnknownCodec,
    #[error("the batch cannot be decompressed")]
    Compression,
    #[error("the batch decompresses to too many bytes")]
    TooLarge,
    #[error("the request takes too long to decompress")]
    TooSlow,
    #[error("{0}")]
    Invalid(&'static str),
}
