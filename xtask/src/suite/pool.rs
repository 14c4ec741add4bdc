//! Runs tests side by side, as many as the cores that they declare allow.
//!
//! The pool decides only when a test begins. Once it has begun, it is never paused, repeated or excused.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};
use std::{io, mem, thread};

use anyhow::{Result, ensure};

use super::catalogue::Test;
use super::declared::Clock;
use super::starvation::Ticks;

/// A cluster is busiest while it starts, so tests on a real clock begin this far apart.
const STAGGER: Duration = Duration::from_millis(250);
/// A host that has kept time back within this will do so again.
const MEMORY_OF_THEFT: Duration = Duration::from_secs(30);
/// The pool counts on this many cores whatever the host does, so that the suite ends.
const FEWEST_CORES: f64 = 8.0;
/// After this long without a verdict, the pool says which tests still run.
const SILENCE: Duration = Duration::from_secs(120);

pub struct Job {
    pub test: Test,
    pub clock: Clock,
    pub cores: f64,
}

/// Begins the jobs in their order, leaves what each printed in `logs`, and gives the names of those that failed.
pub fn run(jobs: Vec<Job>, logs: &Path, cores: usize) -> Result<Vec<String>> {
    fs::create_dir_all(logs)?;
    let (mut waiting, mut running, mut failed) = (VecDeque::from(jobs), BTreeMap::new(), Vec::new());
    let (mut next_start, mut last_word, mut looks) = (Instant::now(), Instant::now(), VecDeque::new());
    let (report, verdicts) = mpsc::channel();
    thread::scope(|scope| {
        while !waiting.is_empty() || !running.is_empty() {
            let (now, ticks) = (Instant::now(), Ticks::so_far());
            looks.retain(|&(when, _)| now - when < MEMORY_OF_THEFT);
            looks.push_back((now, ticks));
            let room = usable(cores as f64, ticks.since(looks[0].1).stolen_share());
            while now >= next_start
                && let Some(Job { mut test, clock, cores }) = waiting.pop_front_if(|job| {
                    running.is_empty() || running.values().sum::<f64>() + job.cores <= room
                })
            {
                next_start = if clock == Clock::Real { now + STAGGER } else { now };
                assert!(
                    running.insert(test.name.clone(), cores).is_none(),
                    "two tests are called {}",
                    test.name
                );
                let report = report.clone();
                scope.spawn(move || report.send((judge(&mut test, logs), test.name)));
            }
            if let Ok((has_passed, name)) = verdicts.recv_timeout(STAGGER) {
                running.remove(&name);
                failed.extend((!has_passed).then_some(name));
                last_word = now;
            } else if now - last_word > SILENCE {
                println!("still running: {:?}", running.keys());
                last_word = now;
            }
        }
    });
    Ok(failed)
}

/// A host steals in bursts, so a share of stolen time costs more than that share of the cores.
fn usable(cores: f64, stolen_share: f64) -> f64 {
    (cores * (1.0 - 2.0 * stolen_share)).max(cores.min(FEWEST_CORES))
}

/// Runs the test, prints its verdict, and says whether it passed.
fn judge(test: &mut Test, logs: &Path) -> bool {
    let log = log_of(&test.name, logs);
    let (began, date, before) = (Instant::now(), SystemTime::now(), Ticks::so_far());
    let outcome = attempt(test, &log);
    let (name, took) = (&test.name, began.elapsed().as_secs_f64());
    match &outcome {
        Ok(cpu_s) => println!("test {name} ... ok in {took:.1} s on {:.1} cores", cpu_s / took),
        Err(why) => println!(
            "test {name} ... FAILED after {took:.1} s: {why:#}\n{}\nWhile it ran, {}. The wall clock stepped by {:.1} s.\n",
            printed(&log),
            Ticks::so_far().since(before),
            date.elapsed().map_or_else(|back| -back.duration().as_secs_f64(), |it| it.as_secs_f64()) - took
        ),
    }
    outcome.is_ok()
}

fn log_of(name: &str, logs: &Path) -> PathBuf {
    logs.join(String::from_iter(name.replace(['/', ' '], "-").chars().take(240)) + ".log")
}

/// One line on why a test has failed, for those who see only the end of a run: its first panic, or else its last words.
pub fn gist(name: &str, logs: &Path) -> String {
    let text = printed(&log_of(name, logs));
    let lines = Vec::from_iter(text.lines());
    let panic = lines.iter().position(|line| line.contains(" panicked at "));
    let from = panic.unwrap_or(lines.len().saturating_sub(2));
    lines[from..lines.len().min(from + 2)].join(" ").chars().take(600).collect()
}

/// Gives the seconds of processor time that the test used.
fn attempt(test: &mut Test, log: &Path) -> Result<f64> {
    let file = File::create(log)?;
    let (status, cpu_s) =
        wait(test.command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).spawn()?)?;
    ensure!(status.success(), "{status}");
    ensure!(printed(log).contains(test.proof), "it did not run, since it never printed {:?}", test.proof);
    Ok(cpu_s)
}

fn printed(log: &Path) -> String {
    String::from_utf8_lossy(&fs::read(log).unwrap_or_default()).into_owned()
}

/// As `Child::wait`, with the seconds of processor time of the child and of those that it waited for.
fn wait(child: Child) -> io::Result<(std::process::ExitStatus, f64)> {
    // SAFETY: a `rusage` holds only numbers.
    let (mut status, mut usage) = (0, unsafe { mem::zeroed::<libc::rusage>() });
    // SAFETY: both pointers are to what the call fills in.
    if unsafe { libc::wait4(child.id() as i32, &mut status, 0, &mut usage) } < 0 {
        return Err(io::Error::last_os_error());
    }
    let seconds = |time: libc::timeval| time.tv_sec as f64 + time.tv_usec as f64 / 1e6;
    Ok((
        std::os::unix::process::ExitStatusExt::from_raw(status),
        seconds(usage.ru_utime) + seconds(usage.ru_stime),
    ))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn failures(scripts: &[(&str, f64, &str)], cores: usize) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        let job = |&(name, cores, script): &(&str, f64, &str)| {
            let mut command = Command::new("sh");
            command.args(["-c", script]).current_dir(folder.path());
            Job { test: Test { name: name.into(), command, proof: "done" }, clock: Clock::Simulated, cores }
        };
        let mut failed = run(scripts.iter().map(job).collect(), folder.path(), cores).unwrap();
        failed.sort();
        failed
    }

    #[test]
    fn a_test_passes_only_with_its_proof_and_a_clean_exit() {
        let scripts =
            [("good", 1.0, "echo done"), ("mute", 1.0, "true"), ("crash", 1.0, "echo done; exit 1")];
        assert_eq!(failures(&scripts, 2), ["crash", "mute"]);
    }

    #[test]
    fn the_gist_of_a_failure_is_its_first_panic_or_its_last_words() {
        let folder = tempfile::tempdir().unwrap();
        for (text, said) in
            [("a\nx panicked at y\nlate\nb\nc", "x panicked at y late"), ("a\nb\nc", "b c"), ("", "")]
        {
            fs::write(log_of("t", folder.path()), text).unwrap();
            assert_eq!(gist("t", folder.path()), said);
        }
    }

    #[test]
    fn tests_that_do_not_fit_together_run_in_turn() {
        let alone = "mkdir lock && sleep 0.2 && rmdir lock && echo done";
        assert_eq!(
            failures(&[("a", 2.0, alone), ("b", 1.0, alone), ("c", f64::INFINITY, alone)], 2),
            [""; 0]
        );
    }
}
