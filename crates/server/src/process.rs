//! What a broker asks of its process as a whole.

use std::time::Duration;
use std::{panic, process, thread};

use rustix::process::{
    Resource, Rlimit, getpid, getpriority_process, getrlimit, setpriority_process, setrlimit,
};

use crate::open_files::OpenFiles;

/// How long last words may take. They wait for ever if nobody reads the pipe that takes them.
const LAST_WORDS: Duration = Duration::from_secs(2);

/// Ends the process with this code, unless it has soon ended by itself.
pub fn exit_soon(code: i32) {
    after_last_words(move || process::exit(code));
}

fn after_last_words(end: impl FnOnce() + Send + 'static) {
    let timer = thread::Builder::new().name("last-words".into()).spawn(move || {
        thread::sleep(LAST_WORDS);
        end()
    });
    // Without a thread to spare, the words are tried all the same, since they may say why.
    drop(timer);
}

/// A broker with a dead thread would look alive and do nothing. A dead one is replaced at once.
pub fn die_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        after_last_words(|| process::abort());
        report(panic);
        process::abort();
    }));
}

/// As far as allowed. Returns the limit that now holds.
pub fn raise_open_file_limit() -> OpenFiles {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    OpenFiles(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize))
}

/// Who gives way to whom when cores are short. The control thread goes first: it alone keeps the niceness of the process,
/// so no privilege is needed.
#[derive(Clone, Copy)]
pub enum Priority {
    /// Half of the control thread's weight.
    Data = 3,
    /// A third of that.
    Background = 8,
}

/// The threads that this one starts inherit it. Only on Linux has each thread its own.
pub fn lower_thread_priority(priority: Priority) {
    if cfg!(target_os = "linux")
        && let Ok(usual) = getpriority_process(Some(getpid()))
    {
        _ = setpriority_process(None, usual + priority as i32);
    }
}
