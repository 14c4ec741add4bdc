//! When to connect to another broker, and for how long to wait. The server and the simulator each bring their own sockets.

mod dials;
mod routes;

pub use self::dials::{Attempt, DialStep, Dials};
pub use self::routes::Routes;
