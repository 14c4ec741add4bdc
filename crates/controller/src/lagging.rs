//! Brokers that answer later than their peers.
//!
//! A lagging broker keeps its leaderships, so a stall that passes moves none. One entry takes it out of every ISR that
//! can spare it, by the same step as drops a dead follower. Its leaders go on feeding it, and take it back when they
//! need it or when it is prompt again. If it stays slow it is demoted, like a broker whose own work is late.

use shoal_base::{BrokerId, Lag, Promptness, Sender, Stall, Work, mark};
use shoal_metadata::{Record, Standing};

use crate::draft::Draft;
use crate::words;

/// Records who lags and who no longer does, and returns those that should be demoted.
pub fn judge(draft: &mut Draft, findings: &[(Sender, Promptness)]) -> Vec<(Sender, Stall)> {
    let mut slow = Vec::new();
    for &(who, finding) in findings {
        let Some(broker) = draft.image().broker(who.id).filter(|it| it.incarnation() == who.incarnation)
        else {
            continue;
        };
        match (finding, broker.lagging) {
            (Promptness::Prompt, Some(_)) => {
                mark!("controller: a lagging broker is prompt again");
                draft.push(Record::LagChanged(who.id, None));
                if draft.image().is_live(who.id) {
                    draft.note(format!("broker {} no longer lags", who.id));
                }
            }
            (Promptness::Lagging(lag), None) if draft.image().can_sideline(who.id) => {
                sideline(draft, who.id, lag)
            }
            (Promptness::StaysSlow { lag, lasted }, Some(_)) if !broker.duty.is_demoted() => {
                draft.push(Record::LagChanged(who.id, Some(lag)));
                slow.push((who, Stall { work: Work::Answering, lasted, oldest_job: lag.took }));
            }
            _ => {}
        }
    }
    slow
}

/// Every ISR keeps as many live and trusted members as its topic's writes need, and never fewer than two.
fn sideline(draft: &mut Draft, lagging: BrokerId, lag: Lag) {
    mark!("controller: a broker lags");
    draft.push(Record::LagChanged(lagging, Some(lag)));
    let (image, mut left) = (draft.image().clone(), 0);
    // After a blackout the members that would remain only look live. Leaders, who hear them, may still shrink.
    let may_shrink = !draft.history.is_after_blackout(draft.now());
    for topic in image.topics().filter(|_| may_shrink) {
        for (id, before) in topic.partitions() {
            let Some(place) = before.replicas.iter().position(|it| it.broker == lagging && it.is_in_sync())
            else {
                continue;
            };
            let remaining = before.replicas.iter().filter(|it| it.broker != lagging && draft.can_lead(it));
            if before.leader.is_some_and(|leader| leader != lagging)
                && remaining.count() >= before.least_in_sync().max(topic.config.min_in_sync)
            {
                let mut after = before.clone();
                after.replicas[place].standing = Standing::Behind;
                draft.change(id, before, after);
                left += 1;
            }
        }
    }
    draft.note(format!(
        "broker {lagging} lags: {lag}; it left the ISR of {}",
        words::count(left, "partition")
    ));
}
