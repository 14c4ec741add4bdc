//! Model checks of the rules that let Shoal survive a disk that forgets.
//!
//! These are models of the design, and share no code with the broker; the simulator tests the code.
//! Each can be run with one rule switched off, to show that the rule is needed and that the check can fail.

pub mod generations;
pub mod histories;
pub mod late_requests;
mod list;
pub mod read_barrier;
pub mod replicas;
pub mod tiers;
pub mod transactions;
mod verdict;
pub mod voters;

pub use verdict::Verdict;
