//! The figures of docs/guides/tiered-storage.md. They need a release build and a quiet machine, and so run only on request.
//!
//! The S3 server keeps its objects in memory, so that it does not share the brokers' disk.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use shoal_bucket::Bucket;
use shoal_local_cluster::{Locks, Process};

use crate::harness::{Cluster, Expect, Folder, PATIENCE, eventually, shoal};
use crate::kcat::kcat;
use crate::s3::{S3, Weather};
use crate::tiered::cluster_with;

const FAR: Weather = Weather::Delay(Duration::from_millis(30));
const TIERED: &str = "--set remote.storage.enable=true";
const MB: f64 = 1e6;
/// Of each partition that many consumers replay.
const RECORDS: usize = 600_000;

static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let allowed = sched_getaffinity(None).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
});

fn start() -> (S3, Cluster) {
    let s3 = S3::start_in(Path::new("/dev/shm"));
    let cluster = cluster_with(&s3, 3);
    (s3, cluster)
}

/// Gives the store so many cores of its own, as if it had its own machines. With none, everything shares all cores.
fn set_apart(s3: &S3, cluster: &Cluster, store_cores: usize) {
    let (mut own, mut others) = (CpuSet::new(), CpuSet::new());
    for (at, &core) in CORES.iter().enumerate() {
        if at < store_cores { own.set(core) } else { others.set(core) }
    }
    let brokers = (0..3).map(|broker| cluster.process(broker).id());
    for process in brokers.chain([s3.process_id(), std::process::id()]) {
        for thread in fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten() {
            let is_relay = fs::read_to_string(thread.path().join("comm")).is_ok_and(|it| it == "relay\n");
            let is_apart = store_cores > 0 && (is_relay || process == s3.process_id());
            let id = Pid::from_raw(thread.file_name().to_str().unwrap().parse().unwrap());
            // The thread may have ended.
            _ = sched_setaffinity(id, if is_apart { &own } else { &others });
        }
    }
}

/// So many records of 1,000 random bytes for each partition, of which the last `local_mb` stay on the disks.
fn fill(cluster: &Cluster, topic: &str, partitions: i32, records: usize, local_mb: u64) {
    let local = format!("--set local.retention.bytes={}", local_mb << 20);
    cluster.shell(&format!("shoal topic create {topic} -p {partitions} {TIERED} {local}"));
    let input = cluster.folder.join("input").display().to_string();
    cluster.shell(&format!("head -c {} /dev/urandom | base64 -w 1000 > {input}", 750 * 10_000));
    let write = format!(
        "for _ in $(seq {}); do cat {input}; done | kcat -P -X enable.idempotence=true -b $SHOAL_BOOTSTRAP -t {topic}",
        records / 10_000
    );
    cluster.shell(&format!("for p in $(seq 0 {}); do {write} -p $p & done; wait", partitions - 1));
    let described = cluster.shell(&format!("shoal topic describe {topic}"));
    assert_eq!(described.matches(&format!(" {records}\n")).count(), partitions as usize, "{described}");
    let uploaded =
        || total(cluster, "shoal_not_uploaded_bytes") < (partitions as u64 * local_mb.max(4)) << 19;
    sleep(Duration::from_secs(3));
    eventually("the uploads", uploaded);
    sleep(Duration::from_secs(5));
}

fn start_bench(cluster: &Cluster, words: &str) -> Process {
    cluster.folder.start("bench", shoal(words).env("SHOAL_BOOTSTRAP", cluster.bootstrap()))
}

fn configure_bench(cluster: &Cluster, set: &str) {
    cluster.shell(&format!(
        "for t in $(shoal topic list | grep -o '^bench[^ ]*'); do shoal topic set $t {set}; done"
    ));
}

fn total(cluster: &Cluster, name: &str) -> u64 {
    (0..cluster.layout().brokers).map(|broker| cluster.metric(broker, name)).sum()
}

fn replay(cluster: &Cluster, name: &str, arguments: &str) -> Process {
    let words = format!(
        "-C -q -f %o\\n -X client.id=replay -X queued.min.messages=10000000 -X queued.max.messages.kbytes=1000000 {arguments}"
    );
    cluster.folder.start(name, &mut kcat(cluster, &words))
}

fn mb_a_second(records: usize, began: Instant) -> f64 {
    (records as f64 * 1000.0 / MB / began.elapsed().as_secs_f64()).round()
}

#[test]
#[ignore = "a measurement"]
fn writers_while_the_store_is_away_and_during_a_replay() {
    /// In each round all is well, the store is away, its backlog is uploaded (in two parts), and a consumer replays.
    const SECONDS: [u64; 6] = [0, 10, 70, 76, 106, 116];
    const ROUNDS: [u64; 3] = [12, 128, 244];
    let (s3, cluster) = start();
    fill(&cluster, "old", 12, 120_000, 0);
    s3.set_weather(FAR);
    set_apart(&s3, &cluster, CORES.len() / 4);
    // The load writes 100,000 records of 240 bytes a second.
    cluster.shell("shoal quota set --for-client replay --consume 16000000");
    let parts = ROUNDS
        .iter()
        .flat_map(|at| SECONDS.windows(2).map(move |it| format!(",{}-{}", at + it[0], at + it[1])));
    let words =
        format!("bench --rate 100000 --warm-up 5 --seconds 360 --during 0-10{}", String::from_iter(parts));
    let (mut bench, began) = (start_bench(&cluster, &words), Instant::now() + Duration::from_secs(5));
    let at = |second| sleep((began + Duration::from_secs(second)).saturating_duration_since(Instant::now()));
    at(10);
    configure_bench(&cluster, "remote.storage.enable=true local.retention.ms=20000");
    for round in ROUNDS {
        at(round + SECONDS[1]);
        s3.set_weather(Weather::Silent);
        at(round + SECONDS[2]);
        let backlog = total(&cluster, "shoal_not_uploaded_bytes");
        s3.set_weather(FAR);
        at(round + SECONDS[4]);
        let (left, downloaded) =
            (total(&cluster, "shoal_not_uploaded_bytes"), total(&cluster, "shoal_downloaded_bytes_total"));
        let _consumer = replay(&cluster, "replay", "-t old -o 0");
        at(round + SECONDS[5]);
        let rate = (total(&cluster, "shoal_downloaded_bytes_total") - downloaded) / (SECONDS[5] - SECONDS[4]);
        let [backlog, left, rate] = [backlog, left, rate].map(|bytes| bytes / MB as u64);
        println!("the backlog fell from {backlog} to {left} MB; the replay read {rate} MB/s");
    }
    println!("not tiered, and then three times: well, away, just back, back, a replay\n{}", bench.succeeds());
}

#[test]
#[ignore = "a measurement"]
fn replays_with_30_ms_for_each_request() {
    let (s3, cluster) = start();
    fill(&cluster, "one", 1, 2_000_000, 0);
    fill(&cluster, "many", 12, RECORDS, 0);
    s3.set_weather(FAR);
    for _ in 0..3 {
        time_one_consumer(&cluster);
        for store_cores in [CORES.len() / 4, 0] {
            set_apart(&s3, &cluster, store_cores);
            let [few, many] = [12, 48].map(|consumers| time_consumers(&cluster, consumers));
            println!(
                "with {store_cores} cores of its own the store gives {} MB/s; {few}; {many}",
                time_store(&s3)
            );
        }
    }
}

fn time_one_consumer(cluster: &Cluster) {
    cluster.shell(&format!("cd {} && rm -f one.log java.log", cluster.folder.join("").display()));
    let expect = |consumer: &mut Process, records| {
        assert!(consumer.succeeds().lines().map(|it| it.parse::<usize>().unwrap()).eq(0..records));
    };
    let (began, mut consumer) = (Instant::now(), replay(cluster, "one", "-t one -o 0 -c 2000000"));
    consumer.await_exit(began + PATIENCE);
    println!("librdkafka, one partition: {} MB/s", mb_a_second(2_000_000, began));
    expect(&mut consumer, 2_000_000);

    let mut java = std::process::Command::new("java");
    java.arg("-cp").arg(crate::foreign::fetched("java-tools").join("*"));
    java.args(["org.apache.kafka.tools.ConsumerPerformance", "--topic", "one", "--messages", "2000000"]);
    let report =
        cluster.folder.start("java", java.args(["--bootstrap-server", &cluster.bootstrap()])).succeeds();
    println!(
        "Java, one partition: {} MiB/s",
        report.lines().rfind(|it| it.contains(", 2000000, ")).unwrap().split(", ").nth(8).unwrap()
    );
}

/// They divide twelve partitions among them, and each begins at an offset that it knows.
fn time_consumers(cluster: &Cluster, count: usize) -> String {
    cluster.shell(&format!("cd {} && rm -f many*.log", cluster.folder.join("").display()));
    let (each, before) = (12 * RECORDS / count, total(cluster, "shoal_downloaded_bytes_total"));
    let first_of = |consumer: usize| consumer / 12 * each;
    let bytes_from =
        |first: usize| (first..first + each).map(|it| u64::from(it.max(1).ilog10()) + 2).sum::<u64>();
    let (printed, began) = (Vec::from_iter((0..count).map(first_of).map(bytes_from)), Instant::now());
    let words_of = |it| format!("-t many -p {} -o {} -c {each}", it % 12, first_of(it));
    let mut consumers =
        Vec::from_iter((0..count).map(|it| replay(cluster, &format!("many{it}"), &words_of(it))));
    // Now and then kcat takes a second to exit, and only then writes its last 4 KB.
    for (it, bytes) in printed.into_iter().enumerate() {
        while fs::metadata(cluster.folder.join(&format!("many{it}.log"))).unwrap().len() + 4096 < bytes {
            assert!(began.elapsed() < PATIENCE);
            sleep(Duration::from_millis(5));
        }
    }
    let rate = mb_a_second(12 * RECORDS, began);
    for (it, consumer) in consumers.iter_mut().enumerate() {
        let offsets = consumer.succeeds();
        assert!(offsets.lines().map(|it| it.parse::<usize>().unwrap()).eq(first_of(it)..first_of(it) + each));
    }
    sleep(Duration::from_secs(1));
    let read = (total(cluster, "shoal_downloaded_bytes_total") - before) as f64 / (12_000 * RECORDS) as f64;
    format!("{count} consumers get {rate}, for which {read:.2} times as much is read")
}

fn time_store(s3: &S3) -> f64 {
    // Three clients, as the brokers are, each with as many requests under way as a broker may have.
    let buckets = [(); 3].map(|()| Bucket::open_with(S3::URL, s3.variables()).unwrap());
    let objects = buckets[0].list("", "", 100_000).unwrap();
    let ranges =
        objects.iter().flat_map(|it| (0..it.bytes >> 21).map(move |at| (&it.key, at << 21..(at + 1) << 21)));
    let (ranges, next, began) = (Vec::from_iter(ranges), AtomicUsize::new(0), Instant::now());
    scope(|scope| {
        for bucket in buckets.iter().cycle().take(3 * 64) {
            scope.spawn(|| {
                while let Some((key, range)) = ranges.get(next.fetch_add(1, Relaxed)) {
                    bucket.get_range(key, range.clone()).unwrap();
                }
            });
        }
    });
    mb_a_second((ranges.len() << 21) / 1000, began)
}

/// A hundredth of the brief's partitions and load, with objects and waits of a hundredth, makes as many uploads a second.
#[test]
#[ignore = "a measurement"]
fn uploads_at_the_briefs_load() {
    let (_s3, cluster) = start();
    let words = "bench --rate 15000 --topics 4 --partitions 100 --batch-bytes 1 --warm-up 5 --seconds 100";
    let mut bench = start_bench(&cluster, words);
    sleep(Duration::from_secs(3));
    let set = "remote.storage.enable=true segment.ms=36000 segment.bytes=335544";
    configure_bench(&cluster, set);
    sleep(Duration::from_secs(36));
    let before = total(&cluster, "shoal_uploads_total");
    sleep(Duration::from_secs(63));
    println!("{:.1} uploads a second", (total(&cluster, "shoal_uploads_total") - before) as f64 / 63.0);
    bench.succeeds();
}

#[test]
#[ignore = "a measurement"]
fn replacing_a_broker_when_a_hundred_times_as_much_is_kept() {
    for records in [20_000, 2_000_000] {
        let (_s3, mut cluster) = start();
        fill(&cluster, "kept", 4, records, 20);
        let times = [0, 1, 2].map(|broker| {
            cluster.kill(&[broker]);
            cluster
                .await_all("its death", PATIENCE, |view| !view.is_in_sync() && view.is_led_without(&[broker]))
                .unwrap();
            fs::remove_dir_all(cluster.layout().data_dir(broker)).unwrap();
            let began = Instant::now();
            cluster.revive(&[broker]).unwrap();
            cluster.await_all("every copy", PATIENCE, |view| view.is_in_sync()).unwrap();
            let took = began.elapsed();
            sleep(Duration::from_secs(3));
            took
        });
        println!("{} MB kept: {times:.2?}", 4 * records / 1000);
    }
}

/// Each partition has one small object. The metadata would be the same, but for a few bytes, with any number of them.
#[test]
#[ignore = "a measurement"]
fn starting_and_failing_over_with_120_000_tiered_partitions() {
    const BROKERS: u16 = 12;
    for set in ["", "remote.storage.enable=true local.retention.ms=1000"].repeat(3) {
        let folder = Folder::new();
        let environment = vec![("SHOAL_OBJECT_STORE", folder.join("objects").into())];
        let objects = format!("find {} -type f | wc -l", folder.join("objects").display());
        let mut cluster = Cluster::start(BROKERS, 3, folder, Locks { environment, ..Locks::default() });
        let load =
            "--partitions 30000 --producers 4 --keys 4000000 --zipf 0 --rate 50000 --warm-up 0 --seconds 20";
        cluster.shell(&format!("shoal bench {load} --request-timeout-ms 30000 --keep-topics"));
        if !set.is_empty() {
            configure_bench(&cluster, set);
            eventually("the uploads", || cluster.shell(&objects).trim().parse::<u32>().unwrap() > 119_000);
        }
        sleep(Duration::from_secs(15));
        let (all, patience) = (Vec::from_iter(0..BROKERS), 2 * PATIENCE);
        let is_whole = |cluster: &Cluster| cluster.shell("shoal status 2>&1; true").contains("Healthy");
        cluster.kill(&all);
        let began = Instant::now();
        cluster.revive(&all).unwrap();
        eventually("a healthy cluster", || is_whole(&cluster));
        let started = began.elapsed();
        sleep(Duration::from_secs(15));
        let resident = |broker| {
            let status =
                fs::read_to_string(format!("/proc/{}/status", cluster.process(broker).id())).unwrap();
            status.split("VmRSS:").nth(1).unwrap().split_whitespace().next().unwrap().parse::<u64>().unwrap()
                >> 10
        };
        let memory = (0..BROKERS).map(resident).sum::<u64>() / u64::from(BROKERS);
        let began = Instant::now();
        cluster.kill(&[BROKERS - 1]);
        while !cluster.view(0).is_ok_and(|view| view.is_led_without(&[BROKERS - 1])) {
            assert!(began.elapsed() < patience);
        }
        println!("[{set}] start {started:.2?}, failover {:.2?}, {memory} MiB a broker", began.elapsed());
    }
}
