# long-visits-in-a-row

**Status:** fixed. **Kind:** E.

**Found by:** a script of the simulator, run with other seeds.

The script `floods::no_flood_keeps_another_tenant_waiting_…` failed with one seed in eight: a write waited 217 ms beside a flood of long
requests, where 200 ms are allowed. While a tenant's bucket for long visits lasted, they followed each other without a gap. So each of the five
turns that a write needs waited for a whole visit.

A tenant now pauses for at least 5 ms after every long visit (`node/src/scheduler/visit.rs`). With twelve seeds, the longest wait in that script was
then 75 ms, and usually 46 ms. The script is unchanged. A tenant whose requests each take over 20 ms loses those 5 ms for each.
