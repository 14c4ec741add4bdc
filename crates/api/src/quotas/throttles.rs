//! What those who have a quota owe. Bytes are paid for in time, and the debt stays with the user or the client id,
//! so connecting again does not cancel it.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Moment, TokenBucket, mark};
use shoal_metadata::{EntityName, QuotaKey, Quotas};
use shoal_status::{Debt, Throttling};

use super::line::{Claim, Line};
use crate::ConnectionId;

/// A client that has been quiet may take a second of its quota at once.
type Bucket = TokenBucket<1000>;

/// How many debtors are named to the operator.
const DEBTORS_NAMED: usize = 10;

/// The clients that share one quota. `None` stands for all users, or all client ids.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Sharers {
    key: QuotaKey,
    user: Option<String>,
    client_id: Option<String>,
    /// Part of the identity, so that a changed quota starts without the debts of the old one.
    rate: NonZero<u64>,
}

impl Sharers {
    fn price(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.rate.get() as f64)
    }
}

/// A quota that holds for a client.
#[derive(Clone)]
pub(crate) struct Throttle(Arc<Sharers>);

impl Throttle {
    pub fn bytes_a_second(&self) -> u64 {
        self.0.rate.get()
    }
}

/// What was last looked up for one connection.
#[derive(Default)]
pub(crate) struct Limits {
    version: u64,
    client_id: Box<[u8]>,
    throttles: [Option<Throttle>; 2],
}

impl Limits {
    pub fn get(&self, key: QuotaKey) -> Option<&Throttle> {
        self.throttles[key as usize].as_ref()
    }
}

#[derive(Default)]
pub(crate) struct Throttles {
    quotas: Quotas,
    /// Grows whenever the quotas may have changed.
    version: u64,
    /// Clients choose their ids, so these must not meet a hash that anyone can work out.
    buckets: BTreeMap<Arc<Sharers>, Bucket>,
    /// When there are this many buckets, the full ones are forgotten.
    sweep_at: usize,
    /// None is empty.
    lines: BTreeMap<Arc<Sharers>, Line>,
    /// The line in which each connection's next write stands, and its ticket.
    places: FxHashMap<ConnectionId, (Arc<Sharers>, u64)>,
    pub counts: Throttling,
}

impl Throttles {
    pub fn handle_quotas(&mut self, quotas: &Quotas) {
        if !self.quotas.is_same_as(quotas) {
            self.quotas = quotas.clone();
            self.version += 1;
        }
    }

    pub fn are_none(&self) -> bool {
        self.quotas.is_empty()
    }

    /// Brings a connection's limits up to date. Without quotas there are none, and this costs one branch.
    pub fn look_up(&self, limits: &mut Option<Box<Limits>>, user: &str, client_id: &[u8]) {
        if self.quotas.is_empty() {
            *limits = None;
            return;
        }
        if limits
            .as_ref()
            .is_some_and(|known| known.version == self.version && *known.client_id == *client_id)
        {
            return;
        }
        let name = String::from_utf8_lossy(client_id);
        let throttles = QuotaKey::ALL.map(|key| {
            let (entity, rate) = self.quotas.find(key, user, &name)?;
            let user = (entity.user != EntityName::Absent).then(|| user.to_owned());
            let client_id = (entity.client_id != EntityName::Absent).then(|| name.to_string());
            Some(Throttle(Arc::new(Sharers { key, user, client_id, rate })))
        });
        *limits = Some(Box::new(Limits { version: self.version, client_id: client_id.into(), throttles }));
    }

    /// How long its clients must take nothing more to be within their quota.
    pub fn debt(&self, now: Moment, Throttle(sharers): &Throttle) -> Duration {
        self.buckets.get(sharers).map_or(Duration::ZERO, |bucket| bucket.debt(now))
    }

    /// How long the connection's next write must be held back before this is asked again. It may go in when it is
    /// its turn and no more than `credit` is owed.
    pub fn hold(
        &mut self,
        now: Moment,
        Throttle(sharers): &Throttle,
        connection: ConnectionId,
        bytes: usize,
        credit: Duration,
    ) -> Duration {
        if self.places.get(&connection).is_some_and(|(of, _)| of != sharers) {
            self.release(connection);
        }
        let bucket = self.buckets.get(sharers).copied().unwrap_or_default();
        if bucket.debt(now) <= credit && !self.lines.contains_key(sharers) {
            return Duration::ZERO;
        }
        let (_, ticket) = self.places.entry(connection).or_insert_with(|| {
            mark!("api: a write far over its quota is held back");
            self.counts.held += 1;
            (sharers.clone(), self.counts.held)
        });
        let claim = Claim { price: sharers.price(bytes), credit };
        let line = self.lines.entry(sharers.clone()).or_default();
        line.wait(now, *ticket, claim, bucket.debt(now), bucket.tokens(now))
    }

    /// The connection's write has gone in, or never will.
    pub fn release(&mut self, connection: ConnectionId) {
        let Some((sharers, ticket)) = self.places.remove(&connection) else { return };
        let line = self.lines.get_mut(&sharers).expect("a place is in a line");
        line.leave(ticket);
        if line.is_empty() {
            self.lines.remove(&sharers);
        }
    }

    /// Returns the debt after these bytes.
    pub fn charge(&mut self, now: Moment, Throttle(sharers): &Throttle, bytes: usize) -> Duration {
        if self.buckets.len() >= self.sweep_at {
            self.buckets.retain(|_, bucket| !bucket.is_full(now));
            self.sweep_at = 2 * self.buckets.len() + 64;
        }
        let bucket = self.buckets.entry(sharers.clone()).or_default();
        bucket.take(now, sharers.price(bytes));
        let debt = bucket.debt(now);
        self.counts.throttled[sharers.key as usize] += u64::from(!debt.is_zero());
        debt
    }

    /// For bytes that were charged and then not stored after all.
    pub fn refund(&mut self, Throttle(sharers): &Throttle, bytes: usize) {
        self.buckets.get_mut(sharers).into_iter().for_each(|bucket| bucket.give_back(sharers.price(bytes)));
    }

    pub fn report(&self, now: Moment) -> Throttling {
        let debts = self.buckets.iter().map(|(sharers, bucket)| (bucket.debt(now), sharers));
        let mut debts = Vec::from_iter(debts.filter(|(debt, _)| !debt.is_zero()));
        debts.sort_unstable_by_key(|&(debt, _)| std::cmp::Reverse(debt));
        let mut debtors = Vec::<Debt>::new();
        for (debt, sharers) in debts.into_iter().take(DEBTORS_NAMED) {
            let Sharers { key, user, client_id, .. } = &**sharers;
            // The debt under an earlier quota may linger beside the present one.
            if !debtors.iter().any(|it| (&it.key, &it.user, &it.client_id) == (key, user, client_id)) {
                debtors.push(Debt { key: *key, user: user.clone(), client_id: client_id.clone(), debt });
            }
        }
        Throttling { debtors, ..self.counts.clone() }
    }
}
