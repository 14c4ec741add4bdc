//! PLAIN (RFC 4616): one message, with the password in it.

use crate::{Error, Password};

pub const MECHANISM: &str = "PLAIN";

pub fn write(user: &str, password: &Password) -> Vec<u8> {
    [&b""[..], user.as_bytes(), &password.0].join(&0)
}

pub fn read(message: &[u8]) -> Result<(&str, Password), Error> {
    let text = str::from_utf8(message).map_err(|_| Error::Malformed)?;
    match text.splitn(4, '\0').collect::<Vec<_>>()[..] {
        [_, "", _] | [_, _, ""] => Err(Error::Malformed),
        [acting_as, user, password] if acting_as.is_empty() || acting_as == user => {
            Ok((user, Password::new(password)))
        }
        [_, _, _] => Err(Error::Impersonation),
        _ => Err(Error::Malformed),
    }
}
