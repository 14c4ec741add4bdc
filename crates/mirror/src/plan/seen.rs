//! The rights that a source was seen to have. Only those are taken away here when they go there.
//!
//! The target [notes](crate::cluster::Notes) them, each before it is copied, so that no restart forgets one.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Serialize;
use shoal_auth::Credential;
use shoal_metadata::CopyNote;

use crate::catalog::{Access, Acl};
use crate::cluster::{Cluster, Notes};

const PLANNED: &str = "planned";
const DONE: &str = "done";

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
    /// How their notes' names begin, if the target keeps notes.
    prefix: Option<String>,
}

impl Seen {
    pub fn has(&self, mark: &Mark) -> bool {
        self.marks.contains_key(mark)
    }

    /// Whether the source has gained it since a plan was last carried out.
    pub fn is_new(&self, mark: &Mark) -> bool {
        let is_done = |mark: &Mark| self.marks.get(mark) == Some(&true);
        is_done(&Mark::of_any()) && !is_done(mark)
    }

    pub fn read(&mut self, notes: &Notes, source: &str) {
        if notes.are_kept {
            let prefix = self.prefix.insert(format!("rights/{source}/"));
            self.marks =
                notes.under(None, prefix).map(|(mark, text)| (Mark(mark.into()), text == DONE)).collect();
        }
    }

    pub async fn expect(&mut self, target: &Cluster, marks: &BTreeSet<Mark>) -> Result<()> {
        let all = marks.iter().map(|mark| (mark.clone(), false)).chain(self.marks.clone());
        self.replace(target, all.collect()).await
    }

    pub async fn settle(&mut self, target: &Cluster, marks: &BTreeSet<Mark>) -> Result<()> {
        self.replace(target, marks.iter().map(|mark| (mark.clone(), true)).collect()).await
    }

    async fn replace(&mut self, target: &Cluster, marks: BTreeMap<Mark, bool>) -> Result<()> {
        if let Some(prefix) = &self.prefix {
            let all = BTreeSet::from_iter(self.marks.keys().chain(marks.keys())).into_iter();
            let changed = all.filter(|mark| self.marks.get(mark) != marks.get(mark)).map(|mark| CopyNote {
                topic: None,
                name: format!("{prefix}{}", mark.0),
                text: marks.get(mark).map(|&is_done| if is_done { DONE } else { PLANNED }.into()),
            });
            target.note(changed).await?;
        }
        self.marks = marks;
        Ok(())
    }
}
