//! The metrics that name topics and groups. They are served like the dashboard, to a user who may see those names, and each
//! broker reports only its own part: its copies, and the groups that it coordinates.

use std::cmp::Reverse;
use std::fmt::{self, Display};

use shoal_client::{BrokerId, Client, Group, Position, Result};
use shoal_metadata::ResourceKind;
use shoal_status::TopicLoad;

use crate::details::topic_loads;
use crate::door::Sees;
use crate::metrics::Page;

/// Of pairs of a group and a topic.
const MOST_LAGS: usize = 2_000;

/// A figure's name, its type, its meaning, and where to find it.
type Figure<T> = (&'static str, &'static str, &'static str, fn(&T) -> i64);

#[rustfmt::skip]
const OF_TOPICS: [Figure<TopicLoad>; 5] = [
    ("shoal_topic_size_bytes", "gauge", "Of the partitions that this broker leads, on its disk. The sum over brokers is one copy of the topic.", |it| it.led_bytes as i64),
    ("shoal_topic_stored_bytes", "gauge", "Of all this broker's copies.", |it| it.stored_bytes as i64),
    ("shoal_topic_written_records_total", "counter", "Records acknowledged as leader.", |it| it.traffic.records_in as i64),
    ("shoal_topic_written_bytes_total", "counter", "Bytes of batches acknowledged as leader.", |it| it.traffic.bytes_in as i64),
    ("shoal_topic_fetched_bytes_total", "counter", "Bytes of batches sent to consumers.", |it| it.traffic.bytes_out as i64),
];

#[rustfmt::skip]
const OF_LAGS: [Figure<Lag>; 5] = [
    ("shoal_group_lag_records", "gauge", "Offsets between the group's commits and the ends of the topic's partitions.", |it| it.total),
    ("shoal_group_worst_partition_lag_records", "gauge", "The same in the partition where it is furthest behind.", |it| it.worst),
    ("shoal_group_unmeasured_partitions", "gauge", "Partitions that are missing from the lag: they told no end, or one before the commit, or have records and no commit.", |it| it.unmeasured),
    ("shoal_group_committed_offsets", "gauge", "The sum of its committed offsets, which grows as it reads.", |it| it.committed),
    ("shoal_group_members", "gauge", "Members of the group.", |it| it.members),
];

/// Of one group in one topic.
struct Lag {
    labels: String,
    total: i64,
    worst: i64,
    unmeasured: i64,
    committed: i64,
    members: i64,
}

pub async fn render(client: &Client, me: BrokerId, sees: Sees<'_>) -> Result<String> {
    let (topics, groups) = (topic_loads(client, me, sees).await?, client.groups_of(me).await?);
    let seen = groups.iter().filter(|it| sees(ResourceKind::Group, &it.name));
    let mut lags = Vec::from_iter(seen.flat_map(|it| lags_of(it, sees)));
    lags.sort_by_key(|lag| Reverse(lag.total));
    let lags_left_out = lags.len().saturating_sub(MOST_LAGS);
    lags.truncate(MOST_LAGS);

    let mut page = Page::default();
    write(&mut page, &OF_TOPICS, &topics.largest, |it| format!("topic={}", Quoted(&it.name)));
    write(&mut page, &OF_LAGS, &lags, |it| it.labels.clone());
    page.gauge(
        "shoal_topics_left_out",
        "This broker's smallest topics, beyond the 2,000 that are listed.",
        topics.left_out,
    );
    page.gauge(
        "shoal_group_lags_left_out",
        "The smallest lags, beyond the 2,000 that are listed.",
        lags_left_out,
    );
    Ok(page.0)
}

fn lags_of(group: &Group, sees: Sees) -> Vec<Lag> {
    let mut positions = Vec::from_iter(group.partitions().filter(|it| sees(ResourceKind::Topic, &it.topic)));
    positions.sort_by_key(|it| &it.topic);
    let lags = positions.chunk_by(|a, b| a.topic == b.topic).map(|positions: &[&Position]| {
        let lags = || positions.iter().filter_map(|it| it.lag);
        Lag {
            labels: format!("group={},topic={}", Quoted(&group.name), Quoted(&positions[0].topic)),
            total: lags().fold(0, i64::saturating_add),
            worst: lags().max().unwrap_or(0),
            unmeasured: (positions.len() - lags().count()) as i64,
            committed: positions.iter().map(|it| it.committed.max(0)).fold(0, i64::saturating_add),
            members: group.members.len() as i64,
        }
    });
    lags.collect()
}

fn write<T>(page: &mut Page, figures: &[Figure<T>], items: &[T], labels: impl Fn(&T) -> String) {
    for (name, kind, help, figure) in figures {
        page.family(name, kind, help);
        items.iter().for_each(|item| page.value(format_args!("{name}{{{}}}", labels(item)), figure(item)));
    }
}

/// A label's value, as the text format wants it.
struct Quoted<'a>(&'a str);

impl Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
    }
}
