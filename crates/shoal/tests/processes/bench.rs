//! `shoal bench`, and that its check can tell a sound cluster from one that forgets.

use std::time::Duration;

use shoal_bench::{Codec, Phase, Plan, Report, Stream, Violation};

use crate::harness::{Cluster, Expect, copy_folder, shoal};

#[test]
fn two_shares_make_up_the_whole_load_and_write_json() {
    let cluster = Cluster::of(3);
    let load = "--topics 2 --partitions 6 --producers 200 --rate 2000 --warm-up 0 --seconds 3 --threads 2";
    let shares = ["0", "1"].map(|share| {
        let mut command =
            shoal(&format!("bench --bootstrap {} {load} --share {share}/2", cluster.bootstrap()));
        (share, cluster.folder.start(share, command.arg("--json").arg(cluster.folder.join(share))))
    });
    for (share, mut process) in shares {
        process.succeeds();
        let json = std::fs::read(cluster.folder.join(share)).unwrap();
        let report: serde_json::Value = serde_json::from_slice(&json).unwrap();
        // A Poisson count with a mean of 3,000 has a deviation of 55.
        let acknowledged = report["acknowledged"].as_u64().unwrap();
        assert!((2_500..3_500).contains(&acknowledged), "{acknowledged}");
        for count in [&report["tailed"], &report["checked"], &report["write"]["count"]] {
            assert_eq!(count, acknowledged);
        }
        assert_eq!(report["write_by_second"].as_array().unwrap().len(), 3);
    }
}

#[test]
fn several_readers_and_a_replay_all_read_in_the_named_rack() {
    let cluster = Cluster::of(3);
    let load = "--topics 1 --partitions 6 --rate 2000 --warm-up 1 --seconds 4 --threads 2";
    let reading = "--readers 3 --rack rack1 --replay 1-4";
    let mut command = shoal(&format!("bench --bootstrap {} {load} {reading}", cluster.bootstrap()));
    let file = cluster.folder.join("report");
    cluster.folder.start("bench", command.arg("--json").arg(&file)).succeeds();
    let report: Report = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    assert_eq!(report.tailed, 3 * report.acknowledged);
    // Twice the rate for 3 s is 12,000. A busy machine may read less, and the last response may go beyond.
    assert!((1..16_000).contains(&report.replayed), "{}", report.replayed);
    let fetched = [0, 1, 2].map(|broker| cluster.metric(broker, "shoal_fetched_bytes_total"));
    assert!(fetched[1] > 2 * (fetched[0] + fetched[2]), "{fetched:?}");
}

#[test]
fn the_check_notices_when_the_only_copy_is_rolled_back() {
    let mut cluster = Cluster::of(1);
    let (data, copy) = (cluster.layout().data_dir(0), cluster.folder.join("copy"));
    let stream = Stream {
        name: "trips".to_owned(),
        topics: 1,
        partitions: 2,
        producers: 4,
        rate: 200.0,
        value_bytes: 100..=200,
        keys: 100,
        zipf: 1.0,
        linger: Duration::ZERO,
        batch_bytes: 1,
        compression: Codec::None,
    };
    let usual = Plan::new(cluster.layout().bootstrap(), vec![stream]);
    let plan = Plan { copies: 1, warm_up: Duration::ZERO, measure: Duration::from_secs(3), ..usual };

    // The disk is copied as the load begins, and the copy is put back once every write is acknowledged.
    let mut copyings =
        [(Phase::Measuring, &data, &copy), (Phase::Draining, &copy, &data)].into_iter().peekable();
    let report = shoal_bench::run(&plan, |progress| {
        let settled = progress.phase != Phase::Draining || progress.counts.waiting() == 0;
        if let Some((_, from, to)) = copyings.next_if(|&(phase, ..)| phase == progress.phase && settled) {
            cluster.kill(&[0]);
            copy_folder(from, to);
            cluster.revive(&[0])?;
            cluster.tell_all(&["adopt", "--moved"])?;
        }
        Ok(())
    });
    let violations = report.unwrap().violations;
    assert!(violations.iter().any(|(&kind, _)| kind == Violation::Lost), "{violations:?}");
}
