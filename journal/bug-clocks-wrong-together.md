# clocks-wrong-together

**Status:** no fix possible. **Kind:** A.

**What is left:** If most voters' clocks are far ahead in the same way, as with one bad time server, records older than `retention.grace.ms` are deleted early. Use several time sources, or raise that grace. `open_bugs::clocks_wrong_together` is expected to fail.

Retention goes by the date on which most voters' clocks agree. If they all jump 20 days ahead, every broker sees just what it would see after all the machines had been suspended for 20 days, when deleting is right.
No message and no disk tells the two apart, so no rule by the date can keep the records in one case and delete them in the other.

A rule by uptime alone could, at the price that expired records outlive their retention by the length of every outage, and that a copy which is rebuilt starts its wait anew. That is a setting already: a record is deleted only once
it has been on its disk for `retention.grace.ms` of running time, or for its retention if that is shorter. So the grace bounds how young a record this can take, and an operator who would rather keep too much can make it as long as the longest retention.

Clocks that are all far behind make brokers refuse right timestamps, for the same reason. `open_bugs::clocks_behind_together` shows that, since the end of a seed sets such clocks right.
