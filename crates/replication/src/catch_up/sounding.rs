//! Before a follower's rest from old records ends, a *sounding* tries whether large packets reach it by now.
//!
//! It has a bulk connection of its own, so if it hangs no write waits behind it. The follower answers on the link.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Frame, Moment, PartitionId, Sender, TopicId, encode};

use crate::context::Context;
use crate::message::{Message, RangeHead};
use crate::notice::{LinkId, Output};
use crate::switchboard::post::Order;
use crate::switchboard::sections::Address;
use crate::timeouts::UNREACHABLE;

/// No transfer has this number.
pub const NUMBER: u64 = 0;
/// It fills a jumbo frame.
static PADDING: [u8; 16 << 10] = [0; 16 << 10];
/// The outcome is known while the rest still lasts.
const BEFORE_THE_END: Duration = UNREACHABLE.saturating_add(Duration::from_secs(2));

struct Sounding {
    to: Sender,
    began: Moment,
    connection: Option<LinkId>,
    is_sent: bool,
    is_answered: bool,
}

#[derive(Default)]
pub struct Soundings(BTreeMap<BrokerId, Sounding>);

impl Soundings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the connection is of use.
    pub fn handle_dialed(&mut self, address: SocketAddr, connection: LinkId) -> bool {
        let waiting = self.0.values_mut().find(|it| it.to.address == address && it.connection.is_none());
        waiting.map(|it| it.connection = Some(connection)).is_some()
    }

    pub fn handle_answer(&mut self, from: BrokerId) {
        self.0.entry(from).and_modify(|it| it.is_answered = true);
    }

    pub fn poll(&mut self, cx: &mut Context, outputs: &mut Vec<Output>) {
        let now = cx.now.at;
        for (id, ended) in self.0.extract_if(.., |_, it| now >= it.ends_at()) {
            ended.connection.into_iter().for_each(|it| cx.broker.links.hang_up(it, &cx.clock));
            // A dial that fails says nothing of large packets, and the link may work without one.
            if ended.is_sent && !ended.is_answered {
                cx.broker.links.peer(id).into_iter().for_each(|peer| peer.rest_on(now));
            }
        }
        for peer in
            cx.broker.links.peers().filter(|it| it.is_resting(now) && !it.is_resting(now + BEFORE_THE_END))
        {
            if peer.has_backlog() {
                self.0.entry(peer.who.id).or_insert_with(|| {
                    outputs.push(Order::DialBulk(peer.who.address).into());
                    Sounding {
                        to: peer.who,
                        began: now,
                        connection: None,
                        is_sent: false,
                        is_answered: false,
                    }
                });
            }
        }
        for sounding in self.0.values_mut().filter(|it| !it.is_sent) {
            sounding.is_sent = sounding.connection.is_some();
            outputs.extend(sounding.connection.map(|it| Order::SendBulk(it, frame(cx, sounding.to)).into()));
        }
    }
}

impl Sounding {
    fn ends_at(&self) -> Moment {
        self.began + if self.is_answered { BEFORE_THE_END } else { UNREACHABLE }
    }
}

fn frame(cx: &Context, to: Sender) -> Frame {
    let head = RangeHead {
        runs: (cx.me.incarnation, to.incarnation),
        partition: PartitionId { topic: TopicId(0), index: 0 },
        transfer: NUMBER,
        offsets: 0..0,
        high_watermark: 0,
        age_ms: 0,
        basis: Default::default(),
        ends_segment: false,
    };
    let mut frame = Frame::from(Bytes::from(encode(&head)));
    frame.push(Bytes::from_static(&PADDING));
    frame
}

pub fn answer(cx: &mut Context, head: &RangeHead) {
    let leader = cx.broker.links.peers().find(|peer| head.runs == (peer.who.incarnation, cx.me.incarnation));
    leader.into_iter().for_each(|peer| peer.say(Address::Everyone, Message::Sounded));
}
