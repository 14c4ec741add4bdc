# proxy-never-asks-the-last-broker

**Status:** open, no time. **Kind:** C.

**What is left:** The proxy keeps the survivor of a take-over shut if it had been fenced.

**Met:** in rare faults.

**Test:** `proxy-never-asks-the-last-broker`.

**Found by:** an independent check of 0.3.0.

- `proxy-never-asks-the-last-broker`: P82. Broker 3 is fenced, and then the others are lost. It returns and takes over, so it is fenced no more. On 0.3.0 it says: "30 s after its verdict was 200, the proxy still shut its clients out"

**Cause, and a fix to try:** In `deploy/haproxy-config`, `verdicts` tracks its own verdicts. Add each broker again as an untracked backup.

No fix has been tried.
