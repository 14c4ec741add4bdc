//! `/livez` tells whether the broker turns, and nobody else has a say in that.

use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use crate::costs::allow_many_files;
use crate::harness::{Cluster, PATIENCE, eventually};
use crate::http::get;

const A_FEW_SECONDS: Duration = Duration::from_secs(5);

#[test]
fn idle_connections_do_not_keep_a_health_check_out() {
    allow_many_files();
    let cluster = Cluster::of(1);
    let address = cluster.layout().http_address(0).unwrap();
    let mut idle = [(); 600].map(|()| TcpStream::connect_timeout(&address, PATIENCE).unwrap());
    assert_eq!(livez(&cluster).0, 200);

    // It did not have to wait until their time ran out: the newest of them are still open.
    let open = idle.iter_mut().filter_map(|socket| {
        socket.set_nonblocking(true).unwrap();
        socket.read(&mut [0]).err().filter(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    });
    assert!(open.count() > 100);
}

#[test]
fn a_frozen_data_thread_fails_it_and_a_stall_does_not() {
    fails_while_frozen("data", "data thread");
}

#[test]
fn a_frozen_control_thread_fails_it_and_a_stall_does_not() {
    // The control thread is the process's first, and so has the program's name.
    fails_while_frozen("shoal", "control thread");
}

fn fails_while_frozen(thread: &str, blamed: &str) {
    let cluster = Cluster::of(1);
    assert_eq!(livez(&cluster).0, 200);
    let since = Instant::now();
    let frozen = Frozen::new(cluster.process(0).id(), thread);
    eventually("/livez to fail", || livez(&cluster).0 != 200);
    assert!(since.elapsed() > A_FEW_SECONDS, "it failed after {:?}", since.elapsed());
    let (status, why) = livez(&cluster);
    assert!(status == 503 && why.contains(blamed), "{status}: {why}");
    assert_eq!(get(&cluster, "http", "/readyz", &[]).0, 503);
    drop(frozen);
    eventually("/livez to recover", || livez(&cluster).0 == 200);
}

fn livez(cluster: &Cluster) -> (u16, String) {
    get(cluster, "http", "/livez", &[])
}

/// One thread of a child process, stopped as a debugger would stop it, while the others run on.
struct Frozen(libc::pid_t);

impl Frozen {
    fn new(process: u32, name: &str) -> Self {
        let tasks = fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten();
        let named = tasks
            .filter(|task| fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.trim() == name));
        let thread: libc::pid_t =
            named.map(|task| task.file_name().to_str().unwrap().parse().unwrap()).min().unwrap();
        // SAFETY: these calls are given no pointer, and touch no memory of ours.
        unsafe {
            assert_eq!(libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, 0usize), 0, "ptrace is not allowed");
            assert_eq!(libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize), 0);
            assert_eq!(libc::waitpid(thread, null_mut(), libc::__WALL), thread);
        }
        Self(thread)
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        // SAFETY: the call is given no pointer.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, 0usize, 0usize) };
    }
}
