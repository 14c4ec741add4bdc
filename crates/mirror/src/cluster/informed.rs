//! Reading a Kafka's metadata. A broker of Kafka that is cut off from its peers goes on answering, from what it last knew.
//!
//! So a broker counts only if the others still list it, and since they do for some seconds, two must agree. That outlasts one
//! broker or one rack that is cut off. A broker of Shoal has its metadata confirmed before it answers, and needs none of this.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::MetadataResponse;
use kafka_protocol::protocol::Request;
use shoal_client::{BrokerId, Error, Result, Target};
use shoal_status::Question;
use tokio::time::{Instant, sleep};

use super::Cluster;

pub(super) struct Informed {
    /// Those that have just answered, in different racks if possible. No answer has left any of them out.
    pub witnesses: Vec<BrokerId>,
    /// All that those list.
    pub brokers: BTreeSet<BrokerId>,
}

impl Cluster {
    pub(super) async fn may_answer_from_the_past(&self) -> bool {
        self.role == super::SOURCE && self.client.ask::<Vec<i32>>(&Question::Coordinators).await.is_err()
    }

    pub(super) async fn informed(&self) -> Result<Informed> {
        let first = self.client.metadata(Some(&[])).await?;
        let (informed, better) = self.informed_by(&first).await;
        // The first view may have been the stale one, and have cost a witness.
        match better.filter(|_| !informed.is_borne_out()) {
            Some(view) => Ok(self.informed_by(&view).await.0),
            None => Ok(informed),
        }
    }

    /// Asks some of the brokers that this view lists. Also gives the view of one that the others list.
    async fn informed_by(&self, view: &MetadataResponse) -> (Informed, Option<MetadataResponse>) {
        let listed = |view: &MetadataResponse| BTreeSet::from_iter(view.brokers.iter().map(|it| it.node_id));
        if let [alone] = &view.brokers[..] {
            return (Informed { witnesses: vec![alone.node_id], brokers: listed(view) }, None);
        }
        let mut views = self.further_lists(view, Some(Vec::new())).await;
        let lists = Vec::from_iter(views.iter().map(|(_, view)| listed(view)));
        views.retain(|(id, _)| lists.iter().all(|list| list.contains(id)));
        let brokers = views.iter().flat_map(|(_, view)| listed(view)).collect();
        (
            Informed { witnesses: views.iter().map(|&(id, _)| id).collect(), brokers },
            views.pop().map(|it| it.1),
        )
    }

    /// As a call on any broker, but for a Kafka two must give what `agree`s.
    pub(super) async fn ask_informed<R: Request, T>(
        &self,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
        agree: impl Fn(&T, &T) -> bool,
    ) -> Result<T> {
        if !self.may_answer_from_the_past().await {
            return self.client.call(Target::Any, request, read).await;
        }
        let attempt = async || {
            let informed = self.informed().await?;
            let calls =
                informed.witnesses.iter().map(|&id| self.client.call_once(Target::Broker(id), request));
            let mut answers =
                join_all(calls).await.into_iter().map(|it| it.and_then(&read)).collect::<Result<Vec<_>>>()?;
            let is_agreed = informed.is_borne_out() && answers.is_sorted_by(&agree);
            let message =
                Some("no two brokers give the same answer, so one may be cut off from the others".to_owned());
            answers
                .pop()
                .filter(|_| is_agreed)
                .ok_or(Error::Refused { code: ResponseError::RequestTimedOut, message })
        };
        let give_up = Instant::now() + self.client.config().patience;
        loop {
            match attempt().await {
                Err(error) if error.is_retriable() && Instant::now() < give_up => {
                    sleep(self.client.config().retry_backoff).await
                }
                outcome => return outcome,
            }
        }
    }
}

impl Informed {
    /// Whether it rests on more than the word of one broker that may be cut off.
    pub fn is_borne_out(&self) -> bool {
        self.witnesses.len() >= self.brokers.len().clamp(1, 2)
    }
}
