//! The part of LZ4's framing that every consumer can read. Our decoder takes more.

const MAGIC: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];
const VERSION_AND_INDEPENDENCE: u8 = 0b0110_0000;
const BLOCK_CHECKSUMS: u8 = 0b0001_0000;
const CONTENT_SIZE: u8 = 0b0000_1000;
const CONTENT_CHECKSUM: u8 = 0b0000_0100;
/// In a block's size.
const UNCOMPRESSED: u32 = 1 << 31;
/// A block that has a match ends in at least so many.
const LAST_LITERALS: usize = 5;
/// No match may begin nearer than this to the end of a decoder's buffer.
const LAST_MATCH: usize = 12;

/// Whether this is exactly one frame, of blocks that depend neither on each other nor on a dictionary.
pub fn is_one_plain_frame(packed: &[u8]) -> bool {
    after_frame(packed).is_some_and(<[u8]>::is_empty)
}

fn after_frame(packed: &[u8]) -> Option<&[u8]> {
    let (&[flags, block_size], mut rest) = packed.strip_prefix(&MAGIC)?.split_first_chunk()?;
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
            size => {
                let (block, after) = after.split_at_checked((size & !UNCOMPRESSED) as usize)?;
                if size & UNCOMPRESSED == 0 {
                    check_end(block, 1 << (8 + 2 * (block_size >> 4 & 7)))?;
                }
                rest = after.get(if_set(BLOCK_CHECKSUMS, 4)..)?;
            }
        }
    }
}

/// Other decoders copy whole words, and refuse a block whose end leaves no room for that.
fn check_end(mut block: &[u8], buffer_bytes: usize) -> Option<()> {
    let mut inflated = 0;
    loop {
        let token = *block.split_off_first()?;
        let literals = take_length(token >> 4, &mut block)?;
        block = block.get(literals..)?;
        if block.is_empty() {
            return (inflated == 0 || literals >= LAST_LITERALS).then_some(());
        }
        block = block.get(2..).filter(|_| inflated + literals + LAST_MATCH <= buffer_bytes)?;
        inflated += literals + 4 + take_length(token & 15, &mut block)?;
    }
}

fn take_length(nibble: u8, rest: &mut &[u8]) -> Option<usize> {
    let more = if nibble == 15 { 1 + rest.iter().position(|&byte| byte != u8::MAX)? } else { 0 };
    Some(rest.split_off(..more)?.iter().chain([&nibble]).map(|&byte| usize::from(byte)).sum())
}
