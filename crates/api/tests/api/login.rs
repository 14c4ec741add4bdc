//! How strangers log in, and what they can cost meanwhile.

use shoal_api::{Expected, Request, Troubles};
use shoal_status::Question;
use std::num::NonZero;

use bytes::Bytes;
use shoal_auth::scram::Opening;
use shoal_auth::{Credential, Hash, Password, plain};
use shoal_kafka_codec::ErrorCode;
use shoal_kafka_codec::messages::*;
use shoal_metadata::{Admin, Delta, Operation, Record, ResourceKind};

use crate::cluster::{Client, Cluster, TOPIC};
use crate::locked::{ADMIN_PASSWORD, allowing, origin};

const FAILED: i16 = ErrorCode::SaslAuthenticationFailed.code();

fn saying(message: impl Into<Bytes>) -> SaslAuthenticateRequest {
    SaslAuthenticateRequest::default().with_auth_bytes(message.into())
}

impl Cluster {
    fn announce(&mut self, client: Client, mechanism: &'static str) -> i16 {
        self.call(client, 1, &SaslHandshakeRequest::default().with_mechanism(mechanism.into())).error_code
    }

    /// The client, its proof, and the answer to that.
    fn scram(
        &mut self,
        hash: Hash,
        user: &str,
        password: &str,
    ) -> (Client, String, SaslAuthenticateResponse) {
        let (client, opening) = (self.connect_from(0, origin(1, false)), Opening::new(user, "nonce".into()));
        assert_eq!(self.announce(client, hash.mechanism()), 0);
        let challenge = self.call(client, 2, &saying(opening.write())).auth_bytes;
        let stretch = |salt: &[u8], iterations| hash.stretch(&Password::new(password), salt, iterations);
        let (proof, signature) = opening.prove(hash, &challenge, stretch).unwrap();
        self.send(client, 2, &saying(proof.clone()));
        self.wait(50);
        let answer = self.receive::<SaslAuthenticateRequest>(client, 2).unwrap();
        assert_eq!(signature.check(&answer.auth_bytes).is_ok(), answer.error_code == 0);
        (client, proof, answer)
    }

    /// Returns the broker's challenge.
    fn open_scram(&mut self, client: Client, opening: &Opening) -> Bytes {
        assert_eq!(self.announce(client, "SCRAM-SHA-256"), 0);
        self.call(client, 2, &saying(opening.write())).auth_bytes
    }

    fn offer_proof(&mut self, host: u8, user: &str, password: &str) -> Client {
        let (client, opening) =
            (self.connect_from(0, origin(host, false)), Opening::new(user, "nonce".into()));
        let challenge = self.open_scram(client, &opening);
        let stretch = |salt: &[u8], rounds| Hash::Sha256.stretch(&Password::new(password), salt, rounds);
        self.send(client, 2, &saying(opening.prove(Hash::Sha256, &challenge, stretch).unwrap().0));
        client
    }

    /// The salt and the iterations that a stranger is told.
    fn shown_of(&mut self, broker: usize, user: &str) -> (Vec<u8>, u32) {
        let (client, opening) =
            (self.connect_from(broker, origin(1, false)), Opening::new(user, "nonce".into()));
        let (challenge, mut shown) = (self.open_scram(client, &opening), None);
        _ = opening.prove(Hash::Sha256, &challenge, |salt, rounds| {
            shown = Some((salt.to_vec(), rounds.get()));
            Vec::new()
        });
        shown.unwrap()
    }

    fn offer_plain(&mut self, host: u8, user: &str, password: &str) -> Client {
        let client = self.connect_from(0, origin(host, true));
        assert_eq!(self.announce(client, "PLAIN"), 0);
        self.send(client, 2, &saying(plain::write(user, &Password::new(password))));
        client
    }

    fn check_one_password(&mut self) {
        assert_eq!(self.password_checks.len(), 1);
        let checked = self.password_checks.pop_front().unwrap().run();
        self.brokers[0].api.handle_checked_password(self.now, checked);
        self.settle();
    }

    fn verdict(&mut self, client: Client) -> Option<i16> {
        self.receive::<SaslAuthenticateRequest>(client, 2).map(|answer| answer.error_code)
    }

    fn topics_seen(&mut self, client: Client) -> usize {
        self.call(client, 12, &MetadataRequest::default().with_topics(None)).topics.len()
    }
}

#[test]
fn scram_lets_in_the_right_password_as_its_own_user_for_good() {
    let mut cluster = Cluster::locked(1);
    for hash in Hash::ALL {
        cluster.set_password("ann", hash, "pencil");
        let ((ann, ..), (admin, ..)) =
            (cluster.scram(hash, "ann", "pencil"), cluster.scram(hash, "admin", ADMIN_PASSWORD));
        cluster.wait(11_000);
        assert_eq!(cluster.announce(ann, hash.mechanism()), ErrorCode::IllegalSaslState.code());
        assert_eq!([cluster.topics_seen(ann), cluster.topics_seen(admin)], [0, 1]);
    }
}

#[test]
fn after_version_0_of_the_handshake_tokens_travel_bare_and_a_failure_is_a_hang_up() {
    for (password, is_right) in [(ADMIN_PASSWORD, true), ("wrong", false)] {
        let mut cluster = Cluster::locked(1);
        let [by_scram, by_plain] = ["SCRAM-SHA-256", "PLAIN"].map(|mechanism| {
            let client = cluster.connect_from(0, origin(1, true));
            let handshake = SaslHandshakeRequest::default().with_mechanism(mechanism.into());
            assert_eq!(cluster.call(client, 0, &handshake).error_code, 0);
            client
        });
        let mut exchange = |client, token: Bytes| {
            cluster.submit(client, Request::parse_as(Expected::BareToken, token).unwrap());
            if !cluster.password_checks.is_empty() {
                cluster.check_one_password();
            }
            cluster.wait(1000);
            cluster.frame(client).inspect(|it| assert!(!it.is_silence())).map(|it| it.to_bytes())
        };
        let (opening, password) = (Opening::new("admin", "nonce".into()), Password::new(password));
        let challenge = exchange(by_scram, opening.write().into()).unwrap();
        let stretch = |salt: &[u8], rounds| Hash::Sha256.stretch(&password, salt, rounds);
        let (proof, signature) = opening.prove(Hash::Sha256, &challenge, stretch).unwrap();
        assert_eq!(
            exchange(by_scram, proof.into()).map(|it| signature.check(&it).is_ok()),
            is_right.then_some(true)
        );
        assert_eq!(exchange(by_plain, plain::write("admin", &password).into()), is_right.then(Bytes::new));
        for client in [by_scram, by_plain] {
            assert!(if is_right { cluster.topics_seen(client) == 1 } else { cluster.has_closed(client) });
        }
    }
}

#[test]
fn a_wrong_password_and_an_unknown_user_get_the_same_answer_and_no_second_try() {
    let mut cluster = Cluster::locked(1);
    cluster.set_password("ann", Hash::Sha256, "pencil");
    let tries =
        [(Hash::Sha256, "ann", "pen"), (Hash::Sha512, "ann", "pencil"), (Hash::Sha256, "bob", "pencil")];
    let tries = tries.map(|(hash, user, password)| cluster.scram(hash, user, password));
    for (client, _, answer) in &tries {
        assert!(answer.error_code == FAILED && *answer == tries[0].2 && cluster.has_closed(*client));
    }
}

#[test]
fn a_broker_that_knows_no_users_yet_calls_no_password_wrong_but_the_first_administrators() {
    let mut cluster = Cluster::locked_and_unregistered(1);
    let by_scram = cluster.connect_from(0, origin(1, false));
    cluster.announce(by_scram, "SCRAM-SHA-256");
    cluster.send(by_scram, 2, &saying(Opening::new("ann", "nonce".into()).write()));
    for client in [by_scram, cluster.offer_plain(1, "ann", "pencil")] {
        assert!(cluster.verdict(client).is_none() && cluster.has_closed(client));
    }
    let verdicts = [ADMIN_PASSWORD, "wrong"].map(|it| cluster.scram(Hash::Sha256, "admin", it).2.error_code);
    assert_eq!(verdicts, [0, FAILED]);
}

#[test]
fn a_user_of_unconfirmed_metadata_learns_the_status_and_changes_nothing() {
    let mut cluster = Cluster::locked_and_unregistered(1);
    let current = cluster.image.clone();
    let credential = Some(Box::new(Credential::of_password(Hash::Sha256, &Password::new("pencil"), b"salt")));
    let users = ["ops", "ann"].map(|user| Record::CredentialChanged {
        user: user.into(),
        hash: Hash::Sha256,
        credential: credential.clone(),
    });
    cluster.commit_at(&[], users);
    let unconfirmed = Some(Box::new(std::mem::replace(&mut cluster.image, current)));
    cluster.brokers[0].api.handle_troubles(Troubles { unconfirmed, ..Troubles::default() });
    let [ops, ann] = ["ops", "ann"].map(|user| cluster.scram(Hash::Sha256, user, "pencil").0);
    let mut ask = |client, question: Question| {
        let request =
            EnvelopeRequest::default().with_request_data(serde_json::to_vec(&question).unwrap().into());
        cluster.call(client, 0, &request).error_code
    };
    let codes = [
        ask(ops, Question::Status),
        ask(ann, Question::Status),
        ask(ops, Question::Excuse { absences: Vec::new() }),
    ];
    let denied = ErrorCode::ClusterAuthorizationFailed.code();
    assert_eq!(codes, [0, denied, denied]);

    let with_a_newer_password = cluster.offer_plain(1, "ann", "pen");
    let check = cluster.password_checks.pop_front().unwrap();
    cluster.brokers[0].api.handle_checked_password(cluster.now, check.run());
    cluster.settle();
    assert!(cluster.verdict(with_a_newer_password).is_none() && cluster.has_closed(with_a_newer_password));

    cluster.show_image(0, &Delta::everything());
    cluster.settle();
    assert!(cluster.has_closed(ops));
}

#[test]
fn a_recorded_login_does_not_work_again() {
    let mut cluster = Cluster::locked(1);
    let (_, proof, _) = cluster.scram(Hash::Sha256, "admin", ADMIN_PASSWORD);
    let thief = cluster.connect_from(0, origin(1, false));
    cluster.announce(thief, "SCRAM-SHA-256");
    cluster.call(thief, 2, &saying(Opening::new("admin", "nonce".into()).write()));
    assert_eq!(cluster.call(thief, 2, &saying(proof)).error_code, FAILED);
}

#[test]
fn plain_is_not_offered_in_the_clear() {
    let mut cluster = Cluster::locked(1);
    let client = cluster.connect_from(0, origin(1, false));
    assert_eq!(cluster.announce(client, "PLAIN"), ErrorCode::UnsupportedSaslMechanism.code());
    assert!(cluster.has_closed(client));
}

#[test]
fn a_password_is_stretched_once_until_it_changes() {
    let mut cluster = Cluster::locked(1);
    cluster.set_password("ann", Hash::Sha512, "pencil");
    let mut crowd = Vec::from_iter((0..10).map(|_| cluster.offer_plain(1, "ann", "pencil")));
    assert!(!format!("{:?}", cluster.password_checks).contains("pencil"));
    cluster.check_one_password();
    crowd.push(cluster.offer_plain(1, "ann", "pencil"));
    assert!(crowd.into_iter().all(|client| cluster.verdict(client) == Some(0)));

    cluster.set_password("ann", Hash::Sha512, "ink");
    let late = cluster.offer_plain(1, "ann", "pencil");
    cluster.check_one_password();
    assert_eq!(cluster.verdict(late), Some(FAILED));
}

#[test]
fn guessers_are_checked_slowly_and_do_not_keep_another_address_waiting() {
    let mut cluster = Cluster::locked(1);
    (0..100).for_each(|guess| _ = cluster.offer_plain(1, "admin", &guess.to_string()));
    let honest = cluster.offer_plain(2, "admin", ADMIN_PASSWORD);
    cluster.check_one_password();
    cluster.check_one_password();
    assert_eq!(cluster.verdict(honest), Some(0));
    cluster.wait(40);
    assert!(cluster.password_checks.is_empty());
    cluster.wait(10);
    cluster.check_one_password();
}

#[test]
fn guessers_at_many_addresses_rest_together_and_a_newcomer_waits_for_none_of_them() {
    let mut cluster = Cluster::locked(1);
    for host in 1..=20 {
        (0..2).for_each(|guess| _ = cluster.offer_plain(host, "admin", &format!("{host}-{guess}")));
    }
    (0..20).for_each(|_| cluster.check_one_password());
    assert!(cluster.password_checks.is_empty());
    let honest = cluster.offer_plain(99, "admin", ADMIN_PASSWORD);
    cluster.check_one_password();
    assert_eq!(cluster.verdict(honest), Some(0));
    cluster.wait(50);
    cluster.check_one_password();
    assert!(cluster.password_checks.is_empty());
}

#[test]
fn a_guesser_cannot_tell_a_recognised_password_by_a_quick_answer_even_if_it_hangs_up_on_the_others() {
    let mut cluster = Cluster::locked(1);
    cluster.offer_plain(1, "admin", ADMIN_PASSWORD);
    cluster.check_one_password();
    cluster.offer_plain(2, "admin", "keeps the thread busy");
    let given_up = cluster.offer_plain(3, "admin", "wrong");
    cluster.hang_up(given_up);
    let clients = [1, 2, 3].map(|host| cluster.offer_plain(host, "admin", ADMIN_PASSWORD));
    cluster.check_one_password();
    assert_eq!(clients.map(|client| cluster.verdict(client)), [Some(0), None, None]);
    cluster.wait(50);
    assert_eq!(clients.map(|client| cluster.verdict(client)), [None, Some(0), Some(0)]);
}

#[test]
fn a_guesser_behind_the_same_proxy_does_not_hold_up_the_recognised_password_of_another_user() {
    let mut cluster = Cluster::locked(1);
    cluster.offer_plain(1, "admin", ADMIN_PASSWORD);
    cluster.check_one_password();
    cluster.wait(60_000);
    (0..300).for_each(|guess| _ = cluster.offer_plain(1, "ann", &guess.to_string()));
    cluster.check_one_password();
    let honest = cluster.offer_plain(1, "admin", ADMIN_PASSWORD);
    assert_eq!(cluster.verdict(honest), Some(0));
}

#[test]
fn a_crowd_that_has_missed_a_change_of_password_costs_one_check_and_one_rest() {
    let mut cluster = Cluster::locked(1);
    let stale = Vec::from_iter((0..1000).map(|_| cluster.offer_plain(1, "admin", "old")));
    let honest = cluster.offer_plain(1, "admin", ADMIN_PASSWORD);
    cluster.check_one_password();
    cluster.wait(50);
    cluster.check_one_password();
    assert_eq!(cluster.verdict(honest), Some(0));
    assert!(stale.into_iter().all(|client| cluster.verdict(client) == Some(FAILED)));
}

#[test]
fn one_who_awaits_the_controller_when_its_password_goes_is_answered_and_then_hung_up_on() {
    let mut cluster = Cluster::locked(1);
    cluster.set_password("ann", Hash::Sha256, "pencil");
    cluster.commit([Record::AclAdded(allowing("ann", Operation::Delete, ResourceKind::Topic, TOPIC))]);
    let ann = cluster.scram(Hash::Sha256, "ann", "pencil").0;
    cluster.send(ann, 5, &DeleteTopicsRequest::default().with_topic_names(vec![TopicName(TOPIC.into())]));
    cluster.set_password("ann", Hash::Sha256, "ink");
    assert!(!cluster.has_closed(ann));
    cluster.wait(30_000);
    assert!(cluster.frame(ann).is_some() && cluster.has_closed(ann));
}

#[test]
fn a_login_that_has_begun_fails_if_the_password_changes() {
    let mut cluster = Cluster::locked(1);
    cluster.set_password("ann", Hash::Sha256, "leaked");
    let by_plain = cluster.offer_plain(1, "ann", "leaked");
    let (by_scram, opening) =
        (cluster.connect_from(0, origin(1, false)), Opening::new("ann", "nonce".into()));
    cluster.announce(by_scram, "SCRAM-SHA-256");
    let challenge = cluster.call(by_scram, 2, &saying(opening.write())).auth_bytes;
    cluster.set_password("ann", Hash::Sha256, "fresh");
    cluster.check_one_password();
    let stretch = |salt: &[u8], iterations| Hash::Sha256.stretch(&Password::new("leaked"), salt, iterations);
    cluster.send(by_scram, 2, &saying(opening.prove(Hash::Sha256, &challenge, stretch).unwrap().0));
    assert_eq!([by_plain, by_scram].map(|client| cluster.verdict(client)), [Some(FAILED); 2]);
}

#[test]
fn a_connection_ends_with_the_password_by_which_it_logged_in() {
    let mut cluster = Cluster::locked(1);
    let clients = ["changed", "deleted", "kept"].map(|user| {
        cluster.set_password(user, Hash::Sha256, "pencil");
        cluster.scram(Hash::Sha256, user, "pencil").0
    });
    let admin = cluster.scram(Hash::Sha256, "admin", ADMIN_PASSWORD).0;
    cluster.set_password("changed", Hash::Sha256, "ink");
    cluster.set_password("kept", Hash::Sha512, "ink");
    cluster.commit([Record::CredentialChanged {
        user: "deleted".into(),
        hash: Hash::Sha256,
        credential: None,
    }]);
    assert_eq!(clients.map(|client| cluster.has_closed(client)), [true, true, false]);
    assert!(!cluster.has_closed(admin));
}

#[test]
fn a_crowd_of_strangers_pushes_out_only_its_own() {
    let mut cluster = Cluster::locked(1);
    let honest = cluster.connect_from(0, origin(2, false));
    (0..17_000).for_each(|_| _ = cluster.connect_from(0, origin(1, false)));
    cluster.settle();
    assert!(!cluster.closed.is_empty() && !cluster.has_closed(honest));
}

#[test]
fn strangers_are_bounded_in_number_and_time() {
    let mut cluster = Cluster::locked(1);
    let known = cluster.connect_as("ann");
    let strangers = Vec::from_iter((0..16_386).map(|_| cluster.connect_from(0, origin(1, false))));
    cluster.settle();
    assert_eq!(cluster.closed, [strangers[0].id, strangers[1].id]);
    cluster.wait(9_990);
    cluster.call(strangers[2], 3, &ApiVersionsRequest::default());
    cluster.wait(10);
    assert_eq!(cluster.closed.len(), strangers.len());
    assert!(!cluster.has_closed(known));
}

#[test]
fn scram_guesses_are_checked_slowly() {
    let mut cluster = Cluster::locked(1);
    let mut guessers = Vec::from_iter((0..40).map(|it| cluster.offer_proof(1, "admin", &it.to_string())));
    let left = [0, 40, 10, 1000].map(|ms| {
        cluster.wait(ms);
        guessers.retain(|&client| cluster.verdict(client).is_none());
        guessers.len()
    });
    assert_eq!(left, [39, 39, 38, 18]);
}

#[test]
fn scram_guessers_at_many_addresses_rest_together_and_hold_up_no_other_address_or_user() {
    let mut cluster = Cluster::locked(1);
    cluster.set_password("ann", Hash::Sha256, "pencil");
    let mut guessers = Vec::from_iter((0..60).map(|it| cluster.offer_proof(it % 20, "ann", "wrong")));
    let honest = [cluster.offer_proof(99, "ann", "pencil"), cluster.offer_proof(1, "admin", ADMIN_PASSWORD)];
    assert_eq!(honest.map(|client| cluster.verdict(client)), [Some(0); 2]);
    cluster.wait(500);
    guessers.retain(|&client| cluster.verdict(client).is_none());
    assert_eq!(guessers.len(), 30);
}

#[test]
fn a_scram_guesser_learns_nothing_from_silence_and_a_crowd_with_the_right_password_passes_at_once() {
    let mut cluster = Cluster::locked(1);
    cluster.offer_proof(1, "admin", "wrong");
    let given_up = cluster.offer_proof(1, "admin", "wrong too");
    cluster.hang_up(given_up);
    let crowd = [(); 5].map(|()| cluster.offer_proof(1, "admin", ADMIN_PASSWORD));
    assert_eq!(crowd.map(|client| cluster.verdict(client)), [None; 5]);
    cluster.wait(50);
    assert_eq!(crowd.map(|client| cluster.verdict(client)), [Some(0); 5]);
}

#[test]
fn a_scram_guesser_behind_the_same_proxy_delays_its_victim_for_three_seconds_and_only_once() {
    let mut cluster = Cluster::locked(1);
    for longest_ms in [3000, 100] {
        (0..210).for_each(|_| _ = cluster.offer_proof(1, "admin", "wrong"));
        let honest = cluster.offer_proof(1, "admin", ADMIN_PASSWORD);
        cluster.wait(longest_ms);
        assert_eq!(cluster.verdict(honest), Some(0));
    }
}

/// See `journal/bugs/guessing-not-slowed.md`.
#[test]
#[should_panic(expected = "many connections buy many guesses")]
fn a_scram_guesser_gains_nothing_by_more_connections() {
    let mut cluster = Cluster::locked(1);
    let guessers = Vec::from_iter((0..100).map(|_| cluster.offer_proof(1, "admin", "wrong")));
    cluster.wait(3000);
    let told = guessers.into_iter().filter_map(|client| cluster.verdict(client));
    assert!(told.count() <= 61, "many connections buy many guesses");
}

#[test]
fn the_salt_of_an_unknown_user_is_the_same_on_every_broker_once_the_cluster_has_a_key() {
    let mut cluster = Cluster::locked(1);
    cluster.lock(1);
    assert!(cluster.asked.is_empty(), "a cluster without users needs no key");
    cluster.set_password("ann", Hash::Sha256, "pencil");
    let (_, Admin::SetCredential { user, hash, credential }) = cluster.asked.pop_front().unwrap() else {
        panic!("no key was proposed")
    };
    cluster.commit([Record::CredentialChanged { user, hash, credential: credential.map(Box::new) }]);
    let shown = cluster.shown_of(0, "bob");
    cluster.set_password("cy", Hash::Sha256, "ink");
    cluster.lock(2);
    assert_eq!([0, 1, 2].map(|broker| cluster.shown_of(broker, "bob")), [&shown; 3].map(Clone::clone));
    assert_ne!(cluster.shown_of(0, "dan"), shown);
    assert_eq!(Vec::from_iter(cluster.image.access().users()), ["ann", "cy"]);
}

#[test]
fn the_salts_of_unknown_users_look_as_the_real_ones_do() {
    let mut cluster = Cluster::locked(1);
    let made_by_tools = [("ann", &b"1ab5k0x9q2m7c4v8z3n6d0f1gh"[..], 8192), ("cy", &[200; 64], 4096)];
    cluster.commit(made_by_tools.map(|(user, salt, iterations)| {
        let new = Credential::of_stretched(Hash::Sha256, &[0; 32], salt, NonZero::new(iterations).unwrap());
        Record::CredentialChanged { user: user.into(), hash: Hash::Sha256, credential: Some(new.into()) }
    }));
    let like_ann = (0..100).filter(|number| match cluster.shown_of(0, &format!("user{number}")) {
        (salt, 8192) => salt.len() <= 26 && salt.iter().all(u8::is_ascii_alphanumeric),
        (salt, iterations) => {
            assert_eq!((salt.len(), iterations), (64, 4096));
            false
        }
    });
    assert!((35..65).contains(&like_ann.count()));
}
