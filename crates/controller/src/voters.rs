//! Which brokers should hold the metadata quorum.
//!
//! Seats are filled in order of claim, and no rack gets more than its quota. The quota counts racks that
//! are down, so their absence never hands another a majority.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Threshold, threshold};
use shoal_metadata::{Broker, Fitness, Image, Task};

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

pub fn choose<'a>(now: Moment, image: &'a Image, history: &History, current: &[BrokerId]) -> Vec<BrokerId> {
    let is_recent = |broker| now < history.unchanged_for(broker, REPLACE_AFTER.get());
    let claim = |broker: &'a Broker| match current.contains(&broker.id()) {
        false => broker.may(Task::FillGap).then_some(Claim::Newcomer),
        true if broker.draining => Some(Claim::Placeholder),
        true if broker.id() == history.me => Some(Claim::Controller),
        // A majority does not wait for a voter that is merely slow, so replacing that one would gain nothing.
        true if broker.fitness() > Fitness::Stalled => Some(Claim::Voter),
        true if is_recent(broker) => Some(Claim::BrieflyDown),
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

    // One founder waits for a second however long that takes, so that no disk says that it was the only voter.
    let may_wait = now - history.term_began < REPLACE_AFTER.get() || image.brokers().count() < 2;
    let founders_are_registering = may_wait && current.iter().any(|&id| image.broker(id).is_none());
    let can_commit = |voters: &[_]| 2 * voters.iter().filter(|&&id| image.is_live(id)).count() > voters.len();
    // A voter that is stopping still helps to finish a change, and can leave anchors behind only after that.
    let is_no_worse =
        |voters: &[_]| can_commit(voters) || matches!(current.len(), 4 | 6) && !can_commit(current);
    // A broker in maintenance may stop at any moment, so a majority that can spare it is not given up for one that cannot.
    let can_spare =
        |voters: &[_]| 2 * voters.iter().filter(|&&id| image.is_in_maintenance(id)).count() < voters.len();
    let keeps_leaves =
        |voters: &[_]| can_spare(voters) || !can_spare(current) || matches!(current.len(), 4 | 6);
    let chosen =
        chosen.filter(|voters| is_no_worse(voters) && keeps_leaves(voters) && !founders_are_registering);
    let mut voters = chosen.unwrap_or_else(|| current.to_vec());
    voters.sort_unstable();
    voters
}

/// `None` if nothing changes.
pub fn describe(image: &Image, current: &[BrokerId], wanted: &[BrokerId]) -> Option<String> {
    let why = |id: &BrokerId| match image.broker(*id) {
        Some(broker) if broker.draining => format!("; broker {id} is draining"),
        Some(broker) if broker.fitness() == Fitness::Stalled => format!("; broker {id} is demoted"),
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
