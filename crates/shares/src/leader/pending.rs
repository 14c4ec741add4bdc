//! The life of a request. It may wait for records, and then waits until the coordinator has saved all that its answer says.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Account, Moment, Now, PartitionId, mark};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Caller, Image, Operation, ResourceKind, Topic};
use shoal_partitions::{Arrival, Claim, ConnectionId, Reader, ReplicaHandle, code_of};

use super::inflation::Inflater;
use super::queue::{Awaited, LOCK_BYTES, QUEUE_BYTES, Queue, QueueKey};
use super::taking::{Budget, Supply, Taking};
use super::window::SessionId;
use super::{
    Acknowledgement, Answer, Delivery, Dispatcher, Fetch, Named, Part, Request, RequestId, SessionStep,
    Verdict,
};
use crate::Company;

/// For the coordinator, which has a successor well within this. The request then fails, and the member keeps its other locks.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(5);
/// Of a fetch whose session holds a last delivery, or was denied records.
const SHORTEST_WAIT: Duration = Duration::from_millis(2);

pub struct Pending {
    connection: ConnectionId,
    caller: Option<Caller>,
    session: SessionId,
    group: Arc<str>,
    arrival: Arrival,
    deadline: Moment,
    /// While it waits for records: how many, and from where, in the order in which those are tried.
    hunger: Option<(Fetch, Vec<(Named, PartitionId)>)>,
    /// Its session was just denied one. It is offered other records once, and then only waits.
    passes_last_deliveries: bool,
    parts: BTreeMap<Named, Part>,
    /// For each part with records, its queue's serial, and whether they may leave.
    promises: BTreeMap<Named, (u64, bool)>,
    /// How many [`Awaited`] the queues have of it.
    awaited: usize,
}

impl Dispatcher {
    /// Exactly one answer follows. A connection has one request at a time.
    pub fn handle(
        &mut self,
        now: Now,
        replicas: &mut ReplicaHandle,
        request: Request,
        may_read: impl Fn(&Image, &Topic) -> Result<(), ErrorCode>,
    ) {
        if let Some(displaced) = self.sessions.displaced_by(&request) {
            self.end_session(now.at, replicas.image(), displaced);
        }
        let newcomers = self.sessions.newcomers(&request);
        let session = match self.sessions.admit(&request, &mut self.room) {
            Ok(session) => session,
            Err(error) => return self.answers.push_back((request.connection, Err(error))),
        };
        let (arrival, image, connection) = (replicas.note_arrival(), replicas.image(), request.connection);
        let find = |(uuid, index): Named| {
            let topic = image.topic_with_uuid(uuid).ok_or(ErrorCode::UnknownTopicId)?;
            may_read(image, topic)?;
            let index = u32::try_from(index).ok().filter(|&it| (it as usize) < topic.partitions.len());
            Ok(PartitionId { topic: topic.id, index: index.ok_or(ErrorCode::UnknownTopicOrPartition)? })
        };
        self.serials += 1;
        let (id, own) = (self.serials, self.sessions.get(session).expect("it was just admitted"));
        let (group, earlier, last_served) = (own.group.clone(), own.unanswered.clone(), own.last_served);
        let (denied, first) = (own.denied.take_if(|_| request.fetch.is_some()), own.awaits_last_delivery);
        let denied_since = denied.and(own.denied_since);
        let mut named = Vec::from_iter(request.fetch.iter().flat_map(|_| own.partitions.iter().copied()));
        let (parts, promises) = Default::default();
        let deadline = now.at + request.fetch.map_or(COORDINATOR_TIMEOUT, |it| it.max_wait);
        let mut pending = Pending {
            connection,
            caller: request.caller,
            session,
            group,
            arrival,
            deadline,
            hunger: None,
            passes_last_deliveries: false,
            parts,
            promises,
            awaited: 0,
        };

        let closes = request.step == SessionStep::Close;
        for (named, acknowledgements) in request.acknowledgements {
            let partition = find(named);
            let outcome = partition.and_then(|it| {
                self.acknowledge(now, replicas, (id, &mut pending), (named, it), closes, &acknowledgements?)
            });
            let acknowledge_error = outcome.err().or(Some(ErrorCode::RequestTimedOut));
            pending.parts.insert(named, Part { id: partition.ok(), acknowledge_error, ..Part::default() });
        }
        if closes {
            self.end_session(now.at, image, session);
        }
        if let Some(mut fetch) = request.fetch {
            // A client that fetches ahead would lose this answer too. Its verdict cannot be sent while its fetch waits here.
            let held_since = self.holds_last_delivery(session);
            if let Some(since) = held_since.or(denied_since) {
                mark!("shares: a session that holds a last delivery gets nothing else", if held_since.is_some());
                // The coordinator says whether it may have other records meanwhile.
                pending.passes_last_deliveries = held_since.is_none() && denied == Some(Company::None);
                if !pending.passes_last_deliveries {
                    fetch.max_records = 0;
                }
                pending.deadline = pending.deadline.min(now.at + ((now.at - since) / 4).max(SHORTEST_WAIT));
            }
            earlier.into_iter().for_each(|it| self.stop_waiting(now.at, image, it));
            let served =
                named.partition_point(|it| first.map_or(Some(*it) <= last_served, |first| *it < first));
            named.rotate_left(served);
            let mut wanted = Vec::new();
            for named in named {
                let (partition, is_newcomer) = (find(named), newcomers.contains(&named));
                match partition.and_then(|it| {
                    self.queue_for(now.at, replicas, request.account, &pending.group, it, is_newcomer)
                }) {
                    Ok(Some(queue)) if fetch.max_records > 0 => {
                        queue.hungry.extend((!pending.passes_last_deliveries).then_some(id));
                        wanted.extend(partition.map(|it| (named, it)));
                    }
                    Ok(_) => {}
                    Err(error) => pending.refuse(named, partition.ok(), error),
                }
            }
            // It still takes what the other partitions have, or a lasting error would starve them.
            if pending.parts.values().any(|it| it.error.is_some()) {
                pending.deadline = now.at;
            }
            pending.hunger = Some((fetch, wanted));
        }
        let (is_over, is_hurried) =
            (pending.is_over(), pending.deadline <= now.at || pending.passes_last_deliveries);
        self.sessions.get(session).into_iter().for_each(|it| _ = it.unanswered.insert(id));
        self.by_connection.insert(connection, id);
        self.deadlines.insert((pending.deadline, id));
        self.requests.insert(id, pending);
        if is_over {
            self.finish(now.at, image, id, true);
        } else if is_hurried {
            self.fill(now, replicas, id);
        }
    }

    /// Since when.
    fn holds_last_delivery(&mut self, id: SessionId) -> Option<Moment> {
        let session = self.sessions.get(id)?;
        let ((partition, offset), since) = session.last_delivery?;
        let tenure = self.queues.get_mut(&(partition, session.group.clone())).and_then(Queue::tenure);
        session.last_delivery.take_if(|_| tenure.is_none_or(|it| !it.window.is_held_by(offset, id)));
        session.last_delivery.and(Some(since))
    }

    fn acknowledge(
        &mut self,
        now: Now,
        replicas: &ReplicaHandle,
        (request, pending): (RequestId, &mut Pending),
        (named, id): (Named, PartitionId),
        closes: bool,
        all: &[Acknowledgement],
    ) -> Result<(), ErrorCode> {
        replicas.leading(id).map_err(code_of)?;
        let (key, config) = ((id, pending.group.clone()), replicas.image().group_config(&pending.group));
        let may = config.may_renew || all.iter().all(|it| it.verdict != Verdict::Renew);
        let queue = self.queues.get_mut(&key).filter(|_| may).ok_or(ErrorCode::InvalidRecordState)?;
        let tenure = queue.tenure().ok_or(ErrorCode::InvalidRecordState)?;
        if !tenure.window.acknowledge(now.at, pending.session, closes, all, config) {
            mark!("shares: an acknowledgement comes without a lock");
            return Err(ErrorCode::InvalidRecordState);
        }
        tenure.awaited.push_back(Awaited {
            version: tenure.window.version(),
            request,
            named,
            arrival: None,
            claim: None,
        });
        pending.awaited += 1;
        (queue.supply, queue.used_at) = (Supply::Perhaps, now.at);
        self.stirred.insert(key);
        Ok(())
    }

    /// `None` if there is no room for one.
    pub(super) fn queue_for(
        &mut self,
        now: Moment,
        replicas: &ReplicaHandle,
        account: Account,
        group: &Arc<str>,
        id: PartitionId,
        is_newcomer: bool,
    ) -> Result<Option<&mut Queue>, ErrorCode> {
        let (epoch, key) = (replicas.leading(id).map_err(code_of)?.epoch, (id, group.clone()));
        if !self.queues.contains_key(&key) && self.room.room(account) >= QUEUE_BYTES {
            self.serials += 1;
            self.room.change(account, 0, QUEUE_BYTES);
            self.queues.insert(key.clone(), Queue::new(now, self.serials, epoch, account));
        }
        let Some(queue) = self.queues.get_mut(&key) else { return Ok(None) };
        queue.used_at = now;
        queue.check(now, is_newcomer);
        if queue.supply != Supply::Drained {
            queue.supply = Supply::Perhaps;
            self.stirred.insert(key);
        }
        Ok(Some(queue))
    }

    /// Offers a fetch that waits what all its partitions have. Returns whether that has ended its wait.
    pub(super) fn fill(&mut self, now: Now, replicas: &mut ReplicaHandle, id: RequestId) -> bool {
        let pending = self.requests.get_mut(&id).expect("only unanswered requests are hungry");
        let (fetch, wanted) = pending.hunger.take().expect("it is hungry");
        let (config, mut budget) = (replicas.image().shared_group_config(&pending.group), Budget::of(fetch));
        let claimant = self.sessions.get(pending.session).expect("its fetches end with it").claimant;
        let mut has_failed = false;
        for &(named, partition) in &wanted {
            if budget.is_spent() {
                break;
            }
            let key = (partition, pending.group.clone());
            let Some(queue) = self.queues.get_mut(&key).filter(|it| it.supply == Supply::Perhaps) else {
                continue;
            };
            let (serial, spare) = (queue.serial, self.room.room(queue.charged.0) / LOCK_BYTES);
            let Some((tenure, pace)) = queue.tenure_with_pace() else { continue };
            let mut taking = Taking {
                id: partition,
                session: pending.session,
                claimant,
                passes_last_deliveries: pending.passes_last_deliveries,
                reader: Reader::Client(pending.connection.0),
                config: &config,
                most_locks: config.most_locks.min(tenure.window.unsettled() + spare as u64),
                window: &mut tenure.window,
                record_bytes: &mut tenure.record_bytes,
                budget: &mut budget,
                inflater: Inflater { now: now.at, all: &mut self.inflation, own: pace },
                delivery: Delivery::default(),
                company: Company::Any,
            };
            let (supply, delivery, company) = (taking.take(now, replicas), taking.delivery, taking.company);
            if !delivery.locked.is_empty() {
                // So that the barrier does not begin only after the save.
                _ = replicas.pass_barrier(now, partition, pending.arrival, Claim::Presence);
                let claim = Some(crate::Claim { by: claimant, company });
                let (version, arrival) = (tenure.window.version(), Some(pending.arrival));
                tenure.awaited.push_back(Awaited { version, request: id, named, arrival, claim });
                pending.awaited += 1;
                pending.promises.insert(named, (serial, false));
                let part = pending.parts.entry(named).or_default();
                (part.id, part.delivery) = (Some(partition), delivery);
                let session = self.sessions.get(pending.session).expect("its fetches end with it");
                session.last_served = Some(named);
                session.locked_in.insert(partition);
                session.last_delivery = budget.last_delivery.map(|it| (it, now.at));
            } else if let Err(error) = supply {
                pending.refuse(named, Some(partition), error);
                has_failed = true;
            }
            if !pending.passes_last_deliveries {
                queue.supply = supply.unwrap_or(Supply::Stalled);
            }
            self.stirred.insert(key);
        }
        let has_ended = has_failed || !pending.promises.is_empty();
        pending.hunger = Some((fetch, wanted));
        if has_ended {
            self.stop_waiting(now.at, replicas.image(), id);
        }
        has_ended
    }

    pub(super) fn refuse_fetch(
        &mut self,
        now: Moment,
        image: &Image,
        id: RequestId,
        partition: PartitionId,
        error: ErrorCode,
    ) {
        if let Some(pending) = self.requests.get_mut(&id)
            && let Some(&(named, _)) = pending.hunger.iter().flat_map(|it| &it.1).find(|it| it.1 == partition)
        {
            pending.refuse(named, Some(partition), error);
            self.stop_waiting(now, image, id);
        }
    }

    pub(super) fn handle_deadline(&mut self, now: Moment, image: &Image, id: RequestId) {
        if self.requests[&id].hunger.is_some() {
            return self.stop_waiting(now, image, id);
        }
        mark!("shares: a request gives up waiting for its coordinator");
        self.finish(now, image, id, true);
    }

    /// For records.
    pub(super) fn stop_waiting(&mut self, now: Moment, image: &Image, id: RequestId) {
        let Some(pending) = self.requests.get_mut(&id) else { return };
        let Some((_, wanted)) = pending.hunger.take() else { return };
        for (_, partition) in wanted {
            if let Some(queue) = self.queues.get_mut(&(partition, pending.group.clone())) {
                queue.hungry.remove(&id);
                queue.used_at = now;
            }
        }
        self.deadlines.remove(&(std::mem::replace(&mut pending.deadline, now + COORDINATOR_TIMEOUT), id));
        self.deadlines.insert((pending.deadline, id));
        if pending.is_over() {
            self.finish(now, image, id, true);
        }
    }

    /// What a part has waited for is saved, unless there is an error.
    pub(super) fn conclude(
        &mut self,
        now: Moment,
        image: &Image,
        awaited: Awaited,
        error: Option<ErrorCode>,
        is_denied: bool,
    ) {
        let Some(pending) = self.requests.get_mut(&awaited.request) else { return };
        if let Some(session) = self.sessions.get(pending.session).filter(|_| awaited.arrival.is_some()) {
            mark!("shares: records wait for their member's claim in another partition", if is_denied);
            session.denied_since = session.denied_since.or(Some(now)).filter(|_| is_denied);
            session.denied = awaited.claim.map(|it| it.company).filter(|_| is_denied);
            session.awaits_last_delivery = match session.denied {
                Some(Company::None) => Some(awaited.named),
                denied => denied.and(session.awaits_last_delivery),
            };
        }
        let part = pending.parts.get_mut(&awaited.named).expect("it is a part that waits");
        match pending.promises.get_mut(&awaited.named).filter(|_| awaited.arrival.is_some()) {
            Some((_, may_leave)) => (*may_leave, part.error) = (error.is_none() && !is_denied, error),
            None => part.acknowledge_error = error,
        }
        pending.awaited -= 1;
        if pending.is_over() {
            self.finish(now, image, awaited.request, true);
        }
    }

    /// Answers with what is confirmed by now. The locks of its records begin here.
    pub(super) fn finish(&mut self, now: Moment, image: &Image, id: RequestId, is_awaited: bool) {
        let Some(mut pending) = self.requests.remove(&id) else { return };
        self.by_connection.remove(&pending.connection);
        self.deadlines.remove(&(pending.deadline, id));
        self.sessions.get(pending.session).into_iter().for_each(|it| _ = it.unanswered.remove(&id));
        let (lock, key_of) = (image.group_config(&pending.group).lock, |id| (id, pending.group.clone()));
        for &(_, partition) in pending.hunger.iter().flat_map(|it| &it.1) {
            self.queues.get_mut(&key_of(partition)).into_iter().for_each(|it| _ = it.hungry.remove(&id));
        }
        for (named, part) in &mut pending.parts {
            let delivery = std::mem::take(&mut part.delivery);
            let Some(key) = part.id.map(key_of) else { continue };
            let Some(queue) = self.queues.get_mut(&key) else { continue };
            let promise = pending.promises.get(named).filter(|it| it.0 == queue.serial);
            let Some(tenure) = queue.tenure() else { continue };
            if pending.awaited > 0 {
                tenure.awaited.retain(|it| it.request != id);
            }
            if let Some(&(_, may_leave)) = promise {
                let denial = pending.caller.as_ref().and_then(|it| denial(image, it, &key));
                part.error = part.error.or(denial);
                let until = (may_leave && is_awaited && denial.is_none()).then_some(now + lock);
                delivery
                    .locked
                    .iter()
                    .for_each(|it| tenure.window.keep_promise(it.0.clone(), pending.session, until));
                match until {
                    Some(_) => part.delivery = delivery,
                    None => queue.supply = Supply::Perhaps,
                }
            }
            self.stirred.insert(key);
        }
        self.answers.push_back((pending.connection, Ok(Answer { lock, parts: pending.parts })));
    }
}

/// A right may have been taken back while the records waited for their coordinator.
fn denial(image: &Image, caller: &Caller, (id, group): &QueueKey) -> Option<ErrorCode> {
    let may_read = |kind, name| caller.may(image, Operation::Read, kind, name);
    let may = may_read(ResourceKind::Group, group)
        && image.topic(id.topic).is_none_or(|it| may_read(ResourceKind::Topic, &it.name));
    // Clients know no other denial of a single partition.
    (!may).then_some(ErrorCode::TopicAuthorizationFailed)
}

impl Pending {
    fn is_over(&self) -> bool {
        self.hunger.is_none() && self.awaited == 0
    }

    fn refuse(&mut self, named: Named, id: Option<PartitionId>, error: ErrorCode) {
        let part = self.parts.entry(named).or_default();
        (part.id, part.error) = (id, Some(error));
    }
}
