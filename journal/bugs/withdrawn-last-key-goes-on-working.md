# withdrawn-last-key-goes-on-working

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.3.0.

**How it showed.** The provider listed no usable key, and new tokens of the withdrawn one were still taken.

**The cause.** Such a set was treated as an outage.

**The fix.** Every well-formed set replaces the keys. One without a usable key is still complained of, and asked for again every two seconds.

**The tests.** The case `withdrawn-last-key-goes-on-working`, which failed before.

**The cost.** While a provider lists no key by mistake, no token logs in.
