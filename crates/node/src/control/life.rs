//! A broker's own entry in the metadata, from registration to exit. Whenever the entry differs from the
//! truth, the broker asks the controller to mend it, and goes on asking until it has.

use std::time::Duration;

use shoal_base::{BrokerId, Moment, earliest};
use shoal_metadata::{Duty, Image, Registration, Request};

const ASK_AGAIN: Duration = Duration::from_millis(200);
/// A dead broker at another address would have been fenced by now, so it is alive and has our id.
const ID_IN_USE: Duration = Duration::from_secs(8);
const HAND_OVER_LIMIT: Duration = Duration::from_secs(4);
/// After the handover, for clients to be told the new leaders and for the quorum to pass its lead on.
const LINGER: Duration = Duration::from_millis(300);

pub struct Circumstances<'a> {
    pub image: &'a Image,
    pub controller: Option<BrokerId>,
    /// The data plane is still starting, or stuck.
    pub stalled: bool,
    pub disk_full: bool,
}

pub enum Step {
    Ask(Request),
    Exit(Result<(), String>),
}

pub struct Life {
    me: Registration,
    registered: bool,
    handed_over: bool,
    twin_since: Option<Moment>,
    exit_at: Option<Moment>,
    asked: Option<(Request, BrokerId, Moment)>,
}

impl Life {
    pub fn new(me: Registration) -> Self {
        Self { me, registered: false, handed_over: false, twin_since: None, exit_at: None, asked: None }
    }

    pub fn has_handed_over(&self) -> bool {
        self.handed_over
    }

    pub fn terminate(&mut self, now: Moment) {
        self.exit_by(if self.registered { now + HAND_OVER_LIMIT } else { now });
    }

    pub fn poll(&mut self, now: Moment, world: &Circumstances) -> Option<Step> {
        if self.exit_at.is_some_and(|at| at <= now) {
            return Some(Step::Exit(Ok(())));
        }
        let wish = match self.wish(now, world) {
            Ok(wish) => wish.zip(world.controller),
            Err(reason) => return Some(Step::Exit(Err(reason))),
        };
        let Some((request, controller)) = wish else {
            self.asked = None;
            return None;
        };
        if matches!(&self.asked, Some((same, of, at)) if *same == request && *of == controller && now - *at < ASK_AGAIN)
        {
            return None;
        }
        self.asked = Some((request.clone(), controller, now));
        Some(Step::Ask(request))
    }

    pub fn deadline(&self) -> Option<Moment> {
        let twin = self.twin_since.map(|since| since + ID_IN_USE);
        earliest([self.exit_at, twin, self.asked.as_ref().map(|&(.., at)| at + ASK_AGAIN)])
    }

    fn wish(&mut self, now: Moment, world: &Circumstances) -> Result<Option<Request>, String> {
        let id = self.me.id;
        let entry = world.image.broker(id);
        let Some(ours) = entry.filter(|entry| entry.incarnation() == self.me.incarnation) else {
            return match entry {
                _ if !self.registered => self.register(now, world),
                Some(other) => Err(format!(
                    "another process at {} has taken over as broker {id}; give each broker its own --id",
                    other.registration.peer_address
                )),
                None => {
                    Err(format!("broker {id} has been removed from the cluster; start it again to rejoin"))
                }
            };
        };
        (self.registered, self.twin_since) = (true, None);
        Ok(match ours.duty {
            Duty::Stopped | Duty::Fenced if self.exit_at.is_some() => {
                self.handed_over = true;
                self.exit_by(now + LINGER);
                None
            }
            _ if self.exit_at.is_some() => Some(Request::HandOver),
            Duty::Serving if world.disk_full => Some(Request::DiskFull),
            Duty::Fenced if !world.stalled => Some(Request::Return),
            Duty::Full if !world.disk_full => Some(Request::Return),
            _ => None,
        })
    }

    fn register(&mut self, now: Moment, world: &Circumstances) -> Result<Option<Request>, String> {
        let before = world.image.broker(self.me.id);
        let Some(twin) =
            before.filter(|b| b.is_live() && b.registration.peer_address != self.me.peer_address)
        else {
            self.twin_since = None;
            let replaces = before.map(|before| before.incarnation());
            return Ok(
                (!world.stalled).then(|| Request::Register { registration: self.me.clone(), replaces })
            );
        };
        // Without a controller nobody could have fenced it.
        self.twin_since = world.controller.and(self.twin_since.or(Some(now)));
        match self.twin_since {
            Some(since) if now - since >= ID_IN_USE => Err(format!(
                "broker id {} is already in use by a live broker at {}; choose another --id",
                self.me.id, twin.registration.peer_address
            )),
            _ => Ok(None),
        }
    }

    fn exit_by(&mut self, moment: Moment) {
        self.exit_at = earliest([self.exit_at, Some(moment)]);
    }
}
