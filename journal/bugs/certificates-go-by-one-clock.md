# certificates-go-by-one-clock

**Status:** open, not reproduced. **Kind:** D.

**What is left:** A broker whose clock is behind takes a client's certificate that has expired.

**Met:** in one fault.

**Found by:** an independent check of 0.3.0, by reading.

rustls asks the machine's clock. A `TimeProvider` could give it the date that the brokers agree on, as [tokens](one-slow-clock-lets-an-expired-token-in.md) have.
