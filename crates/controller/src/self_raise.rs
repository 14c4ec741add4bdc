//! A cluster below the oldest version at which this binary serves raises itself to that version.
//!
//! Until then the Raft leader has no [`Controller`](crate::Controller), and registers nobody. It records only which brokers
//! run this binary and which are gone. Earlier releases can read that, so an operator can go back until the raise.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use shoal_base::{BrokerId, Now, Version, Versions, mark};
use shoal_metadata::{AgeClock, Image, Record, Request, Topic};

use crate::draft::Draft;
use crate::history::History;

/// What has been heard since the last decision. Brokers and commands repeat themselves, so any of it may be lost.
#[derive(Default)]
pub struct SelfRaise {
    reported: BTreeMap<BrokerId, Versions>,
    gone: BTreeSet<BrokerId>,
}

impl SelfRaise {
    /// A broker asks to register once it has opened its logs, which shows that this binary can read them.
    pub fn handle_request(&mut self, from: BrokerId, request: &Request) {
        match request {
            Request::Register { versions, .. } => self.reported.insert(from, *versions),
            Request::Claim(claim) => self.reported.insert(from, claim.versions),
            _ => None,
        };
    }

    pub fn handle_gone(&mut self, broker: BrokerId) {
        self.gone.insert(broker);
    }

    /// To be called whenever a proposal is possible, while the image is below `to`.
    pub fn decide(&mut self, me: BrokerId, now: Now, image: &Image, to: Version) -> Vec<Record> {
        let (Self { reported, gone }, awaited) = (mem::take(self), image.awaited_by_raise(to));
        let history = History::new(me, now.at, AgeClock::new(now.at, image));
        let mut draft = Draft::new(now, image, &history);
        for id in awaited {
            if let Some(&versions) = reported.get(&id).filter(|it| it.oldest >= to) {
                draft.push(Record::VersionsReported(id, versions));
            } else if gone.contains(&id) {
                draft.push(Record::BrokerGone(id));
                draft.note_trouble(format!(
                    "broker {id} is gone: an operator says so; the raise does not wait for it"
                ));
            }
        }
        if draft.image().awaited_by_raise(to).is_empty() && obstacle_to_raise(image).is_none() {
            mark!("controller: a cluster raises its own version after a full stop");
            draft.push(Record::VersionRaised(to));
            if image.version < Version::V11
                && let Some(change) = image.lineage().dating(now.unix_ms)
            {
                draft.push(Record::Tiering(Box::new(change)));
            }
            draft.note(format!("cluster version raised from {} to {to} after a full stop", image.version));
        }
        draft.into_records()
    }
}

/// What an operator must do with an earlier release, before a cluster with this metadata can be raised.
pub fn obstacle_to_raise(image: &Image) -> Option<String> {
    (image.version < Version::V10 && image.topic_named(Topic::OF_TRANSACTIONS).is_some()).then(|| {
        format!(
            "this cluster has a topic named {}, and later versions need that name for themselves; start the former \
             release again, delete that topic, and then upgrade",
            Topic::OF_TRANSACTIONS
        )
    })
}
