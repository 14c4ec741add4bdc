# take-over-declined

**Status:** open, no time. **Kind:** E.

**What is left:** In one seed of 12,000 a survivor declined `--take-over`, for a reason that is not known. Nothing was lost by that. Try the other survivors. No test is marked for this.

In seed 31008981 of `5f19665`, three of five voters were wiped, and a survivor was restarted with the term that it had named. It declined to take over, saying that the cluster had moved on or that it had none of its metadata.
We did not find out which, or why. It may be the check's fault.
