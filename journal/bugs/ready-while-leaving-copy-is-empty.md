# ready-while-leaving-copy-is-empty

**Status:** open, no time. **Kind:** B.

**What is left:** `/readyz` overlooks copies that are being moved away, so a roll that trusts it can stop writes.

**Met:** in one fault.

**Test:** `ready-while-leaving-copy-is-empty`.

**Found by:** an independent check of 0.3.0.

- `ready-while-leaving-copy-is-empty`: P76. A copy is being moved away from broker 2. That broker gets a new disk, and the next is stopped once all are ready. On 0.3.0 it says: "it was ready after 0.1 s, with 0 copies behind, and the next stop kept writes out for 20.0 of 20 s"

- **Trigger:** a broker returns behind, here on a new disk, during a move. `deploy/kubernetes.yaml` waits for readiness alone.
- **Seen:** it was ready after 0.1 s, with `shoal_copies_behind` at 0 and the state `up`. The next broker's stop kept writes out for 19 to 20 of the 20 s watched.
- **Cause:** `Census::of` in `status/src/census.rs` counts a copy as behind only if it is `Staying`.
- **Fix:** count all but `Arriving`. Do the same in `copies_behind_slow_links`.

No fix has been tried.
