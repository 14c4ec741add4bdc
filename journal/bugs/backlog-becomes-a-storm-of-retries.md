# backlog-becomes-a-storm-of-retries

**Status:** open, no time. **Kind:** C.

**Feature:** producing. **Title:** On narrow links a backlog becomes a storm of retries.

**What is left:** On links of up to 200 Mbit/s, a backlog of producers without idempotence can leave under a third of the load getting through, until that load is stopped. With idempotence a burst moves leaders. Set quotas.

**Met:** in one fault.

**Test:** `backlog-becomes-a-storm-of-retries`, `burst-on-narrow-links-moves-leaders`.

**Found by:** an independent check of 0.5.0.

**How it showed.** Three brokers carried librdkafka at 35% of their uplinks, and one was off for 20 s. A minute later 24 to 77 of 250 records a second were acknowledged. It breaks P91, P115, P62, P27.

**The cause,** by reading. `Room::is_free` admits 64 MiB whatever the links deliver. `give_up_if_stuck` fails those writes after 2.8 s, though they are still replicated, and their retries fill the links. `replace_failing_leaders` then moves leaders to brokers that are as full.

**A fix to try.** Admit what the links deliver, and count bytes until they are committed or cut.
