//! A request on its way from the socket to its handler.

use std::fmt;

use bytes::Bytes;
use shoal_wire::messages::ApiKey;
use shoal_wire::{Header, Malformed};

use crate::cluster::TooNew;
use crate::handler::Handler;
use crate::security::is_for_strangers;
use crate::table;

pub struct Request {
    pub(crate) header: Header,
    pub(crate) handler: Box<dyn Handler>,
}

impl Request {
    /// Decodes a frame, given without its length, and checks any records in it.
    pub fn parse(frame: Bytes) -> Result<Self, Malformed> {
        let (header, _client, body) = Header::read(&frame)?;
        match table::parser(header) {
            Some(parse) => Ok(Self { header, handler: parse(header, body, &frame)? }),
            None if header.key == ApiKey::ApiVersions => {
                Ok(Self { header: Header { version: 0, ..header }, handler: Box::new(TooNew) })
            }
            None => Err(header.unsupported()),
        }
    }

    /// For a stranger, who must not be able to have records unpacked and checked.
    pub fn parse_login(frame: Bytes) -> Result<Self, Malformed> {
        if is_for_strangers(Header::read(&frame)?.0.key) {
            Self::parse(frame)
        } else {
            Err(Malformed::Premature)
        }
    }

    /// Whether it may be handled while earlier requests of its connection wait for their answers.
    pub fn pipelines(&self) -> bool {
        self.header.key == ApiKey::Produce
    }
}

/// Bodies are left out: they hold what people would not want in a log.
impl fmt::Debug for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} v{} #{}", self.header.key, self.header.version, self.header.correlation)
    }
}
