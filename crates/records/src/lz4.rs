//! The part of LZ4's framing that every consumer can read. Our decoder takes more.

const MAGIC: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];
const VERSION_AND_INDEPENDENCE: u8 = 0b0110_0000;
const BLOCK_CHECKSUMS: u8 = 0b0001_0000;
const CONTENT_SIZE: u8 = 0b0000_1000;
const CONTENT_CHECKSUM: u8 = 0b0000_0100;
/// In a block's size.
const UNCOMPRESSED: u32 = 1 << 31;

/// Whether this is exactly one frame, of blocks that depend neither on each other nor on a dictionary.
pub fn is_one_plain_frame(packed: &[u8]) -> bool {
    after_frame(packed).is_some_and(<[u8]>::is_empty)
}

fn after_frame(packed: &[u8]) -> Option<&[u8]> {
    let (&[flags, _block_size], mut rest) = packed.strip_prefix(&MAGIC)?.split_first_chunk()?;
    if flags & !(BLOCK_CHECKSUMS | CONTENT_SIZE | CONTENT_CHECKSUM) != VERSION_AND_INDEPENDENCE {
        return None;
    }
    let if_set = |flag, bytes: usize| if flags & flag != 0 { bytes } else { 0 };
    rest = rest.get(if_set(CONTENT_SIZE, 8) + 1..)?;
    loop {
        let (&size, after) = rest.split_first_chunk()?;
        match u32::from_le_bytes(size) {
            0 => return after.get(if_set(CONTENT_CHECKSUM, 4)..),
            // Some decoders take this for the end, and others do not.
            UNCOMPRESSED => return None,
            size => rest = after.get((size & !UNCOMPRESSED) as usize + if_set(BLOCK_CHECKSUMS, 4)..)?,
        }
    }
}
