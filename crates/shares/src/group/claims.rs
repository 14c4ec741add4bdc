//! What each member holds, whichever leaders it reads from. A client joins their answers, so one bad record takes all others with it.
//!
//! A last delivery therefore goes only to a member that holds nothing, and that then gets nothing else. A busy member never holds
//! nothing, so one that has been denied a last delivery is *drained*: it gets no other record until somebody has taken that.
//! See `journal/last-deliveries.md`.
//!
//! This is kept in memory only, and a new coordinator learns it from the next saves.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{Moment, PartitionId, TopicId};

use crate::{Claim, Claimant, Company, Grip, Holdings};

#[derive(Default)]
pub struct Claims {
    held: BTreeMap<Claimant, BTreeMap<PartitionId, Held>>,
    /// The same, by partition.
    holders: BTreeMap<PartitionId, Vec<Claimant>>,
    /// The members that have a last delivery, or are drained for one.
    reserved: BTreeMap<Claimant, Reservation>,
    /// The partitions whose locks were granted by an earlier coordinator, and when those have ended unless we hear of them.
    unheard: Option<(BTreeSet<PartitionId>, Moment)>,
}

/// The most that a member has of one partition.
#[derive(Clone, Copy)]
struct Held {
    company: Company,
    is_renewed: bool,
    /// Unless a later save says more. Its leader may never speak again.
    until: Moment,
}

#[derive(Clone, Copy)]
struct Reservation {
    at: PartitionId,
    is_served: bool,
    until: Moment,
}

impl Claims {
    pub fn after_load(partitions: BTreeSet<PartitionId>, until: Moment) -> Self {
        Self { unheard: Some((partitions, until)), ..Self::default() }
    }

    /// Its leader has no locks but those that it will tell of.
    pub fn note_heard(&mut self, now: Moment, id: PartitionId) {
        self.unheard.take_if(|(partitions, until)| {
            partitions.remove(&id);
            partitions.is_empty() || *until <= now
        });
    }

    pub fn forget_topics(&mut self, now: Moment, is_gone: impl Fn(TopicId) -> bool) {
        for id in Vec::from_iter(self.holders.keys().copied().filter(|id| is_gone(id.topic))) {
            self.replace(now, id, &Holdings::default(), now);
        }
    }

    /// These are all that the partition has now. Returns the claims that are denied.
    pub fn replace(
        &mut self,
        now: Moment,
        id: PartitionId,
        holdings: &Holdings,
        until: Moment,
    ) -> Vec<Claim> {
        self.note_heard(now, id);
        let former = self.holders.remove(&id).unwrap_or_default();
        former.iter().for_each(|&by| self.release(by, id));
        let still_waits = |it: &Reservation| !it.is_served && holdings.is_last_delivery_next;
        self.reserved.retain(|_, it| now < it.until && (it.at != id || still_waits(it)));

        let (promised, out) = holdings.claims.iter().partition::<Vec<_>, _>(|it| it.1 == Grip::Promised);
        out.into_iter().for_each(|&(claim, grip)| self.grant(claim, grip, id, until));
        let (mut denied, mut is_taken) = (Vec::new(), false);
        for &(claim, grip) in promised {
            if self.allows(now, claim, id) {
                self.grant(claim, grip, id, until);
                is_taken |= claim.company == Company::None;
                continue;
            }
            denied.push(claim);
            // An earlier save may have granted it, and the records may leave on that answer.
            if former.binary_search(&claim.by).is_ok() {
                self.grant(Claim { company: Company::Any, ..claim }, grip, id, until);
            }
            if claim.company == Company::None && self.unheard.is_none() {
                self.reserved.entry(claim.by).or_insert(Reservation { at: id, is_served: false, until });
            }
        }
        // No save tells that it has left.
        if is_taken {
            self.reserved.retain(|_, it| it.at != id || it.is_served);
        }
        if let Some(holders) = self.holders.get_mut(&id) {
            holders.sort_unstable();
        }
        denied
    }

    fn allows(&self, now: Moment, Claim { by, company }: Claim, id: PartitionId) -> bool {
        let held = || self.held.get(&by).into_iter().flatten().filter(|(_, it)| now < it.until);
        let reservation = self.reserved.get(&by);
        // One slow record must hold up no other, so nobody is drained who has renewed a lock.
        let is_reserved = reservation.is_some_and(|it| it.is_served || !held().any(|(_, it)| it.is_renewed));
        match company {
            Company::None => self.unheard.is_none() && held().next().is_none(),
            _ if is_reserved => false,
            Company::FreshOnly => held().all(|(&at, it)| at == id || it.company == Company::Any),
            Company::Any => true,
        }
    }

    fn grant(&mut self, Claim { by, company }: Claim, grip: Grip, id: PartitionId, until: Moment) {
        let held = self.held.entry(by).or_default().entry(id).or_insert_with(|| {
            self.holders.entry(id).or_default().push(by);
            Held { company, is_renewed: false, until }
        });
        held.company = held.company.max(company);
        held.is_renewed |= grip == Grip::Renewed;
        if company == Company::None {
            self.reserved.insert(by, Reservation { at: id, is_served: true, until });
        }
    }

    fn release(&mut self, by: Claimant, id: PartitionId) {
        let held = self.held.get_mut(&by).expect("both maps have each holding");
        held.remove(&id);
        if held.is_empty() {
            self.held.remove(&by);
        }
    }
}
