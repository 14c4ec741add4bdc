//! A copy takes care where the source lacks records, since a transaction's marker may have been among them. That
//! transaction would get the outcome of its producer's next.
//!
//! For records that it has given up, the source serves a placeholder. Those come only at the front of a piece, so the sink
//! can be asked about all before. For records that it has deleted it serves nothing.

use shoal_base::{LeaderEpoch, Offset, Skip};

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

/// The sink must have stored all that comes before the piece. The source starts at `start`.
pub(super) async fn prepare(sink: &impl Sink, piece: Piece, start: Offset) -> Outcome<Piece> {
    let base = piece.batches.headers().next().expect("a piece has a batch").base_offset();
    if piece.from == 0 || piece.from >= start.min(base + 1) {
        return check(sink, &piece).await.map(|()| piece);
    }
    // All that the copy has must be gone before any later marker can end a transaction of it.
    sink.raise_starts(&[(piece.key.clone(), piece.from)]).await.remove(0)?;
    // Those transactions would hold readers up for good. Their markers have left room for ours.
    let open = sink.open_transactions(&piece.key).await?;
    let markers = open
        .into_iter()
        .zip(piece.from..base)
        .map(|(open, offset)| stand_in(open.producer, false, offset, LeaderEpoch(0)).into());
    let batches = Batches::concat(&Vec::from_iter(markers.chain([piece.batches])));
    Ok(Piece { batches, ..piece })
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
