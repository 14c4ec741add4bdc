//! A second way to ask a kernel whether it lives, for when strangers have filled its queue and it ignores knocks.
//!
//! Each knock comes with an empty message on a standing connection, which a broker ignores and its kernel acknowledges.
//! It goes on the connection that the other broker dialled. Nothing else is sent that way, and a kernel acknowledges
//! at once after a pause, where it would otherwise wait for 40 ms.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::Moment;

use crate::peer::Channels;

/// The acknowledgement of an older probe says too little about now.
const COUNTS_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Probes {
    /// The channel of each, and when it was sent.
    under_way: BTreeMap<SocketAddr, (u64, Moment)>,
}

impl Probes {
    /// Behind bytes that are unacknowledged, a probe would tell nothing new.
    pub fn send(&mut self, now: Moment, to: SocketAddr, channel: u64, channels: &mut Channels) {
        if channels.is_acknowledged(channel) {
            channels.send(channel, &Bytes::new().into());
            self.under_way.insert(to, (channel, now));
        }
    }

    /// The addresses whose kernels have acknowledged theirs since the last call.
    pub fn take_acknowledged(&mut self, now: Moment, channels: &Channels) -> Vec<SocketAddr> {
        self.under_way.retain(|_, &mut (_, sent)| now - sent < COUNTS_FOR);
        let acknowledged =
            self.under_way.extract_if(.., |_, &mut (channel, _)| channels.is_acknowledged(channel));
        acknowledged.map(|(address, _)| address).collect()
    }
}
