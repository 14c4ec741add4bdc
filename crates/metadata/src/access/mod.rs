//! Who may come in, and what each may do: users' credentials, and Kafka's access control lists.

mod acl;
mod grants;
mod spellings;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use imbl::OrdMap;
use shoal_auth::{Credential, Hash};

pub use self::acl::{Acl, AclFilter, NameFilter, Operation, ResourceKind, Rule};
use self::grants::Grants;
pub(crate) use self::spellings::Spellings;
pub use self::spellings::both_spellings;

/// The principal whose ACLs hold for all.
const EVERYONE: &str = "User:*";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Access {
    /// No list is empty, or has two of one hash.
    users: OrdMap<String, Vec<Credential>>,
    /// By principal, so that a check costs the same however many others there are.
    grants: OrdMap<String, Arc<Grants>>,
    spellings: Spellings,
}

shoal_base::stored_form! {
    struct Access {
        #[serde(deserialize_with = "crate::careful::map")]
        users: OrdMap<String, Vec<Credential>>,
        #[serde(deserialize_with = "crate::careful::map")]
        grants: OrdMap<String, Arc<Grants>>,
    }
    without spellings
}

impl Access {
    /// No user has this name. Under it lies a credential that no password fits, whose salt is the key of all
    /// [decoys](shoal_auth::Decoys). It is set once, and shown to nobody.
    pub const DECOY: &str = "";

    pub fn users(&self) -> impl Iterator<Item = &str> {
        self.users.keys().map(String::as_str).filter(|&user| user != Self::DECOY)
    }

    /// How many have a password or an ACL. Whoever has both counts twice, which keeps this quick.
    pub fn most_users(&self) -> usize {
        self.users.len() + self.grants.len()
    }

    pub fn decoy_key(&self) -> Option<&[u8]> {
        Some(self.users.get(Self::DECOY)?.first()?.salt())
    }

    pub fn credentials(&self, user: &str) -> &[Credential] {
        self.users.get(user).filter(|_| user != Self::DECOY).map_or(&[], Vec::as_slice)
    }

    /// Cheap, and false only if the users may differ.
    pub fn has_same_users(&self, other: &Self) -> bool {
        self.users.ptr_eq(&other.users)
    }

    pub fn acls(&self) -> impl Iterator<Item = Acl> {
        self.grants.iter().flat_map(|(principal, grants)| grants.acls(principal))
    }

    pub fn has_acls(&self) -> bool {
        !self.grants.is_empty()
    }

    /// Something must allow it, and nothing deny it.
    pub fn allows(
        &self,
        principal: &str,
        host: IpAddr,
        operation: Operation,
        kind: ResourceKind,
        name: &str,
    ) -> bool {
        let name = if kind == ResourceKind::Topic { crate::Topic::name_without_stage(name) } else { name };
        let mut allowed = false;
        for rule in self.grants_of(principal).flat_map(|grants| grants.rules_on(kind, name)) {
            match rule.allow {
                _ if !rule.covers(host, operation) => {}
                true => allowed = true,
                false => return false,
            }
        }
        allowed
    }

    /// One of these hosts from which it [is allowed](Self::allows), if there is any. They must be in canonical form.
    /// The work does not grow with their number.
    pub fn allowed_host(
        &self,
        principal: &str,
        hosts: &BTreeSet<IpAddr>,
        operation: Operation,
        kind: ResourceKind,
        name: &str,
    ) -> Option<IpAddr> {
        let (mut from_anywhere, mut allowed, mut denied) = (false, BTreeSet::new(), BTreeSet::new());
        let rules = self.grants_of(principal).flat_map(|grants| grants.rules_on(kind, name));
        for rule in rules.filter(|rule| rule.is_about(operation)) {
            let host = rule.host.parse().ok().map(|it: IpAddr| it.to_canonical());
            match (rule.host == acl::ANY, rule.allow) {
                (true, true) => from_anywhere = true,
                (true, false) => return None,
                (false, true) => allowed.extend(host.filter(|it| hosts.contains(it))),
                (false, false) => denied.extend(host),
            }
        }
        let candidates = if from_anywhere { hosts } else { &allowed };
        candidates.iter().copied().find(|host| !denied.contains(host))
    }

    /// Whether there is any name on which it [is allowed](Self::allows).
    pub fn allows_some(
        &self,
        principal: &str,
        host: IpAddr,
        operation: Operation,
        kind: ResourceKind,
    ) -> bool {
        self.grants_of(principal).flat_map(|grants| grants.patterns(kind)).any(|(name, prefixed)| {
            // No real name has a zero byte, so no ACL can single this one out.
            let example = if prefixed { &format!("{name}\0") } else { name };
            self.allows(principal, host, operation, kind, example)
        })
    }

    /// Whether any ACL names it, or everyone.
    pub fn mentions(&self, principal: &str) -> bool {
        self.grants_of(principal).next().is_some()
    }

    fn grants_of(&self, principal: &str) -> impl Iterator<Item = &Grants> {
        let others = self.spellings.of(principal, self.grants.keys()).iter().map(|it| self.grants.get(it));
        [self.grants.get(principal), self.grants.get(EVERYONE)]
            .into_iter()
            .chain(others)
            .flatten()
            .map(Arc::as_ref)
    }

    pub(crate) fn set_credential(&mut self, user: String, hash: Hash, credential: Option<Credential>) {
        let mut credentials = self.users.remove(&user).unwrap_or_default();
        credentials.retain(|other| other.hash != hash);
        credentials.extend(credential);
        credentials.sort_by_key(|credential| credential.hash);
        if !credentials.is_empty() {
            self.users.insert(user, credentials);
        }
    }

    pub(crate) fn add(&mut self, acl: Acl) {
        if !self.grants.contains_key(&acl.principal) {
            self.spellings = Spellings::default();
        }
        Arc::make_mut(self.grants.entry(acl.principal.clone()).or_default()).add(acl);
    }

    pub(crate) fn remove(&mut self, acl: &Acl) {
        let Some(grants) = self.grants.get_mut(&acl.principal) else { return };
        Arc::make_mut(grants).remove(acl);
        if grants.is_empty() {
            self.grants.remove(&acl.principal);
            self.spellings = Spellings::default();
        }
    }
}

#[cfg(test)]
mod tests;
