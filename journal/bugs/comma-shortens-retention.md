# comma-shortens-retention

**Status:** open, no time. **Kind:** A.

**What is left:** A comma in a duration is read as a decimal point, so `retention.ms=3,600s` is 3.6 seconds.

**Met:** in one fault.

**Test:** `comma-shortens-retention`.

**Found by:** an independent check of 0.3.0.

- `comma-shortens-retention`: P49. A retention of an hour is typed as 3,600s. It must be refused, or mean an hour. On 0.3.0 it says: "the command said `retention.ms is now 3600.`, and 100 of 100 records were gone after 15 s"

- **Trigger:** `shoal topic set t retention.ms=3,600s`. Shoal prints its own numbers with such commas.
- **Seen:** it said "retention.ms is now 3600." and ended with 0. All 100 records were gone in 15 s. `8,760h` became 8.76 hours, and `10,080min` ten minutes.
  `1,000d` and `1,5GB` are refused.
- **Cause:** `duration` in `client/src/position.rs` hands the text to jiff, which takes a comma for a decimal point.
- **Fix:** refuse a comma between digits. Tell the result in words too.
- **The same elsewhere:** every setting in ms, and ages such as `'1,440min ago'` in `consume` and `group seek`. `time` in that file drops a zone in brackets:
  `2027-01-08T06:00[Asia/Tokyo]` was taken as local.

No fix has been tried.
