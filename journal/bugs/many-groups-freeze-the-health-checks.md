# many-groups-freeze-the-health-checks

**Status:** open, no time. **Kind:** C.

**What is left:** With 30,000 groups at a broker, one scrape freezes `/livez` and `/readyz` for up to a minute.

**Met:** in one fault.

**Test:** `many-groups-freeze-the-health-checks`.

**Found by:** an independent check of 0.3.0.

- `many-groups-freeze-the-health-checks`: 30,000 groups have each committed one offset. /metrics/named is scraped once, while /livez is asked again and again. On 0.3.0 it says: "/livez did not answer for 18 s, while the broker used 19 s of processor"

- **Cause.** `Client::groups_at` in `client/src/groups.rs` scans all three answers once for each group. It runs on the only HTTP thread.
- **Fix.** Index the answers by name. Keep such work off the thread of the health checks.
- **Elsewhere.** An open dashboard, `shoal group list`, the mirror and backups call it too.

No fix has been tried.
