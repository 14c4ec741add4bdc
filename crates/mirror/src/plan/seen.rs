//! The rights that a source was seen to have. Only those are taken away here when they go there.
//!
//! The target [notes](Fact::Right) them, each before it is copied, so that no restart forgets one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;
use shoal_auth::Credential;
use shoal_metadata::{CopiesView, Fact, RightState};

use crate::catalog::{Access, Acl};
use crate::cluster::Cluster;

/// A hash that stands for one right. Whoever may describe the cluster can read it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(String);

impl Mark {
    fn of(right: impl Serialize) -> Self {
        Self(
            blake3::hash(&serde_json::to_vec(&right).expect("our own types always encode")).to_hex()[..32]
                .into(),
        )
    }

    /// Every source has this one.
    pub fn of_any() -> Self {
        Self::of("any")
    }

    pub fn of_acl(Acl { principal, kind, name, pattern, operation, permission, host }: &Acl) -> Self {
        Self::of(("acl", principal, kind, name, pattern, operation, permission, host))
    }

    pub fn of_user(user: &str) -> Self {
        Self::of(("user", user))
    }

    /// The salt tells one password from the next, and is no secret.
    pub fn of_password(user: &str, credential: &Credential) -> Self {
        Self::of(("password", user, credential.salt()))
    }

    pub fn all_of(Access { acls, users, .. }: &Access) -> BTreeSet<Self> {
        let passwords = users.iter().flat_map(|(user, all)| all.iter().map(|it| Self::of_password(user, it)));
        let users = users.keys().map(|user| Self::of_user(user));
        acls.iter().map(Self::of_acl).chain(users).chain(passwords).chain([Self::of_any()]).collect()
    }
}

/// With each, whether a plan that knew of it has been carried out.
#[derive(Default)]
pub struct Seen {
    marks: BTreeMap<Mark, bool>,
    /// Its cluster id.
    source: String,
}

impl Seen {
    #[cfg(test)]
    pub fn of(copied: BTreeSet<Mark>) -> Self {
        Self { marks: copied.into_iter().map(|it| (it, true)).collect(), ..Self::default() }
    }

    pub fn all(&self) -> impl Iterator<Item = Mark> {
        self.marks.keys().cloned()
    }

    pub fn has(&self, mark: &Mark) -> bool {
        self.marks.contains_key(mark)
    }

    /// Whether the source has gained it since a plan was last carried out.
    pub fn is_new(&self, mark: &Mark) -> bool {
        let is_done = |mark: &Mark| self.marks.get(mark) == Some(&true);
        is_done(&Mark::of_any()) && !is_done(mark)
    }

    pub fn read(&mut self, copies: &CopiesView, source: &str) {
        let noted = copies.rights.get(source).into_iter().flatten();
        self.marks = noted.map(|(mark, &state)| (Mark(mark.clone()), state == RightState::Copied)).collect();
        self.source = source.into();
    }

    pub async fn expect(&mut self, target: &Cluster, marks: &BTreeSet<Mark>) -> Result<()> {
        let all = marks.iter().map(|mark| (mark.clone(), false)).chain(self.marks.clone());
        self.replace(target, all.collect()).await
    }

    pub async fn settle(&mut self, target: &Cluster, marks: &BTreeSet<Mark>) -> Result<()> {
        self.replace(target, marks.iter().map(|mark| (mark.clone(), true)).collect()).await
    }

    async fn replace(&mut self, target: &Cluster, marks: BTreeMap<Mark, bool>) -> Result<()> {
        let all = BTreeSet::from_iter(self.marks.keys().chain(marks.keys())).into_iter();
        let changed = all.filter(|mark| self.marks.get(mark) != marks.get(mark)).map(|mark| Fact::Right {
            source: self.source.clone(),
            mark: mark.0.clone(),
            state: marks
                .get(mark)
                .map(|&is_done| if is_done { RightState::Copied } else { RightState::Planned }),
        });
        target.note_facts(changed.collect()).await?;
        self.marks = marks;
        Ok(())
    }
}
