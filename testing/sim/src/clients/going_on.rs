//! An operator's part when restarted brokers wait for an absent one.

use shoal_base::BrokerId;
use shoal_node::quorum::Copies;
use tracing::info;

use crate::{Lost, Sim, Trouble, ms, secs};

/// How a cluster comes to go on without it.
#[derive(Clone, Copy)]
pub enum Way {
    Setting,
    /// Under the defaults, with an operator who [attends](Sim::attend).
    Command,
}

impl Way {
    pub const BOTH: [Self; 2] = [Self::Setting, Self::Command];

    pub async fn prepare(self, sim: &Sim) {
        match self {
            Self::Setting => sim.go_unattended().await,
            Self::Command => _ = sim.spawn(async |sim| sim.attend().await),
        }
    }
}

impl Sim {
    /// From now on the cluster goes on without an absent broker by itself, soon enough for the 15 s.
    pub async fn go_unattended(&self) {
        self.world().checks.is_unattended = true;
        self.configure_cluster(&[("auto.gone.after.ms", "3000".to_owned())]).await;
    }

    /// As `shoal adopt` does.
    pub async fn adopt(&self, copies: Copies) {
        while !self.world().adopt(copies) {
            self.sleep(ms(50)).await;
        }
    }

    /// Asks a running broker once, as `shoal gone` does.
    pub async fn say_gone(&self, broker: BrokerId) -> Result<(), Trouble> {
        info!("* b{broker} is said to be gone");
        let running = Vec::from_iter(self.all_but(&[broker]).into_iter().filter(|&it| self.is_up(it)));
        let at = self.roll(|dice| dice.pick_any(running)).ok_or(Trouble::Lost(Lost::Closed))?;
        self.ask_as_shoal(at, &format!(r#""ask":"gone","broker":{broker}"#)).await
    }

    /// The voters that the others say they wait for, and could go on without.
    pub fn awaited_voters(&self) -> std::collections::BTreeSet<BrokerId> {
        let running = self.brokers().into_iter().filter(|&it| self.is_up(it));
        running.flat_map(|it| self.belief_of(it).quorum.absences).map(|it| it.of).collect()
    }

    /// The first half of `shoal gone`, for all of [`Self::awaited_voters`]. It asks a broker that names them, once.
    pub async fn excuse_absent_voters(&self) -> Result<(), Trouble> {
        let knows = |&it: &BrokerId| self.is_up(it) && !self.belief_of(it).quorum.absences.is_empty();
        let knowing = Vec::from_iter(self.brokers().into_iter().filter(knows));
        let at = self.roll(|dice| dice.pick_any(knowing)).ok_or(Trouble::Lost(Lost::Closed))?;
        let absences = self.status_at(at).await?.absences;
        info!("* the voters are told to go on, at b{at}");
        let absences = serde_json::to_string(&absences).expect("they came as JSON");
        self.ask_as_shoal(at, &format!(r#""ask":"excuse","absences":{absences}"#)).await
    }

    /// Says that a broker is gone, until the controller has it on record.
    pub async fn go_on_without(&self, broker: BrokerId) {
        // One that was drained is forgotten once it is down.
        let is_forgotten =
            || self.image().broker(broker).is_none() && self.world().checks.order.was_drained(broker);
        while self.say_gone(broker).await.is_err() && !is_forgotten() {
            if self.awaited_voters().contains(&broker) {
                _ = self.excuse_absent_voters().await;
            }
            self.sleep(ms(200)).await;
        }
    }

    /// An operator who looks at a status each second, and gives up whoever it names twice in a row.
    pub async fn attend(&self) {
        let mut named = Vec::new();
        loop {
            self.sleep(secs(1)).await;
            let Some(controller) = self.controller() else {
                let awaited = Vec::from_iter(self.awaited_voters().iter().map(|it| it.0));
                if !awaited.is_empty() && awaited == named {
                    _ = self.excuse_absent_voters().await;
                }
                named = awaited;
                continue;
            };
            let awaited = self.status_at(controller).await.map_or(Vec::new(), |status| status.awaited);
            for &broker in awaited.iter().filter(|it| named.contains(*it)) {
                _ = self.ask_as_shoal(controller, &format!(r#""ask":"gone","broker":{broker}"#)).await;
            }
            named = awaited;
        }
    }
}
