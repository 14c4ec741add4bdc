//! Switches and counters of a trial. Unsafe to ship.
#![allow(missing_docs)]
use std::collections::BTreeMap;
use std::sync::{LazyLock, Mutex};
use std::time::Instant;

static SWITCHES: LazyLock<BTreeMap<String, u64>> = LazyLock::new(|| {
    std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("X_")?.to_owned(), v.parse().ok()?))).collect()
});
static SUMS: Mutex<BTreeMap<&'static str, u64>> = Mutex::new(BTreeMap::new());
static LAST: LazyLock<Mutex<Instant>> = LazyLock::new(|| Mutex::new(Instant::now()));

pub fn switch(name: &str, usual: u64) -> u64 {
    SWITCHES.get(name).copied().unwrap_or(usual)
}
pub fn add(name: &'static str, n: u64) {
    *SUMS.lock().unwrap().entry(name).or_default() += n;
}
pub fn most(name: &'static str, n: u64) {
    let mut sums = SUMS.lock().unwrap();
    let it = sums.entry(name).or_default();
    *it = n.max(*it);
}
pub fn time<T>(name: &'static str, f: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let it = f();
    add(name, began.elapsed().as_micros() as u64);
    it
}
pub fn report() {
    let mut last = LAST.lock().unwrap();
    if last.elapsed().as_secs() >= 1 {
        eprintln!("XX {} {:?}", last.elapsed().as_secs_f64(), std::mem::take(&mut *SUMS.lock().unwrap()));
        *last = Instant::now();
    }
}
