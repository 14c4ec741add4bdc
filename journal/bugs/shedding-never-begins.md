# shedding-never-begins

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from runs of the tests.

**How it showed.** `heavy::writes_that_wait_in_line_are_not_lost_with_the_power` failed now and then, since no broker held a producer back. At `a1e97be` it still
failed in 3 of 13 runs on a busy machine, and in one more the first producer was held only after 54 s.

**The cause.** The window never measured a wait. It reckoned one, as what is in flight over the throughput of the last 60 ms, and a slow disk answers in bursts. Traces of a failed run showed three effects:

- A burst looked like a light load, and undid the doubt that the silence before it had raised.
- A hiccup with little in flight looked like a long wait, which was learnt as usual. The usual wait was 300 to 570 ms while most reckonings were under 100.
- When shedding did begin, a silence was taken for a wait of up to a minute, or a burst for the capacity. The window opened to 30 MB and more, with 5 MB in flight.
  It held nobody, so shedding ended, and the long wait became the usual one.

**An attempt that was not enough.** Since `a1e97be` an interval lasts until an answer ([the scheduler](../scheduler.md#the-window-and-bursts)). That holds a burst together only if it is over in 20 ms.

**The fix.** The scheduler notes when each write went in. Waits are long if either the reckoning or the mean real wait says so. What is learnt, and what sizes the window, is never more than twice the
longest real wait. The capacity is at most what was answered over the whole time of doubt.

**Attempts that failed.** Going by the real wait alone broke two tests of the model, with waits of 1.7 s for light producers. It tells of a queue only once that has been worked off.
The first fix began shedding by the longest real wait. An independent check showed in the model that one slower partition then switched it on and off for ever in a healthy cluster.
`nor_is_it_if_a_few_of_its_writes_always_take_longer` keeps that story.

**The test.** `a_flood_is_shed_though_a_disks_answers_come_in_long_bursts` is new, runs on a clock of its own, and fails with the old window. The fault test was not changed, and passed 12 runs of 12
on as busy a machine, and 18 of 18 with the first fix. The first producer was always held within 6 s. It is still a heuristic: where the usual wait is near a second, a flood's cannot be told from it.

**The cost.** Eight bytes for each unanswered write. Shedding is off by default, and we have not measured a real flood with the new window.
