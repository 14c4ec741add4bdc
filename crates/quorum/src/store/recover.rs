//! Reading the folder at a start.
//!
//! The log is kept up to its first unsound frame. If that is a torn tail, nothing was promised on it. If it
//! is damage, the voter knows that it has forgotten. It is then blank, and its log says so before anything is cut.
//! Each step names the birth of its file, by which a log that was put back from a copy of the folder is known.

use std::io;

use serde::de::DeserializeOwned;
use shoal_base::{BrokerId, ClusterId, decode};
use shoal_disk::Disk;

use super::{IDENTITY, Identity, LOG, Step, Stored, Writer, frames, sync_watermark};
use crate::Config;
use crate::log::Run;
use crate::state::{State, unpack};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use the metadata folder ({0}); check the disk and the folder's permissions")]
    Disk(#[from] io::Error),
    #[error(
        "the data folder was written by a newer Shoal (metadata format {0}); run that version or a later one"
    )]
    TooNew(u32),
    #[error(
        "the metadata in the data folder is sound, but was written by another version of Shoal; run that version"
    )]
    Undecodable,
    #[error(
        "the data folder belongs to broker {found}, not {given}; pass --id {found} or another --data-dir"
    )]
    OtherBroker { found: BrokerId, given: BrokerId },
    #[error(
        "the data folder belongs to cluster {found}, not {pinned}; pass another --data-dir or correct the pinned id"
    )]
    OtherCluster { found: ClusterId, pinned: ClusterId },
    #[error(
        "the data folder is empty and a pinned cluster is never founded anew; pass --join with a live member"
    )]
    NobodyToJoin,
    #[error(
        "the metadata folder is missing or empty, but the logs of cluster {0} are there; mount or restore the \
         folder, or pass --join with a live member"
    )]
    OnlyLogs(ClusterId),
    #[error(
        "the metadata folder belongs to cluster {metadata}, but the logs beside it to cluster {logs}; check what \
         is mounted where"
    )]
    OtherLogs { metadata: ClusterId, logs: ClusterId },
    #[error(
        "the metadata in the data folder is destroyed and there is no peer to fetch it from; restore the folder, or pass --join with a live member"
    )]
    Destroyed,
    #[error(
        "the metadata log is damaged and this is the only voter; restore the folder, or pass --take-over {term} \
         to go on without the decisions after entry {kept}"
    )]
    Damaged { term: u64, kept: u64 },
}

pub enum Found {
    Nothing,
    /// It has been in a cluster, so it must not found one, but no longer knows which.
    Ruins,
    Member(Box<(Stored, Writer)>),
}

pub fn recover(config: &Config, disk: &dyn Disk) -> Result<Found, StartError> {
    let names = disk.list()?;
    let read = |name| names.iter().any(|it| it == name).then(|| read_whole(disk, name)).transpose();
    let (identity_file, log_file) = (read(IDENTITY)?, read(LOG)?);
    let spare = identity_file.as_deref().map(|file| &file[file.len() / 2..]);
    let filed = identity_in(identity_file.as_deref())?.or(identity_in(spare)?);
    let logged = identity_in(log_file.as_deref())?;
    let Some(identity) = filed.clone().or(logged) else {
        return match (identity_file.is_some() || log_file.is_some(), config.join.is_empty()) {
            (true, true) => Err(StartError::Destroyed),
            (true, false) => Ok(Found::Ruins),
            (false, true) if config.pinned.is_some() => Err(StartError::NobodyToJoin),
            (false, true) => config.logs_of.map_or(Ok(Found::Nothing), |it| Err(StartError::OnlyLogs(it))),
            (false, false) => Ok(Found::Nothing),
        };
    };
    if identity.broker != config.me.id {
        return Err(StartError::OtherBroker { found: identity.broker, given: config.me.id });
    }
    if let Some(pinned) = config.pinned.filter(|pinned| *pinned != identity.cluster) {
        return Err(StartError::OtherCluster { found: identity.cluster, pinned });
    }
    if let Some(logs) = config.logs_of.filter(|logs| *logs != identity.cluster) {
        return Err(StartError::OtherLogs { metadata: identity.cluster, logs });
    }

    let log_file = log_file.unwrap_or_default();
    let mut rest = log_file.as_slice();
    let snapshot = take_snapshot(&mut rest)?.filter(|state| state.image.cluster == identity.cluster);
    let snapshot_bytes = snapshot.as_ref().map_or(0, |_| log_file.len() - rest.len()) as u64;
    let birth = if snapshot.is_some() { disk.open(LOG)?.birth() } else { None };
    let mut stored = snapshot.map(|state| replay(Stored::at(state), &mut rest, birth)).transpose()?;
    let mut began_as_a_clone = false;
    let mut sound_bytes = stored.as_ref().map_or(0, |_| log_file.len() - rest.len()) as u64;
    let is_alone = identity.contacts.iter().chain(&config.join).all(|address| *address == config.me.address);
    match &mut stored {
        None if is_alone => return Err(StartError::Destroyed),
        None if log_file.is_empty() => {}
        None => tracing::warn!("the metadata log is destroyed; fetching it from peers"),
        Some(stored) => {
            let file = disk.open(LOG)?;
            let mut steps = log_file[snapshot_bytes as usize..sound_bytes as usize].to_vec();
            if frames::find(rest).is_some() {
                let (term, kept) = (stored.hard_state.term, stored.log.end().index);
                if is_alone && config.take_over.is_none_or(|given| given < term) {
                    return Err(StartError::Damaged { term, kept });
                }
                tracing::warn!(kept, "the metadata log is damaged; keeping the entries before the damage");
                stored.hard_state.blank = true;
                stored.past.is_first = false;
                let run = Run { after: stored.log.end(), entries: Vec::new() };
                let step = Step { hard_state: stored.hard_state, run, origin: stored.past.origin() };
                frames::push(&mut steps, &step.encode_for(&*file));
            }
            // The last run may have died between a write and its sync, and we are about to vouch for it.
            // If that sync failed, another would store nothing, so the steps are written again.
            file.write_at(snapshot_bytes, &steps)?;
            sound_bytes = snapshot_bytes + steps.len() as u64;
            if sound_bytes < log_file.len() as u64 {
                // What is cut is the only evidence of damage, until the steps say it.
                file.sync()?;
                file.resize(sound_bytes)?;
            }
            file.sync()?;
            disk.sync_names()?;
            stored.had_later_voters = sync_watermark::knows_of_later_voters(disk, stored);
            stored.has_copied_files = stored.past.is_copy;
            stored.past.is_copy |= stored.had_later_voters;
            (stored.past.line, began_as_a_clone) =
                sync_watermark::inherit(disk, stored, config.me.incarnation).unwrap_or_default();
        }
    }
    let stored = stored.unwrap_or_else(|| Stored::at(State::blank(identity.cluster)));
    let is_filed_twice = filed.is_some() && identity_file.is_some_and(|file| halves_match(&file));
    let writer =
        Writer::new(identity, !is_filed_twice).resuming(snapshot_bytes, sound_bytes, began_as_a_clone);
    Ok(Found::Member(Box::new((stored, writer))))
}

fn read_whole(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    Ok(bytes)
}

fn payload(frame: Option<frames::Frame<'_>>) -> Result<Option<&[u8]>, StartError> {
    match frame {
        Some(frame) if frame.version > frames::VERSION => Err(StartError::TooNew(frame.version)),
        frame => Ok(frame.map(|frame| frame.payload)),
    }
}

/// In the first frame.
fn identity_in(file: Option<&[u8]>) -> Result<Option<Identity>, StartError> {
    decoded(file.and_then(|mut file| frames::take(&mut file)))
}

/// A frame whose checksums hold is no damage, whatever it says, so nothing may be cut or fetched anew on its account.
fn decoded<T: DeserializeOwned>(frame: Option<frames::Frame<'_>>) -> Result<Option<T>, StartError> {
    payload(frame)?.map(|bytes| decode(bytes).map_err(|_| StartError::Undecodable)).transpose()
}

fn halves_match(file: &[u8]) -> bool {
    let (first, spare) = file.split_at(file.len() / 2);
    first == spare
}

/// It follows the log's copy of the identity.
fn take_snapshot(rest: &mut &[u8]) -> Result<Option<State>, StartError> {
    let snapshot = payload(frames::take(rest))?.and(payload(frames::take(rest))?);
    snapshot.map(|bytes| unpack(bytes).map_err(|_| StartError::Undecodable)).transpose()
}

/// Leaves in `rest` what could not be used.
fn replay(mut stored: Stored, rest: &mut &[u8], birth: Option<u64>) -> Result<Stored, StartError> {
    loop {
        let mut beyond = *rest;
        let step = decoded::<Step>(frames::take(&mut beyond))?;
        let fits = |Step { hard_state, run, .. }: &Step| {
            stored.log.position(run.after.index) == Some(run.after)
                && run.is_possible_in(hard_state.term)
                && (stored.hard_state.committed..=run.end().index).contains(&hard_state.committed)
        };
        let Some(Step { hard_state, run, origin }) = step.filter(fits) else { return Ok(stored) };
        stored.log.splice(run);
        stored.hard_state = hard_state;
        stored.past.is_first = origin.is_first;
        stored.past.is_copy =
            origin.is_copy || origin.birth.zip(birth).is_some_and(|(then, now)| then != now);
        *rest = beyond;
    }
}
