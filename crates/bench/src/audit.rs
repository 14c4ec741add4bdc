//! The last reading of every partition: how far it must get, and what it shows.
//!
//! A partition that cannot be read is a finding like any other, and keeps no other from being checked.

use std::sync::Arc;

use shoal_base::Offset;
use shoal_client::{Client, Edge};

use crate::Violations;
use crate::reader::Reader;

pub struct Audit(Vec<TopicAudit>);

struct TopicAudit {
    reader: Arc<Reader>,
    /// Of each partition whose leader has told it.
    ends: Vec<Option<Offset>>,
}

impl Audit {
    pub fn new(readers: impl Iterator<Item = Arc<Reader>>) -> Self {
        Self(
            readers
                .map(|reader| TopicAudit { ends: vec![None; reader.subject.partitions().len()], reader })
                .collect(),
        )
    }

    /// One attempt to learn those that are missing. Returns how many are known.
    pub async fn ask_for_ends(&mut self, client: &Client) -> u64 {
        let unsure = self.0.iter().filter(|topic| topic.ends.contains(&None));
        let names: Vec<_> = unsure.map(|topic| topic.name().to_owned()).collect();
        if !names.is_empty()
            && let Ok(metadata) = client.metadata(Some(&names)).await
        {
            let told = client.offsets(&metadata.topics, Edge::End).await;
            for topic in &mut self.0 {
                let Some(told) = told.get(topic.name()) else { continue };
                for (partition, end) in (0..).zip(&mut topic.ends) {
                    *end = end.or(told.get(&partition).copied());
                }
            }
        }
        self.0.iter().flat_map(|topic| &topic.ends).flatten().count() as u64
    }

    pub fn is_finished(&self) -> bool {
        self.0.iter().all(|topic| (0..topic.ends.len()).all(|partition| topic.has_read(partition)))
    }

    /// `earlier` are those that read while the load ran. Each topic has at least one.
    pub fn findings(&self, earlier: &[Arc<Reader>]) -> Violations {
        let mut violations = Violations::default();
        for topic in &self.0 {
            let its: Vec<_> =
                earlier.iter().filter(|it| Arc::ptr_eq(&it.subject, &topic.reader.subject)).collect();
            let (tail, others) = its.split_first().expect("every topic is tailed");
            for partition in 0..topic.ends.len() {
                let is_whole = topic.has_read(partition);
                let (tail, log) = (tail.reading(partition), topic.reader.reading(partition));
                let ledger = topic.reader.subject.ledger(partition);
                let mut found =
                    if is_whole { ledger.check(&tail, &log) } else { ledger.check_start(&tail, &log) };
                let last = if is_whole { Offset::MAX } else { log.end() - 1 };
                others
                    .iter()
                    .for_each(|other| other.reading(partition).check_against(last, &log, &mut found));
                violations.absorb(&format!("{} partition {partition}", topic.name()), found);
            }
        }
        violations
    }
}

impl TopicAudit {
    fn name(&self) -> &str {
        self.reader.subject.topic.name.as_str()
    }

    fn has_read(&self, partition: usize) -> bool {
        self.ends[partition].is_some_and(|end| self.reader.reading(partition).end() >= end)
    }
}
