//! The object store that all brokers share. It errs, delays, loses answers and garbles what it is sent.
//!
//! A job that has been handed out runs whether or not its broker still does, as a request on its way would.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::mem::swap;
use std::ops::{Bound, Range};
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Batch, BrokerId, Decider, Version};
use shoal_node::DataInput;
use shoal_node::tier::{Done, Job, ObjectStore};

use super::{Event, World};
use crate::Sim;
use crate::check::Key;
use crate::dice::{Dice, ms, secs};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StoreWeather {
    /// Added to each job, at most, before it runs and again before it is answered.
    pub delay: Duration,
    /// The share of calls that fail. Half of those that change something take effect all the same, at once or later.
    pub failing: f64,
    /// The share of uploads that are stored with a byte changed.
    pub garbling: f64,
}

#[derive(Default)]
pub(crate) struct Bucket {
    pub objects: BTreeMap<String, Bytes>,
    /// What brokers meant each object to hold.
    pub sent: BTreeMap<String, Bytes>,
    pub weather: StoreWeather,
    /// These have been given another one, which stays empty.
    pub misled: Vec<BrokerId>,
    /// What the objects that were harmed had held.
    harmed: BTreeMap<String, Bytes>,
    /// Some object has been harmed, so an alarm about one is no false one.
    pub has_bad_objects: bool,
    /// It has been given the objects of another run.
    pub has_rivals: bool,
    /// When a job last met anything but a sound store.
    pub last_trouble: Option<Duration>,
    /// How often every machine has been without power. A clone could have been started each time.
    pub blackouts: u32,
    /// The era in which each object was put. One from before cluster version 12 has none.
    pub eras: BTreeMap<String, Era>,
    /// The eras in which an operator has claimed the store.
    pub claimed_in: BTreeSet<Era>,
    /// How often the store has been moved, and the copy that the last move has left behind.
    moves: u32,
    old_objects: BTreeMap<String, Bytes>,
    /// These start with the old store, and these have.
    left_behind: Vec<BrokerId>,
    at_old_store: BTreeSet<BrokerId>,
}

/// The numbers of blackouts and of take-overs. The checks go by these, and not by the brokers' own timelines.
pub type Era = (u32, u32);

/// Who has handed a job out.
pub(super) struct Origin {
    era: Option<Era>,
    is_at_old_store: bool,
}

impl Bucket {
    /// For a broker that starts.
    pub fn location_for(&mut self, broker: BrokerId) -> String {
        let is_old = self.left_behind.contains(&broker);
        _ = if is_old { self.at_old_store.insert(broker) } else { self.at_old_store.remove(&broker) };
        format!("store {}", self.moves - u32::from(is_old))
    }

    /// One that was harmed counts, since it will be put back.
    pub fn is_as_sent(&self, key: &str) -> bool {
        self.sent.get(key).is_some_and(|it| self.harmed.get(key).or(self.objects.get(key)) == Some(it))
    }
}

pub(super) enum Step {
    Run(Decider, Job, Origin),
    Answer(Decider, Done),
    LatePut(String, Bytes),
}

/// The store, as one job meets it.
struct Visit<'a> {
    objects: RefCell<&'a mut BTreeMap<String, Bytes>>,
    weather: StoreWeather,
    dice: RefCell<&'a mut Dice>,
    late: RefCell<Vec<Step>>,
    sent: RefCell<&'a mut BTreeMap<String, Bytes>>,
    put: RefCell<Vec<String>>,
    deleted: RefCell<Vec<String>>,
}

impl Visit<'_> {
    fn chance(&self, probability: f64) -> bool {
        self.dice.borrow_mut().chance(probability)
    }

    fn answer(&self) -> io::Result<()> {
        if self.chance(self.weather.failing) { Err(io::Error::other("503 Slow Down")) } else { Ok(()) }
    }
}

impl ObjectStore for Visit<'_> {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.sent.borrow_mut().insert(key.to_owned(), bytes.clone());
        self.put.borrow_mut().push(key.to_owned());
        let (answer, mut bytes) = (self.answer(), Vec::from(bytes));
        if self.chance(self.weather.garbling) {
            let at = self.dice.borrow_mut().between(1, bytes.len() as u64) - 1;
            bytes[at as usize] ^= 1;
        }
        if answer.is_ok() || self.chance(0.25) {
            self.objects.borrow_mut().insert(key.to_owned(), bytes.into());
        } else if self.chance(0.33) {
            self.late.borrow_mut().push(Step::LatePut(key.to_owned(), bytes.into()));
        }
        answer
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        self.answer()?;
        let object = self.objects.borrow().get(key).cloned().ok_or(io::ErrorKind::NotFound)?;
        match range {
            Some(range) if range.start >= object.len() as u64 => {
                Err(io::Error::other("416 Range Not Satisfiable"))
            }
            Some(range) => Ok(object.slice(range.start as usize..object.len().min(range.end as usize))),
            None => Ok(object),
        }
    }

    fn list(&self, folder: &str, after: &str, most: usize) -> io::Result<Vec<(String, u64)>> {
        self.answer()?;
        let (objects, folder) = (self.objects.borrow(), format!("{folder}/"));
        let later = objects.range::<str, _>((Bound::Excluded(after.max(&folder)), Bound::Unbounded));
        let within = later.take_while(|(key, _)| key.starts_with(&folder));
        Ok(within.take(most).map(|(key, bytes)| (key.clone(), bytes.len() as u64)).collect())
    }

    fn delete(&self, keys: &[String]) -> io::Result<()> {
        let answer = self.answer();
        for key in keys.iter().filter(|_| answer.is_ok() || self.chance(0.5)) {
            self.objects.borrow_mut().remove(key);
            self.deleted.borrow_mut().push(key.clone());
        }
        answer
    }
}

impl World {
    pub(super) fn submit_to_store(&mut self, broker: BrokerId, decider: Decider, job: Job) {
        let image = self.process(broker).map(|it| it.data.replicas().image());
        let era = image
            .filter(|it| it.version >= Version::V12)
            .map(|it| (self.bucket.blackouts, it.lineage().leaps));
        let origin = Origin { era, is_at_old_store: self.bucket.at_old_store.contains(&broker) };
        self.take_step_later(broker, self.machine(broker).starts, Step::Run(decider, job, origin));
    }

    fn take_step_later(&mut self, broker: BrokerId, start: u64, step: Step) {
        let Bucket { weather, misled, harmed, .. } = &self.bucket;
        if *weather != StoreWeather::default() || misled.contains(&broker) || !harmed.is_empty() {
            self.bucket.last_trouble = Some(self.now);
        }
        let longest = if let Step::LatePut(..) = step { secs(8) } else { ms(30) + self.bucket.weather.delay };
        let wait = ms(1) + self.dice.up_to(longest);
        self.after(wait, Event::ObjectStore(broker, start, Box::new(step)));
    }

    pub(super) fn take_step_at_store(&mut self, broker: BrokerId, start: u64, step: Step) {
        match step {
            Step::Run(decider, job, Origin { era, is_at_old_store }) => {
                let (other, is_misled) = (&mut BTreeMap::new(), self.bucket.misled.contains(&broker));
                let ours =
                    if is_at_old_store { &mut self.bucket.old_objects } else { &mut self.bucket.objects };
                let objects = RefCell::new(if is_misled { other } else { ours });
                let (weather, dice) = (self.bucket.weather, RefCell::new(&mut self.dice));
                let sent = RefCell::new(&mut self.bucket.sent);
                let visit = Visit {
                    objects,
                    weather,
                    dice,
                    sent,
                    late: RefCell::default(),
                    put: RefCell::default(),
                    deleted: RefCell::default(),
                };
                let (kind, answer) = (job.kind(), Step::Answer(decider, job.run(&visit)));
                let Visit { late, put, deleted, .. } = visit;
                self.bucket.eras.extend(put.take().into_iter().filter_map(|key| Some((key, era?))));
                // A deletion is judged by what its own store has.
                let swap_stores =
                    |it: &mut Bucket| is_at_old_store.then(|| swap(&mut it.objects, &mut it.old_objects));
                swap_stores(&mut self.bucket);
                for key in deleted.take() {
                    self.bucket.harmed.remove(&key);
                    self.check_owner_of(&key, era);
                    self.check_deleted_object(&key);
                }
                swap_stores(&mut self.bucket);
                late.take()
                    .into_iter()
                    .chain([answer])
                    .for_each(|it| self.take_step_later(broker, start, it));
                self.tally.add(kind, 1);
            }
            Step::Answer(decider, done) if self.machine(broker).starts == start => {
                self.tell_data(broker, DataInput::ObjectStore(decider, done))
            }
            Step::Answer(..) => {}
            Step::LatePut(key, bytes) => _ = self.bucket.objects.insert(key, bytes),
        }
    }
}

impl Sim {
    pub fn set_store_weather(&self, weather: StoreWeather) {
        tracing::info!("* the object store has {weather:?}");
        self.world().bucket.weather = weather;
    }

    /// These brokers, and no others, have a wrong store from now on.
    pub fn mislead(&self, brokers: &[BrokerId]) {
        self.world().bucket.misled = brokers.to_vec();
    }

    /// Copies the store to a new location. The brokers keep the old one until they are [pointed](Self::point_at_new_store) there.
    pub fn copy_store_to_new_location(&self) {
        tracing::info!("* the object store is copied");
        let (brokers, bucket) = (self.brokers(), &mut self.world().bucket);
        (bucket.moves, bucket.old_objects) = (bucket.moves + 1, bucket.objects.clone());
        (bucket.at_old_store, bucket.left_behind) = (brokers.iter().copied().collect(), brokers);
    }

    /// As if it had been uploaded after the copy.
    pub fn leave_out_of_copy(&self, key: &str) {
        self.world().bucket.objects.remove(key);
    }

    /// From its next start on.
    pub fn point_at_new_store(&self, broker: BrokerId) {
        self.world().bucket.left_behind.retain(|&it| it != broker);
    }

    /// An alarm about an object is then no false one.
    pub fn expect_bad_objects(&self) {
        self.world().bucket.has_bad_objects = true;
    }

    pub fn copy_old_store_again(&self) {
        let bucket = &mut self.world().bucket;
        bucket.objects.extend(bucket.old_objects.clone());
    }

    /// Asks a broker, once, as `shoal store claim` does. The claim may fail later.
    pub async fn ask_to_claim_store(&self) -> Option<()> {
        let at = self.any_broker();
        let blackouts = self.world().bucket.blackouts;
        let claim = self.status_at(at).await.ok()?.object_store?.claim()?;
        tracing::info!("* the object store is claimed at b{at}");
        let era = (blackouts, self.image().lineage().leaps);
        self.world().bucket.claimed_in.insert(era);
        let claim = serde_json::to_string(&claim).expect("it came as JSON");
        self.ask_as_shoal(at, &claim[1..claim.len() - 1]).await.ok()
    }

    /// Gives the reason if it fails.
    pub async fn claim_store(&self) -> Result<(), String> {
        while self.ask_to_claim_store().await.is_none() {
            self.sleep(ms(200)).await;
        }
        while self.image().tiers.ownership.claim.is_some() {
            self.sleep(ms(50)).await;
        }
        self.image().tiers.ownership.claim_failure.clone().map_or(Ok(()), Err)
    }

    /// An operator who claims the store only when the status or an alarm says that something waits for it.
    pub async fn attend_store(self) {
        loop {
            let tiers = self.image().tiers;
            let mut bad = tiers.bad_objects.values().flatten();
            if tiers.ownership.has_due_objects() || bad.any(|it| it.set_aside_from().is_some()) {
                _ = self.claim_store().await;
            }
            self.sleep(secs(1)).await;
        }
    }

    /// The keys of those that hold records.
    pub fn objects(&self) -> Vec<String> {
        self.world().bucket.objects.keys().filter(|key| Key::parse(key).is_some()).cloned().collect()
    }

    pub fn copy_store(&self) -> BTreeMap<String, Bytes> {
        self.world().bucket.objects.clone()
    }

    /// They count as put in the present era. The script must check whose they are.
    pub fn add_to_store(&self, objects: BTreeMap<String, Bytes>) {
        let era = (self.world().bucket.blackouts, 0);
        self.world().bucket.eras.extend(objects.keys().map(|key| (key.clone(), era)));
        self.world().bucket.objects.extend(objects);
        self.world().bucket.has_rivals = true;
    }

    /// What an operator can read from the copies that have been set aside, each as far as it is sound.
    pub fn set_aside_in_store(&self) -> Vec<Batch> {
        let world = self.world();
        let copies = world.bucket.objects.iter().filter(|(key, _)| key.contains("/set-aside/"));
        let batches_in = |mut bytes: Bytes| std::iter::from_fn(move || Batch::split_from(&mut bytes).ok());
        copies.flat_map(|(_, bytes)| batches_in(bytes.clone())).collect()
    }

    /// `None` takes it away. No object is harmed twice.
    pub fn harm_object(&self, key: &str, harm: impl FnOnce(&Bytes) -> Option<Bytes>) {
        let bucket = &mut self.world().bucket;
        if !bucket.harmed.contains_key(key) {
            tracing::info!("* the object {key} is harmed");
            let sound = bucket.objects.remove(key).expect("it exists");
            bucket.objects.extend(harm(&sound).map(|it| (key.to_owned(), it)));
            bucket.harmed.insert(key.to_owned(), sound);
            bucket.has_bad_objects = true;
        }
    }

    pub fn heal_store(&self) {
        let bucket = &mut self.world().bucket;
        bucket.objects.append(&mut bucket.harmed);
        (bucket.weather, bucket.misled) = Default::default();
    }
}
