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

/// A DeleteTopics that names no topic.
const CHANGE: Bytes = Bytes::from_static(&[0, 20, 0, 1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);

/// How many requests go in at this time. The last is left unanswered.
fn go_in(scheduler: &mut Scheduler<Pipe>, millis: u64) -> usize {
    Turn::of(scheduler, Moment::START + ms(millis)).handled.len()
}

#[test]
fn a_change_that_lay_behind_a_slow_request_waits_until_the_client_has_acknowledged_that_answer() {
    let (mut scheduler, id) = (Scheduler::new(ClientLimits::default()), ConnectionId(1));
    let pipe = Pipe { frames: [CHANGE; 4].into(), is_deaf: true, ..Pipe::default() };
    scheduler.open(Moment::START, id, user("ann"), pipe);
    assert_eq!(go_in(&mut scheduler, 0), 1);
    scheduler.handle_reply(Moment::START + ms(10), id, |_| {});
    assert_eq!(go_in(&mut scheduler, 10), 1, "one that follows a quick request does not wait");
    scheduler.handle_reply(Moment::START + ms(3000), id, |_| {});
    assert_eq!([3000, 3010, 3020].map(|at| go_in(&mut scheduler, at)), [0; 3]);
    scheduler.update(Moment::START + ms(3030), id, |pipe| pipe.is_deaf = false);
    assert_eq!(go_in(&mut scheduler, 3040), 1);
    scheduler.handle_reply(Moment::START + ms(3050), id, |pipe| pipe.is_deaf = true);
    assert_eq!(go_in(&mut scheduler, 3050), 1, "the next needs no proof of its own");
}

#[test]
fn a_change_that_ends_a_silence_waits_for_a_close_and_no_other_request_does() {
    for has_hung_up in [false, true] {
        let (mut scheduler, id) = (Scheduler::new(ClientLimits::default()), ConnectionId(1));
        scheduler.open(Moment::START, id, user("ann"), Pipe::default());
        scheduler.update(Moment::START + ms(5000), id, |pipe| pipe.frames = [API_VERSIONS, CHANGE].into());
        assert_eq!(go_in(&mut scheduler, 5000), 1);
        scheduler.handle_reply(Moment::START + ms(5000), id, |_| {});
        assert_eq!([5000, 5100].map(|at| go_in(&mut scheduler, at)), [0; 2]);
        scheduler.update(Moment::START + ms(5150), id, |pipe| pipe.has_hung_up = has_hung_up);
        assert_eq!(go_in(&mut scheduler, 5200), usize::from(!has_hung_up));
    }
}

#[test]
fn a_deletion_of_groups_or_offsets_is_dropped_if_its_close_comes_with_it_or_just_behind() {
    let groups = Bytes::from_static(&[0, 42, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0]);
    let offsets = Bytes::from_static(&[0, 47, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]);
    for deletion in [groups, offsets] {
        assert!(taken(closed(std::slice::from_ref(&deletion)), true).is_empty());
        for has_hung_up in [false, true] {
            let (mut scheduler, id) = (Scheduler::new(ClientLimits::default()), ConnectionId(1));
            scheduler.open(Moment::START, id, user("ann"), Pipe::default());
            scheduler.update(Moment::START + ms(5000), id, |pipe| pipe.frames.push_back(deletion.clone()));
            assert_eq!(go_in(&mut scheduler, 5000), 0);
            scheduler.update(Moment::START + ms(5100), id, |pipe| pipe.has_hung_up = has_hung_up);
            assert_eq!(go_in(&mut scheduler, 5200), usize::from(!has_hung_up));
        }
    }
}

#[test]
fn a_far_client_does_not_wait_a_round_trip_for_each_change() {
    let (mut scheduler, id) = (Scheduler::new(ClientLimits::default()), ConnectionId(1));
    let pipe = Pipe { frames: [CHANGE; 3].into(), is_deaf: true, ..Pipe::default() };
    scheduler.open(Moment::START, id, user("ann"), pipe);
    assert_eq!(go_in(&mut scheduler, 0), 1);
    scheduler.handle_reply(Moment::START + ms(600), id, |_| {});
    assert!((600..1200).step_by(50).all(|at| go_in(&mut scheduler, at) == 0));
    scheduler.update(Moment::START + ms(1200), id, |pipe| pipe.is_deaf = false);
    assert_eq!(go_in(&mut scheduler, 1200), 1);
    scheduler.handle_reply(Moment::START + ms(1210), id, |pipe| pipe.is_deaf = true);
    assert_eq!(go_in(&mut scheduler, 1210), 1);
}

#[test]
fn an_acknowledgement_that_came_while_the_broker_was_frozen_is_not_taken_for_new() {
    let (mut scheduler, id) = (Scheduler::new(ClientLimits::default()), ConnectionId(1));
    let pipe = Pipe { frames: [CHANGE; 3].into(), is_deaf: true, ..Pipe::default() };
    scheduler.open(Moment::START, id, user("ann"), pipe);
    assert_eq!(go_in(&mut scheduler, 0), 1);
    scheduler.handle_reply(Moment::START + ms(600), id, |_| {});
    assert_eq!(go_in(&mut scheduler, 600), 0);
    scheduler.update(Moment::START + ms(10_000), id, |pipe| pipe.is_deaf = false);
    assert_eq!(go_in(&mut scheduler, 10_000), 1);
    scheduler.handle_reply(Moment::START + ms(10_010), id, |pipe| pipe.is_deaf = true);
    assert_eq!(go_in(&mut scheduler, 10_010), 0);
}

#[test]
fn an_acknowledgement_that_comes_very_late_may_be_a_closed_sockets_repeat() {
    let (mut scheduler, id) = (Scheduler::new(ClientLimits::default()), ConnectionId(1));
    let pipe = Pipe { frames: [CHANGE; 3].into(), is_deaf: true, ..Pipe::default() };
    scheduler.open(Moment::START, id, user("ann"), pipe);
    assert_eq!(go_in(&mut scheduler, 0), 1);
    scheduler.handle_reply(Moment::START + ms(600), id, |_| {});
    assert!((600..5000).step_by(50).all(|at| go_in(&mut scheduler, at) == 0));
    scheduler.update(Moment::START + ms(5000), id, |pipe| pipe.is_deaf = false);
    assert_eq!(go_in(&mut scheduler, 5000), 1);
    scheduler.handle_reply(Moment::START + ms(5010), id, |pipe| pipe.is_deaf = true);
    assert_eq!(go_in(&mut scheduler, 5010), 0);
}
