//! Prometheus's text format. No label names a topic, a partition or another broker, and only a few name clients,
//! so the page is small on every cluster. Every broker reports the `shoal_cluster_` figures as it sees them: take their `max`.

use std::fmt::{Display, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use shoal_status::{Modes, Sample, Shedding, ShownState, Status, Throttling, Waits};

use crate::machine;
use crate::sampler::Snapshot;

#[rustfmt::skip]
pub fn render(snapshot: &Snapshot, data_dir: &Path, certificate_expires: Option<SystemTime>, agents: usize) -> String {
    let (sample, status) = (&snapshot.sample, snapshot.status());
    let mut page = Page::default();
    page.family("shoal_build_info", "gauge", "The version that this broker runs.");
    page.value(format!("shoal_build_info{{version=\"{}\"}}", status.version), 1);
    cluster(&mut page, sample, status);
    broker(&mut page, sample, status);
    modes(&mut page, &sample.load.modes);
    shedding(&mut page, &sample.load.shedding);
    let busiest = sample.load.busiest.as_ref().map_or(0, |busiest| busiest.percent);
    page.gauge("shoal_busiest_tenant_percent", "What one user or address takes of the data thread, if that is much.", busiest);
    throttling(&mut page, &sample.load.throttling);
    page.gauge("shoal_agents", "Agents that watch the cluster through this broker. Each uses three brokers.", agents);

    let traffic = &sample.load.traffic;
    page.counter("shoal_written_records_total", "Records acknowledged as leader.", traffic.records_in);
    page.counter("shoal_written_bytes_total", "Bytes of batches acknowledged as leader.", traffic.bytes_in);
    page.counter("shoal_fetched_bytes_total", "Bytes of responses to consumers' fetches.", traffic.bytes_out);
    page.counter("shoal_refused_batches_total", "Produced batches that got an error.", traffic.refused);
    page.histogram("shoal_write_wait_seconds", "From a produce request's arrival to its answer.", &traffic.waits);

    let expiry = certificate_expires.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    page.gauge("shoal_certificate_expiry_timestamp_seconds", "When its certificate, or one of its chain, expires. 0 without TLS.", expiry.as_secs());
    if let Some(disk) = machine::disk(data_dir) {
        page.gauge("shoal_disk_size_bytes", "Of the file system that holds the data folder.", disk.size_bytes);
        page.gauge("shoal_disk_available_bytes", "Free on that file system.", disk.available_bytes);
    }
    if let Some(process) = machine::process() {
        page.counter("process_cpu_seconds_total", "User and system time.", process.cpu_seconds);
        page.gauge("process_resident_memory_bytes", "Resident memory.", process.resident_bytes);
    }
    page.0
}

#[rustfmt::skip]
fn cluster(page: &mut Page, sample: &Sample, status: &Status) {
    page.family("shoal_cluster_brokers", "gauge", "Brokers, by state.");
    for state in ShownState::ALL {
        let count = status.brokers.iter().filter(|broker| broker.state == state).count();
        page.value(format!("shoal_cluster_brokers{{state=\"{}\"}}", state.name()), count);
    }
    let lag_ms = status.own_broker().and_then(|me| me.lag_ms).unwrap_or(0);
    page.gauge("shoal_lag_seconds", "How long its peers waited for this broker, while it is on record as lagging.", lag_ms as f64 / 1000.0);
    if let Some(me) = status.own_broker() {
        page.family("shoal_state", "gauge", "1 for the state that this broker is in.");
        for state in ShownState::ALL {
            page.value(format!("shoal_state{{state=\"{}\"}}", state.name()), u8::from(me.state == state));
        }
        page.gauge("shoal_lapses", "How often this broker has been fenced or demoted lately.", me.lapses);
        page.gauge("shoal_hold_down_seconds", "How long this broker must serve before it gets new work, or 0.", me.hold_down_s);
    }
    page.gauge("shoal_cluster_budget_spent_ratio", "Of the budget for reactions that are only for speed.", f64::from(status.budget_spent_percent) / 100.0);
    page.gauge("shoal_cluster_reactions_paused", "1 while those reactions pause, because that budget ran out.", u8::from(status.reactions_paused));
    let live_voters = status.brokers.iter().filter(|it| it.state.is_live() && status.voters.contains(&it.id));
    let partitions = status.partitions;
    page.gauge("shoal_cluster_voters", "Brokers that keep the metadata log.", status.voters.len());
    page.gauge("shoal_cluster_voters_live", "Those of them that are up.", live_voters.count());
    let disputing = status.brokers.iter().filter(|broker| broker.clock_disputed);
    page.gauge("shoal_cluster_clocks_disputed", "Brokers that find no majority of the voters' clocks in agreement.", disputing.count());
    let inherited = status.brokers.iter().filter(|broker| broker.address_held_by.is_some());
    page.gauge("shoal_cluster_floating_ips_inherited", "Floating addresses that an heir holds for their owner.", inherited.count());
    let irreplaceable = status.brokers.iter().filter(|broker| broker.irreplaceable);
    page.gauge("shoal_cluster_brokers_irreplaceable", "Brokers for whose copies the others have no room.", irreplaceable.count());
    page.gauge("shoal_cluster_brokers_awaited", "Absent brokers that an election waits for, until they return or `shoal gone`.", status.awaited.len());
    page.gauge("shoal_cluster_term", "Grows with every election of a controller.", sample.quorum.term);
    page.gauge("shoal_cluster_topics", "Topics.", status.topics.len());
    page.gauge("shoal_cluster_partitions", "Partitions.", partitions.total);
    page.gauge("shoal_cluster_partitions_offline", "Partitions without a leader.", partitions.offline);
    page.gauge("shoal_cluster_partitions_read_only", "With too few copies in sync, or with room, to take writes.", partitions.read_only);
    page.gauge("shoal_cluster_partitions_out_of_space", "Those of them that have a copy on a full disk.", partitions.out_of_space);
    page.gauge("shoal_cluster_partitions_short", "Taking writes, but short of a copy.", partitions.short);
    page.gauge("shoal_cluster_partitions_moving", "With a copy on its way to another broker.", partitions.moving);
    page.gauge("shoal_cluster_losses", "Alarms about lost records that no operator has acknowledged.", status.losses.open);
    let store = status.object_store.as_ref();
    page.gauge("shoal_cluster_object_store_failing", "Brokers that cannot use the object store of tiered topics.", store.map_or(0, |it| it.brokers_failing.len()));
    page.gauge("shoal_cluster_bad_objects", "Objects that readers have found missing or corrupt.", store.map_or(0, |it| it.bad_objects.len()));
}

#[rustfmt::skip]
fn broker(page: &mut Page, sample: &Sample, status: &Status) {
    let me = status.own_broker();
    let flag = u8::from;
    page.gauge("shoal_registered", "Whether this run has registered.", flag(status.registered));
    page.gauge("shoal_has_controller", "Whether it is in touch with a controller.", flag(status.controller.is_some()));
    page.gauge("shoal_is_controller", "Whether it is the controller.", flag(status.controller == Some(status.seen_by)));
    page.counter("shoal_load_moved_leaders_total", "Leaders that it has moved for their load, as controller in this term.", sample.leaders_moved_for_load);
    page.counter("shoal_load_moved_copies_total", "Copies that it has moved for their load, as controller in this term.", sample.copies_moved_for_load);
    page.gauge("shoal_metadata_index", "The last entry of the metadata log that it has applied.", sample.image.index);
    page.gauge("shoal_leaders", "Partitions that it leads.", me.map_or(0, |me| me.leaders));
    page.gauge("shoal_copies", "Partitions of which it holds a copy.", me.map_or(0, |me| me.copies));
    page.gauge("shoal_copies_behind", "Those of them that are not in sync.", me.map_or(0, |me| me.copies_behind));
    let set_aside = status.losses.set_aside.iter().find(|files| files.broker == status.seen_by);
    page.family("shoal_set_aside_files", "gauge", "Files of records that left their logs and may exist nowhere else.");
    page.value("shoal_set_aside_files{records=\"committed\"}", set_aside.map_or(0, |it| it.committed_files));
    page.value("shoal_set_aside_files{records=\"unconfirmed\"}", set_aside.map_or(0, |it| it.unconfirmed_files));
    page.gauge("shoal_stalled_seconds", "For how long some of its work has been late.", sample.stall.map_or(0.0, |stall| stall.lasted.as_secs_f64()));
    page.gauge("shoal_date_agreed", "Whether it knows a date on which most voters' clocks agree.", flag(sample.clock_ahead_ms.is_some()));
    page.gauge("shoal_clock_ahead_seconds", "How far its wall clock is ahead of that date, or 0 without one.", sample.clock_ahead_ms.unwrap_or(0) as f64 / 1e3);
    page.gauge("shoal_floating_ips_held", "Floating addresses that it holds, its own among them.", sample.floating.held);
    page.gauge("shoal_floating_ip_failing", "Whether it has lately failed to add or remove one.", flag(sample.floating.is_failing));
    page.counter("shoal_floating_ip_failures_total", "Failures to add or remove one.", sample.floating.failures);
    page.gauge("shoal_client_connections", "Open connections from clients.", sample.load.connections);
    page.family("shoal_client_connections_closed_total", "counter", "By `reason`. `gone`: by the client, for a malformed request, or to make room.");
    for (reason, count) in &sample.load.closed_connections {
        page.value(format!("shoal_client_connections_closed_total{{reason=\"{reason}\"}}"), count);
    }
    if sample.has_recovered {
        page.gauge("shoal_unerased_seconds", "The age of the oldest deletion whose records its files may still hold, or 0. Absent during a start.", sample.load.unerased_seconds);
    }
    page.gauge("shoal_producer_state_bytes", "Its memory for recognising producers' retries.", sample.load.producer_state_bytes);
    page.counter("shoal_evicted_producers_total", "Producers that a partition forgot early, for lack of that memory.", sample.load.evicted_producers);
    page.counter("shoal_refused_after_eviction_total", "Batches refused because they may have been retries of those.", sample.load.refused_after_eviction);
    let transactions = &sample.load.transactions;
    page.counter("shoal_transactions_committed_total", "Transactions that it has decided to commit, as their coordinator.", transactions.committed);
    page.counter("shoal_transactions_aborted_total", "Those that their producer, or its successor, has had aborted.", transactions.aborted);
    page.counter("shoal_transactions_timed_out_total", "Those that it has aborted because they were open too long.", transactions.timed_out);
    page.gauge("shoal_transactions_open", "Open transactions that it coordinates.", transactions.open);
    page.gauge("shoal_oldest_transaction_seconds", "For how long it has seen the oldest of them open, or 0.", transactions.longest_open.as_secs_f64());
    page.gauge("shoal_transactional_ids", "Transactional ids that it coordinates.", transactions.ids);
    page.gauge("shoal_transaction_state_bytes", "Its memory for those. New ids are refused past 256 MiB.", transactions.bytes);
}

#[rustfmt::skip]
fn modes(page: &mut Page, modes: &Modes) {
    page.counter("shoal_gathering_turns_total", "Turns after which work could gather, so that it shares syncs and packets.", modes.gathering_turns);
    page.counter("shoal_stretched_gatherings_total", "Tenths of a second in which writes queued, so work could gather longer.", modes.stretched_gatherings);
    page.counter("shoal_congested_turns_total", "Turns that held producers back for the disk.", modes.congested_turns);
    page.counter("shoal_socket_jobs_total", "Lots of socket work that the data thread gave to others.", modes.socket_jobs);
    page.gauge("shoal_deciders", "Among so many deciders its partitions are dealt.", modes.deciders);
    page.counter("shoal_decider_thread_turns_total", "Turns in which the deciders had threads of their own.", modes.turns_with_deciders_away);
    page.counter("shoal_io_thread_fetches_total", "Fetches that an I/O thread answered without the data thread.", modes.io_thread_fetches);
    page.counter("shoal_transferred_bytes_total", "Bytes of segments that replicas here have been sent whole, to catch up.", modes.bytes_transferred);
    page.counter("shoal_written_once_bytes_total", "Bytes of large batches that need no second write.", modes.bytes_written_once);
    page.counter("shoal_cold_reads_total", "Reads of records that had left memory.", modes.cold_reads);
    page.counter("shoal_uploads_total", "Objects that it has uploaded and checked.", modes.uploads);
    page.counter("shoal_uploaded_bytes_total", "Bytes of the records in those.", modes.bytes_uploaded);
    page.gauge("shoal_not_uploaded_bytes", "What the tiered partitions that it leads have yet to upload.", modes.bytes_not_uploaded);
    page.counter("shoal_downloaded_bytes_total", "Bytes of records that it has read from the object store.", modes.bytes_downloaded);
    page.gauge("shoal_object_deletions_waiting", "Whether it has found objects that are due to go, and that the cluster does not own.", u8::from(modes.has_due_objects));
    page.counter("shoal_object_store_failures_total", "Jobs that the object store has failed.", modes.object_store_failures);
}

#[rustfmt::skip]
fn shedding(page: &mut Page, shedding: &Shedding) {
    page.gauge("shoal_shedding", "Whether it holds its heaviest producers back, to keep the others' waits short.", u8::from(shedding.window_bytes.is_some()));
    page.gauge("shoal_shedding_window_bytes", "How much may then be unanswered at once, or 0.", shedding.window_bytes.unwrap_or(0));
    page.gauge("shoal_waiting_producers", "Connections that wait in line for room to write.", shedding.waiting);
    page.counter("shoal_held_producers_total", "Times that a connection joined that line.", shedding.held);
    page.counter("shoal_light_requests_total", "Requests of light producers that went past it.", shedding.passed);
    page.counter("shoal_gave_up_producers_total", "Connections that closed while in line. What they had sent was dropped.", shedding.gave_up);
}

#[rustfmt::skip]
fn throttling(page: &mut Page, throttling: &Throttling) {
    let [writes, fetches] = throttling.throttled;
    page.counter("shoal_throttled_writes_total", "Produce requests that left their client over its quota.", writes);
    page.counter("shoal_throttled_fetches_total", "Fetches that did.", fetches);
    page.counter("shoal_over_quota_holds_total", "Produce requests that were held back, since pauses were not enough.", throttling.held);
    let debt = throttling.debtors.first().map_or(0.0, |furthest| furthest.debt.as_secs_f64());
    page.gauge("shoal_quota_debt_seconds", "How long the client that is furthest over a quota must pause.", debt);
}

#[derive(Default)]
pub struct Page(pub String);

impl Page {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, "gauge", help);
        self.value(name, value);
    }

    fn counter(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, "counter", help);
        self.value(name, value);
    }

    fn histogram(&mut self, name: &str, help: &str, waits: &Waits) {
        self.family(name, "histogram", help);
        for (bound, count) in waits.by_octave() {
            self.value(format!("{name}_bucket{{le=\"{}\"}}", bound.as_micros() as f64 / 1e6), count);
        }
        self.value(format!("{name}_bucket{{le=\"+Inf\"}}"), waits.count());
        self.value(format!("{name}_sum"), waits.sum_micros as f64 / 1e6);
        self.value(format!("{name}_count"), waits.count());
    }

    pub fn family(&mut self, name: &str, kind: &str, help: &str) {
        _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
    }

    pub fn value(&mut self, series: impl Display, value: impl Display) {
        _ = writeln!(self.0, "{series} {value}");
    }
}
