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

/// A user has filled the broker. One stranger waits to log in, while 900 more come from these hosts.
fn outlasts_a_flood(has_logged_in_before: bool, host: impl Fn(u64) -> u16) -> bool {
    let mut scheduler = Scheduler::new(ClientLimits { connections: 80, ..ClientLimits::default() });
    if has_logged_in_before {
        scheduler.open(Moment::START, ConnectionId(0), Tenant::Strangers, Pipe::default());
        scheduler.welcome(Moment::START, ConnectionId(0), "honest".into());
        scheduler.close(ConnectionId(0));
    }
    let honest = 80;
    for id in 0..=honest + 900 {
        let tenant = if id < honest { user("idle") } else { Tenant::Strangers };
        if scheduler.is_full() {
            scheduler.close(scheduler.displaced_by(&tenant).unwrap());
        }
        let pipe = Pipe { host: if id == honest { 0 } else { host(id) }, ..Pipe::default() };
        scheduler.open(Moment::START, ConnectionId(id), tenant, pipe);
    }
    scheduler.socket(ConnectionId(honest)).is_some()
}

#[test]
fn at_a_full_broker_a_flood_of_strangers_does_not_push_out_a_login_from_another_address() {
    assert!(outlasts_a_flood(false, |id| 1 + id as u16 % 3));
}

/// See `journal/bugs/nobody-locks-out.md`.
#[test]
#[should_panic(expected = "pushed out by strangers at many addresses")]
fn nor_does_a_flood_from_more_addresses_than_there_are_places() {
    assert!(
        outlasts_a_flood(false, |id| id as u16),
        "the login was pushed out by strangers at many addresses"
    );
}

#[test]
fn no_number_of_addresses_pushes_out_a_login_from_where_somebody_has_logged_in_before() {
    assert!(outlasts_a_flood(true, |id| id as u16));
}
