//! The tags by which a mirror, a restore or a promotion names its term. See [`MIRROR_TAG`].

use std::collections::BTreeMap;

use bytes::Bytes;
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Admin, Copies, Image, MIRROR_TAG, Operation, Promotions, Stamp, Warrant};

use crate::failure::Failure;
use crate::security::Rights;

/// A term's number is no secret. To act in it takes the right that it takes to begin one.
fn check_right(image: &Image, rights: &Rights) -> Result<(), ErrorCode> {
    rights.on_cluster(image, Operation::Alter)
}

/// Who has sent a change of configs, rights or quotas.
#[derive(Clone, Copy, Default)]
pub(crate) struct Planned(Option<Stamp>);

impl Planned {
    pub fn read(image: &Image, rights: &Rights, tags: &BTreeMap<i32, Bytes>) -> Result<Self, Failure> {
        let Some(tag) = tags.get(&MIRROR_TAG) else { return Ok(Self(None)) };
        let old = uuid::Uuid::from_slice(tag).ok().map(Promotions);
        match (old, Stamp::from_bytes(tag)) {
            (None, None) => Err(ErrorCode::InvalidRequest.into()),
            (Some(_), _) => Self::of(image, rights, None, old),
            (None, stamp) => Self::of(image, rights, stamp, None),
        }
    }

    /// A command from before cluster version 12 names only the `promotions` under which it has planned.
    pub fn of(
        image: &Image,
        rights: &Rights,
        stamp: Option<Stamp>,
        promotions: Option<Promotions>,
    ) -> Result<Self, Failure> {
        if stamp.is_some() || promotions.is_some() {
            check_right(image, rights)?;
        }
        let planned = match (stamp, promotions) {
            (Some(stamp), _) => Copies::check_exist_in(image.version).map(|()| stamp.promotions)?,
            (None, Some(promotions)) => Copies::check_termless_in(image.version).map(|()| promotions)?,
            (None, None) => return Ok(Self(None)),
        };
        if planned != Promotions::of(image.topics().filter_map(|it| Some((it.uuid, it.mirror.as_deref()?)))) {
            let why = "A topic has been promoted since this change was planned.";
            return Err(Failure::new(ErrorCode::PolicyViolation, why));
        }
        Ok(Self(stamp))
    }

    /// The controller checks the stamp.
    pub fn stamp(self, admin: Admin) -> Admin {
        match self.0 {
            Some(stamp) => Admin::Stamped(stamp, Box::new(admin)),
            None => admin,
        }
    }
}

/// Who has sent a commit or a deletion of records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Copier {
    Nobody,
    /// A command from before cluster version 12.
    Termless,
    Under(Warrant),
}

impl Copier {
    pub fn read(image: &Image, rights: &Rights, tags: &BTreeMap<i32, Bytes>) -> Result<Self, Failure> {
        let tag = tags.get(&MIRROR_TAG);
        if tag.is_some() {
            check_right(image, rights)?;
        }
        match tag {
            None => Ok(Self::Nobody),
            Some(tag) if tag.is_empty() => {
                Ok(Copies::check_termless_in(image.version).map(|()| Self::Termless)?)
            }
            Some(tag) => {
                Copies::check_exist_in(image.version)?;
                Ok(Self::Under(Warrant::from_bytes(tag).ok_or(ErrorCode::InvalidRequest)?))
            }
        }
    }
}
