//! Failures told as stories, over the real code. Each first shows that its danger really arose.
//!
//! The numbered executions are those of `docs/design.md`, section 8. Every check of the seeded runs applies
//! throughout, and at the end the cluster is healed and everything is read again.

mod absentees;
mod ages;
mod answers;
mod blank_disks;
mod bounds;
mod calm;
mod cast;
mod cleanup;
mod cuts;
mod damage;
mod deletion;
mod early_commits;
mod excuses;
mod floating;
mod floods;
mod follower_reads;
mod forgotten_uploads;
mod full_disks;
mod going_on;
mod histories;
mod last_writes;
mod late_requests;
mod load;
mod lost_decisions;
mod lost_leaders;
mod moves;
mod namesakes;
mod old_age;
mod old_settings;
mod open_bugs;
mod operators;
mod order;
mod own_word;
mod quotas;
mod reading;
mod refusals;
mod replicas;
mod restores;
mod revocations;
mod slow_brokers;
mod slowest_waits;
mod stalls;
mod starvation;
mod store_owner;
mod tiers;
mod tiers_deletion;
mod tiers_leftovers;
mod transactions;
mod transfers;
mod upgrades;
mod voters;
mod without_udp;
mod write_stalls;
