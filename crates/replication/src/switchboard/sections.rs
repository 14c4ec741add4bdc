//! The frames of a link at either end of which there are several deciders. Since version 12.
//!
//! The lanes fall into as many *groups* as the end with more deciders has, by their remainder. Both counts are powers of two,
//! so each group joins one decider to one decider, as their *channel*. A frame is a row of sections: an address of one byte,
//! a length of four, and then messages as on any link.

use bytes::{Buf, Bytes};
use shoal_base::{Decider, Frame};

use crate::link::BadFrame;

const HEAD_BYTES: usize = 5;
const EVERYONE: u8 = 0xff;
const HOLDER: u8 = 0xfe;

/// Which deciders a section is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Address {
    Group(u8),
    Everyone,
    /// One that has a log, since only that can make a write.
    Holder,
}

impl Address {
    pub const FIRST: Self = Self::Group(0);

    pub fn of_channel(decider: Decider, channel: usize) -> Self {
        Self::Group((channel * decider.count() + decider.index()) as u8)
    }
}

pub fn wrap(to: Address, messages: Frame) -> Frame {
    let mut head = [0; HEAD_BYTES];
    head[0] = match to {
        Address::Group(group) => group,
        Address::Everyone => EVERYONE,
        Address::Holder => HOLDER,
    };
    head[1..].copy_from_slice(&(messages.len() as u32).to_be_bytes());
    let mut section = Frame::from(Bytes::copy_from_slice(&head));
    messages.into_pieces().for_each(|piece| section.push(piece));
    section
}

/// Takes the next section off a frame of a link with so many groups.
pub fn take(frame: &mut Bytes, groups: usize) -> Result<(Address, Bytes), BadFrame> {
    let cut_short = |_| BadFrame::Protocol("a section is cut short");
    let to = match frame.try_get_u8().map_err(cut_short)? {
        EVERYONE => Address::Everyone,
        HOLDER => Address::Holder,
        group if usize::from(group) < groups => Address::Group(group),
        _ => return Err(BadFrame::Protocol("a section is of no group")),
    };
    let length = frame.try_get_u32().map_err(cut_short)? as usize;
    if length > frame.len() {
        return Err(BadFrame::Protocol("a section is longer than its frame"));
    }
    Ok((to, frame.split_to(length)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECTIONS: [(Address, &[u8]); 3] =
        [(Address::Group(5), b"abc"), (Address::Everyone, b""), (Address::Holder, b"d")];
    /// Peers depend on these never changing.
    const GOLDEN: &[u8] = b"\x05\0\0\0\x03abc\xff\0\0\0\0\xfe\0\0\0\x01d";

    #[test]
    fn sections_have_their_golden_bytes() {
        let written = SECTIONS.map(|(to, bytes)| wrap(to, Bytes::from(bytes).into()).to_bytes());
        assert_eq!(written.concat(), GOLDEN);
        let frame = &mut Bytes::from(GOLDEN);
        assert_eq!(SECTIONS.map(|_| take(frame, 8).unwrap()), SECTIONS.map(|(to, it)| (to, it.into())));
        assert!(frame.is_empty());
    }

    #[test]
    fn a_section_that_is_cut_short_or_of_no_group_is_refused() {
        (0..8).for_each(|end| assert!(take(&mut Bytes::from(&GOLDEN[..end]), 8).is_err(), "{end}"));
        assert!(take(&mut Bytes::from(GOLDEN), 4).is_err());
    }
}
