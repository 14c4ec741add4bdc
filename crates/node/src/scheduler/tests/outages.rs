//! Which connections an outage cannot pass unnoticed.

use super::*;

const GREETING: Bytes = Bytes::from_static(b"\0\x12\0\x03\0\0\0\x01\0\0\0\x0blibrdkafka\x01\0");

#[test]
fn a_connection_of_librdkafka_that_is_not_watched_breaks_in_an_outage_until_it_produces() {
    let (mut scheduler, mut now) = (Scheduler::new(ClientLimits::default()), Moment::START);
    let (watched, beyond_the_limit) = (ConnectionId(0), ConnectionId(299));
    let send = |scheduler: &mut Scheduler<Pipe>, now, id, frame| {
        scheduler.update(now, id, |pipe| pipe.frames.push_back(frame));
        assert_eq!(Turn::of(scheduler, now).handled.len(), 1);
        scheduler.handle_reply(now, id, |_| {});
    };
    for id in (0..300).map(ConnectionId) {
        scheduler.open(now, id, user("ann"), Pipe::default());
        send(&mut scheduler, now, id, GREETING);
    }
    let keepalives = |scheduler: &Scheduler<Pipe>| {
        [watched, beyond_the_limit].map(|id| scheduler.socket(id).unwrap().keepalive.get())
    };
    assert_eq!(keepalives(&scheduler), [Some(Keepalive::Often), Some(Keepalive::Strictly)]);
    now = now + Duration::from_mins(11);
    Turn::of(&mut scheduler, now);
    assert_eq!(keepalives(&scheduler), [Some(Keepalive::Strictly); 2]);
    send(&mut scheduler, now, watched, write_of(2000));
    assert_eq!(keepalives(&scheduler), [Some(Keepalive::Rarely), Some(Keepalive::Strictly)]);
}
