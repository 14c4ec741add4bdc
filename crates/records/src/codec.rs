//! Kafka's four compression formats, each as a stream, so that a reader can stop a bomb part way.

use std::io::{self, Cursor, Read, Write};
use std::time::Duration;

use shoal_base::BatchHeader;

use crate::allowance::Timed;
use crate::{MAX_INFLATED_BYTES, RecordError};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Codec {
    #[default]
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

impl Codec {
    pub const ALL: [Self; 5] = [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd];
    pub(crate) const MASK: i16 = 0b111;

    pub fn of(header: BatchHeader<'_>) -> Result<Self, RecordError> {
        Self::ALL.get((header.attributes() & Self::MASK) as usize).copied().ok_or(RecordError::UnknownCodec)
    }

    pub(crate) fn inflate<'a>(self, packed: Timed<'a>) -> io::Result<Box<dyn Read + 'a>> {
        Ok(match self {
            Self::None => Box::new(packed),
            Self::Gzip => Box::new(Gzip(flate2::bufread::GzDecoder::new(packed))),
            // Snappy has no tables or frames to set up, so its time follows its bytes.
            Self::Snappy => Box::new(Snappy::new(packed.rest)?),
            Self::Lz4 => Box::new(lz4_flex::frame::FrameDecoder::new(packed)),
            Self::Zstd => Box::new(zstd::stream::read::Decoder::with_buffer(packed)?),
        })
    }
}

/// A codec, and how hard it tries. Only gzip and zstd have levels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Compression {
    pub codec: Codec,
    /// `None` is the codec's default.
    pub level: Option<i32>,
}

impl From<Codec> for Compression {
    fn from(codec: Codec) -> Self {
        Self { codec, level: None }
    }
}

impl Compression {
    /// A high guess at the time that one batch of so many plain bytes takes.
    pub fn time_for(self, plain_bytes: usize) -> Duration {
        let nanos_a_byte = match (self.codec, self.level) {
            (Codec::None | Codec::Snappy | Codec::Lz4, _) => 4,
            (Codec::Zstd, None | Some(..=4)) => 10,
            (Codec::Gzip, _) | (Codec::Zstd, Some(..=9)) => 60,
            (Codec::Zstd, _) => 1000,
        };
        // Setting up a codec's tables costs as much as a few kilobytes.
        Duration::from_nanos((plain_bytes as u64 + 2048) * nanos_a_byte)
    }

    pub(crate) fn deflate(
        self,
        pieces: impl Iterator<Item: AsRef<[u8]>>,
        out: &mut Vec<u8>,
    ) -> io::Result<()> {
        fn pour(mut pieces: impl Iterator<Item: AsRef<[u8]>>, into: &mut impl Write) -> io::Result<()> {
            pieces.try_for_each(|it| into.write_all(it.as_ref()))
        }
        let mut pieces = pieces.peekable();
        match self.codec {
            Codec::None => pour(pieces, out),
            Codec::Gzip => {
                let level = self.level.map(|level| flate2::Compression::new(level as u32));
                let mut encoder = flate2::write::GzEncoder::new(out, level.unwrap_or_default());
                pour(pieces, &mut encoder)?;
                encoder.try_finish()
            }
            Codec::Snappy => {
                out.extend_from_slice(XERIAL_HEADER);
                for piece in pieces {
                    for block in piece.as_ref().chunks(32 << 10) {
                        let packed = snap::raw::Encoder::new().compress_vec(block)?;
                        out.extend_from_slice(&(packed.len() as u32).to_be_bytes());
                        out.extend_from_slice(&packed);
                    }
                }
                Ok(())
            }
            Codec::Lz4 => {
                let mut encoder = lz4_flex::frame::FrameEncoder::new(out);
                pour(pieces, &mut encoder)?;
                Ok(encoder.try_finish()?)
            }
            Codec::Zstd => {
                use zstd::zstd_safe::CParameter::{ChainLog, HashLog, WindowLog};
                let level = self.level.unwrap_or(zstd::DEFAULT_COMPRESSION_LEVEL);
                let first = pieces.next();
                if pieces.peek().is_some() {
                    let mut encoder = zstd::stream::Encoder::new(out, level)?;
                    return pour(first.into_iter().chain(pieces), &mut encoder)
                        .and_then(|()| encoder.do_finish());
                }
                let mut compressor = zstd::bulk::Compressor::new(level)?;
                // Higher levels keep the tables of level 19, since their own take 700 MB for a large batch.
                if level > 19 {
                    for limit in [WindowLog(23), ChainLog(24), HashLog(22)] {
                        compressor.set_parameter(limit)?;
                    }
                }
                out.write_all(&compressor.compress(first.as_ref().map_or(&[], AsRef::as_ref))?)
            }
        }
    }
}

/// Exactly one member. librdkafka would skip the records of a second without a word.
struct Gzip<'a>(flate2::bufread::GzDecoder<Timed<'a>>);

impl Read for Gzip<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        match self.0.read(out)? {
            0 if !out.is_empty() && !self.0.get_ref().rest.is_empty() => {
                Err(io::ErrorKind::InvalidData.into())
            }
            count => Ok(count),
        }
    }
}

/// Eight bytes of magic, then a version and the oldest version that can read it.
const XERIAL_HEADER: &[u8; 16] = b"\x82SNAPPY\0\0\0\0\x01\0\0\0\x01";

/// Java frames snappy blocks as the xerial library does; librdkafka sends one bare block.
struct Snappy<'a> {
    block: Cursor<Vec<u8>>,
    framed: &'a [u8],
}

impl<'a> Snappy<'a> {
    fn new(packed: &'a [u8]) -> io::Result<Self> {
        Ok(match packed.split_at_checked(XERIAL_HEADER.len()) {
            Some((header, framed)) if header[..8] == XERIAL_HEADER[..8] => {
                Self { block: Cursor::default(), framed }
            }
            _ => Self { block: Self::block(packed)?, framed: &[] },
        })
    }

    fn block(packed: &[u8]) -> io::Result<Cursor<Vec<u8>>> {
        // Snappy's best is a copy of 64 bytes in 3, so a block that claims more is lying.
        if snap::raw::decompress_len(packed)? > (packed.len() * 22).min(MAX_INFLATED_BYTES) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Cursor::new(snap::raw::Decoder::new().decompress_vec(packed)?))
    }
}

impl Read for Snappy<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.block.position() == self.block.get_ref().len() as u64 && !self.framed.is_empty() {
            let mut size = [0; 4];
            self.framed.read_exact(&mut size)?;
            let packed = self.framed.split_off(..u32::from_be_bytes(size) as usize);
            self.block = Self::block(packed.ok_or(io::ErrorKind::UnexpectedEof)?)?;
        }
        self.block.read(out)
    }
}
