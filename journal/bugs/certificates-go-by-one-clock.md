# certificates-go-by-one-clock

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0, by reading.

**How it showed.** A certificate had expired an hour ago by two brokers' clocks. The leader, whose clock was two hours behind theirs, stored its write.

**Cause.** rustls asked the machine's clock.

**Fix.** On the clients' ports it is given the date on which the brokers agree (`server/src/certificates.rs`), as [tokens](one-slow-clock-lets-an-expired-token-in.md) are.
Brokers' own certificates still go by the machine's clock, since they are needed before there is a cluster. Between brokers the secret is what admits.

**Tests.** The case, and `connection-outlives-its-certificate`, in which one fast clock must end nothing.

**Cost.** None.
