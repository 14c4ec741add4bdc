//! The cluster's secret, and the keys and tags that are made from it.

use std::fmt;

pub const TAG_BYTES: usize = 16;
pub type Tag = [u8; TAG_BYTES];

/// A key. The words that it was made from are not kept, and it prints as nothing.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    pub fn new(words: &[u8]) -> Self {
        Self(blake3::derive_key("shoal 2027-01 cluster secret", words))
    }

    /// A key for one purpose, which tells nothing about this one.
    pub(super) fn derive(&self, purpose: &str, context: &[u8]) -> Self {
        Self(self.hash(&[purpose.as_bytes(), &[0], context]))
    }

    /// Only the joined bytes count, so at most one part may vary in length.
    pub(super) fn tag(&self, parts: &[&[u8]]) -> Tag {
        *self.hash(parts).first_chunk().expect("a tag is shorter than a hash")
    }

    /// Takes the same time wherever the tag is wrong.
    pub(super) fn verifies(&self, parts: &[&[u8]], tag: &[u8]) -> bool {
        constant_time_eq::constant_time_eq(&self.tag(parts), tag)
    }

    fn hash(&self, parts: &[&[u8]]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize().into()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
