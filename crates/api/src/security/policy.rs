//! How one broker tells who is calling, as its command line says.

use std::collections::BTreeSet;
use std::sync::Arc;

use shoal_auth::{Credential, Decoys, Entropy, Fingerprint, Hash, Password};
use shoal_metadata::{Access, Admin, Image};

use super::AuditProgress;

/// The users whose credentials decoys imitate. They are looked through whenever a user changes.
const MOST_MODELS: usize = 1000;

/// The default knows nobody, and lets everybody do everything.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// Clients may log in with SASL.
    pub passwords: Option<Passwords>,
    /// And with its tokens.
    pub tokens: Option<Arc<shoal_auth::oauth::Provider>>,
    /// The transport checks clients' certificates.
    pub certificates: bool,
    /// Principals, such as `User:admin`, that no ACL binds.
    pub super_users: BTreeSet<String>,
    pub audit: Arc<AuditProgress>,
}

impl Policy {
    pub fn authenticates(&self) -> bool {
        self.passwords.is_some() || self.certificates
    }
}

/// Who a client says that it is, and the credential against which that is checked.
pub(crate) struct Claim {
    pub user: String,
    pub credential: Credential,
}

#[derive(Clone, Debug)]
pub struct Passwords {
    pub(super) entropy: Entropy,
    /// While there are any, they hide what the metadata holds for that user.
    first_admin: Vec<Credential>,
}

impl Passwords {
    pub const FIRST_ADMIN: &str = "admin";

    /// The entropy must be new at every start.
    pub fn new(entropy: Entropy, first_admin: Option<&Password>) -> Self {
        let of = |password| {
            Hash::ALL
                .map(|hash| Credential::of_password(hash, password, &salt(&entropy, Self::FIRST_ADMIN, hash)))
        };
        Self { first_admin: first_admin.into_iter().flat_map(of).collect(), entropy }
    }

    /// For whatever else takes passwords, such as a web page. It takes a millisecond or more, whether or
    /// not the user exists, so it is not for an event loop.
    pub fn verify(&self, image: &Image, user: &str, password: &Password) -> bool {
        self.any_credential(image, user).fits(password)
    }

    /// Quick. It changes whenever the user's password does, so whoever remembers those that fitted need forget none.
    pub fn fingerprint(&self, image: &Image, user: &str, password: &Password) -> Fingerprint {
        self.entropy.fingerprint(&self.any_credential(image, user), password)
    }

    pub(super) fn still_holds(&self, image: &Image, Claim { user, credential }: &Claim) -> bool {
        self.credentials(image, user).contains(credential)
    }

    pub(super) fn has_only_another_hash(&self, image: &Image, Claim { user, credential }: &Claim) -> bool {
        let own = self.credentials(image, user);
        !own.is_empty() && own.iter().all(|it| it.hash != credential.hash)
    }

    pub(super) fn is_fixed(&self, user: &str) -> bool {
        user == Self::FIRST_ADMIN && !self.first_admin.is_empty()
    }

    pub(super) fn credential(&self, image: &Image, user: &str, hash: Hash) -> Option<Credential> {
        self.credentials(image, user).iter().find(|credential| credential.hash == hash).cloned()
    }

    /// The one that a plain password is checked against. It is a decoy if the user has none, and its salt is not shown.
    pub(super) fn any_credential(&self, image: &Image, user: &str) -> Credential {
        let decoy = || Credential::decoy(Hash::Sha256, &salt(&self.entropy, user, Hash::Sha256));
        self.credentials(image, user).first().cloned().unwrap_or_else(decoy)
    }

    /// Until the cluster has a key for them, they are made with the one that this broker would propose.
    pub(super) fn decoys(&self, access: &Access) -> Decoys {
        let models = access.users().take(MOST_MODELS).flat_map(|user| access.credentials(user));
        Decoys::new(access.decoy_key().unwrap_or(&self.own_decoy_key()), models)
    }

    pub(super) fn proposal_of_decoy_key(&self) -> Admin {
        let credential = Some(Credential::decoy(Hash::Sha256, &self.own_decoy_key()));
        Admin::SetCredential { user: Access::DECOY.into(), hash: Hash::Sha256, credential }
    }

    fn own_decoy_key(&self) -> [u8; 32] {
        self.entropy.salt_for(&["the key of decoys"])
    }

    fn credentials<'a>(&'a self, image: &'a Image, user: &str) -> &'a [Credential] {
        if self.is_fixed(user) { &self.first_admin } else { image.access().credentials(user) }
    }
}

fn salt(entropy: &Entropy, user: &str, hash: Hash) -> [u8; 32] {
    entropy.salt_for(&[user, hash.mechanism()])
}
