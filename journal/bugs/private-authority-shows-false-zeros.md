# private-authority-shows-false-zeros

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.4.0, which used it as a new user would.

**How it showed.** The dashboard said "nothing is being written" at 6,200 records a second, and `/metrics/named` answered 503. Both ask the brokers over TLS, and the broker did not know the authority of its own certificate.

**The fix.** Traffic that some broker has not told is shown as unknown. The 503 names the cure, the broker warns at its start, and docs/guides/security.md says it where certificates are set up.

Two ways to need no cure were rejected. To trust the broker's own certificate by its bytes helps only where all share one, and elsewhere turns the 503 into lags of 0. To trust the certificates that peers have shown covers only the brokers that this one has a link to.

**The tests.** The case of this name, and `the_dashboard_shows_unknown_traffic_as_unknown`.
