//! A classic group's generations and a consumer group's epochs. Both are positive, and wrap to one.

use shoal_base::{Threshold, mark, threshold};

const BEFORE_A_WRAP: Threshold<i32> = threshold!("groups: epochs before they wrap", i32::MAX, 1);

/// A new group is in epoch zero.
pub fn after(epoch: i32) -> i32 {
    mark!("groups: an epoch wraps", if epoch == i32::MAX);
    match epoch {
        0 => i32::MAX - BEFORE_A_WRAP.get() + 1,
        _ => epoch.checked_add(1).unwrap_or(1),
    }
}

pub fn is_between(epoch: i32, first: i32, last: i32) -> bool {
    if first <= last {
        (first..=last).contains(&epoch)
    } else {
        epoch >= first || (1..=last).contains(&epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_of_epochs_may_cross_the_wrap() {
        let (first, last) = (i32::MAX - 1, after(after(i32::MAX)));
        assert!([first, i32::MAX, 1, 2].iter().all(|&epoch| is_between(epoch, first, last)));
        assert!([first - 1, -1, 0, 3].iter().all(|&epoch| !is_between(epoch, first, last)));
    }
}
