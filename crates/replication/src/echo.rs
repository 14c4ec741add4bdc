//! Making sure that our metadata is not out of date, before doing what cannot be undone.
//!
//! A broker that was frozen, is cut off or is merely last in the tree cannot tell that it has missed a decision. So it
//! numbers the moment, and the controller answers with the number and its own index. From the image of that index on,
//! we know every decision that was made before that moment.

use shoal_base::Now;
use shoal_metadata::Request;

use crate::Replicas;
use crate::context::Asked;
use crate::notice::Output;
use crate::patience::{ASK_AGAIN, ASK_AGAIN_AT_LEISURE};

#[derive(Default)]
pub struct Echoes {
    asked: Asked,
    /// An answer that is ahead of our image: its number, and its index.
    early: Option<(u64, u64)>,
}

impl Replicas {
    pub fn handle_echo(&mut self, now: Now, number: u64, index: u64) {
        self.set_time(now);
        // If a later answer replaced an early one, an image that keeps lagging would never reach any.
        self.echoes.early.get_or_insert((number.min(self.cx.rounds), index));
        self.accept_echo();
    }

    /// To be called once an image has been acted on.
    pub(crate) fn accept_echo(&mut self) {
        let reached = self.echoes.early.take_if(|&mut (_, index)| index <= self.cx.image.index);
        if let Some((number, _)) = reached.filter(|&(number, _)| number > self.cx.echoed) {
            (self.cx.echoed, self.echoes.asked) = (number, Asked::default());
            self.carry_out_expiries();
        }
    }

    pub(crate) fn ask_for_echo(&mut self, does_a_client_wait: bool, outputs: &mut Vec<Output>) {
        let pause = if does_a_client_wait { ASK_AGAIN } else { ASK_AGAIN_AT_LEISURE };
        let is_needed = does_a_client_wait || self.cx.expiries.await_echo();
        if is_needed && self.echoes.asked.again_after(&self.cx, pause) {
            outputs.push(Output::Ask(Request::Echo(self.cx.rounds)));
        }
    }
}
