//! Users, ACLs and logins; and every version of every API as a user without rights.

use std::fmt::Debug;

use shoal_auth::{Credential, Hash, Password};
use shoal_client::Security;
use shoal_kafka_codec::Request;
use shoal_kafka_codec::messages::*;

use super::probe::{PASSWORD, Probe, as_user};
use super::samples::{self, Visitor, add, of};

pub fn script(probe: &mut Probe) {
    users(probe);
    acls(probe);
    logins(probe);
    without_rights(probe);
    probe.reconnect(as_user("admin"));
}

fn enrol(user: &'static str, mechanism: i8, iterations: i32) -> AlterUserScramCredentialsRequest {
    of(|it: &mut AlterUserScramCredentialsRequest| {
        let new = add(&mut it.upsertions);
        (new.name, new.mechanism, new.iterations, new.salt) =
            (user.into(), mechanism, iterations, "salt".into());
        new.salted_password =
            Hash::Sha256.stretch(&Password::new(PASSWORD), b"salt", Credential::USUAL_ITERATIONS).into();
    })
}

fn users(probe: &mut Probe) {
    let dismiss = |mut request: AlterUserScramCredentialsRequest, user: &'static str| {
        let gone = add(&mut request.deletions);
        (gone.name, gone.mechanism) = (user.into(), 1);
        request
    };
    for (what, request) in [
        ("a user", enrol("nobody", 1, 4096)),
        ("another", enrol("bob", 1, 8192)),
        ("no name", enrol("", 1, 4096)),
        ("an unknown mechanism", enrol("cal", 9, 4096)),
        ("few iterations", enrol("cal", 1, 1)),
        ("many iterations", enrol("cal", 1, 20_000)),
        ("a salted password of the wrong length", enrol("dee", 2, 4096)),
        ("a user twice", dismiss(enrol("bob", 1, 4096), "bob")),
        ("deleting a user", dismiss(Default::default(), "bob")),
        ("deleting an unknown user", dismiss(Default::default(), "bob")),
    ] {
        probe.ask(what, request);
    }
    probe.catch_up();
    for names in [&["nobody"][..], &["bob"], &["nobody", "nobody"]] {
        probe.ask(
            &names.join(" and "),
            of(|it: &mut DescribeUserScramCredentialsRequest| {
                names.iter().for_each(|&name| add(it.users.get_or_insert_default()).name = name.into());
            }),
        );
    }
}

fn acls(probe: &mut Probe) {
    let (any, bearing, literal, prefixed) = (1, 2, 3, 4);
    for (what, kind, name, pattern, principal, host, operation) in [
        ("a literal", 2, "trips", literal, "User:ann", "*", 3),
        ("the same again", 2, "trips", literal, "User:ann", "*", 3),
        ("a prefix", 2, "tr", prefixed, "User:ann", "10.0.0.1", 4),
        ("a wildcard", 2, "*", literal, "User:bob", "*", 2),
        ("a group", 3, "trips", literal, "User:ann", "*", 3),
        ("no name", 2, "", literal, "User:ann", "*", 3),
        ("another cluster", 4, "other", literal, "User:ann", "*", 7),
        ("any resource", any, "trips", literal, "User:ann", "*", 3),
        ("any pattern", 2, "trips", any, "User:ann", "*", 3),
        ("any operation", 2, "trips", literal, "User:ann", "*", any),
        ("an unknown operation", 2, "trips", literal, "User:ann", "*", 0),
        ("a principal without a type", 5, "payroll", literal, "ann", "*", 4),
        ("a principal of another type", 5, "payroll", literal, "Group:staff", "*", 4),
        ("a host name", 5, "payroll", literal, "User:cal", "laptop", 4),
    ] {
        probe.ask(
            what,
            of(|it: &mut CreateAclsRequest| {
                let acl = add(&mut it.creations);
                (acl.resource_type, acl.resource_name, acl.resource_pattern_type) =
                    (kind, name.into(), pattern);
                (acl.principal, acl.host, acl.operation, acl.permission_type) =
                    (principal.into(), host.into(), operation, 3);
            }),
        );
    }
    probe.catch_up();
    let filter = |kind, name: Option<&'static str>, pattern, operation| {
        of(|it: &mut DescribeAclsRequest| {
            (it.resource_type_filter, it.resource_name_filter, it.pattern_type_filter) =
                (kind, name.map(Into::into), pattern);
            (it.principal_filter, it.host_filter, it.operation, it.permission_type) =
                (None, None, operation, any);
        })
    };
    for (what, request) in [
        ("all on topics", filter(2, None, any, any)),
        ("a name", filter(any, Some("trips"), any, any)),
        ("all that bear on a name", filter(2, Some("trips"), bearing, any)),
        ("prefixes", filter(2, None, prefixed, any)),
        ("an operation", filter(any, None, any, 3)),
        ("a principal", filter(any, None, any, any).with_principal_filter(Some("User:bob".into()))),
        ("a host", filter(any, None, any, any).with_host_filter(Some("10.0.0.1".into()))),
    ] {
        probe.ask(what, request);
    }
    for what in ["all that bear on a name", "nothing"] {
        probe.ask(
            what,
            of(|it: &mut DeleteAclsRequest| {
                let filter = add(&mut it.filters);
                (filter.resource_type_filter, filter.resource_name_filter, filter.pattern_type_filter) =
                    (2, Some("trips".into()), bearing);
                (filter.principal_filter, filter.host_filter, filter.operation, filter.permission_type) =
                    (None, None, any, any);
            }),
        );
    }
}

fn logins(probe: &mut Probe) {
    let handshake =
        |mechanism: &'static str| SaslHandshakeRequest::default().with_mechanism(mechanism.into());
    probe.reconnect(Security::default());
    probe.ask("as a stranger", MetadataRequest::default());
    for (what, words) in [
        ("nonsense", "hello"),
        ("an unknown user", "n,,n=eve,r=nonce"),
        ("as another", "n,a=admin,n=nobody,r=nonce"),
    ] {
        probe.reconnect(Security::default());
        probe.ask("SCRAM", handshake("SCRAM-SHA-256"));
        probe.ask(what, SaslAuthenticateRequest::default().with_auth_bytes(words.into()));
    }
    probe.reconnect(Security::default());
    probe.ask("before the handshake", SaslAuthenticateRequest::default());
    probe.reconnect(Security::default());
    probe.ask("Kerberos", handshake("GSSAPI"));
}

fn without_rights(probe: &mut Probe) {
    struct Walk<'a>(&'a mut Probe, i16);
    impl Visitor for Walk<'_> {
        fn visit<R: Request<Response: Debug + Default>>(&mut self, request: R) {
            self.0.ask_as("without rights", self.1, request);
        }
    }
    let id = probe.create("private", &[]);
    probe.reconnect(as_user("nobody"));
    for (key, versions) in shoal_api::supported_versions() {
        let key = ApiKey::try_from(key).unwrap();
        // These need no rights, or are Shoal's own.
        if !matches!(
            key,
            ApiKey::ApiVersions | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate | ApiKey::Envelope
        ) {
            for version in versions.filter(|&version| key != ApiKey::Produce || version >= 3) {
                samples::show(key, version, "private", id, &mut Walk(probe, version));
            }
        }
    }
}
