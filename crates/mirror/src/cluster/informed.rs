//! Reading a Kafka's metadata. A broker of Kafka that is cut off from its peers goes on answering, from what it last knew.
//!
//! Any number of brokers can be cut off together. So one counts only if it has just reached its controller, and two must agree,
//! since one may only now have returned. ZooKeeper's brokers cannot show that, so all are asked, most must answer, and none may leave it out.
//! A broker of Shoal has its metadata confirmed before it answers, and needs none of this.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, join_all};
use futures_util::stream::FuturesUnordered;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::describe_quorum_request::TopicData;
use kafka_protocol::messages::{DescribeQuorumRequest, MetadataRequest, MetadataResponse};
use kafka_protocol::protocol::Request;
use shoal_client::{BrokerId, Error, Result, Target, check, topic_name};
use shoal_status::Question;
use tokio::time::{Instant, sleep};

use super::Cluster;
use super::listing::{BROKERS_ASKED, LIST_TIMEOUT, across_racks};

/// If the first few brokers have not settled it by then, all are asked.
const PATIENCE: Duration = Duration::from_millis(100);

pub(super) struct Informed {
    /// Those that have just answered, in different racks if possible. No answer has left any of them out.
    pub witnesses: Vec<BrokerId>,
    /// All that those list.
    pub brokers: BTreeSet<BrokerId>,
}

enum Word {
    Lists(MetadataResponse),
    ReachesController,
    CannotTell,
}

/// What the brokers of one view have said so far.
#[derive(Default)]
struct Roll {
    asked: usize,
    views: Vec<(BrokerId, MetadataResponse)>,
    in_touch: BTreeSet<BrokerId>,
    cannot_tell: BTreeSet<BrokerId>,
}

fn listed(view: &MetadataResponse) -> BTreeSet<BrokerId> {
    view.brokers.iter().map(|it| it.node_id).collect()
}

impl Roll {
    fn hear(&mut self, broker: BrokerId, word: Word) {
        match word {
            Word::Lists(view) => self.views.push((broker, view)),
            Word::ReachesController => _ = self.in_touch.insert(broker),
            Word::CannotTell => _ = self.cannot_tell.insert(broker),
        }
    }

    /// If all have answered and in the end none has reached a controller, then none knows better than the others.
    fn informed(&self, is_over: bool) -> (Informed, Option<&MetadataResponse>) {
        let heard = self.views.len();
        let is_enough = heard == self.asked || !self.cannot_tell.is_empty() && 2 * heard > self.asked;
        // In Kafka 3.0 only some brokers can tell. Another may second one of those.
        let counts = |id: &BrokerId| match self.in_touch.is_empty() {
            true => is_over && is_enough,
            false => self.in_touch.contains(id) || self.cannot_tell.contains(id),
        };
        let counted = self.views.iter().filter(|(id, _)| counts(id));
        let counted = BTreeMap::from_iter(counted.map(|(id, view)| (*id, (listed(view), view))));
        let is_listed = |id: &BrokerId| counted.values().all(|it| it.0.contains(id));
        let mut witnesses = Vec::from_iter(counted.keys().copied().filter(is_listed));
        witnesses.sort_by_key(|it| !self.in_touch.contains(it));
        let is_led = self.in_touch.is_empty() || witnesses.iter().any(|it| self.in_touch.contains(it));
        witnesses.truncate(if is_led { 2 } else { 0 });
        let brokers = witnesses.iter().flat_map(|id| &counted[id].0).copied().collect();
        // Even one that does not count may know of brokers that do.
        let view = witnesses.last().map(|id| counted[id].1).or(self
            .views
            .iter()
            .map(|it| &it.1)
            .min_by_key(|it| it.brokers.len()));
        (Informed { witnesses, brokers }, view)
    }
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

    /// Asks the brokers that this view lists. Also gives the best of their own views.
    async fn informed_by(&self, view: &MetadataResponse) -> (Informed, Option<MetadataResponse>) {
        if let [alone] = &view.brokers[..] {
            return (Informed { witnesses: vec![alone.node_id], brokers: listed(view) }, None);
        }
        let request = &MetadataRequest::default().with_topics(Some(Vec::new()));
        let patience =
            PATIENCE + 2 * Duration::from_micros(self.round_trip_us.load(Relaxed)).min(2 * PATIENCE);
        let words = across_racks(view).into_iter().enumerate().flat_map(|(rank, id)| {
            let turn = move || sleep(if rank < BROKERS_ASKED { Duration::ZERO } else { patience });
            let listing = async move {
                turn().await;
                let answer = self.client.call_once(Target::Broker(id), request).await.ok();
                (id, answer.filter(|it| it.cluster_id == view.cluster_id).map(Word::Lists))
            };
            let reaching = async move {
                turn().await;
                (id, self.reach_controller(id).await)
            };
            [Either::Left(listing), Either::Right(reaching)]
        });
        let words = FuturesUnordered::from_iter(words).take_until(sleep(LIST_TIMEOUT));
        let (mut words, mut roll) = (pin!(words), Roll { asked: view.brokers.len(), ..Roll::default() });
        while !roll.informed(false).0.is_borne_out()
            && let Some((id, word)) = words.next().await
        {
            word.into_iter().for_each(|word| roll.hear(id, word));
        }
        let (informed, view) = roll.informed(true);
        (informed, view.cloned())
    }

    /// A broker passes DescribeQuorum on to the active controller. Only that one refuses it for a lack of rights.
    async fn reach_controller(&self, broker: BrokerId) -> Option<Word> {
        let log = TopicData::default().with_topic_name(topic_name("__cluster_metadata"));
        let request =
            DescribeQuorumRequest::default().with_topics(vec![log.with_partitions(vec![Default::default()])]);
        let outcome = self.client.call_once(Target::Broker(broker), &request).await.and_then(|response| {
            check(response.error_code, None)?;
            response.topics.iter().flat_map(|it| &it.partitions).try_for_each(|it| check(it.error_code, None))
        });
        match outcome {
            Ok(()) | Err(Error::Refused { code: ResponseError::ClusterAuthorizationFailed, .. }) => {
                Some(Word::ReachesController)
            }
            Err(error @ (Error::Unsupported(_) | Error::Refused { .. })) if !error.is_retriable() => {
                Some(Word::CannotTell)
            }
            Err(_) => None,
        }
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
        Ok(self.ask_witnesses(request, read, agree).await?.pop().expect("they are borne out"))
    }

    pub(super) async fn ask_witnesses<R: Request, T>(
        &self,
        request: &R,
        read: impl Fn(R::Response) -> Result<T>,
        agree: impl Fn(&T, &T) -> bool,
    ) -> Result<Vec<T>> {
        let attempt = async || {
            let informed = self.informed().await?;
            let calls =
                informed.witnesses.iter().map(|&id| self.client.call_once(Target::Broker(id), request));
            let answers =
                join_all(calls).await.into_iter().map(|it| it.and_then(&read)).collect::<Result<Vec<_>>>()?;
            let is_agreed = informed.is_borne_out() && answers.is_sorted_by(&agree);
            let message = Some(
                "no two brokers that reach their controller give the same answer, so some may be cut off"
                    .to_owned(),
            );
            is_agreed
                .then_some(answers)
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

#[cfg(test)]
mod tests {
    use kafka_protocol::messages::metadata_response::MetadataResponseBroker;

    use super::*;

    /// `journal/bugs/two-stale-brokers-of-kafka-mislead-a-mirror.md`
    #[test]
    fn two_brokers_that_list_each_other_are_no_witnesses() {
        let lists = |ids: &[i32]| {
            let brokers = ids.iter().map(|&id| MetadataResponseBroker::default().with_node_id(id.into()));
            Word::Lists(MetadataResponse::default().with_brokers(brokers.collect()))
        };
        for (asked, word) in [(3, Word::ReachesController), (4, Word::CannotTell)] {
            let mut roll = Roll { asked, ..Roll::default() };
            roll.cannot_tell.extend([BrokerId(2), BrokerId(3)].into_iter().filter(|_| asked == 4));
            [2, 3].into_iter().for_each(|id| roll.hear(id.into(), lists(&[1, 2, 3, 4][..asked])));
            assert!(!roll.informed(true).0.is_borne_out());
            [lists(&[1]), word].into_iter().for_each(|word| roll.hear(1.into(), word));
            assert_eq!(roll.informed(true).0.witnesses, [1]);
        }

        let mut roll = Roll { asked: 2, ..Roll::default() };
        [lists(&[1, 2]), Word::CannotTell].into_iter().for_each(|word| roll.hear(1.into(), word));
        [lists(&[1, 2]), Word::ReachesController].into_iter().for_each(|word| roll.hear(2.into(), word));
        assert_eq!(roll.informed(false).0.witnesses, [2, 1]);
    }
}
