//! Users and ACLs. Events say that they changed, and never hold a credential.

use shoal_auth::{Credential, Hash};
use shoal_metadata::{Access, Acl, AclFilter, Record, Refusal, RefusalKind};

use super::Answer;
use crate::draft::Draft;

pub fn set_credential(draft: &mut Draft, user: String, hash: Hash, credential: Option<Credential>) -> Answer {
    if user == Access::DECOY {
        // Every broker proposes a key, and the first one stays.
        if draft.image().access().decoy_key().is_none() {
            draft.push(Record::CredentialChanged { user, hash, credential: credential.map(Box::new) });
        }
        return Ok(());
    }
    let had = draft.image().access().credentials(&user).iter().any(|old| old.hash == hash);
    let mechanism = hash.mechanism();
    let deed = match (&credential, had) {
        (Some(_), _) => "was given a new",
        (None, true) => "lost its",
        (None, false) => {
            return Err(Refusal::new(
                RefusalKind::UnknownUser,
                format!("This user has no {mechanism} password."),
            ));
        }
    };
    draft.note(format!("user {user:?} {deed} {mechanism} password"));
    draft.push(Record::CredentialChanged { user, hash, credential: credential.map(Box::new) });
    Ok(())
}

/// Matched here and not at the broker, whose image may lack the very ACL that is to be taken back.
pub fn delete_acls(draft: &mut Draft, filter: &AclFilter) -> Vec<Acl> {
    let doomed = Vec::from_iter(draft.image().access().acls().filter(|acl| filter.matches(acl)));
    doomed.iter().for_each(|acl| draft.push(Record::AclRemoved(Box::new(acl.clone()))));
    doomed
}
