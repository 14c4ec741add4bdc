# replay-revives-aborted-records

**Status:** open, no time. **Kind:** B.

**What is left:** `shoal losses read` prints aborted records like committed ones, and `group why` and the dashboard show them as the next.

**Met:** in one fault.

**Test:** `replay-revives-aborted-records`, `aborted-record-is-shown-as-the-next`.

**Found by:** an independent check of 0.3.0.

- `replay-revives-aborted-records`: P79, X2. A leader is forced that has missed two transactions. What the others set aside is written again by the runbook. On 0.3.0 it says: "a reader of committed records now gets ['aborted', 'committed']"
- `aborted-record-is-shown-as-the-next`: P124. An aborted record lies before a committed one. `shoal group why` and the dashboard must hide it, or say what it is. On 0.3.0 it says: "`group why` and the dashboard show the aborted record like any other"

- **Trigger:** the runbook's `shoal losses read FILE | shoal produce`, on a topic with transactions. The second case is plain use.
- **Seen:** a committed reader then got the aborted record. `group why` and the dashboard show such a record unmarked, as the next one.
- **Cause:** `print` in `shoal/src/commands/losses.rs` drops only the markers. `look_at` in `client/src/records.rs` fetches uncommitted.
- **Fix:** leave out or mark what the file's markers abort, and what they leave open. Fetch with isolation level 1.

No fix has been tried.
