//! Tells the operator of producers that look like KafkaJS, whose retry can lose records on any broker.

use std::collections::BTreeSet;

/// Clients choose their ids, so the log hears of no more than these in one run.
const MOST_NAMED: usize = 256;

#[derive(Default)]
pub(crate) struct KafkajsWarnings {
    named: BTreeSet<Box<[u8]>>,
}

impl KafkajsWarnings {
    /// Once for each client id. The client is only guessed at, and a wrong guess costs one line.
    pub fn warn_of(&mut self, client_id: &[u8]) {
        if self.named.len() < MOST_NAMED && !self.named.contains(client_id) {
            self.named.insert(client_id.into());
            tracing::warn!(
                "client id {:?} writes as KafkaJS does, whose retries can lose or repeat confirmed records, also on Kafka. \
                 Use @confluentinc/kafka-javascript with idempotence, or set retry: {{ retries: 0 }} without idempotence \
                 and repeat failed calls; see docs/guides/clients.md",
                String::from_utf8_lossy(client_id)
            );
        }
    }
}
