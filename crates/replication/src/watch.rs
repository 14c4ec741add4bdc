//! The one timer of replication. While anything is outstanding it fires every few tens of milliseconds,
//! looks at just those partitions, and gathers what they need from the controller into a few requests.

use shoal_base::{LeaderEpoch, PartitionId};
use shoal_metadata::{InSyncProposal, LogReport, Request, Standing};

use crate::Replicas;
use crate::context::Asked;
use crate::notice::{Notice, Output, Refusal};
use crate::patience::{ASK_AGAIN, GIVE_UP, SLOW};
use crate::role::Role;

#[derive(Default)]
pub struct Asks {
    pub proposals: Vec<InSyncProposal>,
    pub resignations: Vec<(PartitionId, LeaderEpoch)>,
    pub needs_echo: bool,
    reports: Vec<LogReport>,
    damage: Vec<PartitionId>,
}

#[derive(Default)]
pub struct Damage {
    asked: Asked,
    /// We won an election with records that we cannot pass on, so we must lose the next.
    yields: bool,
}

impl Asks {
    fn into_requests(self) -> impl Iterator<Item = Request> {
        fn any<T>(items: Vec<T>, request: fn(Vec<T>) -> Request) -> Option<Request> {
            (!items.is_empty()).then(|| request(items))
        }
        let requests = [
            any(self.proposals, Request::ChangeInSync),
            any(self.resignations, Request::Resign),
            any(self.reports, Request::ReportLogs),
            any(self.damage, Request::ReportDamage),
        ];
        requests.into_iter().flatten()
    }
}

impl Replicas {
    pub(crate) fn needs_review(&self) -> bool {
        let cx = &self.cx;
        !cx.watched.is_empty()
            || !self.damaged.is_empty()
            || (cx.controller.is_none() && !self.partners.is_empty())
            || self.cut_off
            || self.unheard
            || cx.links.need_review()
    }

    pub(crate) fn review(&mut self, outputs: &mut Vec<Output>) {
        self.cx.links.review(&self.cx.clock);
        self.review_isolation();

        let mut asks = Asks::default();
        let mut watched = std::mem::take(&mut self.cx.watched);
        // A partition that changed roles may be listed for each of them.
        watched.sort_unstable();
        watched.dedup();
        watched.retain(|&id| self.review_partition(id, &mut asks));
        self.cx.watched.append(&mut watched);
        self.review_damage(&mut asks);
        if asks.needs_echo && self.echo_asked.again(&self.cx) {
            outputs.push(Output::Ask(Request::Echo(self.cx.rounds)));
        }
        outputs.extend(asks.into_requests().map(Output::Ask));
    }

    fn review_partition(&mut self, id: PartitionId, asks: &mut Asks) -> bool {
        let cx = &mut self.cx;
        match self.roles.get_mut(&id) {
            Some(Role::Leader(leader)) => leader.review(cx, asks),
            Some(Role::Leaderless { epoch, written, asked }) => {
                if cx.store.synced() >= *written && asked.again(cx) {
                    let log = cx.log(id);
                    let yields = self.damaged.get(&id).is_some_and(|damage| damage.yields);
                    let (stamp, end) = if yields { (None, -1) } else { (log.stamp(), log.end()) };
                    asks.reports.push(LogReport { partition: id, epoch: *epoch, stamp, end });
                }
                true
            }
            _ => false,
        }
    }

    /// A damaged copy gives up its standing, but only if another can take over: most of it is still good.
    fn review_damage(&mut self, asks: &mut Asks) {
        let cx = &self.cx;
        self.damaged.retain(|&id, _| cx.store.log(id).is_some_and(|log| log.is_damaged()));
        for (&id, Damage { asked, yields }) in &mut self.damaged {
            *yields |=
                matches!(self.roles.get(&id), Some(Role::Leader(leader)) if leader.strands_a_suspect(cx));
            let replicas = cx.image.partition(id).into_iter().flat_map(|partition| &partition.replicas);
            let trusted = replicas.filter(|r| r.standing == Standing::Trusted && cx.image.is_live(r.broker));
            let (ours, others): (Vec<_>, Vec<_>) =
                trusted.map(|r| r.broker).partition(|&broker| broker == cx.me.id);
            if !ours.is_empty() && (*yields || !others.is_empty()) && asked.again(cx) {
                asks.damage.push(id);
            }
        }
    }

    /// A broker that hears from nobody has probably been replaced, and would never learn of it. It sends
    /// its clients away, to brokers that know.
    fn review_isolation(&mut self) {
        let cx = &mut self.cx;
        let adrift = cx.controller.is_none();
        if adrift && cx.now.at - self.pinged_at >= ASK_AGAIN {
            self.pinged_at = cx.now.at;
            cx.links.peers().for_each(|peer| peer.ping(cx.now.at));
        }
        let shortest_silence = cx.links.peers().map(|peer| peer.silence(&cx.clock)).min();
        self.unheard = shortest_silence.is_some_and(|silence| (2 * SLOW..=GIVE_UP).contains(&silence));
        let cut_off = adrift && shortest_silence > Some(GIVE_UP);
        if cut_off && !self.cut_off {
            tracing::warn!("cut off from the controller and from every peer: sending clients elsewhere");
            for (&id, role) in &mut self.roles {
                if let Role::Leader(leader) = role {
                    leader.fail_waiting(cx, Refusal::NotLeader);
                    cx.notices.push_back(Notice::Readable(id));
                }
            }
        }
        self.cut_off = cut_off;
    }
}
