//! An operator changes users, rights and quotas, and each change must hold wherever it has arrived.

use kafka_protocol::ResponseError::{self, SaslAuthenticationFailed, TopicAuthorizationFailed};
use shoal_base::mark;
use shoal_metadata::EntityName::{Absent, Default, Named};
use shoal_metadata::{QuotaEntity, QuotaKey, ResourceKind};

use super::Blow;
use crate::clients::USER_WITHOUT_RIGHTS;
use crate::promise::broken;
use crate::{Trouble, ms, secs};

impl Blow {
    /// Low enough to matter. One that outlasts the storm is lifted afterwards.
    pub(super) async fn impose_a_quota(&mut self) {
        let named = |name: &str| Named(name.to_owned());
        let (user, client_id) = self.dice.pick(&[
            (Default, Absent),
            (Absent, Default),
            (Default, Default),
            (named("app0"), Absent),
            (named("ANONYMOUS"), Default),
            (named(USER_WITHOUT_RIGHTS), Absent),
        ]);
        let (entity, key) = (QuotaEntity { user, client_id }, self.dice.pick(&QuotaKey::ALL).name());
        self.sim.set_quota_of(&entity, key, Some(self.dice.scale(300, 10_000))).await;
        self.hold().await;
        _ = self.sim.ask_as_shoal(self.victim, r#""ask":"greedy""#).await;
        self.sim.set_quota_of(&entity, key, None).await;
    }

    /// It ends with the first request that fails, since that may yet take effect at any time.
    pub(super) async fn pass_a_user(&mut self) {
        let (sim, at) = (&self.sim.clone(), self.victim);
        let user = &format!("guest{}", self.dice.seed() % 1_000_000_000);
        let Some(topic) = &self.dice.pick_any(sim.partitions()).map(|it| it.topic) else { return };
        let story = async {
            sim.set_user(sim.any_broker(), user, true).await.ok()?;
            self.count();
            if sim.world().setup.has_logins {
                let mut guest = self.expect("a login", None, sim.log_in(at, user)).await??;
                let refused = Some(TopicAuthorizationFailed);
                self.expect("a request before its right", refused, guest.describe(topic)).await?;
                sim.grant(user, ResourceKind::Topic, topic).await.ok()?;
                self.expect("a request with its right", None, guest.describe(topic)).await?;
                sim.revoke(user).await.ok()?;
                self.expect("a request after its right", refused, guest.describe(topic)).await?;
            }
            sim.set_user(sim.any_broker(), user, false).await.ok()?;
            if sim.world().setup.has_logins {
                self.expect("a deleted user", Some(SaslAuthenticationFailed), sim.log_in(at, user)).await?;
                mark!("operator: sees a user gain and lose a right and a password");
            }
            Some(())
        };
        story.await;
    }

    /// Makes the attempt once the victim knows of every decision so far. It returns `None` if that came to no answer
    /// from the same run of the broker, and otherwise what the attempt has brought.
    async fn expect<T>(
        &self,
        what: &str,
        refusal: Option<ResponseError>,
        attempt: impl Future<Output = Result<T, Trouble>>,
    ) -> Option<Option<T>> {
        let (sim, at, index) = (&self.sim, self.victim, self.sim.image().index);
        let hearing = async {
            while sim.image_of(at).is_none_or(|image| image.index < index) {
                sim.sleep(ms(10)).await;
            }
        };
        sim.timeout(secs(3), hearing).await?;
        let run = || sim.world().process(at).map(|process| process.incarnation);
        let (before, outcome) = (run(), attempt.await);
        let error = match outcome {
            _ if run() != before => return None,
            Err(Trouble::Lost(_)) => return None,
            Err(Trouble::Refused(error)) => Some(error),
            Ok(_) => None,
        };
        if error != refusal {
            broken!(Rights, "broker {at} has answered {what} with {error:?}, where {refusal:?} was due");
        }
        Some(outcome.ok())
    }
}
