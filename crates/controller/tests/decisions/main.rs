//! The controller, driven through its public interface by a make-believe cluster.

mod admin;
mod chaos;
mod failover;
mod floating;
mod placement;
mod repair;
mod scale;
mod voters;
mod world;
