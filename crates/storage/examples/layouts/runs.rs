//! The second layout: the shared log is only for recovery. Batches wait in memory, and are written again as sorted runs.
//!
//! A variant writes only the logs that keep their data for long again. The shared log keeps the rest, and can go when they expire.

use std::io::Result;

use crate::shared_log::Closed;
use crate::store::Store;
use crate::table::{Table, write_runs};
use crate::traffic::{BOTH, LONG, SHORT};
use crate::{Layout, once};

pub fn flush(store: &Store, closed: Vec<Closed>) -> Result<()> {
    let Some(ends) = closed.last().map(|last| last.ends.clone()) else { return Ok(()) };
    let images: Vec<_> = closed.into_iter().map(Closed::into_image).collect();
    let (stay, go) =
        images.split_at(if store.settings.layout == Layout::Minority { images.len() } else { 0 });
    let mut tables = write_runs(store, &images, if stay.is_empty() { BOTH } else { LONG })?;
    for image in stay {
        tables.push(Table { classes: SHORT, ..once::write_index(store, image)? });
    }
    let last = images[images.len() - 1].table;
    store.commit(|checkpoint| {
        checkpoint.tables.extend(tables);
        (checkpoint.replay_from, checkpoint.clock, checkpoint.ends) = (last.file + 1, last.clock, ends);
    })?;
    go.iter().try_for_each(|image| store.remove(&image.table))
}
