//! The members of a group by their ids, and the static ones by their lasting names too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

/// [`Listed::bytes`] allows this much for a member's id and instance.
const USUAL_NAMES: usize = 512;

pub trait Listed {
    /// It must not change while the member is in a roster.
    fn instance(&self) -> Option<&String>;

    fn bytes(&self) -> usize;
}

pub struct Roster<M> {
    /// Boxed, since a tree allocates eleven places for its first entry.
    members: BTreeMap<String, Box<M>>,
    /// Instance and id. While a log is read, two members may have one instance.
    instances: BTreeSet<(String, String)>,
}

impl<M> Default for Roster<M> {
    fn default() -> Self {
        Self { members: BTreeMap::new(), instances: BTreeSet::new() }
    }
}

impl<M> Deref for Roster<M> {
    type Target = BTreeMap<String, Box<M>>;

    fn deref(&self) -> &Self::Target {
        &self.members
    }
}

impl<M: Listed> Roster<M> {
    pub fn insert(&mut self, id: String, member: M) -> Option<M> {
        let former = self.remove(&id);
        self.instances.extend(member.instance().map(|instance| (instance.clone(), id.clone())));
        self.members.insert(id, Box::new(member));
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
        Some(*member)
    }

    pub fn get(&self, id: &str) -> Option<&M> {
        self.members.get(id).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&String, &M)> {
        self.members.iter().map(|(id, member)| (id, member.as_ref()))
    }

    pub fn values(&self) -> impl Iterator<Item = &M> {
        self.members.values().map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: &str) -> Option<&mut M> {
        self.members.get_mut(id).map(Box::as_mut)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&String, &mut M)> {
        self.members.iter_mut().map(|(id, member)| (id, member.as_mut()))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut M> {
        self.members.values_mut().map(Box::as_mut)
    }

    pub fn holder_of(&self, instance: &Option<String>) -> Option<String> {
        let first = (instance.clone()?, String::new());
        self.instances.range(&first..).next().filter(|(held, _)| *held == first.0).map(|(_, id)| id.clone())
    }

    pub fn bytes(&self) -> usize {
        let bytes = |(id, member): (&String, &M)| {
            let names = id.len() + member.instance().map_or(0, |instance| 2 * instance.len() + id.len());
            member.bytes() + names.saturating_sub(USUAL_NAMES)
        };
        self.iter().map(bytes).sum()
    }
}
