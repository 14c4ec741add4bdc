//! Which brokers should hold the metadata quorum.
//!
//! Seats are filled in order of claim, and no rack gets more than its quota. The quota counts racks that
//! are down, so their absence never hands another a majority.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Threshold, threshold};
use shoal_metadata::{Broker, Duty, Image};

use crate::history::History;
use crate::words;

/// Longer than a restart takes.
const REPLACE_AFTER: Threshold<Duration> = threshold!(
    "controller: time before a voter is replaced",
    Duration::from_secs(10),
    Duration::from_millis(300)
);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Controller,
    Voter,
    BrieflyDown,
    Newcomer,
    /// Draining, or long down or demoted. It keeps its seat only if nobody else may take it.
    Placeholder,
}

pub fn choose(now: Moment, image: &Image, history: &History, current: &[BrokerId]) -> Vec<BrokerId> {
    let is_recent = |id| now - history.unchanged_since(id) < REPLACE_AFTER.get();
    let claim = |broker: &Broker| match current.contains(&broker.id()) {
        false => (broker.duty == Duty::Serving && !broker.draining).then_some(Claim::Newcomer),
        true if broker.draining => Some(Claim::Placeholder),
        true if broker.id() == history.me => Some(Claim::Controller),
        true if broker.is_live() && !broker.duty.is_demoted() => Some(Claim::Voter),
        true if is_recent(broker.id()) => Some(Claim::BrieflyDown),
        true => Some(Claim::Placeholder),
    };
    let claims: Vec<_> = image.brokers().filter_map(|broker| Some((claim(broker)?, broker))).collect();

    let mut racks = BTreeMap::<_, usize>::new();
    for broker in image.brokers().filter(|broker| !broker.draining) {
        *racks.entry(broker.rack()).or_default() += 1;
    }
    let fits =
        |seats: usize, quota: usize| racks.values().map(|&size| size.min(quota)).sum::<usize>() >= seats;
    // Three voters that survive any rack's loss are better than five that do not.
    let plans = [(5, 2), (3, 1), (5, 3), (5, 5), (3, 2), (3, 3), (2, 2), (1, 1)];
    let mut possible = plans.into_iter().filter(|&(seats, quota)| fits(seats, quota));
    let chosen = possible.find_map(|(seats, quota)| fill(&claims, seats, quota));

    let founders_are_registering = current.iter().any(|&id| image.broker(id).is_none() && is_recent(id));
    let can_commit =
        |voters: &Vec<_>| 2 * voters.iter().filter(|&&id| image.is_live(id)).count() > voters.len();
    let chosen = chosen.filter(|voters| can_commit(voters) && !founders_are_registering);
    let mut voters = chosen.unwrap_or_else(|| current.to_vec());
    voters.sort_unstable();
    voters
}

/// `None` if nothing changes.
pub fn describe(image: &Image, current: &[BrokerId], wanted: &[BrokerId]) -> Option<String> {
    let why = |id: &BrokerId| match image.broker(*id) {
        Some(broker) if broker.draining => format!("; broker {id} is draining"),
        Some(broker) if broker.duty.is_demoted() => format!("; broker {id} is demoted"),
        Some(broker) if broker.is_live() => format!("; broker {id} makes way, to spread them over racks"),
        _ => format!("; broker {id} has been down for over {} s", REPLACE_AFTER.get().as_secs()),
    };
    let reasons: String = current.iter().filter(|id| !wanted.contains(id)).map(why).collect();
    (wanted.len() != current.len() || !reasons.is_empty())
        .then(|| format!("the voters are to be {}{reasons}", words::brokers(wanted)))
}

fn fill(claims: &[(Claim, &Broker)], seats: usize, quota: usize) -> Option<Vec<BrokerId>> {
    let mut chosen: Vec<&Broker> = Vec::new();
    while chosen.len() < seats {
        let rack_mates =
            |broker: &Broker| chosen.iter().filter(|other| other.rack() == broker.rack()).count();
        let open = claims.iter().filter(|(_, broker)| {
            rack_mates(broker) < quota && chosen.iter().all(|other| other.id() != broker.id())
        });
        let (_, next) = open.min_by_key(|(claim, broker)| (*claim, rack_mates(broker)))?;
        chosen.push(next);
    }
    Some(chosen.into_iter().map(Broker::id).collect())
}
