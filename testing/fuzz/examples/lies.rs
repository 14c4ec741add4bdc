//! Tells the lies from one number up to another, and prints each that panics a broker, with the place.
//!
//! `cargo run --package shoal-fuzz --example lies 0 100000`

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{env, panic};

static LIE: AtomicU64 = AtomicU64::new(0);

fn main() {
    let number = |at| env::args().nth(at).and_then(|it| it.parse().ok()).expect("two numbers are given");
    panic::set_hook(Box::new(|panic| {
        println!("{} {}", LIE.load(Relaxed), panic.to_string().replace('\n', " "));
    }));
    for lie in number(1)..number(2) {
        LIE.store(lie, Relaxed);
        _ = panic::catch_unwind(|| shoal_fuzz::tell_lies(lie));
    }
}
