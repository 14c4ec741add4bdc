//! What every request starts with, and so what its response must start with.

use kafka_protocol::messages::ApiKey;

use crate::{Malformed, Reader};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub key: ApiKey,
    pub version: i16,
    pub correlation: i32,
}

impl Header {
    /// The header, the client's name for itself, and a reader at the start of the body.
    pub fn read(frame: &[u8]) -> Result<(Self, &[u8], Reader<'_>), Malformed> {
        let mut reader = Reader::new(frame, false);
        let (key, version, correlation) = (reader.i16()?, reader.i16()?, reader.i32()?);
        let key = ApiKey::try_from(key).map_err(|()| Malformed::Unsupported { key, version })?;
        let header = Self { key, version, correlation };
        // The client's name keeps the old encoding even in flexible versions.
        let client = reader.string()?.unwrap_or_default();
        let mut reader = Reader::new(reader.rest(), header.is_flexible());
        reader.skip_tags()?;
        Ok((header, client, reader))
    }

    pub fn unsupported(self) -> Malformed {
        Malformed::Unsupported { key: self.key as i16, version: self.version }
    }

    /// Whether this version has varint lengths and tagged fields.
    pub fn is_flexible(self) -> bool {
        self.key.request_header_version(self.version) >= 2
    }
}
