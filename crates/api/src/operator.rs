//! What Shoal's own tools ask, and Kafka's protocol has no request for.
//!
//! It travels as JSON in an Envelope, Kafka's request for opaque bytes, which Kafka takes only from its own
//! brokers. So it needs no port, login or client of its own. With an error code, the bytes are a sentence.

use serde::Serialize;
use shoal_base::{BrokerId, PartitionId, Version};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::{EnvelopeRequest, EnvelopeResponse};
use shoal_metadata::{
    Absence, Admin, Alarm, Copies, Image, MirrorChange, Operation, Promotions, QuorumStatus, ResourceKind,
    Stamp,
};
use shoal_status::{
    Arrivals, DeletedTopics, Happening, Leaderless, MirroredTopic, Question, Status, Viewpoint,
};

use crate::admin::{ReadIndexNeed, unconfirmed};
use crate::copying::Planned;
use crate::failure::{Failure, Outcome};
use crate::handler::{Call, Handler};
use crate::security::{all_credentials, copied_credential};
use crate::{Api, configuration, topics};

const UNCONFIRMED: &str = "waiting for the controller to confirm that its metadata is current";

impl Handler for EnvelopeRequest {
    fn read_index_need(&self) -> ReadIndexNeed {
        match read(&self.request_data) {
            Ok(Question::Status | Question::IsCurrent) => ReadIndexNeed::Preferred,
            Ok(
                Question::Events { .. }
                | Question::Traffic { .. }
                | Question::Topics { .. }
                | Question::Excuse { .. }
                | Question::Greedy
                | Question::BeginCut
                | Question::CutDone { .. }
                | Question::WaitingGroups
                | Question::Coordinators,
            )
            | Err(_) => ReadIndexNeed::None,
            Ok(_) => ReadIndexNeed::Required,
        }
    }

    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let image = call.replicas.image();
        let response = match read(&self.request_data) {
            Ok(Question::Status) => answer(&status(api, &call)),
            Ok(Question::Excuse { absences }) => {
                excuse(api, &call, &absences).map_or_else(refuse, |()| answer(&()))
            }
            Ok(Question::Gone { broker, .. })
                if api.troubles.awaited_by_raise.contains(&BrokerId(broker)) =>
            {
                raise_without(api, &call, BrokerId(broker)).map_or_else(refuse, |()| answer(&()))
            }
            Ok(_) if !api.registered => refuse(Failure::new(
                ErrorCode::BrokerNotAvailable,
                "This broker is not serving yet; `shoal status` says why.",
            )),
            Ok(Question::Events { after }) => answer(&Happening::after(image, after)),
            Ok(Question::IsCurrent) => answer(&call.to.read_index.is_some()),
            Ok(_) if api.doubts(call.now.at, &call.to.rights) => refuse(unconfirmed()),
            Ok(Question::Traffic { since }) => answer(&api.meter.seconds(call.now.unix_ms, since)),
            Ok(Question::Topics { named }) => {
                answer(&api.connections.by_topic.report(api.me, call.replicas, named.as_deref()))
            }
            Ok(Question::Greedy) => {
                let busiest = api.troubles.busiest.iter().map(ToString::to_string);
                let debtors = api.connections.throttles.report(call.now.at).debtors;
                answer(&Vec::from_iter(busiest.chain(debtors.iter().map(ToString::to_string))))
            }
            Ok(Question::Coordinators) => {
                let shares =
                    image.topic_named(shoal_groups::TOPIC).into_iter().flat_map(|it| it.partitions());
                answer(&Vec::from_iter(shares.map(|(_, share)| share.leader.map_or(-1, |leader| leader.0))))
            }
            Ok(Question::WaitingGroups) => answer(&visible(api.arrivals.refused_groups(call.now.at), &call)),
            Ok(Question::BeginCut | Question::CutDone { .. })
                if let Err(code) = call.to.rights.on_cluster(image, Operation::Alter) =>
            {
                refuse(code.into())
            }
            Ok(Question::BeginCut) => {
                let turnstile = api.arrivals.read_turnstile(call.now.at);
                answer(&Arrivals { turnstile, waiting: visible(api.arrivals.waiting_groups(), &call) })
            }
            Ok(Question::CutDone { cut, before }) => {
                answer(&api.arrivals.handle_done_cut(call.now.at, cut, before))
            }
            Ok(_) if call.to.read_index.is_none() => refuse(unconfirmed()),
            Ok(Question::Configuration { parts }) => {
                configuration::of(image, &call.to.rights, parts, api.logins.policy.authenticates())
                    .map_or_else(refuse, |it| answer(&it))
            }
            Ok(Question::Leaderless) => answer(&Leaderless::all(image)),
            Ok(Question::Mirrors) => answer(&MirroredTopic::all(image)),
            Ok(Question::Alarm) => answer(&Alarm::gravest(image.losses().texts())),
            Ok(Question::DeletedTopics) => answer(&DeletedTopics::of(image)),
            Ok(Question::CopyNotes) => Copies::check_termless_in(image.version).map_or_else(
                |refusal| refuse(refusal.into()),
                |()| answer(&Vec::from_iter(image.copies.old_notes())),
            ),
            Ok(Question::Copies) => Copies::check_exist_in(image.version)
                .map_or_else(|refusal| refuse(refusal.into()), |()| answer(&image.copies_view())),
            // An older controller could not even read the request.
            Ok(Question::Copying { change: asked }) => {
                match Copies::check_version(image.version, asked.since()) {
                    Ok(()) => return change(api, call, vec![Admin::Copying(Box::new(asked))]),
                    Err(refusal) => refuse(refusal.into()),
                }
            }
            Ok(Question::Mirror { change: asked, stamp }) => match mirroring(image, asked, stamp) {
                Ok(step) => return change(api, call, vec![step]),
                Err(failure) => refuse(failure),
            },
            Ok(Question::Credentials) => {
                all_credentials(image, &call.to.rights).map_or_else(refuse, |users| answer(&users))
            }
            Ok(Question::SetCredential { user, hash, credential, promotions, stamp }) => {
                let planned = Planned::of(image, &call.to.rights, stamp, promotions.map(Promotions));
                match planned.and_then(|it| Ok(it.stamp(copied_credential(api, user, hash, credential)?))) {
                    Ok(step) => return change(api, call, vec![step]),
                    Err(failure) => refuse(failure),
                }
            }
            Ok(Question::Drain { broker, cancel }) => {
                return change(api, call, vec![Admin::Drain { broker: BrokerId(broker), cancel }]);
            }
            // An older controller could not even read the request.
            Ok(Question::Maintenance { .. }) if image.version < Version::V12 => refuse(Failure::new(
                ErrorCode::InvalidRequest,
                "Maintenance needs cluster version 12. Until `shoal raise-version 12`, ask `shoal status --can-stop ID`.",
            )),
            Ok(Question::Maintenance { broker, begins }) => {
                return change(api, call, vec![Admin::Maintenance { broker: BrokerId(broker), begins }]);
            }
            Ok(Question::Obstacles { broker }) if image.broker(BrokerId(broker)).is_none() => refuse(
                Failure::new(ErrorCode::InvalidRequest, format!("The cluster has no broker {broker}.")),
            ),
            Ok(Question::Obstacles { .. }) if api.troubles.cannot_commit => {
                answer(&[shoal_status::Sample::CANNOT_COMMIT])
            }
            Ok(Question::Obstacles { broker }) => answer(
                &image.obstacles_to_stopping(BrokerId(broker), &api.quorum.voter_ids()).in_words(Some(image)),
            ),
            Ok(Question::Gone { broker, since_unix_ms }) => {
                let broker = BrokerId(broker);
                let health = image.broker(broker).map(|it| &it.health);
                if since_unix_ms.zip(health).is_none_or(|(seen, health)| seen == health.since_unix_ms) {
                    let since = health.map(|it| it.since).unwrap_or_default();
                    return change(api, call, vec![Admin::Gone { broker, since }]);
                }
                refuse(absence_has_ended())
            }
            Ok(Question::RetireAddress { ip }) => return change(api, call, vec![Admin::RetireAddress(ip)]),
            Ok(Question::ClaimStore { timeline, location }) => match timeline.parse() {
                Ok(timeline) if image.version >= Version::V12 => {
                    return change(api, call, vec![Admin::ClaimStore { timeline, location }]);
                }
                _ => refuse(Failure::new(
                    ErrorCode::InvalidRequest,
                    "There is no such timeline; see `shoal store`.",
                )),
            },
            Ok(Question::AcknowledgeLosses { through }) => {
                return change(api, call, vec![Admin::AcknowledgeLosses(through)]);
            }
            Ok(Question::ForceLeaders { topic, partitions, up }) => match topics::named(image, &topic) {
                Ok(topic) => {
                    let force = |index| {
                        let id = PartitionId { topic: topic.id, index };
                        Admin::ElectUnvouched(
                            id,
                            Leaderless::holders(image, id).filter(|it| up.contains(&it.0)).collect(),
                        )
                    };
                    let steps = partitions.into_iter().take(topic.partitions.len()).map(force).collect();
                    return change(api, call, steps);
                }
                Err(code) => refuse(code.into()),
            },
            Err(failure) => refuse(failure),
        };
        api.connections.respond(call.to, &response);
    }
}

/// A controller that has not confirmed our image is as good as none, whatever we believe of it.
fn status(api: &Api, call: &Call<'_>) -> Status {
    let (image, is_confirmed) = (call.replicas.image(), call.to.read_index.is_some());
    let is_doubtful = api.registered && api.quorum.controller.is_some() && !is_confirmed;
    let status = Status::of(Viewpoint {
        me: api.me,
        registered: api.registered,
        image,
        quorum: &QuorumStatus {
            controller: api.quorum.controller.filter(|_| !is_doubtful),
            ..api.quorum.clone()
        },
        waiting: api.troubles.waiting.as_deref().or(is_doubtful.then_some(UNCONFIRMED)),
        stall: api.troubles.stall,
        cannot_commit: api.troubles.cannot_commit,
        refuses_overdue_writes: call.replicas.refuses_overdue_writes(),
        cannot_read_groups: api.groups.coordinator.has_unreadable_log(),
        cannot_read_transactions: api.transactions.coordinator.has_unreadable_log(),
        rights_have_lapsed: api.lease.has_lapsed(call.now.at),
        without_udp: &api.troubles.without_udp,
    });
    Status { awaited_by_raise: api.troubles.awaited_by_raise.iter().map(|id| id.0).collect(), ..status }
}

/// Until this broker has registered it knows no ACL, so only a super user has the right.
fn check_may_go_on(api: &Api, call: &Call<'_>) -> Result<(), Failure> {
    call.to.rights.on_cluster(call.replicas.image(), Operation::Alter)?;
    if api.doubts(call.now.at, &call.to.rights) {
        let why = "This broker cannot tell whether your password still holds. Start it with SHOAL_ADMIN_PASSWORD, and ask as admin.";
        return Err(Failure::new(ErrorCode::ClusterAuthorizationFailed, why));
    }
    Ok(())
}

/// The request may be lost on its way. The status shows when it has taken effect.
fn raise_without(api: &mut Api, call: &Call<'_>, broker: BrokerId) -> Result<(), Failure> {
    check_may_go_on(api, call)?;
    let on_record = api.troubles.unconfirmed.as_ref().and_then(|image| image.broker(broker));
    let since = on_record.ok_or_else(absence_has_ended)?.health.since;
    api.forwarded_requests.create_unasked(&format!("gone {broker}"), || Admin::Gone { broker, since });
    Ok(())
}

fn excuse(api: &mut Api, call: &Call<'_>, absences: &[Absence]) -> Result<(), Failure> {
    check_may_go_on(api, call)?;
    let current = &api.quorum.absences;
    if current.is_empty() || !current.iter().all(|it| absences.contains(it)) {
        return Err(absence_has_ended());
    }
    api.excused = Some(current.clone());
    Ok(())
}

fn mirroring(image: &Image, change: MirrorChange, stamp: Option<Stamp>) -> Result<Admin, Failure> {
    if matches!(&change, MirrorChange::Create { name, .. } if topics::is_internal(name)) {
        return Err(Failure::new(ErrorCode::InvalidRequest, "The brokers' own topics cannot be mirrored."));
    }
    let admin = Admin::Mirror(Box::new(change));
    let Some(stamp) = stamp else { return Ok(admin) };
    Copies::check_exist_in(image.version)?;
    Ok(Admin::Stamped(stamp, Box::new(admin)))
}

fn visible<'a>(groups: impl Iterator<Item = &'a String>, call: &Call<'_>) -> Vec<String> {
    let sees = |group: &&String| {
        call.to.rights.may(call.replicas.image(), Operation::Describe, ResourceKind::Group, group)
    };
    groups.filter(sees).cloned().collect()
}

fn absence_has_ended() -> Failure {
    Failure::new(
        ErrorCode::InvalidRequest,
        "That absence has ended since it was looked at; see `shoal status`.",
    )
}

pub(crate) fn needs_no_right(request: &EnvelopeRequest) -> bool {
    // Nothing long is parsed for one who may be without rights.
    request.request_data.len() < 200
        && matches!(
            read(&request.request_data),
            Ok(Question::Coordinators | Question::IsCurrent | Question::Configuration { .. })
        )
}

fn read(bytes: &[u8]) -> Result<Question, Failure> {
    /// Enough for a cut with an offset for each partition of the largest topic.
    const LONGEST: usize = 8 << 20;
    let question =
        Some(bytes).filter(|it| it.len() <= LONGEST).and_then(|it| serde_json::from_slice(it).ok());
    question.ok_or(Failure::new(ErrorCode::InvalidRequest, shoal_status::UNKNOWN_QUESTION))
}

/// Every question that changes the cluster comes through here, and needs the right to alter it. The answer is
/// the first refusal, if there is any.
fn change(api: &mut Api, call: Call<'_>, steps: Vec<Admin>) {
    if let Err(code) = call.to.rights.on_cluster(call.replicas.image(), Operation::Alter) {
        return api.connections.respond(call.to, &refuse(code.into()));
    }
    let count = steps.len();
    api.forwarded_requests.run(
        call.now,
        call.to,
        steps.into_iter().map(Ok).collect(),
        move |_, mut outcomes| {
            // A request is repeated whole if a part of it must wait, and then finds its other elections done.
            let is_done =
                |outcome: &Result<(), Failure>| outcome.code() == ErrorCode::ElectionNotNeeded.code();
            let (done, rest): (Vec<_>, Vec<_>) = (0..count).map(|_| outcomes.take()).partition(is_done);
            let telling = if rest.is_empty() { done } else { rest };
            telling.into_iter().collect::<Result<(), _>>().map_or_else(refuse, |()| answer(&()))
        },
    );
}

fn answer(body: &impl Serialize) -> EnvelopeResponse {
    let json = serde_json::to_vec(body).expect("our own types always encode");
    EnvelopeResponse::default().with_response_data(Some(json.into()))
}

fn refuse(failure: Failure) -> EnvelopeResponse {
    let outcome = Err::<(), _>(failure);
    EnvelopeResponse::default()
        .with_error_code(outcome.code())
        .with_response_data(outcome.message().map(Into::into))
}
