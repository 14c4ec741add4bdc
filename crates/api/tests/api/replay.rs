//! What it costs to read records that have left memory.

use shoal_records::Codec;

use crate::cluster::Cluster;
use crate::requests::{batch, fetch, fetched, produce};

const MIB: usize = 1 << 20;

/// Each partition has so many batches of one record.
fn backlog(partitions: i32, batches: usize, value_bytes: usize) -> Cluster {
    let mut cluster = Cluster::new(partitions as usize);
    let (batch, client) = (batch(&[1], value_bytes, Codec::None, None), cluster.connect(0));
    let one_each = produce(&Vec::from_iter((0..partitions).map(|index| (index, &batch[..]))));
    (0..batches).for_each(|_| _ = cluster.call(client, 13, &one_each));
    cluster.wait(20_000);
    cluster
}

#[test]
fn a_replay_reads_each_byte_about_once_whatever_the_sizes() {
    for (partitions, batches, value_bytes, partition_limit, limit) in [
        (30, 2, 900_000, MIB, 50 * MIB),
        (30, 2, 900_000, MIB / 16, 3 * MIB),
        (30, 100, 20_000, MIB, 5 * MIB / 2),
        (2, 150, 20_000, MIB, 50 * MIB),
        (4, 3000, 500, MIB / 16, 50 * MIB),
    ] {
        let mut cluster = backlog(partitions, batches, value_bytes);
        let (client, before) = (cluster.connect(0), cluster.brokers[0].disk.bytes_read());
        let mut positions = Vec::from_iter((0..partitions).map(|index| (index, 0)));
        while !positions.is_empty() {
            let mut request = fetch(&positions).with_max_bytes(limit as i32);
            request.topics[0]
                .partitions
                .iter_mut()
                .for_each(|it| it.partition_max_bytes = partition_limit as i32);
            for ((_, position), (_, error, offsets)) in
                positions.iter_mut().zip(fetched(&cluster.call(client, 17, &request)))
            {
                assert!(error == 0 && offsets.iter().zip(*position..).all(|(&got, due)| got == due));
                *position += offsets.len() as i64;
            }
            positions.retain(|&(_, position)| position < batches as i64);
            // For longer than anything stays in memory.
            cluster.wait(2100);
        }
        let read = cluster.brokers[0].disk.bytes_read() - before;
        let served = partitions as usize * batches * batch(&[1], value_bytes, Codec::None, None).len();
        let times = read as f64 / served as f64;
        assert!((0.5..1.1).contains(&times), "{times} with {partitions} × {batches} × {value_bytes} bytes");
    }
}

#[test]
fn a_response_is_as_large_as_its_client_allows() {
    let mut cluster = backlog(20, 20, 100_000);
    let all = Vec::from_iter((0..20).map(|index| (index, 0)));
    let counts = |cluster: &mut Cluster, request| {
        Vec::from_iter(
            fetched(&cluster.ask(0, 17, &request)).into_iter().map(|(_, _, offsets)| offsets.len()),
        )
    };
    assert_eq!(counts(&mut cluster, fetch(&all)), [10; 20]);
    assert_eq!(counts(&mut cluster, fetch(&all).with_max_bytes(2_550_000))[..3], [10, 10, 0]);

    let mut request = fetch(&[(0, 0)]);
    request.topics[0].partitions[0].partition_max_bytes = 8_050_000;
    assert_eq!(counts(&mut backlog(1, 100, 100_000), request), [80]);
}

#[test]
fn responses_that_nobody_takes_share_a_bounded_room() {
    let mut cluster = backlog(60, 10, 100_000);
    let all = fetch(&Vec::from_iter((0..60).map(|index| (index, 0))));
    let clients = Vec::from_iter((0..10).map(|_| cluster.connect(0)));
    let size = |cluster: &mut Cluster, client| {
        cluster.send(client, 17, &all);
        cluster.frame(client).unwrap().len()
    };
    let sizes = Vec::from_iter(clients.iter().map(|&client| size(&mut cluster, client)));
    assert!(sizes.iter().sum::<usize>() < (64 + 10 * 2) * MIB && sizes[9] > MIB, "{sizes:?}");
    // Once they all read on, their shares even out.
    let sizes = Vec::from_iter(clients.repeat(3).into_iter().map(|client| size(&mut cluster, client)));
    assert!(sizes[20..].iter().all(|size| (2 * MIB..8 * MIB).contains(size)), "{sizes:?}");
}
