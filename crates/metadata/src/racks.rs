//! Whether a partition's replicas are spread over the racks. The controller and the status go by this one rule.

use std::collections::BTreeMap;

use shoal_base::BrokerId;

use crate::{Broker, Image};

/// The brokers of each rack that are not draining. Those that are down or in maintenance count, since they are expected back.
pub struct Racks<'a>(BTreeMap<&'a str, Vec<&'a Broker>>);

/// One rack has at least two replicas more than another, which has a broker to spare.
pub struct Crowding<'a, 'b> {
    pub crowded: &'b [&'a Broker],
    pub spared: &'b [&'a Broker],
}

impl<'a> Racks<'a> {
    pub fn of(image: &'a Image) -> Self {
        let mut racks = BTreeMap::<_, Vec<_>>::new();
        image.brokers().filter(|it| !it.draining).for_each(|it| racks.entry(it.rack()).or_default().push(it));
        Self(racks)
    }

    /// Each way in which these replicas could be spread better.
    pub fn crowdings(&self, replicas: &[BrokerId]) -> Vec<Crowding<'a, '_>> {
        let held = |rack: &[&Broker]| rack.iter().filter(|it| replicas.contains(&it.id())).count();
        let mut found = Vec::new();
        for crowded in self.0.values().filter(|it| held(it) > 1) {
            let spared = self.0.values().filter(|it| held(it) < it.len() && held(it) + 1 < held(crowded));
            found.extend(spared.map(|spared| Crowding { crowded, spared }));
        }
        found
    }
}
