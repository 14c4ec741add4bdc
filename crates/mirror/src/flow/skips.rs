//! A copy does not pass records that the source has given up while it has an open transaction.
//!
//! The marker may have been among them, and the transaction would then get the outcome of its producer's next. The source
//! serves a placeholder for such records. Those come only at the front of a piece, so the sink can be asked about all before.

use shoal_base::Skip;

use crate::ends::{Batches, Outcome, Piece, Sink};

/// Leaves out the first placeholder that follows another kind of batch, and all after it.
pub(super) fn until_next_skip(mut batches: Batches) -> Batches {
    let mut is_at_front = true;
    batches.take_while(|batch| {
        let is_placeholder = Skip::is_placeholder(batch);
        is_at_front &= is_placeholder;
        is_at_front || !is_placeholder
    })
}

/// The sink must have stored all that comes before the piece.
pub(super) async fn check(sink: &impl Sink, Piece { key, from, batches }: &Piece) -> Outcome<()> {
    match batches.clone().take_while(Skip::is_placeholder).end() {
        Some(end) if sink.has_open_transaction(key, *from).await? => Err(format!(
            "the source has given up records among offsets {from} to {}, which may have held the marker of a transaction \
             that is open before them; delete the source's records before offset {end} (DeleteRecords), or leave the \
             topic out with --exclude",
            end - 1
        )),
        _ => Ok(()),
    }
}
