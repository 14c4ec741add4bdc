//! A few seeded runs. `cargo run -p shoal-sim --profile sim -- 0..2000` does many.

use shoal_sim::{run_calm_seed, run_disaster_seed, run_seed, run_seeds};

#[test]
fn the_first_seeds_keep_every_promise() {
    let (tally, failures) = run_seeds(0..100, None, run_seed);
    assert!(failures.is_empty(), "{failures:#?}");
    for needed in ["clients: records read", "disk: unsynced writes lost or torn", "storage: cold reads"] {
        assert!(tally.get(needed) > 0, "the seeds had no {needed}");
    }
}

#[test]
fn ordinary_weather_draws_no_reaction() {
    let (_, failures) = run_seeds(0..24, None, |seed| run_calm_seed(seed, None));
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn one_seed_gives_one_trace() {
    let report = |seed| std::thread::spawn(move || run_seed(seed).unwrap());
    let runs: Vec<_> = (100..110).map(|seed| (report(seed), report(seed))).collect();
    let mut fingerprints = Vec::new();
    for (first, second) in runs {
        let first = first.join().unwrap();
        assert_eq!(first, second.join().unwrap());
        assert!(!fingerprints.contains(&first.fingerprint));
        fingerprints.push(first.fingerprint);
    }
}

#[test]
fn tiered_topics_get_over_the_first_disasters() {
    let (_, failures) = run_seeds(0..100, None, |seed| run_disaster_seed(seed, None));
    assert!(failures.is_empty(), "{failures:#?}");
}
