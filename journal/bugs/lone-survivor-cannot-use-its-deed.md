# lone-survivor-cannot-use-its-deed

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes after 0.3.0.

**How it showed.** In `lone-survivor-cannot-use-its-deed` one broker of three took over and was given the store. It uploaded nothing, and the status said that the brokers had different stores. No release had this.

**The cause.** In a cluster of three or more, a run wants [cards](../store-owner.md) of two authors. The brokers that the take-over had left behind counted.

**The fix.** Only those count that have registered since the last take-over or adoption.

**The tests.** The case.
