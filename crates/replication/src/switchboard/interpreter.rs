//! Has several deciders speak as one, on a link that was made below version 12 and so has no sections.
//!
//! The peer counts points and credit for the whole link, and each decider counts its own. So every message is read here, and
//! every batch copied. That ends with the link.

use std::collections::VecDeque;

use bytes::Bytes;
use shoal_base::{Decider, Frame, mark};

use crate::link::{BadFrame, FrameReader, FrameWriter};
use crate::message::{Message, News};

pub struct Interpreter {
    deciders: Vec<Counts>,
    /// The points that the peer has yet to confirm, each with its decider and that one's number for it.
    awaited: VecDeque<(usize, u64)>,
    confirmed_by_peer: u64,
    /// The same for those that we have yet to confirm.
    owed: VecDeque<(usize, u64)>,
    confirmed_to_peer: u64,
    /// Whose bytes the peer has yet to give credit for, in the order in which it will.
    uncredited: VecDeque<(usize, usize)>,
    /// Whose questions it has yet to answer.
    askers: VecDeque<usize>,
}

#[derive(Default)]
struct Counts {
    points_sent: u64,
    points_received: u64,
    /// How many of those it has confirmed, and the link's numbers for the rest.
    confirmed: u64,
    unconfirmed: VecDeque<u64>,
    /// Its answers to the peer's questions, until every decider has given its own.
    news: VecDeque<News>,
}

impl Interpreter {
    pub fn new(deciders: usize) -> Self {
        mark!("replication: several deciders speak as one on an old link");
        Self {
            deciders: Vec::from_iter((0..deciders).map(|_| Counts::default())),
            awaited: VecDeque::new(),
            confirmed_by_peer: 0,
            owed: VecDeque::new(),
            confirmed_to_peer: 0,
            uncredited: VecDeque::new(),
            askers: VecDeque::new(),
        }
    }

    /// Deals a frame of the peer's out. Returns what there is for each decider.
    pub fn hear(&mut self, frame: Bytes, holder: usize) -> Result<Vec<FrameWriter>, BadFrame> {
        let mut parts = Vec::from_iter(self.deciders.iter().map(|_| FrameWriter::default()));
        let mut frame = FrameReader::new(frame);
        while let Some(message) = frame.message()? {
            let to = match message {
                Message::Confirmed(count) => {
                    self.hear_confirmed(count, &mut parts)?;
                    continue;
                }
                Message::Declined(number) => {
                    let point = number.checked_sub(self.confirmed_by_peer);
                    let &(to, number) = point
                        .and_then(|place| self.awaited.get(place as usize))
                        .ok_or(BadFrame::Protocol("an unknown point is declined"))?;
                    parts[to].message(&Message::Declined(number));
                    continue;
                }
                Message::Credit(bytes @ 1..) => {
                    self.hear_credit(bytes, &mut parts);
                    continue;
                }
                Message::Credit(0) | Message::AnyNews { .. } | Message::Dismissed(_) | Message::Sounded => {
                    parts.iter_mut().for_each(|part| part.message(&message));
                    continue;
                }
                Message::News(_) => self.askers.pop_front().ok_or(BadFrame::Protocol("news unasked for"))?,
                Message::Probe => holder,
                _ => message.partition().map_or(0, |id| Decider::index_of(id, parts.len())),
            };
            parts[to].message(&message);
            if let Message::Append { .. } = message {
                parts[to].batch(&frame.batch()?);
            }
            if message.is_point() {
                let counts = &mut self.deciders[to];
                counts.unconfirmed.push_back(self.confirmed_to_peer + self.owed.len() as u64);
                self.owed.push_back((to, counts.points_received));
                counts.points_received += 1;
            }
        }
        Ok(parts)
    }

    fn hear_confirmed(&mut self, count: u64, parts: &mut [FrameWriter]) -> Result<(), BadFrame> {
        let more = count.saturating_sub(self.confirmed_by_peer);
        if more > self.awaited.len() as u64 {
            return Err(BadFrame::Protocol("more is confirmed than was sent"));
        }
        self.confirmed_by_peer += more;
        let mut counts = [None; Decider::MAX_COUNT];
        self.awaited.drain(..more as usize).for_each(|(to, number)| counts[to] = Some(number + 1));
        for (part, count) in parts.iter_mut().zip(counts) {
            count.into_iter().for_each(|count| part.message(&Message::Confirmed(count)));
        }
        Ok(())
    }

    fn hear_credit(&mut self, mut left: usize, parts: &mut [FrameWriter]) {
        while left > 0
            && let Some((to, bytes)) = self.uncredited.front_mut()
        {
            let part = left.min(*bytes);
            parts[*to].message(&Message::Credit(part));
            (left, *bytes) = (left - part, *bytes - part);
            self.uncredited.pop_front_if(|(_, bytes)| *bytes == 0);
        }
    }

    /// Puts what one decider says in the link's terms.
    pub fn say(&mut self, from: usize, messages: &Frame) -> FrameWriter {
        const OURS: &str = "a decider writes only what can be read";
        let (mut messages, mut said) = (FrameReader::new(messages.to_bytes()), FrameWriter::default());
        let mut credited = 0;
        while let Some(message) = messages.message().expect(OURS) {
            let counts = &mut self.deciders[from];
            if message.is_point() {
                self.awaited.push_back((from, counts.points_sent));
                counts.points_sent += 1;
            }
            credited += message.credited_bytes();
            match message {
                Message::Append { .. } => {
                    let batch = messages.batch().expect(OURS);
                    credited += batch.len();
                    said.message(&message);
                    said.batch(&batch);
                }
                Message::Declined(number) => {
                    said.message(&Message::Declined(counts.unconfirmed[(number - counts.confirmed) as usize]))
                }
                Message::Confirmed(count) => self.say_confirmed(from, count, &mut said),
                Message::News(news) => self.say_news(from, news, &mut said),
                Message::AnyNews { .. } => {
                    self.askers.push_back(from);
                    said.message(&message);
                }
                _ => said.message(&message),
            }
        }
        self.uncredited.extend((credited > 0).then_some((from, credited)));
        said
    }

    /// The link's count rises only past points whose deciders have all confirmed or declined them.
    fn say_confirmed(&mut self, from: usize, count: u64, said: &mut FrameWriter) {
        let counts = &mut self.deciders[from];
        counts.unconfirmed.drain(..(count - counts.confirmed) as usize);
        counts.confirmed = count;
        let is_confirmed = |&&(of, number): &&(usize, u64)| number < self.deciders[of].confirmed;
        let more = self.owed.iter().take_while(is_confirmed).count();
        if more > 0 {
            self.owed.drain(..more);
            self.confirmed_to_peer += more as u64;
            said.message(&Message::Confirmed(self.confirmed_to_peer));
        }
    }

    fn say_news(&mut self, from: usize, news: News, said: &mut FrameWriter) {
        self.deciders[from].news.push_back(news);
        if self.deciders.iter().all(|it| !it.news.is_empty()) {
            let all =
                self.deciders.iter_mut().filter_map(|it| it.news.pop_front()).reduce(|mut all, news| {
                    all.least_index = all.least_index.max(news.least_index);
                    all.changes.extend(news.changes);
                    all.proposed.extend(news.proposed);
                    all
                });
            all.into_iter().for_each(|all| said.message(&Message::News(all)));
        }
    }
}
