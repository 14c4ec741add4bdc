//! Brokers that answer, but do not get their work done.
//!
//! Such a broker is not fenced, because it may be all that some partition has. It stays live, and each partition
//! does without it if it can: `leadership::settle` moves leaders only to serving brokers, and shrinks an ISR only
//! while enough members remain. So no number of demotions takes away a partition's last leader or its second copy.

use rustc_hash::FxHashMap;
use shoal_base::{BrokerId, Sender, Stall, Work, mark};
use shoal_metadata::{Duty, Partition, Record, Replica};

use crate::brokers;
use crate::draft::Draft;

/// An event gives the evidence against this many brokers, and only counts the rest.
const MOST_NAMED: usize = 4;

/// Returns those that were demoted.
pub fn demote(draft: &mut Draft, stalled: &[(Sender, Stall)]) -> Vec<BrokerId> {
    let (mut demoted, mut findings) = (Vec::new(), Vec::new());
    for &(Sender { id, incarnation, .. }, Stall { work, lasted, .. }) in stalled {
        let broker = draft.image().broker(id).filter(|broker| broker.incarnation() == incarnation);
        if let Some(broker) = broker.filter(|broker| broker.duty.can_be_demoted_for(work)) {
            let evidence = broker.lagging.filter(|_| work == Work::Answering).map(|lag| format!(" ({lag})"));
            draft.push(Record::DutyChanged(id, Duty::Demoted(work)));
            mark!("controller: a broker is demoted for its journal", if work == Work::Journal);
            mark!("controller: a broker is demoted for its segments", if work == Work::Segments);
            mark!("controller: a broker is demoted for its reads", if work == Work::Reads);
            mark!("controller: a broker is demoted for its metadata disk", if work == Work::MetadataDisk);
            mark!("controller: a broker is demoted for lack of metadata", if work == Work::Metadata);
            mark!("controller: a broker is demoted for being slower than its peers", if work == Work::Answering);
            demoted.push(id);
            findings.push(format!(
                "broker {id} demoted: too slow at {} for {} s{}",
                work.in_words(),
                lasted.as_secs(),
                evidence.unwrap_or_default()
            ));
        }
    }
    if demoted.len() > MOST_NAMED {
        findings.truncate(MOST_NAMED);
        findings.push(format!("{} more demoted", demoted.len() - MOST_NAMED));
    }
    if !demoted.is_empty() {
        let tally = brokers::sweep(draft, &demoted.iter().copied().collect(), &FxHashMap::default());
        draft.note_trouble(format!("{}{tally}", findings.join("; ")));
    }
    demoted
}

/// A demoted broker still leads a settled partition only if every serving member of the ISR has restarted, and it
/// may be unable to vouch for them. If two of them have their disks, the partition gets a leaderless epoch instead,
/// in which they can vouch for each other, just as they would if the leader were dead.
pub fn make_way_for_restarted(draft: &Draft, partition: &mut Partition) {
    let can_vouch =
        |it: &&Replica| it.is_in_sync() && it.missing_disk.is_none() && draft.is_serving(it.broker);
    if partition.leader.is_some_and(|leader| draft.is_demoted(leader))
        && partition.replicas.iter().filter(can_vouch).count() >= 2
    {
        mark!("controller: a demoted leader makes way for restarted replicas");
        partition.leader = None;
    }
}
