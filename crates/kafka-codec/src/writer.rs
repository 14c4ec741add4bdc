//! Writing a response field by field into a [`Frame`], which shares large pieces instead of copying them.

use bytes::{BufMut, Bytes, BytesMut};
use kafka_protocol::messages::ApiKey;
use kafka_protocol::protocol::Encodable;
use shoal_base::Frame;
use uuid::Uuid;

use crate::{ErrorCode, Header};

pub struct Writer {
    done: Frame,
    tail: BytesMut,
    version: i16,
    flexible: bool,
}

impl Writer {
    /// Below this, a copy is cheaper than another piece for the socket to gather.
    pub const SHARE_FROM: usize = 2048;

    /// Starts the response to a request, with room for about `size` bytes.
    pub fn responding(to: Header, size: usize) -> Self {
        let mut writer = Self::fragment(to, size);
        writer.i32(to.correlation);
        // A client must be able to read ApiVersions before it knows which versions we speak.
        if to.key != ApiKey::ApiVersions {
            writer.no_tags();
        }
        writer
    }

    /// Starts a part of such a response, to be kept and [`share`](Self::share)d.
    pub fn fragment(of: Header, size: usize) -> Self {
        let (done, tail) = (Frame::default(), BytesMut::with_capacity(size));
        Self { done, tail, version: of.version, flexible: of.is_flexible() }
    }

    pub fn version(&self) -> i16 {
        self.version
    }

    /// Fails if the message sets a field that this version cannot leave out, or has too long a string.
    pub fn message(&mut self, message: &impl Encodable) -> Result<(), String> {
        message.encode(&mut self.tail, self.version).map_err(|why| why.to_string())
    }

    pub fn bool(&mut self, value: bool) {
        self.tail.put_u8(value.into());
    }

    pub fn i16(&mut self, value: i16) {
        self.tail.put_i16(value);
    }

    pub fn i32(&mut self, value: i32) {
        self.tail.put_i32(value);
    }

    pub fn i64(&mut self, value: i64) {
        self.tail.put_i64(value);
    }

    pub fn uuid(&mut self, value: Uuid) {
        self.tail.put_slice(value.as_bytes());
    }

    pub fn error(&mut self, error: Option<ErrorCode>) {
        self.i16(error.map_or(0, |error| error.code()));
    }

    pub fn string(&mut self, value: &str) {
        if self.flexible {
            self.varint(value.len() + 1);
        } else {
            self.i16(value.len() as i16);
        }
        self.tail.put_slice(value.as_bytes());
    }

    pub fn nullable_string(&mut self, value: Option<&str>) {
        match value {
            Some(value) => self.string(value),
            None if self.flexible => self.varint(0),
            None => self.i16(-1),
        }
    }

    /// Starts an array of this many elements, or a field of this many bytes.
    pub fn length(&mut self, length: usize) {
        if self.flexible {
            self.varint(length + 1);
        } else {
            self.i32(length as i32);
        }
    }

    pub fn i32s(&mut self, values: impl Iterator<Item = i32> + Clone) {
        self.length(values.clone().count());
        values.for_each(|value| self.i32(value));
    }

    /// Adds bytes that are already encoded.
    pub fn share(&mut self, bytes: &Bytes) {
        if bytes.len() < Self::SHARE_FROM {
            return self.tail.put_slice(bytes);
        }
        if !self.tail.is_empty() {
            self.done.push(self.tail.split().freeze());
        }
        self.done.push(bytes.clone());
    }

    /// Ends a structure.
    pub fn no_tags(&mut self) {
        if self.flexible {
            self.varint(0);
        }
    }

    /// Ends a structure of a flexible version with one tagged field.
    pub fn one_tag(&mut self, tag: usize, write: impl FnOnce(&mut Self)) {
        let mut field = Self { done: Frame::default(), tail: BytesMut::new(), ..*self };
        write(&mut field);
        let field = field.finish();
        [1, tag, field.len()].into_iter().for_each(|number| self.varint(number));
        field.pieces().iter().for_each(|piece| self.share(piece));
    }

    pub fn finish(mut self) -> Frame {
        match self.tail.len() {
            0 => {}
            // Bytes with no room to spare need no count of references, which costs more than so short a copy.
            1..256 => self.done.push(Bytes::copy_from_slice(&self.tail)),
            _ => self.done.push(self.tail.freeze()),
        }
        self.done
    }

    fn varint(&mut self, mut value: usize) {
        while value >= 0x80 {
            self.tail.put_u8(value as u8 | 0x80);
            value >>= 7;
        }
        self.tail.put_u8(value as u8);
    }
}
