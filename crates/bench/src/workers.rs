//! Threads that each run their own tasks and poll their own sockets, so that no write wakes another thread.

use std::io;
use std::num::NonZero;
use std::thread::{self, JoinHandle};

use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;

/// Dropping it ends every task and closes every socket.
pub struct Workers {
    pub handles: Vec<Handle>,
    threads: Vec<JoinHandle<()>>,
    stop: watch::Sender<()>,
}

impl Workers {
    pub fn start(count: NonZero<usize>) -> io::Result<Self> {
        let mut workers = Self { handles: Vec::new(), threads: Vec::new(), stop: watch::Sender::new(()) };
        for _ in 0..count.get() {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            workers.handles.push(runtime.handle().clone());
            let mut stop = workers.stop.subscribe();
            let work = move || drop(runtime.block_on(stop.changed()));
            workers.threads.push(thread::Builder::new().name("load".into()).spawn(work)?);
        }
        Ok(workers)
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.stop.send_replace(());
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
