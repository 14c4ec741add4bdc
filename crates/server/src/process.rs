//! What a broker asks of its process as a whole.

use std::panic;

use rustix::process::{
    Resource, Rlimit, getpid, getpriority_process, getrlimit, setpriority_process, setrlimit,
};

use crate::open_files::OpenFiles;

/// A broker with a dead thread would look alive and do nothing. A dead one is replaced at once.
pub fn die_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// As far as allowed. Returns the limit that now holds.
pub fn raise_open_file_limit() -> OpenFiles {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    OpenFiles(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize))
}

/// Leaves this thread a third of the weight that the broker's others have. Only on Linux has each thread its own.
pub fn lower_thread_priority() {
    if cfg!(target_os = "linux")
        && let Ok(usual) = getpriority_process(Some(getpid()))
    {
        _ = setpriority_process(None, usual + 5);
    }
}
