//! Thresholds that only a heavy load or a long wait would cross, and that the simulator may therefore lower.
//!
//! A broker always uses the usual value, and in a release build a threshold is a plain constant.
//!
//! A counter that would take years to reach its limit starts that far below it, and the distance is a threshold too.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::iter::{self, Sum};

/// Declares a [`Threshold`] by its name, its usual value, and the lowest value with which the code still works.
///
/// ```
/// use shoal_base::{Threshold, threshold};
///
/// const ROUND_BYTES: Threshold<usize> = threshold!("replication: bytes of a round", 1 << 20, 512);
/// assert_eq!(ROUND_BYTES.get(), 1 << 20);
/// ```
#[macro_export]
macro_rules! threshold {
    ($name:literal, $usual:expr, $lowest:expr) => {{
        #[cfg(debug_assertions)]
        $crate::marks::submit!($crate::thresholds::Name($name));
        $crate::Threshold { name: $name, usual: $usual, lowest: $lowest }
    }};
}

/// Declare one with [`threshold!`], which lets the simulator know of it.
pub struct Threshold<T> {
    pub name: &'static str,
    pub usual: T,
    pub lowest: T,
}

impl<T: Copy + Ord + Sum> Threshold<T> {
    #[inline]
    pub fn get(&self) -> T {
        if cfg!(debug_assertions)
            && let Some(times) = LOWERED.with_borrow(|lowered| lowered.get(self.name).copied())
        {
            return self.usual.min(iter::repeat_n(self.lowest, times).sum());
        }
        self.usual
    }
}

/// Each threshold that is named here is so many times its lowest value. All others have their usual one.
pub type Lowered = BTreeMap<&'static str, usize>;

thread_local! {
    static LOWERED: RefCell<Lowered> = const { RefCell::new(Lowered::new()) };
}

#[doc(hidden)]
pub struct Name(pub &'static str);

inventory::collect!(Name);

/// The names of all thresholds in this program, in an order that does not depend on the linker.
pub fn all() -> Vec<&'static str> {
    let mut names: Vec<_> = inventory::iter::<Name>.into_iter().map(|name| name.0).collect();
    names.sort_unstable();
    names
}

/// Applies to this thread until the next call. Nothing that reads a threshold may be running meanwhile.
pub fn lower(lowered: Lowered) {
    let known = all();
    lowered.keys().for_each(|name| assert!(known.contains(name), "no threshold is named {name:?}"));
    LOWERED.set(lowered);
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    const BYTES: Threshold<u64> = threshold!("bytes", 100, 30);

    #[test]
    fn a_threshold_can_be_lowered_but_not_raised() {
        let values = [1, 3, 4].map(|times| {
            lower([("bytes", times)].into());
            BYTES.get()
        });
        assert_eq!(values, [30, 90, 100]);
        lower(Lowered::new());
        assert_eq!(BYTES.get(), 100);
    }
}
