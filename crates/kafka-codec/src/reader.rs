//! Reading a message's fields in place. Nothing here allocates.

use uuid::Uuid;

use crate::Malformed;

pub struct Reader<'a> {
    bytes: &'a [u8],
    flexible: bool,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(bytes: &'a [u8], flexible: bool) -> Self {
        Self { bytes, flexible }
    }

    pub fn rest(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn i16(&mut self) -> Result<i16, Malformed> {
        self.fixed().map(i16::from_be_bytes)
    }

    pub fn i32(&mut self) -> Result<i32, Malformed> {
        self.fixed().map(i32::from_be_bytes)
    }

    pub fn uuid(&mut self) -> Result<Uuid, Malformed> {
        self.fixed().map(Uuid::from_bytes)
    }

    pub fn string(&mut self) -> Result<Option<&'a [u8]>, Malformed> {
        let length = if self.flexible { self.compact_length()? } else { self.i16()?.into() };
        self.nullable(length)
    }

    /// A string that must be there, and be UTF-8.
    pub fn text(&mut self) -> Result<&'a str, Malformed> {
        let bytes = self.string()?.ok_or(Malformed::Length)?;
        str::from_utf8(bytes).map_err(|why| Malformed::Undecodable(why.to_string()))
    }

    pub fn bytes(&mut self) -> Result<Option<&'a [u8]>, Malformed> {
        let length = self.length()?;
        self.nullable(length)
    }

    /// How many elements the sender claims an array has. Loop on it, but never allocate by it.
    pub fn array(&mut self) -> Result<usize, Malformed> {
        usize::try_from(self.length()?).map_err(|_| Malformed::Length)
    }

    /// Passes the tagged fields that end every structure of a flexible version.
    pub fn skip_tags(&mut self) -> Result<(), Malformed> {
        self.tagged_field(0).map(drop)
    }

    /// Passes them likewise, and gives the one with this tag.
    pub fn tagged_field(&mut self, wanted: i32) -> Result<Option<&'a [u8]>, Malformed> {
        let mut found = None;
        if self.flexible {
            for _ in 0..self.varint()? {
                let (tag, size) = (self.varint()?, self.varint()?);
                let field = self.take(size as usize)?;
                found = (tag == wanted as u32).then_some(field).or(found);
            }
        }
        Ok(found)
    }

    fn length(&mut self) -> Result<i64, Malformed> {
        if self.flexible { self.compact_length() } else { self.i32().map(i64::from) }
    }

    fn compact_length(&mut self) -> Result<i64, Malformed> {
        Ok(i64::from(self.varint()?) - 1)
    }

    fn nullable(&mut self, length: i64) -> Result<Option<&'a [u8]>, Malformed> {
        match length {
            -1 => Ok(None),
            _ => self.take(usize::try_from(length).map_err(|_| Malformed::Length)?).map(Some),
        }
    }

    fn varint(&mut self) -> Result<u32, Malformed> {
        let mut value = 0;
        for shift in [0, 7, 14, 21, 28] {
            let [byte] = self.fixed()?;
            value |= u32::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(Malformed::Length)
    }

    fn take(&mut self, size: usize) -> Result<&'a [u8], Malformed> {
        self.bytes.split_off(..size).ok_or(Malformed::Length)
    }

    fn fixed<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (field, rest) = self.bytes.split_first_chunk().ok_or(Malformed::Length)?;
        self.bytes = rest;
        Ok(*field)
    }
}
