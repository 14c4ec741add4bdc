//! The [confirmed](shoal_status::Freshness::Confirmed) samples that wait for their read index. HTTP asks for one at a time.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{Moment, Now};
use shoal_node::ControlPlane;

use crate::mail::Delivery;

/// Two round trips on the slowest network, and less than HTTP waits.
const READ_TIMEOUT: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct ConfirmedSamples(VecDeque<(u64, Moment, Delivery)>);

impl ConfirmedSamples {
    pub fn add(&mut self, now: Now, plane: &mut ControlPlane, deliver: Delivery) {
        self.0.push_back((plane.begin_read(now), now.at + READ_TIMEOUT, deliver));
    }

    pub fn deliver_due(&mut self, now: Moment, plane: &ControlPlane) {
        while let Some((read, _, deliver)) =
            self.0.pop_front_if(|(read, due, _)| plane.has_read(*read) || *due <= now)
        {
            let mut sample = plane.sample(now);
            sample.quorum.controller.take_if(|_| !plane.has_read(read));
            deliver(sample);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.0.front().map(|it| it.1)
    }
}
