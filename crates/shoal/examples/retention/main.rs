//! Measures a real broker that keeps a great deal: `cargo xtask retention DIR [STEP...]`.
//!
//! | Step | |
//! |---|---|
//! | `fill=GB` | Brings a lone broker's 400 logs up to this size, with batches of 1 KB. |
//! | `pour=GB` | The same with batches of 32 KB, which stay in shared files. |
//! | `measure` | Restart, memory, old reads, and what a replay costs writers. |
//! | `delete` | Deletes half by age, and half of the rest by size. |
//! | `rebuild=GB` | Times an empty broker's return to two full ones. |

mod folder;
mod load;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use shoal_client::{NewTopic, Scope};
use shoal_local_cluster::{Layout, LocalCluster, View};

const TOPIC: &str = "kept";
const LOGS: i32 = 400;
/// Far below the default, so that 30 GB make more segments than 200 GB would.
const SEGMENT_BYTES: u64 = 16 << 20;
const GB: u64 = 1_000_000_000;
const SMALL: &[u8] = &[7; 1000];
const LARGE: &[u8] = &[7; 32_000];
const PATIENCE: Duration = Duration::from_secs(600);
const ALL_STEPS: &str = "rebuild=2 fill=2 measure fill=10 measure pour=30 measure delete";

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [program, dir, steps @ ..] = &arguments[..] else { bail!("usage: retention SHOAL DIR [STEP...]") };
    let layout = |brokers: u16| Layout {
        program: PathBuf::from(program),
        folder: Path::new(dir).join(format!("{brokers}-brokers")),
        brokers,
        racks: brokers,
        first_address: ([127, 0, 77, brokers as u8], 9092).into(),
    };
    let steps = if steps.is_empty() { ALL_STEPS.to_owned() } else { steps.join(" ") };
    for step in steps.split(' ') {
        match step.split_once('=').unwrap_or((step, "")) {
            ("fill", size) => fill(&layout(1), &[0], size.parse::<u64>()? * GB, SMALL)?,
            ("pour", size) => fill(&layout(1), &[0], size.parse::<u64>()? * GB, LARGE)?,
            ("measure", "") => measure(layout(1))?,
            ("delete", "") => delete(layout(1))?,
            ("rebuild", size) => rebuild(layout(3), size.parse::<u64>()? * GB)?,
            _ => bail!("{step} is not a step; these are: {ALL_STEPS}"),
        }
    }
    Ok(())
}

fn fill(layout: &Layout, brokers: &[u16], bytes: u64, record: &[u8]) -> Result<()> {
    if !layout.folder.exists() {
        let mut cluster = LocalCluster::start(layout.clone())?;
        let settings = vec![("segment.bytes".into(), SEGMENT_BYTES.to_string())];
        let topic =
            NewTopic { name: TOPIC.into(), partitions: LOGS, copies: layout.brokers as i16, settings };
        cluster.ask(async |client| client.create_topic(&topic).await)?;
        cluster.await_all("the topic", PATIENCE, |view| view.has_topic(TOPIC) && view.is_in_sync())?;
        thread::sleep(Duration::from_secs(1));
    }
    let now_ms = folder::unix_ms();
    brokers.iter().try_for_each(|&broker| folder::fill(&layout.data_dir(broker), bytes, record, now_ms))
}

fn measure(layout: Layout) -> Result<()> {
    let data = layout.data_dir(0);
    let mut cluster = LocalCluster::start(layout)?;
    println!("{:.1} GB kept", folder::size(&data)? as f64 / GB as f64);

    // Just before a checkpoint is due, the WAL is at its longest.
    let (plan, began) = (load::writers(cluster.layout(), 20), Instant::now());
    let _cut_short = shoal_bench::run(&plan, |_| {
        if began.elapsed() > Duration::from_secs(14) {
            cluster.kill(&[0]);
            bail!("the broker is gone");
        }
        Ok(())
    });
    folder::drop_from_cache(&data)?;
    let began = Instant::now();
    cluster.revive(&[0])?;
    cluster.await_all("its leaders", PATIENCE, |view| view.has_topic(TOPIC) && view.is_led_without(&[]))?;
    println!("  restart: {:.2?}, {} MB", began.elapsed(), peak_mb(&cluster)?);
    cluster.ask(async |client| load::delete_other_topics(&client).await)?;

    let waits = cluster.ask(async |client| load::read_at_random(&client, 500).await)?;
    let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
    println!("  a read at a random offset: p50 {p50:.1?}, p99 {p99:.1?}");

    let plan = load::writers(cluster.layout(), 10);
    let alone = shoal_bench::run(&plan, |_| Ok(()))?.write;
    let stop = AtomicBool::new(false);
    let (beside, replayed) = thread::scope(|scope| {
        let writers = scope.spawn(|| {
            let report = shoal_bench::run(&plan, |_| Ok(()));
            stop.store(true, Ordering::Relaxed);
            report
        });
        let replayed = cluster.ask(async |client| load::replay(&client, &data, &stop).await);
        (writers.join().expect("the writers do not panic"), replayed)
    });
    let (beside, mb_per_s) = (beside?.write, replayed? / 1e6);
    println!(
        "  writers' p99: {} ms alone, {} ms beside a replay of {mb_per_s:.0} MB/s",
        alone.p99_ms, beside.p99_ms
    );
    println!("  peak memory: {} MB", peak_mb(&cluster)?);
    Ok(())
}

fn delete(layout: Layout) -> Result<()> {
    let data = layout.data_dir(0);
    let middle_ms = folder::middle_timestamp(&data)?;
    folder::age(&data, folder::unix_ms() - middle_ms + 60_000)?;
    let cluster = LocalCluster::start(layout)?;
    let quarter = folder::size(&data)? / 4 / LOGS as u64;
    for (name, value) in
        [("retention.ms", folder::unix_ms() - middle_ms), ("retention.bytes", quarter as i64)]
    {
        let (before, began) = (folder::size(&data)?, Instant::now());
        let change = [(name.to_owned(), Some(value.to_string()))];
        cluster.ask(async |client| client.change_settings(Scope::Topic(TOPIC), &change).await)?;
        let (mut least, mut took) = (before, Duration::ZERO);
        while began.elapsed() < took + Duration::from_secs(5) {
            thread::sleep(Duration::from_millis(100));
            let size = folder::size(&data)?;
            if size < least {
                (least, took) = (size, began.elapsed());
            }
        }
        let [before, after] = [before, least].map(|bytes| bytes as f64 / GB as f64);
        println!("{name}: from {before:.1} GB to {after:.1} GB in {took:.1?}, {} MB", peak_mb(&cluster)?);
    }
    Ok(())
}

fn rebuild(layout: Layout, bytes: u64) -> Result<()> {
    fill(&layout, &[1, 2], bytes, SMALL)?;
    fs::remove_dir_all(layout.data_dir(0))?;
    [1, 2].into_iter().try_for_each(|broker| folder::drop_from_cache(&layout.data_dir(broker)))?;
    let began = Instant::now();
    let mut cluster = LocalCluster::start(layout.clone())?;
    // The last few megabytes are in the WAL, and the in-sync sets speak for those.
    while folder::size(&layout.data_dir(0))? < bytes / 10 * 9 {
        ensure!(began.elapsed() < PATIENCE, "the empty broker does not fill");
        thread::sleep(Duration::from_millis(100));
    }
    cluster.await_all("whole in-sync sets", PATIENCE, View::is_in_sync)?;
    let (took, memory) = (began.elapsed(), peak_mb(&cluster)?);
    let mb_per_s = bytes as f64 / 1e6 / took.as_secs_f64();
    println!("rebuild of {} GB: {took:.1?}, {mb_per_s:.0} MB/s, {memory} MB", bytes / GB);
    drop(cluster);
    Ok(fs::remove_dir_all(&layout.folder)?)
}

fn peak_mb(cluster: &LocalCluster) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.process(0).id()))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? >> 10)
}
