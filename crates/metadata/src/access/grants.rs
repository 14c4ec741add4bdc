//! One principal's ACLs, arranged so that those on a name are found without a scan or an allocation.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::acl::{ANY, Acl, ResourceKind, Rule};

/// Persistent, so that changing one ACL does not copy all that an older image shares.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Shelf(#[serde(deserialize_with = "crate::careful::map")] OrdMap<String, BTreeSet<Rule>>);

/// By kind, and whether the names are prefixes. Nothing in it is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grants(BTreeMap<(ResourceKind, bool), Shelf>);

impl Grants {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, Acl { kind, name, prefixed, rule, .. }: Acl) {
        self.0.entry((kind, prefixed)).or_default().0.entry(name).or_default().insert(rule);
    }

    pub fn remove(&mut self, acl: &Acl) {
        let Some(Shelf(shelf)) = self.0.get_mut(&(acl.kind, acl.prefixed)) else { return };
        if shelf.get_mut(&acl.name).is_some_and(|rules| rules.remove(&acl.rule) && rules.is_empty()) {
            shelf.remove(&acl.name);
        }
        self.0.retain(|_, shelf| !shelf.0.is_empty());
    }

    pub fn acls(&self, principal: &str) -> impl Iterator<Item = Acl> {
        let named = self.0.iter().flat_map(|(&key, shelf)| shelf.0.iter().map(move |entry| (key, entry)));
        named.flat_map(move |((kind, prefixed), (name, rules))| {
            let acl =
                move |rule| Acl { kind, name: name.clone(), prefixed, principal: principal.into(), rule };
            rules.iter().cloned().map(acl)
        })
    }

    /// Each name that an ACL is written with, and whether as a prefix.
    pub fn patterns(&self, kind: ResourceKind) -> impl Iterator<Item = (&String, bool)> {
        let shelves = self.0.range((kind, false)..=(kind, true));
        shelves.flat_map(|(&(_, prefixed), shelf)| shelf.0.keys().map(move |name| (name, prefixed)))
    }

    pub fn rules_on(&self, kind: ResourceKind, name: &str) -> impl Iterator<Item = &Rule> {
        let literal = self
            .0
            .get(&(kind, false))
            .into_iter()
            .flat_map(move |shelf| [shelf.0.get(name), shelf.0.get(ANY)]);
        let prefixed = self.0.get(&(kind, true)).into_iter().flat_map(move |shelf| on_prefixes(shelf, name));
        literal.flatten().chain(prefixed).flatten()
    }
}

/// Longest first. If the nearest key below the name is no prefix of it, any that is must be a prefix of
/// what those two have in common.
fn on_prefixes<'a>(shelf: &'a Shelf, mut name: &str) -> impl Iterator<Item = &'a BTreeSet<Rule>> {
    std::iter::from_fn(move || {
        loop {
            let (key, rules) = shelf.0.range::<_, str>((Unbounded, Included(name))).next_back()?;
            let common = key.bytes().zip(name.bytes()).take_while(|(left, right)| left == right).count();
            if common < key.len() {
                name = &name[..name.floor_char_boundary(common)];
            } else {
                // The empty prefix is refused when an ACL is made.
                name = &name[..name.floor_char_boundary(common.checked_sub(1)?)];
                return Some(rules);
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Operation;

    #[test]
    fn adding_an_acl_does_not_copy_the_others() {
        let acl = |name: String| {
            let rule = Rule { host: ANY.into(), operation: Operation::Read, allow: true };
            Acl { kind: ResourceKind::Topic, name, prefixed: false, principal: "User:app".into(), rule }
        };
        let mut before = Grants::default();
        (0..10_000).for_each(|number| before.add(acl(format!("t{number}"))));
        let mut after = before.clone();
        after.add(acl("u".into()));
        let [old, new] = [&before, &after].map(|it| it.rules_on(ResourceKind::Topic, "t0").next().unwrap());
        assert!(std::ptr::eq(old, new));
    }
}
