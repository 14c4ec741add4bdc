//! The cluster's secret, and the keys and tags that are made from it.

use std::collections::BTreeSet;
use std::fmt;

pub const TAG_BYTES: usize = 16;
pub type Tag = [u8; TAG_BYTES];
/// BLAKE3 uses its widest instructions only on so many bytes that begin at a multiple of it.
const WIDE_RUN: usize = 16 << 10;

/// A key. The words that it was made from are not kept, and it prints as nothing.
#[derive(Clone)]
pub struct Secret {
    key: Key,
    /// While the cluster changes its secret, tags that were made with this one are right too.
    accepted: Option<Key>,
    is_weak: bool,
}

const LEAST_BYTES: usize = 16;
const LEAST_DIFFERENT_BYTES: usize = 6;

type Key = [u8; 32];

impl Secret {
    pub fn new(words: &[u8]) -> Self {
        let is_weak = words.len() < LEAST_BYTES || BTreeSet::from_iter(words).len() < LEAST_DIFFERENT_BYTES;
        Self { key: blake3::derive_key("shoal 2027-01 cluster secret", words), accepted: None, is_weak }
    }

    /// Whoever sees one datagram can test guesses of a secret. So no cluster is founded with a weak one, though one that has it runs on.
    pub fn is_weak(&self) -> bool {
        self.is_weak
    }

    pub fn accepting(self, other: Option<Self>) -> Self {
        Self { accepted: other.map(|it| it.key), ..self }
    }

    /// Each of its keys alone, and first the one that it signs with.
    pub(super) fn each(&self) -> impl Iterator<Item = Self> {
        [self.key].into_iter().chain(self.accepted).map(|key| Self { key, accepted: None, ..*self })
    }

    /// A key for one purpose, which tells nothing about this one.
    pub(super) fn derive(&self, purpose: &str, context: &[u8]) -> Self {
        let derive = |key| hash(&key, &[purpose.as_bytes(), &[0], context]);
        Self { key: derive(self.key), accepted: self.accepted.map(derive), ..*self }
    }

    /// Only the joined bytes count, so at most one part may vary in length.
    pub(super) fn tag(&self, parts: &[&[u8]]) -> Tag {
        *hash(&self.key, parts).first_chunk().expect("a tag is shorter than a hash")
    }

    /// The [tag](Self::tag) of all these bytes and then `last`, without joining them.
    pub(super) fn tag_of_pieces<'a>(&self, pieces: impl Iterator<Item = &'a [u8]>, last: &[u8]) -> Tag {
        let (mut hasher, mut seam) = (blake3::Hasher::new_keyed(&self.key), Vec::new());
        for mut piece in pieces {
            if !seam.is_empty() {
                let head;
                (head, piece) = piece.split_at(piece.len().min(WIDE_RUN - seam.len()));
                seam.extend_from_slice(head);
                if seam.len() < WIDE_RUN {
                    continue;
                }
                hasher.update(&seam);
                seam.clear();
            }
            let (runs, rest) = piece.split_at(piece.len() / WIDE_RUN * WIDE_RUN);
            hasher.update(runs);
            seam.reserve_exact(if rest.is_empty() { 0 } else { WIDE_RUN });
            seam.extend_from_slice(rest);
        }
        *hasher
            .update(&seam)
            .update(last)
            .finalize()
            .as_bytes()
            .first_chunk()
            .expect("a tag is shorter than a hash")
    }

    /// Takes the same time wherever the tag is wrong.
    pub(super) fn verifies(&self, parts: &[&[u8]], tag: &[u8]) -> bool {
        self.each().any(|it| constant_time_eq::constant_time_eq(&it.tag(parts), tag))
    }
}

fn hash(key: &Key, parts: &[&[u8]]) -> Key {
    let mut hasher = blake3::Hasher::new_keyed(key);
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
