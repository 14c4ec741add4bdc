//! The members of a group by their ids, and the static ones by their lasting names too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

/// Of a `BTreeMap`, which allocates them all for its first entry.
const PLACES_IN_A_NODE: usize = 11;

pub trait Listed {
    /// It must not change while the member is in a roster.
    fn instance(&self) -> Option<&String>;

    fn bytes(&self) -> usize;
}

pub struct Roster<M> {
    members: BTreeMap<String, M>,
    /// Instance and id. While a log is read, two members may have one instance.
    instances: BTreeSet<(String, String)>,
}

impl<M> Default for Roster<M> {
    fn default() -> Self {
        Self { members: BTreeMap::new(), instances: BTreeSet::new() }
    }
}

impl<M> Deref for Roster<M> {
    type Target = BTreeMap<String, M>;

    fn deref(&self) -> &Self::Target {
        &self.members
    }
}

impl<M: Listed> Roster<M> {
    pub fn insert(&mut self, id: String, member: M) -> Option<M> {
        let former = self.remove(&id);
        self.instances.extend(member.instance().map(|instance| (instance.clone(), id.clone())));
        self.members.insert(id, member);
        former
    }

    pub fn remove(&mut self, id: &str) -> Option<M> {
        let (id, member) = self.members.remove_entry(id)?;
        if let Some(instance) = member.instance() {
            assert!(self.instances.remove(&(instance.clone(), id)), "a member has changed its instance");
        }
        // A tree keeps its last node.
        if self.members.is_empty() {
            *self = Self::default();
        }
        Some(member)
    }

    pub fn get_mut(&mut self, id: &str) -> Option<&mut M> {
        self.members.get_mut(id)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&String, &mut M)> {
        self.members.iter_mut()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut M> {
        self.members.values_mut()
    }

    pub fn holder_of(&self, instance: &Option<String>) -> Option<String> {
        let first = (instance.clone()?, String::new());
        self.instances.range(&first..).next().filter(|(held, _)| *held == first.0).map(|(_, id)| id.clone())
    }

    pub fn bytes(&self) -> usize {
        let members = self.members.iter().map(|(id, member)| id.len() + member.bytes());
        let instances = self.instances.iter().map(|(instance, id)| 2 * instance.len() + id.len());
        let first_node = self.members.values().take(1).map(|_| PLACES_IN_A_NODE * size_of::<(String, M)>());
        members.chain(instances).chain(first_node).sum()
    }
}
