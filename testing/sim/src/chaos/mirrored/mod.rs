//! Two mirrors copy one log into a topic amid a storm, and the topic is promoted in it or after the story that follows.
//!
//! The log has gaps, thinned batches and transactions. The copy must be a prefix of it that has every write which was
//! acknowledged, followed by nothing but what was written after the promotion. The ledger does not follow this topic.

mod terms;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use kafka_protocol::ResponseError::OffsetOutOfRange;
use shoal_base::{Batch, LeaderEpoch, Marker, Offset, ProducerEpoch, Sequence, mark};
use shoal_metadata::{Mirror, MirrorChange, Purpose, Term};
use shoal_records::{BatchBuilder, Codec, Records, marker_batch, marker_of, retain};

use self::terms::{has_terms, take_term};
use super::settings::keeping_all;
use crate::check::TIME_TO_REPAIR;
use crate::clients::{Route, Trouble};
use crate::promise::broken;
use crate::{Dice, Sim, Task, TopicPartition, ms, secs};

const TOPIC: &str = "mirrored";
const CONSUMER: &str = "a consumer";
const OWN_VALUE: &[u8] = b"written here";
/// What comes before this in a batch is its place, and the epoch of whoever stored it.
const CHECKSUM: usize = 17;

struct Story {
    partition: TopicPartition,
    source: Vec<Batch>,
    source_epoch: Cell<LeaderEpoch>,
    acknowledged: Cell<Offset>,
    may_promote: Cell<bool>,
    is_promotion_asked: Cell<bool>,
    /// Those that the mirrors have been given, in order.
    terms: RefCell<Vec<Term>>,
    serial: Cell<u64>,
    /// The latest in which a write has been acknowledged.
    written_in: Cell<Option<Term>>,
}

pub struct Mirroring {
    sim: Sim,
    story: Rc<Story>,
    tasks: Vec<Task>,
}

impl Mirroring {
    pub async fn begin(sim: &Sim) -> Self {
        let dice = &mut sim.dice();
        let story = Rc::new(Story {
            partition: TopicPartition { topic: TOPIC.into(), index: 0 },
            source: draw_log(dice, sim.world().unix_ms()),
            source_epoch: LeaderEpoch(dice.scale(1, 1 << 30) as i32).into(),
            acknowledged: 0.into(),
            may_promote: dice.chance(0.6).into(),
            is_promotion_asked: false.into(),
            terms: RefCell::default(),
            serial: 0.into(),
            written_in: None.into(),
        });
        story.create(sim, dice.pick(&[2, 3, 3, 3]).min(sim.brokers().len() as u16)).await;
        let mut tasks = Vec::from([0, 1, 2, 3, 4, 5].map(|role| {
            let story = story.clone();
            sim.spawn(async move |sim| match role {
                0 | 1 => story.copy(&sim).await,
                2 => story.read(&sim).await,
                3 => story.intrude(&sim).await,
                4 => story.keep_terms(&sim).await,
                _ => story.follow_and_promote(&sim).await,
            })
        }));
        if sim.world().setup.has_object_store && dice.chance(0.6) {
            tasks.push(sim.spawn(async |sim| super::tiers::enable(&sim, TOPIC).await));
        }
        Self { sim: sim.clone(), story, tasks }
    }

    pub fn outlasts_the_storm(&self) -> bool {
        !self.story.may_promote.get()
    }

    /// For a healed cluster. It can be repeated after more faults.
    pub async fn finish(&mut self) {
        let Self { sim, story, tasks } = self;
        story.may_promote.set(true);
        sim.expect(TIME_TO_REPAIR, "the topic is promoted", || story.mirror(sim).is_promoted).await;
        tasks.drain(..).for_each(|task| sim.cancel(task));
        sim.settle().await;
        sim.within(TIME_TO_REPAIR, "the promoted topic is read to its end", story.audit(sim)).await;
        story.commit_in_the_lost_history(sim).await;
    }
}

/// What compaction has left of the writes of a few producers, of which some use transactions.
fn draw_log(dice: &mut Dice, unix_ms: i64) -> Vec<Batch> {
    let (mut offset, mut sequences, mut log) = (dice.pick(&[0, 0, 7, 1 << 40]), [0; 4], Vec::new());
    for _ in 0..dice.scale(20, 600) {
        offset += dice.pick(&[0, 0, 0, 0, 0, 1, 3, 1000, 1 << 33]);
        let (id, count) = (dice.between(0, 3) as usize, dice.scale(1, 5) as i32);
        let mut batch = if id < 2 && dice.chance(0.3) {
            let producer = ProducerEpoch { id: id as i64, epoch: 0 };
            marker_batch(
                Marker { producer, number: 0, commits: dice.chance(0.6), coordinator_epoch: 3 },
                unix_ms,
            )
        } else {
            let (mut builder, first) = (BatchBuilder::default(), sequences[id]);
            (0..count).for_each(|_| {
                builder.push(unix_ms, Some(b"k"), Some(&vec![b'v'; dice.scale(1, 300) as usize]))
            });
            sequences[id] += count;
            let sequence = Sequence { producer: id as i64, epoch: 0, first, last: first + count - 1 };
            builder.finish(Codec::None, (id < 3).then_some(sequence))
        };
        if id < 2 {
            batch.set_transactional();
        }
        let (batch, share) = (batch.place(offset, LeaderEpoch(0)), dice.pick(&[1.0, 1.0, 1.0, 0.5]));
        offset = batch.header().end_offset();
        log.push(retain(&batch, |_| dice.chance(share)).expect("it was just made"));
    }
    log
}

/// The broker may have compressed the batch.
fn has_own_value(batch: &Batch) -> bool {
    let is_own =
        |mut records: Records| matches!(records.next_record(), Ok(Some(it)) if it.value == Some(OWN_VALUE));
    batch.header().record_count() == 1 && Records::of(batch).is_ok_and(is_own)
}

impl Story {
    fn mirror(&self, sim: &Sim) -> Mirror {
        *sim.image().topic_named(TOPIC).and_then(|topic| topic.mirror.clone()).expect("it has been created")
    }

    async fn create(&self, sim: &Sim, copies: u16) {
        while sim.id_of_topic(TOPIC).is_none() {
            if has_terms(sim)
                && let Ok(term) = take_term(sim, Purpose::Mirror).await
            {
                self.terms.borrow_mut().push(term);
            }
            _ = self.create_once(sim, TOPIC, copies).await;
            sim.sleep(ms(50)).await;
        }
        // A term that was taken before the topic was made may not have ended.
        self.terms.take();
    }

    async fn create_once(&self, sim: &Sim, name: &str, copies: u16) -> Result<(), Trouble> {
        let config = keeping_all::<String>(&[("segment.bytes", "4096")]);
        let config = BTreeMap::from_iter(config.into_iter().map(|(name, value)| (name.to_owned(), value)));
        let asked = config.clone().into_iter().map(|(name, value)| (name, Some(value)));
        sim.world().checks.ledger.terms.ask_to_create(name, asked);
        let (name, source, source_epoch) = (name.into(), "elsewhere".into(), self.source_epoch.get());
        let create =
            MirrorChange::Create { name, source, source_epoch, partitions: 1, copies: Some(copies), config };
        sim.change_mirror(create, self.stamp(sim)).await
    }

    async fn follow_and_promote(&self, sim: &Sim) {
        let (dice, topic) =
            (&mut sim.dice(), sim.image().topic_named(TOPIC).expect("it has been created").uuid);
        sim.sleep(dice.up_to(secs(5))).await;
        if dice.chance(0.5) {
            // With a lowered threshold a term takes the copy's epochs to their end, where no source may be.
            self.source_epoch.set(self.mirror(sim).first_epoch.min(LeaderEpoch(3 << 29)));
            let follow = MirrorChange::Follow { topic, source_epoch: self.source_epoch.get(), partitions: 2 };
            _ = sim.change_mirror(follow, self.stamp(sim)).await;
        }
        sim.sleep(dice.up_to(secs(8))).await;
        while !self.may_promote.get() {
            sim.sleep(ms(100)).await;
        }
        self.is_promotion_asked.set(true);
        let purpose = dice.pick(&[Purpose::Promotion, Purpose::ForcedPromotion]);
        let promote = MirrorChange::Promote { topic, source_epoch: self.source_epoch.get() };
        loop {
            let outcome = match has_terms(sim) {
                true => self.promote_in_a_term(sim, topic, purpose).await,
                false => sim.change_mirror(promote.clone(), None).await,
            };
            if outcome.is_ok() || self.mirror(sim).is_promoted {
                return self.commit_in_the_lost_history(sim).await;
            }
            sim.sleep(ms(100)).await;
        }
    }

    /// Some of its time-outs are so short that its writes arrive after their repeats.
    async fn copy(&self, sim: &Sim) {
        let (dice, mut route) = (&mut sim.dice(), Route::new(sim, &self.partition));
        route.staleness = 0.2;
        loop {
            sim.sleep(dice.up_to(ms(200))).await;
            let connection = route.connection().await;
            // A displaced mirror goes on with an earlier term.
            let terms = self.terms.borrow().clone();
            let term = if dice.chance(0.1) { dice.pick_any(terms) } else { terms.last().copied() };
            let is_stale = term < self.written_in.get();
            let attempt = async {
                let (mut end, mut ends) = (connection.end_of(&self.partition, false).await?, Vec::new());
                let rest = &self.source[self.source.partition_point(|it| it.header().end_offset() <= end)..];
                for batches in rest.chunks(dice.scale(1, 8) as usize).take(dice.scale(1, 4) as usize) {
                    connection.send_batches(&self.partition, Some((term, end)), batches);
                    end = batches[batches.len() - 1].header().end_offset();
                    ends.push(end);
                }
                for end in ends {
                    connection.await_written(dice.pick(&[ms(1), ms(20), secs(3), secs(3)])).await?;
                    if is_stale && !sim.world().checks.excuses.has_lost_decisions {
                        broken!(LateRequests, "a write of the ended term {term:?} is acknowledged");
                    }
                    self.written_in.set(self.written_in.get().max(term));
                    self.acknowledged.set(self.acknowledged.get().max(end));
                    sim.world().tally.add("mirror: writes acknowledged", 1);
                }
                Ok::<_, Trouble>(())
            };
            if attempt.await.is_ok() { route.worked() } else { route.failed(None) }
        }
    }

    /// It may have come from the source, and be ahead of the copy.
    async fn read(&self, sim: &Sim) {
        let (dice, mut route) = (&mut sim.dice(), Route::new(sim, &self.partition));
        loop {
            sim.sleep(dice.up_to(ms(200))).await;
            let from = dice.pick(&self.source).header().base_offset();
            let connection = route.connection().await;
            let read = match connection.end_of_epoch(&self.partition, LeaderEpoch(0)).await {
                Ok(end) if end < from && !self.is_promotion_asked.get() => {
                    broken!(Offsets, "a consumer at {from} of a mirrored topic is sent back to {end}")
                }
                Ok(end) if end < from => continue,
                Ok(_) => connection.batches_at(&self.partition, from).await,
                Err(trouble) => Err(trouble),
            };
            match read {
                Ok(batches) => _ = self.check(from, &batches),
                Err(Trouble::Refused(OffsetOutOfRange)) if !self.is_promotion_asked.get() => {
                    broken!(
                        Offsets,
                        "a consumer at {from} of a mirrored topic is told that it is out of range"
                    )
                }
                Err(_) => route.failed(None),
            }
        }
    }

    async fn intrude(&self, sim: &Sim) {
        let mut route = Route::new(sim, &self.partition);
        loop {
            sim.sleep(ms(300)).await;
            let mut builder = BatchBuilder::default();
            builder.push(sim.world().unix_ms(), None, Some(OWN_VALUE));
            let connection = route.connection().await;
            connection.send_batches(
                &self.partition,
                None,
                &[builder.finish(Codec::None, None).place(0, LeaderEpoch(0))],
            );
            match connection.await_written(secs(2)).await {
                Ok(()) if !self.is_promotion_asked.get() => {
                    broken!(Offsets, "a mirrored topic has taken a producer's write")
                }
                Ok(()) => route.worked(),
                Err(_) => route.failed(None),
            }
        }
    }

    /// The batches were read from this offset on. Gives where the last of the source's among them ends.
    fn check(&self, from: Offset, batches: &[Batch]) -> Option<Offset> {
        // The source's markers have another epoch than those that end what it left open.
        let is_own =
            |it: &Batch| has_own_value(it) || marker_of(it).is_some_and(|it| it.coordinator_epoch != 3);
        let (copied, own) = batches.split_at(batches.iter().position(is_own).unwrap_or(batches.len()));
        if !own.iter().all(is_own) || !own.is_empty() && !self.is_promotion_asked.get() {
            broken!(Offsets, "the copy has the source's batches after others, from {from} on");
        }
        let mut expected =
            self.source[self.source.partition_point(|it| it.header().end_offset() <= from)..].iter();
        for batch in copied {
            let base = batch.header().base_offset();
            // A consumer is not sent an emptied batch if another follows.
            let original =
                expected.find(|it| it.header().record_count() > 0 || it.header().base_offset() >= base);
            if original
                .is_none_or(|it| it.header().base_offset() != base || it[CHECKSUM..] != batch[CHECKSUM..])
            {
                broken!(Offsets, "the copy's batch at {base} is not the source's next, from {from} on");
            }
        }
        copied.last().map(|last| last.header().end_offset())
    }

    async fn audit(&self, sim: &Sim) {
        let (partition, mut route) = (&self.partition, Route::new(sim, &self.partition));
        let (end, of_source) = loop {
            sim.sleep(ms(200)).await;
            let connection = route.connection().await;
            let (end, stable) =
                (connection.end_of(partition, false).await, connection.end_of(partition, true).await);
            match (end, connection.end_of_epoch(partition, self.source_epoch.get()).await) {
                (Ok(end), Ok(of_source)) if stable == Ok(end) => break (end, of_source),
                _ => route.failed(None),
            }
        };
        let may_have_lost = sim.world().checks.excuses.may_have_lost(partition);
        let mut served: Vec<Batch> = Vec::new();
        while let Some(next) =
            Some(served.last().map_or(0, |it| it.header().end_offset())).filter(|&it| it < end)
        {
            match route.connection().await.batches_at(partition, next).await {
                Ok(batches) => served.extend(batches),
                Err(_) => route.failed(None),
            }
        }
        let state = || sim.state_of(partition).expect("it exists");
        sim.expect(TIME_TO_REPAIR, "a move that has just begun ends", || !state().is_moving()).await;
        let state = state();
        let mut holders = vec![(CONSUMER.to_owned(), 0, served)];
        for broker in state.in_sync() {
            let id = sim.world().id_of(partition).expect("it exists");
            let mut held = sim.world().remains_of(broker).read(id, partition, end, end);
            held.stretches.iter().for_each(|(from, batches)| _ = self.check(*from, batches));
            let whole = held.stretches.pop().filter(|_| held.is_whole);
            holders.extend(whole.map(|(from, batches)| (format!("broker {broker}"), from, batches)));
        }
        for (holder, from, mut batches) in holders {
            batches.retain(|batch| batch.header().end_offset() <= end);
            // The disks of a tiered topic may have nothing left of the source.
            let last = self.check(from, &batches).unwrap_or(from.min(of_source));
            let unsent = self.source.iter().map(Batch::header).skip_while(|it| it.end_offset() <= last);
            let unsent = unsent.take_while(|it| {
                holder == CONSUMER && it.record_count() == 0 && it.end_offset() <= of_source
            });
            let copied = unsent.last().map_or(last, |it| it.end_offset());
            if copied < self.acknowledged.get() && !may_have_lost {
                broken!(
                    Durability,
                    "{holder} has the source's log up to {copied}, and not {}",
                    self.acknowledged.get()
                );
            }
            if of_source != copied || state.epoch <= self.source_epoch.get() {
                broken!(
                    Offsets,
                    "the source's epochs are said to end at {of_source}, and not {copied}, in {}",
                    state.epoch
                );
            }
            mark!("mirror: a promotion leaves some of the source's log uncopied", if self.source.last().is_some_and(|it| copied < it.header().end_offset()));
            mark!("mirror: a transaction that was open at a promotion is aborted", if batches.iter().any(|it| it.header().is_control() && it.header().base_offset() >= copied));
        }
    }
}
