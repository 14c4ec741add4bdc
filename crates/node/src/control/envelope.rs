//! What control planes send each other. The driver proves that it came from a holder of the secret; the
//! envelope says from whom, of which cluster, and in which cluster version.

use std::net::SocketAddr;
use std::sync::Once;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_base::{ClusterId, Sender, Version, decode, decode_next, encode};
use shoal_metadata::{Admin, FencingToken, Reply, Request, UsageReport};
use shoal_quorum::Site;

use super::read_indexes::ReadIndex;
use super::tickles::ClientList;
use super::{ControlOutput, ControlPlane};

/// It comes before the body, and never changes, so that a broker of any age can read it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Envelope {
    /// The active one, as far as the sender knows. See [`ControlPlane::version_for_envelopes`].
    pub version: Version,
    /// `None` from a broker that has not found its cluster yet.
    pub cluster: Option<ClusterId>,
    pub from: Sender,
    site: Site,
}

/// The body of everything but gossip. New variants go at the end.
#[derive(Serialize, Deserialize)]
pub enum Letter {
    Quorum(shoal_quorum::Message),
    Request(Request),
    Admin(ForwardedRequest, Admin, Option<FencingToken>),
    /// `None` if the receiver was not the controller, and has done nothing.
    AdminReply(ForwardedRequest, Option<Reply>),
    /// The controller got a `Request`.
    Heard,
    /// A request of this sender's, to be passed on to the controller once.
    Detour(Sender, Request),
    /// Who was connected to a floating address, from its owner or from one that kept the list.
    Clients(ClientList),
    /// It is neither answered nor repeated, since the next one follows soon.
    Usage(UsageReport),
    /// Answers [`Request::ReadIndex`]. Whoever passed that on passes this back.
    ReadIndex(ReadIndex),
    /// Those to add to the sender's last list of `Clients`.
    NewClients(ClientList),
    /// Answers a registration: the monitors still hear the run on record, at this address.
    IdInUse(SocketAddr),
    /// A copy of a datagram, since those do not seem to get through.
    Datagram(shoal_membership::Message),
    /// Asks for `Index`.
    AskIndex,
    /// How far the sender has applied the metadata log.
    Index(u64),
    Inquiry(shoal_replication::Inquiry),
    /// From cluster version 13. The controller's entry after this index does not commit, which no record could say.
    CannotCommit(u64),
}

/// Names an admin request. The incarnation keeps a late reply from reaching a later run's client.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ForwardedRequest {
    pub origin: Sender,
    pub token: u64,
}

impl ControlPlane {
    pub(super) fn seal(&self, site: Site, body: &impl Serialize) -> Bytes {
        encode(&(
            Envelope { version: self.version_for_envelopes(), cluster: self.cluster(), from: self.me, site },
            body,
        ))
        .into()
    }

    fn tell_of_copy(&mut self, Sender { id, address, .. }: Sender) {
        if self.polled_at >= self.next_word_of_copies {
            self.next_word_of_copies = self.polled_at + super::NEXT_COMPLAINT;
            tracing::warn!(
                "ignoring a broker {id} at {address}, as a copy: its address is new, and its --join names no broker of ours"
            );
        }
    }

    pub(super) fn open<T: DeserializeOwned>(&mut self, mut bytes: &[u8]) -> Option<(Envelope, T)> {
        static TOLD: Once = Once::new();
        let envelope: Envelope = decode_next(&mut bytes).ok()?;
        if !self.quorum.admit(envelope.from, envelope.cluster, envelope.site) {
            self.tell_of_copy(envelope.from);
            return None;
        }
        if let Err(reason) = self.versions.check_not_outdated(envelope.version) {
            if self.may_be_ours(envelope.cluster) {
                self.outputs.push(ControlOutput::Exit(Err(reason)));
            }
            return None;
        }
        // Its sender has proved the secret, so this is no noise.
        let warn =
            || tracing::warn!("ignoring messages from broker {} that cannot be read", envelope.from.id);
        Some((envelope, decode(bytes).inspect_err(|_| TOLD.call_once(warn)).ok()?))
    }
}

#[cfg(test)]
shoal_golden::pin!("control-messages": Envelope, Letter);
