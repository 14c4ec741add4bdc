#!/bin/bash
# One job of a list, a new one at each call.
top=$(cd .. && pwd); n=$(cat $top/turn 2>/dev/null || echo 0); echo $((n+1)) > $top/turn
jobs=("$@"); cd $top/candidate
old=$top/start/target/release/shoal; new=$top/candidate/target/release/shoal
y() { lab/yardstick/yardstick run "$@" --warmup ${W:-14} --seconds ${S:-60} --slow-ms 25 --give-up 200 2>&1 | tail -n +4 | grep -v "new_leaders_s=0.[01]" | tr -s ' ' | sed 's/do=.*new_leaders_s/nl/; s/isr_whole_again_s/whole/; s/failover_ms=//'; }
t() { o=$(mktemp -d); timeout 330 lab/target/target run $new --old $old --out $o --slow-ms 30 --change warmup_s=12 "$@" 2>&1 | grep -v '^|\|^$\|of the target' | cut -c1-200; }
touchmem() { for i in $(seq 24); do head -c 2G /dev/zero > /dev/shm/fill$i & done; wait; rm /dev/shm/fill*; }
echo "${jobs[$n]:0:40}"; eval "${jobs[$n]}"
