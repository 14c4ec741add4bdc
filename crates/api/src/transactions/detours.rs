//! A coordinator and a leader that cannot reach each other speak through a third broker, which keeps nothing.
//!
//! Each message says whom it is for, by its partition or its producer. To get one late, twice or in error does no harm.

use shoal_base::{BrokerId, PartitionId, TransactionMessage};
use shoal_metadata::Image;
use shoal_partitions::coordinator_of;

/// The broker to which `me` should pass a message on, if any.
pub(super) fn addressee(
    image: &Image,
    me: BrokerId,
    from: BrokerId,
    message: &TransactionMessage,
) -> Option<BrokerId> {
    let leader = |id: &PartitionId| image.partition(*id)?.leader;
    let coordinator = |producer| coordinator_of(producer, image);
    let (author, addressee) = match message {
        TransactionMessage::Ask { partition, producer, .. } => (leader(partition)?, coordinator(*producer)?),
        TransactionMessage::Answer { partition, .. } => (from, leader(partition)?),
        TransactionMessage::Mark { partition, markers } => {
            (coordinator(markers.last()?.producer)?, leader(partition)?)
        }
        TransactionMessage::Marked { partition, marker } => {
            (leader(partition)?, coordinator(marker.producer)?)
        }
        TransactionMessage::AskEnd { .. } | TransactionMessage::End { .. } => return None,
        TransactionMessage::AskTraces { .. } | TransactionMessage::Traces { .. } => return None,
        TransactionMessage::AskList { .. } | TransactionMessage::List { .. } => return None,
        TransactionMessage::Share { .. } | TransactionMessage::Tunnel { .. } => return None,
        TransactionMessage::Query(query) | TransactionMessage::AskLastMarker(query) => {
            (coordinator(query.producer)?, leader(&query.partition)?)
        }
        TransactionMessage::Reply { query, .. } | TransactionMessage::LastMarker { query, .. } => {
            (leader(&query.partition)?, coordinator(query.producer)?)
        }
    };
    (author == from && from != me && ![me, from].contains(&addressee)).then_some(addressee)
}
