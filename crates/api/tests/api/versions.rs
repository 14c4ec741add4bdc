//! The table of APIs, held to what clients need, to the documentation, and to hostile bytes.

use bytes::{BufMut, Bytes, BytesMut};
use shoal_api::{Malformed, Request, supported_versions};
use shoal_base::Version;
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_metadata::Record;

use crate::cluster::{Cluster, TOPIC, frame_of};
use crate::requests::{fetch, produce, small};

fn bare_frame(key: i16, version: i16, body: &[u8]) -> Bytes {
    let mut frame = BytesMut::new();
    frame.put_i16(key);
    frame.put_i16(version);
    frame.put_i32(1); // correlation
    frame.put_i16(0); // client
    if ApiKey::try_from(key).is_ok_and(|key| key.request_header_version(version) == 2) {
        frame.put_u8(0);
    }
    frame.put_slice(body);
    frame.freeze()
}

#[test]
fn the_documentation_lists_exactly_the_table() {
    let documented = include_str!("../../../../docs/reference/compatibility.md").lines().filter_map(|line| {
        let cells = Vec::from_iter(line.split('|').map(str::trim));
        let key: i16 = cells.get(1)?.parse().ok()?;
        Some(format!("{key} {} {}", cells[2], cells[3]))
    });
    let actual = supported_versions().map(|(key, versions)| {
        format!("{key} {:?} {}-{}", ApiKey::try_from(key).unwrap(), versions.start(), versions.end())
    });
    assert_eq!(Vec::from_iter(documented), Vec::from_iter(actual));
}

#[test]
fn old_librdkafka_finds_the_versions_that_turn_its_features_on() {
    use ApiKey::*;
    let response = Cluster::new(1).ask(0, 3, &ApiVersionsRequest::default());
    for (key, version) in [
        (Produce, 0),
        (Produce, 3),
        (Produce, 7),
        (Fetch, 4),
        (Fetch, 10),
        (InitProducerId, 0),
        (ListOffsets, 1),
    ] {
        let api = response.api_keys.iter().find(|api| api.api_key == key as i16).unwrap();
        assert!((api.min_version..=api.max_version).contains(&version), "{key:?} {version}");
    }
}

#[test]
fn clients_are_told_the_cluster_version() {
    let mut cluster = Cluster::new(1);
    cluster.commit([Record::VersionRaised(Version::V12)]);
    let features = cluster.ask(0, 3, &ApiVersionsRequest::default()).finalized_features;
    let levels = Vec::from_iter(features.iter().map(|feature| (&*feature.name, feature.max_version_level)));
    assert_eq!(levels, [("shoal.version", 12), ("transaction.version", 2)]);
}

#[test]
fn a_client_from_the_future_is_told_our_versions_in_version_zero() {
    let mut cluster = Cluster::new(1).upgraded();
    let client = cluster.connect(0);
    cluster.submit(client, Request::parse(bare_frame(18, 99, b"who knows")).unwrap());
    let response = cluster.receive::<ApiVersionsRequest>(client, 0).unwrap();
    assert_eq!(response.error_code, ErrorCode::UnsupportedVersion.code());
    assert_eq!(response.api_keys.len(), supported_versions().count());
}

#[test]
fn a_client_that_reached_the_wrong_broker_is_served_for_a_second_and_one_of_another_cluster_must_start_over()
{
    let mut cluster = Cluster::new(1);
    let meant = |id: String| ApiVersionsRequest::default().with_cluster_id(Some(id.into())).with_node_id(0);
    let ours = meant(cluster.image.cluster.to_string());
    let at_the_right_broker = cluster.connect(0);
    assert_eq!(cluster.call(at_the_right_broker, 5, &ours).error_code, 0);
    assert_eq!(cluster.ask(0, 5, &meant("another".into())).error_code, ErrorCode::RebootstrapRequired.code());

    let client = cluster.connect(1);
    assert_eq!(cluster.call(client, 5, &ours).error_code, 0);
    cluster.wait(990);
    assert_eq!(cluster.call(client, 5, &ours).error_code, 0);
    cluster.wait(10);
    assert_eq!(cluster.closed, [client.id]);
}

#[test]
fn what_is_not_spoken_closes_the_connection() {
    for (key, version) in [(0, 2), (0, 14), (1, 3), (3, -1), (24, 4), (27, 1), (-1, 0), (999, 0)] {
        let refusal = Request::parse(bare_frame(key, version, &[0; 64])).unwrap_err();
        assert_eq!(refusal, Malformed::Unsupported { key, version });
    }
}

/// Whatever parses must be answered, with a reply that could be encoded.
fn survives(cluster: &mut Cluster, frame: Bytes) -> bool {
    let Ok(request) = Request::parse(frame) else { return false };
    let (client, described) = (cluster.connect(0), format!("{request:?}"));
    let (may_wait, may_close) = (described.starts_with("Fetch"), request.pipelines());
    cluster.submit(client, request);
    while let Some((token, _)) = cluster.asked.pop_front() {
        cluster.brokers[0].api.handle_admin_reply(token, Ok(shoal_metadata::Done::at(0)));
    }
    cluster.settle();
    let closed = cluster.closed.pop().is_some();
    assert!(
        cluster.frame(client).is_some() || may_wait || (closed && may_close),
        "{described} was not answered"
    );
    cluster.hang_up(client);
    true
}

#[test]
fn every_version_of_every_api_answers_arbitrary_bodies() {
    let mut cluster = Cluster::new(2).upgraded();
    let mut state = 1u64;
    let mut below = |bound: usize| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) as usize % bound
    };
    // Pieces that are likely to pass for lengths, indexes and names, in both encodings.
    let names = [[&[8], TOPIC.as_bytes()].concat(), [&[0, 7], TOPIC.as_bytes()].concat()];
    let pieces: [&[u8]; 10] =
        [&[0], &[1], &[1], &[2], &[2], &[0; 4], &[0, 0, 0, 1], &[0xff; 4], &names[0], &names[1]];
    for (key, versions) in supported_versions() {
        let mut answered = 0;
        for version in versions {
            for _ in 0..2000 {
                let mut body =
                    Vec::from_iter((0..below(24)).flat_map(|_| pieces[below(pieces.len())]).copied());
                body.extend([below(2) as u8; 3].into_iter().chain([0; 40]));
                answered += usize::from(survives(&mut cluster, bare_frame(key, version, &body)));
            }
        }
        assert!(answered > 0, "no body reached the handler of API {key}");
    }
}

#[test]
fn no_cut_or_changed_byte_of_a_real_request_does_harm() {
    let mut cluster = Cluster::new(2).upgraded();
    let (write, read) = (produce(&[(0, &small()), (1, &small())]), fetch(&[(0, 0), (1, 0)]));
    for frame in [frame_of(&write, 3), frame_of(&write, 13), frame_of(&read, 4), frame_of(&read, 18)] {
        for at in 0..frame.len() {
            assert!(Request::parse(frame.slice(..at)).is_err());
            for byte in [0, 1, 0x7f, 0x80, 0xff] {
                let mut changed = frame.to_vec();
                changed[at] = byte;
                survives(&mut cluster, changed.into());
            }
        }
    }
}
