# returning-leader-refuses-every-batch

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** A leader was moved away and back. A transactional librdkafka then got REQUEST_TIMED_OUT at every retry, until its write expired.

**The cause.** It came from [the guard against batches behind a refused one](batch-behind-a-reused-sequence-confirms-it.md). That waited for one of the first two refused batches to come again, and another leader had taken both.

**The fix.** It remembers only the last refused batch. Any that is not beyond that one is a repeat, and is taken.

**The tests.** The case `returning-leader-refuses-every-batch`, which failed before.

**The cost.** None that a user meets.
