//! Tells the operator of producers that look like KafkaJS, whose retry can store records twice on any broker.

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
                "client id {:?} writes as KafkaJS does, whose retries can repeat confirmed records, and below cluster version 13 \
                 lose them. To be safe use @confluentinc/kafka-javascript with idempotence; see docs/guides/clients.md",
                String::from_utf8_lossy(client_id)
            );
        }
    }
}
