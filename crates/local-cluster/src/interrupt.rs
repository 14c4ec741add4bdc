//! Turns Ctrl-C into a flag, so that whoever runs a cluster can stop it in good order.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// Catches the first SIGINT or SIGTERM. A second ends the process at once.
    pub fn catch() -> io::Result<Self> {
        let happened = Arc::default();
        for signal in [SIGINT, SIGTERM] {
            flag::register_conditional_default(signal, Arc::clone(&happened))?;
            flag::register(signal, Arc::clone(&happened))?;
        }
        Ok(Self(happened))
    }

    pub fn happened(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
