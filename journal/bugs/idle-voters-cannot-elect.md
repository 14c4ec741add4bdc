# idle-voters-cannot-elect

**Status:** open, no time. **Kind:** C.

**Feature:** failover. **Title:** With round trips over 500 ms, no controller is elected.

**What is left:** If round trips between brokers take over 500 ms, a lost controller is not replaced, and a short cut is never mended. The status advises `--take-over`: do not follow it while the voters are up.

**Met:** in one fault.

**Test:** `idle-voters-cannot-elect`, `short-cut-is-never-mended`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Nine brokers worked well at 550 ms until the controller's rack lost power. No partition took a write for as long as the network was slow. At 450 ms it held. It breaks P23, P24, P91.

**The cause,** by reading. `CONNECT_WITHIN` gives up each connect after 500 ms, so no attempt can succeed. Standing connections hide that, until `Messenger::close_idle` or a cut ends them.

**A fix to try.** Never give up an attempt in order to make another, and keep the voters connected to each other.
