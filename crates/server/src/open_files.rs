//! One budget for all the files and sockets of a process. Whatever a stranger or a client can hold has a share, and
//! what the logs, the metadata and the other brokers need is set aside first.

use crate::net::ACCEPTS_A_TURN;

/// Event loops, ports, the metadata, the WAL, and files that a job still uses after the folder has let them go.
const OWN: usize = 64;
/// What `shoal-http` allows its callers.
const HTTP: usize = 128;
/// Connections of `shoal agent`, which `shoal-http` allows on top of those.
const MOST_AGENTS: usize = 3072;
/// Each log that is being written needs two.
const MOST_LOG_FILES: usize = 2048;
const MOST_HANDSHAKES: usize = 4096;
const MOST_PEER_STRANGERS: usize = 2048;
/// Clients that have left a TLS acceptor, and that the data thread has yet to admit or turn away.
pub const HANDED_OVER: usize = 32;

/// With the process's limit.
#[derive(Clone, Copy)]
pub struct OpenFiles(pub usize);

impl OpenFiles {
    pub fn logs(self) -> usize {
        MOST_LOG_FILES.min(self.0 / 8)
    }

    /// Of one TLS acceptor.
    pub fn handshakes(self) -> usize {
        MOST_HANDSHAKES.min(self.0 / 16)
    }

    pub fn agents(self) -> usize {
        MOST_AGENTS.min(self.0 / 16)
    }

    pub fn peer_strangers(self) -> usize {
        MOST_PEER_STRANGERS.min(self.0 / 32)
    }

    /// What the others leave, and three-quarters at most. With TLS there is a TLS acceptor for each client port.
    pub fn clients(self, lobbies: usize) -> usize {
        self.0.saturating_sub(self.set_aside(lobbies)).clamp(self.0 / 32, self.0 / 4 * 3)
    }

    fn set_aside(self, lobbies: usize) -> usize {
        let peers = self.0 / 16 + self.peer_strangers() + ACCEPTS_A_TURN;
        let newcomers = lobbies * (self.handshakes() + HANDED_OVER) + lobbies.max(2) * ACCEPTS_A_TURN;
        OWN + HTTP + self.agents() + self.logs() + peers + newcomers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_never_add_up_to_more_than_the_limit() {
        for limit in [1024, 2048, 4096, 20_000, 65_536, 1 << 20] {
            for lobbies in 0..=2 {
                let files = OpenFiles(limit);
                assert!(files.clients(lobbies) + files.set_aside(lobbies) <= limit, "{limit}, {lobbies}");
            }
        }
        assert_eq!(OpenFiles(65_536).clients(1), 49_152);
    }
}
