//! What an operator's command says to brokers that serve no cluster yet, and how it chooses what to say.
//!
//! The command asks every broker for a [`Report`], takes the [`Step`] that follows from those, and repeats. An instruction
//! names the runs that reported, so one that is held up does nothing to a broker that has restarted since.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shoal_base::{ClusterId, Sender, or_default};

use crate::listed;

/// Each is answered with a [`Report`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Instruction {
    Report,
    /// Found a cluster, if exactly these runs answer at your join addresses, and you are the first.
    Found(Vec<Sender>),
    /// If you are this run, and wait for word of your copied folder: here it is.
    Adopt(Sender, Copies),
}

/// What only an operator can know about folders whose files are copies.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Copies {
    /// The originals went on afterwards, so decisions and records may be missing.
    Backups,
    /// The originals have not run since, and never will.
    Moved,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub run: Sender,
    pub situation: Situation,
    /// It has yet to serve clients. The server tells this, since the quorum does not know.
    #[serde(deserialize_with = "or_default")]
    pub is_starting: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Situation {
    /// It knows of no cluster, and nor do these runs, which answer at all of its join addresses.
    Empty { seeds: Vec<Sender> },
    /// It waits for this, which may come by itself.
    Unready(String),
    /// It waits for this, and takes part in no founding.
    Barred(String),
    /// It knows of a controller, or votes with its original folder.
    Member(ClusterId),
    /// It knows of no controller, and has no vote or no log of its own.
    Bystander(ClusterId),
    /// A voter on a copied folder, which has met no voter on an original.
    Copied(ClusterId),
}

#[derive(Debug, PartialEq)]
pub enum Step {
    Done(ClusterId),
    Tell(Sender, Instruction),
    /// For the brokers that have not reported, or else for what this sentence says.
    Wait(Option<String>),
    Refuse(String),
}

/// What `shoal init` does next. `has_all` is whether every broker that it was given has reported.
pub fn next_step_of_init(reports: &[Report], has_all: bool) -> Step {
    match clusters(reports)[..] {
        [] if has_all => {}
        [] => return Step::Wait(None),
        [cluster] => return Step::Done(cluster),
        ref several => return refusal_of(several),
    }
    let (mut awaited, mut founder) = (None, None::<&Vec<Sender>>);
    for Report { run, situation, .. } in reports {
        let waits = |what| format!("broker {} at {} is waiting for {what}", run.id, run.address);
        match situation {
            Situation::Barred(what) => return Step::Refuse(waits(what)),
            Situation::Unready(what) => awaited = awaited.or(Some(waits(what))),
            Situation::Empty { seeds } => {
                let is_left_out = |seed: &&Sender| reports.iter().all(|it| it.run.address != seed.address);
                if let Some(seed) = seeds.iter().find(is_left_out) {
                    return Step::Refuse(format!(
                        "the --join of broker {} also names {}; give this command the brokers' whole list",
                        run.id, seed.address
                    ));
                }
                if seeds.first() == Some(run) && founder.is_none_or(|it| run.address < it[0].address) {
                    founder = Some(seeds);
                }
            }
            Situation::Member(_) | Situation::Bystander(_) | Situation::Copied(_) => {}
        }
    }
    match (awaited, founder) {
        (Some(what), _) => Step::Wait(Some(what)),
        (None, Some(seeds)) => Step::Tell(seeds[0], Instruction::Found(seeds.clone())),
        (None, None) => Step::Wait(Some(
            "the first of these brokers is not on its own --join; give them all the same list".to_owned(),
        )),
    }
}

/// What `shoal adopt` does next. One voter is told, and the others then have an original or a controller to go by.
pub fn next_step_of_adopt(reports: &[Report], has_all: bool, copies: Copies) -> Step {
    let waiting = reports.iter().filter(|it| matches!(it.situation, Situation::Copied(_)));
    match (&clusters(reports)[..], waiting.map(|it| it.run).min_by_key(|run| run.address)) {
        _ if !has_all => Step::Wait(None),
        ([], _) => {
            Step::Refuse("none of these brokers has a cluster's metadata; check their --data-dir".to_owned())
        }
        ([_], Some(run)) => match reports.iter().find(|it| matches!(it.situation, Situation::Member(_))) {
            Some(member) => Step::Wait(Some(format!(
                "broker {} has yet to hear from broker {}, which needs no adoption",
                run.id, member.run.id
            ))),
            None => Step::Tell(run, Instruction::Adopt(run, copies)),
        },
        (&[cluster], None) if reports.iter().any(|it| matches!(it.situation, Situation::Member(_))) => {
            Step::Done(cluster)
        }
        ([_], None) => Step::Wait(Some(
            "none of these brokers has a controller or a voter's folder; `shoal status` at a voter gives the whole command"
                .to_owned(),
        )),
        (several, _) => refusal_of(several),
    }
}

fn clusters(reports: &[Report]) -> Vec<ClusterId> {
    let cluster_of = |report: &Report| match report.situation {
        Situation::Member(cluster) | Situation::Bystander(cluster) | Situation::Copied(cluster) => {
            Some(cluster)
        }
        _ => None,
    };
    Vec::from_iter(BTreeSet::from_iter(reports.iter().filter_map(cluster_of)))
}

fn refusal_of(several: &[ClusterId]) -> Step {
    Step::Refuse(format!("these brokers are of different clusters: {}", listed(several)))
}

#[cfg(test)]
shoal_golden::pin!("operator-messages": Instruction, Report);
