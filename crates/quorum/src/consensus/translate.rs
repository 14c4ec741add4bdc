//! Between our messages and raft-rs's. Its protobuf parser never sees a peer's bytes, and a peer can name
//! only the kinds and fields that we use.

use raft::eraftpb::{Message, MessageType};
use shoal_base::BrokerId;

use crate::log::{Position, Run};
use crate::message::Rpc;

/// raft-rs keeps zero for "nobody".
pub fn raft_id(id: BrokerId) -> u64 {
    u64::from(id.0.cast_unsigned()) + 1
}

pub fn broker_id(raft_id: u64) -> Option<BrokerId> {
    Some(BrokerId(u32::try_from(raft_id.checked_sub(1)?).ok()?.cast_signed()))
}

pub fn from_raft(message: &Message) -> Rpc {
    use MessageType::*;
    let position = Position { term: message.log_term, index: message.index };
    match message.msg_type {
        MsgAppend => Rpc::Append { run: Run::from_raft(position, &message.entries), commit: message.commit },
        MsgAppendResponse if message.reject => Rpc::AppendRefused {
            after: message.index,
            hint: Position { index: message.reject_hint, ..position },
        },
        MsgAppendResponse => Rpc::Appended { through: message.index },
        MsgHeartbeat => Rpc::Heartbeat { commit: message.commit, round: round_of(message) },
        MsgHeartbeatResponse => Rpc::HeartbeatHeard { round: round_of(message) },
        MsgRequestPreVote => Rpc::AskVote { trial: true, log_end: position },
        MsgRequestVote => Rpc::AskVote { trial: false, log_end: position },
        MsgRequestPreVoteResponse => Rpc::Vote { trial: true, granted: !message.reject },
        MsgRequestVoteResponse => Rpc::Vote { trial: false, granted: !message.reject },
        MsgTimeoutNow => Rpc::StandNow,
        other => unreachable!("nothing that we ask of raft-rs makes it send {other:?}"),
    }
}

/// raft-rs copies a heartbeat's context into the answer.
fn round_of(message: &Message) -> u64 {
    message.context.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes))
}

pub fn to_raft(from: BrokerId, term: u64, rpc: &Rpc) -> Message {
    use MessageType::*;
    let of = |msg_type| Message { msg_type, from: raft_id(from), term, ..Message::default() };
    let at = |msg_type, at: Position| Message { index: at.index, log_term: at.term, ..of(msg_type) };
    match *rpc {
        Rpc::Append { ref run, commit } => {
            Message { entries: run.to_raft().into(), commit, ..at(MsgAppend, run.after) }
        }
        Rpc::Appended { through } => Message { index: through, ..of(MsgAppendResponse) },
        Rpc::AppendRefused { after, hint } => {
            let refusal = at(MsgAppendResponse, Position { index: after, ..hint });
            Message { reject: true, reject_hint: hint.index, ..refusal }
        }
        Rpc::Heartbeat { commit, round } => {
            Message { commit, context: round.to_le_bytes().to_vec().into(), ..of(MsgHeartbeat) }
        }
        Rpc::HeartbeatHeard { .. } => of(MsgHeartbeatResponse),
        Rpc::AskVote { trial, log_end } => {
            at(if trial { MsgRequestPreVote } else { MsgRequestVote }, log_end)
        }
        Rpc::Vote { trial, granted } => Message {
            reject: !granted,
            ..of(if trial { MsgRequestPreVoteResponse } else { MsgRequestVoteResponse })
        },
        Rpc::Attend => unreachable!("raft-rs is not told of it"),
        Rpc::StandNow => of(MsgTimeoutNow),
    }
}
