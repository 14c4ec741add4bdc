//! Decoding with the library, on a budget of fields.
//!
//! The library allows an array as many elements as the frame has bytes left, but an element of two bytes
//! can take a hundred in memory. It asks the buffer what is left, so this buffer answers with what is
//! left of the budget instead. Strings and byte fields are slices of the frame, and count as one field.
//!
//! Their length has a limit of its own. A handler may look at a topic's name once for each partition that is
//! listed under it, so without one the work would grow with the square of the request's size.

use std::ops::Range;

use bytes::{Buf, Bytes};
use kafka_protocol::protocol::Decodable;
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

use crate::Malformed;

/// Small requests may be as dense as they like.
const FREE_FIELDS: usize = 4096;
/// Enough for a fetch of 70,000 partitions from one broker.
const MAX_FIELDS: usize = 1 << 19;
/// What a decoded field, and the part of a response that answers it, may take in memory.
const MEMORY_PER_FIELD: usize = 128;

/// The fewest bytes that a large honest request spends on ten fields.
#[derive(Clone, Copy)]
pub enum Density {
    Usual = 30,
    /// It has lists of entries that are mostly empty.
    High = 17,
    /// It has lists of single bytes. Each of its other entries must take several, since this bounds them no further.
    Highest = 10,
}

pub struct Decoded<T> {
    pub message: T,
    /// An estimate of the memory that the message takes, beyond the bytes that it shares with the body.
    pub memory: usize,
}

/// Fails if a string, a byte field or an unknown tagged field is longer than `longest_field` bytes.
pub fn decode<T: Decodable>(
    body: Bytes,
    version: i16,
    longest_field: usize,
    density: Density,
) -> Result<Decoded<T>, Malformed> {
    let fields = MAX_FIELDS.min(FREE_FIELDS + 10 * body.len() / density as usize);
    let mut buffer = Budgeted { body, fields, longest_field, met_long_field: false };
    match T::decode(&mut buffer, version) {
        Ok(message) => Ok(Decoded { message, memory: (fields - buffer.fields) * MEMORY_PER_FIELD }),
        Err(_) if buffer.met_long_field => Err(Malformed::LongField { limit: longest_field }),
        Err(why) => Err(Malformed::Undecodable(why.to_string())),
    }
}

struct Budgeted {
    body: Bytes,
    fields: usize,
    longest_field: usize,
    met_long_field: bool,
}

impl Buf for Budgeted {
    fn remaining(&self) -> usize {
        self.body.len().min(self.fields)
    }

    fn chunk(&self) -> &[u8] {
        &self.body[..self.remaining()]
    }

    fn advance(&mut self, count: usize) {
        self.body.advance(count);
        self.fields = self.fields.saturating_sub(1);
    }
}

impl ByteBuf for Budgeted {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.body.slice(range)
    }

    fn get_bytes(&mut self, size: usize) -> Bytes {
        self.body.split_to(size)
    }

    fn try_get_bytes(&mut self, size: usize) -> Result<Bytes, NotEnoughBytesError> {
        if size > self.longest_field {
            self.met_long_field = true;
            return Err(NotEnoughBytesError);
        }
        self.body.try_get_bytes(size)
    }
}
