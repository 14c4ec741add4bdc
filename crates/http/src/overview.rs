//! All that the dashboard shows, as the one document that it asks for each second.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde_json::{Value, json};
use shoal_client::Group;
use shoal_metadata::ResourceKind;
use shoal_status::{Happening, Traffic};

use crate::door::Sees;
use crate::sampler::Snapshot;
use crate::survey::Survey;

const EVENTS_SHOWN: u64 = 100;

pub fn render(snapshot: &Snapshot, survey: &Rc<Survey>, sees: Sees) -> Vec<u8> {
    let (sample, status) = (&snapshot.sample, snapshot.status());
    let found = survey.look();
    let until = found.complete_until.unwrap_or_default();
    let current = found.latest.iter().filter(|(_, second)| second.unix >= until - 1);
    let rates: BTreeMap<_, _> = current.map(|(broker, second)| (broker, second.traffic.records_in)).collect();
    let groups = found.groups.as_ref().map(|groups| match groups {
        Ok(groups) => {
            let seen = groups.found.iter().filter(|it| sees(ResourceKind::Group, &it.name));
            json!({"list": Vec::from_iter(seen.map(|it| group(it, sees))), "unanswered": groups.unanswered, "is_partial": groups.lacks_coordinator || !groups.forbidden.is_empty()})
        }
        Err(trouble) => json!({"trouble": trouble}),
    });
    let overview = json!({
        "status": status,
        "events": Happening::after(&sample.image, sample.image.last_event().saturating_sub(EVENTS_SHOWN)),
        "traffic": {
            "until": found.complete_until,
            "seconds": Vec::from_iter(found.seconds.range(..until).map(second)),
            "by_broker": rates,
            "trouble": found.trouble,
            "lacks_dead": status.brokers.iter().any(|it| !it.state.is_live() && !found.heard.contains(&it.id)),
        },
        "groups": groups,
    });
    serde_json::to_vec(&overview).expect("our own types always encode")
}

fn second((unix, traffic): (&i64, &Traffic)) -> Value {
    let wait_ms = |share| traffic.waits.quantile(share).map(|wait| wait.as_micros() as f64 / 1000.0);
    let Traffic { records_in, bytes_in, bytes_out, refused, .. } = traffic;
    json!({
        "unix": unix, "records": records_in, "bytes_in": bytes_in, "bytes_out": bytes_out, "refused": refused,
        "p50": wait_ms(0.5), "p99": wait_ms(0.99),
    })
}

fn group(group: &Group, sees: Sees) -> Value {
    let topics: BTreeSet<_> = group
        .partitions()
        .map(|position| &position.topic)
        .filter(|it| sees(ResourceKind::Topic, it))
        .collect();
    let lag = group.lag_in(|topic| sees(ResourceKind::Topic, topic));
    json!({"name": group.name, "state": group.state, "members": group.members.len(), "topics": topics, "lag": lag})
}
