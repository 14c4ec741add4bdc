//! Hosts a share group, which has its name among the consumer groups, and its records in their log.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use shoal_base::{Offset, PartitionId, TopicId};
use shoal_shares::{Beat, Group, Host};

use crate::context::{Context, Output};
use crate::record::Key;
use crate::{Answer, Kind, Outcome, Refusal, State, Summary};

#[derive(Debug)]
pub enum ShareQuestion {
    Beat(Beat),
    Progress,
    Reset(BTreeMap<PartitionId, Offset>),
    /// The progress in these topics.
    Forget(BTreeSet<TopicId>),
}

impl ShareQuestion {
    /// A heartbeat of any kind counts, so that a member of a group that has gone is told to join again.
    pub(crate) fn founds_group(&self) -> bool {
        matches!(self, Self::Beat(_) | Self::Reset(_))
    }
}

pub fn host<T>(cx: &mut Context, group: &mut Group, act: impl FnOnce(&mut Group, &mut Host) -> T) -> T {
    let (now, image, room, topics_version) =
        (cx.now(), cx.world.image, cx.room, cx.world.shared.topics_version);
    // A consumer group draws nothing.
    let random = if group.is_blank() { 0 } else { cx.world.shared.rng.random() };
    let config = image.group_config(cx.group);
    let write = &mut |key: shoal_shares::Key<'_>, value: Option<&[u8]>| cx.write(Key::Share(key), value);
    let result = act(group, &mut Host { now, image, config, topics_version, room, random, write });
    group.deadline().into_iter().for_each(|at| _ = cx.wake_at(at));
    result
}

pub fn decide(cx: &mut Context, group: &mut Group, question: ShareQuestion) -> Outcome {
    let decided = host(cx, group, |group, host| match question {
        ShareQuestion::Beat(beat) => {
            group.beat(host, beat).map(|it| it.map_or(Answer::Done, Answer::ShareBeat))
        }
        ShareQuestion::Progress => Ok(Answer::ShareProgress(
            group.progress(host.image).map(|(id, it)| (id, it.into_owned())).collect(),
        )),
        ShareQuestion::Reset(starts) => group.reset(host, starts).map(|()| Answer::Done),
        ShareQuestion::Forget(topics) => group.forget(host, Some(&topics)).map(Answer::Forgotten),
    });
    decided.map_err(refusal)
}

pub fn refusal(refusal: shoal_shares::Refusal) -> Refusal {
    match refusal {
        shoal_shares::Refusal::OwesLetters => Refusal::OwesLetters,
        shoal_shares::Refusal::UnknownMember => Refusal::UnknownMember,
        shoal_shares::Refusal::Fenced => Refusal::FencedEpoch,
        shoal_shares::Refusal::NotEmpty => Refusal::NotEmpty,
        shoal_shares::Refusal::Full => Refusal::Full,
        shoal_shares::Refusal::Invalid(why) => Refusal::Invalid(why),
    }
}

pub fn tick(cx: &mut Context, group: &mut Group) {
    let owing = host(cx, group, Group::tick);
    cx.turn.outputs.extend(owing.into_iter().map(|id| Output::Reminder(cx.group.to_owned(), id)));
}

pub fn summary(group: &Group) -> Summary {
    let state = if group.has_members() { State::Stable } else { State::Empty };
    Summary { kind: Kind::Share, state, protocol_type: "share".to_owned() }
}
