//! The controller's decisions, as people read them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub unix_ms: i64,
    /// What was decided, and on what evidence.
    pub text: String,
}
