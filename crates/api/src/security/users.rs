//! DescribeUserScramCredentials and AlterUserScramCredentials. Clients stretch a password themselves, so it
//! never reaches a broker, and what they send is hashed again before it goes any further.

use std::collections::BTreeMap;
use std::num::NonZero;

use shoal_auth::{Credential, Hash};
use shoal_kafka_codec::messages::alter_user_scram_credentials_request::ScramCredentialUpsertion;
use shoal_kafka_codec::messages::alter_user_scram_credentials_response::AlterUserScramCredentialsResult;
use shoal_kafka_codec::messages::describe_user_scram_credentials_response::{
    CredentialInfo, DescribeUserScramCredentialsResult,
};
use shoal_kafka_codec::messages::{
    AlterUserScramCredentialsRequest, AlterUserScramCredentialsResponse, DescribeUserScramCredentialsRequest,
    DescribeUserScramCredentialsResponse,
};
use shoal_kafka_codec::{ErrorCode, StrBytes};
use shoal_metadata::{Admin, Image};

use super::Rights;
use super::acls::enforced;
use super::unheard::Success;
use crate::Api;
use crate::admin::ReadIndexNeed;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};

/// So that a login fits in what a stranger may send.
const MAX_FIELD_BYTES: usize = 1024;

impl Handler for DescribeUserScramCredentialsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Description
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        if let outcome @ Err(_) = call.to.confirmed() {
            let response = DescribeUserScramCredentialsResponse::default().with_error_code(outcome.code());
            return api.connections.respond(call.to, &response.with_error_message(outcome.message()));
        }
        let access = call.replicas.image().access();
        let asked = match self.users.filter(|users| !users.is_empty()) {
            Some(users) => tally(users.into_iter().map(|user| user.name)),
            None => tally(access.users().map(|user| user.to_owned().into())),
        };
        let results = asked.into_iter().map(|(user, mentions)| {
            let found = match access.credentials(&user) {
                _ if mentions > 1 => Err(named_twice()),
                [] => Err(Failure::new(ErrorCode::ResourceNotFound, "There is no such user.")),
                credentials => Ok(credentials),
            };
            DescribeUserScramCredentialsResult::default()
                .with_error_code(found.code())
                .with_error_message(found.message())
                .with_credential_infos(found.unwrap_or_default().iter().map(describe).collect())
                .with_user(user)
        });
        let response = DescribeUserScramCredentialsResponse::default().with_error_message(None);
        api.connections.respond(call.to, &response.with_results(results.collect()));
    }
}

fn describe(credential: &Credential) -> CredentialInfo {
    CredentialInfo::default()
        .with_mechanism(credential.hash.number())
        .with_iterations(credential.iterations.get() as i32)
}

impl Handler for AlterUserScramCredentialsRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        ReadIndexNeed::Required
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let mentions = named_in(&self);
        let deletions = self.deletions.iter().map(|asked| (&asked.name, (asked.mechanism, None)));
        let upsertions = self.upsertions.iter().map(|asked| (&asked.name, (asked.mechanism, Some(asked))));
        let steps =
            BTreeMap::from_iter(deletions.chain(upsertions)).into_iter().map(|(user, (mechanism, new))| {
                if mentions[user] > 1 {
                    return Err(named_twice());
                }
                check_user(api, user)?;
                let step = change(user, mechanism, new)?;
                new.map_or(Ok(()), |_| enforced(api)).map(|()| step)
            });
        let steps = steps.collect();
        api.forwarded_requests.run(call.now, call.to, steps, move |image, mut outcomes| {
            let success = Success::despite(image, &outcomes.unheard);
            let results = mentions.into_keys().map(|user| {
                let (code, message) = success.unless(&outcomes.take());
                AlterUserScramCredentialsResult::default()
                    .with_user(user)
                    .with_error_code(code)
                    .with_error_message(message)
            });
            AlterUserScramCredentialsResponse::default().with_results(results.collect())
        });
    }
}

fn check_user(api: &Api, user: &str) -> Result<(), Failure> {
    if api.logins.policy.passwords.as_ref().is_some_and(|passwords| passwords.is_fixed(user)) {
        return Err(unacceptable("This user's password is the brokers' SHOAL_ADMIN_PASSWORD."));
    }
    // As a principal, `*` is everyone.
    if user.is_empty() || user == "*" || user.len() > MAX_FIELD_BYTES {
        return Err(unacceptable("A user needs a name of at most 1,024 bytes, other than *."));
    }
    Ok(())
}

/// They are enough to guess passwords offline, and to pose as a broker, so no ACL grants them.
pub(crate) fn all_credentials<'a>(
    image: &'a Image,
    rights: &Rights,
) -> Result<BTreeMap<&'a str, &'a [Credential]>, Failure> {
    if !rights.is_unbound() {
        return Err(Failure::new(
            ErrorCode::ClusterAuthorizationFailed,
            "Only a super user may read credentials.",
        ));
    }
    rights.audit(|| "reads the credentials of all users".to_owned());
    Ok(image.access().users().map(|user| (user, image.access().credentials(user))).collect())
}

pub(crate) fn copied_credential(
    api: &Api,
    user: String,
    hash: Hash,
    credential: Option<Credential>,
) -> Result<Admin, Failure> {
    check_user(api, &user)?;
    enforced(api)?;
    let is_possible = credential.as_ref().is_none_or(|it| {
        it.hash == hash
            && it.has_possible_keys()
            && Credential::ITERATIONS.contains(&it.iterations.get())
            && (1..=MAX_FIELD_BYTES).contains(&it.salt().len())
    });
    let step = Admin::SetCredential { user, hash, credential };
    is_possible.then_some(step).ok_or(unacceptable("No password has such a credential."))
}

fn change(user: &str, mechanism: i8, new: Option<&ScramCredentialUpsertion>) -> Result<Admin, Failure> {
    let hash = Hash::ALL.into_iter().find(|hash| hash.number() == mechanism).ok_or_else(|| {
        Failure::new(ErrorCode::UnsupportedSaslMechanism, "Use SCRAM-SHA-256 or SCRAM-SHA-512.")
    })?;
    let credential = new.map(|new| credential(hash, new)).transpose()?;
    Ok(Admin::SetCredential { user: user.into(), hash, credential })
}

fn credential(hash: Hash, new: &ScramCredentialUpsertion) -> Result<Credential, Failure> {
    let iterations =
        u32::try_from(new.iterations).ok().filter(|count| Credential::ITERATIONS.contains(count));
    let iterations =
        iterations.and_then(NonZero::new).ok_or(unacceptable("Use 4,096 to 16,384 iterations."))?;
    if new.salted_password.len() != hash.output_bytes() || !(1..=MAX_FIELD_BYTES).contains(&new.salt.len()) {
        return Err(unacceptable("The salt or the salted password has an impossible length."));
    }
    Ok(Credential::of_stretched(hash, &new.salted_password, &new.salt, iterations))
}

/// Each user, and how often it is named.
pub(super) fn named_in(request: &AlterUserScramCredentialsRequest) -> BTreeMap<StrBytes, usize> {
    let deleted = request.deletions.iter().map(|asked| asked.name.clone());
    tally(deleted.chain(request.upsertions.iter().map(|asked| asked.name.clone())))
}

fn tally(users: impl Iterator<Item = StrBytes>) -> BTreeMap<StrBytes, usize> {
    let mut mentions = BTreeMap::new();
    users.for_each(|user| *mentions.entry(user).or_default() += 1);
    mentions
}

fn named_twice() -> Failure {
    Failure::new(ErrorCode::DuplicateResource, "The request names this user twice.")
}

fn unacceptable(message: &'static str) -> Failure {
    Failure::new(ErrorCode::UnacceptableCredential, message)
}
