# follow-from-too-early

**Status:** fixed. **Kind:** B.

**Found by:** the survey of `a6a1108`, by reading.

Seen by reading: `shoal consume --follow --from 15` began at 10 if the log ended there. It still fetches from there, but prints nothing before 15.

The test is `commands::following_from_beyond_the_end_prints_nothing_earlier`. It was not run without the fix.
