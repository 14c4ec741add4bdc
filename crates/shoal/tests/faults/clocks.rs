//! Wrong wall clocks and wrong timestamps, which must delete nothing early, refuse nothing good, and stop nothing.

use std::thread::sleep;
use std::time::Duration;

use kafka_protocol::ResponseError;

use crate::rig::{Broker, Cluster, OwnTopic, true_time_ms, wait_for, without_load};

const DAY_S: i64 = 86_400;
const DAY_MS: i64 = 1000 * DAY_S;
const HUNDRED: &[(&str, Option<&str>)] = &[("key", Some("value")); 100];
/// Long enough for every broker to compare clocks twice, and to look for what has expired after that.
const SEVERAL_SWEEPS: Duration = Duration::from_secs(6);

fn await_status(cluster: &Cluster, broker: Broker, words: &[&str]) {
    wait_for(&format!("the status says {words:?}"), || {
        let status = String::from_utf8(cluster.shoal(broker, &["status"]).stdout).unwrap();
        words.iter().all(|words| status.contains(words)).then_some(())
    });
}

#[test]
fn a_follower_whose_clock_was_ahead_still_has_every_record() {
    without_load(3, |cluster| {
        let topic = OwnTopic::create(cluster, "t", 3, &[]);
        let [leader, follower, _] = topic.replicas(cluster);
        topic.write(cluster, HUNDRED);
        cluster.shift_clock(follower, 8 * DAY_S);
        topic.write(cluster, HUNDRED);
        sleep(SEVERAL_SWEEPS);
        cluster.shift_clock(follower, 0);

        topic.hand_to(cluster, follower);
        cluster.stop(leader);
        cluster.disk(leader).wipe();
        cluster.start(&[leader]);
        assert_eq!(topic.read(cluster).len(), 200);
        topic.hand_to(cluster, leader);
        assert_eq!(topic.read(cluster).len(), 200);
    });
}

#[test]
fn a_leader_and_controller_whose_clock_is_wrong_keeps_stamps_and_takes_records_and_is_named() {
    without_load(3, |cluster| {
        let topic = OwnTopic::create(cluster, "t", 3, &[("message.timestamp.before.max.ms", "60000")]);
        let stamped = OwnTopic::create(cluster, "stamped", 3, &[("message.timestamp.type", "LogAppendTime")]);
        let (began_ms, victim) = (true_time_ms(), cluster.controller());
        let witness = cluster.all_but(&[victim])[0];
        for topic in [&topic, &stamped] {
            topic.hand_to(cluster, victim);
        }
        topic.write(cluster, HUNDRED);
        for (days, said) in [(8, "8 days ahead"), (-8, "8 days behind")] {
            cluster.shift_clock(victim, days * DAY_S);
            for topic in [&topic, &stamped] {
                topic.write(cluster, HUNDRED);
            }
            await_status(cluster, witness, &["Degraded", &format!("The clock of broker {victim} is {said}")]);
            // It still serves, so a load balancer must keep it.
            cluster.await_ready();
            sleep(SEVERAL_SWEEPS / 2);
            for topic in [&topic, &stamped] {
                topic.write(cluster, HUNDRED);
            }
        }
        assert_eq!(topic.read(cluster).len(), 500);
        let stamps = Vec::from_iter(stamped.read(cluster).iter().map(|record| record.timestamp));
        let is_true = |ms: &i64| (began_ms - 2000..true_time_ms() + 2000).contains(ms);
        assert!(stamps.len() == 400 && stamps.iter().all(is_true), "{stamps:?}");

        let ahead_s = cluster.metric(victim, "shoal_clock_ahead_seconds").unwrap();
        assert!((ahead_s + 8.0 * DAY_S as f64).abs() < 5.0, "its metrics say {ahead_s}");
        cluster.await_alert("ShoalClockWrong");
        cluster.shift_clock(victim, 0);
        cluster.await_healthy();
        wait_for("the alert would end", || (!cluster.would_fire("ShoalClockWrong")).then_some(()));
    });
}

/// Neither a single copy, a replica that is left alone, nor a cluster of one has a peer to overrule it.
#[test]
fn a_broker_that_is_on_its_own_deletes_nothing_by_its_clock() {
    for brokers in [3, 1] {
        without_load(brokers, |cluster| {
            let single = OwnTopic::create(cluster, "single", 1, &[]);
            let replicated = OwnTopic::create(cluster, "replicated", brokers as i16, &[]);
            let [victim] = single.replicas(cluster);
            replicated.hand_to(cluster, victim);
            for topic in [&single, &replicated] {
                topic.write(cluster, HUNDRED);
            }
            let others = cluster.all_but(&[victim]);
            cluster.shift_clock(victim, 8 * DAY_S);
            for topic in [&single, &replicated] {
                topic.write(cluster, HUNDRED);
            }
            cluster.kill(&others);
            sleep(SEVERAL_SWEEPS);

            if !others.is_empty() {
                cluster.await_unready(victim, "waiting for");
            }
            cluster.kill(&[victim]);
            cluster.shift_clock(victim, 16 * DAY_S);
            cluster.start(&cluster.everyone());
            for topic in [&single, &replicated] {
                topic.write(cluster, HUNDRED);
            }
            sleep(SEVERAL_SWEEPS / 2);
            assert_eq!([&single, &replicated].map(|topic| topic.read(cluster).len()), [300, 300]);
        });
    }
}

#[test]
fn a_backfill_is_kept_until_a_grace_is_set_and_has_passed_and_then_goes_although_the_leaders_clock_is_behind()
{
    without_load(3, |cluster| {
        let topic = OwnTopic::create(cluster, "t", 3, &[]);
        let [leader, others @ ..] = topic.replicas::<3>(cluster);
        cluster.shift_clock(leader, -30 * DAY_S);
        await_status(cluster, others[0], &[&format!("The clock of broker {leader} is 30 days behind")]);
        topic.write_dated(cluster, true_time_ms() - 8 * DAY_MS, HUNDRED).unwrap();
        topic.write(cluster, HUNDRED);
        others.into_iter().for_each(|broker| cluster.shift_clock(broker, 600));
        for grace_ms in [300_000, 1000] {
            sleep(SEVERAL_SWEEPS);
            assert_eq!(topic.read(cluster).len(), 200);
            cluster.run(leader, &format!("settings set retention.grace.ms={grace_ms}"));
        }
        wait_for("the backfill has gone", || (topic.start(cluster) > 0).then_some(()));
        assert_eq!(topic.read(cluster).len(), 100);
    });
}

#[test]
fn a_record_from_the_future_is_refused_and_one_that_was_let_in_can_be_made_to_expire() {
    without_load(3, |cluster| {
        let in_20_years = true_time_ms() + 7300 * DAY_MS;
        let topic = OwnTopic::create(cluster, "t", 3, &[("retention.ms", "3000")]);
        let set = |config| assert!(cluster.shoal(0, &["topic", "set", "t", config]).status.success());
        let refusal = topic.write_dated(cluster, in_20_years, HUNDRED).unwrap_err();
        assert_eq!(refusal.code(), Some(ResponseError::InvalidTimestamp), "{refusal}");
        assert_eq!(topic.write_dated(cluster, true_time_ms() + 3_000_000, HUNDRED).unwrap(), 0);

        set("message.timestamp.after.max.ms=9223372036854775807");
        wait_for("it is let in", || topic.write_dated(cluster, in_20_years, HUNDRED).ok());
        topic.write(cluster, HUNDRED);
        cluster.everyone().into_iter().for_each(|broker| cluster.shift_clock(broker, 3600));
        wait_for("what was 50 minutes ahead has gone", || (topic.start(cluster) == 100).then_some(()));
        set("message.timestamp.after.max.ms=1000");
        wait_for("the rest has gone", || (topic.start(cluster) == 300).then_some(()));
    });
}

#[test]
fn two_brokers_that_disagree_say_so() {
    without_load(2, |cluster| {
        cluster.shift_clock(1, DAY_S);
        await_status(cluster, 0, &["Degraded", "No majority of the voters' clocks agree"]);
        let is_told = || cluster.metric(0, "shoal_cluster_clocks_disputed") > Some(0.0);
        wait_for("the metrics say so too", || is_told().then_some(()));
        assert_eq!(cluster.metric(0, "shoal_date_agreed"), Some(0.0));
        cluster.await_alert("ShoalClocksDisputed");
        cluster.await_ready();
    });
}
