//! A value whose clones share it until one of them is changed.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{Ordering, fence};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// [`Arc::make_mut`] takes a locked instruction even if the value is not shared, and that waits for every earlier store.
#[derive(Clone, Default)]
pub struct CopyOnWrite<T>(Arc<T>);

impl<T> From<T> for CopyOnWrite<T> {
    fn from(value: T) -> Self {
        Self(Arc::new(value))
    }
}

impl<T> Deref for CopyOnWrite<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Clone> DerefMut for CopyOnWrite<T> {
    fn deref_mut(&mut self) -> &mut T {
        if Arc::strong_count(&self.0) > 1 {
            return Arc::make_mut(&mut self.0);
        }
        fence(Ordering::Acquire);
        // SAFETY: there is no weak reference and no other strong one, and none can be made while we are borrowed. The fence
        // puts this after all that was done through those that have been dropped.
        unsafe { &mut *Arc::as_ptr(&self.0).cast_mut() }
    }
}

impl<T: Serialize> Serialize for CopyOnWrite<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        T::serialize(self, serializer)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for CopyOnWrite<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        T::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_value_that_is_shared_is_copied() {
        let mut ours = CopyOnWrite::from(vec![1]);
        let theirs = ours.clone();
        ours[0] = 2;
        let copy = ours.as_ptr();
        ours[0] = 3;
        assert_eq!((theirs[0], ours[0], ours.as_ptr()), (1, 3, copy));
    }
}
