//! A broker's own entry in the metadata, from registration to exit. Whenever the entry differs from the
//! truth, the broker asks the controller to repair it, and goes on asking until it has.

use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Incarnation, Moment, Versions, earliest};
use shoal_metadata::{BrokerState, Claim, Copied, Image, Listeners, LogDisk, Registration, Request};

use super::addresses::OwnAddress;

const ASK_AGAIN: Duration = Duration::from_millis(200);
/// The pause between repeats of a registration doubles up to this. A whole rack may be asking a controller that is busy.
const LONGEST_PAUSE: Duration = Duration::from_millis(800);
/// How long a run at another address may keep our id before we give up. It may be stopping, as when a pod is made anew.
const ID_IN_USE: Duration = Duration::from_secs(8);
/// A broker exits within 5 s on any network. Its closed ports then get it fenced at once.
const HAND_OVER_LIMIT: Duration = Duration::from_secs(4);
/// After the handover, for clients to be told the new leaders and for the quorum to pass its lead on.
const LINGER: Duration = Duration::from_millis(300);

pub struct Circumstances<'a> {
    pub image: &'a Image,
    pub controller: Option<BrokerId>,
    /// The data thread is still starting, or stuck.
    pub stalled: bool,
    /// Some of the broker's work is late.
    pub late: bool,
    pub disk_full: bool,
    /// We are a voter, and if we exit now the others will not be able to take us back.
    pub awaits_anchors: bool,
    /// We are a voter whose metadata may have gone back, and the in-sync sets on record with it.
    pub is_vote_in_doubt: bool,
    /// An operator has told us that the cluster's copied folders are no backups.
    pub were_folders_moved: bool,
    /// It matters only to a broker that has a floating address.
    pub address: OwnAddress,
}

pub enum Step {
    Ask(Box<Request>),
    Exit(Result<(), String>),
}

pub struct Lifecycle {
    me: Registration,
    /// The earlier runs of which the disk of logs has lost nothing.
    verified_restart_of: Vec<Incarnation>,
    /// Those whose clean stop it shows, so that it is whole even if it is a copy. `None` if its format has no seals.
    sealed_by: Option<Vec<Incarnation>>,
    versions: Versions,
    listeners: Listeners,
    frames_told: Option<u64>,
    registered: bool,
    /// When we last saw our entry.
    was_draining: bool,
    handed_over: bool,
    twin: Option<Twin>,
    /// The latest that we exit, once we have been asked to.
    exit_at: Option<Moment>,
    /// When we exit if the quorum does not need us again before.
    linger_until: Option<Moment>,
    asked: Option<Asked>,
}

struct Asked {
    request: Request,
    of: BrokerId,
    at: Moment,
    pause: Duration,
}

/// A run with our id and another address, which the controller's monitors still hear.
struct Twin {
    address: SocketAddr,
    first_heard: Moment,
    last_heard: Moment,
}

impl Lifecycle {
    pub fn new(me: Registration, versions: Versions, listeners: Listeners) -> Self {
        Self {
            me,
            verified_restart_of: Vec::new(),
            sealed_by: None,
            versions,
            listeners,
            frames_told: None,
            registered: false,
            was_draining: false,
            handed_over: false,
            twin: None,
            exit_at: None,
            linger_until: None,
            asked: None,
        }
    }

    pub fn has_handed_over(&self) -> bool {
        self.handed_over
    }

    /// This comes before the first health check, and so before the broker registers.
    pub fn handle_disk(
        &mut self,
        disk: LogDisk,
        verified_restart_of: Vec<Incarnation>,
        sealed_by: Option<Vec<Incarnation>>,
    ) {
        (self.verified_restart_of, self.sealed_by) = (verified_restart_of, sealed_by);
        (self.me.disk, self.frames_told) = (Some(disk), Some(disk.mark.frames));
    }

    /// To be called with whatever the data thread asks of the controller.
    pub fn note_request(&mut self, request: &Request) {
        if let &Request::ReportFrames(frames) = request {
            self.frames_told = self.frames_told.max(Some(frames));
        }
    }

    /// Whether this run is on record with more frames than it remembers having told of. Only a machine that was put back
    /// to a snapshot with its memory forgets that.
    pub fn is_reverted(&self, image: &Image) -> bool {
        let on_record =
            image.disk_of(self.me.id).filter(|_| image.is_current(self.me.id, self.me.incarnation));
        on_record.zip(self.frames_told).is_some_and(|(disk, told)| disk.mark.frames > told)
    }

    /// The controller has refused our registration. Only its word counts: a firewall may hide the twin from us, and
    /// whatever accepts a connection at that address need not be it.
    pub fn handle_id_in_use(&mut self, now: Moment, address: SocketAddr) {
        let known = self.twin.as_ref().filter(|twin| twin.address == address);
        let first_heard = known.map_or(now, |twin| twin.first_heard);
        self.twin = Some(Twin { address, first_heard, last_heard: now });
    }

    pub fn terminate(&mut self, now: Moment) {
        self.exit_at.get_or_insert(if self.registered { now + HAND_OVER_LIMIT } else { now });
    }

    pub fn poll(&mut self, now: Moment, world: &Circumstances) -> Option<Step> {
        self.linger_until.take_if(|_| world.awaits_anchors);
        if earliest([self.exit_at, self.linger_until]).is_some_and(|at| at <= now) {
            return Some(Step::Exit(Ok(())));
        }
        if self.was_draining && world.image.broker(self.me.id).is_none() {
            // That is no failure, or a supervisor would undo the drain by starting us again.
            tracing::warn!(
                "broker {} was drained and has been forgotten; if it is started again on this disk, it stays drained",
                self.me.id
            );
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
        let earlier = self.asked.as_ref().filter(|it| it.request == request && it.of == controller);
        if earlier.is_some_and(|it| now < it.at + it.pause) {
            return None;
        }
        // At a new address, it is the repeats that keep the monitors looking for the run on record.
        let on_record = world.image.broker(self.me.id).map(|it| it.registration.peer_address);
        let backs_off =
            matches!(request, Request::Register { .. }) && on_record == Some(self.me.peer_address);
        let pause = earlier.filter(|_| backs_off).map_or(ASK_AGAIN, |it| LONGEST_PAUSE.min(2 * it.pause));
        self.asked = Some(Asked { request: request.clone(), of: controller, at: now, pause });
        Some(Step::Ask(request.into()))
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.exit_at, self.linger_until, self.asked.as_ref().map(|it| it.at + it.pause)])
    }

    fn wish(&mut self, now: Moment, world: &Circumstances) -> Result<Option<Request>, String> {
        let id = self.me.id;
        let entry = world.image.broker(id);
        let Some(ours) = entry.filter(|entry| entry.incarnation() == self.me.incarnation) else {
            return match entry {
                Some(other) if self.registered => Err(format!(
                    "another process at {} has taken over as broker {id}; give each broker its own --id",
                    other.registration.peer_address
                )),
                // A take-over can have lost our registration, and then a supervisor should start us again.
                None if self.registered => {
                    Err(format!("broker {id} has been removed from the cluster; start it again to rejoin"))
                }
                _ => self.register(world),
            };
        };
        (self.registered, self.was_draining, self.twin) = (true, ours.draining, None);
        Ok(match ours.health.broker_state {
            BrokerState::Stopped if world.awaits_anchors => None,
            BrokerState::Stopped | BrokerState::Fenced if self.exit_at.is_some() => {
                self.handed_over = true;
                self.linger_until.get_or_insert(now + LINGER);
                None
            }
            _ if self.exit_at.is_some() => Some(Request::HandOver),
            _ if ours.registration.floating_ip != self.me.floating_ip => {
                return Err(format!("the floating address of broker {id} has been retired; give it another"));
            }
            broker_state if world.disk_full && broker_state.can_become_full() => Some(Request::DiskFull),
            BrokerState::Fenced if !world.stalled => self.admission(Some(self.me.incarnation), world),
            BrokerState::Demoted(_) if !world.late => Some(Request::Return),
            BrokerState::Full if !world.disk_full => Some(Request::Return),
            _ => None,
        })
    }

    /// How to ask to be made live, and so advertised to clients, in place of the run that is on record.
    fn admission(&self, replaces: Option<Incarnation>, world: &Circumstances) -> Option<Request> {
        let (mut registration, versions, listeners) =
            (self.me.clone(), self.versions, self.listeners.clone());
        if let Some(disk) = &mut registration.disk {
            let is_sealed = match &self.sealed_by {
                Some(runs) => replaces.is_some_and(|run| runs.contains(&run)),
                None => world.image.broker_state(self.me.id) == Some(shoal_metadata::BrokerState::Stopped),
            };
            disk.copy = match world.were_folders_moved {
                true => Some(Copied::AllWereMoved),
                false => is_sealed.then_some(Copied::AfterStop),
            };
        }
        let is_verified_restart =
            replaces.is_some_and(|run| self.verified_restart_of.contains(&run)) && !world.is_vote_in_doubt;
        let added_in = match world.address {
            _ if self.me.floating_ip.is_none() && self.registered => return Some(Request::Return),
            _ if self.me.floating_ip.is_none() => {
                return Some(Request::Register {
                    registration,
                    replaces,
                    is_verified_restart,
                    versions,
                    listeners,
                });
            }
            OwnAddress::Unwanted => return None,
            OwnAddress::Wanted => None,
            OwnAddress::AddedIn(epoch) => Some(epoch),
        };
        Some(Request::Claim(Box::new(Claim {
            registration,
            replaces,
            is_verified_restart,
            added_in,
            versions,
            listeners,
        })))
    }

    fn register(&self, world: &Circumstances) -> Result<Option<Request>, String> {
        if let Some(twin) = self.twin.as_ref().filter(|twin| twin.last_heard - twin.first_heard >= ID_IN_USE)
        {
            return Err(format!(
                "broker id {} is already in use by a live broker at {}; choose another --id",
                self.me.id, twin.address
            ));
        }
        let replaces = world.image.broker(self.me.id).map(|before| before.incarnation());
        Ok(self.admission(replaces, world).filter(|_| !world.stalled))
    }
}

#[cfg(test)]
mod tests {
    use shoal_metadata::{Delta, Endpoint, Record};

    use super::*;

    /// A supervisor answers an error with a new start, which would undo a drain.
    #[test]
    fn a_forgotten_broker_ends_without_an_error_only_if_it_was_drained() {
        for is_drained in [false, true] {
            let me = Registration {
                id: BrokerId(1),
                incarnation: Incarnation(1),
                rack: String::new(),
                client_endpoint: Endpoint { host: "host".into(), port: 9092 },
                peer_address: ([10, 0, 0, 1], 9093).into(),
                disk: None,
                floating_ip: None,
            };
            let (mut lifecycle, mut image) =
                (Lifecycle::new(me.clone(), Versions::SUPPORTED, Listeners::new()), Image::default());
            let mut step_after = |record| {
                image.apply(record, &mut Delta::default());
                let (controller, stalled, late, disk_full, awaits_anchors) = Default::default();
                let (image, address) = (&image, OwnAddress::Unwanted);
                let world = Circumstances {
                    image,
                    controller,
                    stalled,
                    late,
                    disk_full,
                    awaits_anchors,
                    is_vote_in_doubt: false,
                    were_folders_moved: false,
                    address,
                };
                lifecycle.poll(Moment::START, &world)
            };
            step_after(Record::BrokerRegistered(me.into()));
            step_after(Record::DrainingChanged(BrokerId(1), is_drained));
            let step = step_after(Record::BrokerRemoved(BrokerId(1)));
            assert!(matches!(step, Some(Step::Exit(outcome)) if outcome.is_ok() == is_drained));
        }
    }
}
