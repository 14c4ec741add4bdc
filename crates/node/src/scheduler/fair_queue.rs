//! Who is next for something that is short: start-time fair queueing (Goyal, Vin and Cheng, 1996), first among tenants
//! and then among each tenant's connections.
//!
//! Each has a tag, which grows by the cost of what it is given, and the lowest tag is next. So tenants that keep waiting
//! get equal shares, whatever their requests and however many connections they open.
//!
//! An arrival is put a quantum behind the front, so those that are alike are served in the order in which they came.
//! An [urgent](Priority::Urgent) one is put a quantum ahead of it. Neither is ever put ahead of its own tag, so
//! staying away pays no debt, and being urgent gains at most those two quanta.

use std::collections::BTreeMap;

use super::sorted::Sorted;
use super::tenants::TenantId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    Normal,
    Urgent,
    /// Urgent among tenants, and normal among its tenant's connections.
    UrgentTenant,
    /// It has had its wait, and only goes on. So it also passes those that have the same tag.
    Resumed,
}

/// A connection, by numbers that are small enough to index a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    pub tenant: TenantId,
    pub slot: usize,
}

/// A tenant or a connection.
#[derive(Clone, Copy, Default)]
struct Flow {
    tag: u64,
    /// Present while it waits. It orders equal tags by arrival.
    ticket: Option<u64>,
}

/// The tenants, or one tenant's connections.
#[derive(Default)]
struct Level {
    /// The tag, ticket and number of each that waits.
    waiting: Sorted<(u64, u64, usize)>,
    /// The highest tag that has been served.
    front: u64,
    last_ticket: u64,
}

impl Level {
    /// One that waits already keeps its place.
    fn push(&mut self, flow: &mut Flow, number: usize, priority: Priority, quantum: u64) {
        if flow.ticket.is_some() {
            return;
        }
        if self.waiting.is_empty() {
            // What was taken while nobody else waited is not held against the next to come.
            self.front = self.front.max(flow.tag) + quantum;
        }
        let is_urgent = matches!(priority, Priority::Urgent | Priority::Resumed);
        flow.tag = flow.tag.max(if is_urgent { self.front - quantum } else { self.front + quantum });
        self.last_ticket += 1;
        let ticket = self.last_ticket + if priority == Priority::Resumed { 0 } else { 1 << 63 };
        flow.ticket = Some(ticket);
        self.waiting.insert((flow.tag, ticket, number));
    }

    /// The next to be served, which stays where it is.
    fn advance(&mut self) -> Option<usize> {
        let &(tag, _, number) = self.waiting.first()?;
        self.front = self.front.max(tag);
        Some(number)
    }

    fn remove(&mut self, flow: &mut Flow, number: usize) {
        if let Some(ticket) = flow.ticket.take() {
            self.waiting.remove(&(flow.tag, ticket, number));
        }
    }

    fn charge(&mut self, flow: &mut Flow, number: usize, cost: u64) {
        if let Some(ticket) = flow.ticket {
            self.waiting.remove(&(flow.tag, ticket, number));
            self.waiting.insert((flow.tag + cost, ticket, number));
        }
        flow.tag += cost;
    }
}

#[derive(Default)]
struct Tenant {
    flow: Flow,
    connections: Level,
    /// The lowest tag that the next to join each line may have.
    lines: BTreeMap<u64, u64>,
    /// When there are this many lines, those that the front has passed are forgotten.
    sweep_at: usize,
    is_suspended: bool,
}

/// A tenant waits exactly while it is not suspended and any of its connections waits.
pub struct FairQueue {
    quantum: u64,
    order: Level,
    tenants: Vec<Tenant>,
    connections: Vec<Flow>,
    len: usize,
}

impl FairQueue {
    pub fn new(quantum: u64) -> Self {
        Self { quantum, order: Level::default(), tenants: Vec::new(), connections: Vec::new(), len: 0 }
    }

    /// Whether `pop` would give nobody.
    pub fn is_empty(&self) -> bool {
        self.order.waiting.is_empty()
    }

    /// The connections that wait, including those of suspended tenants.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn waiting_tenants(&self) -> usize {
        self.order.waiting.len()
    }

    pub fn push(&mut self, key: Key, priority: Priority) {
        self.push_behind(key, priority, self.quantum);
    }

    fn push_behind(&mut self, key: Key, priority: Priority, among_connections: u64) {
        let (tenant, flow) = (grown(&mut self.tenants, key.tenant.0), grown(&mut self.connections, key.slot));
        assert!(flow.ticket.is_none(), "a connection waits in one place");
        tenant.connections.push(flow, key.slot, priority, among_connections);
        if !tenant.is_suspended {
            let among_tenants = if priority == Priority::Normal { priority } else { Priority::Urgent };
            self.order.push(&mut tenant.flow, key.tenant.0, among_tenants, self.quantum);
        }
        self.len += 1;
    }

    /// Puts the connection a step behind the last that joined the same line. So a tenant's lines take turns, however
    /// many connections stand in each. An arrival waits for a step's worth of every other line, so the step is short.
    pub fn push_in_line(&mut self, key: Key, line: u64) {
        let step = self.quantum / 4;
        let (tenant, flow) = (grown(&mut self.tenants, key.tenant.0), grown(&mut self.connections, key.slot));
        if tenant.lines.len() >= tenant.sweep_at {
            tenant.lines.retain(|_, least_tag| *least_tag > tenant.connections.front + step);
            tenant.sweep_at = 2 * tenant.lines.len() + 64;
        }
        flow.tag = flow.tag.max(tenant.lines.get(&line).copied().unwrap_or(0));
        self.push_behind(key, Priority::Normal, step);
        self.tenants[key.tenant.0].lines.insert(line, self.connections[key.slot].tag + step);
    }

    /// The slot that `pop` would give now.
    pub fn peek(&self) -> Option<usize> {
        let &(.., tenant) = self.order.waiting.first()?;
        self.tenants[tenant].connections.waiting.first().map(|&(.., slot)| slot)
    }

    pub fn pop(&mut self) -> Option<Key> {
        let tenant = TenantId(self.order.advance()?);
        let slot = self.tenants[tenant.0].connections.advance().expect("a tenant waits for a connection");
        self.remove(Key { tenant, slot });
        Some(Key { tenant, slot })
    }

    /// The connection must be waiting.
    pub fn remove(&mut self, key: Key) {
        let tenant = &mut self.tenants[key.tenant.0];
        tenant.connections.remove(&mut self.connections[key.slot], key.slot);
        if tenant.connections.waiting.is_empty() {
            self.order.remove(&mut tenant.flow, key.tenant.0);
        }
        self.len -= 1;
    }

    pub fn charge_connection(&mut self, key: Key, cost: u64) {
        let tenant = grown(&mut self.tenants, key.tenant.0);
        tenant.connections.charge(grown(&mut self.connections, key.slot), key.slot, cost);
    }

    pub fn charge_tenant(&mut self, TenantId(number): TenantId, cost: u64) {
        self.order.charge(&mut grown(&mut self.tenants, number).flow, number, cost);
    }

    /// The connections of a suspended tenant keep their order, and none of them is served.
    pub fn set_suspended(&mut self, TenantId(number): TenantId, is_suspended: bool) {
        let tenant = grown(&mut self.tenants, number);
        tenant.is_suspended = is_suspended;
        if is_suspended {
            self.order.remove(&mut tenant.flow, number);
        } else if !tenant.connections.waiting.is_empty() {
            self.order.push(&mut tenant.flow, number, Priority::Normal, self.quantum);
        }
    }

    /// The slot is about to stand for another connection, or for one of another tenant.
    pub fn forget_connection(&mut self, slot: usize) {
        *grown(&mut self.connections, slot) = Flow::default();
    }

    pub fn forget_tenant(&mut self, TenantId(number): TenantId) {
        *grown(&mut self.tenants, number) = Tenant::default();
    }
}

fn grown<T: Default>(table: &mut Vec<T>, index: usize) -> &mut T {
    if index >= table.len() {
        table.resize_with(index + 1, T::default);
    }
    &mut table[index]
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUANTUM: u64 = 100;

    fn key(tenant: usize, slot: usize) -> Key {
        Key { tenant: TenantId(tenant), slot }
    }

    /// Serves the next, at the cost that `cost_of` gives for its slot, and lets it wait again at once.
    fn serve(queue: &mut FairQueue, cost_of: impl Fn(usize) -> u64, priority: Priority) -> Key {
        let key = queue.pop().unwrap();
        queue.charge_connection(key, cost_of(key.slot));
        queue.charge_tenant(key.tenant, cost_of(key.slot));
        queue.push(key, priority);
        key
    }

    #[test]
    fn those_that_are_alike_are_served_in_the_order_of_their_arrival() {
        let mut queue = FairQueue::new(QUANTUM);
        [3, 1, 2].into_iter().for_each(|slot| queue.push(key(0, slot), Priority::Normal));
        let served = [(); 9].map(|()| serve(&mut queue, |slot| 20 * slot as u64, Priority::Normal).slot);
        assert_eq!(served, [3, 1, 2, 3, 1, 2, 3, 1, 2]);
    }

    #[test]
    fn a_tenant_gains_nothing_from_many_connections_large_requests_or_urgency() {
        let mut queue = FairQueue::new(QUANTUM);
        (0..1002).for_each(|slot| queue.push(key(usize::from(slot >= 2), slot), Priority::Urgent));
        let (cost_of, mut shares) = (|slot| if slot < 2 { 10 } else { 1000 }, [0_u64; 2]);
        for _ in 0..10_000 {
            let served = serve(&mut queue, cost_of, Priority::Urgent);
            shares[served.tenant.0] += cost_of(served.slot);
        }
        assert!(shares[0].abs_diff(shares[1]) <= 1000 + 2 * QUANTUM, "{shares:?}");
    }

    #[test]
    fn lines_that_are_left_are_forgotten() {
        let mut queue = FairQueue::new(QUANTUM);
        for line in 0..10_000 {
            queue.push_in_line(key(0, 0), line);
            queue.pop();
        }
        assert!(queue.tenants[0].lines.len() < 100);
    }

    #[test]
    fn an_endless_crowd_of_new_connections_starves_nobody() {
        let mut queue = FairQueue::new(QUANTUM);
        (0..10).for_each(|slot| queue.push(key(0, slot), Priority::Normal));
        queue.charge_connection(key(0, 0), 5 * QUANTUM);
        let rounds = (10..1000).position(|slot| {
            queue.push(key(0, slot), Priority::Normal);
            queue.pop() == Some(key(0, 0))
        });
        assert!(rounds.is_some_and(|served| (40..70).contains(&served)), "{rounds:?}");
    }
}
