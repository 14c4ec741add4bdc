//! Which ACLs and users a cluster must gain or lose.
//!
//! It has its own too, such as the mirror's. So only what has been seen to go or change at the source does so here.
//! And rights that the users of a promoted topic may need, or may have revoked, are no longer the source's to change.

use std::collections::BTreeSet;

use shoal_auth::{Credential, Hash};
use shoal_metadata::{Operation, ResourceKind, Rule};

use super::Plan;
use super::seen::{Mark, Seen};
use crate::catalog::{Access, Acl};

/// The brokers' environment has its password.
const FIRST_ADMIN: &str = "admin";

const LEFT_ALONE: &str = "left as it is here, since promoted topics may depend on it";

pub struct InUse {
    /// Those that have been promoted.
    pub topics: Vec<String>,
    /// Some of them are of this source, so its users and groups may be at work here.
    pub has_moved: bool,
}

impl InUse {
    fn owns(&self, acl: &Acl) -> bool {
        if acl.is_about_topics() { self.topics.iter().any(|topic| acl.covers(topic)) } else { self.has_moved }
    }
}

pub fn plan(seen: &Seen, source: &Access, target: &Access, in_use: &InUse, plan: &mut Plan) {
    // What the source is seen to gain has not been revoked here, and a topic that has yet to move may need it.
    let is_any_to_move = plan.preview.promoted_topics < plan.preview.topics;
    let is_gained = |mark| is_any_to_move && seen.is_new(&mark);
    if !target.is_enforced {
        if !source.acls.is_empty() {
            let obstacle = "the source has ACLs, and this cluster lets everybody do everything: start its brokers with \
                            --sasl or --tls-client-ca, or add --without-access";
            plan.preview.obstacles.push(obstacle.into());
            plan.exposes = true;
        }
        for user in source.users.keys() {
            plan.note(format!("user {user:?}"), "not copied, since this cluster takes no logins");
        }
        return;
    }
    if !source.is_enforced {
        plan.note("clients".into(), "they need logins and ACLs here, though the source has no ACLs");
    }
    let mut lacking_denials = Vec::new();
    for acl in source.acls.difference(&target.acls) {
        let is_gained = !acl.is_about_topics() && !acl.denies() && is_gained(Mark::of_acl(acl));
        let why = if !is_possible(acl) {
            "left out, since Shoal knows no such principal, host or operation"
        } else if in_use.owns(acl) && !is_gained {
            LEFT_ALONE
        } else {
            plan.added_acls.push(acl.clone());
            continue;
        };
        plan.note(format!("ACL {acl}"), why);
        lacking_denials.extend(acl.denies().then_some(acl));
    }
    let mut marks = Mark::all_of(source);
    for acl in
        source.acls.iter().filter(|acl| !acl.denies() && lacking_denials.iter().any(|it| it.may_meet(acl)))
    {
        // If somebody adds it here all the same, it is theirs.
        let mark = marks.take(&Mark::of_acl(acl)).expect("each ACL has its mark");
        plan.added_acls.retain(|it| it != acl);
        if target.acls.contains(acl) && (in_use.owns(acl) || !seen.has(&mark)) {
            plan.note(
                format!("ACL {acl}"),
                "it allows more here, since a denial that limits it is not copied",
            );
        } else {
            plan.removed_acls.extend(target.acls.get(acl).cloned());
            plan.note(format!("ACL {acl}"), "left out, since a denial that limits it is not copied");
        }
    }
    // Nothing is allowed before what limits it is there.
    plan.added_acls.sort_by_key(|acl| !acl.denies());
    let (gone, own): (Vec<_>, Vec<_>) =
        target.acls.difference(&source.acls).partition(|acl| seen.has(&Mark::of_acl(acl)));
    own.iter().for_each(|acl| plan.note(format!("ACL {acl}"), "only this cluster has it"));
    let staying = Vec::from_iter(gone.iter().filter(|acl| !acl.denies() && in_use.owns(acl)));
    for &acl in &gone {
        if in_use.owns(acl) || acl.denies() && staying.iter().any(|it| it.may_meet(acl)) {
            marks.insert(Mark::of_acl(acl));
            plan.note(format!("ACL {acl}"), LEFT_ALONE);
        } else {
            plan.removed_acls.push(acl.clone());
        }
    }
    plan.removed_acls.sort_by_key(Acl::denies);
    plan.preview.new_acls = plan.added_acls.len();

    let users =
        source.users.keys().chain(target.users.keys().filter(|user| !source.users.contains_key(*user)));
    users.filter(|user| *user != FIRST_ADMIN).for_each(|user| plan_user(user, seen, source, target, plan));
    let is_gained = |user: &String| !target.users.contains_key(user) && is_gained(Mark::of_user(user));
    let changed = BTreeSet::from_iter(plan.credentials.iter().map(|(user, ..)| user.clone()));
    for user in changed.iter().filter(|&user| in_use.has_moved && !is_gained(user)) {
        plan.credentials.retain(|(other, ..)| other != user);
        plan.preview.new_users -= usize::from(!target.users.contains_key(user));
        plan.note(format!("user {user:?}"), LEFT_ALONE);
        // They stay the source's, so that they follow it once the promoted topics are gone, as after a drill.
        let passwords = target.users.get(user).into_iter().flatten().map(|it| Mark::of_password(user, it));
        marks.extend(passwords.filter(|it| seen.has(it)));
    }
    plan.marks = Some(marks);
}

/// For a source that has lost decisions. It may have forgotten any right, and any revocation.
pub fn only_deny(seen: &Seen, plan: &mut Plan) {
    plan.added_acls.retain(Acl::denies);
    (plan.removed_acls, plan.credentials) = Default::default();
    (plan.preview.new_acls, plan.preview.new_users) = (plan.added_acls.len(), 0);
    let marks = seen.all().chain(plan.added_acls.iter().map(Mark::of_acl));
    plan.marks = plan.marks.take().map(|_| marks.collect());
}

fn plan_user(user: &str, seen: &Seen, source: &Access, target: &Access, plan: &mut Plan) {
    let subject = format!("user {user:?}");
    match (source.users.get(user).map(Vec::len), target.users.get(user).map(Vec::len)) {
        (Some(0), None) => {
            return plan.note(subject, "its password cannot be read; give it one with `shoal user set`");
        }
        (Some(0), _) | (_, Some(0)) => return,
        (_, present) => plan.preview.new_users += usize::from(present.is_none()),
    }
    let is_copied =
        target.users.get(user).into_iter().flatten().all(|it| seen.has(&Mark::of_password(user, it)));
    let of_hash = |access: &Access, hash| -> Option<Credential> {
        access.users.get(user)?.iter().find(|credential| credential.hash == hash).cloned()
    };
    let mut differs = false;
    for hash in Hash::ALL {
        match [source, target].map(|access| of_hash(access, hash)) {
            [theirs, ours] if theirs == ours => {}
            [theirs, _] if is_copied => plan.credentials.push((user.to_owned(), hash, theirs)),
            _ => differs = true,
        }
    }
    match source.users.contains_key(user) {
        true if differs => {
            plan.note(subject, "it has another password here; delete the user to have it copied")
        }
        false if differs => plan.note(subject, "only this cluster has it"),
        _ => {}
    }
}

fn is_possible(acl: &Acl) -> bool {
    ResourceKind::numbered(acl.kind).is_some()
        && Operation::numbered(acl.operation).is_some()
        && acl.principal.strip_prefix("User:").is_some_and(|name| !name.is_empty())
        && Rule::is_host(&acl.host)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_users(users: &[(&str, u8)]) -> Access {
        let user = |&(name, salt): &(&str, u8)| {
            (name.to_owned(), vec![Credential::decoy(Hash::Sha256, &[salt; 32])])
        };
        Access { is_enforced: true, users: users.iter().map(user).collect(), ..Access::default() }
    }

    /// `journal/bugs/user-that-is-deleted-amid-a-drill-stays-at-the-standby.md`
    #[test]
    fn passwords_that_the_source_withdraws_amid_a_drill_go_once_that_has_ended() {
        let (standby, source) = (with_users(&[("ann", 1), ("bob", 2)]), with_users(&[("bob", 3)]));
        let mut seen = Seen::of(Mark::all_of(&standby));
        let mut changed = |has_moved| {
            let mut planned = Plan::default();
            plan(&seen, &source, &standby, &InUse { topics: Vec::new(), has_moved }, &mut planned);
            seen = Seen::of(planned.marks.unwrap());
            Vec::from_iter(planned.credentials.into_iter().map(|(user, _, it)| (user, it.is_some())))
        };
        assert_eq!([changed(true), changed(true)], [[], []]);
        assert_eq!(changed(false), [("bob".to_owned(), true), ("ann".to_owned(), false)]);
    }
}
