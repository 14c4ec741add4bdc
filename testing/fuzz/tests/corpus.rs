//! Runs the seeds, fixed variations of them, and every input that once found a bug, without a fuzzer.

use std::panic::catch_unwind;
use std::path::Path;
use std::{fs, thread};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use shoal_fuzz::{TARGETS, Target};

#[test]
fn every_seed_passes() {
    for target in TARGETS {
        for (number, seed) in (target.seeds)().iter().enumerate() {
            assert!(catch_unwind(|| target.run(seed)).is_ok(), "seed {number} of {}", target.name);
        }
    }
}

#[test]
fn what_was_found_stays_fixed() {
    for folder in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("findings")).unwrap() {
        let folder = folder.unwrap();
        let target = TARGETS.iter().find(|target| folder.file_name() == target.name).unwrap();
        for path in fs::read_dir(folder.path()).unwrap().map(|file| file.unwrap().path()) {
            assert!(catch_unwind(|| target.run(&fs::read(&path).unwrap())).is_ok(), "{}", path.display());
        }
    }
}

/// This is all the fuzzing that CI does. A fuzzer is led by coverage and by time, so no seed makes it repeat itself.
#[test]
fn fixed_variations_of_the_seeds_pass() {
    thread::scope(|scope| TARGETS.iter().for_each(|target| _ = scope.spawn(|| run_variations(target))));
}

fn run_variations(target: &Target) {
    let (seeds, mut rng) = ((target.seeds)(), SmallRng::seed_from_u64(1));
    for _ in 0..variations_for(target) {
        let input = vary(&seeds, &mut rng);
        assert!(catch_unwind(|| target.run(&input)).is_ok(), "{} fails on {input:?}", target.name);
    }
}

/// Each target gets up to ten seconds' worth.
fn variations_for(target: &Target) -> usize {
    match target.name {
        "kafka" | "doorway" => 10_000,
        "log-files" | "metadata-files" => 3000,
        "large-requests" => 300,
        _ => 1000,
    }
}

/// Up to three seeds in a row, with a few bytes changed.
fn vary(seeds: &[Vec<u8>], rng: &mut SmallRng) -> Vec<u8> {
    let mut input = Vec::new();
    for _ in 0..rng.random_range(1..=3) {
        input.extend(seeds.choose(rng).expect("every target has seeds"));
    }
    for _ in 0..rng.random_range(1..=4).min(input.len()) {
        let at = rng.random_range(0..input.len());
        input[at] = *[0, 1, 0x7f, 0x80, 0xff, rng.random(), rng.random()].choose(rng).unwrap();
    }
    input
}
