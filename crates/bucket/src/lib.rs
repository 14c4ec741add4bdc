//! An object store, opened from one URL: S3, Google Cloud Storage, Azure, or a folder.
//!
//! Every call blocks, and many threads may call at once. Keys are relative to the URL, and their parts are separated by `/`.
//! An error of the kind [`io::ErrorKind::NotFound`] is the store's own word. Any other says nothing of what it holds.

mod azure_batch;
mod cloud;
mod folder;
mod open;
mod transport;

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use std::{fmt, io};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::{self, Runtime};

/// How long a call may take, and how fast its bytes must move beyond that.
const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const SLOWEST_BYTES_A_SECOND: u64 = 256 << 10;
/// What one deletion counts for.
const ENTRY_BYTES: u64 = 1 << 10;

/// It drives the connections, and gathers what they bring. The threads that call check the bytes.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4).min(4));
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("bucket").thread_keep_alive(Duration::MAX).enable_all();
    builder.build().expect("the system allows another thread")
});

/// Otherwise the first call does, and panics if the system refuses them by then. The same goes for the first of those
/// that look names up, which is why none of them ends.
pub fn start_threads() {
    RUNTIME.spawn_blocking(|| ());
}

#[derive(Clone)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    kind: Kind,
    url: String,
    location: String,
}

#[derive(Clone)]
enum Kind {
    Cloud(cloud::Cloud),
    Folder(folder::Folder),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub key: String,
    pub bytes: u64,
}

impl Bucket {
    /// Its URL in full, and its endpoint if the environment gives one. Two with the same are meant to be one store.
    pub fn location(&self) -> &str {
        &self.location
    }

    /// The object is durable once this returns, and never seen in part.
    pub fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        wait(bytes.len() as u64, self.store.put(&path(key)?, bytes.into())).map(drop)
    }

    pub fn get(&self, key: &str) -> io::Result<Bytes> {
        let found = wait(0, self.store.get(&path(key)?))?;
        wait(found.meta.size, beside_connection(found.bytes()))
    }

    /// It gives less if the object ends within the range, and fails if it ends before.
    pub fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        let (store, path, bytes) =
            (Arc::clone(&self.store), path(key)?, range.end.saturating_sub(range.start));
        wait(bytes, beside_connection(async move { store.get_range(&path, range).await }))
    }

    /// The first keys in this folder, at any depth, that sort after `after`. They are in order, and fewer than `most`
    /// only if there are no more.
    pub fn list(&self, folder: &str, after: &str, most: usize) -> io::Result<Vec<Entry>> {
        let (folder, after) = (path(folder)?, path(after)?);
        match &self.kind {
            Kind::Cloud(cloud) => cloud.list(&folder, &after, most),
            Kind::Folder(root) => {
                let mut entries = Vec::new();
                root.list(folder.as_ref(), after.as_ref(), most, &mut entries).map(|()| entries)
            }
        }
    }

    /// A key that is not there is no error.
    pub fn delete(&self, keys: &[String]) -> io::Result<()> {
        let paths = keys.iter().map(|key| path(key)).collect::<io::Result<Vec<_>>>()?;
        let outcomes = self.store.delete_stream(stream::iter(paths).map(Ok).boxed());
        let is_absent = |it: &_| matches!(it, Err(object_store::Error::NotFound { .. }));
        let mut outcomes = outcomes.map(|it| if is_absent(&it) { Ok(()) } else { it.map(drop) });
        while wait(keys.len() as u64 * ENTRY_BYTES, outcomes.try_next())?.is_some() {}
        Ok(())
    }

    /// A put to a folder writes `KEY#NUMBER` and renames it, and no listing shows that. This removes such files at any depth, for
    /// the keys that sort before `before`. A put that is still under way then fails.
    pub fn discard_unfinished(&self, folder: &str, before: Option<&str>) -> io::Result<()> {
        self.discard_unfinished_if(folder, &|key| before.is_none_or(|before| key < before))
    }

    /// Likewise, for the keys that are meant.
    pub fn discard_unfinished_if(&self, folder: &str, is_meant: &dyn Fn(&str) -> bool) -> io::Result<()> {
        match &self.kind {
            Kind::Cloud(_) => Ok(()),
            Kind::Folder(root) => root.discard_unfinished(folder, is_meant),
        }
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.url)
    }
}

impl fmt::Debug for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Bucket({self})")
    }
}

fn path(key: &str) -> io::Result<Path> {
    Path::parse(key).map_err(io::Error::other)
}

fn wait<T>(bytes: u64, call: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
    let limit = CALL_TIMEOUT + Duration::from_secs(bytes / SLOWEST_BYTES_A_SECOND);
    match RUNTIME.block_on(async { tokio::time::timeout(limit, call).await }) {
        Ok(outcome) => outcome.map_err(in_words),
        Err(_) => Err(io::Error::new(io::ErrorKind::TimedOut, format!("no answer in {} s", limit.as_secs()))),
    }
}

/// A body comes in small pieces, and each would otherwise wake two threads.
async fn beside_connection<T: Send + 'static>(call: impl Future<Output = T> + Send + 'static) -> T {
    let (task, outcome) = call.remote_handle();
    RUNTIME.spawn(task);
    outcome.await
}

/// The innermost cause says what is wrong. The layers around it repeat the key, and count the retries.
fn in_words(error: object_store::Error) -> io::Error {
    let kind = match error {
        object_store::Error::NotFound { .. } => io::ErrorKind::NotFound,
        // Azure refuses an archived object with a conflict. No call here is conditional.
        object_store::Error::PermissionDenied { .. } | object_store::Error::AlreadyExists { .. } => {
            io::ErrorKind::PermissionDenied
        }
        _ => io::ErrorKind::Other,
    };
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
    let words = causes.last().expect("it has a first").to_string();
    io::Error::new(kind, Vec::from_iter(words.split_whitespace()).join(" "))
}
