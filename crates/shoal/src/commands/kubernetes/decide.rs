//! Which pods may be evicted, and which outdated one goes next. The chart's disruption budgets select pods by these verdicts,
//! and an upgrade evicts as a node's drain does, so the API server keeps both to one pod at a time.

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    CanStop {
        in_maintenance: bool,
    },
    /// The broker's own reason, or why it gave no answer.
    Cannot(String),
    /// The cluster does without it already, or it has no process.
    Down,
}

#[derive(Clone, Debug)]
pub struct Broker {
    pub id: i32,
    pub answer: Answer,
    pub is_ready: bool,
    pub is_terminating: bool,
    pub is_outdated: bool,
    pub revision: String,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Its budget lets a ready pod go only while every pod is ready and has this verdict, and an unready one at any time.
    Yes,
    /// It has the controller's leave, and no budget selects it.
    InMaintenance,
    /// Its budget lets nothing go. That also holds for a pod without a label.
    No(String),
}

impl Verdict {
    pub fn label(&self) -> &'static str {
        match self {
            Self::Yes => "yes",
            Self::InMaintenance => "maintenance",
            Self::No(_) => "no",
        }
    }

    pub fn reason(&self) -> Option<&str> {
        if let Self::No(reason) = self { Some(reason) } else { None }
    }
}

pub fn verdict(broker: &Broker, all: &[Broker]) -> Verdict {
    // An answer counts on every other broker that is up, though no budget may be keeping that one.
    let others = || all.iter().filter(|it| it.id != broker.id && it.answer != Answer::Down);
    let (stopping, unready) = (others().find(|it| it.is_terminating), others().find(|it| !it.is_ready));
    match (&broker.answer, stopping, unready) {
        (Answer::Down, ..) => Verdict::Yes,
        (Answer::Cannot(reason), ..) => Verdict::No(reason.clone()),
        (_, Some(other), _) => Verdict::No(format!("broker {} is stopping", other.id)),
        (Answer::CanStop { in_maintenance: true }, ..) => Verdict::InMaintenance,
        (_, _, Some(other)) => Verdict::No(format!("broker {} is not ready", other.id)),
        _ => Verdict::Yes,
    }
}

/// Those that serve nobody go first, since the others wait for them. That also takes back a broken upgrade.
pub fn next_to_replace(all: &[Broker]) -> Option<&Broker> {
    let is_at_work = |it: &Broker| it.is_ready && it.answer == Answer::CanStop { in_maintenance: false };
    let outdated = all.iter().filter(|it| it.is_outdated && !it.is_terminating);
    let free = outdated.filter(|it| verdict(it, all).reason().is_none() && !has_the_better_revision(it, all));
    free.max_by_key(|it| (!is_at_work(it), it.id))
}

/// While a pod of the newest revision is not ready, that revision may be broken. A pod is then given it only if it runs
/// somewhere, and the pod's own runs nowhere else: after a rollback, the good pods may be waiting for the broken one.
fn has_the_better_revision(broker: &Broker, all: &[Broker]) -> bool {
    let others = || all.iter().filter(|it| it.id != broker.id);
    let running = || others().filter(|it| it.answer != Answer::Down && !it.is_terminating);
    let is_in_doubt = others().any(|it| it.is_terminating || !it.is_outdated && !it.is_ready);
    is_in_doubt && (running().any(|it| it.revision == broker.revision) || running().all(|it| it.is_outdated))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each broker is some words. Gives their labels, and the next to be replaced.
    fn decide(brokers: [&str; 3]) -> ([&'static str; 3], Option<i32>) {
        let all = Vec::from_iter((0..).zip(brokers).map(|(id, words)| Broker {
            id,
            answer: match words {
                _ if words.contains("down") => Answer::Down,
                _ if words.contains("needed") => Answer::Cannot("needed".into()),
                _ => Answer::CanStop { in_maintenance: words.contains("maintenance") },
            },
            is_ready: !words.contains("unready") && !words.contains("down"),
            is_terminating: words.contains("terminating"),
            is_outdated: words.contains("old"),
            revision: words.contains("old").to_string(),
        }));
        ([0, 1, 2].map(|id| verdict(&all[id], &all).label()), next_to_replace(&all).map(|it| it.id))
    }

    #[test]
    fn a_cluster_that_is_well_and_current_loses_no_pod() {
        assert_eq!(decide(["", "", ""]), (["yes"; 3], None));
    }

    #[test]
    fn an_upgrade_waits_from_the_eviction_until_the_broker_is_ready() {
        assert_eq!(decide(["old", "old", "old"]), (["yes"; 3], Some(2)));
        assert_eq!(decide(["old", "old", "old terminating"]), (["no", "no", "yes"], None));
        assert_eq!(decide(["old needed", "old needed", "down"]), (["no", "no", "yes"], None));
        assert_eq!(decide(["old", "old", "unready"]), (["no", "no", "yes"], None));
        assert_eq!(decide(["old", "old", ""]), (["yes"; 3], Some(1)));
    }

    #[test]
    fn a_broken_pod_is_replaced_before_those_that_work() {
        assert_eq!(decide(["old down", "old needed", "old"]), (["yes", "no", "yes"], Some(0)));
    }

    /// `journal/bugs/broken-upgrade-spreads-to-a-broker-that-crashes.md`
    #[test]
    fn an_upgrade_that_has_stopped_at_a_pod_spreads_to_no_other() {
        for first in ["down", "unready", "old terminating"] {
            assert_eq!(decide(["old needed unready", "old down", first]).1, None);
            assert_eq!(decide(["old", "old maintenance", first]).1, None);
        }
        assert_eq!(decide(["old down", "old down", "down"]).1, None);
    }

    #[test]
    fn a_rollback_replaces_broken_pods_although_the_good_ones_have_no_quorum() {
        assert_eq!(decide(["needed unready", "down", "old down"]).1, Some(2));
        assert_eq!(decide(["needed unready", "old down", "old down"]).1, Some(2));
        assert_eq!(decide(["old down", "old down", "old down"]).1, Some(2));
    }

    #[test]
    fn two_unready_brokers_are_not_both_let_go() {
        assert_eq!(decide(["old unready", "old unready", "old"]), (["no"; 3], None));
    }

    #[test]
    fn maintenance_frees_one_pod_unless_another_is_just_stopping() {
        let expected = (["maintenance", "no", "no"], Some(0));
        assert_eq!(decide(["old maintenance", "old needed", "old needed unready"]), expected);
        assert_eq!(decide(["old maintenance", "terminating", ""]), (["no", "yes", "no"], None));
    }
}
