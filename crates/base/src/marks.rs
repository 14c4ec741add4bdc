//! Coverage marks: code names a mode where it enters it, and the simulator shows that its seeds get there.
//!
//! Marks exist only in builds with debug assertions. The linker gathers their names, so there is no list to keep.

use std::cell::RefCell;
use std::collections::BTreeMap;

#[doc(hidden)]
pub use inventory::submit;

/// Names the mode that the code enters here, if need be only when a condition holds.
///
/// ```
/// # let (segment_bytes, limit) = (10, 5);
/// shoal_base::mark!("storage: a segment is rolled");
/// shoal_base::mark!("storage: a segment is over its limit", if segment_bytes > limit);
/// ```
///
/// CI fails if the simulator's seeds never reach a mark in one of the crates that it runs. A release build
/// contains neither the mark nor its condition, so the condition must have no effects.
#[macro_export]
macro_rules! mark {
    ($name:literal) => {
        $crate::mark!($name, if true)
    };
    ($name:literal, if $condition:expr) => {{
        #[cfg(debug_assertions)]
        $crate::marks::submit!($crate::marks::Mark($name));
        if cfg!(debug_assertions) && $condition {
            $crate::marks::reach($name);
        }
    }};
}

#[doc(hidden)]
pub struct Mark(pub &'static str);

inventory::collect!(Mark);

thread_local! {
    static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
}

#[doc(hidden)]
pub fn reach(name: &'static str) {
    REACHED.with_borrow_mut(|reached| *reached.entry(name).or_default() += 1);
}

/// The names of all marks in this program, whether they were reached or not.
pub fn all() -> impl Iterator<Item = &'static str> {
    inventory::iter::<Mark>.into_iter().map(|mark| mark.0)
}

/// How often this thread has reached one mark since the last [`take_reached`].
pub fn times_reached(name: &str) -> u64 {
    REACHED.with_borrow(|reached| reached.get(name).copied().unwrap_or(0))
}

/// How often this thread has reached each mark since the last call.
pub fn take_reached() -> BTreeMap<&'static str, u64> {
    REACHED.take()
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_known_without_being_reached() {
        for number in 0..3 {
            mark!("odd", if number % 2 == 1);
            mark!("negative", if number < 0);
        }
        assert_eq!(take_reached(), BTreeMap::from([("odd", 1)]));
        assert!(all().any(|name| name == "negative"));
        assert!(take_reached().is_empty());
    }
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:literal) => {{
        static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()));
        *V
    }};
}

pub fn variant() -> u64 {
    match knob!("SLOTS", 0) {
        0 => knob!("VARIANT", 0),
        slots => std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3 % slots,
    }
}
