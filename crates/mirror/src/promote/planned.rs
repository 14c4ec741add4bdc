//! Carries out the [steps of a planned promotion](PlannedStep).
//!
//! A source that cannot be [closed](crate::closing) is only seen to be quiet, before and after.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shoal_base::Offset;
use shoal_cuts::{Planned, PlannedStep};
use shoal_metadata::{Alarm, Closure, Purpose};
use tokio::time::{Instant, sleep_until};

use crate::catalog::Catalog;
use crate::closing::{Closing, cannot_close};
use crate::cluster::objections;
use crate::commits::{self, Ends, Groups, end_in, ends_of, without_ends};
use crate::ends::Key;
use crate::mirror::{Mirror, first_and_count};
use crate::plan::{Plan, alarm_in_words};
use crate::session::{Cutting, Session};

/// For so long the source must take no write.
const QUIET: Duration = Duration::from_secs(2);
const MAY_BE_CLOSED: &str = "the source may be closed; run this again, or `shoal mirror reopen` there";

/// The source and its copies at a cut.
#[derive(Default)]
struct Rest {
    catalog: Catalog,
    keys: Vec<Key>,
    /// The copies' starts and ends.
    starts: Vec<Offset>,
    ends: Vec<Offset>,
    /// The source's.
    groups: Groups,
}

impl Mirror {
    /// Copies the rest first, and waits so long for the source to fall quiet. Gives the topics' names.
    pub async fn promote(
        &mut self,
        patience: Duration,
        may_stay_open: bool,
        mut warn: impl FnMut(String),
    ) -> Result<Vec<String>> {
        let (_, plan) = self.first_look().await?;
        ensure!(
            !plan.copies.is_empty() || plan.orphans().next().is_some(),
            "no topic of that source is mirrored here; run `shoal mirror` first"
        );
        plan.preview.refuse_obstacles()?;
        self.source.upstream(&self.planner.options.selection).await.context("nothing was promoted")?;
        let unfollowed = unfollowed(&plan);
        self.check_nothing_left_behind(&unfollowed).await.context("nothing was promoted")?;
        self.source
            .uncopied()
            .await
            .into_iter()
            .chain(self.target.released_groups().await?)
            .for_each(&mut warn);
        let session = Session::begin(self, &plan, Purpose::Promotion).await?;
        let outcome = session.run(self.promote_in(&session, Instant::now() + patience, may_stay_open)).await;
        session.target.end_term().await;
        let ((rest, stays_open), plan) = (outcome?, session.last_plan());
        drop(session);
        let warning = match stays_open {
            None => self.close_promoted(&plan, &rest.groups).await?,
            stays_open => stays_open,
        };
        let flaws = plan.orphans().flat_map(|it| plan.target.of(it).flaws.values().cloned());
        warning.into_iter().chain(flaws).for_each(&mut warn);
        self.check_unchanged(&plan, rest, warn).await?;
        self.check_nothing_left_behind(&unfollowed).await.context("the other topics are promoted")?;
        Ok(plan.copies.keys().chain(plan.orphans().map(|it| &it.name)).cloned().collect())
    }

    async fn check_nothing_left_behind(&self, keys: &[Key]) -> Result<()> {
        let left = if keys.is_empty() { Vec::new() } else { self.left_behind(keys).await? };
        let Some(first) = left.first() else { return Ok(()) };
        bail!(
            "{}. Delete such a topic here to have it copied again, or leave it out with --exclude",
            first_and_count(first, left.len())
        )
    }

    /// Gives the last cut, and any warning that the source stays open.
    async fn promote_in(
        &self,
        session: &Session,
        give_up: Instant,
        may_stay_open: bool,
    ) -> Result<(Rest, Option<String>)> {
        let closing = Closing { source: &self.source, target: &session.target, may_stay_open };
        let (mut planned, mut cutting) = (Planned::default(), Cutting::default());
        let (mut rest, mut closed, mut stays_open) = (Rest::default(), None, None);
        loop {
            let outcome = match planned.step() {
                PlannedStep::TakeCut => {
                    let quiet_until = Instant::now() + if closed.is_none() { QUIET } else { Duration::ZERO };
                    let taken = self.come_to_rest(session, &mut cutting).await.map(|it| rest = it);
                    sleep_until(quiet_until).await;
                    taken
                }
                PlannedStep::Look => match self.look_again(session, &rest, closed.as_ref()).await {
                    Ok(objection) => {
                        planned.handle_look(objection, Instant::now() < give_up);
                        continue;
                    }
                    Err(error) => Err(error),
                },
                PlannedStep::Close => {
                    closing.close(closed.insert(rest.keys.clone())).await.map(|it| stays_open = it)
                }
                PlannedStep::Reopen => {
                    Ok(closing.open(&closed.take().unwrap_or_default()).await.context(MAY_BE_CLOSED)?)
                }
                PlannedStep::Promote => match self.promote_copies(session).await {
                    Err(error) if stays_open.is_none() => return Err(error.context(MAY_BE_CLOSED)),
                    outcome => Ok(outcome?),
                },
                PlannedStep::Done => return Ok((rest, stays_open)),
                PlannedStep::Refuse(words) => bail!("nothing was promoted: {words}"),
            };
            match outcome {
                Ok(()) => planned.handle_done(),
                Err(error) => planned.handle_failure(format!("{error:#}")),
            }
        }
    }

    async fn come_to_rest(&self, session: &Session, cutting: &mut Cutting) -> Result<Rest> {
        session.catch_up(cutting).await?;
        let flaws = session.audit().await?;
        ensure!(flaws.is_empty(), "{}", flaws.join("; "));
        let plan = session.last_plan();
        if let Some(words) =
            alarm_in_words(plan.catalog.alarm).filter(|_| plan.catalog.alarm == Alarm::Decisions)
        {
            bail!(words);
        }
        let mirrored = self.target.mirrored().await?;
        let copies = plan.held().filter_map(|(it, ..)| mirrored.topics.get(&it.name));
        let verdict = mirrored.verdict(copies.filter(|it| !mirrored.of(it).damaged.is_empty()));
        ensure!(verdict.objections.is_empty(), objections(&verdict));
        let keys = plan.mirrored();
        let (starts, ends) =
            self.target.locate_all(&keys).await?.iter().map(|it| (it.bounds.start, it.bounds.end)).unzip();
        Ok(Rest { catalog: plan.catalog.clone(), keys, starts, ends, groups: cutting.groups.clone() })
    }

    /// Gives any reason not to promote. These partitions have been `closed`.
    async fn look_again(
        &self,
        session: &Session,
        rest: &Rest,
        closed: Option<&Vec<Key>>,
    ) -> Result<Option<String>> {
        if let Some(objection) = self.objection(&rest.keys, &rest.ends, &rest.groups).await? {
            return Ok(Some(objection));
        }
        let plan = self.writing_to(self.target.clone()).look().await?.1;
        Ok(if let Some(key) = session.undrained(&session.last_plan().held_keys()) {
            Some(format!("the source is still committing transactions in {key}; stop its producers"))
        } else if !rest.catalog.outline().has_all_of(&plan.outline)
            || closed.is_some_and(|it| *it != rest.keys)
        {
            Some("the source is still gaining topics or partitions".into())
        } else {
            plan.pending().first().map(|step| format!("the source is still being changed: {step}"))
        })
    }

    /// Also those whose topics are gone from the source. No cut would come for them, and their groups would wait for ever.
    async fn promote_copies(&self, session: &Session) -> Result<()> {
        let plan = session.last_plan();
        let keys = &plan.held_keys();
        let renewed = session.target.topics_to_renew(keys, &self.planner.options.selection).await?;
        let copies = plan.copies.values().filter(|(_, copy)| !copy.mirror.is_promoted);
        let copies = Vec::from_iter(
            copies.map(|(topic, copy)| (copy, topic.epoch)).chain(plan.orphans().map(|it| (it, 0))),
        );
        session.target.promote_copies(&copies, keys, |copy| renewed.contains(&copy.name)).await
    }

    /// Fails if the source has taken anything since the last cut, as one that is not closed may.
    async fn check_unchanged(&self, plan: &Plan, rest: Rest, mut warn: impl FnMut(String)) -> Result<()> {
        const PROMOTED: &str = "the topics are promoted, but";
        let (Rest { catalog, keys, starts, ends, groups }, source) = (rest, &self.source);
        let (now_starts, now_ends): (Vec<_>, Vec<_>) =
            source.locate_all(&keys).await?.iter().map(|it| (it.bounds.start, it.bounds.end)).unzip();
        if let Some(key) = moved(&keys, &ends, &now_ends) {
            bail!("{PROMOTED} {key} has since been written to at the source, and those records are not here");
        }
        let later = Vec::from_iter(starts.iter().zip(now_starts).map(|(&ours, theirs)| ours.max(theirs)));
        if let Some(key) = moved(&keys, &starts, &later) {
            warn(format!("the source has just expired or deleted records of {key}, which are still here"));
        }
        let now = source.catalog(&self.planner.options.selection, catalog.access.is_some()).await?;
        ensure!(
            plan.outline.has_all_of(&now.outline()),
            "{PROMOTED} the source has since gained partitions, which are not here"
        );
        if let Some(what) = now.change_since(&catalog, &keys.iter().map(|it| &*it.topic.text).collect()) {
            bail!("{PROMOTED} the source has since changed {what}; make that change here too");
        }
        if let Some(group) = has_committed(&source.groups().await?, &groups, &keys) {
            bail!(
                "{PROMOTED} group {group:?} has since committed at the source; set its offsets here with `shoal group seek`"
            );
        }
        Ok(())
    }

    /// Closes what earlier promotions have left open, or gives the reason. The source had the `earlier` groups a while ago.
    async fn close_promoted(&self, plan: &Plan, earlier: &Groups) -> Result<Option<String>> {
        const PARTED: &str =
            "some topics were promoted by force, or have been written to there since their promotion";
        let mut keys = plan.keys(|_, copy| copy.mirror.is_promoted);
        if keys.is_empty() {
            return Ok(None);
        }
        // Those that are not whole here may be in use there.
        let has_all = self.left_behind(&keys).await?.is_empty();
        let whole = plan.keys(|_, copy| has_all && !plan.target.of(copy).is_sealed);
        let closing = Closing { source: &self.source, target: &self.target, may_stay_open: true };
        let (closures, named) = (closing.closures(&keys).await?, &self.planner.options.selection.included);
        let has = |key: &Key, closure| closures.get(&key.topic.source_id) == Some(&closure);
        keys.retain(|key| !has(key, Closure::Closed));
        let spared = |key: &Key| match &key.topic.text {
            _ if whole.binary_search(key).is_err() => Some(PARTED.to_owned()),
            name if has(key, Closure::Reopened) && named.iter().all(|it| it.trim() != name) => {
                Some(format!("{name} has been reopened there, and --topics does not name it"))
            }
            _ => None,
        };
        let why_spared = keys.iter().find_map(spared).as_deref().map(cannot_close);
        keys.retain(|key| spared(key).is_none());
        let ends = self.target.ends_at_promotion(&keys).await?;
        if let Some(objection) = self.objection(&keys, &ends, earlier).await? {
            return Ok(Some(cannot_close(&objection)));
        }
        let closed =
            async { Ok((closing.close(&keys).await?, self.objection(&keys, &ends, earlier).await?)) };
        match closed.await {
            Ok((stays_open, None)) => {
                let sources = keys.iter().map(|key| plan.copies[&key.topic.text].1.mirror.source.clone());
                let sources = BTreeSet::from_iter(sources.filter(|_| stays_open.is_none()));
                self.target.call_off(sources.into_iter().collect(), false).await?;
                Ok(stays_open.or(why_spared))
            }
            outcome => {
                closing.open(&keys).await.context(MAY_BE_CLOSED)?;
                outcome.map(|(_, objection)| objection.as_deref().map(cannot_close))
            }
        }
    }

    /// Why the source is still in use. The copies have these ends, and the source had the `earlier` groups a while ago.
    async fn objection(&self, keys: &[Key], ends: &[Offset], earlier: &Groups) -> Result<Option<String>> {
        // In this order, a transaction that commits meanwhile shows in one of them.
        let (pending, groups) =
            (self.source.group_in_transaction(keys).await?, self.source.groups_with_members().await?);
        let (stable, located) =
            (self.source.last_stable_offsets(keys).await?, self.source.locate_all(keys).await?);
        let starts = Vec::from_iter(located.iter().map(|it| it.bounds.start));
        let by_name = |offsets: &[Offset]| ends_of(keys, offsets.iter().copied());
        Ok(if let Some(key) = moved(keys, ends, &Vec::from_iter(located.iter().map(|it| it.bounds.end))) {
            Some(format!("{key} is still being written to at the source; stop its producers"))
        } else if let Some(key) = moved(keys, ends, &self.source.log_ends(keys).await?) {
            Some(format!(
                "{key} has records that the source does not serve yet; stop its producers, and bring its replicas back in sync"
            ))
        } else if let Some(key) = moved(keys, ends, &stable) {
            Some(format!("{key} has an open transaction at the source; end it, or let it time out"))
        } else if let Some(group) = pending {
            Some(format!(
                "group {group:?} has offsets in an open transaction at the source; end it, or let it time out"
            ))
        } else if let Some(group) = still_reading(&groups, &by_name(&starts), &by_name(ends)) {
            Some(format!(
                "group {group:?} has members at the source, and records left to read; stop them, or let them finish"
            ))
        } else {
            let committing = has_committed(&groups, earlier, keys);
            committing.map(|group| {
                format!("group {group:?} is still committing at the source; stop it, or let it finish")
            })
        })
    }
}

/// The partitions that were promoted earlier, and whose home may still be the source: those of a drill, or of a move that was called off.
fn unfollowed(plan: &Plan) -> Vec<Key> {
    let called_off = BTreeSet::from_iter(&plan.moves.called_off);
    plan.keys(|_, copy| plan.target.may_be_drilled(copy) || called_off.contains(&copy.name))
}

/// Any group with a commit in these partitions that it did not have `earlier`.
fn has_committed(groups: &Groups, earlier: &Groups, keys: &[Key]) -> Option<String> {
    let earlier = commits::wanted(earlier, &Groups::new(), &without_ends(keys));
    commits::lacking(groups, &earlier, &without_ends(keys)).into_keys().next()
}

fn moved(keys: &[Key], before: &[Offset], after: &[Offset]) -> Option<String> {
    let moved = Vec::from_iter(
        keys.iter().zip(before.iter().zip(after)).filter(|(_, (before, after))| before != after),
    );
    moved.first().map(|(key, _)| first_and_count(key, moved.len()))
}

/// What such a group commits later would not be copied.
fn still_reading<'a>(groups: &'a Groups, starts: &Ends, ends: &Ends) -> Option<&'a String> {
    let is_behind = |group: &commits::Group| {
        let assigned =
            group.assigned.iter().flat_map(|(topic, indexes)| indexes.iter().map(move |&it| (topic, it)));
        assigned.chain(group.all().map(|(topic, index, _)| (topic, index))).any(|(topic, index)| {
            end_in(ends, topic, index)
                > group.get(topic, index).map(|it| it.offset).or(end_in(starts, topic, index))
        })
    };
    groups.iter().find(|(_, group)| group.has_members && is_behind(group)).map(|(name, _)| name)
}

#[cfg(test)]
mod tests {
    use shoal_metadata::Move;

    use super::*;
    use crate::catalog::Topic;
    use crate::cluster::Mirrored;

    /// `journal/bugs/move-that-names-a-drills-topic-passes-over-it.md`
    #[test]
    fn a_move_compares_the_topic_of_a_drill_although_it_chooses_no_other() {
        let mut plan = Plan::default();
        plan.target = Mirrored::with(&[("u", true)], 5);
        let topic = Topic { partitions: 2, ..Topic::default() };
        plan.copies.insert("u".into(), (topic, plan.target.topics["u"].clone()));
        assert_eq!(unfollowed(&plan).len(), 2);
        plan.target.view.moves.insert("far/u".into(), Move::TakenOver);
        assert!(unfollowed(&plan).is_empty());
    }
}
