//! A copy takes care where the source lacks records, since a transaction's marker may have been among them. That
//! transaction would get the outcome of its producer's next.
//!
//! For records that it has given up, the source serves a placeholder. Those come only at the front of a piece, so the sink
//! can be asked about all before. For records that it has deleted it serves nothing.

use std::ops::Range;

use shoal_base::{LeaderEpoch, Offset, ProducerEpoch, Skip};

use super::outcomes::stand_in;
use crate::ends::{Batches, Outcome, Piece, Sink};

pub(super) const GIVEN_UP: &str = "the source has given up records";

/// Leaves out the first placeholder that follows another kind of batch, and all after it.
pub(super) fn until_next_skip(mut batches: Batches) -> Batches {
    let mut is_at_front = true;
    batches.take_while(|batch| {
        let is_placeholder = Skip::is_placeholder(batch);
        is_at_front &= is_placeholder;
        is_at_front || !is_placeholder
    })
}

/// The offsets at its front that have no records, if the source, which starts at `start`, has deleted any of them.
pub(super) fn hole_before(Piece { from, batches, .. }: &Piece, start: Offset) -> Range<Offset> {
    let first = batches.headers().next().expect("a piece has a batch");
    let is_filler = first.record_count() == 0 && first.end_offset() <= start;
    let end = if is_filler { first.end_offset() } else { first.base_offset() };
    *from..if (1..start).contains(from) { end } else { *from }
}

/// The sink must have stored all that comes before the piece. The source starts at `start`.
///
/// The sink keeps what it has before a hole, like all whose [deletion](super::deletions) must wait. It cannot wait there,
/// since what lies behind the hole is among what that deletion waits for.
///
/// Any open transaction may have ended in the hole, so one marker at its first offset aborts them all. That loses nothing which
/// the source still has: it has deleted all their records so far, and a later batch begins a transaction anew.
pub(super) async fn prepare(sink: &impl Sink, mut piece: Piece, start: Offset) -> Outcome<Piece> {
    let hole = hole_before(&piece, start);
    if hole.is_empty() {
        return check(sink, &piece).await.map(|()| piece);
    }
    if sink.open_transactions(&piece.key).await?.is_empty() {
        return Ok(piece);
    }
    let marker = stand_in(ProducerEpoch::ALL, false, hole.start, LeaderEpoch(0));
    piece.batches.take_while(|it| it.base_offset() <= hole.start);
    Ok(Piece { batches: Batches::concat(&[marker.into(), piece.batches]), ..piece })
}

async fn check(sink: &impl Sink, Piece { key, from, batches, .. }: &Piece) -> Outcome<()> {
    match batches.clone().take_while(Skip::is_placeholder).end() {
        Some(end) if sink.has_open_transaction(key, *from).await? => Err(format!(
            "{GIVEN_UP} among offsets {from} to {}, which may have held the marker of a transaction \
             that is open before them; delete the source's records before offset {end} (DeleteRecords), or leave the \
             topic out with --exclude",
            end - 1
        )),
        _ => Ok(()),
    }
}
