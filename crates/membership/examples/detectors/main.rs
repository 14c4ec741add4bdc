//! Prints the table of journal/failure-detection.md: three kinds of detector in the same seeded world,
//! their time to fence against their false verdicts.
//!
//!     cargo run --release -p shoal-membership --example detectors [BROKERS] [SEEDS]

mod rivals;
#[expect(dead_code, reason = "the tests use more kinds of fault")]
#[path = "../../tests/world/mod.rs"]
mod world;

use std::thread;
use std::time::Duration;

use rivals::{Heartbeats, Swim};
use shoal_metadata::Settings;
use world::graded::Graded;
use world::{Detector, Layout, Weather, World, ms};

fn main() {
    let argument =
        |place, default| std::env::args().nth(place).map_or(default, |it| it.parse().expect("a number"));
    let (layout, seeds) = (Layout::of(argument(1, 9), 3), argument(2, 100) as u64);
    println!(
        "| detector | crash | rack | one machine | 2 s stall | 2 s rack stall | loss, jitter | starved \
         | 100 ms blip | 150 ms | 300 ms | 1 s | machine, 300 ms blip | 600 ms | 2 s |\n|{}",
        "---|".repeat(15)
    );
    thread::scope(|scope| {
        let mut rows = Vec::new();
        for tuning in [None, Some((200, 2500)), Some((200, 1000)), Some((50, 150))] {
            let name = tuning.map_or("SWIM, LAN defaults".to_owned(), |(period, suspicion)| {
                format!("SWIM, probe {period}, suspect {suspicion}")
            });
            let tuning = tuning.map(|(period, suspicion)| (ms(period), ms(suspicion)));
            rows.push((name, scope.spawn(move || row(seeds, |seed| Swim::world(layout, tuning, seed)))));
        }
        for timeout in [3000, 1500, 200] {
            let world = move |seed| Heartbeats::world(layout, ms(timeout), seed);
            rows.push((format!("heartbeat, time-out {timeout}"), scope.spawn(move || row(seeds, world))));
        }
        let rack_waits = [None, Some(500), Some(200), Some(150), Some(100)].map(|wait| (wait, None));
        let machine_waits = [1000, 400, 200, 100].map(|wait| (Some(200), Some(wait)));
        for (wait, machine_wait) in rack_waits.into_iter().chain(machine_waits) {
            let name = match (wait, machine_wait) {
                (_, Some(wait)) => format!("graded, machine wait {wait}"),
                (Some(wait), None) => format!("graded, rack wait {wait}"),
                (None, None) => "graded, no shortcut".to_owned(),
            };
            let settings = move || Settings {
                rack_shortcut: wait.is_some(),
                rack_silence: ms(wait.unwrap_or_default()),
                machine_shortcut: machine_wait.is_some(),
                machine_silence: ms(machine_wait.unwrap_or_default()),
                ..Settings::default()
            };
            rows.push((
                name,
                scope.spawn(move || row(seeds, |seed| Graded::world(layout, settings(), seed))),
            ));
        }
        for (name, row) in rows {
            println!("| {name} | {} |", row.join().unwrap().join(" | "));
        }
    });
}

/// The median and worst milliseconds to fence, then how many trials in a hundred fence a healthy broker.
fn row<D: Detector>(seeds: u64, world: impl Fn(u64) -> World<D>) -> Vec<String> {
    let layout = world(0).layout;
    // Rack 0 holds the controller.
    let (broker, rack) = ([layout.brokers - 2], layout.rack(0));

    let time_to_fence = |fault: fn(&mut World<D>, &[usize]), victims: &[usize]| {
        let trial = |mut world: World<D>| {
            fault(&mut world, victims);
            world.time_to_condemn(victims).unwrap_or(Duration::MAX)
        };
        let mut times: Vec<_> = (0..seeds).map(&world).map(trial).collect();
        times.sort();
        let show = |time: Duration| match time {
            Duration::MAX => ">15000".to_owned(),
            _ => time.as_millis().to_string(),
        };
        format!("{} / {}", show(times[times.len() / 2]), show(times[times.len() - 1]))
    };
    let false_verdicts = |trouble: &dyn Fn(&mut World<D>)| {
        let is_fooled = |mut world: World<D>| {
            trouble(&mut world);
            world.run(ms(12_000));
            !world.condemned().is_empty()
        };
        let fooled = (0..seeds).map(&world).map(is_fooled).filter(|&fooled| fooled).count() as u64;
        format!("{}%", (fooled * 100).div_ceil(seeds))
    };

    let mut cells = vec![
        time_to_fence(World::kill, &broker),
        time_to_fence(World::cut_power, &rack),
        time_to_fence(World::cut_power, &broker),
        false_verdicts(&|world| world.pause(&broker, ms(2000))),
        false_verdicts(&|world| world.pause(&rack, ms(2000))),
    ];
    cells.extend([Weather::LOSSY, Weather::STARVED].map(|weather| {
        false_verdicts(&|world| {
            world.weather = weather;
            world.run(ms(48_000));
        })
    }));
    let of_rack = [100, 150, 300, 1000].map(|blip| (&rack[..], blip));
    let of_machine = [300, 600, 2000].map(|blip| (&broker[..], blip));
    cells.extend(of_rack.into_iter().chain(of_machine).map(|(victims, blip)| {
        false_verdicts(&|world| {
            world.isolate(victims);
            world.run(ms(blip));
            world.heal();
        })
    }));
    cells
}
