//! Where each input of the control plane goes.

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use shoal_base::{ClusterId, Lateness, Now, Sender};
use shoal_membership::{Knock, Presence, Way};
use shoal_metadata::{Admin, Done, Request};

use super::envelope::{Envelope, Letter};
use super::read_indexes::ReadIndex;
use super::{ControlOutput, ControlPlane, revocations};
use crate::{FromData, ToData};

pub enum ControlInput {
    Datagram(Bytes),
    Message(Bytes),
    Knocked(SocketAddr, Knock),
    /// Our connection to this peer broke, or was refused.
    Disconnected(SocketAddr),
    Disk(shoal_quorum::Done),
    /// The names on the join list were looked up, for the first time or with another result.
    JoinList(shoal_quorum::JoinList),
    /// From an operator's command, which is to be answered with [`ControlPlane::report`].
    Operator(shoal_quorum::Instruction),
    /// The job for this floating address has ended, or failed for this reason.
    Address(IpAddr, Result<(), String>),
    LookedForAddress {
        is_on_this_machine: bool,
    },
    Data(FromData),
    /// Hand over and exit.
    Terminate,
}

impl ControlPlane {
    pub fn handle(&mut self, now: Now, input: ControlInput) {
        match input {
            ControlInput::Datagram(bytes) => {
                if let Some((Envelope { from, cluster, .. }, body)) = self.open(&bytes)
                    && self.is_ours(cluster)
                {
                    self.membership.handle_message(now, from, body, Way::Udp);
                }
            }
            ControlInput::Message(bytes) => {
                let Some((envelope @ Envelope { from, cluster, .. }, body)) = self.open(&bytes) else {
                    return;
                };
                if matches!(&body, Letter::Quorum(message) if message.is_informed())
                    && self.may_be_ours(cluster)
                    && let Err(reason) = self.check_peer_is_not_older(&envelope)
                {
                    return self.outputs.push(ControlOutput::Exit(Err(reason)));
                }
                self.membership.handle_sign_of_life(from);
                if !(self.is_ours(cluster) && self.can_wait(&body)) {
                    self.handle_letter(now, from, cluster, body);
                } else if let Some((from, body)) = self.backlog.offer((from, body), bytes.len()) {
                    self.handle_letter(now, from, cluster, body);
                }
            }
            ControlInput::Knocked(address, knock) => {
                if knock == Knock::Refused {
                    self.quorum.handle_knock_refused(now, address);
                }
                self.membership.handle_knock(now, address, knock);
            }
            ControlInput::Disconnected(address) => {
                let there = self.quorum.image().brokers().filter(|b| b.registration.peer_address == address);
                there.for_each(|broker| self.membership.handle_hint(now, broker.id()));
            }
            ControlInput::Address(ip, outcome) => self.addresses.handle_done(now.at, ip, outcome),
            ControlInput::LookedForAddress { is_on_this_machine } => {
                self.addresses.handle_look(now.at, is_on_this_machine)
            }
            ControlInput::JoinList(list) => self.quorum.handle_join_list(list),
            ControlInput::Operator(instruction) => self.quorum.handle_instruction(now, instruction),
            ControlInput::Disk(done) => self.quorum.handle_done(now, done),
            ControlInput::Data(FromData::Ask(request)) => {
                self.lifecycle.note_request(&request);
                self.ask(now, request)
            }
            ControlInput::Data(FromData::Admin(token, admin, fencing_token)) => {
                let revokes = revocations::revokes(self.quorum.image(), &admin);
                self.forwarded_requests.add(now.at, token, admin, fencing_token, revokes)
            }
            ControlInput::Data(FromData::Excuse(absences)) => self.quorum.excuse(now, &absences),
            ControlInput::Data(FromData::Suspect(broker)) => self.membership.handle_hint(now, broker),
            ControlInput::Data(FromData::Reverted) => self.outputs.push(super::exit_of_a_reverted_run()),
            ControlInput::Data(FromData::Inquiry(to, inquiry)) => {
                self.send(now, to, Letter::Inquiry(inquiry))
            }
            ControlInput::Data(FromData::Clients(clients)) => {
                self.tickles.handle_clients(clients);
                self.leave_client_list(now.at);
            }
            ControlInput::Data(FromData::NewClients(clients)) => {
                let steps = self.tickles.handle_new_clients(self.quorum.image(), clients);
                self.take_tickle_steps(steps);
            }
            ControlInput::Data(FromData::Usage(mut report)) => {
                report.stalled |= self.stall(now.at).is_some();
                if let Some(controller) = self.quorum.controller() {
                    self.send(now, controller, Letter::Usage(report));
                }
            }
            ControlInput::Data(FromData::PeerHealth(peers)) => {
                let overdue = peers.late.iter().filter(|it| it.lateness == Lateness::Overdue);
                overdue.for_each(|it| self.quorum.handle_overdue(now, it.id));
                self.report_health(now, peers)
            }
            ControlInput::Data(FromData::Recovered { disk, verified_restart_of, sealed_by }) => {
                self.lifecycle.handle_disk(disk, verified_restart_of, sealed_by)
            }
            ControlInput::Data(FromData::HealthCheck(health, load)) => {
                self.excuse_last_turn(now.at);
                self.vitals.handle_health_check(now.at, &health, *load);
                // Exiting is the quickest way to be fenced, and a restart trusts nothing on the disk.
                if let Some(error) = health.failed {
                    let reason =
                        format!("the data disk failed ({error}); check or replace it, then start again");
                    self.outputs.push(ControlOutput::Exit(Err(reason)));
                }
            }
            ControlInput::Terminate => self.lifecycle.terminate(now.at),
        }
    }

    /// No election, fence, registration or write depends on these, and their senders repeat them.
    fn can_wait(&self, letter: &Letter) -> bool {
        match letter {
            Letter::Request(request) | Letter::Detour(_, request) => {
                matches!(request, Request::ReadIndex(_) | Request::UrgentReadIndex(_))
                    || request.is_routine(self.image())
            }
            Letter::Usage(_) => true,
            _ => false,
        }
    }

    pub(super) fn handle_letter(
        &mut self,
        now: Now,
        from: Sender,
        cluster: Option<ClusterId>,
        letter: Letter,
    ) {
        self.keep_office(now);
        match letter {
            // Founding and joining are the only talk across the edge of a cluster.
            Letter::Quorum(message) => self.quorum.handle_message(now, from, cluster, message),
            _ if !self.is_ours(cluster) => {}
            Letter::Request(request) if self.quorum.leading().is_some() => {
                self.send(now, from, Letter::Heard);
                self.take_request(now, from, from, request);
            }
            Letter::Request(_) => {}
            Letter::Clients(list) => self.tickles.handle_list(now.at, list),
            Letter::NewClients(list) => self.tickles.handle_addition(now.at, list),
            Letter::Usage(report) => {
                if let Some(active_controller) = &mut self.active_controller {
                    active_controller.controller.handle_usage(now, self.quorum.image(), from, &report);
                }
            }
            Letter::IdInUse(address) => self.lifecycle.handle_id_in_use(now.at, address),
            Letter::Datagram(message) => self.membership.handle_message(now, from, message, Way::Tcp),
            Letter::Inquiry(inquiry) => {
                self.outputs.push(ControlOutput::Data(ToData::Inquiry(from, inquiry)))
            }
            Letter::Heard => self.detour.handle_heard(),
            Letter::Detour(origin, request) => match self.quorum.controller() {
                Some(controller) if controller != self.me && from == origin => {
                    self.post(controller.address, &Letter::Detour(origin, request));
                }
                _ => self.take_request(now, origin, from, request),
            },
            Letter::Admin(forwarded_request, Admin::Gone { broker, .. }, _)
                if self.awaits_raise() && self.quorum.leading().is_some() =>
            {
                // The command looks at the status to learn whether this has been committed.
                self.versions.self_raise.handle_gone(broker);
                self.send(now, from, Letter::AdminReply(forwarded_request, Some(Ok(Done::at(0)))));
            }
            Letter::Admin(forwarded_request, admin, fencing_token) => match &mut self.active_controller {
                Some(active_controller) => {
                    if let Err(refusal) =
                        active_controller.handle_admin(forwarded_request, admin, fencing_token)
                    {
                        self.send(now, from, Letter::AdminReply(forwarded_request, Some(Err(refusal))));
                    }
                }
                None => self.send(now, from, Letter::AdminReply(forwarded_request, None)),
            },
            Letter::AdminReply(forwarded_request, reply) if forwarded_request.origin == self.me => {
                match self.forwarded_requests.handle_reply(now.at, forwarded_request.token, reply) {
                    Some((Ok(done), true)) => {
                        self.revocations.hold(now.at, forwarded_request.token, done);
                        self.stirred = true;
                    }
                    Some((reply, _)) => self
                        .outputs
                        .push(ControlOutput::Data(ToData::AdminReply(forwarded_request.token, reply))),
                    None => {}
                }
            }
            Letter::AdminReply(..) => {}
            Letter::CannotCommit(index) => self.stuck_controller = Some((from, index)),
            Letter::AskIndex => self.send(now, from, Letter::Index(self.image().index)),
            Letter::Index(index) => {
                self.revocations.handle_index(from.id, index);
                self.stirred = true;
            }
            Letter::ReadIndex(ReadIndex { to, number, index, issued }) if to == self.me => {
                if !self.own_reads.handle_answer(number, index) {
                    self.outputs.push(ControlOutput::Data(ToData::ReadIndex { number, index, issued }));
                }
            }
            Letter::ReadIndex(read_index) if read_index.to.address != self.me.address => {
                self.post(read_index.to.address, &letter)
            }
            Letter::ReadIndex(_) => {}
        }
    }

    pub(super) fn take_request(&mut self, now: Now, from: Sender, via: Sender, mut request: Request) {
        if self.awaits_raise() && self.quorum.leading().is_some() {
            self.stirred = true;
            return self.versions.self_raise.handle_request(from.id, &request);
        }
        if let (Request::ReportHealth(report), Some(active_controller)) =
            (&mut request, &mut self.active_controller)
        {
            report.peers.excuse(self.membership.round_trip(), self.me.id);
            return active_controller.controller.handle_health(
                now,
                self.quorum.image(),
                &self.roster.0,
                from,
                report,
            );
        }
        if let (Request::ReadIndex(number), Some(active_controller)) = (&request, &mut self.active_controller)
        {
            return active_controller.read_indexes.hear(&self.quorum, from, via, *number);
        }
        if let (Request::UrgentReadIndex(number), Some(active_controller)) =
            (&request, &mut self.active_controller)
        {
            active_controller.read_indexes.hear(&self.quorum, from, via, *number);
            self.stirred = true;
            return self.quorum.hurry_reads(active_controller.read_indexes.pace(now.at));
        }
        if self.active_controller.is_some() && !self.may_take_id(now, from, &request) {
            return;
        }
        let too_soon = request.is_return() && !self.membership.vouches_for(now, from.id);
        if let Some(active_controller) = self.active_controller.as_mut().filter(|_| !too_soon) {
            active_controller.controller.handle_request(now, from, request);
        }
    }

    /// A process takes the id of a run at another address only once the monitors no longer hear that run.
    fn may_take_id(&mut self, now: Now, from: Sender, request: &Request) -> bool {
        let on_record = self.image().broker(from.id).map(|broker| broker.registration.peer_address);
        let is_registration = matches!(request, Request::Register { .. } | Request::Claim(_));
        let Some(address) = on_record.filter(|&address| is_registration && address != from.address) else {
            return true;
        };
        let presence = self.membership.look_for(now, from.id);
        if presence == Presence::Heard {
            self.send(now, from, Letter::IdInUse(address));
        }
        presence == Presence::Gone
    }

    pub(super) fn may_be_ours(&self, cluster: Option<ClusterId>) -> bool {
        self.cluster().is_none() || self.cluster() == cluster
    }

    fn is_ours(&self, cluster: Option<ClusterId>) -> bool {
        cluster.is_some() && cluster == self.quorum.cluster()
    }
}
