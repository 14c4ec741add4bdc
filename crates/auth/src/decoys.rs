//! What a stranger is shown in place of the salt of a user that does not exist.
//!
//! A real salt is the same on every broker and at every time, and looks as its tool made it. So a decoy's comes from a key
//! that the whole cluster shares, and takes the style of the real ones, each about as often as they have it.

use std::collections::BTreeMap;
use std::num::NonZero;

use crate::{Credential, Hash};

/// All that a stranger sees of a credential, apart from its randomness.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Style {
    iterations: NonZero<u32>,
    salt: Salt,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Salt {
    Bytes(usize),
    /// As Java's admin client makes it: a number of 130 bits, written in base 36.
    Digits,
}

impl Style {
    const OF_SHOAL: Self = Self { iterations: Credential::USUAL_ITERATIONS, salt: Salt::Bytes(32) };

    fn of(Credential { iterations, salt, .. }: &Credential) -> Self {
        let is_digits = (22..=26).contains(&salt.len())
            && salt.iter().all(|byte| byte.is_ascii_digit() || byte.is_ascii_lowercase());
        Self { iterations: *iterations, salt: if is_digits { Salt::Digits } else { Salt::Bytes(salt.len()) } }
    }
}

pub struct Decoys {
    key: [u8; 32],
    /// Those of the real credentials, in order, so that one more changes few decoys.
    styles: BTreeMap<Hash, Vec<Style>>,
}

impl Decoys {
    pub fn new<'a>(key: &[u8], models: impl IntoIterator<Item = &'a Credential>) -> Self {
        let mut styles = BTreeMap::<_, Vec<_>>::new();
        models.into_iter().for_each(|model| styles.entry(model.hash).or_default().push(Style::of(model)));
        styles.values_mut().for_each(|styles| styles.sort_unstable());
        Self { key: blake3::derive_key("shoal 2027-01 decoys", key), styles }
    }

    pub fn credential(&self, user: &str, hash: Hash) -> Credential {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        let mut random = hasher.update(&hash.number().to_be_bytes()).update(user.as_bytes()).finalize_xof();
        let mut draw = |count| {
            let mut bytes = vec![0; count];
            random.fill(&mut bytes);
            bytes
        };
        let place = draw(4).into_iter().fold(0, |sum, byte| sum << 8 | u64::from(byte));
        let styles = self.styles.get(&hash).map_or(&[Style::OF_SHOAL][..], Vec::as_slice);
        let Style { iterations, salt } = styles[((place * styles.len() as u64) >> 32) as usize];
        let salt = match salt {
            Salt::Bytes(count) => draw(count),
            Salt::Digits => in_base_36(draw(17)),
        };
        Credential { iterations, ..Credential::decoy(hash, &salt) }
    }
}

/// The lowest 130 bits of a big-endian number of 17 bytes.
fn in_base_36(mut number: Vec<u8>) -> Vec<u8> {
    number[0] &= 0b11;
    let mut digits = Vec::new();
    while number.iter().any(|&byte| byte != 0) {
        let rest = number.iter_mut().fold(0, |rest, byte| {
            let part = rest << 8 | u32::from(*byte);
            *byte = (part / 36) as u8;
            part % 36
        });
        digits.insert(0, char::from_digit(rest, 36).expect("a rest is a digit") as u8);
    }
    digits
}
