//! Requests that a client waits for. Each is checked whole before its first record, so a refusal leaves no
//! trace.

mod access;
mod configs;
mod cuts;
mod effort;
mod fencing_tokens;
mod grave;
mod maintenance;
mod mirrors;
mod partitions;
pub(crate) mod queue;
mod quotas;
mod size_limit;
mod terms;
mod topics;
mod versions;

use std::net::IpAddr;

use rand::rngs::SmallRng;
use shoal_base::{BrokerId, PartitionId, TopicId, mark};
use shoal_metadata::{
    Acl, Admin, Author, Caller, Copies, Fenced, FencingToken, Image, Partition, Plan, Record, Refusal,
    RefusalKind, Subjects, Topic,
};

pub use self::configs::recall as recall_configs;
pub use self::effort::{EFFORT_A_DECISION, rest_after};
pub use self::fencing_tokens::check_fencing_token;
use self::grave::is_grave;
pub use self::size_limit::SizeLimit;
pub use self::terms::end_terms_of_mirrors;
use crate::draft::Draft;
use crate::layout::Layout;
use crate::recovery::Reports;
use crate::repair::{Room, Samples};
use crate::{absentees, losses, words};

type Answer<T = ()> = Result<T, Refusal>;

/// Answers the admin requests of one decision.
pub struct Desk<'a> {
    reports: &'a Reports,
    samples: &'a Samples,
    rng: &'a mut SmallRng,
    /// Counted when first needed and then kept up, so that a batch of new topics costs one count.
    layout: Option<Layout>,
    /// Likewise, for a batch of reassignments.
    room: Option<Room<'a>>,
    /// Tools send these a partition at a time, and people want to read of them once.
    reassigned: Vec<PartitionId>,
    preferred: Vec<PartitionId>,
    overridden: Vec<PartitionId>,
    acls_added: usize,
    acls_removed: usize,
    /// Of the request that is being decided, if ACLs bind it.
    caller: Option<Caller>,
    /// By the last request, until they are taken.
    pub deleted_acls: Vec<Acl>,
    /// What the requests so far have taken.
    pub effort: usize,
}

impl<'a> Desk<'a> {
    pub fn new(reports: &'a Reports, samples: &'a Samples, rng: &'a mut SmallRng) -> Self {
        let (reassigned, preferred, overridden) = Default::default();
        Self {
            reports,
            samples,
            rng,
            layout: None,
            room: None,
            reassigned,
            preferred,
            overridden,
            acls_added: 0,
            acls_removed: 0,
            caller: None,
            deleted_acls: Vec::new(),
            effort: 0,
        }
    }

    /// Unless the request is fenced, answers it, and fences what would undo it. Only a broker's own has no fencing token.
    pub fn decide(
        &mut self,
        draft: &mut Draft,
        admin: Admin,
        fencing_token: Option<&FencingToken>,
    ) -> Answer {
        self.caller = fencing_token.and_then(|it| it.caller.clone());
        let subjects = Subjects::of(draft.image(), &admin);
        if let Some(fenced) =
            fencing_token.and_then(|fencing_token| subjects.fence(draft.image(), fencing_token, &admin))
            && let Some(after) = self.image_if_changed(draft, &admin)
        {
            let grave_index = if is_grave(draft.image(), &after, &admin) { fenced.grave_index } else { 0 };
            return Err(Fenced { grave_index, ..fenced }.into());
        }
        let (grounds, before) = (Plan::grounds_changed_by(&admin), draft.len());
        let planner = if let Admin::Planned(plan, _) = &admin { plan.author } else { Author::BROKERS };
        self.answer(draft, admin)?;
        if !grounds.is_empty() && draft.len() > before && draft.image().version >= Plan::SINCE {
            draft.push(Record::Decided {
                index: draft.image().index + 1,
                author: planner,
                subjects: grounds,
            });
        }
        if !subjects.decided.is_empty() {
            let (index, author) =
                (draft.image().index + 1, fencing_token.map_or(Author::BROKERS, |it| it.author));
            draft.push(Record::Decided { index, author, subjects: subjects.decided });
        }
        Ok(())
    }

    fn image_if_changed(&mut self, draft: &Draft, admin: &Admin) -> Option<Image> {
        self.effort += effort::of_rehearsal(draft.image(), admin);
        draft.rehearse(|draft| {
            let mut desk =
                Desk { caller: self.caller.clone(), ..Desk::new(self.reports, self.samples, self.rng) };
            desk.answer(draft, admin.clone()).ok()?;
            (draft.len() > 0).then(|| draft.image().clone())
        })
    }

    fn answer(&mut self, draft: &mut Draft, admin: Admin) -> Answer {
        let Some(reach) = maintenance::Reach::of(draft.image(), &admin) else {
            return self.carry_out(draft, admin);
        };
        let (before, reassigned) = (draft.image().clone(), self.reassigned.len());
        draft.attempt(|draft| {
            self.carry_out(draft, admin)?;
            maintenance::check_leaves_stand(&before, draft.image(), &reach).inspect_err(|_| {
                (self.layout, self.room) = (None, None);
                self.reassigned.truncate(reassigned);
            })
        })
    }

    fn carry_out(&mut self, draft: &mut Draft, admin: Admin) -> Answer {
        self.effort += effort::effort(draft.image(), &admin, self.layout.is_some());
        mirrors::refuse_change_of_stage(draft.image(), &admin)?;
        if matches!(
            admin,
            Admin::DeleteTopic(_) | Admin::Reassign { .. } | Admin::Drain { .. } | Admin::Maintenance { .. }
        ) {
            self.layout = None;
        }
        match admin {
            Admin::CreateTopic { name, partitions, config } => {
                let topic = topics::NewTopic { name, partitions, config, mirror: None };
                topics::create(draft, &mut self.layout, self.rng, topic)
            }
            Admin::AddPartitions { topic, total, assigned } => {
                mirrors::refuse_growth(draft.image(), topic)?;
                topics::grow(draft, &mut self.layout, topic, total, assigned)
            }
            Admin::Mirror(change) => {
                Copies::check_termless_in(draft.image().version)?;
                mirrors::change(draft, &mut self.layout, self.rng, None, *change)
            }
            Admin::Copying(change) => cuts::change(draft, &mut self.layout, self.rng, *change),
            Admin::Stamped(stamp, admin) => {
                terms::check_stamp(draft.image(), stamp, &admin)?;
                match *admin {
                    Admin::Mirror(change) => {
                        mirrors::change(draft, &mut self.layout, self.rng, Some(stamp.term), *change)?
                    }
                    // A restore brings the settings back as they were, whatever a person may no longer set.
                    Admin::ConfigureCluster { changes, replace } => {
                        configs::cluster(draft, changes, replace)?
                    }
                    admin => self.carry_out(draft, admin)?,
                }
                terms::raise_serial(draft, stamp);
                Ok(())
            }
            Admin::Warranted(warrant, admin) => {
                terms::check_deletion(draft.image(), warrant, &admin)?;
                self.carry_out(draft, *admin)
            }
            Admin::Planned(plan, step) if plan.is_outdated(draft.image(), &step) => refuse(
                RefusalKind::InvalidRequest,
                "Somebody else has changed configs or ACLs since this was planned; plan it again.",
            ),
            Admin::Planned(_, step) => self.carry_out(draft, *step),
            Admin::DeleteTopic(topic) => topics::delete(draft, topic),
            Admin::ConfigureTopic { topic, changes, replace } => {
                configs::topic(draft, topic, changes, replace)
            }
            Admin::EditTopicLists { topic, changes, edits } => {
                configs::topic_lists(draft, topic, changes, edits)
            }
            Admin::ConfigureGroup { group, changes, replace } => {
                configs::group(draft, group, changes, replace, self.caller.as_ref())
            }
            Admin::ConfigureCluster { changes, replace } => {
                configs::refuse_zero_retention(draft.image().settings(), &changes)?;
                configs::cluster(draft, changes, replace)
            }
            Admin::DeleteRecords { partition, floor, .. } if draft.image().is_tiered(partition.topic) => {
                crate::tiers::delete_records(draft, partition, floor)
            }
            Admin::DeleteRecords { partition, floor, earlier } => earlier
                .into_iter()
                .chain([floor])
                .try_for_each(|floor| partitions::raise_floor(draft, partition, floor)),
            Admin::Reassign { partition, replicas } => {
                let room = self.room.get_or_insert_with(|| Room::of(draft.image(), self.samples));
                partitions::reassign(draft, room, partition, replicas)
                    .map(|()| self.reassigned.push(partition))
            }
            Admin::ElectPreferred(id) => {
                partitions::elect_preferred(draft, id).map(|()| self.preferred.push(id))
            }
            Admin::ElectUnvouched(id, up) => {
                partitions::elect_unvouched(draft, self.reports, id, &up).map(|()| self.overridden.push(id))
            }
            Admin::Drain { broker, cancel } => drain(draft, broker, cancel),
            Admin::Maintenance { broker, begins } => maintenance::change(draft, broker, begins),
            Admin::Gone { broker, since } => absentees::give_up_on_request(draft, broker, since),
            Admin::RaiseVersion(to) => versions::raise(draft, to),
            Admin::ClaimStore { timeline, location } => crate::timelines::claim(draft, timeline, location),
            Admin::RetireAddress(ip) => retire_address(draft, ip),
            Admin::SetCredential { user, hash, credential } => {
                access::set_credential(draft, user, hash, credential)
            }
            Admin::CreateAcl(acl) => {
                self.acls_added += 1;
                draft.push(Record::AclAdded(Box::new(acl)));
                Ok(())
            }
            Admin::DeleteAcls(filter) => {
                self.deleted_acls = access::delete_acls(draft, &filter);
                self.acls_removed += self.deleted_acls.len();
                Ok(())
            }
            Admin::AcknowledgeLosses(through) => {
                losses::acknowledge(draft, through);
                Ok(())
            }
            Admin::ChangeQuotas { entity, changes } => {
                quotas::change(draft, entity, changes);
                Ok(())
            }
            Admin::Rehearse(admin) => {
                draft.rehearse(|draft| Desk::new(self.reports, self.samples, self.rng).answer(draft, *admin))
            }
        }
    }

    pub fn close(self, draft: &mut Draft) {
        if self.acls_added + self.acls_removed > 0 {
            draft.note(format!("ACLs changed: {} added, {} removed", self.acls_added, self.acls_removed));
        }
        for (ids, deed) in [
            (self.reassigned, "reassigned on request"),
            (self.preferred, "given to the preferred leader on request"),
        ] {
            if !ids.is_empty() {
                draft.note(format!("{} {deed}", words::partitions(draft.image(), &ids)));
            }
        }
        for topic in std::collections::BTreeSet::from_iter(self.overridden.iter().map(|it| it.topic)) {
            cuts::void_cuts_after_override(draft, topic);
        }
        if !self.overridden.is_empty() {
            let forced = words::partitions(draft.image(), &self.overridden);
            draft.raise_loss(format!(
                "{forced} given a leader by an operator's override; acknowledged writes may be lost"
            ));
        }
    }
}

fn drain(draft: &mut Draft, id: BrokerId, cancel: bool) -> Answer {
    let image = draft.image();
    let Some(broker) = image.broker(id) else {
        return refuse(RefusalKind::UnknownBroker, format!("The cluster has no broker {id}."));
    };
    if broker.draining != cancel {
        return Ok(());
    }
    if cancel {
        draft.push(Record::DrainingChanged(id, false));
        draft.note(format!("broker {id} is no longer draining"));
        return Ok(());
    }
    let held = || image.partitions().filter(|(_, partition)| partition.brokers().any(|holder| holder == id));
    let needed = held().map(|(_, partition)| partition.destination().count()).max().unwrap_or(1);
    let others = image.brokers().filter(|other| !other.draining && other.id() != id).count();
    if others < needed {
        let (others, needed) = (words::count(others, "broker"), words::count(needed, "copy"));
        let message = format!("Draining broker {id} would leave {others} for {needed}; add a broker first.");
        return refuse(RefusalKind::InvalidRequest, message);
    }
    let copies = words::count(held().count(), "copy");
    draft.push(Record::DrainingChanged(id, true));
    draft.note(format!("broker {id} is draining on request; {copies} to move"));
    Ok(())
}

/// The same decision goes on to take the address from its address holder, since it then has no owner.
fn retire_address(draft: &mut Draft, ip: IpAddr) -> Answer {
    let Some((owner, is_live)) = draft.image().owner_of(ip).map(|it| (it.id(), it.is_live())) else {
        return refuse(RefusalKind::InvalidRequest, format!("No broker has the floating address {ip}."));
    };
    if is_live {
        let message =
            format!("Broker {owner} takes clients at {ip}; stop it first, or restart it with another.");
        return refuse(RefusalKind::InvalidRequest, message);
    }
    mark!("controller: a floating address is retired");
    draft.push(Record::AddressRetired(owner));
    draft.note(format!("floating address {ip} of broker {owner} retired on request"));
    Ok(())
}

fn refuse<T>(kind: RefusalKind, message: impl Into<String>) -> Answer<T> {
    Err(Refusal::new(kind, message))
}

fn find_topic(image: &Image, id: TopicId) -> Answer<&Topic> {
    image.topic(id).ok_or_else(|| Refusal::new(RefusalKind::UnknownTopic, "The topic does not exist."))
}

fn find_partition(image: &Image, id: PartitionId) -> Answer<Partition> {
    let topic = find_topic(image, id.topic)?;
    let Some(partition) = image.partition(id) else {
        return refuse(RefusalKind::UnknownTopic, format!("{} has no partition {}.", topic.name, id.index));
    };
    Ok(partition.clone())
}

/// Checks one partition's brokers as a person listed them.
fn check_assignment(image: &Image, brokers: &[BrokerId]) -> Answer {
    let invalid = |message| refuse(RefusalKind::InvalidAssignment, message);
    if !(1..=Topic::MOST_COPIES).contains(&brokers.len()) {
        return invalid(format!("A partition needs from 1 to {} brokers.", Topic::MOST_COPIES));
    }
    for (position, id) in brokers.iter().enumerate() {
        if image.broker(*id).is_none() {
            return invalid(format!("The cluster has no broker {id}."));
        }
        if brokers[..position].contains(id) {
            return invalid(format!("Broker {id} is listed twice for one partition."));
        }
    }
    Ok(())
}
