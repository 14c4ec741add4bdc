# One rig for five tools

## The problem

The audit, the cases, the storm, the runs at scale and the yardstick grew apart. Between them they had three readers of an answer, four readers of
Metadata, eight ways to wait for a frame, three SCRAM logins, four builders of a batch, two routers, three tunnels, five ways to make a disk, two shims for the clock, four
command lines of a broker and nine globs for its memos. A new flag or a new kind of memo had to be found in each.

## What was chosen

`lab/shoal_rig` has each of those once, with types. The checkers stay apart, and the package judges nothing.

| Option | Why, or why not |
|---|---|
| One checker too | No. The tools have found different bugs because they reason differently, and one mistake would blind all five. |
| One class `Cluster` for all | Only in part. The yardstick and the runs at scale use it. The audit has no cluster in any one process: each host harms only itself, so that it runs on real machines too, and so it builds on `Broker`. Three hundred cases know brokers by number and reach into the processes, so `cases/rig.py` stays as their view, over the same command line, harm, switch and codec. Rewriting them would have risked changing their timing for no gain. |
| `sys.path` in each script | No. There are over twenty scripts, some start others, and the line must come before imports that a formatter sorts. |
| An installed package | No. A fresh clone and a bare machine would need one more step. |
| A link in each folder | Chosen. |

The move took 732 lines out of the five tools, and the package has 993, with types and at 120 columns. So it saves no lines: the gain is one place to change.

## What differs

No limit, time-out, load or seed changed. These details did:

- An answer that is cut short now raises at once everywhere. The cases used to find out when they read past its end.
- The audit shifts clocks with the cases' shim, which also looks at a word of memory at each write and sync.
- All tools use one secret, and a login's two requests have the client id `rig`.
- The yardstick wakes a paused broker when it sends SIGTERM, as the audit always did.
- The audit fails at once if `shoal init` does. It used to go on until no topic could be made.

Cases that send a request of their own still pack its fields by hand, since those bytes are what they test.

## How it was checked

On the unchanged brokers, the 44 cases of every run and the short audit passed, and so did ten cases that use the disks, the switch and logins. The storm, the squall, `pairs`,
`rebuilds`, `scale`, `rack`, `planes`, `backlog` and a yardstick run with six kinds of fault each ran once at a small size. `endure` and the fleet's scripts were only loaded.
