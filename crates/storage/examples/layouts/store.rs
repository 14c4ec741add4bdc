//! What both layouts share: the checkpoint, which lists the tables, and the removal of those that have expired.

use std::fs::{self, File};
use std::io::Result;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Settings;
use crate::device::{Buffer, Device, MB};
use crate::shared_log::FILE;
use crate::table::Table;
use crate::traffic::{BOTH, LONG};

/// Numbers far from an index's words and from each other, so that a frame's header is mistaken for nothing.
const FIRST_FILE: usize = 2_000_000_000;
const FIRST_RUN: usize = 3_000_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub tables: Vec<Table>,
    pub replay_from: usize,
    pub clock: usize,
    pub ends: Vec<usize>,
}

pub struct Store {
    pub settings: Settings,
    pub device: Device,
    pub checkpoint: Mutex<Checkpoint>,
    /// Files of the shared log that wait to be written over, which is cheaper than a file that grows.
    pub spares: Mutex<Vec<usize>>,
    pub has_writers: AtomicBool,
    pub are_writers_late: AtomicBool,
    /// Logs that keep their data for a short time have lost what came before this.
    pub expired_until: AtomicUsize,
    runs: AtomicUsize,
}

impl Store {
    pub fn new(settings: Settings) -> Result<Self> {
        fs::create_dir(&settings.folder)?;
        let (tables, ends) = (Vec::new(), vec![0; settings.logs]);
        let store = Self {
            device: Device::new(settings.folder.clone(), settings.volume),
            settings,
            checkpoint: Mutex::new(Checkpoint { tables, replay_from: FIRST_FILE, clock: 0, ends }),
            spares: Mutex::default(),
            has_writers: false.into(),
            are_writers_late: false.into(),
            expired_until: 0.into(),
            runs: FIRST_RUN.into(),
        };
        store.commit(|_| ()).map(|()| store)
    }

    pub fn next_run(&self) -> usize {
        self.runs.fetch_add(1, Relaxed)
    }

    pub fn tables(&self) -> Vec<Table> {
        self.checkpoint.lock().unwrap().tables.clone()
    }

    /// The classes of a table that have not expired.
    pub fn live_classes(&self, table: &Table) -> u8 {
        table.classes & if table.clock <= self.expired_until.load(Relaxed) { LONG } else { BOTH }
    }

    /// The size of one read or write of old data. A frame may have to wait behind it.
    pub fn piece(&self) -> usize {
        if self.settings.rate.is_some() && self.has_writers.load(Relaxed) { MB / 4 } else { 4 * MB }
    }

    /// Work that frees no memory can wait for as long as writers are late.
    pub fn give_way(&self) {
        while !self.settings.sorts_from_memory() && self.are_writers_late.load(Relaxed) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub fn load(&self, file: &File, len: usize) -> Result<Buffer> {
        let (mut bytes, size) = (Buffer::with_capacity(len), self.piece());
        for at in (0..len).step_by(size) {
            self.give_way();
            bytes.pad(len.min(at + size));
            self.device.read_into(file, at, &mut bytes[at..])?;
        }
        Ok(bytes)
    }

    /// Makes a change durable, with two syncs whatever the number of logs.
    pub fn commit(&self, change: impl FnOnce(&mut Checkpoint)) -> Result<()> {
        let mut checkpoint = self.checkpoint.lock().unwrap();
        change(&mut checkpoint);
        checkpoint.tables.sort_by_key(|table| table.origin);
        let encoded = postcard::to_stdvec(&*checkpoint).unwrap();
        let mut bytes = Buffer::with_capacity(encoded.len());
        bytes.push(&encoded);
        bytes.pad(encoded.len());
        let file = self.device.open("next")?;
        self.device.write(&file, 0, &bytes)?;
        self.device.sync(&file)?;
        fs::rename(self.device.path("next"), self.device.path("checkpoint"))?;
        self.device.sync_folder()
    }

    pub fn read_checkpoint(&self) -> Result<Checkpoint> {
        let file = self.device.open("checkpoint")?;
        Ok(postcard::from_bytes(&self.load(&file, file.metadata()?.len() as usize)?).unwrap())
    }

    pub fn replace(&self, old: &[Table], new: Vec<Table>) -> Result<()> {
        self.commit(|checkpoint| {
            checkpoint.tables.retain(|table| old.iter().all(|old| old.file != table.file));
            checkpoint.tables.extend(new);
        })?;
        old.iter().try_for_each(|table| self.remove(table))
    }

    pub fn remove(&self, table: &Table) -> Result<()> {
        let (path, mut spares) = (self.device.path(table.file), self.spares.lock().unwrap());
        if table.is_run
            || !self.has_writers.load(Relaxed)
            || spares.len() >= 2 * self.settings.run * MB / FILE
        {
            drop(spares);
            return fs::remove_file(path);
        }
        spares.push(table.file);
        fs::rename(path, self.device.path(format!("spare-{}", table.file)))
    }

    pub fn remove_spares(&self) -> Result<()> {
        let spares = std::mem::take(&mut *self.spares.lock().unwrap());
        spares.iter().try_for_each(|spare| fs::remove_file(self.device.path(format!("spare-{spare}"))))
    }

    pub fn remove_expired(&self) -> Result<()> {
        let dead: Vec<_> = self.tables().into_iter().filter(|table| self.live_classes(table) == 0).collect();
        if dead.is_empty() { Ok(()) } else { self.replace(&dead, Vec::new()) }
    }
}
