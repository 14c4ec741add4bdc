//! Getting what is committed to every broker.
//!
//! Entries are pushed down a `tree`. Whoever hears of one that it lacks pulls it (`catch_up`). The
//! controller's `pulse` takes the same tree once a second, and a broker that is outside the tree or misses the
//! pulse goes `calling` for news.

mod calling;
mod catch_up;
mod pulse;
mod relay;
mod tree;

pub use self::calling::Calling;
pub use self::catch_up::{CatchUp, Push};
pub use self::pulse::Pulses;
pub use self::relay::Relay;
