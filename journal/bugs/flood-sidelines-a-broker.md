# flood-sidelines-a-broker

**Status:** open, not reproduced. **Kind:** D.

**Feature:** security. **Title:** A flood can get a busy broker demoted.

**What is left:** On busy cores, a flood can get a broker demoted, and make others' writes wait for many seconds.

**Met:** under attack.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** On busy cores a flood still gets a broker sidelined. A user with rights made another's write wait 18 s. P89 is broken, and both entries say "fixed".

**A fix to try:** Leave a flood's time out of a broker's lateness.

**Tried:** `stranger-demotes`, `stranger-stalls`, `nobody-freezes` and `nobody-fences` each held once on 32 cores with a load average of over 100. So nothing was changed. The excuse that a broker sends, `kept_busy`, counts processor time, and covers a lateness of twice that at most.

A storm of 30 minutes (seed 44210, at `ba9fd7fc`) met it once at a load of about 110: a partition took no write for 3.6 s during an attack on its broker.

Before release 0.5.0, `nobody-demotes` met it in debug builds at a load of about 90: in two of three runs of the new code, and in both of 0.4.0. The case is to hold, and depends on the machine's load, so it is no test of this bug.
