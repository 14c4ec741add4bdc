//! Decoding with the library, on a budget of fields.
//!
//! The library allows an array as many elements as the frame has bytes left, but an element of two bytes
//! can take a hundred in memory. It asks the buffer what is left, so this buffer answers with what is
//! left of the budget instead. Strings and byte fields are slices of the frame, and count as one field.

use std::ops::Range;

use bytes::{Buf, Bytes};
use kafka_protocol::protocol::Decodable;
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};

use crate::Malformed;

/// Large honest requests spend three bytes or more on a field; small ones may spend fewer.
const BYTES_PER_FIELD: usize = 3;
const FREE_FIELDS: usize = 4096;
/// Enough for a fetch of 70,000 partitions from one broker.
const MAX_FIELDS: usize = 1 << 19;

pub fn decode<T: Decodable>(body: Bytes, version: i16) -> Result<T, Malformed> {
    let fields = MAX_FIELDS.min(FREE_FIELDS + body.len() / BYTES_PER_FIELD);
    T::decode(&mut Budgeted { body, fields }, version).map_err(|why| Malformed::Undecodable(why.to_string()))
}

struct Budgeted {
    body: Bytes,
    fields: usize,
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
        self.body.try_get_bytes(size)
    }
}
