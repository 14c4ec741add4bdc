//! The peer port as someone without the secret meets it. The input edits a real handshake and real
//! datagrams on their way, and nothing that was changed may be accepted.

use shoal_base::{Incarnation, Moment};
use shoal_server::peer::{Encryption, Handshake, Lane, Opened, ReplayWindow, Secret, Step};

use crate::cluster::address_of;
use crate::edits::Edits;

const HANDSHAKE_MESSAGES: usize = 4;
/// A letter, its bounce, and the letter again.
const DATAGRAMS: usize = 3;

pub fn run(input: &[u8]) {
    let (secret, edits) = (Secret::new(b"secret"), Edits::read(input, HANDSHAKE_MESSAGES + DATAGRAMS));
    shake_hands(&secret, &edits);
    post(&secret, &edits);
}

fn shake_hands(secret: &Secret, edits: &Edits) {
    let (mut say, mut changed) = (Vec::new(), false);
    let dialler = Handshake::dial(secret.clone(), Incarnation(1), Encryption::Unable, Lane::Data, &mut say);
    let mut sides = [Handshake::accept(secret.clone(), Incarnation(2), Encryption::Unable), dialler];
    for number in 0..HANDSHAKE_MESSAGES {
        let (sent, hearer) = (std::mem::take(&mut say), &mut sides[number % 2]);
        let mut message = sent.clone();
        edits.apply(number, &mut message);
        message.resize(hearer.wants(), 0);
        changed |= message != sent;
        match hearer.hear(&message, &mut say) {
            Step::More => {}
            Step::Encrypt => panic!("neither side can encrypt"),
            Step::Agreed(_) => assert!(!changed, "a changed handshake was accepted"),
            Step::Failed(_) => return assert!(changed, "a sound handshake was refused"),
        }
    }
}

fn post(secret: &Secret, edits: &Edits) {
    let mut sides = [0, 1].map(|broker| ReplayWindow::new(secret, address_of(broker)));
    let mut datagram = sides[0].close(Moment::START, address_of(1), "news".into());
    for number in 0..DATAGRAMS {
        let changed = edits.apply(HANDSHAKE_MESSAGES + number, &mut datagram);
        let opened = sides[1 - number % 2].open(Moment::START, address_of(number % 2), &datagram);
        assert_eq!(opened == Opened::Nothing, changed, "exactly the changed datagrams are ignored");
        let Opened::Send(_, answer) = opened else { return };
        datagram = answer;
    }
}
