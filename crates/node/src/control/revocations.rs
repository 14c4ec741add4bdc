//! A broker goes by old passwords and rights until it hears of the change. So the answer to a request that takes any away
//! waits until every live broker has said that it knows, and names those that have not.
//!
//! A fenced broker is named without a wait. Nobody can tell whether it is dead or cut off, and a dead one must hold nothing up.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, Sender};
use shoal_metadata::{Admin, Broker, BrokerState, Done, Image};

/// Longer than an ordinary stall.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(3);
/// Those that lag are asked again after as long as they have lagged, but no sooner than this.
const ASK_AGAIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Revocations {
    /// By the index that shows them.
    rounds: BTreeMap<u64, Round>,
    /// The highest index that each broker has told us of.
    reached: BTreeMap<BrokerId, u64>,
}

struct Round {
    began: Moment,
    ask_at: Moment,
    replies: Vec<(u64, Done)>,
}

pub enum Step {
    AskIndex(Sender),
    Reply(u64, Done),
}

/// The image is from before the request.
pub fn revokes(image: &Image, admin: &Admin) -> bool {
    match admin.bare() {
        Admin::SetCredential { user, .. } => !image.access().credentials(user).is_empty(),
        Admin::CreateAcl(acl) => !acl.rule.allow,
        Admin::DeleteAcls(_) => true,
        _ => false,
    }
}

impl Revocations {
    pub fn hold(&mut self, now: Moment, token: u64, done: Done) {
        let round = Round { began: now, ask_at: now, replies: Vec::new() };
        self.rounds.entry(done.index).or_insert(round).replies.push((token, done));
    }

    pub fn handle_index(&mut self, from: BrokerId, index: u64) {
        let reached = self.reached.entry(from).or_default();
        *reached = index.max(*reached);
    }

    pub fn poll(&mut self, now: Moment, image: &Image) -> Vec<Step> {
        let mut steps = Vec::new();
        self.rounds.retain(|&index, round| {
            // One that has stopped serves again only once it has registered, and so caught up.
            let lags = |it: &&Broker| {
                it.health.broker_state != BrokerState::Stopped && self.reached.get(&it.id()) < Some(&index)
            };
            let (unheard, ends) = (|| image.brokers().filter(lags), round.began + REVOCATION_TIMEOUT);
            if now < ends && unheard().any(Broker::is_live) {
                if round.ask_at <= now {
                    round.ask_at = ends.min(now + ASK_AGAIN.max(now - round.began));
                    steps.extend(unheard().map(|broker| Step::AskIndex(broker.registration.sender())));
                }
                return true;
            }
            let unheard = Vec::from_iter(unheard().map(Broker::id));
            let named = |(token, done)| Step::Reply(token, Done { unheard: unheard.clone(), ..done });
            steps.extend(round.replies.drain(..).map(named));
            false
        });
        steps
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.rounds.values().map(|round| round.ask_at).min()
    }
}
