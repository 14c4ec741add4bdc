# dead-letter-is-dated-by-one-clock

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of 0.5.0.

**How it showed.** One clock was a year ahead, and so was the letter. It breaks P51.

**The cause.** `Letters::new` takes the local clock, and `handle_letters` appends without Produce's checks.

**The fix.** Letters take the cluster's date. Their topic's leader validates, dates and counts them with the code of Produce (`api/src/shares/letters.rs`).

**The tests.** On real processes, `dead-letter-is-dated-by-one-clock`. The script `a_letter_has_the_clusters_date` failed without the fix.

**The cost.** None was measured. Letters are not put into their topic's codec, since that would compress on the data thread.
