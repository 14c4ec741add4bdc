//! An operator's changes, which are no faults but meet them.

use std::rc::Rc;

use shoal_groups::home_of;
use shoal_metadata::Topic;

use super::Blow;
use crate::chaos::load::{Crowd, draw_topic};
use crate::{Bookmark, NewTopic, TopicPartition, ms, secs};

impl Blow {
    pub(super) async fn pass_a_topic(&mut self) {
        self.with_brief_topic(async |blow, _| blow.hold().await).await;
    }

    /// Meanwhile all of its replicas are cut off, or the metadata of its leader or of a coordinator is late.
    pub(super) async fn replace_a_topic(&mut self) {
        let (sim, name) = (&self.sim.clone(), format!("twice{}", self.dice.seed() % 1_000_000_000));
        let topic =
            NewTopic { config: Vec::new(), ..draw_topic(&mut self.dice, name.clone(), self.min_copies) };
        let partition = sim.create_topic(&topic).await.remove(0);
        sim.sleep(ms(300)).await;
        let (image, bookmark) = (sim.image(), Bookmark { group: name.as_str().into(), partition });
        let Some((old, state)) = image.topic_named(&name).map(|topic| (topic.id, &topic.partitions[0]))
        else {
            return;
        };
        let coordinator = home_of(&image, &name).and_then(|home| image.partition(home)?.leader);
        let late = self.dice.pick(&[state.leader, coordinator]).unwrap_or(self.victim);
        let (replicas, is_cut) = (Vec::from_iter(state.brokers()), self.dice.chance(0.4));
        if is_cut {
            sim.cut(&replicas, &sim.all_but(&replicas));
        } else {
            sim.delay_metadata(late, secs(30));
        }
        let replace = async {
            sim.delete_topic(&name).await;
            while sim.create_again(sim.any_broker(), &name, self.min_copies).await.is_err() {
                sim.sleep(ms(100)).await;
            }
        };
        if sim.timeout(self.lasts, replace).await.is_some() {
            self.count();
            for broker in state.leader.into_iter().chain(coordinator) {
                sim.ask_by_reused_name(broker, old, &bookmark).await;
            }
        }
        if is_cut {
            sim.repair(&replicas, &sim.all_but(&replicas));
        } else {
            sim.delay_metadata(late, ms(0));
        }
    }

    async fn with_brief_topic(&mut self, meanwhile: impl AsyncFnOnce(&mut Self, &TopicPartition)) {
        let name = format!("brief{}", self.dice.seed() % 1_000_000_000);
        let topic = draw_topic(&mut self.dice, name, self.min_copies);
        let (guests, partitions) = (Rc::<Crowd>::default(), self.sim.create_topic(&topic).await);
        partitions.iter().for_each(|partition| guests.gather_at(&self.sim, partition, ms(100)));
        guests.tier(&self.sim, &topic.name);
        meanwhile(self, &partitions[0]).await;
        self.sim.delete_topic(&topic.name).await;
        self.sim.sleep(ms(200)).await;
        guests.disperse(&self.sim);
    }

    /// The promises are off for a partition only if this takes effect: see `check::overrides`.
    pub(super) async fn force_leader(&mut self) {
        match self.dice.pick_any(self.sim.partitions()).filter(|_| self.dice.chance(0.6)) {
            Some(partition) => self.force_leader_of(&partition).await,
            None => self.with_brief_topic(Self::force_leader_of).await,
        }
    }

    /// Often after its replicas have restarted, and otherwise in whatever state the storm has left it.
    async fn force_leader_of(&mut self, partition: &TopicPartition) {
        let sim = &self.sim.clone();
        sim.sleep(self.dice.span(ms(10), secs(1))).await;
        let mut replicas = Vec::from_iter(sim.state_of(partition).iter().flat_map(|it| it.brokers()));
        if self.dice.chance(0.25) {
            replicas.clear();
        }
        replicas.iter().for_each(|&broker| sim.crash(broker));
        let late = replicas.pop();
        replicas.iter().for_each(|&broker| sim.start(broker));
        sim.world().checks.forced.insert(partition.clone());
        for _ in 0..self.dice.between(1, 8) {
            sim.sleep(self.dice.up_to(ms(500))).await;
            if sim.force_leader(partition).await.is_ok() {
                self.count();
            }
        }
        late.into_iter().for_each(|broker| sim.start(broker));
        sim.sleep(self.lasts).await;
    }

    pub(super) async fn grow_topic(&mut self) {
        let all = self.sim.partitions();
        let Some(TopicPartition { topic, .. }) = self.dice.pick_any(&all) else { return };
        let total = all.iter().filter(|partition| partition.topic == *topic).count() as i32 + 1;
        if self.sim.grow_topic(topic, total, self.dice.chance(0.35)).await.is_ok() {
            self.count();
        }
    }

    /// `group seek` and `group delete`, in a cluster that has groups already.
    pub(super) async fn pass_a_group(&mut self) {
        let has_groups = self.sim.image().topic_named(Topic::OF_GROUPS).is_some();
        let Some(partition) = self.dice.pick_any(self.sim.partitions()).filter(|_| has_groups) else {
            return;
        };
        let bookmark = Bookmark { group: format!("brief{}", self.dice.seed()).into(), partition };
        let coordinator = &mut self.sim.connect(self.sim.coordinator(&bookmark).await);
        if self.sim.commit(coordinator, &bookmark).await.is_ok()
            && self.sim.delete_group(coordinator, &bookmark).await.is_ok()
        {
            self.count();
        }
    }

    /// Those that no promise depends on, but that brokers must bear in any state.
    pub(super) async fn do_chores(&mut self) {
        let (sim, at) = (&self.sim, self.victim);
        // The audit would not see a false alarm that had been acknowledged.
        sim.world().audit_alarms();
        let through = sim.image().losses().raised;
        for ask in ["status", "leaderless", "greedy"] {
            _ = sim.ask_as_shoal(at, &format!(r#""ask":"{ask}""#)).await;
        }
        _ = sim.ask_as_shoal(at, r#""ask":"events","after":0"#).await;
        _ = sim.ask_as_shoal(at, r#""ask":"traffic","since":0"#).await;
        if sim.ask_as_shoal(at, &format!(r#""ask":"acknowledge_losses","through":{through}"#)).await.is_ok() {
            self.count();
        }
    }

    /// Often all that clients know of, which leaves a log empty or starting inside a batch.
    pub(super) async fn delete_records(&mut self) {
        let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
        let end = self.sim.world().checks.ledger.end(&partition) as u64;
        let before = end - self.dice.pick(&[0, 0, 1, 3, end / 2]).min(end);
        let leader = self.sim.leader_of(&partition).unwrap_or(self.victim);
        if self.sim.world().checks.ledger.takes_deletions(&partition)
            && self.sim.delete_records(leader, &partition, before as i64).await.is_ok()
        {
            self.count();
        }
    }

    /// The quickest way to change the voters. Three brokers always stay. The one that goes may stop at once, or
    /// for long enough to be forgotten.
    pub(super) async fn drain(&mut self) {
        let staying = self.sim.brokers().into_iter().rev().take(3).collect::<Vec<_>>();
        let voter = self.dice.pick_any(self.sim.voters().into_iter().filter(|it| !staying.contains(it)));
        if let Some(voter) = voter
            && self.sim.drain(voter).await.is_ok()
        {
            self.count();
            if self.dice.chance(0.6) {
                self.sim.sleep(self.dice.span(ms(1), ms(2000))).await;
                self.sim.crash(voter);
                self.sim.sleep(self.lasts + ms(1000)).await;
                self.sim.start(voter);
            }
            if self.dice.chance(0.3) {
                self.sim.sleep(self.dice.span(ms(1), ms(2000))).await;
                _ = self.sim.cancel_drain(voter).await;
            }
        }
    }

    /// Two operators each ask for a broker. What they fail to end is ended when the cluster settles.
    pub(super) async fn maintain(&mut self) {
        let (sim, brokers) =
            (self.sim.clone(), self.dice.several(2.min(self.sim.brokers().len()), self.sim.brokers()));
        for &broker in &brokers {
            if sim.maintain(broker, true).await.is_ok() {
                self.count();
            }
        }
        // A second operator knows nothing of the first.
        for _ in 0..3 {
            self.reassign().await;
        }
        self.hold().await;
        for broker in brokers {
            _ = sim.maintain(broker, false).await;
        }
    }

    pub(super) async fn upgrade(&mut self) {
        if crate::chaos::upgrade::advance(&self.sim).await {
            self.count();
        }
    }

    pub(super) async fn elect_preferred(&mut self) {
        if self.sim.elect_preferred_leaders().await.is_ok() {
            self.count();
        }
    }

    pub(super) async fn reassign(&mut self) {
        let Some(partition) = self.dice.pick_any(self.sim.partitions()) else { return };
        let copies = self.dice.pick(&[self.min_copies, 2, 3, 3, 4]) as usize;
        let replicas = self.dice.several(copies, self.sim.brokers());
        if self.sim.reassign(&partition, Some(&replicas)).await.is_ok() {
            self.count();
        }
        if self.dice.chance(0.2) {
            self.sim.sleep(self.dice.span(ms(1), ms(500))).await;
            _ = self.sim.reassign(&partition, None).await;
        }
    }
}
