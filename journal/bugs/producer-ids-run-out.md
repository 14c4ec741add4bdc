# producer-ids-run-out

**Status:** open, not reproduced. **Kind:** C.

**What is left:** After two billion producer ids a broker gives none until it is restarted.

**Met:** under attack.

**Found by:** an independent check of 0.3.0. It read the journal and the code, and no test shows this yet.

**Cause:** After 2³¹ to 2³² ids a broker gives none until it is restarted. Each transactional id uses about 50. A leader epoch of 2³¹ ends its partition.

**A fix to try:** Register anew for another ordinal. That page's "ids turn negative" is out of date: the ordinal is masked.
