//! Connections that are on an I/O thread, or on their way, when something happens to them.

use std::collections::VecDeque;

use shoal_node::{LinkId, Socket};

use super::*;
use crate::data::links::Links;
use crate::health_check::HealthCheck;

/// A client whose first write has been answered with "0", and that is now on an I/O thread.
fn with_guest() -> (Broker, TcpStream, ConnectionId) {
    let mut broker = Broker::new();
    broker.threads.employ(1);
    let (mut socket, id) = broker.connect(&[PRODUCE]);
    broker.expect(&[Seen::Produce(id)]);
    broker.reply(id, "0");
    broker.expect(&[]);
    socket.read_exact(&mut [0; 5]).unwrap();
    assert!(broker.is_away(id));
    (broker, socket, id)
}

impl Broker {
    fn is_away(&self, id: ConnectionId) -> bool {
        self.clients.scheduler.socket(id).unwrap().is_away()
    }
}

#[test]
fn the_rules_for_clients_hold_with_an_io_thread() {
    HELPED.set(true);
    produce_requests_overlap_and_any_other_goes_in_alone();
    a_client_that_does_not_read_gets_nothing_more_until_it_does();
    a_hang_up_during_a_long_poll_is_noticed();
    a_muted_client_is_answered_but_not_read();
    what_was_produced_without_acks_before_a_hang_up_still_goes_in();
    a_dismissed_client_hears_of_it_at_once_and_its_writes_that_are_held_back_still_go_in();
    writes_whose_answers_nobody_will_hear_are_dropped();
    producers_take_turns_when_room_is_short_and_others_do_not_wait();
    one_producer_cannot_have_unboundedly_many_requests_unanswered();
    a_request_that_goes_to_the_pool_keeps_its_place();
    nonsense_closes_the_connection();
    when_memory_runs_short_the_hoarder_goes();
    when_memory_runs_short_a_user_cannot_hide_behind_many_connections();
}

#[test]
fn any_other_request_is_taken_only_once_its_connection_is_back() {
    let (mut broker, mut socket, id) = with_guest();
    socket.write_all(&[PRODUCE, ASK, PRODUCE].concat()).unwrap();
    broker.expect(&[Seen::Produce(id)]);
    assert!(!broker.is_away(id));
    broker.reply(id, "a");
    broker.expect(&[Seen::Ask(id)]);
    broker.reply(id, "b");
    broker.expect(&[Seen::Produce(id)]);
}

#[test]
fn requests_and_replies_keep_their_order_while_threads_come_and_go() {
    let mut broker = Broker::new();
    let mut clients = [(); 4].map(|()| broker.connect(&[]));
    let (mut answered, mut turns_away) = ([0_u32; 4], 0);
    // Each write is answered three turns late, so some answers find their connection on its way.
    let mut late = VecDeque::from([vec![], vec![], vec![]]);
    for round in 0..400 {
        broker.threads.employ([1, 2, 0, 2, 1, 0][round / 11 % 6]);
        clients.iter_mut().for_each(|(socket, _)| socket.write_all(PRODUCE).unwrap());
        loop {
            broker.turn();
            late.push_back(std::mem::take(&mut broker.seen));
            for seen in late.pop_front().unwrap() {
                let at = clients.iter().position(|&(_, id)| seen == Seen::Produce(id)).unwrap();
                broker.reply(clients[at].1, answered[at].to_be_bytes().to_vec());
                answered[at] += 1;
            }
            if round < 399 || answered == [400; 4] {
                break;
            }
        }
        turns_away += usize::from(broker.is_away(clients[0].1));
    }
    broker.expect(&[]);
    assert!((100..350).contains(&turns_away), "{turns_away}");
    let expected =
        Vec::from_iter((0..400).flat_map(|number: u32| [length_prefix(4), number.to_be_bytes()]).flatten());
    for (mut socket, _) in clients {
        let mut replies = vec![0; expected.len()];
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        socket.read_exact(&mut replies).unwrap();
        assert_eq!(replies, expected);
    }
}

#[test]
fn a_client_that_is_closed_while_it_is_away_gets_its_last_replies() {
    let (mut broker, mut socket, id) = with_guest();
    socket.write_all(&PRODUCE.repeat(2)).unwrap();
    broker.expect(&[Seen::Produce(id); 2]);
    broker.reply(id, "a");
    broker.clients.recall_all(clock::moment(), &mut broker.threads);
    broker.reply(id, "b");
    broker.clients.close(clock::moment(), id);
    assert!(!broker.clients.is_flushed());
    broker.expect(&[]);
    assert!(broker.clients.is_flushed());
    let mut replies = Vec::new();
    socket.read_to_end(&mut replies).unwrap();
    assert_eq!(replies, b"\0\0\0\x01a\0\0\0\x01b");
}

#[test]
fn writes_that_were_read_ahead_are_dropped_when_their_client_hangs_up() {
    let (mut broker, mut socket, id) = with_guest();
    broker.set_congested(true);
    socket.write_all(&PRODUCE.repeat(5000)).unwrap();
    broker.expect(&[]);
    let held = broker.clients.scheduler.socket(id).unwrap().held_bytes();
    assert!((64 << 10..640 << 10).contains(&held), "it holds {held} bytes");
    drop(socket);
    broker.expect(&[Seen::Gone(id)]);
}

#[test]
fn a_long_reply_is_written_elsewhere_and_holds_back_its_clients_next_request() {
    let mut broker = Broker::new();
    let (mut socket, id) = broker.connect(&[PRODUCE]);
    broker.expect(&[Seen::Produce(id)]);
    broker.reply(id, vec![7; 64 << 20]);
    socket.write_all(PRODUCE).unwrap();
    broker.expect(&[]);
    assert!(broker.is_away(id));
    let reader = thread::spawn(move || socket.read_exact(&mut vec![0; 4 + (64 << 20)]).map(|()| socket));
    broker.expect(&[Seen::Produce(id)]);
    let _socket = reader.join().unwrap().unwrap();
    broker.until(|broker| !broker.is_away(id));
}

#[test]
fn nonsense_from_a_client_that_is_away_closes_it_after_its_good_requests() {
    for nonsense in [&[0x7f, 0, 0, 0][..], &[0; 4], &[0, 0, 0, 3, 0, 0, 9]] {
        let (mut broker, mut socket, id) = with_guest();
        socket.write_all(&[PRODUCE, nonsense].concat()).unwrap();
        broker.expect(&[Seen::Produce(id), Seen::Gone(id)]);
    }
}

#[test]
fn a_link_keeps_its_frames_in_order_while_it_moves_and_when_it_is_closed_meanwhile() {
    let (mut reactor, mut links, mut threads) =
        (Reactor::<()>::new().unwrap(), Links::new(100), IoThreads::up_to(3));
    let [from, to] =
        crate::control::tests::link_ends().map(|end| links.add(reactor.registry(), end).unwrap());
    let (mut helpers, mut reports, mut inputs) = (Vec::new(), Vec::<Reports>::new(), Vec::new());
    let give_up = clock::moment() + Duration::from_secs(60);
    for number in 0_usize.. {
        threads.employ([2, 3, 0][number / 7 % 3]);
        for id in [from, to].into_iter().filter(|_| number < 200) {
            links.send(reactor.registry(), &mut threads, id, Bytes::from(vec![number as u8]).into());
        }
        if number == 199 {
            links.close(&mut threads, from);
        }
        threads.send(Duration::ZERO);
        links.here.flush();
        helpers.append(&mut threads.new);
        reports.drain(..).for_each(|mut it| links.handle_reports(reactor.registry(), &mut it, &mut inputs));
        helpers.iter_mut().for_each(|it| _ = it.turn(Some(Moment::START), &mut |it| reports.push(it)));
        reactor.wait(Some(Moment::START), &mut Vec::new());
        reactor.events().for_each(|(_, id, event)| links.here.note(id, event));
        links.read(&mut Scratch::default(), &mut inputs);
        if matches!(inputs.last(), Some(&DataInput::LinkDown(id)) if id == to) || clock::moment() > give_up {
            break;
        }
    }
    let arrived_at = |end: LinkId| {
        Vec::from_iter(inputs.iter().filter_map(|input| match input {
            DataInput::LinkFrame(id, frame) if *id == end => Some(frame[0]),
            _ => None,
        }))
    };
    assert_eq!((arrived_at(to), helpers.len()), (Vec::from_iter(0..200), 3));
    assert!(arrived_at(from).into_iter().zip(0..).all(|(found, expected)| found == expected));
}

#[test]
fn a_health_check_is_answered_only_once_every_io_thread_has_taken_a_turn() {
    let (mut threads, mut control) = (IoThreads::up_to(2), Reactor::new().unwrap());
    threads.employ(2);
    threads.pass(&HealthCheck::new(shoal_node::FromData::Reverted, control.mailbox()));
    threads.send(Duration::ZERO);
    let mut answers = Vec::new();
    for mut thread in std::mem::take(&mut threads.new) {
        control.wait(Some(Moment::START), &mut answers);
        assert!(answers.is_empty());
        thread.turn(Some(Moment::START), &mut drop);
    }
    control.wait(Some(Moment::START), &mut answers);
    assert_eq!(answers.len(), 1);
}
