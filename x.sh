#!/bin/bash
# One part of the experiment for each call.
cd "$(dirname "$0")"; n=$(( $(cat /tmp/slot 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/slot
mkdir -p /tmp/v; B=$PWD/target/release/shoal
v() { name=$1; shift; printf '#!/bin/sh\nexec env %s %s "$@"\n' "$*" $B > /tmp/v/$name; chmod +x /tmp/v/$name; }
ln -sf $PWD/../start/target/release/shoal /tmp/v/cf
v now X=1; v nocong X_CONG=0; v b1000 X_BEAT=1000 X_CONG=0; v b700 X_BEAT=700 X_CONG=0
v both X_SPLIT=1 X_FLUSH=1 X_CLIENTS=1 X_HOLD=1; v late X_SPLIT=1 X_CLIENTS=1 X_HOLD=1; v hold X_SPLIT=1 X_HOLD=1; v two X_SPLIT=1
v hold1000 X_SPLIT=1 X_HOLD=1 X_BEAT=1000; v late1000 X_SPLIT=1 X_CLIENTS=1 X_HOLD=1 X_BEAT=1000
cap() { rows=$1; shift; lab/yardstick/capacity $(for it; do echo $it=/tmp/v/$it; done) --rows $rows --repeat 1 --seconds 4 2>&1 | grep , | cut -d, -f1,2,6,7,9,10,13; }
sed 's/^seconds = 30/seconds = 12/' lab/yardstick/workloads/steady.toml > /tmp/s.toml
ys() { lab/yardstick/yardstick run /tmp/s.toml $(for it; do echo /tmp/v/$it; done) --warmup 15 2>&1 | tail -n +3 | tr -s ' '; }
case $n in
1) cap light:1@15000 cf now nocong b1000 b700 both late hold two hold1000 late1000;;
2) cap "lone:1@3000 compressed:1@300000" cf now; cap lone:1@3000 cf now;;
3) ys cf now;;
4) ys b1000 hold;;
5) ys late both;;
6) ys hold1000;;
esac
