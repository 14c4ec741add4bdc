//! Puts on record what brokers report of their wall clocks, so that any broker can tell an operator.

use shoal_base::Sender;
use shoal_metadata::{ClockState, Record, Request, words};

use crate::draft::Draft;

pub fn record(draft: &mut Draft, requests: &[(Sender, Request)]) {
    let mut changes = Vec::new();
    for (from, request) in requests {
        let broker = draft.image().broker(from.id).filter(|it| it.incarnation() == from.incarnation);
        if let Request::ReportClock(state) = *request
            && broker.is_some_and(|broker| broker.clock != state)
        {
            draft.push(Record::ClockCompared(from.id, state));
            changes.push((in_words(state), state != ClockState::Right, from.id));
        }
    }
    changes.sort_unstable();
    for alike in changes.chunk_by(|a, b| a.0 == b.0) {
        let (what, is_trouble, _) = &alike[0];
        let ids: Vec<_> = alike.iter().map(|&(.., broker)| broker).collect();
        let text = format!("the clock of {} {what}", words::brokers(&ids));
        if *is_trouble { draft.note_trouble(text) } else { draft.note(text) }
    }
}

fn in_words(state: ClockState) -> String {
    match state {
        ClockState::Right | ClockState::Leapt { .. } => "agrees with the others again".to_owned(),
        ClockState::Wrong { ahead_ms } => format!("is {}, and is ignored", words::clock_error(ahead_ms)),
        ClockState::Disputed => "cannot be checked, since no majority of clocks agrees".to_owned(),
    }
}
