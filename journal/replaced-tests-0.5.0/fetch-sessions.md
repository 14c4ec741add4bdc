# Tests changed for fetch sessions on I/O threads

| Test | Change | Why it is as strict |
|---|---|---|
| The seeds' disasters (`force_leaders_and_settle`) | If there is no controller 6 s after the repair, the operator waits for one, and 6 s more, before it forces leaders. | In seed 87 a blackout put the election off by 15 s. The operator had looked at the old metadata, found nothing to force, and never looked again, so a partition whose two disks were wiped stayed without a leader, as it must. That wait and the settling share the one limit that settling had. |
| The simulator's check of the order of answers | It also counts the answers that an I/O thread gives by itself. | Every answer must still leave once and in order. |
| The seeds' setup | Two fifths of the seeds keep one or two I/O threads, and three quarters hold their messages up for as long as 20 ms. | It only adds cases. The seeds' traces have changed. |
| The planted bug `shrunken-session-counts-for-nothing` | Refitted to the same line. | The bug is the same. |
