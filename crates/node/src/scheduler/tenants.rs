//! Those among whom a broker is shared. Opening another connection is free, so a limit for each connection would limit
//! nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use shoal_api::ConnectionId;
use shoal_base::{Moment, Network, TokenBucket};
use shoal_status::Busiest;
use slab::Slab;

use super::light::Overtaking;

/// Whoever is behind a connection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tenant {
    /// All who have yet to log in, where that is required.
    Strangers,
    User(String),
    /// On a broker without authentication, this is all that tells clients apart.
    Address(IpAddr),
}

impl fmt::Display for Tenant {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Strangers => f.write_str("clients that have not logged in"),
            Self::User(name) => write!(f, "User:{name}"),
            Self::Address(address) => address.fmt(f),
        }
    }
}

/// Strangers take turns by address, or each step of a login would wait for every connection of a flood. In IPv6 one
/// machine may have a whole /64, so that stands in one line. So do all connections that have made more or larger requests
/// than any login takes, wherever they are from.
pub fn line_of(address: IpAddr, requests: u64) -> u64 {
    /// ApiVersions twice, the handshake, and the two steps of SCRAM.
    const LONGEST_LOGIN: u64 = 5;
    if requests > LONGEST_LOGIN { u64::MAX } else { Network::of(address).0 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TenantId(pub usize);

/// What a tenant holds and owes.
pub struct Usage {
    pub tenant: Tenant,
    pub connections: BTreeSet<ConnectionId>,
    /// Its time on the data thread since the last review.
    pub time: Duration,
    pub overtaking: Overtaking,
    /// Pays for its visits that took long.
    pub long_visits: TokenBucket<800>,
    /// When its last throttling for those ends, or ended.
    pub throttled_until: Moment,
    /// When one of its requests of many fields may go in, whatever other tenants have taken.
    pub pass_at: Option<Moment>,
    /// The threads of the parse pool that work for it.
    pub parsers: usize,
    /// Its part of the [intake](super::intake).
    pub input_bytes: usize,
    /// For huge requests, and for usual ones.
    pub places: [usize; 2],
}

#[derive(Default)]
pub struct Tenants {
    usage: Slab<Usage>,
    ids: BTreeMap<Tenant, TenantId>,
    reviewed_at: Moment,
    pub busiest: Option<Busiest>,
    /// The time of visits that peers may notice, and of strangers, since the last review and in the second before it.
    pub kept_busy: [Duration; 2],
}

impl Tenants {
    const REVIEW_EVERY: Duration = Duration::from_secs(1);
    /// A tenant that takes this much of the data thread is named to the operator.
    const BUSY_PERCENT: u8 = 20;

    pub fn find(&self, tenant: &Tenant) -> Option<TenantId> {
        self.ids.get(tenant).copied()
    }

    pub fn join(&mut self, tenant: Tenant, connection: ConnectionId) -> TenantId {
        let id = *self.ids.entry(tenant).or_insert_with_key(|tenant| {
            TenantId(self.usage.insert(Usage {
                tenant: tenant.clone(),
                connections: BTreeSet::new(),
                time: Duration::ZERO,
                overtaking: Overtaking::default(),
                long_visits: TokenBucket::default(),
                throttled_until: Moment::START,
                pass_at: None,
                parsers: 0,
                input_bytes: 0,
                places: [0; 2],
            }))
        });
        self[id].connections.insert(connection);
        id
    }

    pub fn len(&self) -> usize {
        self.usage.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (TenantId, &Usage)> {
        self.usage.iter().map(|(number, usage)| (TenantId(number), usage))
    }

    /// Now and then finds the busiest, and forgets those that have been gone since the last time and owe nothing.
    /// So a tenant's debts outlast its connections.
    pub fn review(&mut self, now: Moment, mut forget: impl FnMut(TenantId)) {
        let elapsed = now - self.reviewed_at;
        if elapsed < Self::REVIEW_EVERY {
            return;
        }
        self.reviewed_at = now;
        self.kept_busy = [Duration::ZERO, self.kept_busy[0]];
        self.busiest = self.iter().map(|(_, usage)| usage).max_by_key(|usage| usage.time).and_then(|usage| {
            let percent = (100.0 * usage.time.div_duration_f64(elapsed)).min(100.0) as u8;
            (percent >= Self::BUSY_PERCENT).then(|| Busiest { tenant: usage.tenant.to_string(), percent })
        });
        self.usage.retain(|number, usage| {
            let is_gone = std::mem::take(&mut usage.time).is_zero()
                && usage.connections.is_empty()
                && usage.parsers == 0
                && usage.pass_at.is_none_or(|at| at <= now)
                && usage.long_visits.is_full(now);
            if is_gone {
                self.ids.remove(&usage.tenant);
                forget(TenantId(number));
            }
            !is_gone
        });
    }
}

impl Index<TenantId> for Tenants {
    type Output = Usage;

    fn index(&self, TenantId(number): TenantId) -> &Usage {
        &self.usage[number]
    }
}

impl IndexMut<TenantId> for Tenants {
    fn index_mut(&mut self, TenantId(number): TenantId) -> &mut Usage {
        &mut self.usage[number]
    }
}
