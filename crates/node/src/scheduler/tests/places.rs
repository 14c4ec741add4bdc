//! Who is counted, and who goes, when connections or memory run out.

use super::*;

#[test]
fn a_connection_that_arrives_with_unwritten_bytes_is_counted_from_the_start() {
    let mut scheduler = Scheduler::new(ClientLimits::default());
    let pipe = Pipe { held_bytes: 51, ..Pipe::default() };
    scheduler.open(Moment::START, ConnectionId(1), Tenant::Strangers, pipe);
    assert_eq!(scheduler.held_bytes, 51);
    scheduler.close(ConnectionId(1));
    assert_eq!(scheduler.held_bytes, 0);
}

#[test]
fn at_a_full_broker_a_flood_of_strangers_does_not_push_out_a_login_from_another_address() {
    let mut scheduler = Scheduler::new(ClientLimits { connections: 80, ..ClientLimits::default() });
    let honest = 80;
    for id in 0..1000 {
        let tenant = if id < honest { user("idle") } else { Tenant::Strangers };
        if scheduler.is_full() {
            scheduler.close(scheduler.displaced_by(&tenant).unwrap());
        }
        let pipe = Pipe { host: u16::from(id == honest), ..Pipe::default() };
        scheduler.open(Moment::START, ConnectionId(id), tenant, pipe);
    }
    assert!(scheduler.socket(ConnectionId(honest)).is_some());
}
