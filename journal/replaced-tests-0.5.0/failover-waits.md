# Tests that changed with [the wait for a dark machine](../failover-waits.md)

Each asserted the old wait of 3 s for a machine whose kernel answers nobody. No test of a stall, a freeze or a calm cluster changed.

| Test | Before | Now |
|---|---|---|
| `anything_less_certain_is_fenced_after_the_long_wait` | No fence before 2.9 s, in all five faults | No fence before 2.29 s for a loss of power and for the two one-way cuts, which silence the kernel too. A paused process and a hung disk keep 2.9 s. The new `one_dark_machine_is_fenced_within_2400_ms` adds a tighter upper limit. |
| `the_rack_shortcut_needs_the_setting_several_machines_and_two_other_racks` | 2.9 to 4 s for a rack of one machine | 2.29 to 2.4 s, which still shows that it does not get the rack's 0.2 s. The other three layouts are unchanged. |
| `a_machine_without_power_gets_the_short_wait_but_not_twice_in_a_row` | The second fence says "no answer for 3 s" | It says "no answer for 2.3 s, even to TCP", which the short wait never does. |
