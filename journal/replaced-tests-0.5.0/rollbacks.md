# Tests that the work on rollbacks has changed

| Test | Change | Why |
|---|---|---|
| `a_dead_broker_holds_expiry_after_a_blackout_only_until_a_disk_runs_short` | Replaced by `a_dead_broker_holds_expiry_after_a_blackout_however_full_a_disk_is` | [That excuse is deleted](../waiting-for-a-later-isr.md). The new test demands the hold at both sizes, and its end by `shoal gone`. |
| The simulator's check of a new leader within 15 s | One more exception, `awaits_the_unheard` | P23 is narrower. The exception covers only brokers that have not been well for 15 s, and are not gone. |
