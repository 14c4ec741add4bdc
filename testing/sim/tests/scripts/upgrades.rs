//! Brokers whose binaries support different cluster versions.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::FindCoordinatorRequest;
use shoal_base::{BrokerId, Version, Versions};
use shoal_sim::{Drive, Setup, Sim, script, secs};

use crate::cast::*;

const OLD: Versions = Versions { oldest: Version(9), newest: Version(9) };
const NEW: Versions = Versions { oldest: Version(9), newest: Version(10) };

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

fn folders_of_format_10(sim: &Sim) -> usize {
    let folders =
        sim.brokers().into_iter().flat_map(|it| Drive::BOTH.iter().map(move |&drive| sim.files(it, drive)));
    folders.flatten().filter(|(name, _)| name == "format.10").count()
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
        assert_eq!(folders_of_format_10(sim), 0);

        sim.raise_version(NEW.newest).await.unwrap();
        written(sim, "u", &sim.brokers()).await;
        blackout(sim);
        assert_eq!(folders_of_format_10(sim), 6);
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

#[test]
fn one_that_is_too_new_waits_and_says_for_what() {
    apart_on(Setup { versions: OLD, ..Setup::of(8) }, async |sim| {
        roll(sim, sim.brokers(), NEW).await;
        restart_as(sim, A, Versions { oldest: Version(10), newest: Version(11) }).await;
        sim.expect_throughout(secs(5), "A stays out", || !sim.image().is_live(A)).await;
        assert!(sim.unready(A).unwrap().contains("cluster version 10"), "{:?}", sim.unready(A));
        while sim.raise_version(NEW.newest).await.is_err() {}
        sim.expect(secs(5), "A joins", || sim.image().is_live(A)).await;
    });
}

#[test]
fn a_new_cluster_begins_at_the_newest_version_of_its_binary() {
    script(Setup { versions: NEW, ..Setup::of(3) }, async |sim| {
        written(sim, "t", &sim.brokers()).await;
        assert_eq!(sim.image().version, NEW.newest);
        assert_eq!(folders_of_format_10(sim), 6);
    });
}

/// `journal/bugs/missed-raise-refuses-transactions.md`
#[test]
#[should_panic(expected = "a final refusal")]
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
