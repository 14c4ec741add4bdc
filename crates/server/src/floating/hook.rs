//! Runs the operator's program for moving an address, and ends it if it hangs.

use std::env;
use std::io::{self, Read};
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{DumpableBehavior, Pid, Signal, kill_process_group, set_dumpable_behavior};
use shoal_node::ADDRESS_JOB_LIMIT;

use super::{Error, is_on_this_machine};

const LOOK_EVERY: Duration = Duration::from_millis(2);
/// So much of the end of a hook's standard error is kept, to say why it failed.
const KEPT_BYTES: usize = 300;
/// A hook gets no variable that begins like this. A list of the secret ones would miss the next.
const OUR_VARIABLES: &[u8] = b"SHOAL_";
/// IPv6 holds a new address back for a second or so, unless the hook has told it not to look for a duplicate.
const APPEARS_WITHIN: Duration = Duration::from_secs(2);

pub struct Hook(PathBuf);

impl Hook {
    /// A bare name is looked for on the `PATH`, as a shell would.
    pub fn find(program: &Path) -> Result<Self, Error> {
        let folders = match program.components().count() {
            1 => env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect(),
            _ => vec![PathBuf::new()],
        };
        let can_run =
            |path: &PathBuf| path.is_file() && rustix::fs::access(path, rustix::fs::Access::EXEC_OK).is_ok();
        let found = folders.iter().map(|folder| folder.join(program)).find(can_run);
        // Any process of the same user could otherwise read this one's environment and memory, and the secrets in them.
        set_dumpable_behavior(DumpableBehavior::NotDumpable).map_err(io::Error::from)?;
        found.map(Self).ok_or_else(|| Error::NoHook(program.into()))
    }

    pub fn add(&self, ip: IpAddr) -> io::Result<()> {
        let began = Instant::now();
        self.run("add", ip)?;
        let give_up = (Instant::now() + APPEARS_WITHIN).min(began + ADDRESS_JOB_LIMIT);
        while !is_on_this_machine(ip) {
            if Instant::now() >= give_up {
                return Err(io::Error::other("the hook succeeded, but the address is not on this machine"));
            }
            thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    pub fn remove(&self, ip: IpAddr) -> io::Result<()> {
        self.run("remove", ip)
    }

    fn run(&self, verb: &str, ip: IpAddr) -> io::Result<()> {
        let (stderr, far_end) = UnixStream::pair()?;
        stderr.set_nonblocking(true)?;
        let mut command = Command::new(&self.0);
        command.args([verb, &ip.to_string()]).stdin(Stdio::null()).stdout(Stdio::null());
        // In a group of its own, so that whatever it has started can be ended with it.
        command.stderr(OwnedFd::from(far_end)).process_group(0);
        command
            .env_clear()
            .envs(env::vars_os().filter(|(name, _)| !name.as_encoded_bytes().starts_with(OUR_VARIABLES)));

        let mut said = Vec::new();
        let how = match await_exit(command.spawn()?, &stderr, &mut said)? {
            Some(status) if status.success() => return Ok(()),
            Some(status) => format!("ended with {status}"),
            None => format!("was killed after {} s", ADDRESS_JOB_LIMIT.as_secs()),
        };
        let said = String::from_utf8_lossy(&said);
        Err(io::Error::other(match said.trim() {
            "" => format!("the hook {how}"),
            said => format!("the hook {how}, and said {said:?}"),
        }))
    }
}

/// `None` if it ran out of time. It is the exit that counts, since a daemon that the hook has started may keep
/// its standard error open.
fn await_exit(mut child: Child, stderr: &UnixStream, said: &mut Vec<u8>) -> io::Result<Option<ExitStatus>> {
    let give_up = Instant::now() + ADDRESS_JOB_LIMIT;
    loop {
        let status = child.try_wait()?;
        _ = stderr.take(1 << 20).read_to_end(said);
        said.drain(..said.len().saturating_sub(KEPT_BYTES));
        if status.is_some() {
            return Ok(status);
        }
        if Instant::now() >= give_up {
            // This fails if the hook has become another user's process. It then stays the one job for its address.
            _ = kill_process_group(Pid::from_child(&child), Signal::KILL);
            child.wait()?;
            return Ok(None);
        }
        thread::sleep(LOOK_EVERY);
    }
}
