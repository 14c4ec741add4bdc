//! A password or a right that is taken away lives on at the brokers that have not heard of it.

use std::sync::Mutex;

use anyhow::{Result, bail};
use kafka_protocol::ResponseError;
use shoal_client::check;

/// The gravest that the answers have said of such brokers, and whether those can still serve records.
#[derive(Default)]
pub struct Unheard(Mutex<Option<(bool, String)>>);

impl Unheard {
    /// As [`check`], but a change that was made passes, so that a command's other steps are made too.
    pub fn check(&self, code: i16, message: Option<&str>) -> shoal_client::Result<()> {
        let may_serve = code == ResponseError::NotEnoughReplicasAfterAppend.code();
        if !may_serve {
            check(code, message)?;
        }
        let mut gravest = self.0.lock().unwrap();
        *gravest =
            gravest.take().max(message.filter(|it| !it.is_empty()).map(|it| (may_serve, it.to_owned())));
        Ok(())
    }

    pub fn tell(self) -> Result<()> {
        match self.0.into_inner().unwrap() {
            Some((true, message)) => bail!(message),
            Some((false, message)) => eprintln!("warning: {message}"),
            None => {}
        }
        Ok(())
    }
}
