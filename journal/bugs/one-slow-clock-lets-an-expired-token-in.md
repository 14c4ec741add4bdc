# one-slow-clock-lets-an-expired-token-in

**Status:** open, no time. **Kind:** D.

**What is left:** A broker whose clock is behind admits expired tokens.

**Met:** in one fault.

**Test:** `one-slow-clock-lets-an-expired-token-in`.

**Found by:** an independent check of 0.3.0.

- `one-slow-clock-lets-an-expired-token-in`: One broker's clock is two hours behind those of the other two. It is shown a token that expired an hour ago. On 0.3.0 it says: "the token was taken, and its write got error 0; events: 2027-01-09 01:26:04.030 ! the clock of broker 1 is 120 minutes behind, and is ignored; committed in 0.9 ms"

- **Cause.** `api/src/security/login.rs` and `TokenSessions::begin` go by `now.unix_ms`. By reading, a fast clock refuses good tokens.
- **Fix.** Use the agreed date. Clients' certificates are judged by the machine's clock too.

No fix has been tried.
