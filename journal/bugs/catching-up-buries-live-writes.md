# catching-up-buries-live-writes

**Status:** open, no time. **Kind:** E.

**Feature:** producing. **Title:** Catching up buries live writes on a narrow link.

**What is left:** On a narrow link with a deep queue, a broker that catches up makes other writes wait for seconds, or time out.

**Met:** in one fault.

**Test:** `catching-up-buries-live-writes`.

**Found by:** an independent check of 0.5.0.

**How it showed.** A broker that had missed 400 MB returned over 50 Mbit/s. Waits grew from 48 ms to seconds, and about 20 writes timed out. It breaks P115.

**The cause,** by reading. `Sender::send` always allows 1 MiB for each of up to 16 connections, and `LEAST_RATE` is 16 MiB/s.

**A fix to try.** One window for all transfers, which can shrink to one small range.
