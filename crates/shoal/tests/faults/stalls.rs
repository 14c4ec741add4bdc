//! What passes by itself moves no leader.

use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::limits::STALL;
use crate::rig::{Broker, Cluster, Setup, Weather, under_load};

/// How a stall begins, and how it ends.
type Kind = [fn(&mut Cluster, &[Broker]); 2];

const PROCESSOR: Kind = [Cluster::pause, Cluster::resume];
const DISK: Kind = [Cluster::freeze_disks, Cluster::thaw_disks];
const BETWEEN_STALLS: Duration = Duration::from_millis(500);

/// Epochs are compared too, so a leader that left and came back is seen.
fn moves_no_leader(story: impl FnOnce(&mut Cluster) + Send) {
    under_load(Setup::of(6), |cluster| {
        let leaders = cluster.leaders();
        story(cluster);
        cluster.await_whole();
        assert_eq!(cluster.leaders(), leaders);
    });
}

/// Each stall begins halfway through the one before.
fn overlap(cluster: &mut Cluster, stalls: &[(Kind, Vec<Broker>)]) {
    let start = Instant::now();
    for beat in 0..stalls.len() + 2 {
        sleep(start + STALL / 2 * beat as u32 - Instant::now());
        if let Some(([_, end], brokers)) = beat.checked_sub(2).map(|earlier| &stalls[earlier]) {
            end(cluster, brokers);
        }
        if let Some(([begin, _], brokers)) = stalls.get(beat) {
            begin(cluster, brokers);
        }
    }
    sleep(BETWEEN_STALLS);
}

fn repeat(kind: Kind) {
    let victims: [fn(&Cluster) -> Vec<Broker>; 4] = [
        |cluster| vec![cluster.not_the_controller()],
        |cluster| vec![cluster.controller()],
        |cluster| cluster.rack_of(cluster.controller()),
        Cluster::everyone,
    ];
    moves_no_leader(|cluster| {
        for choose in victims {
            let stall = [(kind, choose(cluster))];
            (0..3).for_each(|_| overlap(cluster, &stall));
        }
    });
}

#[test]
fn repeated_pauses_of_a_broker_the_controller_a_rack_and_everyone() {
    repeat(PROCESSOR);
}

#[test]
fn repeated_disk_stalls_of_a_broker_the_controller_a_rack_and_everyone() {
    repeat(DISK);
}

#[test]
fn overlapping_stalls_of_brokers_and_of_racks() {
    moves_no_leader(|cluster| {
        for kinds in [[PROCESSOR, PROCESSOR], [DISK, DISK], [PROCESSOR, DISK]] {
            let first = cluster.controller();
            let of = |turn: Broker, brokers| (kinds[turn as usize % 2], brokers);
            overlap(cluster, &Vec::from_iter((0..6).map(|turn| of(turn, vec![(first + turn) % 6]))));
            overlap(cluster, &Vec::from_iter((0..3).map(|turn| of(turn, cluster.rack_of(first + turn)))));
        }
    });
}

#[test]
fn five_percent_loss_with_fifty_milliseconds_of_jitter() {
    moves_no_leader(|cluster| {
        cluster.network.set_weather(Weather {
            loss: 0.05,
            jitter: Duration::from_millis(50),
            ..Weather::default()
        });
        sleep(Duration::from_secs(30));
        cluster.await_writes(0);
        cluster.network.mend();
    });
}
