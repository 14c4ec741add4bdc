//! Everything that can be done to a cluster. Each lasts until it is undone, or until [`Sim::heal`].

use std::net::IpAddr;
use std::time::Duration;

use shoal_base::{BrokerId, Versions};
use shoal_disk::{Disk, MemoryDisk};
use shoal_node::ControlInput;
use tracing::info;

use crate::world::{Plane, Rot, floating_ip_of};
use crate::{Backup, BadLink, Cut, Drive, HookFault, JobKind, Sim, Starvation, Weather};

impl Sim {
    /// Powers the machine and starts its broker, unless that runs already or its disk hangs.
    pub fn start(&self, broker: BrokerId) {
        self.world().start(broker);
    }

    /// A broker that is down begins to recover, and dies after this many calls to each of its disks.
    pub fn start_partly(&self, broker: BrokerId, calls: u64) {
        info!("* b{broker} dies {calls} calls into its recovery");
        self.world().start_partly(broker, calls);
    }

    /// The broker's next start is from a binary that supports these cluster versions.
    pub fn install(&self, broker: BrokerId, versions: Versions) {
        info!("* b{broker} gets a binary for versions {versions}");
        self.world().machine_mut(broker).versions = versions;
    }

    /// SIGKILL.
    pub fn crash(&self, broker: BrokerId) {
        info!("* b{broker} is killed");
        self.world().kill(broker);
    }

    /// SIGTERM. The broker exits in its own time.
    pub fn terminate(&self, broker: BrokerId) {
        info!("* b{broker} is asked to stop");
        let world = &mut *self.world();
        world.process_mut(broker).into_iter().for_each(|process| process.terminating = true);
        world.tell_control(broker, ControlInput::Terminate);
    }

    pub fn cut_power(&self, broker: BrokerId) {
        info!("* b{broker} loses power");
        self.world().cut_power(broker);
    }

    /// What a reboot does to a broker that is down, but for the silence: its next run finds no sync watermark.
    pub fn clear_memory(&self, broker: BrokerId) {
        info!("* b{broker}'s machine forgets its memos");
        self.world().machine(broker).discard_sync_watermarks();
    }

    /// Until this, every start finds the sync watermark of its logs gone, so that a mere crash makes its replicas suspects.
    pub fn keep_sync_watermarks_of_logs(&self) {
        info!("* the machines keep the memos of their logs");
        self.world().machines.iter_mut().for_each(|machine| machine.keeps_sync_watermark_of_logs = true);
    }

    /// SIGSTOP. Its kernel goes on answering.
    pub fn pause(&self, broker: BrokerId) {
        info!("* b{broker} is paused");
        self.world().process_mut(broker).into_iter().for_each(|it| it.control_thread.paused = true);
        self.pause_data(broker);
    }

    /// Stops clients, links and logs, while gossip and Raft go on.
    pub fn pause_data(&self, broker: BrokerId) {
        info!("* b{broker}'s data thread stops");
        let world = &mut *self.world();
        let now = world.now;
        world.process_mut(broker).into_iter().for_each(|it| it.data_thread.pause(now));
    }

    pub fn resume(&self, broker: BrokerId) {
        let world = &mut *self.world();
        let now = world.now;
        for plane in [Plane::Control, Plane::Data] {
            if let Some(thread) = world.process_mut(broker).map(|it| it.thread(plane)).filter(|it| it.paused)
            {
                info!("* b{broker}'s {plane:?} thread resumes");
                (thread.paused, thread.resumed_at) = (false, now);
                world.nudge(broker, plane);
            }
        }
    }

    /// Its processor takes this many times as long for clients' requests, so that a few of them are a heavy load.
    pub fn slow_processor(&self, broker: BrokerId, slowness: u32) {
        info!("* b{broker}'s processor is {slowness} times as slow");
        self.world().machine_mut(broker).slowness = slowness;
    }

    /// Its data thread no longer waits for a core.
    pub fn give_idle_cores(&self, broker: BrokerId) {
        info!("* b{broker} has idle cores");
        self.world().machine_mut(broker).has_idle_cores = true;
    }

    /// Pauses and resumes the broker in turn, for as long as this is awaited. It may then be left paused.
    pub async fn stutter(&self, broker: BrokerId, paused: Duration, running: Duration) {
        loop {
            self.pause(broker);
            self.sleep(paused).await;
            self.resume(broker);
            self.sleep(running).await;
        }
    }

    /// `None` gives the broker's control thread all the processor that it wants again.
    pub fn starve(&self, broker: BrokerId, starvation: Option<Starvation>) {
        info!("* b{broker}'s control thread has the {starvation:?}");
        self.world().machine_mut(broker).starvation = starvation;
    }

    /// All that the broker sends to other brokers takes this much longer.
    pub fn set_distance(&self, broker: BrokerId, delay: Duration) {
        self.world().network.distances[broker.0 as usize] = delay;
    }

    pub fn set_round_trip(&self, round_trip: Duration) {
        info!("* round trips between brokers take {round_trip:?} more");
        self.world().network.distances.fill(round_trip / 2);
    }

    pub fn set_uplink(&self, broker: BrokerId, fault: BadLink) {
        info!("* b{broker} sends through a {fault:?}");
        self.world().machine_mut(broker).uplink.fault = fault;
    }

    /// Nothing that `from` sends reaches `to`. Clients still reach both.
    pub fn cut_one_way(&self, from: &[BrokerId], to: &[BrokerId]) {
        info!("* cut from {} to {}", names(from), names(to));
        self.set_cut(from, to, Some(Cut::Everything));
    }

    pub fn cut(&self, one: &[BrokerId], other: &[BrokerId]) {
        info!("* cut between {} and {}", names(one), names(other));
        self.set_cut(one, other, Some(Cut::Everything));
        self.set_cut(other, one, Some(Cut::Everything));
    }

    /// As a firewall would, in one direction.
    pub fn filter(&self, from: &[BrokerId], to: &[BrokerId], cut: Cut) {
        info!("* cut of {cut:?} from {} to {}", names(from), names(to));
        self.set_cut(from, to, Some(cut));
    }

    pub fn isolate(&self, brokers: &[BrokerId]) {
        self.cut(brokers, &self.all_but(brokers));
    }

    pub fn repair(&self, one: &[BrokerId], other: &[BrokerId]) {
        info!("* mended between {} and {}", names(one), names(other));
        self.set_cut(one, other, None);
        self.set_cut(other, one, None);
    }

    fn set_cut(&self, from: &[BrokerId], to: &[BrokerId], cut: Option<Cut>) {
        let network = &mut self.world().network;
        from.iter().for_each(|&from| to.iter().for_each(|&to| network.set_cut(from, to, cut)));
    }

    /// Resets each of the broker's links and client connections with this probability.
    pub fn reset_connections(&self, broker: BrokerId, probability: f64) {
        info!("* connections of b{broker} are reset");
        let world = &mut *self.world();
        for socket in world.streams.sockets_of(broker).map(|(socket, _)| socket).collect::<Vec<_>>() {
            if world.dice.chance(probability) {
                world.reset(socket);
            }
        }
    }

    pub fn set_weather(&self, weather: Weather) {
        info!("* {weather:?}");
        self.world().network.weather = weather;
    }

    /// These requests of the broker's data thread never reach a controller.
    pub fn lose_requests(&self, broker: BrokerId, is_lost: fn(&shoal_metadata::Request) -> bool) {
        self.world().machine_mut(broker).loses_request = is_lost;
    }

    /// For this long the broker's I/O threads hear nothing from its data thread. A later call replaces the time.
    pub fn hold_orders(&self, broker: BrokerId, time: Duration) {
        info!("* b{broker}'s I/O threads get no orders for {time:?}");
        self.world().hold_orders(broker, time);
    }

    /// Control messages, and so the metadata log, reach the broker this late. Gossip and links do not.
    pub fn delay_metadata(&self, broker: BrokerId, lag: Duration) {
        info!("* b{broker}'s metadata is {lag:?} late");
        self.world().machine_mut(broker).metadata_lag = lag;
    }

    /// For the jobs that the broker begins from now on. `None` repairs its hook.
    pub fn set_hook_fault(&self, broker: BrokerId, fault: Option<HookFault>) {
        if std::mem::replace(&mut self.world().addresses.host_mut(broker).fault, fault) != fault {
            info!("* b{broker}'s hook has the fault {fault:?}");
        }
    }

    /// Takes away the interface that has the machine's floating addresses, or makes it anew without them.
    pub fn set_interface(&self, broker: BrokerId, exists: bool) {
        if self.world().addresses.host_mut(broker).set_interface(exists) {
            info!("* b{broker}'s interface {}", if exists { "is made anew" } else { "is deleted" });
        }
    }

    /// If the flag is news and the broker runs, it is killed and started again.
    pub fn restart_with_floating_ip(&self, broker: BrokerId, ip: IpAddr) {
        if std::mem::replace(&mut self.world().addresses.host_mut(broker).flag, ip) != ip {
            info!("* b{broker} is given --floating-ip {ip}");
            if self.is_up(broker) {
                self.crash(broker);
                self.start(broker);
            }
        }
    }

    /// With the term that the running broker names. The flag stays for all its later starts.
    pub fn restart_with_take_over(&self, broker: BrokerId) {
        let term = self.world().process(broker).expect("the broker runs").control.status().term;
        info!("* b{broker} is given --take-over {term}");
        self.world().machine_mut(broker).take_over = Some(term);
        self.world().checks.has_taken_over = true;
        self.crash(broker);
        self.start(broker);
    }

    /// The `--id` of the machine's later starts.
    pub fn give_id(&self, machine: BrokerId, id: BrokerId) {
        info!("* b{machine} is given --id {id}");
        self.world().machine_mut(machine).twin_of = (id != machine).then_some(id);
    }

    pub fn set_clock_rate(&self, broker: BrokerId, percent: u64) {
        info!("* b{broker}'s clock runs at {percent}%");
        let world = &mut *self.world();
        let now = world.now;
        world.machine_mut(broker).clock.set_rate(now, percent);
        world.checks.ledger.clocks.note_rate(broker, percent);
        [Plane::Control, Plane::Data].into_iter().for_each(|plane| world.nudge(broker, plane));
    }

    /// Lets a long time pass in which nothing runs, as if every machine were suspended. Clocks go on. It is for a
    /// cluster that is well and idle, since the promises about time would take it for a delay.
    pub fn skip(&self, time: Duration) {
        info!("* {time:?} pass");
        let world = &mut *self.world();
        world.now += time;
        world.skipped += time;
        world.machines.iter_mut().for_each(|machine| machine.clock.catch_up(world.now));
    }

    pub fn set_wall_clock_error(&self, broker: BrokerId, error_ms: i64) {
        info!("* b{broker}'s wall clock is off by {error_ms} ms");
        let world = &mut *self.world();
        world.machine_mut(broker).clock.wall_error_ms = error_ms;
        world.checks.ledger.clocks.note_error(broker, error_ms);
    }

    pub fn slow_disk(&self, broker: BrokerId, drive: Drive, slowness: Duration) {
        info!("* b{broker}'s {drive:?} disk takes up to {slowness:?} longer");
        self.world().machine_mut(broker).device_mut(drive).slowness = slowness;
    }

    /// Each job of this kind takes at least so long, while the disk's other work is prompt. See [`crate::HANG`].
    pub fn delay_jobs(&self, broker: BrokerId, kind: JobKind, delay: Duration) {
        info!("* b{broker}'s {kind:?} jobs take {delay:?}");
        self.world().machine_mut(broker).device_mut(kind.drive()).delays[kind as usize] = delay;
    }

    pub fn hang_disk(&self, broker: BrokerId, drive: Drive) {
        info!("* b{broker}'s {drive:?} disk hangs");
        self.world().machine_mut(broker).device_mut(drive).hung = true;
    }

    /// For pauses shorter than the 50 ms in which a hung disk is looked at again.
    pub fn pause_disk(&self, broker: BrokerId, drive: Drive, time: Duration) {
        let until = self.now() + time;
        self.world().machine_mut(broker).device_mut(drive).paused_until = until;
    }

    pub fn fail_syncs(&self, broker: BrokerId, drive: Drive) {
        info!("* b{broker}'s {drive:?} disk fails its syncs");
        let world = &mut *self.world();
        world.process_mut(broker).into_iter().for_each(|process| process.saw_failing_disk = true);
        let device = world.machine_mut(broker).device_mut(drive);
        device.failing = true;
        device.disk.fail_syncs(true);
    }

    pub fn fill_disk(&self, broker: BrokerId, drive: Drive, bytes_left: u64) {
        info!("* b{broker}'s {drive:?} disk has {bytes_left} bytes left");
        let world = &mut *self.world();
        let device = world.machine_mut(broker).device_mut(drive);
        device.full = true;
        device.disk.set_capacity(Some(device.disk.used_bytes() + bytes_left));
    }

    /// Gives the disk of the logs a size, so that it fills by being used. That is no fault, and healing leaves it so.
    pub fn resize_disk(&self, broker: BrokerId, size: Option<u64>) {
        let world = &mut *self.world();
        let device = world.machine_mut(broker).device_mut(Drive::Logs);
        if std::mem::replace(&mut device.size, size) != size {
            info!("* b{broker}'s Logs disk has the size {size:?}, with {} used", device.disk.used_bytes());
            device.disk.set_capacity(size);
        }
    }

    /// Gives it the size at which it can take so many more bytes before it counts as full.
    pub fn leave_room(&self, broker: BrokerId, bytes: u64) {
        let size = {
            let world = self.world();
            let disk = &world.machine(broker).device(Drive::Logs).disk;
            disk.used_bytes() + world.setup.storage.margin() + bytes
        };
        self.resize_disk(broker, Some(size));
    }

    /// Makes every disk too large to fill.
    pub fn grow_disks(&self) {
        self.brokers().into_iter().for_each(|broker| self.resize_disk(broker, None));
    }

    /// As on a file system where a reserve keeps no room, so that the broker's writes do fail.
    pub fn fill_disk_despite_reserve(&self, broker: BrokerId, drive: Drive, bytes_left: u64) {
        self.fill_disk(broker, drive, bytes_left);
        self.world().machine(broker).device(drive).disk.fill_despite_reserve(bytes_left);
    }

    pub fn use_up_inodes(&self, broker: BrokerId, drive: Drive) {
        info!("* b{broker}'s {drive:?} disk has no free inodes");
        let world = &mut *self.world();
        let device = world.machine_mut(broker).device_mut(drive);
        device.full = true;
        device.disk.use_up_inodes(true);
    }

    /// Ends slowness, hanging, failing and fullness. What is on the disk stays as it is.
    pub fn repair_disk(&self, broker: BrokerId, drive: Drive) {
        let world = &mut *self.world();
        let device = world.machine_mut(broker).device_mut(drive);
        if !device.is_well() {
            info!("* b{broker}'s {drive:?} disk is well again");
        }
        (device.slowness, device.delays, device.hung, device.failing, device.full) = Default::default();
        device.disk.use_up_inodes(false);
        device.disk.fail_syncs(false);
        device.unreadable = false;
        device.disk.stop_failing_reads();
        device.disk.set_capacity(device.size);
    }

    /// Names and sizes.
    pub fn files(&self, broker: BrokerId, drive: Drive) -> Vec<(String, u64)> {
        self.world().machine(broker).device(drive).disk.files()
    }

    pub fn flip_bit(&self, broker: BrokerId, drive: Drive, file: &str, bit: u64) {
        info!("* b{broker}'s {file} has a bit flipped in byte {}", bit / 8);
        self.rot(broker, drive, file).flip_bit(file, bit);
    }

    pub fn truncate_file(&self, broker: BrokerId, drive: Drive, file: &str, size: u64) {
        info!("* b{broker}'s {file} is cut to {size} bytes");
        self.rot(broker, drive, file).truncate(file, size);
    }

    /// From this byte to its end, as a discard or a file system's repair may.
    pub fn zero_file(&self, broker: BrokerId, drive: Drive, file: &str, from: u64) {
        info!("* b{broker}'s {file} has zeros from byte {from} on");
        let file = self.rot(broker, drive, file).open_existing(file).expect("the file exists");
        let zeroed = file.size().and_then(|size| file.write_at(from, &vec![0; (size - from) as usize]));
        zeroed.and_then(|()| file.sync()).expect("the disk is well");
    }

    /// Copies one file of the logs back, under a running broker.
    pub fn put_file_back(&self, backup: &Backup, name: &str) {
        info!("* b{}'s {name} is put back", backup.broker);
        let old = backup.disks[Drive::Logs as usize].0.open_existing(name).expect("the backup has the file");
        let file = self.rot(backup.broker, Drive::Logs, name).open_existing(name).expect("the file exists");
        let mut bytes = vec![0; old.size().expect("the backup is well") as usize];
        let copied = old.read_at(0, &mut bytes).and_then(|_| file.write_at(0, &bytes));
        copied.and_then(|()| file.sync()).expect("the disk is well");
    }

    /// Until the disk is repaired, the files of old records that it has now give this error. No byte is harmed.
    pub fn fail_reads(&self, broker: BrokerId, error: i32) {
        info!("* b{broker}'s segments give the error {error}");
        let world = &mut *self.world();
        let device = world.machine_mut(broker).device_mut(Drive::Logs);
        device.unreadable = true;
        let segments = device.disk.files().into_iter().filter(|(name, _)| crate::world::holds_segments(name));
        segments.for_each(|(name, _)| device.disk.fail_reads(&name, 0..1 << 40, error));
    }

    pub fn stop_failing_reads(&self, broker: BrokerId) {
        let world = &mut *self.world();
        let device = world.machine_mut(broker).device_mut(Drive::Logs);
        if std::mem::take(&mut device.unreadable) {
            info!("* b{broker}'s segments can be read again");
        }
        device.disk.stop_failing_reads();
    }

    fn rot(&self, broker: BrokerId, drive: Drive, file: &str) -> MemoryDisk {
        let world = &mut *self.world();
        world.checks.note_forgetting(broker);
        let device = world.machine_mut(broker).device_mut(drive);
        device.rot.0.push(file.to_owned());
        device.disk.clone()
    }

    pub fn copy_disks(&self, broker: BrokerId) -> Backup {
        info!("* b{broker}'s disks are copied");
        let disks =
            self.world().machine(broker).devices.each_ref().map(|it| (it.disk.copy(), it.rot.clone()));
        let sync_watermarks =
            self.world().machine(broker).devices.each_ref().map(|it| it.disk.sync_watermark());
        let image = self.world().process(broker).map(|it| it.data.replicas().image().clone());
        Backup { broker, disks, image, sync_watermarks }
    }

    /// Kills the broker, and puts these of its disks back as they were.
    pub fn restore(&self, backup: &Backup, drives: &[Drive]) {
        info!("* b{} is killed, and its {drives:?} rolled back", backup.broker);
        for &drive in drives {
            let (disk, rot) = &backup.disks[drive as usize];
            self.replace_disk(backup.broker, drive, disk.copy(), rot.clone());
        }
    }

    /// Kills the broker, and puts a copy of the backup's files in place of its logs.
    pub fn restore_files(&self, backup: &Backup) {
        info!("* b{} is killed, and the files of its logs copied from a backup", backup.broker);
        let (disk, rot) = &backup.disks[Drive::Logs as usize];
        self.replace_disk(backup.broker, Drive::Logs, disk.copy_files(), rot.clone());
    }

    /// The same for both of its folders.
    pub fn restore_folders(&self, backup: &Backup) {
        self.restore_files(backup);
        let (disk, rot) = &backup.disks[Drive::Metadata as usize];
        self.replace_disk(backup.broker, Drive::Metadata, disk.copy_files(), rot.clone());
    }

    /// Puts a running broker's disks back, and lets the same run go on from them with nothing else in its memory but its
    /// data thread's metadata.
    pub fn revert(&self, backup: &Backup) {
        let run = self.world().process(backup.broker).expect("the broker runs").incarnation;
        let image = backup.image.clone().expect("the broker ran");
        self.cut_power(backup.broker);
        self.restore(backup, Drive::BOTH);
        for (device, sync_watermark) in
            self.world().machine(backup.broker).devices.iter().zip(&backup.sync_watermarks)
        {
            device.disk.leave_sync_watermark(sync_watermark);
        }
        self.world().machine_mut(backup.broker).reverts_to = Some((run, image.index));
        self.world().checks.excuses.note_revert(backup.broker, &image);
        self.start(backup.broker);
        let word = shoal_node::ToData::Image(Box::new(image), shoal_metadata::Delta::everything());
        self.world().tell_data(backup.broker, shoal_node::DataInput::Control(word));
    }

    /// Takes a backup of every broker. The cluster forgets what it has decided since, and may decide otherwise.
    pub fn restore_all_metadata(&self, backups: &[Backup]) {
        let tiers = self.image().tiers;
        backups.iter().for_each(|backup| self.restore(backup, &[Drive::Metadata]));
        self.world().checks.forgotten_tiers = tiers;
        self.waive_lost_decisions();
    }

    /// Kills the broker, and empties these of its disks.
    pub fn wipe(&self, broker: BrokerId, drives: &[Drive]) {
        info!("* b{broker} is killed, and its {drives:?} wiped");
        drives.iter().for_each(|&drive| self.replace_disk(broker, drive, MemoryDisk::new(), Rot::default()));
    }

    fn replace_disk(&self, broker: BrokerId, drive: Drive, disk: MemoryDisk, rot: Rot) {
        {
            let world = &mut *self.world();
            world.kill(broker);
            world.checks.note_forgetting(broker);
            let device = world.machine_mut(broker).device_mut(drive);
            disk.leave_sync_watermark(&device.disk.sync_watermark());
            (device.disk, device.rot) = (disk, rot);
        }
        self.repair_disk(broker, drive);
    }

    /// Undoes every fault, and starts every broker that is down, stopping, or has seen a sync fail. Wall clocks
    /// stay as wrong as they are, unless there is only one, or so many are behind that right timestamps may be refused.
    pub fn heal(&self) {
        self.world().network.distances.fill(Duration::ZERO);
        let all = self.brokers();
        info!("* everything is healed");
        self.heal_store();
        self.set_cut(&all, &all, None);
        self.world().network.weather = Weather::default();
        if let [alone] = all[..] {
            self.set_wall_clock_error(alone, 0);
        }
        let misleading = all.len().min(self.world().checks.ledger.clocks.needed_to_mislead());
        let is_behind = |&broker: &BrokerId| self.world().machine(broker).clock.wall_error_ms < 0;
        for broker in Vec::from_iter(all.iter().copied().filter(is_behind).skip(misleading - 1)) {
            self.set_wall_clock_error(broker, 0);
        }
        for broker in all {
            Drive::BOTH.iter().for_each(|&drive| self.repair_disk(broker, drive));
            self.set_hook_fault(broker, None);
            self.set_interface(broker, true);
            self.restart_with_floating_ip(broker, floating_ip_of(broker));
            self.resume(broker);
            let world = &mut *self.world();
            let now = world.now;
            let machine = world.machine_mut(broker);
            (machine.metadata_lag, machine.starvation, machine.uplink) = Default::default();
            machine.slowness = 1;
            machine.clock.set_rate(now, 100);
            if world.process(broker).is_some_and(|process| process.terminating || process.saw_failing_disk) {
                world.kill(broker);
            }
            world.start(broker);
            [Plane::Control, Plane::Data].into_iter().for_each(|plane| world.nudge(broker, plane));
        }
    }
}

fn names(brokers: &[BrokerId]) -> String {
    brokers.iter().map(|broker| format!("b{broker}")).collect::<Vec<_>>().join(",")
}
