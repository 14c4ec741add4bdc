//! What can go wrong with a call, and which of it is worth another try.

use std::io;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::ApiKey;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot connect to {address} ({cause})")]
    Unreachable { address: String, cause: io::Error },
    #[error("the connection broke ({0})")]
    Disconnected(io::Error),
    #[error("TLS failed ({0})")]
    Tls(io::Error),
    #[error("cannot log in: {0}")]
    Login(#[from] shoal_auth::Error),
    #[error("the broker did not answer in time")]
    TimedOut,
    #[error("no broker is known to take this request")]
    NoRoute,
    #[error("the broker lacks the request {}, so it is too old for this, or its cluster version is", api_name(*.0))]
    Unsupported(i16),
    #[error("a message does not follow the Kafka protocol ({0:#})")]
    Protocol(anyhow::Error),
    #[error("the broker is of another release of Shoal, so use its binary for this command ({0})")]
    OtherRelease(serde_json::Error),
    #[error("{}", message.clone().unwrap_or_else(|| format!("the broker answered {code}")))]
    Refused { code: ResponseError, message: Option<String> },
    #[error("an attempt got no clear answer and may have taken effect, so look before you try again: {0}")]
    Unsure(Box<Error>),
}

fn api_name(key: i16) -> String {
    ApiKey::try_from(key).map_or_else(|()| key.to_string(), |name| format!("{name:?}"))
}

impl Error {
    pub fn is_retriable(&self) -> bool {
        match self {
            Self::Unreachable { .. } | Self::Disconnected(_) | Self::TimedOut | Self::NoRoute => true,
            Self::Tls(_) | Self::Login(_) | Self::Unsupported(_) | Self::Protocol(_) => false,
            Self::Refused { code, .. } => code.is_retriable(),
            Self::Unsure(_) | Self::OtherRelease(_) => false,
        }
    }

    /// The Kafka error, if a broker sent one.
    pub fn code(&self) -> Option<ResponseError> {
        match self {
            Self::Refused { code, .. } => Some(*code),
            Self::Unsure(last) => last.code(),
            _ => None,
        }
    }

    pub(crate) fn broken(why: io::Error) -> Self {
        match why.kind() {
            io::ErrorKind::InvalidData => Self::Tls(why),
            // The TLS library's words for a plain hang-up are a link to its manual.
            kind @ io::ErrorKind::UnexpectedEof => Self::Disconnected(kind.into()),
            _ => Self::Disconnected(why),
        }
    }

    pub(crate) fn missing(what: &str) -> Self {
        Self::Protocol(anyhow::anyhow!("the answer lacks {what}"))
    }
}

/// Turns a response's error code, and the message beside it, into a result.
pub fn check(code: i16, message: Option<&str>) -> Result<()> {
    let Some(code) = ResponseError::try_from_code(code) else { return Ok(()) };
    Err(Error::Refused { code, message: message.filter(|text| !text.is_empty()).map(str::to_owned) })
}
