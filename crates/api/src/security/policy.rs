//! How one broker tells who is calling, as its command line says.

use std::collections::BTreeSet;

use shoal_auth::{Credential, Entropy, Fingerprint, Hash, Password};
use shoal_metadata::Image;

/// The default knows nobody, and lets everybody do everything.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// Clients may log in with SASL.
    pub passwords: Option<Passwords>,
    /// The transport checks clients' certificates.
    pub certificates: bool,
    /// Principals, such as `User:admin`, that no ACL binds.
    pub super_users: BTreeSet<String>,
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

    pub(super) fn is_fixed(&self, user: &str) -> bool {
        user == Self::FIRST_ADMIN && !self.first_admin.is_empty()
    }

    /// A decoy if the user has none.
    pub(super) fn credential(&self, image: &Image, user: &str, hash: Hash) -> Credential {
        let real = self.credentials(image, user).iter().find(|credential| credential.hash == hash);
        real.cloned().unwrap_or_else(|| Credential::decoy(hash, &salt(&self.entropy, user, hash)))
    }

    /// The one that a plain password is checked against.
    pub(super) fn any_credential(&self, image: &Image, user: &str) -> Credential {
        let hash = self.credentials(image, user).first().map_or(Hash::Sha256, |first| first.hash);
        self.credential(image, user, hash)
    }

    fn credentials<'a>(&'a self, image: &'a Image, user: &str) -> &'a [Credential] {
        if self.is_fixed(user) { &self.first_admin } else { image.access().credentials(user) }
    }
}

fn salt(entropy: &Entropy, user: &str, hash: Hash) -> [u8; 32] {
    entropy.salt_for(&[user, hash.mechanism()])
}
