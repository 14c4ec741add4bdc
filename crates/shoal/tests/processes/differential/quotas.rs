//! Setting and finding client quotas.

use shoal_kafka_codec::messages::*;

use super::probe::Probe;
use super::samples::{add, of};

const PRODUCE: &str = "producer_byte_rate";
const CONSUME: &str = "consumer_byte_rate";

type Entity = &'static [(&'static str, Option<&'static str>)];
const ANN: Entity = &[("user", Some("ann"))];

/// A value of `None` removes the key.
fn alter(entity: Entity, ops: &[(&'static str, Option<f64>)]) -> AlterClientQuotasRequest {
    of(|it: &mut AlterClientQuotasRequest| {
        let entry = add(&mut it.entries);
        for &(kind, name) in entity {
            let part = add(&mut entry.entity);
            (part.entity_type, part.entity_name) = (kind.into(), name.map(Into::into));
        }
        for &(key, value) in ops {
            let op = add(&mut entry.ops);
            (op.key, op.value, op.remove) = (key.into(), value.unwrap_or(0.0), value.is_none());
        }
    })
}

pub fn script(probe: &mut Probe) {
    probe.ask("all", DescribeClientQuotasRequest::default());
    let some = [(PRODUCE, Some(1e9))];
    for (what, request) in [
        ("a user", alter(ANN, &[(PRODUCE, Some(1e9)), (CONSUME, Some(2e9))])),
        ("removing one", alter(ANN, &[(CONSUME, None)])),
        ("removing what is not set", alter(ANN, &[(CONSUME, None)])),
        ("the default client id", alter(&[("client-id", None)], &some)),
        ("a user and a client id", alter(&[("client-id", Some("app")), ("user", Some("bob"))], &some)),
        ("only validating", alter(&[("user", Some("cal"))], &some).with_validate_only(true)),
        ("no entity", alter(&[], &some)),
        ("an empty name", alter(&[("user", Some(""))], &some)),
        ("an unknown type", alter(&[("fleet", Some("ann"))], &some)),
        ("an unknown key", alter(ANN, &[("speed", Some(1.0))])),
        ("a key twice", alter(ANN, &[some[0], some[0]])),
        ("zero", alter(ANN, &[(PRODUCE, Some(0.0))])),
        ("a negative rate", alter(ANN, &[(PRODUCE, Some(-1.0))])),
        ("a fraction", alter(ANN, &[(PRODUCE, Some(1.5))])),
        ("a share of time", alter(ANN, &[("request_percentage", Some(50.0))]).with_validate_only(true)),
        (
            "an address",
            alter(&[("ip", Some("10.0.0.1"))], &[("connection_creation_rate", Some(5.0))])
                .with_validate_only(true),
        ),
    ] {
        probe.ask(what, request);
    }
    probe.catch_up();

    let (exact, default, specified) = (0, 1, 2);
    for (what, strict, components) in [
        ("a user", true, &[("user", exact, Some("ann"))][..]),
        ("a user who was only validated", false, &[("user", exact, Some("cal"))]),
        ("a user alone, who has a client id", true, &[("user", exact, Some("bob"))]),
        ("that user with any client id", false, &[("user", exact, Some("bob"))]),
        ("the default client id", true, &[("client-id", default, None)]),
        ("all client ids alone", true, &[("client-id", specified, None)]),
        ("all pairs", true, &[("user", specified, None), ("client-id", specified, None)]),
        ("addresses", false, &[("ip", specified, None)]),
        ("nothing, strictly", true, &[]),
        ("a type twice", false, &[("user", default, None), ("user", specified, None)]),
        ("an unknown type", false, &[("fleet", specified, None)]),
        ("an address and a user", false, &[("ip", specified, None), ("user", specified, None)]),
        ("an exact match without a name", false, &[("user", exact, None)]),
    ] {
        let request = of(|it: &mut DescribeClientQuotasRequest| {
            it.strict = strict;
            for &(kind, match_type, name) in components {
                let component = add(&mut it.components);
                (component.entity_type, component.match_type, component._match) =
                    (kind.into(), match_type, name.map(Into::into));
            }
        });
        probe.ask(what, request);
    }
}
