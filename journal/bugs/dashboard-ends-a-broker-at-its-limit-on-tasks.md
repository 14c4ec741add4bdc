# dashboard-ends-a-broker-at-its-limit-on-tasks

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of the fixes.

**How it showed.** A broker that advertised a name was at its limit on tasks. One look at its dashboard ended it.

**The cause.** Tokio looks names up on threads that it starts as needed, and ends after 10 s. It panics if it has none and the system refuses one. [An earlier fix](thread-limit-ends-the-broker.md) had left these threads out. The object store's client had the same flaw.

**The fix.** Both runtimes start one such thread when they begin, and end none. A lookup that is refused another waits for those.

**The tests.** The case, and `object-store-ends-a-broker-at-its-limit-on-tasks`.

**The cost.** One to eight idle threads for HTTP, and with an object store as many as it once needed together.
