//! Writes that want no answer, behind a request of another kind, from a client that has closed its connection.

use super::*;

const API_VERSIONS: Bytes = Bytes::from_static(&[0, 18, 0, 0, 0, 0, 0, 1, 0, 0]);
const UNAWAITED: usize = 2000;
const ASKING: usize = 1034;

fn unawaited_write() -> Bytes {
    let mut frame = write_of(UNAWAITED).to_vec();
    frame[12..14].fill(0);
    frame.into()
}

fn closed(frames: &[Bytes]) -> Pipe {
    Pipe { frames: frames.iter().cloned().collect(), has_hung_up: true, ..Pipe::default() }
}

/// The costs of the requests that go in, if none is answered unless `is_quick`. The connection must be closed in a
/// few turns, with no time passing.
fn taken(pipe: Pipe, is_quick: bool) -> Vec<usize> {
    let (mut scheduler, id, now) = (Scheduler::new(ClientLimits::default()), ConnectionId(1), Moment::START);
    scheduler.open(now, id, user("ann"), pipe);
    let mut taken = Vec::new();
    for _ in 0..20 {
        assert!(scheduler.deadline().is_some_and(|at| at <= now), "a closed connection waits");
        let Turn { handled, given_up, closed, .. } = Turn::of(&mut scheduler, now);
        taken.extend(handled.iter().map(|&(_, cost)| cost));
        if closed == [id] {
            return taken;
        }
        let answers = given_up.len() + if is_quick { handled.len() } else { 0 };
        (0..answers).for_each(|_| scheduler.handle_reply(now, id, |_| {}));
        while let Some(job) = scheduler.next_parse_job(now) {
            scheduler.handle_parsed(now, job.run(&|| false), Duration::ZERO);
        }
    }
    panic!("a closed connection is kept");
}

#[test]
fn they_go_in_behind_a_request_that_is_answered_at_once() {
    let frames = [API_VERSIONS, API_VERSIONS, unawaited_write(), unawaited_write()];
    assert_eq!(taken(closed(&frames), true), [ASKING, ASKING, UNAWAITED, UNAWAITED]);
}

#[test]
fn they_go_in_behind_one_that_is_never_answered_and_nothing_else_does() {
    let frames = [API_VERSIONS, unawaited_write(), API_VERSIONS, write_of(3000), unawaited_write()];
    assert_eq!(taken(closed(&frames), false), [ASKING, UNAWAITED, UNAWAITED]);
}

#[test]
fn they_go_in_behind_a_write_that_is_dropped_and_nothing_else_does() {
    let frames = [unawaited_write(), write_of(3000), API_VERSIONS, unawaited_write()];
    assert_eq!(taken(closed(&frames), false), [UNAWAITED, UNAWAITED]);
}

#[test]
fn an_admin_request_before_them_is_dropped() {
    let delete_topics =
        Bytes::from_static(&[0, 20, 0, 1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 1, 0, 1, b't', 0, 0, 0, 9]);
    assert_eq!(taken(closed(&[delete_topics, unawaited_write()]), true), [UNAWAITED]);
}

#[test]
fn they_go_in_from_a_connection_that_was_reset_even_if_they_need_a_parser() {
    for is_costly in [false, true] {
        let frames = [write_of(3000), unawaited_write(), API_VERSIONS, unawaited_write()];
        assert_eq!(
            taken(Pipe { is_broken: true, is_costly, ..closed(&frames) }, false),
            [UNAWAITED, UNAWAITED]
        );
    }
}

/// The commit waits behind a write, whose answer a socket thread is sending when the client hangs up.
#[test]
fn a_commit_goes_in_only_once_its_socket_is_back_and_shows_that_its_client_still_waits() {
    let commit = Bytes::from([&[0, 8, 0, 2, 0, 0, 0, 1][..], &[0; 22]].concat());
    for has_hung_up in [false, true] {
        let (mut scheduler, id, now) =
            (Scheduler::new(ClientLimits::default()), ConnectionId(1), Moment::START);
        let frames = [write_of(3000), commit.clone()].into();
        scheduler.open(now, id, user("ann"), Pipe { frames, ..Pipe::default() });
        assert_eq!(Turn::of(&mut scheduler, now).handled.len(), 1);
        scheduler.handle_reply(now, id, |pipe| (pipe.is_lent, pipe.has_hung_up) = (true, has_hung_up));
        assert_eq!(Turn::of(&mut scheduler, now).handled, []);
        scheduler.update(now, id, |pipe| pipe.is_lent = false);
        assert_eq!(Turn::of(&mut scheduler, now).handled.len(), usize::from(!has_hung_up));
    }
}

#[test]
fn a_deletion_of_groups_or_offsets_is_dropped_if_its_close_comes_with_it() {
    let groups = Bytes::from_static(&[0, 42, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0]);
    let offsets = Bytes::from_static(&[0, 47, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]);
    for deletion in [groups, offsets] {
        assert!(taken(closed(&[deletion]), true).is_empty());
    }
}

#[test]
fn a_probe_succeeds_only_once_it_is_acknowledged_by_a_client_that_still_awaits_its_answer() {
    for (has_hung_up, is_answered) in [(false, false), (true, false), (false, true)] {
        let (mut scheduler, id, start) =
            (Scheduler::new(ClientLimits::default()), ConnectionId(1), Moment::START);
        scheduler.open(start, id, user("ann"), Pipe { frames: [API_VERSIONS].into(), ..Pipe::default() });
        assert_eq!(Turn::of(&mut scheduler, start).handled.len(), 1);
        scheduler.probe(start, id, |pipe| pipe.is_deaf = true);
        let mut now = start;
        while now < start + ms(60_000) {
            now = scheduler.deadline().expect("it looks again");
            assert_eq!(Turn::of(&mut scheduler, now).acknowledged, []);
        }
        scheduler.update(now, id, |pipe| (pipe.is_deaf, pipe.has_hung_up) = (false, has_hung_up));
        if is_answered {
            scheduler.handle_reply(now, id, |_| {});
        }
        let acknowledged = Turn::of(&mut scheduler, now + ms(1000)).acknowledged;
        assert_eq!(acknowledged.len(), usize::from(!has_hung_up && !is_answered));
    }
}

#[test]
fn a_dismissed_connection_is_closed_once_the_writes_that_have_arrived_are_in() {
    let (mut scheduler, id, now) = (Scheduler::new(ClientLimits::default()), ConnectionId(1), Moment::START);
    scheduler.open(
        now,
        id,
        user("ann"),
        Pipe { frames: vec![unawaited_write(); 100].into(), ..Pipe::default() },
    );
    scheduler.dismiss(now, id);
    let Turn { handled, closed, .. } = Turn::of(&mut scheduler, now);
    assert_eq!((handled.len(), closed), (100, vec![id]));
}
