# weak-secret-founds-a-cluster

**Status:** fixed. **Kind:** D.

**Found by:** an independent check of 0.5.0, as a part of [guessing-not-slowed](guessing-not-slowed.md#the-secret).

**How it showed.** A cluster could be founded with the secret `swordfish`, and one recorded datagram tests any number of guesses.

**The cause.** A broker only warned, since a refusal would have stopped existing clusters at their upgrade.

**The fix.** The founding is refused, and not the start: by `shoal init`, by the chart's guard, and by a broker without `--join` on a new folder. A secret is weak with fewer than 16 bytes, or fewer than 6 different ones. No rule can tell that a longer one was drawn at random.

**The test.** `a_weak_secret_founds_no_cluster_but_one_that_has_it_starts`.

**The cost.** A script that founds clusters with a short secret needs a longer one.
