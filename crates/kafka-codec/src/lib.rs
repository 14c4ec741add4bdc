//! Kafka's wire format, safe to use on a stranger's bytes.
//!
//! Messages come from the `kafka-protocol` library, which is generated from Kafka's own schemas, and are
//! [`decode`]d on a budget. The few that make up nearly all traffic skip its owned structures, and use
//! a [`Reader`] and a [`Writer`] directly.

mod budget;
mod header;
mod reader;
mod writer;

pub use budget::{Decoded, Density, decode};
pub use header::Header;
pub use kafka_protocol::protocol::{Decodable, Encodable, Request, StrBytes};
pub use kafka_protocol::{ResponseError as ErrorCode, messages};
pub use reader::Reader;
pub use writer::Writer;

/// A request that cannot be answered, so its connection must be closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the request is cut short, or a length in it is wrong")]
    Length,
    #[error("version {version} of API {key} is not supported")]
    Unsupported { key: i16, version: i16 },
    #[error("the request cannot be decoded: {0}")]
    Undecodable(String),
    #[error("a field of the request is longer than {limit} bytes")]
    LongField { limit: usize },
    #[error("the request is longer than {limit} bytes")]
    LongRequest { limit: usize },
    #[error("it has not logged in")]
    Premature,
}
