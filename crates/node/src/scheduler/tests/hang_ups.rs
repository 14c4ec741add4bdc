//! Writes that want no answer, behind a request of another kind, from a client that has closed its connection.

use super::*;

const API_VERSIONS: Bytes = Bytes::from_static(&[0, 18, 0, 0, 0, 0, 0, 1, 0, 0]);

fn unawaited_write() -> Bytes {
    let mut frame = write_of(2000).to_vec();
    frame[12..14].fill(0);
    frame.into()
}

/// How many of the requests go in, if each is answered after so many turns. A pipe panics if it is given up.
fn taken(frames: &[Bytes], turns_to_answer: usize) -> usize {
    let (mut scheduler, id, now) = (Scheduler::new(ClientLimits::default()), ConnectionId(1), Moment::START);
    let pipe = Pipe { frames: frames.iter().cloned().collect(), has_hung_up: true, ..Pipe::default() };
    scheduler.open(now, id, user("ann"), pipe);
    let mut taken = 0;
    for _ in frames {
        let handled: usize = (0..turns_to_answer).map(|_| Turn::of(&mut scheduler, now).handled.len()).sum();
        (0..handled).for_each(|_| scheduler.handle_reply(now, id, |_| {}));
        taken += handled;
    }
    taken
}

#[test]
fn they_go_in_behind_a_request_that_is_answered_at_once() {
    assert_eq!(taken(&[API_VERSIONS, unawaited_write(), unawaited_write()], 1), 3);
}

#[test]
fn they_go_in_behind_a_slower_request_if_the_client_has_sent_such_a_write_before() {
    assert_eq!(taken(&[unawaited_write(), API_VERSIONS, unawaited_write()], 5), 3);
}

#[test]
fn a_connection_is_not_kept_long_for_their_sake() {
    let (mut scheduler, id, now) = (Scheduler::new(ClientLimits::default()), ConnectionId(1), Moment::START);
    let pipe =
        Pipe { frames: [unawaited_write(), API_VERSIONS].into(), has_hung_up: true, ..Pipe::default() };
    scheduler.open(now, id, user("ann"), pipe);
    Turn::of(&mut scheduler, now);
    scheduler.handle_reply(now, id, |_| {});
    assert_eq!(Turn::of(&mut scheduler, now).handled.len(), 1);
    assert_eq!(scheduler.deadline(), Some(now + ms(2000)));
    scheduler.begin_turn(now + ms(2000));
    assert_eq!(scheduler.closing, [id]);
}

/// `journal/bug-unawaited-write-dropped.md`
#[test]
#[should_panic(expected = "the connection is given up with a write unread")]
fn even_the_first_goes_in_behind_a_slower_request() {
    let (mut scheduler, id, now) = (Scheduler::new(ClientLimits::default()), ConnectionId(1), Moment::START);
    let pipe =
        Pipe { frames: [API_VERSIONS, unawaited_write()].into(), has_hung_up: true, ..Pipe::default() };
    scheduler.open(now, id, user("ann"), pipe);
    Turn::of(&mut scheduler, now);
    scheduler.begin_turn(now);
    assert!(scheduler.closing.is_empty(), "the connection is given up with a write unread");
}
