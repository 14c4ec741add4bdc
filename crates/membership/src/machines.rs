//! The waits for a single machine whose kernel answers nobody.
//!
//! A stalled process or disk leaves its kernel answering knocks, so such silence means that the machine has lost
//! its power or its network, or is a frozen virtual machine. It is fenced as soon as it has outlasted a stall, after
//! [`DARK_MACHINE`]. Three such machines at once are more likely a fault of the network, and get the long wait.
//!
//! A setting gives a still shorter wait. A freeze may pass by itself, and whatever causes it may go from machine to machine. So
//! only a few machines in a minute get the short wait, and none twice in a row. See `journal/one-silent-machine.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Moment, mark};

use crate::timing::{DARK_MACHINE, KNOCKS_TO_BE_SURE};
use crate::watch::Watch;

/// At most so many machines get the short wait within one [`PERIOD`].
const MOST_MACHINES: usize = 2;
const PERIOD: Duration = Duration::from_secs(60);
/// A machine that has had the short wait does not get it again for this long.
const RELAPSE: Duration = Duration::from_secs(600);
/// So many unanswered knocks in a row make a machine quiet. One or two may only be lost or on their way.
const KNOCKS_TO_BE_QUIET: u32 = 3;

#[derive(Default)]
pub struct Machines {
    /// The machines on which some broker's knocks go unanswered, as of the last review.
    quiet: BTreeSet<IpAddr>,
    /// When each machine was last fenced on the short wait.
    fenced: BTreeMap<IpAddr, Moment>,
}

impl Machines {
    /// Finds the quiet machines, and asks their other brokers too, since one answer would show a living kernel.
    pub fn review(&mut self, now: Moment, watches: &mut BTreeMap<BrokerId, Watch>) {
        let is_quiet = |watch: &&Watch| watch.is_live() && watch.ignored_knocks(now).1 >= KNOCKS_TO_BE_QUIET;
        self.quiet = watches.values().filter(is_quiet).map(Watch::machine).collect();
        self.fenced.retain(|_, &mut at| now - at < RELAPSE);
        if (1..=MOST_MACHINES).contains(&self.quiet.len()) {
            let on_quiet_machine =
                |watch: &&mut Watch| watch.is_live() && self.quiet.contains(&watch.machine());
            watches.values_mut().filter(on_quiet_machine).for_each(|watch| watch.ask(now));
        }
    }

    /// The metadata shows that a broker on this machine has just been fenced.
    pub fn handle_fenced(&mut self, now: Moment, machine: IpAddr) {
        if self.quiet.contains(&machine) && self.quiet.len() <= MOST_MACHINES {
            self.fenced.insert(machine, now);
        }
    }

    /// The machines that have answered nothing for their wait, and may be fenced for that. `own` is this monitor's
    /// machine, whose kernel is plainly alive.
    pub fn dark(
        &self,
        now: Moment,
        short_wait: Option<Duration>,
        round_trip: Duration,
        own: IpAddr,
        watches: &BTreeMap<BrokerId, Watch>,
    ) -> BTreeSet<IpAddr> {
        let lately = self.fenced.iter().filter(|&(_, &at)| now - at < PERIOD).map(|(machine, _)| machine);
        let are_few =
            self.quiet.len() + lately.filter(|it| !self.quiet.contains(it)).count() <= MOST_MACHINES;
        mark!("membership: too many machines are quiet for the short wait", if short_wait.is_some() && !are_few && !self.quiet.is_empty());
        if self.quiet.len() > MOST_MACHINES {
            return BTreeSet::new();
        }
        let has_been_silent = |watch: &Watch| {
            let short_wait = short_wait.filter(|_| are_few && !self.fenced.contains_key(&watch.machine()));
            let wait = short_wait.map_or(DARK_MACHINE, |it| it.min(DARK_MACHINE)) + round_trip;
            // Knocks start later than pings, so the kernel gets half of the wait.
            let (ignored_for, knocks) = watch.ignored_knocks(now);
            watch.silence(now) >= wait
                && ignored_for >= wait / 2
                && knocks >= KNOCKS_TO_BE_SURE
                && !watch.has_accepted_a_knock()
        };
        let is_dark = |&machine: &IpAddr| {
            let mut brokers = watches.values().filter(|watch| watch.is_live() && watch.machine() == machine);
            machine != own && brokers.all(has_been_silent)
        };
        self.quiet.iter().copied().filter(is_dark).collect()
    }
}
