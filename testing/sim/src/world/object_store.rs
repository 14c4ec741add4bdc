//! The object store that all brokers share. It errs, delays, loses answers and garbles what it is sent.
//!
//! A job that has been handed out runs whether or not its broker still does, as a request on its way would.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, Range};
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Batch, BrokerId};
use shoal_metadata::{Lineage, StoreTrouble};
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
    /// `None` until an operator is due.
    pub given_to: Option<Lineage>,
}

impl Bucket {
    /// One that was harmed counts, since it will be put back.
    pub fn is_as_sent(&self, key: &str) -> bool {
        self.sent.get(key).is_some_and(|it| self.harmed.get(key).or(self.objects.get(key)) == Some(it))
    }
}

pub(super) enum Step {
    Run(Job),
    Answer(Done),
    LatePut(String, Bytes),
}

/// The store, as one job meets it.
struct Visit<'a> {
    objects: RefCell<&'a mut BTreeMap<String, Bytes>>,
    weather: StoreWeather,
    dice: RefCell<&'a mut Dice>,
    late: RefCell<Vec<Step>>,
    sent: RefCell<&'a mut BTreeMap<String, Bytes>>,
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
    pub(super) fn submit_to_store(&mut self, broker: BrokerId, job: Job) {
        self.take_step_later(broker, self.machine(broker).starts, Step::Run(job));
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

    /// As the runbook says to, after a take-over or an adoption. A cluster that has had neither must keep its store by itself.
    fn hand_store_over(&mut self) {
        let image = &self.checks.order.newest;
        if self.bucket.given_to.is_none() && image.lineage().leaps == 0 {
            return;
        }
        let has_branched = self.bucket.given_to.replace(image.lineage()) != Some(image.lineage());
        if has_branched || image.tiers.troubles.values().any(|it| *it.as_meant() == StoreTrouble::NotOwned) {
            let deed = format!("{}/owner/{}", image.cluster.0, image.lineage().deed());
            self.bucket.objects.insert(deed, Bytes::new());
        }
    }

    pub(super) fn take_step_at_store(&mut self, broker: BrokerId, start: u64, step: Step) {
        match step {
            Step::Run(job) => {
                self.hand_store_over();
                let (other, is_misled) = (&mut BTreeMap::new(), self.bucket.misled.contains(&broker));
                let objects = RefCell::new(if is_misled { other } else { &mut self.bucket.objects });
                let (weather, dice) = (self.bucket.weather, RefCell::new(&mut self.dice));
                let sent = RefCell::new(&mut self.bucket.sent);
                let visit = Visit {
                    objects,
                    weather,
                    dice,
                    sent,
                    late: RefCell::default(),
                    deleted: RefCell::default(),
                };
                let (kind, answer) = (job.kind(), Step::Answer(job.run(&visit)));
                let Visit { late, deleted, .. } = visit;
                for key in deleted.take() {
                    self.bucket.harmed.remove(&key);
                    self.check_deleted_object(&key);
                }
                late.take()
                    .into_iter()
                    .chain([answer])
                    .for_each(|it| self.take_step_later(broker, start, it));
                self.tally.add(kind, 1);
            }
            Step::Answer(done) if self.machine(broker).starts == start => {
                self.tell_data(broker, DataInput::ObjectStore(done))
            }
            Step::Answer(_) => {}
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

    /// The keys of those that hold records.
    pub fn objects(&self) -> Vec<String> {
        self.world().bucket.objects.keys().filter(|key| Key::parse(key).is_some()).cloned().collect()
    }

    pub fn copy_store(&self) -> BTreeMap<String, Bytes> {
        self.world().bucket.objects.clone()
    }

    pub fn add_to_store(&self, objects: BTreeMap<String, Bytes>) {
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
