//! An election that rests on one voter's own word first hears from everybody that this voter knows of.
//!
//! Its disk may date from before the voters changed. A restarted only voter needs nobody's vote, so nothing else would
//! stop it. Whoever has been seated since has that entry on disk, and so never answers that it knows of nothing newer.
//!
//! A disk from when the broker was alone names nobody, so its join list must. A broker whose list names no other therefore
//! takes no other in, and does not start if its metadata names one.

use std::collections::BTreeSet;
use std::mem;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use shoal_base::{Sender, mark};
use shoal_metadata::Delta;

use super::Member;
use crate::listed;
use crate::message::{Body, News};

impl Member {
    pub(super) fn is_only_voter(&self) -> bool {
        matches!(self.state.voters[..], [seat] if seat.id == self.me.id)
    }

    fn is_in_doubt(&self) -> bool {
        self.is_only_voter()
            && self.is_restart
            && !self.consensus.is_trusted()
            && self.consensus.leading().is_none()
    }

    /// A voter learns that an entry has committed only after it has stored it, so the last broker that joined may be
    /// named only by the end of the log.
    pub(super) fn remember_names(&mut self) {
        let (mut state, tail) = (self.state.clone(), self.tail());
        _ = tail.entries.iter().try_for_each(|it| state.apply(it.term, &it.data, &mut Delta::default()));
        let others = state.image.brokers().filter(|broker| broker.id() != self.me.id);
        let newcomers = others.filter(|broker| self.state.image.broker(broker.id()).is_none());
        self.once_known = newcomers.map(|broker| broker.registration.peer_address).collect();
    }

    /// The join addresses, and every other broker that our folder names.
    pub(super) fn known(&self) -> impl Iterator<Item = SocketAddr> {
        let others = self.state.image.brokers().filter(|broker| broker.id() != self.me.id);
        let named = self
            .calling
            .join()
            .iter()
            .chain(&self.consensus.writer.identity().contacts)
            .chain(&self.once_known)
            .copied();
        let known = named.chain(others.map(|broker| broker.registration.peer_address));
        known.filter(|address| *address != self.me.address)
    }

    pub(super) fn stands_alone(&self) -> bool {
        self.unresolved.is_empty() && self.known().next().is_none()
    }

    /// Only at the start, since a name that moves must not end a running broker. A take-over is an operator's override.
    pub(super) fn check_join_list(&mut self) -> Result<(), String> {
        let is_exempt = mem::replace(&mut self.has_checked_join_list, true) || self.take_over.is_some();
        if is_exempt || !self.calling.join().is_empty() || !self.unresolved.is_empty() {
            return Ok(());
        }
        let others = self.state.image.brokers().filter(|broker| broker.id() != self.me.id);
        let named =
            others.map(|broker| broker.registration.peer_address).chain(self.once_known.iter().copied());
        match Vec::from_iter(named.take(2)).as_slice() {
            [] => Ok(()),
            others => Err(format!(
                "--join names no other broker, but the cluster has some; add {} to it, so that an old copy of this \
                 disk can never serve as a cluster of one",
                listed(others)
            )),
        }
    }

    /// Those that must answer before we win an election on our own word.
    pub(super) fn absent(&self) -> BTreeSet<SocketAddr> {
        match self.is_in_doubt() {
            true => self.known().filter(|address| !self.present.contains(address)).collect(),
            false => BTreeSet::new(),
        }
    }

    /// A name without an address cannot be asked, and may stand for one who knows better.
    pub(super) fn is_roll_complete(&self) -> bool {
        self.absent().is_empty()
            && (self.unresolved.is_empty() && self.consensus.unmet_witness().is_none() || !self.is_in_doubt())
    }

    /// An answer is good only for the doubt in which it was asked for.
    pub(super) fn review_roll(&mut self) {
        if self.is_in_tree() {
            self.once_known.clear();
        }
        if !self.is_in_doubt() {
            self.present.clear();
        }
    }

    pub(super) fn call_roll(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let by = self.me.incarnation;
        self.outbox.extend(addresses.into_iter().map(|dialed| (dialed, Body::RollCall { dialed, by })));
    }

    /// An answer counts only if its sender has nothing to tell us. It may have moved since our folder named it.
    pub(super) fn handle_present(&mut self, from: Sender, dialed: SocketAddr, news: News) {
        let knows_more = news.applied > self.state.index()
            || news.heartbeat.is_some_and(|(heartbeat, _)| heartbeat.controller.address != self.me.address);
        mark!("quorum: a lone voter hears that its disk is old", if knows_more);
        if !knows_more {
            self.present.extend([dialed].into_iter().chain(self.state.address_of(from.id)));
        }
    }

    /// The address may be a load balancer's, by which others have joined since. Our own answer does for it only if somebody
    /// else is called too, or if our machine shows that the disk is not old.
    pub(super) fn handle_own_roll_call(&mut self, from: Sender, dialed: SocketAddr) {
        let is_localhost = dialed.ip() == Ipv4Addr::LOCALHOST || dialed.ip() == Ipv6Addr::LOCALHOST;
        if is_localhost
            || self.consensus.is_verified_restart(self.me.id)
            || self.known().any(|it| it != dialed)
        {
            self.handle_present(from, dialed, News::default());
        }
    }

    pub(super) fn awaited_by_roll_call(&self) -> Option<String> {
        let term = self.consensus.term();
        if self.is_only_voter() && self.consensus.is_blank() {
            return Some(format!(
                "word of later voters, because this broker is the only voter by metadata that was damaged or lost; \
                 if there are none, restore its folder, or else restart it with --take-over {term}, which loses the \
                 decisions after entry {}",
                self.consensus.log().end().index,
            ));
        }
        if self.is_roll_complete() {
            return None;
        }
        let absent = listed(self.absent().iter().map(SocketAddr::to_string).chain(self.unresolved.clone()));
        Some(format!(
            "an answer from {absent}, because this broker is the only voter by a disk that may be old; if they never will \
             answer, take them off --join, or else restart this broker with --take-over {term}, \
             which loses any decision that only the missing ones hold"
        ))
    }
}
