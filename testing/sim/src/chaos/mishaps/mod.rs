//! Each kind of fault, from its beginning to its end. They overlap freely.

mod access;
mod configuring;
mod disks;
mod flood;
mod late_requests;
mod machines;
mod network;
mod operator;

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use shoal_base::BrokerId;

use crate::{Backup, Dice, Drive, Sim};

pub struct Mishap {
    pub name: &'static str,
    pub weight: usize,
    /// It makes a disk lose what it had synced.
    pub forgets: bool,
    pub strike: fn(Blow) -> Pin<Box<dyn Future<Output = ()>>>,
}

macro_rules! mishaps {
    ($($weight:literal $name:literal $strike:ident $(forgets $forgets:literal)?,)*) => {
        &[$(Mishap {
            name: concat!("fault: ", $name),
            weight: $weight,
            forgets: false $(|| $forgets)?,
            strike: |mut blow| Box::pin(async move { blow.$strike().await }),
        }),*]
    };
}

pub const MISHAPS: &[Mishap] = mishaps![
    4 "crash" crash,
    2 "SIGTERM" terminate,
    4 "power cut, one machine" power_cut,
    2 "power cut, a rack" rack_power_cut,
    2 "power cut, every machine" blackout,
    1 "power cut during recovery" interrupt_start,
    1 "loss of an anchor as another voter returns" lose_an_anchor,
    3 "pause" pause,
    1 "pause of the data thread" pause_data,
    1 "stutter" stutter,
    2 "starved controller, or all voters" starve,
    1 "freeze of a machine" freeze,
    3 "cut, one broker" isolate,
    2 "cut, one way" cut_one_way,
    2 "cut, two brokers" cut_pair,
    2 "cut, racks" cut_racks,
    2 "cut, any split" split,
    1 "cut, a leader from its followers" strand_leader,
    3 "cut by direction, protocol or size" firewall,
    2 "congested links" congest,
    1 "connections reset" reset_connections,
    3 "loss, delay and duplication" bad_weather,
    1 "slow link" slow_link,
    1 "slow network" slow_network,
    2 "metadata delayed" delay_metadata,
    1 "clock rate" skew_clock,
    3 "wall clock jump" jump_clock,
    2 "all wall clocks jump" jump_all_clocks,
    2 "slow disk" slow_disk,
    2 "one kind of disk work crawls or hangs" delay_jobs,
    2 "hung disk" hang_disk,
    2 "failed syncs" fail_syncs,
    3 "failed reads, on one disk or on all" fail_reads,
    2 "full disk" fill_disk,
    2 "full disk, every machine" fill_every_disk,
    7 "full disk, every machine, as a leader dies amid a commit" fill_every_disk_amid_a_commit,
    10 "one of those amid a transfer of segments" strike_amid_a_transfer,
    2 "flipped bit" flip_bit forgets true,
    1 "truncated file" truncate_file forgets true,
    2 "wiped disk" wipe forgets true,
    5 "rolled-back disk" roll_back forgets true,
    3 "power cut of every machine, and one disk forgets" forget_in_the_dark forgets true,
    3 "power cut of every machine, and one disk forgets a deletion" forget_a_deletion forgets true,
    2 "flood of producers" flood_of_producers,
    5 "flood of requests" flood_of_requests,
    1 "topic created and deleted" pass_a_topic,
    2 "topic deleted and created again behind a broker's back" replace_a_topic,
    2 "records deleted" delete_records,
    2 "reassignment" reassign,
    2 "drain of a voter" drain,
    6 "maintenance" maintain,
    1 "election of preferred leaders" elect_preferred,
    3 "a topic's configs changed" configure_topic,
    3 "the cluster's settings changed" configure_cluster,
    4 "retention lengthened behind a replica's back" relent_unheard,
    2 "a quota imposed" impose_a_quota,
    3 "a user admitted and turned out" pass_a_user,
    2 "upgrade, and a raise of the cluster version" upgrade,
    2 "a change given up, and delivered after a later one" give_up_a_change,
    2 "a deletion given up, and delivered after a creation" give_up_a_deletion,
    2 "topic grown" grow_topic,
    2 "leader forced" force_leader,
    1 "group moved and deleted" pass_a_group,
    1 "lesser commands" do_chores,
];

/// Faults that leave a broker up and useless, or slow. Nothing is done about them for some seconds, and the promise of 15 s
/// comes due later still, so a storm that has one begins with it and keeps it to the end.
pub const LINGERING: &[Mishap] = mishaps![
    8 "writes of segments hang, for long" hang_segments,
    4 "reads hang, for long" hang_reads,
    4 "a journal is slow but not late, for long" slow_wal,
    2 "a voter's metadata disk hangs, for long" hang_metadata,
    9 "one kind of disk work crawls or hangs, for long" delay_jobs,
    1 "every disk crawls, for long" delay_everyones_jobs,
    2 "every journal crawls, for long" delay_every_wal,
    3 "metadata withheld, for long" withhold_metadata,
    9 "metadata withheld from a leader that is not the controller, for long" withhold_from_a_leader,
    4 "congested links, for long" congest,
    3 "stutter, for long" stutter,
    2 "slow link, for long" slow_link,
    8 "slow network, for long" slow_network,
    6 "cut by direction, protocol or size, for long" firewall,
];

/// For a storm whose oldest backup is of a broker that was the only voter then.
pub const LONE_VOTER: &[Mishap] = mishaps![
    1 "disk rolled back to when its broker was the only voter" roll_back_to_lone_voter forgets true,
];

pub struct Blow {
    pub sim: Sim,
    pub dice: Dice,
    pub name: &'static str,
    pub victim: BrokerId,
    pub lasts: Duration,
    pub min_copies: i16,
    pub backups: Rc<RefCell<Vec<Backup>>>,
}

impl Blow {
    /// The fault is in place: counts it, and waits until it should end.
    async fn hold(&self) {
        self.count();
        self.sim.sleep(self.lasts).await;
    }

    fn count(&self) {
        self.sim.world().tally.add(self.name, 1);
    }

    fn drives(&mut self) -> &'static [Drive] {
        self.dice.pick(&[Drive::BOTH, Drive::BOTH, &[Drive::Logs], &[Drive::Metadata]])
    }
}
