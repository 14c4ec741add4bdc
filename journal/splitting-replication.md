# Splitting `Replicas`, `Leader` and `Controller::decide`

**The problem.** `Replicas` had 24 fields that any of 25 files could change, and 30 of the crate's files imported each other in one circle.
`Leader` had 24 fields, which mixed writes, the in-sync set and deletion. `Controller::decide` was 122 lines.

**Now** the crate has floors, and a file imports only from below.

| Floor | What it is |
|---|---|
| `replicas/` | The face. It passes each input to its part. |
| `catch_up/`, `damage`, `replacing`, `verification`, `strays`, `inquiry`, `isolation`, `peer_health`, `usage` | One job each. A part owns its state, and is lent the `Context` and the `Roles`. |
| `role`, `leader/`, `follower` | One partition. A leader consists of `Followers`, `Writes`, `Proposer`, `Deletion`, `SettledStart` and `Tombstones`. |
| `context`, `link/`, `barrier/` | What all partitions share. |
| `message`, `notice`, `timeouts` | Types. |

`decide` is now five steps with names, in `controller/src/deciding.rs`.

**That nothing changed** was checked on the code that still had [one round](one-round.md): 60 seeds gave the same tally before and after, and three gave the same numbers in
their whole traces. The split was then carried over the removal of that setting, where only the tests check it.

**Left as it was.** The read barrier needs the roles and the roles need the barrier's rounds, so its state is below (`barrier/`) and its rules are above (`replicas/barrier.rs`).
A trait for the roles would have joined them again, for one implementation. Matching and feeding stay methods of `Leader`, since each uses most of its parts.
