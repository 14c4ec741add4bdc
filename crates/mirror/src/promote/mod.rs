//! Ending a mirror's hold on its topics, so that producers may write to them.

mod forced;
mod planned;

pub use self::forced::{Force, Promoted, promote_by_force};
