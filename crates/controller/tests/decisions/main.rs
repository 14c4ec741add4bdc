//! The controller, driven through its public interface by a make-believe cluster.

mod absentees;
mod admin;
mod chaos;
mod failover;
mod fencing_tokens;
mod floating;
mod health;
mod load;
mod maintenance;
mod placement;
mod repair;
mod room;
mod scale;
mod terms;
mod traffic;
mod twins;
mod versions;
mod voters;
mod world;
