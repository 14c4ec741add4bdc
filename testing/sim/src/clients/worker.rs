//! A member of a share group. As Java's, it has a session with each leader, and learns its partitions from heartbeats.
//!
//! It is as ill-behaved as real ones are: it is slower than its locks, forgets records, gives requests up, believes in old leaders,
//! and acknowledges in one session what it got in another. It ends in each way that they do: it closes its session as Java and
//! librdkafka do, it releases what it has fetched ahead as franz-go does, or it dies without a word.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::ResponseError::{InvalidShareSessionEpoch, ShareSessionNotFound};
use kafka_protocol::messages::share_fetch_response::PartitionData;
use kafka_protocol::messages::{
    GroupId, ShareAcknowledgeRequest, ShareFetchRequest, ShareGroupHeartbeatRequest,
};
use shoal_base::{Batch, BrokerId, Offset};
use shoal_records::Records;
use tracing::debug;
use uuid::Uuid;

use super::samples::{add, of};
use super::transactions::{Coordinator, GROUP};
use super::{Connection, outcome, text, topic_name};
use crate::check::{Delivery, Job, Verdict};
use crate::promise::broken;
use crate::{Dice, Sim, TopicPartition, Trouble, ms, secs};

type Named = (Uuid, i32);

pub struct ShareGroup {
    pub name: Rc<str>,
    pub partitions: Vec<TopicPartition>,
    pub lock: Duration,
    pub most_deliveries: i16,
    pub reads_committed: bool,
    /// How often a member misbehaves at each chance. With none it accepts everything at once.
    pub mischief: Cell<f64>,
}

impl ShareGroup {
    fn misbehaves(&self, dice: &mut Dice) -> bool {
        dice.chance(self.mischief.get())
    }
}

/// One session at a time with one broker.
pub struct ShareSession {
    sim: Sim,
    group: Rc<ShareGroup>,
    member: String,
    pub broker: BrokerId,
    connection: Option<Connection>,
    epoch: i32,
    partitions: BTreeSet<Named>,
    /// What it has been given and has not answered, and whether that is a record.
    held: BTreeMap<(Named, Offset), (Job, Delivery, bool)>,
    /// To go with its next request.
    verdicts: BTreeMap<(Named, Offset), Verdict>,
    pub max_records: i32,
    pub is_exact: bool,
    pub timeout: Duration,
}

/// The two requests have types of their own for the same fields.
macro_rules! with_verdicts {
    ($session:expr, $request:ty, $added:expr) => {
        of(|request: &mut $request| {
            let it = &*$session;
            (request.group_id, request.member_id) =
                (Some(GroupId(text(&it.group.name))), Some(text(&it.member)));
            request.share_session_epoch = it.epoch;
            request.is_renew_ack = it.verdicts.values().any(|&verdict| verdict == Verdict::Renew);
            for named in BTreeSet::from_iter(it.verdicts.keys().map(|key| key.0).chain($added)) {
                let topic = add(&mut request.topics);
                topic.topic_id = named.0;
                let partition = add(&mut topic.partitions);
                partition.partition_index = named.1;
                let own = Vec::from_iter(it.verdicts.range((named, 0)..(named, Offset::MAX)));
                for run in own.chunk_by(|a, b| a.0.1 + 1 == b.0.1) {
                    let batch = add(&mut partition.acknowledgement_batches);
                    (batch.first_offset, batch.last_offset) = (run[0].0.1, run[run.len() - 1].0.1);
                    batch.acknowledge_types = run.iter().map(|each| *each.1 as i8).collect();
                    if run.iter().all(|each| each.1 == run[0].1) {
                        batch.acknowledge_types.truncate(1);
                    }
                }
            }
        })
    };
}

impl Sim {
    pub fn share_session(&self, group: &Rc<ShareGroup>, member: &str, broker: BrokerId) -> ShareSession {
        let (sim, group, member) = (self.clone(), group.clone(), member.to_owned());
        let (connection, epoch, partitions, held, verdicts, is_exact) = Default::default();
        ShareSession {
            sim,
            group,
            member,
            broker,
            connection,
            epoch,
            partitions,
            held,
            verdicts,
            max_records: 500,
            is_exact,
            timeout: secs(8),
        }
    }

    /// Until it is told its epoch, and perhaps its partitions. `None` if it must join again.
    pub async fn share_heartbeat(
        &self,
        group: &ShareGroup,
        member: &str,
        epoch: i32,
    ) -> Option<(i32, Option<BTreeSet<Named>>)> {
        let request = of(|it: &mut ShareGroupHeartbeatRequest| {
            (it.group_id, it.member_id, it.member_epoch) = (GroupId(text(&group.name)), text(member), epoch);
            let topics = group.partitions.iter().map(|it| topic_name(&it.topic));
            it.subscribed_topic_names = (epoch == 0).then(|| topics.collect());
        });
        let mut coordinator = Coordinator::new(self, GROUP, &group.name);
        coordinator.lateness = group.mischief.get();
        let answer = coordinator.call(&request, 1, |it| it.error_code).await.ok()?;
        let topics = answer.assignment.map(|it| it.topic_partitions.into_iter());
        let assigned = topics
            .map(|all| all.flat_map(|it| it.partitions.into_iter().map(move |index| (it.topic_id, index))));
        Some((answer.member_epoch, assigned.map(BTreeSet::from_iter)))
    }

    /// One life of a member, which lasts as long as it `may_live` and does not die.
    pub async fn work(&self, group: &Rc<ShareGroup>, member: &str, may_live: &Cell<bool>) {
        let (dice, is_alive) = (&mut self.dice(), Rc::new(Cell::new(true)));
        let leaders = Rc::<RefCell<BTreeMap<Named, BrokerId>>>::default();
        let (max_records, is_exact) = (dice.scale(1, 200) as i32, dice.chance(0.4));
        let sessions = Vec::from_iter(self.brokers().into_iter().map(|broker| {
            let session = ShareSession { max_records, is_exact, ..self.share_session(group, member, broker) };
            let (leaders, is_alive) = (leaders.clone(), is_alive.clone());
            self.spawn(async move |_| session.run(&leaders, &is_alive).await)
        }));
        let (mut epoch, mut assigned) = (0, BTreeSet::new());
        while may_live.get() && !(group.misbehaves(dice) && dice.chance(0.3)) {
            let (next, news) = self.share_heartbeat(group, member, epoch).await.unwrap_or_default();
            (epoch, assigned) = (next, news.unwrap_or(assigned));
            // Any broker's word will do, however old.
            if let Some(image) = self.image_of(self.any_broker()).filter(|_| !group.misbehaves(dice)) {
                let leader =
                    |it: &Named| image.topic_with_uuid(it.0)?.partitions().nth(it.1 as usize)?.1.leader;
                *leaders.borrow_mut() = assigned.iter().filter_map(|it| Some((*it, leader(it)?))).collect();
            }
            self.sleep(ms(400)).await;
        }
        is_alive.set(false);
        if !may_live.get() || dice.chance(0.5) {
            self.share_heartbeat(group, member, -1).await;
        }
        while !may_live.get() && sessions.iter().any(|it| self.is_running(it)) {
            self.sleep(ms(50)).await;
        }
    }
}

impl ShareSession {
    async fn run(mut self, leaders: &RefCell<BTreeMap<Named, BrokerId>>, is_alive: &Cell<bool>) {
        let (sim, group) = (self.sim.clone(), self.group.clone());
        let dice = &mut sim.dice();
        while is_alive.get() {
            let wanted = BTreeSet::from_iter(
                leaders.borrow().iter().filter(|it| *it.1 == self.broker).map(|it| *it.0),
            );
            if wanted.is_empty() && self.partitions.is_empty() {
                sim.sleep(ms(200)).await;
                continue;
            }
            self.timeout = if group.misbehaves(dice) { dice.span(ms(1), secs(1)) } else { secs(8) };
            let outcome = match self.epoch > 0 && !self.verdicts.is_empty() && dice.chance(0.3) {
                true => self.acknowledge(false).await,
                false => self.fetch_named(wanted).await.map(drop),
            };
            if outcome.is_err() {
                sim.sleep(dice.span(ms(20), ms(300))).await;
            }
            if !self.held.is_empty() && group.misbehaves(dice) {
                sim.sleep(dice.up_to(2 * group.lock)).await;
            }
            let is_moody = group.misbehaves(dice) || group.misbehaves(dice);
            let moods = [
                None,
                Some(Verdict::Release),
                Some(Verdict::Release),
                Some(Verdict::Reject),
                Some(Verdict::Renew),
            ];
            self.judge(
                |_| if is_moody && dice.chance(0.5) { dice.pick(&moods) } else { Some(Verdict::Accept) },
            );
            // As an application does on an error.
            if group.misbehaves(dice) && dice.chance(0.3) {
                self.judge(|_| Some(Verdict::Release));
            }
            if group.misbehaves(dice) && dice.chance(0.2) {
                self.hang_up();
            }
        }
        if self.epoch > 0 && group.misbehaves(dice) {
            _ = self.fetch_named(self.partitions.clone()).await;
            self.judge(|_| Some(Verdict::Release));
        }
        if self.epoch > 0 && !group.misbehaves(dice) {
            _ = self.acknowledge(true).await;
        }
    }

    /// Chooses what the next request says of each record that it holds.
    pub fn judge(&mut self, mut choose: impl FnMut(Offset) -> Option<Verdict>) {
        for (key, (.., is_record)) in &self.held {
            self.verdicts
                .extend(if *is_record { choose(key.1) } else { Some(Verdict::Gap) }.map(|it| (*key, it)));
        }
    }

    /// It keeps what it holds, as an application does.
    pub fn hang_up(&mut self) {
        (self.connection, self.epoch, self.partitions) = (None, 0, BTreeSet::new());
    }

    /// From all partitions of its group. Gives the offsets of the records that came, with their delivery numbers.
    pub async fn fetch(&mut self) -> Result<Vec<(Offset, i16)>, Trouble> {
        let image = self.sim.image();
        let named = |it: &TopicPartition| Some((image.topic_named(&it.topic)?.uuid, it.index));
        self.fetch_named(self.group.partitions.iter().filter_map(named).collect()).await
    }

    async fn fetch_named(&mut self, wanted: BTreeSet<Named>) -> Result<Vec<(Offset, i16)>, Trouble> {
        if self.epoch == 0 {
            self.verdicts.clear();
        }
        let mut request =
            with_verdicts!(self, ShareFetchRequest, wanted.difference(&self.partitions).copied());
        let unwanted = self.verdicts.keys().map(|it| it.0).chain(self.partitions.iter().copied());
        for (uuid, index) in BTreeSet::from_iter(unwanted.filter(|it| !wanted.contains(it))) {
            let forgotten = add(&mut request.forgotten_topics_data);
            (forgotten.topic_id, forgotten.partitions) = (uuid, vec![index]);
        }
        if !request.is_renew_ack {
            (request.max_wait_ms, request.max_records, request.max_bytes) =
                (500, self.max_records, 40 * self.max_records);
            request.share_acquire_mode = self.is_exact.into();
        }
        self.partitions = wanted;
        let (asked, timeout) = (self.note_sending(), self.timeout);
        let answer = self.connection().call(&request, 2, timeout).await;
        if answer.is_err() {
            self.sim.world().checks.queues.lose_answer(&self.group.name);
        }
        let (parts, code) = match answer {
            Ok(it) => (it.responses, outcome(it.error_code)),
            Err(lost) => (Vec::new(), Err(lost.into())),
        };
        let parts = Vec::from_iter(
            parts
                .iter()
                .flat_map(|it| it.partitions.iter().map(|part| ((it.topic_id, part.partition_index), part))),
        );
        let confirmed =
            self.conclude(asked, code, parts.iter().map(|(named, it)| (*named, it.acknowledge_error_code)));
        let records = Vec::from_iter(parts.iter().flat_map(|(named, part)| self.take(asked, *named, part)));
        if records.len() > 1 && records.iter().any(|it| it.1 >= self.group.most_deliveries) {
            broken!(Queues, "a last delivery does not go alone: {records:?}");
        }
        if self.is_exact && records.len() > self.max_records as usize {
            broken!(Queues, "{} records came, where {} was the limit", records.len(), self.max_records);
        }
        confirmed.and(parts.iter().try_for_each(|it| outcome(it.1.error_code))).map(|()| records)
    }

    pub async fn acknowledge(&mut self, closes: bool) -> Result<(), Trouble> {
        self.epoch = if closes { -1 } else { self.epoch };
        let request = with_verdicts!(self, ShareAcknowledgeRequest, []);
        let (asked, timeout) = (self.note_sending(), self.timeout);
        match self.connection().call(&request, 2, timeout).await {
            Ok(answer) => {
                let topics = answer.responses.iter();
                let codes = topics.flat_map(|it| {
                    it.partitions.iter().map(|part| ((it.topic_id, part.partition_index), part.error_code))
                });
                self.conclude(asked, outcome(answer.error_code), codes)
            }
            Err(lost) => self.conclude(asked, Err(lost.into()), std::iter::empty()),
        }
    }

    fn connection(&mut self) -> &mut Connection {
        self.connection.get_or_insert_with(|| self.sim.connect(self.broker))
    }

    fn note_sending(&mut self) -> Duration {
        self.verdicts
            .iter()
            .for_each(|(key, &it)| self.sim.world().checks.queues.send(&self.held[key].0, it));
        self.sim.now()
    }

    /// Fails unless all verdicts are confirmed.
    fn conclude(
        &mut self,
        sent: Duration,
        whole: Result<(), Trouble>,
        codes: impl Iterator<Item = (Named, i16)>,
    ) -> Result<(), Trouble> {
        match whole {
            Err(Trouble::Lost(_) | Trouble::Refused(ShareSessionNotFound | InvalidShareSessionEpoch)) => {
                self.hang_up()
            }
            _ => self.epoch += 1,
        }
        let (codes, now, mut all) = (BTreeMap::from_iter(codes), self.sim.now(), whole);
        for (key, verdict) in std::mem::take(&mut self.verdicts) {
            let (job, delivery, is_record) = self.held.remove(&key).expect("it judges what it holds");
            let confirmed = whole.and_then(|()| outcome(codes[&key.0]));
            debug!("{} at b{}: {verdict:?} {job}: {confirmed:?}", self.member, self.broker);
            all = all.and(confirmed);
            let world = &mut *self.sim.world();
            if confirmed.is_ok() && !world.checks.excuses.may_have_lost(&job.partition) {
                world.checks.queues.confirm(&job, verdict, delivery, sent, now);
                world.tally.add("shares: acknowledgements confirmed", 1);
            }
            if confirmed.is_ok() && verdict == Verdict::Renew {
                self.held.insert(key, (job, delivery, is_record));
            }
        }
        all
    }

    fn take(&mut self, asked: Duration, named: Named, part: &PartitionData) -> Vec<(Offset, i16)> {
        let (image, received) = (self.sim.image(), self.sim.now());
        let Some(topic) = image.topic_with_uuid(named.0) else { return Vec::new() };
        let partition = TopicPartition { topic: topic.name.as_str().into(), index: named.1 };
        let (checks, mut present) = (&mut self.sim.world().checks, BTreeSet::new());
        let mut bytes = part.records.clone().unwrap_or_default();
        while !bytes.is_empty() {
            let batch = Batch::split_from(&mut bytes).expect("no damage is served");
            let first = batch.header().base_offset();
            // What lies before the log's start may have been erased from the batch.
            let locked = part
                .acquired_records
                .iter()
                .find(|it| first <= it.last_offset)
                .expect("it has a locked record");
            checks.ledger.read(&partition, first.max(locked.first_offset), &batch);
            if batch.header().is_transactional() && self.group.reads_committed {
                checks.transactions.read(self.broker, &partition, first, std::slice::from_ref(&batch));
            }
            let mut records = Records::of(&batch).expect("it is as it was sent");
            present.extend(std::iter::from_fn(|| Some(records.next_record().ok()??.offset)));
        }
        let mut records = Vec::new();
        for locked in &part.acquired_records {
            debug!("{} at b{}: gets {locked:?} of {partition}", self.member, self.broker);
            for offset in locked.first_offset..=locked.last_offset {
                let job = Job { group: self.group.name.clone(), partition: partition.clone(), offset };
                let delivery = Delivery { number: locked.delivery_count, asked, received };
                if !checks.excuses.may_have_lost(&partition) {
                    checks.queues.deliver(&job, delivery, self.group.most_deliveries);
                }
                records.extend(present.contains(&offset).then_some((offset, delivery.number)));
                self.held.insert((named, offset), (job, delivery, present.contains(&offset)));
            }
        }
        records
    }
}
