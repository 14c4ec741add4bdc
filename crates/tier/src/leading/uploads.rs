//! Gathers a partition's stable records into objects. Several may be on their way, and they count in their order.
//!
//! An object is begun once there is enough for one, or once its first record has waited long enough. It is gathered a
//! little in each turn, and no faster than writers can bear. It is then parked until the metadata shows its end as
//! [announced](shoal_metadata::Announced). One announcement serves a whole backlog.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use rustc_hash::FxBuildHasher;
use shoal_base::{
    Batches, ClusterTime, LeaderEpoch, Moment, Now, Offset, PartitionId, Skip, Threshold, Version, mark,
    threshold,
};
use shoal_metadata::{Image, Tier, TimelineId, TopicConfig, Unmarked};
use shoal_storage::{History, Log, Lookup, Pick, Query, Reader, Store, Vintage};

use super::{Led, unmarked};
use crate::job::Work;
use crate::lanes::{Lane, Lanes};
use crate::name::Name;
use crate::object::Contents;

/// Stores charge for each request. With these, 40,000 slow partitions make about a dozen uploads a second.
const OBJECT_BYTES: Threshold<u64> = threshold!("tier: bytes of an object", 32 << 20, 256);
const LONGEST_WAIT: Duration = Duration::from_hours(1);

pub const MOST: usize = 16;
/// Of all uploads together, which may pass it by one object. Each is in memory twice while it is checked.
const MOST_BYTES: u64 = 128 << 20;
/// So many epoch entries an object of cluster version 11 names. It so proves the objects before it even if all of the other epoch entries' are lost.
const EPOCH_ENTRIES_TOLD: usize = 32;
const MOST_PARKED: usize = 1024;
const MOST_GATHERING: usize = 2;
const BYTES_A_TURN: usize = 512 << 10;
/// At the disk, uploads take turns with the clients.
const READER: Reader = Reader::Client(u64::MAX);

/// Of one partition.
#[derive(Default)]
pub struct Progress {
    /// How much there must be for an object, or how long it must have waited. `None` if nothing is to be uploaded.
    limits: Option<(u64, Duration)>,
    /// In order, each with its job's number and whether it has been checked.
    sent: VecDeque<(u64, Name, bool, Unmarked)>,
    /// When the records behind those were first seen.
    waiting_since: Option<Moment>,
    /// It is queued, or being gathered.
    is_due: bool,
}

#[derive(Default)]
pub struct Uploads {
    due: VecDeque<(PartitionId, u64)>,
    gathering: Vec<Gathering>,
    /// Each with its size.
    under_way: BTreeMap<u64, (PartitionId, u64)>,
    parked: VecDeque<Parked>,
    /// Some parked upload may be ready to go on.
    pub is_stirred: bool,
    pub go_on_at: Option<Moment>,
    /// Nothing is gathered before then, for the sake of the broker's writers.
    pub rests_until: Option<Moment>,
    /// Since they were last reported.
    pub bytes_gathered: u64,
    /// How many other deciders upload now.
    others: usize,
}

pub struct Upload {
    pub name: Name,
    pub contents: Contents,
    /// `None` once it has looked for rivals.
    pub look: Option<Look>,
}

pub struct Look {
    pub history: History,
    /// How far uploads were announced when the job was handed out, and how far the log was stable.
    pub announced: Offset,
    pub stable: Offset,
}

struct Parked {
    id: PartitionId,
    /// Of the job that has parked it.
    number: u64,
    upload: Box<Upload>,
    to_announce: Offset,
}

struct Gathering {
    id: PartitionId,
    tenure: u64,
    base: Offset,
    /// An object goes with its newest record, so it takes none from here on, which came a segment's age after its first.
    too_young: Offset,
    pieces: Vec<Batches>,
    bytes: u64,
    max_timestamp: i64,
    has_undated: bool,
}

enum Gathered {
    Enough,
    More,
    Loading,
    Nothing,
}

impl Progress {
    fn position_of(&self, number: u64) -> Option<usize> {
        self.sent.iter().position(|it| it.0 == number)
    }

    /// Those behind it are sent again too, so that whatever it has left is outranked at every offset.
    fn give_up(&mut self, at: usize) {
        self.sent.truncate(at);
        self.waiting_since = Some(Moment::START);
    }

    pub fn configure(&mut self, config: &TopicConfig, most_local_bytes: Option<u64>) {
        let local = config.local_part_of(config.retention, most_local_bytes);
        let wait =
            LONGEST_WAIT.min(config.retention.segment_age).min(local.max_age.unwrap_or(Duration::MAX) / 2);
        self.limits =
            (!config.tiering.is_paused).then_some((OBJECT_BYTES.get().min(local.segment_bytes), wait));
    }
}

impl Led {
    fn announced_until(&self) -> Offset {
        self.announced.until.max(self.recorded.end)
    }

    /// The tier as it will be once all that has been sent is checked.
    fn after_uploads(&self) -> Tier {
        self.uploads.sent.back().map_or(self.wanted, |(_, name, ..)| self.wanted.merged(tier_up_to(name)))
    }
}

pub fn tier_up_to(name: &Name) -> Tier {
    let (bytes, max_timestamp) = name.totals();
    Tier {
        end: name.end,
        last: name.last.map(|it| (it.epoch, it.writer)),
        bytes,
        max_timestamp,
        ..Tier::default()
    }
}

impl Uploads {
    /// Queues the partition if an object is due. Returns how long it is until then.
    pub fn review(
        &mut self,
        now: Moment,
        time: ClusterTime,
        id: PartitionId,
        led: &mut Led,
        log: &Log,
    ) -> Option<Duration> {
        let (from, progress) = (led.after_uploads().end, &mut led.uploads);
        let (enough_bytes, wait) = progress.limits.filter(|_| !progress.is_due)?;
        if from >= log.last_stable() {
            progress.waiting_since = None;
            return (from < log.end()).then_some(Duration::ZERO);
        }
        // Partitions that began together must not upload together ever after.
        let wait = wait - wait / 4096 * (FxBuildHasher.hash_one((id, from)) % 1024) as u32;
        let waited = (now - *progress.waiting_since.get_or_insert(now)).max(time.since(log.arrival_at(from)));
        if waited < wait && stable_bytes_after(log, from) < enough_bytes {
            return Some(if log.last_stable() < log.end() { Duration::ZERO } else { wait - waited });
        }
        progress.is_due = true;
        self.due.push_back((id, led.tenure));
        None
    }

    pub fn poll(
        &mut self,
        now: Now,
        led: &mut BTreeMap<PartitionId, Led>,
        image: &Image,
        store: &mut Store,
        lanes: &mut Lanes,
    ) {
        if !lanes.access.rights.upload {
            return self.go_on_at = None;
        }
        self.unpark(now.at, led, lanes);
        self.go_on_at = self.rests_until.filter(|_| !self.due.is_empty() || !self.gathering.is_empty());
        if self.go_on_at.is_some() {
            return;
        }
        while !self.due.is_empty() && self.has_room(now.at, lanes) {
            let (id, tenure) = self.due.pop_front().expect("it is not empty");
            let Some(led) = led.get(&id).filter(|it| it.tenure == tenure) else { continue };
            let (base, pieces) = (led.after_uploads().end, Vec::new());
            let log = store.log(id).filter(|_| led.retention.max_age.is_some());
            let too_young = log.and_then(|log| log.first_younger_by(led.retention.segment_age, base));
            self.gathering.push(Gathering {
                id,
                tenure,
                base,
                too_young: too_young.unwrap_or(Offset::MAX),
                pieces,
                bytes: 0,
                max_timestamp: -1,
                has_undated: false,
            });
        }
        for mut gathering in std::mem::take(&mut self.gathering) {
            let (id, bytes_before) = (gathering.id, gathering.bytes);
            let gathered = match led.get(&id).filter(|it| it.tenure == gathering.tenure) {
                Some(led) if led.uploads.limits.is_some() && led.after_uploads().end == gathering.base => {
                    gathering.go_on(self.object_bytes(), image, store)
                }
                _ => Gathered::Nothing,
            };
            self.bytes_gathered += gathering.bytes - bytes_before;
            if !matches!(gathered, Gathered::Loading) {
                self.go_on_at = Some(now.at);
            }
            match (gathered, led.get_mut(&id).filter(|it| it.tenure == gathering.tenure)) {
                (Gathered::More | Gathered::Loading, _) => self.gathering.push(gathering),
                (Gathered::Enough, Some(led)) => self.send(now, gathering, led, image, store, lanes),
                (_, led) => led.into_iter().for_each(|led| led.uploads.is_due = false),
            }
        }
    }

    /// `sharers` hears whether this decider uploads, and says how many do then.
    pub fn share(&mut self, sharers: impl FnOnce(bool) -> usize) {
        self.others =
            sharers(!(self.due.is_empty() && self.gathering.is_empty() && self.under_way.is_empty())) - 1;
    }

    fn most_at_once(&self) -> usize {
        MOST / (1 + self.others)
    }

    /// Each decider may always have one object, so among many they are smaller.
    fn object_bytes(&self) -> u64 {
        OBJECT_BYTES.get().min(MOST_BYTES / (1 + self.others as u64))
    }

    fn has_room(&self, now: Moment, lanes: &Lanes) -> bool {
        let coming = (self.gathering.len() as u64 + 1) * self.object_bytes();
        let parked = self.parked.iter().map(|it| it.upload.name.bytes);
        self.gathering.len() < MOST_GATHERING.div_ceil(1 + self.others)
            && self.gathering.len() + self.under_way.len()
                < lanes.width(now, Lane::Uploads, self.most_at_once())
            && self.parked.len() < MOST_PARKED
            && self.under_way.values().map(|it| it.1).chain(parked).sum::<u64>() + coming
                < (MOST_BYTES + OBJECT_BYTES.get()) / (1 + self.others as u64)
    }

    pub fn park(&mut self, number: u64, upload: Box<Upload>, to_announce: Offset) {
        let (id, _) = self.under_way.remove(&number).expect("the job is of this lane");
        self.parked.push_back(Parked { id, number, upload, to_announce });
        self.is_stirred = true;
    }

    /// Those that the metadata does not show yet.
    pub fn announcements(&self, led: &BTreeMap<PartitionId, Led>) -> Vec<(PartitionId, LeaderEpoch, Offset)> {
        let announcement = |it: &Parked| {
            let led = led.get(&it.id).filter(|led| led.uploads.position_of(it.number).is_some())?;
            (led.announced_until() < it.to_announce).then_some((it.id, led.epoch, it.to_announce))
        };
        self.parked.iter().filter_map(announcement).collect()
    }

    fn unpark(&mut self, now: Moment, led: &mut BTreeMap<PartitionId, Led>, lanes: &mut Lanes) {
        if !self.is_stirred || !lanes.has_room(now, Lane::Uploads, self.most_at_once()) {
            return;
        }
        self.is_stirred = false;
        for mut parked in std::mem::take(&mut self.parked) {
            let Some(led) = led.get_mut(&parked.id) else { continue };
            let Some(at) = led.uploads.position_of(parked.number) else { continue };
            let (name, announced) = (parked.upload.name, led.announced_until());
            let is_ready = announced >= if parked.upload.look.is_some() { name.base } else { name.end };
            if name.end <= led.recorded.start {
                // The start may have passed it before its announcement.
                led.uploads.give_up(at);
            } else if is_ready && lanes.has_room(now, Lane::Uploads, self.most_at_once()) {
                parked.upload.look.iter_mut().for_each(|it| it.announced = announced);
                let number = lanes.begin(now, Lane::Uploads, &led.folder, Work::Upload(parked.upload));
                self.under_way.insert(number, (parked.id, name.bytes));
                led.uploads.sent[at].0 = number;
            } else {
                self.is_stirred |= is_ready;
                self.parked.push_back(parked);
            }
        }
    }

    fn send(
        &mut self,
        now: Now,
        gathered: Gathering,
        led: &mut Led,
        image: &Image,
        store: &Store,
        lanes: &mut Lanes,
    ) {
        let (id, base, end, bytes) = (gathered.id, gathered.base, gathered.end(), gathered.bytes);
        let (log, time, before) =
            (store.log(id).expect("it was just read"), store.timekeeper().time(now), led.after_uploads());
        let arrived = led.time_of(log.arrival_at(end - 1), time);
        let name = Name {
            base,
            end,
            upload: (led.epoch, lanes.next_number()),
            last: log.epoch_entry_at(end - 1),
            bytes,
            index_bytes: 0,
            index_checksum: 0,
            vintage: Vintage {
                timestamp: gathered.max_timestamp,
                has_undated: gathered.has_undated,
                arrived,
            },
            bytes_before: before.bytes,
            max_timestamp_before: before.max_timestamp,
            rewrite: None,
            timeline: TimelineId::LEGACY,
        };
        let before = led.uploads.sent.back().map_or(&led.unmarked, |it| &it.3);
        let unmarked = unmarked::after_upload(before, base..end, &gathered.pieces, log);
        let aborted = log.aborted_within(base..end).copied().collect();
        let history = log.history_for(None);
        let past = (image.version < Version::V12).then(|| history.leading_up_to(end, EPOCH_ENTRIES_TOLD));
        let contents = Contents { pieces: gathered.pieces, aborted, past };
        let announced = if image.version < Version::V12 { Offset::MAX } else { led.announced_until() };
        let upload =
            Upload { name, contents, look: Some(Look { history, announced, stable: log.last_stable() }) };
        let number = lanes.begin(now.at, Lane::Uploads, &led.folder, Work::Upload(upload.into()));
        self.under_way.insert(number, (id, bytes));
        mark!("tier: an upload is sent behind another", if !led.uploads.sent.is_empty());
        led.uploads.sent.push_back((number, name, false, unmarked));
        led.uploads.waiting_since = None;
        let is_backlog =
            || log.first_younger_by(led.retention.segment_age, end).is_some_and(|it| it <= log.last_stable());
        led.uploads.is_due =
            stable_bytes_after(log, end) >= OBJECT_BYTES.get() || end == gathered.too_young && is_backlog();
        self.due.extend(led.uploads.is_due.then_some((id, led.tenure)));
    }

    /// Unless it no longer waits for that upload.
    pub fn sender_of<'a>(&self, number: u64, led: &'a mut BTreeMap<PartitionId, Led>) -> Option<&'a mut Led> {
        led.get_mut(&self.under_way[&number].0).filter(|led| led.uploads.position_of(number).is_some())
    }

    /// Returns the partition, and by how many bytes its tier has grown.
    pub fn handle_done(
        &mut self,
        number: u64,
        is_checked: bool,
        led: &mut BTreeMap<PartitionId, Led>,
        store: &Store,
    ) -> (PartitionId, u64) {
        let (id, _) = self.under_way.remove(&number).expect("the job is of this lane");
        let Some((led, log)) = led.get_mut(&id).zip(store.log(id)) else { return (id, 0) };
        let at = led.uploads.position_of(number);
        if at.is_none_or(|at| led.uploads.sent[at].1.base < led.wanted.start) {
            led.expiry.sweep_again();
        }
        let Some(at) = at else { return (id, 0) };
        if !is_checked {
            led.uploads.give_up(at);
            self.is_stirred = true;
            return (id, 0);
        }
        led.uploads.sent[at].2 = true;
        let mut bytes = 0;
        while let Some((_, name, _, unmarked)) = led.uploads.sent.pop_front_if(|it| it.2) {
            assert!(name.base <= led.wanted.end, "each upload begins where the last has ended");
            led.extend(log, tier_up_to(&name));
            led.unmarked = unmarked;
            bytes += name.bytes;
        }
        (id, bytes)
    }
}

fn stable_bytes_after(log: &Log, from: Offset) -> u64 {
    log.estimated_bytes_after(from).saturating_sub(log.estimated_bytes_after(log.last_stable()))
}

impl Gathering {
    fn end(&self) -> Offset {
        self.pieces.last().map_or(self.base, Batches::end_offset)
    }

    fn go_on(&mut self, enough: u64, image: &Image, store: &mut Store) -> Gathered {
        let is_fit =
            |log: &&Log| log.start() <= self.base && !log.is_outdated() && !log.must_compact_first(self.base);
        let Some(stable) = store.log(self.id).filter(is_fit).map(|log| log.last_stable().min(self.too_young))
        else {
            return Gathered::Nothing;
        };
        // More deciders may have begun to upload since the last piece.
        let Some(wanted @ 1..) = enough.checked_sub(self.bytes) else { return Gathered::Enough };
        let pick = Pick::Bytes(BYTES_A_TURN.min(wanted as usize));
        let found =
            match store.look_up(&Query { reader: READER, id: self.id, offsets: self.end()..stable, pick }) {
                Lookup::Loading => return Gathered::Loading,
                Lookup::Found(span) => span.pieces,
                // What lies behind damage waits for its repair.
                Lookup::Damaged => Vec::new(),
            };
        let (skips, known) = (image.skips(self.id), self.pieces.len());
        match skips.is_empty() {
            true => self.pieces.extend(found),
            false => {
                let mut batches = Vec::from_iter(found.into_iter().flat_map(Batches::split));
                Skip::hide(skips, &mut batches);
                self.pieces.extend(batches.into_iter().map(Batches::from));
            }
        }
        for header in self.pieces[known..].iter().flat_map(Batches::headers) {
            self.bytes += header.size() as u64;
            self.max_timestamp = self.max_timestamp.max(header.max_timestamp());
            self.has_undated |= Vintage::is_undated(header);
        }
        // A mirror or an earlier compaction may have left nothing before that.
        if self.pieces.is_empty() && std::mem::replace(&mut self.too_young, Offset::MAX) == stable {
            Gathered::More
        } else if self.pieces.is_empty() {
            Gathered::Nothing
        } else if self.pieces.len() == known || self.end() >= stable || self.bytes >= enough {
            Gathered::Enough
        } else {
            Gathered::More
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::TopicId;

    use super::*;

    /// What a decider holds if its first object has so many bytes, and all later ones are full.
    fn held_among(deciders: usize, first: u64) -> u64 {
        let (mut uploads, lanes) = (Uploads::default(), Lanes::default());
        uploads.share(|_| deciders);
        while uploads.has_room(Moment::START, &lanes) {
            let number = uploads.under_way.len() as u64;
            let bytes = uploads.object_bytes().min(if number == 0 { first } else { u64::MAX });
            uploads.under_way.insert(number, (PartitionId { topic: TopicId(1), index: 0 }, bytes));
        }
        uploads.under_way.values().map(|it| it.1).sum()
    }

    #[test]
    fn every_decider_uploads_and_together_they_keep_the_budget() {
        for (deciders, first) in (1..=16).flat_map(|deciders| (1..=32).map(move |it| (deciders, it << 20))) {
            let held = deciders as u64 * held_among(deciders, first);
            assert!((1..=MOST_BYTES + OBJECT_BYTES.get()).contains(&held), "{deciders} hold {held} bytes");
        }
    }
}
