# closed-window-resets

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of `cfeff3c`.

Linux applies `TCP_USER_TIMEOUT` to a closed window too. A live client that left a megabyte unread for 150 s was reset, and so was a stalled peer after 1.5 or 3 s.

Clients' sockets no longer have that option. Keepalive still finds an idle client's vanished machine in two minutes. One that vanishes with bytes unacknowledged now lingers for the kernel's quarter of an hour, as with Kafka, unless its memory or its place is needed.

Peers need the quick time-out, to dial again soon after a cut. So twice a second a broker looks at the window of each channel with unacknowledged bytes, and gives a closed one 15 s. That costs two system calls for each such channel.

The case `client-that-does-not-read-is-reset` takes 150 s, so CI does not run it. `stream::tests` shows a socket that is minded outlasting one that is not.

**The fix brought a bug.** It left Nagle's algorithm on for dialled connections between brokers, so a confirmation could wait 40 ms. No test noticed. brod took 24 to 30 s to subscribe to 800 partitions, where it took 5 to 9 s on `cfeff3c`. It takes 5.6 s again, and a channel now asserts that its socket is tuned.
