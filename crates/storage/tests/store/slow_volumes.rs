//! How writers and the work behind them share a disk. The times are those of a [model](crate::volume), and the same in every run.

use std::time::Duration;

use crate::volume::{Load, Run, Volume, bytes_written, percentile};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const CLOUD: Volume = Volume { mb_a_second: 125.0, operations_a_second: 3000.0, sync: ms(1) };

#[test]
fn writers_hardly_notice_flushes_and_checkpoints_on_a_busy_volume() {
    let run = Run::of(Load { logs: 2000, batch: 1540, mb_a_second: 77.0, seconds: 8 }, CLOUD);
    let (p99, written) = (percentile(&run.seconds[2..], 99), bytes_written(&run.seconds[2..]));
    assert!(p99 < ms(25) && written < 1.2, "{p99:?}, {written}");
}

#[test]
fn a_flooded_volume_slows_writers_and_never_holds_them_long_enough_to_be_refused() {
    let slow = Volume { mb_a_second: 30.0, ..CLOUD };
    let run = Run::of(Load { logs: 600, batch: 300, mb_a_second: 100.0, seconds: 40 }, slow);
    for (number, second) in run.seconds.iter().enumerate() {
        let times = (second.longest_inside, second.congested_for);
        assert!(times.0 < ms(2200) && times.1 < ms(1000), "{times:?} in second {number}");
    }
    let rates =
        Vec::from_iter(run.seconds.chunks(5).map(|part| part.iter().map(|it| it.stored).sum::<u64>() / 5));
    assert!(rates.iter().all(|rate| (8_000_000..14_000_000).contains(rate)), "{rates:?}");
}

#[test]
fn a_heavy_load_of_medium_batches_is_written_once_if_it_is_scattered_over_many_logs() {
    let quick = Volume { mb_a_second: 2000.0, operations_a_second: 1e5, sync: ms(1) / 2 };
    let written = [4000, 20].map(|logs| {
        bytes_written(&Run::of(Load { logs, batch: 1540, mb_a_second: 80.0, seconds: 6 }, quick).seconds[4..])
    });
    assert!(written[0] < 1.3 && written[1] > 2.0, "{written:?}");
}
