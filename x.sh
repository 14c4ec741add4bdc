#!/bin/bash
# One part of the experiment for each call.
cd "$(dirname "$0")"; n=$(( $(cat /tmp/slot 2>/dev/null || echo 0) + 1 )); echo $n > /tmp/slot
mkdir -p /tmp/v; B=$PWD/target/release/shoal
v() { name=$1; shift; printf '#!/bin/sh\nexec env %s %s "$@"\n' "$*" $B > /tmp/v/$name; chmod +x /tmp/v/$name; }
ln -sf $PWD/../start/target/release/shoal /tmp/v/cf; ln -sf $PWD/../base/target/release/shoal /tmp/v/base
T=X_TRICKLE=6000
v pts X=1; v b1000 X_BEAT=1000 $T; v b700 X_BEAT=700 $T; v b700n X_BEAT=700 X_CONG=0 $T; v b500 X_BEAT=500 $T; v nohint X_HINT=0
v f24 X_BEAT=1000 X_FRAME=24 $T; v e5 X_BEAT=1000 X_EIGHTHS=5 $T; v f24e5 X_BEAT=1000 X_FRAME=24 X_EIGHTHS=5 $T; v b2000 X_BEAT=2000
cap() { rows=$1; shift; lab/yardstick/capacity $(for it; do echo $it=/tmp/v/$it; done) --rows $rows --repeat 1 --seconds 3 2>&1 | grep , | cut -d, -f1,2,6,7,9,10,13; }
sed 's/^seconds = 30/seconds = 12/' lab/yardstick/workloads/steady.toml > /tmp/s.toml
ys() { w=$1; shift; lab/yardstick/yardstick run $w $(for it; do echo /tmp/v/$it; done) --warmup 15 --out /tmp/out 2>&1 | tail -n +4 | tr -s ' '; }
case $n in
1) cap light:1@15000 cf base pts b1000 b700 b700n b500;;
2) cap one-record:1@60000 base pts b700 base pts;;
3) cap compressed:1@300000 cf pts b2000 b1000 f24 e5 f24e5;;
4) cap lone:1@3000 cf base pts nohint; cap lone:1@3000 cf base pts nohint;;
5) ys /tmp/s.toml cf b700;;
6) ys rack-loss-stock b700; python3 -c "
import json,glob
r=json.load(open(glob.glob('/tmp/out/rack*/result.json')[0])); print([round(s) for s in r['p99_ms_by_second']])";;
esac
