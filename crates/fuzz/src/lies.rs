//! A peer that holds the secret and says what is well-formed and untrue.
//!
//! Nearly every field between brokers is a varint, so a lie puts another number in the place of one. Unlike an
//! edit of bytes, that leaves the rest of the message readable. A liar may also stick to its story, and tell the
//! same lie in every later message of that length.

use crate::cluster::Wire;
use crate::peers::{messages_on, story};

const WIRES: [Wire; 4] = [Wire::Gossip, Wire::Control, Wire::Control, Wire::Replication];

/// Everything about one lie follows from its number.
pub fn tell_lie(number: u64) {
    let draw = |salt: u8| shoal_base::crc32c(&mix(number, salt).to_le_bytes()) as usize;
    let target = WIRES[draw(0) % WIRES.len()];
    let (first, sticks) = (draw(1) % messages_on(target), draw(2) % 2 == 0);
    let (mut passed, mut length) = (0, None);
    story(|wire, bytes| {
        if wire != target {
            return bytes;
        }
        passed += 1;
        if passed == first + 1 {
            length = Some(bytes.len());
        } else if !sticks || length != Some(bytes.len()) {
            return bytes;
        }
        let mut bytes = Vec::from(bytes);
        replace_varint(&mut bytes, draw(3), draw(4));
        crate::checksums::seal_batches(&mut bytes);
        bytes.into()
    });
}

fn mix(number: u64, salt: u8) -> u64 {
    let spread = (number << 8 | u64::from(salt)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (spread ^ spread >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn replace_varint(bytes: &mut Vec<u8>, which: usize, how: usize) {
    let varints = Vec::from_iter(bytes.split_inclusive(|byte| byte & 0x80 == 0).map(<[u8]>::len));
    let Some(which) = which.checked_rem(varints.len()) else { return };
    let start: usize = varints[..which].iter().sum();
    let place = start..start + varints[which];
    let truth = bytes[place.clone()].iter().rev().fold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f));
    let near = [1, 2, 4, 200, -1, -2, -4].map(|step| truth.wrapping_add_signed(step));
    let far = [0, 1, u32::MAX.into(), (u32::MAX - 1).into(), u64::MAX, u64::MAX - 1];
    let lies = [&near[..], &far].concat();
    bytes.splice(place, shoal_base::encode(&lies[how % lies.len()]));
}
