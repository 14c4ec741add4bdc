//! Runs the seeds, and every input that once found a bug, without a fuzzer.

use std::fs;
use std::panic::catch_unwind;
use std::path::Path;

use shoal_fuzz::TARGETS;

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
