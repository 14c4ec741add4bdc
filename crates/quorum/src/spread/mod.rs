//! Getting what is committed to every broker.
//!
//! Entries are pushed down a `tree`. Whoever hears of one that it lacks pulls it (`catch_up`). The
//! controller's `heartbeat` takes the same tree once a second, and a broker that is outside the tree or misses the
//! heartbeat goes `calling` for news.

mod calling;
mod catch_up;
mod heartbeat;
mod relay;
mod tree;

pub use self::calling::Calling;
pub use self::catch_up::{CatchUp, Push};
pub use self::heartbeat::ControllerHeartbeats;
pub use self::relay::Relay;
