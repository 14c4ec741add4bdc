//! The first layout: each byte is written once. A file of the shared log gets an index, and is then a table.
//! Sorting reads such files back, when the disk has time.

use std::io::Result;

use crate::Layout;
use crate::device::MB;
use crate::shared_log::{Closed, FILE};
use crate::store::Store;
use crate::table::{Image, Table, write_runs};

pub fn write_index(store: &Store, image: &Image) -> Result<Table> {
    let file = store.device.open(image.table.file)?;
    store.device.write(&file, image.table.index_at, &image.index.words)?;
    store.device.sync(&file).map(|()| image.table)
}

pub fn keep(store: &Store, closed: Closed) -> Result<()> {
    let ends = closed.ends.clone();
    let table = write_index(store, &closed.into_image())?;
    store.commit(|checkpoint| {
        checkpoint.tables.push(table);
        (checkpoint.replay_from, checkpoint.clock, checkpoint.ends) = (table.file + 1, table.clock, ends);
    })
}

/// Rewrites the oldest tables that are partly expired, or are to be sorted, if they are enough for a run. Says whether it did.
pub fn sort(store: &Store, is_last: bool) -> Result<bool> {
    let is_due = |table: &Table| {
        ![0, table.classes].contains(&store.live_classes(table))
            || store.settings.layout == Layout::Later && !table.is_run
    };
    let (mut due, mut bytes) = (store.tables(), 0);
    let is_short = |bytes| bytes + FILE / 2 < store.settings.run * MB;
    due.retain(|table| {
        let is_taken = is_short(bytes) && is_due(table);
        bytes += if is_taken { table.index_at } else { 0 };
        is_taken
    });
    if due.is_empty() || is_short(bytes) && !is_last {
        return Ok(false);
    }
    let images = due.iter().map(|table| table.load(store)).collect::<Result<Vec<_>>>()?;
    let classes = due.iter().fold(0, |classes, table| classes | store.live_classes(table));
    store.replace(&due, write_runs(store, &images, classes)?).map(|()| true)
}
