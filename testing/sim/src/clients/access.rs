//! Users, their rights and their quotas: what an operator asks about them, and how one of them logs in.

use std::num::NonZero;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::alter_client_quotas_request::{EntityData, EntryData, OpData};
use kafka_protocol::messages::{
    AlterClientQuotasRequest, AlterUserScramCredentialsRequest, ApiVersionsRequest, CreateAclsRequest,
    DeleteAclsRequest, MetadataRequest, SaslAuthenticateRequest, SaslHandshakeRequest,
};
use shoal_auth::{Hash, Password, plain};
use shoal_base::BrokerId;
use shoal_metadata::{EntityName, Operation, QuotaEntity, ResourceKind};
use shoal_node::Tenant;
use tracing::info;

use super::samples::{add, of};
use super::{Connection, Trouble, outcome, text, topic_name};
use crate::{Sim, secs};

const PASSWORD: &str = "open sesame";
const SALT: &[u8] = b"salt";
const ITERATIONS: NonZero<u32> = NonZero::new(4096).unwrap();
/// In a filter of ACLs.
const ANY: i8 = 1;
const ALLOW: i8 = 3;

impl Sim {
    /// Asks this broker, once, to make or to delete a user.
    pub async fn set_user(&self, at: BrokerId, user: &str, is_wanted: bool) -> Result<(), Trouble> {
        info!("* user {user} is {}", if is_wanted { "made" } else { "deleted" });
        outcome(
            self.connect(at).call(&Self::user_request(user, is_wanted), 0, secs(2)).await?.results[0]
                .error_code,
        )
    }

    pub fn user_request(user: &str, is_wanted: bool) -> AlterUserScramCredentialsRequest {
        let (hash, mut request) = (Hash::Sha256, AlterUserScramCredentialsRequest::default());
        if is_wanted {
            let made = add(&mut request.upsertions);
            (made.name, made.mechanism, made.salt) = (text(user), hash.number(), Bytes::from_static(SALT));
            made.iterations = ITERATIONS.get() as i32;
            made.salted_password = hash.stretch(&Password::new(PASSWORD), SALT, ITERATIONS).into();
        } else {
            let deleted = add(&mut request.deletions);
            (deleted.name, deleted.mechanism) = (text(user), hash.number());
        }
        request
    }

    /// Asks any broker, once, to let the user do anything with this topic or group.
    pub async fn grant(&self, user: &str, kind: ResourceKind, name: &str) -> Result<(), Trouble> {
        info!("* user {user} is given every right to {name}");
        let request = of(|it: &mut CreateAclsRequest| {
            let acl = add(&mut it.creations);
            (acl.resource_type, acl.resource_name) = (kind as i8, text(name));
            (acl.principal, acl.host) = (text(&format!("User:{user}")), text("*"));
            (acl.operation, acl.permission_type) = (Operation::All as i8, ALLOW);
        });
        outcome(self.connect(self.any_broker()).call(&request, 3, secs(2)).await?.results[0].error_code)
    }

    /// Asks any broker, once, to delete all of the user's ACLs.
    pub async fn revoke(&self, user: &str) -> Result<(), Trouble> {
        info!("* user {user} loses its rights");
        let request = of(|it: &mut DeleteAclsRequest| {
            let all = add(&mut it.filters);
            (all.resource_type_filter, all.pattern_type_filter) = (ANY, ANY);
            (all.operation, all.permission_type) = (ANY, ANY);
            (all.resource_name_filter, all.host_filter) = (None, None);
            all.principal_filter = Some(text(&format!("User:{user}")));
        });
        let answer = self.connect(self.any_broker()).call(&request, 3, secs(2)).await?;
        outcome(answer.filter_results[0].error_code)
    }

    /// Comes as a stranger, and gives the password that [`Self::set_user`] sets.
    pub async fn log_in(&self, at: BrokerId, user: &str) -> Result<Connection, Trouble> {
        let mut connection = self.connect_as(at, Some(Tenant::Strangers));
        connection.send_login(user);
        outcome(connection.receive::<SaslHandshakeRequest>(secs(2)).await?.error_code)?;
        outcome(connection.receive::<SaslAuthenticateRequest>(secs(2)).await?.error_code)?;
        Ok(connection)
    }

    /// The same in the four steps that stock clients take, each after the answer to the last.
    pub async fn log_in_step_by_step(&self, at: BrokerId, user: &str) -> Result<(), Trouble> {
        let (mut connection, patience) = (self.connect_as(at, Some(Tenant::Strangers)), secs(10));
        for _ in 0..2 {
            connection.call(&ApiVersionsRequest::default(), 0, patience).await?;
        }
        let (handshake, password) = login_of(user);
        outcome(connection.call(&handshake, 1, patience).await?.error_code)?;
        outcome(connection.call(&password, 2, patience).await?.error_code)
    }

    /// The default quota of a user, at each broker. `None` removes it.
    pub async fn set_quota(&self, key: &str, bytes_a_second: Option<u64>) {
        let anyone = QuotaEntity { user: EntityName::Default, client_id: EntityName::Absent };
        self.set_quota_of(&anyone, key, bytes_a_second).await;
    }

    pub async fn set_quota_of(&self, entity: &QuotaEntity, key: &str, bytes_a_second: Option<u64>) {
        info!("* {key} of {entity:?} is set to {bytes_a_second:?}");
        let request = Self::quota_request(entity, key, bytes_a_second);
        self.insist(&request, 1, |answer| answer.entries[0].error_code == 0).await;
    }

    pub fn quota_request(
        entity: &QuotaEntity,
        key: &str,
        bytes_a_second: Option<u64>,
    ) -> AlterClientQuotasRequest {
        let part = |(kind, name): (&str, &EntityName)| {
            let name = match name {
                EntityName::Absent => return None,
                EntityName::Default => None,
                EntityName::Named(name) => Some(text(name)),
            };
            Some(EntityData::default().with_entity_type(text(kind)).with_entity_name(name))
        };
        let parts = [("user", &entity.user), ("client-id", &entity.client_id)].into_iter().filter_map(part);
        let op = OpData::default()
            .with_key(text(key))
            .with_value(bytes_a_second.unwrap_or(0) as f64)
            .with_remove(bytes_a_second.is_none());
        let entry = EntryData::default().with_entity(parts.collect()).with_ops(vec![op]);
        AlterClientQuotasRequest::default().with_entries(vec![entry])
    }
}

fn login_of(user: &str) -> (SaslHandshakeRequest, SaslAuthenticateRequest) {
    let handshake = SaslHandshakeRequest::default().with_mechanism(text(plain::MECHANISM));
    let words = plain::write(user, &Password::new(PASSWORD));
    (handshake, SaslAuthenticateRequest::default().with_auth_bytes(words.into()))
}

impl Connection {
    /// Two requests.
    pub(super) fn send_login(&mut self, user: &str) {
        let (handshake, password) = login_of(user);
        self.send(&handshake, 1);
        self.send(&password, 2);
    }

    /// It succeeds for a topic that is gone, too, since only one who has the right is told so.
    pub async fn describe(&mut self, topic: &str) -> Result<(), Trouble> {
        let request = of(|it: &mut MetadataRequest| {
            add(it.topics.insert(Vec::new())).name = Some(topic_name(topic));
            it.allow_auto_topic_creation = false;
        });
        let code = self.call(&request, 9, secs(2)).await?.topics[0].error_code;
        if code == ResponseError::UnknownTopicOrPartition.code() { Ok(()) } else { outcome(code) }
    }
}
