//! Reading a Kafka's metadata. A broker of Kafka that is cut off from its peers goes on answering, from what it last knew.
//!
//! Any number of brokers can be cut off together. So one counts only if it has just reached its controller and fetched its log,
//! and two must agree. ZooKeeper's brokers cannot show that. But their controller is one of them, so all that a witness lists must
//! answer, none may leave it out, and one that names itself as the controller is the first witness.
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
use kafka_protocol::messages::describe_quorum_response::PartitionData;
use kafka_protocol::messages::{DescribeQuorumRequest, MetadataRequest, MetadataResponse};
use kafka_protocol::protocol::Request;
use shoal_client::{BrokerId, Error, Result, Target, check, topic_name};
use shoal_status::Question;
use tokio::time::{Instant, sleep};

use super::Cluster;
use super::listing::{BROKERS_ASKED, LIST_TIMEOUT, across_racks};

/// If the first few brokers have not settled it by then, all are asked.
const PATIENCE: Duration = Duration::from_millis(100);
const ASK_AGAIN: Duration = Duration::from_millis(10);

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

/// Whether the controller knows that this broker has yet to fetch some of its log before `end`.
fn lacks_entries(log: &PartitionData, broker: BrokerId, end: i64) -> bool {
    let replicas = log.current_voters.iter().chain(&log.observers).filter(|it| it.replica_id == broker);
    // After a change of its disk or a restart, it may be listed twice.
    replicas.map(|it| it.log_end_offset).max().is_some_and(|fetched| fetched < end)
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
        witnesses.sort_by_key(|it| (!self.in_touch.contains(it), counted[it].1.controller_id != *it));
        let is_led = self.in_touch.is_empty() || witnesses.iter().any(|it| self.in_touch.contains(it));
        witnesses.truncate(if is_led { 2 } else { 0 });
        let brokers = BTreeSet::from_iter(witnesses.iter().flat_map(|id| &counted[id].0).copied());
        // Even one that does not count may know of brokers that do.
        let view = witnesses.last().map(|id| counted[id].1).or(self
            .views
            .iter()
            .map(|it| &it.1)
            .min_by_key(|it| it.brokers.len()));
        // One that is silent may be dead, and ZooKeeper then soon says so. Or it is the controller, and all the others are cut off.
        if self.in_touch.is_empty() && !brokers.iter().all(|it| counted.contains_key(it)) {
            witnesses.clear();
        }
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
        let ask = async || {
            let response = self.client.call_once(Target::Broker(broker), &request).await?;
            check(response.error_code, None)?;
            let log = response.topics.into_iter().flat_map(|it| it.partitions).next().unwrap_or_default();
            check(log.error_code, None).map(|()| log)
        };
        let outcome = async {
            let mut log = ask().await?;
            // One that has only now returned may still lack these. The caller ends the wait.
            let committed = log.high_watermark;
            while lacks_entries(&log, broker, committed) {
                sleep(ASK_AGAIN).await;
                log = ask().await?;
            }
            Ok(())
        };
        match outcome.await {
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
    use kafka_protocol::messages::describe_quorum_response::ReplicaState;
    use kafka_protocol::messages::metadata_response::MetadataResponseBroker;

    use super::*;

    fn view(ids: &[i32], controller: i32) -> Word {
        let brokers = ids.iter().map(|&id| MetadataResponseBroker::default().with_node_id(id.into()));
        Word::Lists(
            MetadataResponse::default().with_brokers(brokers.collect()).with_controller_id(controller.into()),
        )
    }

    /// `journal/bugs/stale-majority-on-zookeeper-misleads-a-mirror.md`
    #[test]
    fn on_zookeeper_a_majority_is_no_witness_without_every_broker_that_it_lists() {
        let witnesses = |answering: &[i32], listed: &[i32]| {
            let mut roll = Roll { asked: 3, ..Roll::default() };
            for &id in answering {
                [view(listed, 3), Word::CannotTell].into_iter().for_each(|word| roll.hear(id.into(), word));
            }
            Some(roll.informed(true).0).filter(Informed::is_borne_out).map(|it| it.witnesses)
        };
        assert_eq!(witnesses(&[1, 2], &[1, 2, 3]), None);
        assert_eq!(witnesses(&[1, 2, 3], &[1, 2, 3]).unwrap(), [3, 1], "the controller is a witness");
        assert_eq!(witnesses(&[2, 3], &[2, 3]).unwrap(), [3, 2], "a dead broker is soon unlisted");
    }

    #[test]
    fn on_kraft_a_broker_that_has_yet_to_fetch_the_log_is_waited_for() {
        let state =
            |id: i32, end| ReplicaState::default().with_replica_id(id.into()).with_log_end_offset(end);
        let log =
            PartitionData::default().with_current_voters(vec![state(1, 9)]).with_observers(vec![state(2, 8)]);
        assert_eq!([1, 2, 3].map(|id| lacks_entries(&log, BrokerId(id), 9)), [false, true, false]);
    }

    /// `journal/bugs/two-stale-brokers-of-kafka-mislead-a-mirror.md`
    #[test]
    fn two_brokers_that_list_each_other_are_no_witnesses() {
        let lists = |ids: &[i32]| view(ids, -1);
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
