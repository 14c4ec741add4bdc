//! The controller's decisions, as people read them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub unix_ms: i64,
    /// What was decided, and on what evidence.
    pub text: String,
    /// It answers a failure, or risks a loss.
    pub trouble: bool,
    /// From deciding until committing. A later record adds it, and only to trouble.
    pub took: Option<Duration>,
}

impl Event {
    pub fn new(unix_ms: i64, text: String) -> Self {
        Self { unix_ms, text, trouble: false, took: None }
    }

    pub fn of_trouble(unix_ms: i64, text: String) -> Self {
        Self { trouble: true, ..Self::new(unix_ms, text) }
    }
}
