//! A cluster whose first broker wants to know who is calling.

use std::sync::Arc;

use shoal_api::{Api, AuditProgress, Origin, Passwords, Policy};
use shoal_auth::{Credential, Entropy, Hash, Password};
use shoal_base::BrokerId;
use shoal_metadata::{Acl, Delta, Operation, Record, ResourceKind, Rule};

use crate::cluster::{Client, Cluster};

pub const ADMIN_PASSWORD: &str = "first of all";

pub fn origin(host: u8, encrypted: bool) -> Origin {
    Origin { encrypted, ..std::net::SocketAddr::from(([10, 0, 0, host], 1)).into() }
}

pub fn allowing(user: &str, operation: Operation, kind: ResourceKind, name: &str) -> Box<Acl> {
    let rule = Rule { host: "*".into(), operation, allow: true };
    Box::new(Acl { kind, name: name.into(), prefixed: false, principal: format!("User:{user}"), rule })
}

pub fn locked_api(broker: u8, audit: Arc<AuditProgress>) -> Api {
    let passwords = Some(Passwords::new(Entropy([1 + broker; 32]), Some(&Password::new(ADMIN_PASSWORD))));
    let policy = Policy {
        tokens: None,
        audit,
        passwords,
        certificates: true,
        super_users: ["User:admin".into(), "User:ops".into()].into(),
    };
    Api::new(BrokerId(broker.into()), 1, policy)
}

impl Cluster {
    pub fn locked(partitions: usize) -> Self {
        let mut cluster = Self::locked_and_unregistered(partitions);
        cluster.show_image(0, &Delta::everything());
        cluster
    }

    pub fn locked_and_unregistered(partitions: usize) -> Self {
        let mut cluster = Self::new(partitions);
        cluster.brokers[0].api = locked_api(0, Arc::default());
        cluster
    }

    /// Another broker starts to want the same.
    pub fn lock(&mut self, broker: u8) {
        self.brokers[usize::from(broker)].api = locked_api(broker, Arc::default());
        self.show_image(broker.into(), &Delta::everything());
    }

    /// By its certificate.
    pub fn connect_as(&mut self, user: &str) -> Client {
        self.connect_from(0, Origin { certificate: Some(user.into()), ..origin(1, true) })
    }

    pub fn set_password(&mut self, user: &str, hash: Hash, password: &str) {
        let credential = Some(Box::new(Credential::of_password(hash, &Password::new(password), b"salt")));
        self.commit([Record::CredentialChanged { user: user.into(), hash, credential }]);
    }

    pub fn has_closed(&self, client: Client) -> bool {
        self.closed.contains(&client.id)
    }
}
