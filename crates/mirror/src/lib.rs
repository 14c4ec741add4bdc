//! Copies a cluster with every record at its offset: into another cluster, into a backup, and out of one.
//!
//! - `flow`: moves batches from any [source](ends::Source) to any [sink](ends::Sink). It keeps no state of its own: it asks
//!   the sink where it ends, and goes on from there.
//! - `session`: one term of a mirror. It drives the state machines of `shoal-cuts`, which keep each transaction whole.
//! - `cluster`, `backup`: the two kinds of end. A cluster that is a source may be Kafka.
//! - `catalog`, `plan`: all that a cluster has besides records, and the steps that give it to another.
//! - `mirror`, `status`, `verify`, `promote`: what the commands do with these.

mod backup;
mod catalog;
mod closing;
mod cluster;
mod commits;
mod ends;
mod flow;
mod mirror;
mod plan;
mod promote;
mod session;
mod status;
mod uncopied;
mod verify;

pub use backup::{Reach, Store, Summary, Wanted};
pub use catalog::Selection;
pub use cluster::Cluster;
pub use flow::Progress;
pub use mirror::{Mirror, News, first_and_count};
pub use plan::{Options, Preview};
pub use promote::{Force, Promoted, promote_by_force};
pub use status::{Status, TopicStatus, status};
pub use verify::Verdict;

/// How many topics, groups or partitions are dealt with at once, where each takes requests of its own.
const AT_ONCE: usize = 16;

/// The outcomes come in the order of the items.
async fn at_once<I: IntoIterator, F: Future>(items: I, work: impl FnMut(I::Item) -> F) -> Vec<F::Output> {
    use futures_util::StreamExt;
    let numbered = items.into_iter().map(work).enumerate().map(|(at, work)| async move { (at, work.await) });
    let pending = Vec::from_iter(numbered);
    let mut done: Vec<_> = futures_util::stream::iter(pending).buffer_unordered(AT_ONCE).collect().await;
    done.sort_by_key(|&(at, _)| at);
    done.into_iter().map(|(_, outcome)| outcome).collect()
}
