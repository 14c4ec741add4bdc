//! The topics in consumers' subscriptions. Every version of one starts with its version and its topics.

use std::collections::BTreeSet;

use bytes::Buf;

use crate::limits::MOST_SUBSCRIPTIONS;

/// Members mostly have the same list, which is read once. `None` if one is malformed, or if the different ones are too long.
pub fn names<'a>(subscriptions: impl IntoIterator<Item = &'a [u8]>) -> Option<Vec<&'a str>> {
    let (mut names, mut lists) = (Vec::new(), BTreeSet::<&[u8]>::new());
    for subscription in subscriptions {
        let all = subscription.get(2..)?;
        if lists.range::<&[u8], _>(..=all).next_back().is_some_and(|list| all.starts_with(list)) {
            continue;
        }
        let mut rest = all;
        let count = rest.try_get_u32().ok().filter(|&it| it as usize <= MOST_SUBSCRIPTIONS - names.len())?;
        for _ in 0..count {
            let length = rest.try_get_u16().ok()?.into();
            names.push(str::from_utf8(rest.split_off(..length)?).ok()?);
        }
        lists.insert(&all[..all.len() - rest.len()]);
    }
    Some(names)
}

/// Whether they are known to name the same topics.
pub fn are_alike(one: &[u8], other: &[u8]) -> bool {
    let topics = |subscription| names([subscription]).map(BTreeSet::from_iter);
    one == other || topics(one).is_some_and(|these| Some(these) == topics(other))
}
