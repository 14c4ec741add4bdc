//! Reads in which the kernel's copy is the only pass over the bytes. The memory is not zeroed first, and the kernel
//! leaves the blocks' headers out as it copies. See journal/replay-copies.md.

use std::ops::Range;
use std::os::fd::AsRawFd;
use std::{fs, io, iter};

use crate::BLOCK;

/// The kernel's limit.
const STRETCHES_A_CALL: usize = 1024;

/// Consecutive bytes of a file, which are all kept or all part of one block's header.
pub(crate) struct Stretch {
    pub len: usize,
    pub is_kept: bool,
}

pub(crate) fn stretches(mut bytes: Range<u64>, header: usize) -> impl Iterator<Item = Stretch> {
    assert!(header < BLOCK);
    iter::from_fn(move || {
        let (left, in_block) = ((bytes.end - bytes.start) as usize, (bytes.start % BLOCK as u64) as usize);
        let is_kept = in_block >= header;
        let len = match (header, is_kept) {
            (0, _) => left,
            (_, true) => left.min(BLOCK - in_block),
            (_, false) => left.min(header - in_block),
        };
        bytes.start += len as u64;
        (len > 0).then_some(Stretch { len, is_kept })
    })
}

/// See [`crate::File::read_onto`].
pub(crate) fn read_onto(
    file: &fs::File,
    mut bytes: Range<u64>,
    header: usize,
    onto: &mut Vec<u8>,
) -> io::Result<()> {
    let kept_of = |bytes| stretches(bytes, header).filter(|it| it.is_kept).map(|it| it.len).sum::<usize>();
    onto.reserve(kept_of(bytes.clone()));
    if !shoal_base::x(1) {
        onto.spare_capacity_mut()[..kept_of(bytes.clone())].fill(std::mem::MaybeUninit::new(0));
    }
    let mut headers = vec![0u8; header];
    let dropped = headers.as_mut_ptr();
    while !bytes.is_empty() {
        let mut room = onto.spare_capacity_mut();
        let places = Vec::from_iter(stretches(bytes.clone(), header).take(STRETCHES_A_CALL).map(|it| {
            let place = match it.is_kept {
                true => room.split_off_mut(..it.len).expect("it has been reserved").as_mut_ptr().cast(),
                false => dropped.cast(),
            };
            libc::iovec { iov_base: place, iov_len: it.len }
        }));
        let position = bytes.start.try_into().map_err(|_| io::ErrorKind::UnexpectedEof)?;
        // SAFETY: the descriptor is open, and each place has room for its length, in `onto` or in `headers`.
        match unsafe { libc::preadv(file.as_raw_fd(), places.as_ptr(), places.len() as _, position) } {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            ..0 => match io::Error::last_os_error() {
                error if error.kind() == io::ErrorKind::Interrupted => {}
                error => return Err(error),
            },
            count => {
                let end = bytes.start + count as u64;
                // SAFETY: the kernel fills the places in order, and those in `onto` follow each other from its end.
                unsafe { onto.set_len(onto.len() + kept_of(bytes.start..end)) };
                bytes.start = end;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, FolderDisk, MemoryDisk};

    const SIZE: u64 = 3 << 20;

    fn byte_at(position: u64) -> u8 {
        (position % 251) as u8
    }

    #[test]
    fn both_disks_append_just_the_bytes_outside_the_headers() {
        let folder = tempfile::tempdir().unwrap();
        let disks: [&dyn Disk; 2] = [&FolderDisk::new(folder.path()).unwrap(), &MemoryDisk::default()];
        for file in disks.map(|disk| disk.open("file").unwrap()) {
            file.write_at(0, &Vec::from_iter((0..SIZE).map(byte_at))).unwrap();
            // The last needs two calls.
            let edges = [0, 1, 15, 16, 17, 4095, 4096, 4100, 4112, 8192, 9000, SIZE];
            for (header, start) in [0, 16].into_iter().flat_map(|header| edges.map(|start| (header, start))) {
                for end in edges.into_iter().filter(|&end| end >= start) {
                    let mut onto = vec![7];
                    file.read_onto(start..end, header, &mut onto).unwrap();
                    let kept = (start..end).filter(|at| *at as usize % BLOCK >= header).map(byte_at);
                    assert!(onto.into_iter().eq(iter::once(7).chain(kept)), "{start}..{end}, {header}");
                }
                let past_the_end = file.read_onto(start..SIZE + 1, header, &mut Vec::new());
                assert_eq!(past_the_end.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
            }
        }
    }
}
