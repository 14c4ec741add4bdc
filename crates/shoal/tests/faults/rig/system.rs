//! The few things that the rig asks of Linux.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread;

pub fn enter_private_namespaces() -> Result<(), String> {
    for device in ["/dev/net/tun", "/dev/loop-control"] {
        File::open(device).map_err(|why| format!("fault tests need root and {device} ({why})"))?;
    }
    unshare(libc::CLONE_NEWNET | libc::CLONE_NEWNS)
        .map_err(|why| format!("fault tests need root ({why})"))?;
    run("mount --make-rprivate", ["/"]);
    Ok(())
}

/// Does the work in a new network namespace, which lasts as long as the file that is returned.
pub fn in_new_network<T: Send>(work: impl FnOnce() -> T + Send) -> (File, T) {
    let inside = || {
        unshare(libc::CLONE_NEWNET).unwrap();
        (File::open("/proc/thread-self/ns/net").unwrap(), work())
    };
    thread::scope(|scope| scope.spawn(inside).join().unwrap())
}

pub fn in_network<T: Send>(namespace: &File, work: impl FnOnce() -> T + Send) -> T {
    let inside = || {
        // SAFETY: it takes no pointer.
        checked(unsafe { libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWNET) }).unwrap();
        work()
    };
    thread::scope(|scope| scope.spawn(inside).join().unwrap())
}

/// The namespace must outlast the spawning of the command.
pub fn send_to_network(command: &mut Command, namespace: &File) {
    let namespace = namespace.as_raw_fd();
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || checked(libc::setns(namespace, libc::CLONE_NEWNET))) };
}

/// # Safety
/// `argument` must be of the type that the request reads or writes.
pub unsafe fn ioctl<T>(file: &File, request: libc::Ioctl, argument: &mut T) -> io::Result<()> {
    // SAFETY: the caller's word.
    checked(unsafe { libc::ioctl(file.as_raw_fd(), request, argument as *mut T) })
}

pub fn is_readable_within(file: &File, milliseconds: i32) -> bool {
    let mut wish = libc::pollfd { fd: file.as_raw_fd(), events: libc::POLLIN, revents: 0 };
    // SAFETY: there is one `pollfd`, as it is told.
    unsafe { libc::poll(&mut wish, 1, milliseconds) > 0 }
}

/// For threads that stand in for hardware, which does not wait for a processor.
///
/// A low `nice` is only the second choice. Linux spreads a session's share of the machine over the cores by the weights of
/// its threads, so beside other work a few very heavy ones leave almost none to the cores on which brokers wait.
pub fn run_ahead_of_others() {
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the one pointer is to the parameters that the call reads.
    unsafe {
        if libc::sched_setscheduler(0, libc::SCHED_RR, &lowest) != 0 {
            libc::setpriority(libc::PRIO_PROCESS, 0, -20);
        }
    }
}

/// `words` are split at spaces, and `paths` are not.
pub fn run(words: &str, paths: impl IntoIterator<Item = impl AsRef<OsStr>>) {
    let mut split = words.split(' ');
    let output = Command::new(split.next().unwrap()).args(split).args(paths).output();
    let output = output.unwrap_or_else(|why| panic!("cannot run `{words}`: {why}"));
    assert!(output.status.success(), "`{words}` failed: {}", String::from_utf8_lossy(&output.stderr));
}

fn unshare(namespaces: i32) -> io::Result<()> {
    // SAFETY: it takes no pointer, and the table of descriptors stays shared.
    checked(unsafe { libc::unshare(namespaces) })
}

fn checked(outcome: i32) -> io::Result<()> {
    if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
