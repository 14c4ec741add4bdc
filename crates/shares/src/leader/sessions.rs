//! Share sessions: the partitions that a member reads here. A session holds its member's locks, and ends with its connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shoal_base::{Account, Moment, Offset, PartitionId, crc32c, encode};
use shoal_kafka_codec::ErrorCode;
use shoal_partitions::ConnectionId;

use super::window::SessionId;
use super::{Named, Request, RequestId, Room, SessionStep};
use crate::{Claimant, Company};

const SESSION_BYTES: usize = 4096;
/// With its part in a fetch that waits.
const PARTITION_BYTES: usize = 128;
/// Each fetch walks them all, and answers each that does not exist.
const MOST_PARTITIONS: usize = 50_000;

/// A member's id is no secret, so each user has sessions of its own. `None` is one whom no ACL binds.
type Name = (String, Option<String>);

fn name_of(request: &Request) -> Name {
    (request.member.clone(), request.caller.as_ref().map(|it| it.principal.clone()))
}

pub struct Session {
    pub group: Arc<str>,
    name: Name,
    pub claimant: Claimant,
    connection: ConnectionId,
    account: Account,
    next_epoch: i32,
    pub partitions: BTreeSet<Named>,
    /// The last that gave it records. The next fetch begins behind that.
    pub last_served: Option<Named>,
    /// Wherever it has had locks.
    pub locked_in: BTreeSet<PartitionId>,
    /// The latest that it was given, and when.
    pub last_delivery: Option<((PartitionId, Offset), Moment)>,
    /// Since when it has been denied records, for what its member holds or awaits.
    pub denied_since: Option<Moment>,
    /// What its last fetch was denied, if anything.
    pub denied: Option<Company>,
    /// Where it was denied a last delivery, if it has had no record since. Its fetches begin there.
    pub awaits_last_delivery: Option<Named>,
    pub unanswered: BTreeSet<RequestId>,
}

#[derive(Default)]
pub struct Sessions {
    all: BTreeMap<SessionId, Session>,
    by_name: BTreeMap<Arc<str>, BTreeMap<Name, SessionId>>,
    by_connection: BTreeSet<(ConnectionId, SessionId)>,
    last: SessionId,
}

impl Sessions {
    pub fn get(&mut self, id: SessionId) -> Option<&mut Session> {
        self.all.get_mut(&id)
    }

    pub fn of_connection(&self, id: ConnectionId) -> Vec<SessionId> {
        self.by_connection.range((id, 0)..=(id, SessionId::MAX)).map(|it| it.1).collect()
    }

    /// The one that a request must end before it is admitted.
    pub fn displaced_by(&self, request: &Request) -> Option<SessionId> {
        // One from an earlier connection is a late one.
        self.find(request)
            .filter(|id| request.step == SessionStep::Open && self.all[id].connection <= request.connection)
    }

    pub fn admit(&mut self, request: &Request, room: &mut Room) -> Result<SessionId, ErrorCode> {
        let found = self.find(request);
        let id = match (request.step, found) {
            (SessionStep::Open, None) => {
                let added = request.added.len();
                if added > MOST_PARTITIONS
                    || room.room(request.account) < SESSION_BYTES + PARTITION_BYTES * added
                {
                    return Err(ErrorCode::ShareSessionLimitReached);
                }
                self.open(request, room)
            }
            (_, None) => return Err(ErrorCode::ShareSessionNotFound),
            (SessionStep::Close, Some(id)) => return Ok(id),
            (SessionStep::Continue(epoch), Some(id)) if epoch == self.all[&id].next_epoch => id,
            _ => return Err(ErrorCode::InvalidShareSessionEpoch),
        };
        let session = self.all.get_mut(&id).expect("it was just found");
        let before = session.bytes();
        let added = request.added.iter().filter(|it| !session.partitions.contains(it)).count();
        let fits = session.partitions.len() + added <= MOST_PARTITIONS
            && PARTITION_BYTES * added <= room.room(session.account);
        if found.is_some() && !fits {
            return Err(ErrorCode::ShareSessionLimitReached);
        }
        session.next_epoch = session.next_epoch.checked_add(1).unwrap_or(1);
        session.partitions.extend(&request.added);
        request.forgotten.iter().for_each(|it| _ = session.partitions.remove(it));
        room.change(session.account, before, session.bytes());
        Ok(id)
    }

    /// The partitions that the request adds, and that its session lacks.
    pub fn newcomers(&self, request: &Request) -> BTreeSet<Named> {
        let known = self.find(request).map(|id| &self.all[&id].partitions);
        request.added.iter().copied().filter(|it| known.is_none_or(|known| !known.contains(it))).collect()
    }

    pub fn remove(&mut self, id: SessionId, room: &mut Room) -> Option<Session> {
        let session = self.all.remove(&id)?;
        let members = self.by_name.get_mut(&session.group).expect("each is named");
        if members.remove(&session.name).is_some() && members.is_empty() {
            self.by_name.remove(&session.group);
        }
        self.by_connection.remove(&(session.connection, id));
        room.change(session.account, session.bytes(), 0);
        Some(session)
    }

    fn find(&self, request: &Request) -> Option<SessionId> {
        self.by_name.get(request.group.as_str())?.get(&name_of(request)).copied()
    }

    fn open(&mut self, request: &Request, room: &mut Room) -> SessionId {
        let session = Session {
            group: request.group.as_str().into(),
            name: name_of(request),
            claimant: Claimant(crc32c(&encode(&name_of(request)))),
            connection: request.connection,
            account: request.account,
            next_epoch: 0,
            partitions: BTreeSet::new(),
            last_served: None,
            locked_in: BTreeSet::new(),
            last_delivery: None,
            denied_since: None,
            denied: None,
            awaits_last_delivery: None,
            unanswered: BTreeSet::new(),
        };
        self.last += 1;
        room.change(session.account, 0, session.bytes());
        self.by_name.entry(session.group.clone()).or_default().insert(session.name.clone(), self.last);
        self.by_connection.insert((request.connection, self.last));
        self.all.insert(self.last, session);
        self.last
    }
}

impl Session {
    fn bytes(&self) -> usize {
        SESSION_BYTES + PARTITION_BYTES * self.partitions.len()
    }
}
