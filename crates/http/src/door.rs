//! Who may see the dashboard of a cluster that has authentication: a user with a password, who may
//! describe the cluster. Both are checked anew at every request, so a revoked user is out at once.

use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::StatusCode;
use shoal_auth::{Hash, Password};
use shoal_base::Network;
use shoal_client::{Login, Mechanism};
use shoal_metadata::{Image, Operation, ResourceKind};
use shoal_node::Policy;

use crate::password_checks::PasswordChecks;

pub struct Door {
    policy: Policy,
    checks: PasswordChecks,
}

pub struct Visitor<'a> {
    pub address: IpAddr,
    pub encrypted: bool,
    /// The header, or nothing.
    pub authorization: &'a str,
}

pub type Refusal = (StatusCode, &'static str);

pub type Right<'a> = (Operation, ResourceKind, &'a str);

/// Whether the visitor, from its own address, may know of this topic or group.
pub type Sees<'a> = &'a dyn Fn(ResourceKind, &str) -> bool;

const LOG_IN: Refusal = (StatusCode::UNAUTHORIZED, "log in as a user of the cluster");

impl Door {
    pub fn new(policy: Policy) -> Self {
        Self { policy, checks: PasswordChecks::new() }
    }

    /// Gives the login with which to ask other brokers on the visitor's behalf, if one is needed.
    pub async fn admit(&self, visitor: Visitor<'_>, image: &Image) -> Result<Option<Login>, Refusal> {
        let forbid = |why| Err((StatusCode::FORBIDDEN, why));
        let Some(passwords) = &self.policy.passwords else {
            return match self.policy.authenticates() {
                true => forbid(
                    "the dashboard takes passwords, not certificates; start the brokers with --sasl too",
                ),
                false => Ok(None),
            };
        };
        if !visitor.encrypted && !visitor.address.to_canonical().is_loopback() {
            return forbid(
                "your password would cross the network in the clear; give the broker a --tls-cert, or use a tunnel",
            );
        }
        let (user, password) = credentials(visitor.authorization).ok_or(LOG_IN)?;
        let (network, fingerprint) =
            (Network::of(visitor.address), passwords.fingerprint(image, &user, &password));
        let account = passwords.fingerprint(image, &user, &Password::new(""));
        if !self
            .checks
            .check(network, account, fingerprint, || passwords.verify(image, &user, &password))
            .await
        {
            return Err(LOG_IN);
        }
        if !self.allows(
            &user,
            visitor.address,
            (Operation::Describe, ResourceKind::Cluster, ResourceKind::CLUSTER_NAME),
            image,
        ) {
            // Not 403, after which a browser would never ask for another name.
            return Err((
                StatusCode::UNAUTHORIZED,
                "this user needs `shoal acl allow USER describe --cluster`",
            ));
        }
        let hash = image.access().credentials(&user).first().map_or(Hash::Sha256, |first| first.hash);
        Ok(Some(Login::new(Mechanism::Scram(hash), user, password)))
    }

    /// The brokers check the user's rights too, but see this broker's address in place of the visitor's.
    pub fn allows(
        &self,
        user: &str,
        address: IpAddr,
        (operation, kind, name): Right<'_>,
        image: &Image,
    ) -> bool {
        let principal = format!("User:{user}");
        self.policy.super_users.contains(&principal)
            || image.access().allows(&principal, address, operation, kind, name)
    }
}

fn credentials(authorization: &str) -> Option<(String, Password)> {
    let (_, encoded) =
        authorization.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("basic"))?;
    let both = String::from_utf8(BASE64_STANDARD.decode(encoded).ok()?).ok()?;
    both.split_once(':').map(|(user, password)| (user.to_owned(), Password::new(password)))
}

#[cfg(test)]
mod tests {
    use shoal_auth::{Credential, Entropy};
    use shoal_metadata::{Delta, Record};
    use shoal_node::Passwords;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_password_is_not_asked_for_where_it_could_be_overheard() {
        let passwords = Some(Passwords::new(Entropy([7; 32]), Some(&Password::new("tortoise"))));
        let door = Door::new(Policy {
            tokens: None,
            audit: Default::default(),
            passwords,
            certificates: false,
            super_users: ["User:admin".into()].into(),
        });
        let authorization = &format!("Basic {}", BASE64_STANDARD.encode("admin:tortoise"));
        for (address, encrypted, refusal) in [
            ([10, 0, 0, 1], false, Some(StatusCode::FORBIDDEN)),
            ([10, 0, 0, 1], true, None),
            ([127, 0, 0, 1], false, None),
        ] {
            let visitor = Visitor { address: address.into(), encrypted, authorization };
            assert_eq!(door.admit(visitor, &Image::default()).await.err().map(|(status, _)| status), refusal);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_deleted_users_password_waits_like_any_guess() {
        let passwords = Some(Passwords::new(Entropy([7; 32]), None));
        let door = Door::new(Policy {
            tokens: None,
            audit: Default::default(),
            passwords,
            certificates: false,
            super_users: ["User:ann".into()].into(),
        });
        let (mut image, hash) = (Image::default(), Hash::Sha256);
        let credential = Some(Box::new(Credential::of_password(hash, &Password::new("pencil"), b"salt")));
        image
            .apply(Record::CredentialChanged { user: "ann".into(), hash, credential }, &mut Delta::default());
        let authorization = &format!("Basic {}", BASE64_STANDARD.encode("ann:pencil"));
        for (image, gets_in, waits) in
            [(&image, true, true), (&image, true, false), (&Image::default(), false, true)]
        {
            let began = tokio::time::Instant::now();
            let visitor = Visitor { address: [10, 0, 0, 1].into(), encrypted: true, authorization };
            let outcome = door.admit(visitor, image).await;
            assert_eq!((outcome.is_ok(), !began.elapsed().is_zero()), (gets_in, waits));
        }
    }
}
