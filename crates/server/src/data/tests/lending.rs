//! Connections that are away on a socket thread when something happens to them.

use super::*;
use crate::data::connection::LOAN_PARSES_FOR;

fn lending_broker() -> Broker {
    Broker { helped: true, ..Broker::new() }
}

/// Has the connection lent for a read, and returns that loan.
fn lend_for(broker: &mut Broker, socket: &mut TcpStream, request: &[u8]) -> Loan<Connection> {
    socket.write_all(request).unwrap();
    broker.until(|broker| !broker.loans.is_empty());
    broker.loans.pop().unwrap()
}

#[test]
fn the_rules_for_clients_hold_while_their_connections_are_lent() {
    LENDS.set(true);
    produce_requests_overlap_and_any_other_goes_in_alone();
    a_client_that_does_not_read_gets_nothing_more_until_it_does();
    a_hang_up_during_a_long_poll_is_noticed();
    what_was_produced_without_acks_before_a_hang_up_still_goes_in();
    writes_whose_answers_nobody_will_hear_are_dropped();
    producers_take_turns_when_room_is_short_and_others_do_not_wait();
    one_producer_cannot_have_unboundedly_many_requests_unanswered();
    a_request_that_goes_to_the_pool_keeps_its_place();
    nonsense_closes_the_connection();
    when_memory_runs_short_the_hoarder_goes();
    when_memory_runs_short_a_user_cannot_hide_behind_many_connections();
}

#[test]
fn a_request_that_arrives_after_a_socket_thread_has_read_is_not_missed() {
    let mut broker = lending_broker();
    let (mut socket, id) = broker.connect(&[]);
    let mut loan = lend_for(&mut broker, &mut socket, PRODUCE);
    loan.run(&mut broker.scratch);
    socket.write_all(PRODUCE).unwrap();
    broker.expect(&[]);
    broker.clients.take_back(clock::moment(), loan);
    broker.expect(&[Seen::Produce(id); 2]);
}

#[test]
fn a_client_that_is_closed_while_it_is_lent_gets_its_last_replies() {
    let mut broker = lending_broker();
    let (mut socket, id) = broker.connect(&[PRODUCE, PRODUCE]);
    broker.expect(&[Seen::Produce(id); 2]);
    let mut loan = lend_for(&mut broker, &mut socket, PRODUCE);
    broker.reply(id, "a");
    broker.reply(id, "b");
    broker.clients.close(clock::moment(), id);
    assert!(!broker.clients.is_flushed());

    loan.run(&mut broker.scratch);
    broker.clients.take_back(clock::moment(), loan);
    broker.expect(&[]);
    assert!(broker.clients.is_flushed());
    let mut replies = Vec::new();
    socket.read_to_end(&mut replies).unwrap();
    assert_eq!(replies, b"\0\0\0\x01a\0\0\0\x01b");
}

#[test]
fn a_loan_that_is_old_leaves_the_parsing_to_the_data_thread() {
    let mut broker = lending_broker();
    let (mut socket, id) = broker.connect(&[]);
    let mut loan = lend_for(&mut broker, &mut socket, PRODUCE);
    thread::sleep(LOAN_PARSES_FOR);
    loan.run(&mut broker.scratch);
    broker.clients.take_back(clock::moment(), loan);
    broker.expect(&[Seen::Produce(id)]);

    let loan = lend_for(&mut broker, &mut socket, PRODUCE);
    let (_, mut connection) = loan.into_connections().next().unwrap();
    let long_ago = clock::moment();
    thread::sleep(LOAN_PARSES_FOR);
    crate::net::Lendable::read_ahead(&mut connection, long_ago, &mut broker.scratch);
    assert!(connection.framed.has_frame());
}
