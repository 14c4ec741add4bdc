//! Brokers whose binaries support different cluster versions.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::FindCoordinatorRequest;
use shoal_base::{BrokerId, Version, Versions};
use shoal_sim::{Drive, Setup, Sim, script, secs};

use crate::cast::*;

const OLD: Versions = Versions::LAST_RELEASE;
const NEW: Versions = Versions::SUPPORTED;
/// It is to version 12 what this release is to version 10.
const TOO_NEW: Versions = Versions { oldest: Version::V13, newest: Version(14) };

async fn restart_as(sim: &Sim, broker: BrokerId, versions: Versions) {
    sim.terminate(broker);
    sim.expect(secs(10), "it stops", || !sim.is_up(broker)).await;
    sim.install(broker, versions);
    sim.start(broker);
}

async fn roll(sim: &Sim, brokers: Vec<BrokerId>, versions: Versions) {
    for broker in brokers {
        restart_as(sim, broker, versions).await;
        sim.settle().await;
    }
}

fn folders_of_format_13(sim: &Sim) -> usize {
    let folders =
        sim.brokers().into_iter().flat_map(|it| Drive::BOTH.iter().map(move |&drive| sim.files(it, drive)));
    folders.flatten().filter(|(name, _)| name == "format.13").count()
}

#[test]
fn a_cluster_goes_forward_and_back_and_no_folder_is_marked_before_the_raise() {
    script(Setup { versions: OLD, ..Setup::of(3) }, async |sim| {
        let (_, mut producer) = written(sim, "t", &sim.brokers()).await;
        for versions in [NEW, OLD, NEW] {
            roll(sim, sim.all_but(&[BrokerId(0)]), versions).await;
            assert!(sim.raise_version(NEW.newest).await.is_err());
            producer.write().await;
            roll(sim, vec![BrokerId(0)], versions).await;
        }
        producer.write().await;
        assert_eq!(folders_of_format_13(sim), 0);

        sim.raise_version(NEW.newest).await.unwrap();
        written(sim, "u", &sim.brokers()).await;
        blackout(sim);
        assert_eq!(folders_of_format_13(sim), 6);
        sim.heal();
        sim.settle().await;
        assert!(sim.brokers().into_iter().all(|it| sim.image_of(it).unwrap().version == NEW.newest));
    });
}

/// Its folder is from before the raise, or empty, so only its peers can tell it.
#[test]
fn a_broker_that_is_too_old_exits_without_registering() {
    apart_on(Setup { versions: OLD, ..Setup::of(8) }, async |sim| {
        let [_, voter, ..] = voters::<5>(sim).await;
        let backups = [voter, A].map(|broker| (broker, sim.copy_disks(broker)));
        roll(sim, sim.brokers(), NEW).await;
        sim.raise_version(NEW.newest).await.unwrap();
        for ((broker, backup), is_wiped) in backups.iter().flat_map(|it| [(it, false), (it, true)]) {
            let on_record = || sim.image().broker(*broker).unwrap().incarnation();
            let before = on_record();
            sim.crash(*broker);
            if is_wiped {
                sim.wipe(*broker, Drive::BOTH)
            } else {
                sim.restore(backup, Drive::BOTH)
            }
            sim.install(*broker, OLD);
            sim.start(*broker);
            sim.expect(secs(5), "it exits", || !sim.is_up(*broker)).await;
            assert_eq!(on_record(), before);
            roll(sim, vec![*broker], NEW).await;
        }
    });
}

async fn stop_all(sim: &Sim) {
    sim.brokers().into_iter().for_each(|broker| sim.terminate(broker));
    sim.expect(secs(10), "all stop", || sim.brokers().into_iter().all(|it| !sim.is_up(it))).await;
}

fn start_as(sim: &Sim, brokers: Vec<BrokerId>, versions: Versions) {
    for broker in brokers {
        sim.install(broker, versions);
        sim.start(broker);
    }
}

async fn expect_to_await(sim: &Sim, broker: BrokerId) {
    let words = format!("waiting for broker {broker} to start on this release");
    let says_so = |it| sim.unready(it).is_some_and(|why| why.contains(&words));
    sim.expect(secs(10), "all say whom they wait for", || sim.all_but(&[broker]).into_iter().all(says_so))
        .await;
    sim.expect_throughout(secs(20), "nothing is raised", || sim.image().version == OLD.newest).await;
}

#[test]
fn one_that_is_too_new_for_a_running_cluster_exits_and_the_old_binary_comes_back() {
    apart_on(Setup { versions: OLD, ..Setup::of(8) }, async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        let [controller, voter, ..] = voters::<5>(sim).await;
        for (broker, is_wiped) in [(A, false), (voter, false), (controller, false), (B, true)] {
            let before = sim.image().broker(broker).unwrap().clone();
            sim.crash(broker);
            if is_wiped {
                sim.wipe(broker, Drive::BOTH);
            }
            start_as(sim, vec![broker], TOO_NEW);
            sim.expect(secs(2), "it exits", || !sim.is_up(broker)).await;
            let after = sim.image().broker(broker).unwrap().clone();
            assert_eq!((after.incarnation(), after.versions), (before.incarnation(), OLD));
            start_as(sim, vec![broker], OLD);
            sim.settle().await;
            producer.write().await;
        }
        assert_eq!((sim.image().version, folders_of_format_13(sim)), (OLD.newest, 0));
    });
}

#[test]
fn after_a_full_stop_a_cluster_raises_itself_once_its_last_broker_is_there() {
    for is_clean in [true, false] {
        apart_on(Setup { versions: OLD, ..Setup::of(8) }, async move |sim| {
            let (partition, mut producer) = written(sim, "t", &[A, B, C]).await;
            if is_clean {
                stop_all(sim).await
            } else {
                blackout(sim)
            }
            let registered = Vec::from_iter(sim.image().brokers().map(|it| it.incarnation()));
            start_as(sim, sim.all_but(&[A]), TOO_NEW);
            expect_to_await(sim, A).await;
            assert!(sim.image().brokers().map(|it| it.incarnation()).eq(registered));
            assert_eq!(folders_of_format_13(sim), 0);

            start_as(sim, vec![A], TOO_NEW);
            let last = sim.within(secs(10), "it serves", producer.write()).await;
            assert_eq!(sim.image().version, TOO_NEW.oldest);
            sim.consumer(&partition).read_to(last + 1).await;
        });
    }
}

#[test]
fn until_that_raise_the_old_binary_can_come_back() {
    apart_on(Setup { versions: OLD, ..Setup::of(8) }, async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        stop_all(sim).await;
        start_as(sim, sim.all_but(&[A]), TOO_NEW);
        expect_to_await(sim, A).await;
        // The last one is started on the old binary by mistake.
        sim.start(A);
        sim.expect(secs(10), "the voters exit", || (0..5).any(|it| !sim.is_up(BrokerId(it)))).await;
        sim.all_but(&[A]).into_iter().for_each(|broker| sim.crash(broker));
        start_as(sim, sim.all_but(&[A]), OLD);
        sim.within(secs(10), "it serves", producer.write()).await;
        assert_eq!((sim.image().version, folders_of_format_13(sim)), (OLD.newest, 0));
    });
}

#[test]
fn that_raise_does_without_a_broker_that_is_gone_which_can_still_return() {
    apart_on(Setup { versions: OLD, ..Setup::of(8) }, async |sim| {
        let (_, mut producer) = written(sim, "t", &[A, B, C]).await;
        blackout(sim);
        start_as(sim, sim.all_but(&[A]), TOO_NEW);
        expect_to_await(sim, A).await;
        sim.say_gone(A).await.unwrap();
        sim.within(secs(15), "it serves", producer.write()).await;
        assert_eq!(sim.image().version, TOO_NEW.oldest);

        sim.start(A);
        sim.expect(secs(5), "the old binary exits", || !sim.is_up(A)).await;
        start_as(sim, vec![A], TOO_NEW);
        sim.settle().await;
    });
}

#[test]
fn a_new_cluster_begins_at_the_newest_version_of_its_binary() {
    script(Setup { versions: NEW, ..Setup::of(3) }, async |sim| {
        written(sim, "t", &sim.brokers()).await;
        assert_eq!(sim.image().version, NEW.newest);
        assert_eq!(folders_of_format_13(sim), 6);
    });
}

/// `journal/bugs/missed-raise-refuses-transactions.md`
#[test]
fn a_broker_that_has_missed_the_raise_ends_no_search_for_a_transactions_coordinator() {
    script(Setup { versions: OLD, ..Setup::of(3) }, async |sim| {
        written(sim, "t", &sim.brokers()).await;
        roll(sim, sim.brokers(), NEW).await;
        let [.., last] = voters::<3>(sim).await;
        sim.isolate(&[last]);
        // Each asks any broker, and the cut-off one gives no answer.
        for _ in 0..5 {
            sim.spawn(async |sim: Sim| _ = sim.raise_version(NEW.newest).await);
        }
        sim.expect(secs(1), "the raise", || sim.image().version == NEW.newest).await;
        let search = FindCoordinatorRequest::default().with_key_type(1).with_key("any".into());
        let answer = sim.connect(last).call(&search, 3, secs(5)).await;
        let error = answer.ok().and_then(|it| ResponseError::try_from_code(it.error_code));
        assert!(error.is_none_or(|it| it.is_retriable()), "a final refusal: {error:?}");
    });
}
