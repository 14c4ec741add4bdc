//! One turn of the data thread, as the server and the simulator both take it.
//!
//! The host first hands the [`DataPlane`] all inputs but the clients' requests, and starts [the sync](DataPlane::next_sync).
//! That half is the host's own, since the server may wait for the sync. It then calls [`serve`], and sleeps as [`pause`] says.

use std::time::Duration;

use shoal_base::{Moment, Now, earliest, mark};

use crate::clients::{Clients, Threads, Transport};
use crate::{ConnectionId, DataOutput, DataOutputs, DataPlane, FromData, LinkId, ParseJob, ToClient};

/// The sockets, threads and clock under a data thread.
pub trait Host: Sized {
    type Transport: Transport;
    type Threads: Threads<Self::Transport>;
    type Error;

    fn parts(&mut self) -> Parts<'_, Self>;
    /// Gives the clients their part of the turn, through [`Scheduler::serve`](crate::Scheduler::serve).
    fn visit_clients(&mut self, now: Now);
    /// Has another thread run the job.
    fn parse(&mut self, job: ParseJob);
    /// Hands the data plane the inputs that have come during the visits, and should not wait for another turn.
    fn take_late_inputs(&mut self, _: Now) {}
    /// What has been written to the link, and TCP has yet to send. `None` if the peer's kernel has acknowledged it all.
    fn backlog(&mut self, link: LinkId) -> Option<usize>;
    /// Called just before the poll.
    fn start_timing(&mut self) {}
    /// The thread's time since [`Self::start_timing`].
    fn time_taken(&mut self) -> Duration {
        Duration::ZERO
    }
    /// Shows the host what is about to be done to its clients' connections.
    fn observe(&mut self, now: Moment, outputs: &[(ConnectionId, ToClient)]);
    fn carry_out(&mut self, output: DataOutput) -> Result<(), Self::Error>;
    /// Sends the I/O threads their orders, and writes the links.
    fn flush_others(&mut self, now: Moment);
    /// Writes to clients, through [`Clients::flush`].
    fn flush_clients(&mut self, now: Moment);
}

/// What a turn works on.
pub struct Parts<'a, H: Host> {
    pub plane: &'a mut DataPlane,
    pub clients: &'a mut Clients<H::Transport>,
    pub threads: &'a mut H::Threads,
    pub registry: &'a <H::Transport as Transport>::Registry,
}

/// Serves clients, polls the data plane once, and carries out what that asks. `outputs` only lends its memory.
pub fn serve<H: Host>(host: &mut H, now: Now, outputs: &mut DataOutputs) -> Result<(), H::Error> {
    host.parts().plane.send_orders();
    host.visit_clients(now);
    while let Some(job) = host.parts().clients.scheduler.next_parse_job(now.at) {
        host.parse(job);
    }
    host.take_late_inputs(now);
    poll(host, now, outputs);

    // Work for the disk and for followers comes before answers to clients, since more waits on it.
    for mut output in outputs.work.drain(..) {
        if let DataOutput::Control(FromData::HealthCheck(_, load)) = &mut output {
            let Parts { plane, clients, .. } = host.parts();
            clients.scheduler.report(load);
            // Its answers to its peers wait behind its own batches, as they would at any other leader of these partitions.
            if plane.replicas().switchboard().deliveries().is_main_sender()
                & clients.scheduler.followers().take_held()
            {
                mark!("node: a leader's own load fills its link");
                load.kept_busy = Some(Duration::from_secs(1));
            }
        }
        host.carry_out(output)?;
    }
    host.observe(now.at, &outputs.clients);
    let Parts { clients, threads, .. } = host.parts();
    outputs.clients.drain(..).for_each(|(id, output)| clients.carry_out(now.at, id, output, threads));
    outputs
        .borrowers
        .drain(..)
        .for_each(|message| threads.orders(message.thread()).add_for_sessions(message));
    flush(host, now.at);
    Ok(())
}

fn poll(host: &mut impl Host, now: Now, outputs: &mut DataOutputs) {
    for (peer, link) in host.parts().plane.replicas().switchboard().due_for_a_look(now.at) {
        let bytes = host.backlog(link);
        host.parts().plane.replicas().switchboard().deliveries().note_backlog(peer, bytes);
    }
    host.start_timing();
    let Parts { plane, clients, .. } = host.parts();
    plane.set_shedding(clients.scheduler.is_shedding());
    plane.poll(now, outputs);
    clients.scheduler.expect_replies(outputs.clients.iter().map(|&(id, _)| id));
    if !plane.large_answers().is_empty() {
        let took = host.time_taken();
        let Parts { plane, clients, .. } = host.parts();
        clients.scheduler.charge_for_answers(now.at, plane.large_answers(), took);
    }
    let Parts { plane, clients, .. } = host.parts();
    clients.scheduler.set_pressure(plane.pressure());
    plane.tell_balances(now.at, clients.scheduler.followers());
    plane.send_orders();
}

/// Writes each socket once. Links go first, since what they carry has further to go.
pub fn flush(host: &mut impl Host, now: Moment) {
    let Parts { clients, threads, registry, .. } = host.parts();
    clients.move_connections(now, registry, threads);
    host.flush_others(now);
    host.flush_clients(now);
}

/// What comes between two turns.
pub struct Pause {
    /// From the turn's start, the thread sleeps this long whatever happens, so that work gathers.
    pub gathering: Duration,
    /// The next turn is due then, if no input brings it sooner.
    pub deadline: Option<Moment>,
}

/// `unfinished` is when the host's own sockets need another turn. A thread that has left work undone lets none gather.
pub fn pause(host: &mut impl Host, now: Moment, unfinished: Option<Moment>) -> Pause {
    let Parts { plane, clients, .. } = host.parts();
    let undone = earliest([unfinished, clients.flush_deadline(), clients.scheduler.deadline()]);
    let syncing = plane.wants_sync().then_some(Moment::START);
    plane.send_orders();
    Pause {
        gathering: if undone.is_none_or(|due| due > now) { plane.pace(now) } else { Duration::ZERO },
        deadline: earliest([plane.deadline(), undone, syncing]),
    }
}
