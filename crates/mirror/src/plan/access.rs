//! Which ACLs and users a cluster must gain or lose.
//!
//! It has its own too, such as the mirror's. So only what has been seen to go or change at the source does so here.

use shoal_auth::{Credential, Hash};
use shoal_metadata::{Operation, ResourceKind, Rule};

use super::Plan;
use crate::catalog::{Access, Acl};

/// The brokers' environment has its password.
const FIRST_ADMIN: &str = "admin";

pub fn plan(last: &Access, source: &Access, target: &Access, plan: &mut Plan) {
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
    for acl in source.acls.difference(&target.acls) {
        match is_possible(acl) {
            true => plan.added_acls.push(acl.clone()),
            false => plan.note(
                format!("ACL {acl}"),
                "left out, since Shoal knows no such principal, host or operation",
            ),
        }
    }
    // Nothing is allowed before what limits it is there.
    plan.added_acls.sort_by_key(|acl| !acl.denies());
    for acl in target.acls.difference(&source.acls) {
        match last.acls.contains(acl) {
            true => plan.removed_acls.push(acl.clone()),
            false => plan.note(format!("ACL {acl}"), "only this cluster has it"),
        }
    }
    plan.removed_acls.sort_by_key(Acl::denies);
    plan.preview.new_acls = plan.added_acls.len();

    let users =
        source.users.keys().chain(target.users.keys().filter(|user| !source.users.contains_key(*user)));
    users.filter(|user| *user != FIRST_ADMIN).for_each(|user| plan_user(user, [last, source, target], plan));
}

fn plan_user(user: &str, all @ [_, source, target]: [&Access; 3], plan: &mut Plan) {
    let subject = format!("user {user:?}");
    match (source.users.get(user).map(Vec::len), target.users.get(user).map(Vec::len)) {
        (Some(0), None) => {
            return plan.note(subject, "its password cannot be read; give it one with `shoal user set`");
        }
        (Some(0), _) | (_, Some(0)) => return,
        (_, present) => plan.preview.new_users += usize::from(present.is_none()),
    }
    let is_new = !target.users.contains_key(user);
    let of_hash = |access: &Access, hash| -> Option<Credential> {
        access.users.get(user)?.iter().find(|credential| credential.hash == hash).cloned()
    };
    let mut differs = false;
    for hash in Hash::ALL {
        match all.map(|access| of_hash(access, hash)) {
            [_, theirs, ours] if theirs == ours => {}
            [last, theirs, ours] if is_new || last == ours && all[0].users.contains_key(user) => {
                plan.credentials.push((user.to_owned(), hash, theirs));
            }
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
