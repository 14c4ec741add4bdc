//! A run that finds itself the only voter asks everybody it knows of before it stands.
//!
//! It needs nobody's vote, so nothing else would stop one whose disk dates from before the cluster grew. Whoever was
//! seated beside it has that entry on disk, and so never answers that it knows of nothing newer.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use shoal_base::{Sender, mark};

use super::Member;
use crate::listed;
use crate::message::{Body, News};

impl Member {
    /// Those that must answer before we stand: the join addresses, and every broker that our folder names.
    pub(super) fn absent(&self) -> BTreeSet<SocketAddr> {
        let is_alone = matches!(self.state.voters[..], [seat] if seat.id == self.me.id);
        let is_in_doubt = is_alone && !self.consensus.is_trusted() && self.consensus.leading().is_none();
        let Some(present) = self.present.as_ref().filter(|_| is_in_doubt) else { return BTreeSet::new() };
        let others = self.state.image.brokers().filter(|broker| broker.id() != self.me.id);
        let named = self.calling.join().iter().chain(&self.consensus.writer.identity().contacts).copied();
        let known = named.chain(others.map(|broker| broker.registration.peer_address));
        known.filter(|address| *address != self.me.address && !present.contains(address)).collect()
    }

    pub(super) fn call_roll(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let by = self.me.incarnation;
        self.outbox.extend(addresses.into_iter().map(|dialed| (dialed, Body::RollCall { dialed, by })));
    }

    /// An answer counts only if its sender has nothing to tell us. It may have moved since our folder named it.
    pub(super) fn handle_present(&mut self, from: Sender, dialed: SocketAddr, news: News) {
        let knows_more = news.applied > self.state.index()
            || news.pulse.is_some_and(|(pulse, _)| pulse.controller.address != self.me.address);
        mark!("quorum: a lone voter hears that its disk is old", if knows_more);
        if let Some(present) = self.present.as_mut().filter(|_| !knows_more) {
            present.extend([dialed].into_iter().chain(self.state.address_of(from.id)));
        }
    }

    pub(super) fn awaited_by_roll_call(&self) -> Option<String> {
        let absent = Some(self.absent()).filter(|absent| !absent.is_empty())?;
        Some(format!(
            "an answer from {}, because this broker is the only voter by a disk that may be old; if they never will \
             answer, take them off --join, or else restart this broker with --take-over {}, which loses any decision \
             that only the missing ones hold",
            listed(absent),
            self.consensus.term(),
        ))
    }
}
