//! One link that has been greeted: its frames are split among the deciders, and what those say is joined.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Decider, Frame, Moment, mark};

use super::beat::Beat;
use super::interpreter::Interpreter;
use super::sections::{self, Address};
use crate::link::{BadFrame, FrameWriter, is_joinable};
use crate::message::Message;
use crate::seat::Gauges;

/// How often the sender of a long frame hears that it is still arriving.
const STILL_RECEIVING: Duration = Duration::from_millis(250);

pub struct Line {
    pub peer: BrokerId,
    deciders: usize,
    form: Form,
    pub gauges: Arc<Gauges>,
    /// While a frame is arriving: when its sender was last told so, or else when it began.
    receiving: Option<Moment>,
    /// The frames that have gathered since it was last written.
    pub outbox: Vec<Frame>,
    pub beat: Beat,
    /// How many deciders have left it.
    pub left: usize,
}

enum Form {
    /// A frame is messages, from one decider to one decider.
    Plain,
    /// The same to the peer, though we have several.
    Interpreted(Box<Interpreter>),
    Sections {
        groups: usize,
    },
}

impl Line {
    /// `theirs` is the peer's count of deciders, if both ends have told theirs.
    pub fn new(peer: BrokerId, deciders: usize, theirs: Option<usize>) -> Self {
        mark!("replication: a link's ends have different counts of deciders", if theirs.is_some_and(|it| it != deciders));
        let form = match (deciders, theirs) {
            (1, None | Some(1)) => Form::Plain,
            (_, None) => Form::Interpreted(Box::new(Interpreter::new(deciders))),
            (_, Some(theirs)) => Form::Sections { groups: deciders.max(theirs) },
        };
        Self {
            peer,
            deciders,
            form,
            gauges: Arc::default(),
            receiving: None,
            outbox: Vec::new(),
            beat: Beat::default(),
            left: 0,
        }
    }

    /// How many each decider has.
    pub fn channels(&self) -> usize {
        match self.form {
            Form::Sections { groups } => groups / self.deciders,
            Form::Plain | Form::Interpreted(_) => 1,
        }
    }

    /// Hands `each` a decider, one of its channels, and the messages for that. `polled_at` is when the last turn ended.
    pub fn split(
        &mut self,
        now: Moment,
        polled_at: Moment,
        mut frame: Bytes,
        holder: usize,
        mut each: impl FnMut(usize, usize, Bytes),
    ) -> Result<(), BadFrame> {
        // A stamp is no sign of life, since the frame that it came with may hang.
        if self.beat.hear(now, now - polled_at, &frame)? {
            return Ok(());
        }
        self.receiving = None;
        self.gauges.note_heard(now);
        match &mut self.form {
            Form::Plain => each(0, 0, frame),
            Form::Interpreted(interpreter) => {
                for (to, mut part) in interpreter.hear(frame, holder)?.into_iter().enumerate() {
                    part.take().for_each(|messages| each(to, 0, messages.to_bytes()));
                }
            }
            Form::Sections { groups } => {
                while !frame.is_empty() {
                    match sections::take(&mut frame, *groups)? {
                        (Address::Group(group), bytes) => each(
                            usize::from(group) % self.deciders,
                            usize::from(group) / self.deciders,
                            bytes,
                        ),
                        (Address::Everyone, bytes) => {
                            (0..self.deciders).for_each(|to| each(to, 0, bytes.clone()))
                        }
                        (Address::Holder, bytes) => each(holder, 0, bytes),
                    }
                }
            }
        }
        Ok(())
    }

    /// A frame may take longer on a slow link than either end waits in silence, and would then begin again for ever.
    pub fn hear_part(&mut self, now: Moment) {
        self.gauges.note_heard(now);
        if now - *self.receiving.get_or_insert(now) >= STILL_RECEIVING {
            self.receiving = Some(now);
            self.say(Address::Everyone, &Message::Credit(0));
        }
    }

    pub fn send(&mut self, from: Decider, channel: usize, messages: Frame) {
        match &mut self.form {
            Form::Interpreted(interpreter) => {
                interpreter.say(from.index(), &messages).take().for_each(|it| self.join(it))
            }
            Form::Plain | Form::Sections { .. } => self.address(Address::of_channel(from, channel), messages),
        }
    }

    /// For a message that is not counted in any way.
    pub fn say(&mut self, to: Address, message: &Message) {
        self.address(to, FrameWriter::alone(message));
    }

    fn address(&mut self, to: Address, messages: Frame) {
        match self.form {
            Form::Sections { .. } => self.join(sections::wrap(to, messages)),
            Form::Plain | Form::Interpreted(_) => self.join(messages),
        }
    }

    fn join(&mut self, more: Frame) {
        match self.outbox.last_mut().filter(|last| is_joinable(last, &more)) {
            Some(last) => more.into_pieces().for_each(|piece| last.push(piece)),
            None => self.outbox.push(more),
        }
    }
}
