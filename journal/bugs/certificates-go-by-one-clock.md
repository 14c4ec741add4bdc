# certificates-go-by-one-clock

**Status:** open, no time. **Kind:** D.

**What is left:** A broker whose clock is behind takes a client's certificate that has expired.

**Met:** in one fault.

**Test:** `certificates-go-by-one-clock`.

**Found by:** an independent check of 0.3.0, by reading.

rustls asks the machine's clock. A `TimeProvider` could give it the date that the brokers agree on, as [tokens](one-slow-clock-lets-an-expired-token-in.md) have.

**How it showed.** A certificate had expired an hour ago by two brokers' clocks. The leader, whose clock was two hours behind theirs, stored its write. With the same clock as the others it does not.
