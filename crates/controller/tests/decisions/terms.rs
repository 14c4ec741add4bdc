//! Terms, cuts, stages and promotions of mirrored topics.

use shoal_base::{LeaderEpoch, PartitionId, Version, encode};
use shoal_metadata::RefusalKind::{Displaced, InvalidRequest};
use shoal_metadata::{
    Admin, Allowance, Closure, CopyNote, CopyView, Copying, Cut, CutId, CutPart, Delta, Fact, Floor, Image,
    MirrorChange, Move, Promotion, Purpose, RefusalKind, RightState, Stamp, Step, Term, Topic, Warrant,
};
use uuid::Uuid;

use crate::world::{P, World};

type Outcome = Result<(), RefusalKind>;

fn creation(name: &str) -> Admin {
    creation_from(name, "far")
}

fn creation_from(name: &str, source: &str) -> Admin {
    Admin::Mirror(Box::new(MirrorChange::Create {
        name: name.into(),
        source: source.into(),
        source_epoch: LeaderEpoch(0),
        partitions: 1,
        copies: None,
        config: [("cleanup.policy".into(), "compact".into())].into(),
    }))
}

fn stamped(term: Term, serial: u64, admin: Admin) -> Admin {
    Admin::Stamped(Stamp { term, serial, ..Stamp::default() }, Box::new(admin))
}

/// With the copies `a` and `b`, and the term of their mirror.
fn standby() -> (World, Term) {
    let mut world = World::new(3, 3);
    world.admin(Admin::RaiseVersion(Version::V12)).unwrap();
    let term = world.take(Purpose::Mirror, &[]).unwrap();
    ["a", "b"].into_iter().for_each(|name| world.admin(stamped(term, 1, creation(name))).unwrap());
    (world, term)
}

impl World {
    fn topic(&self, name: &str) -> &Topic {
        self.image.topic_named(name).unwrap()
    }

    fn uuids(&self, names: &[&str]) -> Vec<Uuid> {
        names.iter().map(|name| self.topic(name).uuid).collect()
    }

    fn copy(&self, name: &str) -> CopyView {
        self.image.copies_view().topics.remove(&self.topic(name).uuid).unwrap()
    }

    /// The times of its last cut, and of the last that was done.
    fn cuts(&self, name: &str) -> [Option<i64>; 2] {
        [self.copy(name).cut, self.copy(name).done].map(|cut| Some(cut?.unix_ms))
    }

    fn copying(&mut self, change: Copying) -> Outcome {
        let before = self.image.clone();
        let outcome = self.admin(Admin::Copying(Box::new(change)));
        assert!(outcome.is_ok() || self.image == before, "a refusal leaves no trace");
        assert_eq!(through_a_snapshot(&self.image).copies, self.image.copies);
        outcome
    }

    fn take(&mut self, purpose: Purpose, names: &[&str]) -> Result<Term, RefusalKind> {
        let term = self.image.copies.last_term.next();
        self.copying(Copying::TakeTerm { term, purpose, topics: self.uuids(names) }).map(|()| term)
    }

    fn step(&mut self, term: Term, step: Step) -> Outcome {
        self.copying(Copying::InTerm(term, step))
    }

    /// Its time is its number.
    fn cut_of(&self, term: Term, number: u64, names: &[&str]) -> Cut {
        let allowance = Some(Allowance { ends: vec![10 * number as i64], lag_ms: 0, tombstone_life_ms: 0 });
        let part = |topic| CutPart { topic, allowance: allowance.clone(), bounds: Vec::new() };
        let parts = self.uuids(names).into_iter().map(part).collect();
        Cut { id: CutId { term, number }, unix_ms: number as i64, scope: Default::default(), parts }
    }

    fn cut(&mut self, term: Term, number: u64, names: &[&str]) -> Outcome {
        self.step(term, Step::RecordCut { cut: self.cut_of(term, number, names), serial: 1 })
    }

    fn done_cut(&mut self, term: Term, number: u64, names: &[&str]) {
        self.cut(term, number, names).and_then(|()| self.step(term, Step::FinishCut(number))).unwrap();
    }

    fn configure(&mut self, term: Term, serial: u64, name: &str) -> Outcome {
        let changes = [("delete.retention.ms".into(), Some(serial.to_string()))].into();
        self.admin(stamped(
            term,
            serial,
            Admin::ConfigureTopic { topic: self.topic(name).id, changes, replace: false },
        ))
    }

    fn delete_records(&mut self, term: Term, cut: Option<u64>, name: &str) -> Outcome {
        let partition = PartitionId { topic: self.topic(name).id, index: 0 };
        let floor = Floor { offset: 1, epoch: LeaderEpoch(0) };
        let deletion = Admin::DeleteRecords { partition, floor, earlier: Vec::new() };
        self.admin(Admin::Warranted(Warrant { term, cut }, Box::new(deletion)))
    }

    fn force(&mut self, names: &[&str]) {
        let term = self.take(Purpose::ForcedPromotion, names).unwrap();
        self.step(term, Step::Seal(self.uuids(names))).unwrap();
        for name in names {
            self.step(term, Step::ConfirmRestart { topic: self.topic(name).uuid, ends: vec![7] }).unwrap();
            self.promote(term, name).unwrap();
        }
    }

    fn promote(&mut self, term: Term, name: &str) -> Outcome {
        let topic = self.topic(name).uuid;
        let promotion =
            Promotion { topic, source_epoch: LeaderEpoch(0), ends: vec![7], renews_retention: true };
        self.step(term, Step::Promote(promotion))
    }
}

fn through_a_snapshot(image: &Image) -> Image {
    let mut read: Image = shoal_base::decode(&encode(image)).unwrap();
    image.supplement().into_iter().for_each(|record| read.apply(record, &mut Delta::default()));
    read
}

#[test]
fn a_new_term_for_one_copy_ends_the_old_one_for_all_and_begins_new_epochs() {
    let (mut world, old) = standby();
    world.step(old, Step::MakeStage(world.topic("a").uuid)).unwrap();
    world.done_cut(old, 1, &["a", "b"]);
    let epochs = |world: &World| ["a", "a~stage"].map(|name| world.topic(name).partitions[0].epoch);
    let before = epochs(&world);
    let new = world.take(Purpose::Mirror, &["a"]).unwrap();
    assert!(epochs(&world).iter().zip(before).all(|(now, before)| *now > before));
    for name in ["a", "b"] {
        assert_eq!(world.configure(old, 9, name), Err(Displaced));
        assert_eq!(world.cut(old, 2, &[name]), Err(Displaced));
        assert_eq!(world.delete_records(old, Some(1), name), Err(Displaced));
        assert_eq!(world.cuts(name), [Some(1); 2], "a cut outlives its term");
    }
    assert_eq!(world.admin(stamped(old, 9, creation("c"))), Err(Displaced));
    assert_eq!([world.configure(new, 1, "a"), world.configure(new, 1, "b")], [Ok(()), Err(Displaced)]);
    assert!(world.image.copies_view().scopes.contains_key(&old));
}

#[test]
fn a_late_request_for_a_term_takes_nothing() {
    let (mut world, first) = standby();
    let second = world.take(Purpose::Promotion, &["a"]).unwrap();
    for term in [first, second, second.next().next()] {
        let late = Copying::TakeTerm { term, purpose: Purpose::Mirror, topics: world.uuids(&["a"]) };
        assert_eq!(world.copying(late), Err(Displaced));
    }
}

/// `journal/bugs/late-request-compacts-a-promoted-copy.md`
#[test]
fn a_change_is_refused_after_a_later_plans_change_or_cut() {
    let (mut world, term) = standby();
    assert_eq!([5, 5, 4].map(|serial| world.configure(term, serial, "a")), [Ok(()), Ok(()), Err(Displaced)]);
    world.step(term, Step::RecordCut { cut: world.cut_of(term, 1, &["a"]), serial: 7 }).unwrap();
    assert_eq!([6, 7].map(|serial| world.configure(term, serial, "b")), [Err(Displaced), Ok(())]);
}

#[test]
fn a_late_note_does_not_undo_a_later_one() {
    let (mut world, term) = standby();
    let topic = world.topic("a").uuid;
    let note = |serial, words| Step::Note { serial, facts: vec![Fact::Flaw { topic, index: 0, words }] };
    world.step(term, note(2, Some("it differs".into()))).unwrap();
    assert_eq!(world.step(term, note(1, None)), Err(Displaced));
    assert_eq!(world.copy("a").flaws.len(), 1);
}

#[test]
fn only_a_later_cut_is_recorded_and_only_the_last_is_finished() {
    let (mut world, term) = standby();
    let compactable = |world: &World| world.image.compactable_before(world.topic("a"), 0);
    assert_eq!((world.cuts("a"), compactable(&world)), ([None; 2], Some(0)));
    world.done_cut(term, 1, &["a"]);
    assert_eq!(
        [3, 3, 2].map(|number| world.cut(term, number, &["a", "b"])),
        [Ok(()), Ok(()), Err(Displaced)]
    );
    assert_eq!(world.step(term, Step::FinishCut(2)), Err(Displaced));
    assert_eq!([world.cuts("a"), world.cuts("b")], [[Some(3), Some(1)], [Some(3), None]]);
    assert_eq!(compactable(&world), Some(30));
    world.step(term, Step::FinishCut(3)).unwrap();
    world.done_cut(term, 4, &["b"]);
    assert_eq!([world.cuts("a"), world.cuts("b")], [[Some(3); 2], [Some(4); 2]]);
}

#[test]
fn a_cut_that_changes_no_part_is_one_small_record() {
    let (mut world, term) = standby();
    world.done_cut(term, 1, &["a", "b"]);
    let cut = Cut { id: CutId { term, number: 2 }, ..world.cut_of(term, 1, &["a", "b"]) };
    world
        .controller
        .handle_admin(0, Admin::Copying(Box::new(Copying::InTerm(term, Step::RecordCut { cut, serial: 1 }))));
    assert_eq!(world.controller.decide(world.now, &world.image).records.len(), 1);
}

/// `journal/bugs/safe-commit-outlives-its-outputs-copy.md`
#[test]
fn a_deleted_copy_voids_the_cut_that_named_it_until_the_next() {
    let (mut world, term) = standby();
    world.done_cut(term, 1, &["a", "b"]);
    let planned = world.cut_of(term, 2, &["a", "b"]);
    world.admin(Admin::DeleteTopic(world.topic("b").id)).unwrap();
    assert_eq!(world.step(term, Step::RecordCut { cut: planned, serial: 1 }), Err(Displaced));
    let term = world.take(Purpose::Mirror, &["a"]).unwrap();
    assert_eq!(world.copy("a").lost.as_deref(), Some("b"));
    world.done_cut(term, 1, &["a"]);
    assert_eq!(world.copy("a").lost, None);
}

#[test]
fn records_go_only_under_the_last_cut_but_for_those_of_a_stage_or_a_first_copy() {
    let (mut world, term) = standby();
    world.step(term, Step::MakeStage(world.topic("a").uuid)).unwrap();
    assert_eq!(world.delete_records(term, None, "a"), Ok(()));
    (1..=2).for_each(|number| world.done_cut(term, number, &["a"]));
    let outcomes = [None, Some(1), Some(2), Some(3)].map(|cut| world.delete_records(term, cut, "a"));
    assert_eq!(outcomes, [Err(InvalidRequest), Err(Displaced), Ok(()), Err(Displaced)]);
    assert_eq!(world.delete_records(term, Some(2), "b"), Err(Displaced));
    assert_eq!(world.delete_records(term, None, "a~stage"), Ok(()));
}

#[test]
fn a_stage_is_hidden_and_grows_and_goes_with_its_copy() {
    let (mut world, term) = standby();
    let topic = world.topic("a").uuid;
    (0..2).for_each(|_| world.step(term, Step::MakeStage(topic)).unwrap());
    let follow = MirrorChange::Follow { topic, source_epoch: LeaderEpoch(0), partitions: 3 };
    world.admin(stamped(term, 1, Admin::Mirror(Box::new(follow)))).unwrap();
    let stage = world.topic("a~stage").clone();
    assert!(stage.partitions.len() == 3 && stage.is_mirrored() && !stage.config.retention.compact);
    assert_eq!(Vec::from_iter(world.image.listed_topics().map(|it| it.name.as_str())), ["a", "b"]);
    assert_eq!(world.admin(Admin::DeleteTopic(stage.id)), Err(InvalidRequest));
    assert_eq!(world.admin(stamped(term, 1, creation("b~stage"))), Err(RefusalKind::InvalidName));
    world.admin(Admin::DeleteTopic(world.topic("a").id)).unwrap();
    assert_eq!(world.image.topics().count(), 1);
}

#[test]
fn a_forced_promotion_needs_its_seal_and_the_operators_word_and_no_mirror_comes_between() {
    let (mut world, mirror) = standby();
    let topic = world.topic("a").uuid;
    world.step(mirror, Step::MakeStage(topic)).unwrap();
    assert_eq!(
        [world.promote(mirror, "a"), world.step(mirror, Step::Seal(vec![topic]))],
        [Err(InvalidRequest); 2]
    );
    let first = world.take(Purpose::ForcedPromotion, &["a"]).unwrap();
    assert_eq!(world.promote(first, "a"), Err(InvalidRequest));
    world.step(first, Step::Seal(vec![topic])).unwrap();
    assert_eq!([world.promote(first, "a"), world.cut(first, 1, &["a"])], [Err(InvalidRequest); 2]);
    assert_eq!(world.take(Purpose::Mirror, &["a", "b"]), Err(InvalidRequest));
    world.step(first, Step::ConfirmRestart { topic, ends: vec![5] }).unwrap();

    let second = world.take(Purpose::ForcedPromotion, &["a"]).unwrap();
    world.step(second, Step::ConfirmRestart { topic, ends: vec![7] }).unwrap();
    assert_eq!(
        [first, second, second].map(|term| world.promote(term, "a")),
        [Err(Displaced), Ok(()), Ok(())]
    );
    let copy = world.copy("a");
    assert_eq!((&copy.reused[..], &copy.ends[..], copy.stage), (&[5][..], &[7][..], None));
    assert!(!world.topic("a").is_mirrored() && world.image.topic_named("a~stage").is_none());
    assert_eq!(world.configure(second, 1, "a"), Err(Displaced));
}

#[test]
fn a_restore_needs_the_operators_word_and_a_planned_promotion_does_not() {
    let (mut world, _) = standby();
    for (purpose, outcome) in [(Purpose::Restore, Err(InvalidRequest)), (Purpose::Promotion, Ok(()))] {
        let term = world.take(purpose, &["a"]).unwrap();
        assert_eq!(world.promote(term, "a"), outcome);
    }
}

#[test]
fn lost_decisions_end_every_term_and_cut() {
    let (mut world, term) = standby();
    world.done_cut(term, 1, &["a", "b"]);
    world.image.leap_past_lost_decisions(0);
    assert_eq!((world.cuts("a"), world.cut(term, 2, &["a"])), ([None; 2], Err(Displaced)));
    assert!(world.take(Purpose::Mirror, &["a"]).unwrap() > Term(1000));
}

#[test]
fn what_release_0_4_0_has_noted_outlives_the_raise_and_its_requests_are_refused_after_it() {
    let mut world = World::new(3, 3);
    world.admin(Admin::RaiseVersion(Version::V11)).unwrap();
    world.admin(creation("a")).unwrap();
    assert_eq!(world.take(Purpose::Mirror, &["a"]), Err(InvalidRequest));
    let topic = Some(world.topic("a").uuid);
    let notes = [
        (topic, "compactable/0", "70 0/0"),
        (topic, "flaw/0", "it differs"),
        (topic, "doubt/torn/x", "perhaps"),
        (topic, "reused/0", "9"),
        (topic, "closed", ""),
        (None, "rights/far/abc", "done"),
        (None, "ties/1", "x"),
        (None, "whole", "000001"),
    ];
    let notes =
        notes.map(|(topic, name, text)| CopyNote { topic, name: name.into(), text: Some(text.into()) });
    let noting = Admin::Mirror(Box::new(MirrorChange::Note(notes.into())));
    world.admin(noting.clone()).unwrap();
    for (version, texts) in [(Version::V11, 8), (Version::V12, 0)] {
        world.admin(Admin::RaiseVersion(version)).unwrap();
        let image = through_a_snapshot(&world.image);
        assert!(image == world.image && image.supplement().iter().all(|it| it.since() <= version));
        let (copy, view) = (world.copy("a"), image.copies_view());
        assert_eq!(
            (copy.flaws[&0].as_str(), &copy.reused[..], copy.closure),
            ("it differs", &[9][..], Closure::Closed)
        );
        assert_eq!(image.compactable_before(world.topic("a"), 0), Some(70));
        assert!(view.is_restored && view.rights["far"]["abc"] == RightState::Copied && copy.cut.is_none());
        assert_eq!(image.copies.old_notes().count(), texts);
    }
    assert_eq!([noting, creation("b")].map(|old| world.admin(old)), [Err(Displaced); 2]);
    let term = world.take(Purpose::Mirror, &["a"]).unwrap();
    world.done_cut(term, 1, &["a"]);
}

/// `journal/bugs/promotion-vouches-for-what-the-standby-has-lost.md`
#[test]
fn a_forced_leader_of_a_copy_voids_its_cut_and_ends_its_term() {
    let (mut world, term) = standby();
    world.done_cut(term, 1, &["a", "b"]);
    assert_eq!(world.topic("a").id, P.topic);
    world.fence([0, 2]);
    world.fence([1]);
    world.restart([1]);
    world.report(1, 0, 0);
    world.admin(Admin::ElectUnvouched(P, Vec::new())).unwrap();
    assert_eq!(["a", "b"].map(|name| world.copy(name).state.lost), [Some("a".into()), Some("a".into())]);
    assert_eq!(world.cut(term, 2, &["a", "b"]), Err(Displaced));
}

/// `journal/bugs/deleted-promoted-topic-comes-back.md`
#[test]
fn a_promoted_topic_that_is_deleted_is_copied_again_only_once_its_move_is_called_off() {
    let (mut world, _) = standby();
    let call_off = || Copying::CallOff { sources: vec!["far".into()], is_called_off: true };
    assert_eq!(world.copying(call_off()), Err(InvalidRequest));
    world.admin(Admin::RaiseVersion(Version::V13)).unwrap();
    let term = world.take(Purpose::Promotion, &["a"]).unwrap();
    world.promote(term, "a").unwrap();
    world.admin(Admin::DeleteTopic(world.topic("a").id)).unwrap();
    assert_eq!(through_a_snapshot(&world.image).copies.moves["far"], Move::Deleted);
    // `journal/bugs/deleted-promoted-topic-stops-an-older-mirror.md`
    world.admin(stamped(term, 1, creation("back"))).unwrap();
    assert!(!world.topic("back").is_mirrored());
    assert!(world.image.held_in(term, world.topic("back")).is_err(), "no mirror can write to it");
    world.admin(Admin::DeleteTopic(world.topic("back").id)).unwrap();
    assert_eq!(world.image.copies.moves["far"], Move::Deleted);

    world.copying(call_off()).unwrap();
    world.admin(stamped(term, 1, creation("again"))).unwrap();
    world.promote(term, "again").unwrap();
    assert!(world.image.copies.moves.is_empty());
}

/// `journal/bugs/deleted-topic-comes-back-after-a-takeover.md`
#[test]
fn a_takeover_does_not_become_a_drill_when_a_mirror_adds_a_topic() {
    let mut world = World::new(3, 3);
    world.admin(Admin::RaiseVersion(Version::V13)).unwrap();
    // A deleted name is held for a while, so each copy of one topic gets another.
    let source = |name: &str| format!("far/{}", &name[..1]);
    let copy = |world: &mut World, name: &str| {
        let term = world.take(Purpose::Mirror, &[]).unwrap();
        world.admin(stamped(term, 1, creation_from(name, &source(name)))).unwrap();
    };
    let delete = |world: &mut World, name: &str| {
        world.admin(Admin::DeleteTopic(world.topic(name).id)).unwrap();
        world.image.copies.moves[&source(name)]
    };
    ["a", "b"].into_iter().for_each(|name| copy(&mut world, name));
    world.force(&["a"]);
    assert_eq!(delete(&mut world, "a"), Move::DeletedAfterForce);
    copy(&mut world, "a2");
    world.force(&["a2", "b"]);
    copy(&mut world, "c");
    assert_eq!([delete(&mut world, "a2"), delete(&mut world, "b")], [Move::TakenOver; 2]);
    copy(&mut world, "a3");
    world.force(&["a3"]);
    assert_eq!(delete(&mut world, "a3"), Move::DeletedAfterForce);
}

/// `journal/bugs/repeated-promotion-objects-to-an-old-deletion.md`
#[test]
fn a_deleted_copy_does_not_void_the_cut_of_a_finished_promotion() {
    let (mut world, term) = standby();
    world.done_cut(term, 1, &["a", "b"]);
    world.force(&["a"]);
    world.admin(Admin::DeleteTopic(world.topic("b").id)).unwrap();
    assert_eq!(world.copy("a").lost, None);
}

/// Before cluster version 12 no copy has a state that could be recorded.
#[test]
fn a_leader_of_a_copy_can_be_forced_before_there_are_cuts() {
    let mut world = World::new(3, 3);
    world.admin(Admin::RaiseVersion(Version::V11)).unwrap();
    world.admin(creation("a")).unwrap();
    world.fence([0, 2]);
    world.fence([1]);
    world.restart([1]);
    world.report(1, 0, 0);
    world.admin(Admin::ElectUnvouched(P, Vec::new())).unwrap();
    assert_eq!(world.copy("a").state.lost, None);
}

/// `journal/bugs/mirror-vouches-for-what-a-rollback-has-taken.md`
#[test]
fn no_cut_of_a_term_from_before_a_blackout_is_recorded() {
    let (mut world, term) = standby();
    world.cut(term, 1, &["a", "b"]).unwrap();
    let before = world.cuts("a");
    world.controller.handle_witnesses(true, Vec::new());
    let first = Copying::InTerm(term, Step::FinishCut(1));
    assert_eq!(world.admin(Admin::Copying(first.into())), Err(Displaced), "in the entry that ends it");
    assert_eq!(world.cut(term, 2, &["a", "b"]), Err(Displaced));
    assert_eq!(world.cuts("a"), before);
}

/// `journal/bugs/topic-that-was-reopened-before-the-raise-is-never-copied-again.md`
#[test]
fn the_deletion_of_a_promoted_topic_remembers_that_its_kafka_was_closed() {
    let (mut world, _) = standby();
    world.admin(Admin::RaiseVersion(Version::V13)).unwrap();
    let limit = Some(shoal_metadata::ClosedLimit { before: Default::default() });
    world.copying(Copying::NoteLimit { topic: world.topic("a").uuid, limit }).unwrap();
    let term = world.take(Purpose::Promotion, &["a"]).unwrap();
    world.promote(term, "a").unwrap();
    world.admin(Admin::DeleteTopic(world.topic("a").id)).unwrap();
    assert_eq!(world.image.copies.moves["far"], Move::DeletedAfterClosing);
}
