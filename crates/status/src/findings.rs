//! Numbers into sentences: is it taking writes, what is wrong, and must anyone act?

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{BrokerId, PartitionId, Stall};
use shoal_metadata::words::{self, count};
use shoal_metadata::{Broker, BrokerState, Event, EventKind, Image, NameHold, Racks, Task, Topic};

use crate::{BrokerStatus, Counts, Finding, Health, ObjectStore, ShownState, Viewpoint};

pub fn verdict(from: Viewpoint<'_>, partitions: Counts, brokers: &[BrokerStatus]) -> (Health, String) {
    let refusing = partitions.offline + partitions.read_only;
    if !from.registered {
        (Health::Failing, format!("Broker {} is not serving yet.", from.me))
    } else if from.quorum.controller.is_none() {
        let writes = match from.image.settings().writes_need_controller {
            _ if from.rights_have_lapsed => {
                "It turns users away, since their rights may have been taken back"
            }
            true => "It refuses writes",
            false => "Only partitions whose in-sync copies are all up take writes",
        };
        (Health::Failing, format!("Broker {} reaches no controller. {writes}.", from.me))
    } else if from.cannot_commit {
        (
            Health::Failing,
            "The controller's decisions do not commit, so no failure would be repaired.".to_owned(),
        )
    } else if refusing > 0 {
        let are = if refusing > partitions.unvouched { "are" } else { "may be" };
        (Health::Failing, format!("Writes {are} refused on {}.", share(refusing, partitions)))
    } else if let overdue @ [_, ..] = &with_overdue_writes(from)[..] {
        (Health::Failing, format!("Writes are refused on some partitions of {}.", words::brokers(overdue)))
    } else if let Some((what, _)) = unreadable_coordinators(from).next() {
        (Health::Failing, format!("Some {what} are refused, because their coordinator cannot read its log."))
    } else if from.image.brokers().any(|it| it.refusals.evicted && it.is_live()) {
        (
            Health::Degraded,
            "Some writes have lately been refused, because their producers were forgotten.".to_owned(),
        )
    } else if undemoted_stall(from).is_some() {
        (Health::Degraded, format!("Broker {} does not keep up, and its clients may be waiting.", from.me))
    } else if from.image.losses().open() > 0 {
        (Health::Degraded, "Every partition takes writes, but acknowledged records may be lost.".to_owned())
    } else if !with_damage(from.image).is_empty() {
        (Health::Degraded, "Every partition takes writes, but some copies are damaged.".to_owned())
    } else if partitions.short > 0 || brokers.iter().any(is_ailing) || lacks_voters(from) {
        (Health::Degraded, "Every partition takes writes, but with less to spare.".to_owned())
    } else if let Some(headline) = ObjectStore::of(from.image).and_then(|store| store.headline()) {
        (Health::Degraded, headline.to_owned())
    } else if brokers.iter().any(|broker| broker.clock_ahead_ms.is_some() || broker.clock_disputed) {
        (Health::Degraded, "Every partition takes writes, but the brokers' clocks disagree.".to_owned())
    } else if brokers.iter().any(|broker| broker.hook_fails) {
        (Health::Degraded, "Every partition takes writes, but floating addresses may not move.".to_owned())
    } else if cramped_logs(from.image).next().is_some() {
        (Health::Degraded, "Every partition takes writes, but compaction lacks room.".to_owned())
    } else if !unheard(from.image).is_empty() {
        (Health::Degraded, "Every partition takes writes, but nothing expires or is compacted.".to_owned())
    } else if !from.without_udp.is_empty() {
        (Health::Degraded, "Every partition takes writes, but UDP is blocked between brokers.".to_owned())
    } else {
        (Health::Healthy, "Every partition takes writes, and has all its copies.".to_owned())
    }
}

/// A serious stall of the broker that answers, which the cluster has not acted on.
fn undemoted_stall(from: Viewpoint<'_>) -> Option<Stall> {
    let is_demoted = matches!(from.image.broker_state(from.me), Some(BrokerState::Demoted(_)));
    from.stall.filter(|stall| stall.is_serious() && !is_demoted)
}

/// Those that are down, and have not said since a blackout whether they know of lost decisions.
fn unheard(image: &Image) -> Vec<BrokerId> {
    image.unheard().iter().copied().filter(|&it| !image.is_live(it)).collect()
}

fn cramped_logs(image: &Image) -> impl Iterator<Item = String> {
    let logs =
        image.cramped_logs.iter().filter(|&(&id, &log)| image.is_live(id) && image.partition(log).is_some());
    logs.map(|(id, &log)| format!("broker {id} has no room to compact {}", words::partitions(image, &[log])))
}

fn with_overdue_writes(from: Viewpoint<'_>) -> Vec<BrokerId> {
    let refuses = |it: &Broker| it.refusals.overdue || it.id() == from.me && from.refuses_overdue_writes;
    from.image.brokers().filter(|broker| broker.is_live() && refuses(broker)).map(Broker::id).collect()
}

/// What they coordinate, and who they are.
fn unreadable_coordinators(from: Viewpoint<'_>) -> impl Iterator<Item = (&'static str, Vec<BrokerId>)> {
    let brokers = |on_record: fn(&Broker) -> bool, is_own: bool| {
        let live = from.image.brokers().filter(|it| it.is_live());
        Vec::from_iter(live.filter(|it| on_record(it) || is_own && it.id() == from.me).map(Broker::id))
    };
    let groups = brokers(|it| it.refusals.groups, from.cannot_read_groups);
    let transactions = brokers(|it| it.refusals.transactions, from.cannot_read_transactions);
    [("groups", groups), ("transactions", transactions)].into_iter().filter(|(_, ids)| !ids.is_empty())
}

/// Whether the brokers are enough to survive the loss of one, and the voters are not.
fn lacks_voters(from: Viewpoint<'_>) -> bool {
    from.quorum.voters.len() < 3 && from.image.brokers().filter(|it| it.may(Task::FillGap)).count() >= 3
}

/// A broker that is down may have repaired its damage for all we know, and is reported as down.
fn with_damage(image: &Image) -> Vec<&Broker> {
    image.brokers().filter(|broker| broker.is_live() && broker.unreadable.copies > 0).collect()
}

/// A repair may take less time than anybody needs to look. This is the last finding, if it is of the day before the newest event.
fn recent_damage(image: &Image) -> Option<&Event> {
    const DAY_MS: i64 = 86_400_000;
    let since = image.events().next_back()?.unix_ms.saturating_sub(DAY_MS);
    image.events().rfind(|event| event.kind == EventKind::Damage && event.unix_ms >= since)
}

/// A drained broker is meant to be stopped.
fn is_ailing(broker: &BrokerStatus) -> bool {
    broker.state != ShownState::Up && !(broker.draining && broker.copies == 0)
}

fn share(some: usize, Counts { total, .. }: Counts) -> String {
    match some == total && total > 1 {
        true => format!("all {}", count(total, "partition")),
        false => format!("{} of {}", words::number(some), count(total, "partition")),
    }
}

pub fn list(from: Viewpoint<'_>, partitions: Counts, brokers: &[BrokerStatus]) -> Vec<Finding> {
    let mut findings = Vec::new();
    let mut found = |what: String, advice: &str| {
        findings.push(Finding { what: sentence(&what), advice: advice.to_owned() });
    };
    if let Some(Stall { work, lasted, .. }) = undemoted_stall(from).filter(|_| from.registered) {
        found(
            format!("broker {} has been too slow at {} for {} s", from.me, work.in_words(), lasted.as_secs()),
            "It is demoted unless most voters are slow too. If other brokers say the same, look for overload or shared storage.",
        );
    }
    if !from.registered || from.quorum.controller.is_none() {
        let waiting = match from.quorum.controller {
            Some(_) => from.waiting.unwrap_or("waiting to be registered by the controller"),
            None => from.waiting.unwrap_or("waiting for a controller to be elected"),
        };
        found(format!("it is {waiting}"), "If other brokers say the same, start those that are missing.");
        return findings;
    }

    if let Some(controller) = from.quorum.controller.filter(|_| from.cannot_commit) {
        found(
            format!("the voters answer broker {controller}, the controller, but too few store its decisions"),
            "Read the voters' logs, and look at their disks.",
        );
    }
    for (what, ids) in unreadable_coordinators(from) {
        found(
            format!(
                "{} cannot read a record in the log of some {what}, and can serve none of those",
                words::brokers(&ids)
            ),
            "The broker's log names the partition. If a later release wrote the record, run that release. Otherwise keep the data folders, and report a bug.",
        );
    }
    let losses = from.image.losses();
    if let Some(newest) = losses.texts().next_back() {
        let alarms = count(losses.open() as usize, "loss alarm");
        found(
            format!("{alarms}, of which the newest is: {newest}"),
            "`shoal losses` lists them. The cluster is not called healthy until you acknowledge them.",
        );
    }
    if losses.are_settings_in_doubt() {
        found(
            "nothing expires or is compacted, since settings may have gone back".to_owned(),
            "Disks fill meanwhile. Check each topic's retention and cleanup.policy, and `shoal settings`; then run `shoal losses acknowledge`.",
        );
    }
    let unheard = unheard(from.image);
    if !unheard.is_empty() && !losses.are_settings_in_doubt() && partitions.offline == 0 {
        let ids = Vec::from_iter(unheard.iter().map(BrokerId::to_string)).join(" ");
        found(
            format!(
                "nothing expires or is compacted without word from {} since the blackout",
                words::brokers(&unheard)
            ),
            &format!(
                "Disks fill meanwhile. Bring back what is missing, or, if no voter's disk was put back to a snapshot, give `shoal gone {ids}`."
            ),
        );
    }
    ObjectStore::of(from.image).into_iter().for_each(|store| store.list_findings(from.image, &mut found));
    for log in cramped_logs(from.image) {
        found(log, "Replaced and deleted values stay until its disk has room for a copy of one segment.");
    }
    let damaged = with_damage(from.image);
    if !damaged.is_empty() {
        let copies = damaged.iter().map(|broker| broker.unreadable.copies as usize).sum();
        let ids: Vec<_> = damaged.iter().map(|broker| broker.id()).collect();
        let advice = match damaged.iter().all(|broker| broker.unreadable.lost.is_empty()) {
            true => {
                "It mends itself, given another copy that is up and room for one segment. The broker's log names the files."
            }
            false => {
                "No copy has some of the records, and readers and new copies stop there. `shoal losses` names the offsets. To give them up for good, set unclean.record.skip.enable on their topic."
            }
        };
        found(format!("damage in {} on {}", count(copies, "partition log"), words::brokers(&ids)), advice);
    }
    if let Some(event) = recent_damage(from.image).filter(|_| partitions.short + partitions.read_only > 0) {
        found(
            format!("a disk has lately given damaged records: {}", event.text),
            "Damage that is not listed here has been mended. Look at that disk once the missing copies are back.",
        );
    }
    if partitions.moving > 0 && from.image.partitions().any(|(_, partition)| partition.is_narrowing()) {
        found(
            "a move to fewer copies waits until one that stays has been read through".to_owned(),
            "It ends by itself. Damage must first be mended, which may need a broker that is down. If that is gone for good, unclean.record.skip.enable gives the damaged records up.",
        );
    }
    if partitions.offline > 0 {
        let awaited = Vec::from_iter(from.image.awaited().into_keys());
        if !awaited.is_empty() {
            let ids = Vec::from_iter(awaited.iter().map(BrokerId::to_string)).join(" ");
            found(
                format!("restarted copies wait for {}, which may hold more", words::brokers(&awaited)),
                &format!(
                    "Bring back what is missing, or go on without it: `shoal gone {ids}`. That loses any acknowledged write that the other disks have forgotten, as after a return to a snapshot."
                ),
            );
        }
        let leaderless = from.image.partitions().filter(|(_, partition)| partition.leader.is_none());
        let held = from.image.unheard_could_hold();
        let (only_awaits, id) = leaderless
            .map(|(id, it)| (it.smallest_isr() <= held || !from.image.awaited_by(it).is_empty(), id))
            .min()
            .expect("it was counted");
        let (name, why) = (words::partitions(from.image, &[id]), from.image.waiting_for(id));
        found(
            format!(
                "no leader for {}; {name} is {}",
                count(partitions.offline, "partition"),
                why.unwrap_or_default()
            ),
            match only_awaits {
                true => "They can be neither written nor read meanwhile.",
                false if crate::Leaderless::holders(from.image, id).all(|it| from.image.is_live(it)) => {
                    "Every broker with a copy is up. If this lasts, `shoal force-leader` shows what going on would lose."
                }
                false => {
                    "Start the missing brokers. If they are gone for good, `shoal force-leader` shows what would be lost."
                }
            },
        );
        let leaderless = from.image.partitions().filter(|(_, partition)| partition.leader.is_none());
        let blank: BTreeSet<_> = leaderless.flat_map(|(_, partition)| partition.blank()).collect();
        if !blank.is_empty() {
            found(
                format!(
                    "{} came back with an empty or a different disk",
                    words::brokers(&Vec::from_iter(blank))
                ),
                "If the old disk was only not mounted: stop the broker, mount it, and start the broker again.",
            );
        }
    }
    if partitions.out_of_space > 0 {
        found(
            format!(
                "too few copies with disk space to take writes on {}",
                count(partitions.out_of_space, "partition")
            ),
            "Delete a topic, shorten retention or grow the disks. The first two work with no byte free.",
        );
    }
    let out_of_sync = partitions.read_only - partitions.out_of_space - partitions.unvouched;
    if out_of_sync > 0 {
        found(
            format!("too few copies in sync to take writes on {}", count(out_of_sync, "partition")),
            "Bring back a broker that holds a copy. Until it has caught up, reads too may stop short of the end.",
        );
    }
    if partitions.unvouched > 0 {
        found(
            format!(
                "writes depend on a restarted or damaged copy on {}",
                count(partitions.unvouched, "partition")
            ),
            "They wait while it catches up. A damaged copy takes writes, and is mended from any copy that is up.",
        );
    }
    let overdue = with_overdue_writes(from);
    if !overdue.is_empty() && partitions.read_only == 0 {
        found(
            format!("every write is overdue on some partitions that are led by {}", words::brokers(&overdue)),
            "Look at the disks and the network of the leaders and their followers. If one broker is to blame, stop it.",
        );
    }

    let wait = from.image.settings().rebuild_after.as_secs();
    let mut demoted = BTreeMap::<_, Vec<_>>::new();
    for broker in from.image.brokers() {
        let work = match broker.health.broker_state {
            BrokerState::Demoted(work) => work.in_words(),
            BrokerState::Slow(_) => "answering its peers",
            _ => continue,
        };
        demoted.entry(work).or_default().push(broker.id());
    }
    for (work, ids) in demoted {
        let who = subject(brokers, |broker| ids.contains(&BrokerId(broker.id))).expect("they are brokers");
        found(
            format!("{who} demoted for being too slow at {work}"),
            &format!(
                "Look at the disk, processor and network. Service resumes by itself, or copies are rebuilt after {wait} s."
            ),
        );
    }
    for broker in from.image.brokers() {
        if let Some(lag) = broker.health.broker_state.lag() {
            found(
                format!("broker {} lags: {lag}", broker.id()),
                "Writes do not wait for it where two other copies are in sync, so they have one copy less to spare.",
            );
        }
    }
    if from.image.budget().is_paused {
        found(
            "reactions to slowness and uneven load are paused, because their budget is spent".to_owned(),
            "Failover goes on, and they resume within 5 minutes. `shoal events` shows what spent it. On noisy machines, raise slow.broker.wait.ms.",
        );
    }
    if let Some(who) = subject(brokers, |broker| broker.state == ShownState::Up && broker.hold_down_s > 0) {
        found(
            format!("{who} held down after a lapse"),
            "It holds its copies, and gets leaderships and new work once it has served for a while. A restart ends that wait.",
        );
    }
    let come_back = format!(
        "Start what is down, and it catches up by itself. After {wait} s its copies are rebuilt wherever racks allow."
    );
    let catch_up = match partitions.offline {
        0 => "There is nothing to do.",
        _ => "A copy cannot catch up while its partition has no leader.",
    };
    for (state, what, advice) in [
        (ShownState::Dead, "dead", come_back.as_str()),
        (ShownState::Stopped, "stopped", &come_back),
        (
            ShownState::Full,
            "out of disk space",
            "Free some space or shorten retention; service resumes by itself.",
        ),
        (ShownState::CatchingUp, "catching up", catch_up),
    ] {
        if let Some(who) = subject(brokers, |broker| broker.state == state && is_ailing(broker)) {
            found(format!("{who} {what}"), advice);
        }
    }
    if lacks_voters(from) {
        found(
            format!("the cluster has only {}", count(from.quorum.voters.len(), "voter")),
            "More are added by themselves. Restart no broker until then.",
        );
    }
    if let Some(silent) = voters_that_may_only_be_cut_off(from) {
        found(
            format!("no voter can be spared, and {} may only be cut off", words::brokers(&silent)),
            "Restart no other broker meanwhile: that can stop writes, and a power cut would leave no controller until `shoal gone`. If it is dead, set silent.voter.wait.ms=0.",
        );
    }
    if partitions.short > 0 {
        let what = format!("a copy is missing from {}", share(partitions.short, partitions));
        let advice = match losses.open() {
            0 => "No acknowledged write is lost, but another failure could stop writes there.",
            _ => "Another failure could stop writes there.",
        };
        found(what, advice);
    }
    let irreplaceable = brokers.iter().filter(|broker| broker.irreplaceable);
    let irreplaceable: Vec<_> = irreplaceable.map(|broker| BrokerId(broker.id)).collect();
    if !irreplaceable.is_empty() {
        found(
            format!("there is no room to rebuild or drain the copies of {}", words::brokers(&irreplaceable)),
            &format!(
                "Shorten retention, grow the disks or add brokers. No move makes a disk more than {}% full.",
                from.image.settings().move_disk_percent
            ),
        );
    }
    let is_stuck = |hold: &NameHold| {
        hold.awaits_replaced(from.image) || hold.awaited(from.image).iter().any(|&id| !from.image.is_live(id))
    };
    if let Some((name, hold)) = from.image.deleted_names().holds().find(|(_, hold)| is_stuck(hold)) {
        found(
            format!("the deleted topic {name} may live on at {}", hold.whereabouts(from.image)),
            "Its name cannot be used again until they have heard of the deletion. If they are surely stopped, set unclean.topic.recreation.enable.",
        );
    }
    let keepers = from.image.brokers().filter(|broker| broker.set_aside != Default::default());
    let keepers: Vec<_> = keepers.map(|broker| broker.id()).collect();
    if !keepers.is_empty() {
        found(
            format!("records that left their logs are set aside on {}", words::brokers(&keepers)),
            "`shoal losses` counts the files, and `shoal losses read` prints one. They stay until you remove them.",
        );
    }
    if let Some(who) = subject(brokers, |broker| broker.hook_fails) {
        found(
            format!("{who} failing to add or remove floating addresses"),
            "The broker's log has the reason. Meanwhile others are preferred as heirs, and a restart may keep it out of service.",
        );
    }
    if !from.without_udp.is_empty() {
        found(
            format!("UDP does not pass between broker {} and {}", from.me, words::brokers(from.without_udp)),
            "Open the peer port for UDP. Meanwhile the brokers watch each other by TCP, where a lost packet delays more.",
        );
    }
    let refuses = |id| from.image.broker(BrokerId(id)).is_some_and(|it| it.refusals.evicted && it.is_live());
    if let Some(who) = subject(brokers, |broker| refuses(broker.id)) {
        found(
            format!("{who} refusing some writes after evicting producers"),
            "Their senders cannot know whether they were stored. Look for a client that makes many producers, or raise producer.state.max.bytes.",
        );
    }
    if let Some(what) = wrong_clocks(brokers) {
        found(what, "Set it right. Meanwhile timestamps go by the other brokers' clocks.");
    }
    if brokers.iter().any(|broker| broker.clock_disputed) {
        found(
            "no majority of the voters' clocks agree on the date".to_owned(),
            "Set them right. Nothing is deleted early, but timestamps that brokers give may be wrong.",
        );
    }
    if let Some(who) = subject(brokers, |broker| broker.draining && broker.copies > 0) {
        found(format!("{who} being drained"), "`shoal drain ID` shows how far it has come.");
    }
    if let Some(who) =
        subject(brokers, |broker| broker.draining && broker.copies == 0 && broker.state.is_live())
    {
        found(format!("{who} drained"), "Stop the process, and the cluster forgets it.");
    }
    if let Some(who) = subject(brokers, |broker| broker.in_maintenance) {
        found(format!("{who} in maintenance"), "`shoal maintenance end ID` gives a broker its work back.");
    }
    if let Some(what) = topics_without_spare(from.image) {
        found(format!("{what} {}", words::STOPS_IN_A_RESTART), words::AGAINST_STOPS_IN_A_RESTART);
    }
    if let Some(what) = partitions_in_too_few_racks(from.image) {
        found(
            format!("the replicas of {what} were placed by hand, and could be in more racks"),
            "One rack's loss may stop their writes. `shoal topic move` spreads them.",
        );
    }
    findings
}

/// The balancer spreads all others by itself.
fn partitions_in_too_few_racks(image: &Image) -> Option<String> {
    let racks = Racks::of(image);
    let pinned = image
        .topics()
        .flat_map(|topic| topic.pinned.iter().map(|&index| PartitionId { topic: topic.id, index }));
    let is_crowded = |id: &PartitionId| {
        image.partition(*id).is_some_and(|it| !racks.crowdings(&Vec::from_iter(it.destination())).is_empty())
    };
    let crowded = Vec::from_iter(pinned.filter(is_crowded));
    (!crowded.is_empty()).then(|| words::partitions(image, &crowded))
}

/// A topic of one replica surprises nobody by stopping, and neither does any topic of a cluster that has no third broker.
fn topics_without_spare(image: &Image) -> Option<String> {
    let stops = |topic: &&Topic| {
        topic.partitions.front().is_some_and(|it| topic.has_no_spare(it) && it.destination().count() > 1)
    };
    let mut topics = image.topics().filter(|it| !it.widens() && image.brokers().count() > 2).filter(stops);
    let first = &topics.next()?.name;
    Some(match topics.count() {
        0 => format!("the topic {first}"),
        more => format!("the topic {first}, like {more} more,"),
    })
}

/// Those that are fenced, if a bare majority remains and has no anchors with which to survive a crash.
fn voters_that_may_only_be_cut_off(from: Viewpoint<'_>) -> Option<Vec<BrokerId>> {
    let voters = || from.quorum.voters.iter().map(|voter| voter.id);
    let is_fenced = |id: &BrokerId| {
        from.image.broker(*id).is_some_and(|broker| broker.health.broker_state == BrokerState::Fenced)
    };
    let (live, fenced) =
        (voters().filter(|id| from.image.is_live(*id)), Vec::from_iter(voters().filter(is_fenced)));
    let is_bare_majority = live.count() == voters().count() / 2 + 1;
    (is_bare_majority && from.quorum.anchors.is_empty() && !fenced.is_empty()).then_some(fenced)
}

/// Names the clock that is furthest off, and the other brokers whose clocks are wrong.
fn wrong_clocks(brokers: &[BrokerStatus]) -> Option<String> {
    let wrong = brokers.iter().filter_map(|broker| Some((BrokerId(broker.id), broker.clock_ahead_ms?)));
    let (worst, ahead_ms) = wrong.clone().max_by_key(|(_, ahead_ms)| ahead_ms.unsigned_abs())?;
    let others: Vec<_> = wrong.map(|(id, _)| id).filter(|&id| id != worst).collect();
    let what = format!("the clock of broker {worst} is {}", words::clock_error(ahead_ms));
    Some(if others.is_empty() {
        what
    } else {
        format!("{what}, and that of {} is wrong too", words::brokers(&others))
    })
}

/// "broker 4 is", "rack b (brokers 1, 4, 7) and broker 2 are". `None` if no broker is `chosen`.
fn subject(brokers: &[BrokerStatus], chosen: impl Fn(&BrokerStatus) -> bool) -> Option<String> {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    brokers.iter().for_each(|broker| racks.entry(&broker.rack).or_default().push(broker));
    let (mut names, mut strays) = (Vec::new(), Vec::new());
    for (rack, members) in racks {
        let ids: Vec<_> = members.iter().filter(|it| chosen(it)).map(|it| BrokerId(it.id)).collect();
        if ids.len() == members.len() && ids.len() > 1 {
            names.push(format!("all of {rack} ({})", words::brokers(&ids)));
        } else {
            strays.extend(ids);
        }
    }
    let verb = if names.len() + strays.len() == 1 { "is" } else { "are" };
    strays.sort_unstable();
    names.extend((!strays.is_empty()).then(|| words::brokers(&strays)));
    (!names.is_empty()).then(|| format!("{} {verb}", names.join(" and ")))
}

fn sentence(text: &str) -> String {
    let (first, rest) = text.split_at(1);
    format!("{}{rest}.", first.to_uppercase())
}
