//! A machine, and the life of the broker's process on it.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_auth::Entropy;
use shoal_base::{BrokerId, Incarnation, Versions};
use shoal_disk::{Disk, MemoryDisk};
use shoal_metadata::{Endpoint, Registration};
use shoal_node::{
    Config, ControlInput, ControlOutput, ControlPlane, DataInput, DataPlane, Passwords, Policy,
};
use shoal_storage::{Identity, Limits, Store};
use tracing::info;

use super::clients::{Clients, HONEST_USERS};
use super::clock::Clock;
use super::deciders::DeciderThread;
use super::drives::{Device, Job};
use super::network::{Cargo, address_of};
use super::peer_port::PeerPort;
use super::turns::Thread;
use super::uplink::Uplink;
use super::{Cue, Drive, Floating, Plane, Starvation, World};
use crate::promise::broken;
use crate::trace::Stamp;

pub(super) const JOIN_LIST: usize = 3;

pub struct Machine {
    pub powered: bool,
    pub process: Option<Box<Process>>,
    pub clock: Clock,
    pub devices: [Device; 2],
    /// How late control messages reach it.
    pub metadata_lag: Duration,
    pub starvation: Option<Starvation>,
    pub uplink: Uplink,
    /// How many times as long as usual its processor takes for clients' requests.
    pub slowness: u32,
    /// Its data thread never waits for a core.
    pub has_idle_cores: bool,
    /// Those of the binary that its broker is started from.
    pub versions: Versions,
    /// The `--take-over` that its broker is started with.
    pub take_over: Option<u64>,
    /// Another machine's broker, whose `--id` this one is given by mistake.
    pub twin_of: Option<BrokerId>,
    /// The run that goes on as if from a snapshot of its memory, until it ends, and the index that it had applied then.
    pub reverts_to: Option<(Incarnation, u64)>,
    pub keeps_sync_watermark_of_logs: bool,
    pub loses_request: fn(&shoal_metadata::Request) -> bool,
    pub(super) jobs: Vec<Job>,
    pub(super) jobs_given: u64,
    pub(super) starts: u64,
}

pub struct Process {
    pub incarnation: Incarnation,
    versions: Versions,
    pub control: ControlPlane,
    pub data: DataPlane,
    pub control_thread: Thread,
    pub data_thread: Thread,
    pub(super) decider_threads: Vec<DeciderThread>,
    pub(super) unreported_syncs: Vec<shoal_storage::Done>,
    pub serving: bool,
    pub terminating: bool,
    /// A sync may have failed under it, and then it may stay out of service until it is restarted.
    pub saw_failing_disk: bool,
    pub(super) control_inbox: Vec<ControlInput>,
    /// Of a turn that has not ended yet.
    pub(super) control_outbox: Option<Vec<ControlOutput>>,
    pub(super) peer_port: PeerPort,
    pub(super) data_inbox: Vec<DataInput>,
    pub clients: Clients,
    /// Those that keep a connection to it for control messages, and so hear when it dies.
    pub callers: BTreeMap<BrokerId, Incarnation>,
}

impl Machine {
    pub(super) fn new(versions: Versions) -> Self {
        Self {
            powered: true,
            process: None,
            clock: Clock::new(),
            devices: Default::default(),
            metadata_lag: Duration::ZERO,
            starvation: None,
            uplink: Uplink::default(),
            slowness: 1,
            has_idle_cores: false,
            versions,
            take_over: None,
            twin_of: None,
            reverts_to: None,
            keeps_sync_watermark_of_logs: false,
            loses_request: |_| false,
            jobs: Vec::new(),
            jobs_given: 0,
            starts: 0,
        }
    }

    pub fn discard_sync_watermarks(&self) {
        self.devices.iter().for_each(|device| device.disk.discard_sync_watermark());
    }

    pub fn device(&self, drive: Drive) -> &Device {
        &self.devices[drive as usize]
    }

    pub fn device_mut(&mut self, drive: Drive) -> &mut Device {
        &mut self.devices[drive as usize]
    }
}

impl World {
    pub fn rack_of(&self, broker: BrokerId) -> usize {
        broker.0 as usize % self.setup.racks
    }

    /// Does nothing if the broker runs already, or if a hung disk would keep it from starting.
    pub fn start(&mut self, broker: BrokerId) {
        let (config, now, limits) = (self.config(broker), self.now, self.setup.storage);
        let is_new = self.process(broker).is_none() && self.setup.has_object_store;
        let store = is_new.then(|| self.bucket.location_for(broker));
        let clients = Clients::new(&self.setup);
        let machine = self.machine_mut(broker);
        machine.powered = true;
        if machine.process.is_some() || machine.devices.iter().any(|device| device.hung) {
            return;
        }
        Stamp { at: now, broker: Some(broker) }.set();
        info!("starts");
        machine.clock.restart(now);
        let [metadata, logs] = &machine.devices;
        if !machine.keeps_sync_watermark_of_logs {
            logs.disk.discard_sync_watermark();
        }
        let saw_failing_disk = metadata.failing || logs.failing;
        let control = ControlPlane::recover(&config, &metadata.disk, machine.clock.read(now));
        let disk_id = || Identity::read(&logs.disk.copy()).ok().and_then(|it| it.disk);
        let id_before = disk_id();
        let data = DataPlane::recover(&config, &logs.disk, limits);
        if !logs.rot.is_beyond_segments() && id_before.is_some_and(|id| disk_id() != Some(id)) {
            broken!(NoSilentLoss, "broker {broker} has disowned a disk that has lost nothing");
        }
        // What lies behind damage is kept before it is erased, and that takes room. The server tries again by itself, and
        // here the next start stands for that.
        let waits_for_room = logs.rot.is_any()
            && data.as_ref().is_err_and(shoal_disk::is_full)
            && has_records_to_keep(&logs.disk, limits);
        // It also takes reading what is to be kept.
        let is_unreadable = |why: &std::io::Error| why.to_string().contains("its source is unreadable");
        let waits_for_reads = logs.rot.is_any() && logs.unreadable && data.as_ref().is_err_and(is_unreadable);
        let planes = control
            .map_err(|why| why.to_string())
            .and_then(|control| Ok((control, data.map_err(|why| why.to_string())?)));
        match planes {
            Ok((control, mut data)) => {
                store.into_iter().for_each(|location| data.use_object_store(location));
                machine.starts += 1;
                machine.process = Some(Box::new(Process {
                    incarnation: config.registration.incarnation,
                    versions: config.versions,
                    control,
                    decider_threads: DeciderThread::all_of(&data),
                    unreported_syncs: Vec::new(),
                    data,
                    control_thread: Thread::default(),
                    data_thread: Thread::default(),
                    serving: false,
                    terminating: false,
                    saw_failing_disk,
                    control_inbox: Vec::new(),
                    control_outbox: None,
                    peer_port: PeerPort::default(),
                    data_inbox: Vec::new(),
                    clients,
                    callers: BTreeMap::new(),
                }));
                self.checks.handle_start(broker);
                self.nudge(broker, Plane::Control);
                self.nudge(broker, Plane::Data);
                self.give_cue(Cue::BrokerStarted);
            }
            Err(why) if saw_failing_disk || waits_for_room || waits_for_reads => info!("cannot start: {why}"),
            Err(why) => broken!(Survival, "broker {broker} cannot start: {why}"),
        }
        Stamp { at: now, broker: None }.set();
    }

    pub fn start_partly(&mut self, broker: BrokerId, calls: u64) {
        let (config, machine) = (self.config(broker), self.machine(broker));
        if machine.process.is_none() {
            let [metadata, logs] = machine.devices.each_ref().map(|device| &device.disk);
            [metadata, logs].into_iter().for_each(|disk| disk.fail_calls(disk.calls() + calls..u64::MAX));
            _ = ControlPlane::recover(&config, metadata, machine.clock.read(self.now));
            _ = DataPlane::recover(&config, logs, self.setup.storage);
            [metadata, logs].into_iter().for_each(|disk| disk.fail_calls(0..0));
        }
    }

    fn config(&mut self, id: BrokerId) -> Config {
        let registration = Registration {
            id: self.machine(id).twin_of.unwrap_or(id),
            incarnation: self.machine(id).reverts_to.map_or_else(|| Incarnation(self.dice.seed()), |it| it.0),
            rack: format!("rack{}", self.rack_of(id)),
            client_endpoint: Endpoint { host: address_of(id).ip().to_string(), port: 9092 },
            peer_address: address_of(id),
            disk: None,
            floating_ip: self.setup.floating.map(|_| self.addresses.flag_of(id)),
        };
        let join =
            self.brokers().take(JOIN_LIST).filter(|_| self.setup.brokers > 1).map(address_of).collect();
        Config {
            registration,
            versions: self.machine(id).versions,
            // An operator who installs another binary also adds a listener, which every image must then have.
            listeners: (self.machine(id).versions != self.setup.versions)
                .then(|| ("outside".into(), Endpoint { host: format!("outside{id}"), port: 9095 }))
                .into_iter()
                .collect(),
            join,
            pinned: None,
            logs_of: Identity::read(&self.machine(id).device(Drive::Logs).disk)
                .ok()
                .and_then(|it| it.cluster),
            take_over: self.machine(id).take_over,
            client_port: 9092,
            leases_addresses: self.setup.floating == Some(Floating::Leased),
            policy: if self.setup.has_logins { self.policy_with_logins() } else { Policy::default() },
            seed: self.dice.seed(),
            deciders: match self.setup.deciders {
                &[only] => only,
                counts => self.dice.pick(counts),
            },
        }
    }

    fn policy_with_logins(&mut self) -> Policy {
        let entropy = Entropy(std::array::from_fn(|_| self.dice.seed() as u8));
        Policy {
            tokens: None,
            audit: Default::default(),
            passwords: Some(Passwords::new(entropy, None)),
            certificates: true,
            super_users: HONEST_USERS.map(|user| format!("User:{user}")).into(),
        }
    }

    /// The kernel closes its sockets, if the machine still has power, and keeps its unsynced writes.
    pub fn kill(&mut self, broker: BrokerId) {
        let Some(process) = self.machine_mut(broker).process.take() else { return };
        self.machine_mut(broker).reverts_to = None;
        self.interrupt_jobs(broker);
        let powered = self.machine(broker).powered;
        for socket in self.streams.sockets_of(broker).map(|(socket, _)| socket).collect::<Vec<_>>() {
            self.lose_unsent(socket);
            if powered { self.close(socket) } else { self.abandon(socket) }
        }
        for (caller, run) in process.callers.into_iter().filter(|_| powered) {
            self.send_packet(broker, caller, Cargo::Disconnect(run));
        }
    }

    pub fn cut_power(&mut self, broker: BrokerId) {
        let had_power = std::mem::take(&mut self.machine_mut(broker).powered);
        self.bucket.blackouts += u32::from(had_power && self.machines.iter().all(|it| !it.powered));
        self.addresses.lose_power(broker);
        self.kill(broker);
        for device in &self.machines[broker.0 as usize].devices {
            // Files that came back could take more than the disk's size.
            if device.size.is_some() {
                device.disk.commit_removals();
            }
            let lost = device.disk.cut_power(self.dice.seed());
            self.tally.add("disk: unsynced writes lost or torn", lost as u64);
        }
    }

    pub(super) fn exit(&mut self, broker: BrokerId, outcome: Result<(), String>) {
        let Some(&Process { versions, terminating, saw_failing_disk, .. }) = self.process(broker) else {
            return;
        };
        info!("exits: {outcome:?}");
        // A real sync watermark that is discarded takes no further write, so the jobs that still end must come first.
        let kill = |world: &mut Self| {
            world.kill(broker);
            if outcome.is_err() {
                world.machine(broker).discard_sync_watermarks();
            }
        };
        let says = |words| outcome.as_ref().is_err_and(|why| why.contains(words));
        let is_forgotten = self.process(broker).expect("it runs").control.image().broker(broker).is_none();
        // One that never heard of its drain cannot tell it from a lost registration.
        let ends_for_that = outcome.is_ok() && !terminating || says("has been removed from the cluster");
        if is_forgotten && ends_for_that && self.checks.order.was_drained(broker)
            || says("put back to a snapshot") && self.may_seem_reverted(broker)
            || says("has been retired") && self.checks.order.was_without_address(broker)
        {
            // While it was silent, it was forgotten after a drain, was reverted or lost its address. Its operator or
            // its supervisor starts it again.
            kill(self);
            return self.start(broker);
        }
        let is_twin = says("already in use") && self.machine(broker).twin_of.is_some();
        let is_outdated = says("upgrade it") && versions.newest < self.checks.order.newest.version;
        let is_too_new = says("runs an earlier release") && self.setup.versions.oldest < versions.oldest;
        let has_cause = if outcome.is_ok() {
            terminating
        } else {
            saw_failing_disk || is_twin || is_outdated || is_too_new
        };
        if !has_cause {
            broken!(Survival, "broker {broker} exited unasked: {outcome:?}");
        }
        let process = self.process(broker).expect("it runs");
        _ = process.data.replicas().first().store().note_stop(&self.machine(broker).device(Drive::Logs).disk);
        kill(self);
        // Its supervisor starts the binary that has been installed since.
        let active = self.checks.order.newest.version;
        if is_outdated && self.machine(broker).versions.newest >= active
            || is_too_new && active >= versions.oldest
        {
            self.start(broker);
        }
    }
}

/// Whether a start that had the room would put anything into a new file of what it cannot use.
fn has_records_to_keep(disk: &MemoryDisk, limits: Limits) -> bool {
    let disk = disk.copy();
    let kept = || {
        disk.files()
            .into_iter()
            .filter(|(name, _)| name.ends_with(".lost"))
            .map(|(_, size)| size)
            .sum::<u64>()
    };
    let before = kept();
    disk.set_capacity(None);
    Store::recover_with(&disk, limits).is_ok() && kept() > before
}
