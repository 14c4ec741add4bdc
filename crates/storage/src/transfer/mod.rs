//! The jobs of a *transfer*, which copies old batches from one broker's segments to another's.
//!
//! They travel as *ranges*: batches end to end, in one buffer. Only these jobs look inside, so what a range costs the thread
//! that decides does not depend on how many batches it has.

mod reading;
mod writing;

pub use self::reading::LoadedRange;
pub(crate) use self::reading::RangeLoad;
pub use self::writing::ReceivedRange;
pub(crate) use self::writing::{Draft, Step, Task};
