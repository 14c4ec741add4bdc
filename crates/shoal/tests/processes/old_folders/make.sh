#!/bin/bash
# make.sh OLD-SHOAL NAME writes NAME.tar.gz: the folder of a broker that was killed, and what `look.sh` showed before that.
# The folder has segments, a shared file, a compacted log, transactions, a checkpoint, and frames behind it. Nothing in it ever expires.
set -e
here=$(realpath "$(dirname "$0")") work=$(mktemp -d)
ln -s "$(realpath "$1")" "$work/shoal"
export PATH=$work:$PATH SHOAL_BOOTSTRAP=127.0.77.1:9092 SHOAL_USER=admin SHOAL_PASSWORD=admins-password
SHOAL_ADMIN_PASSWORD=$SHOAL_PASSWORD shoal broker --id 0 --sasl --data-dir "$work/data" --listen $SHOAL_BOOTSTRAP --peer-listen 127.0.77.1:9093 &
trap 'kill -9 $! 2> /dev/null; rm -r "$work"' EXIT
shoal status --wait 30
shoal settings set rebuild.after.ms=400001 offsets.retention.minutes=2000000000
shoal topic create plain -p 2 --set retention.ms=-1
shoal topic create large -p 2 --set retention.ms=-1
shoal topic create keyed -p 1 --set cleanup.policy=compact --set segment.ms=1000
shoal topic create gone -p 1
shoal topic create billed -p 1 --set retention.ms=-1
echo anns-password | shoal user set ann
shoal acl allow ann read --topic plain
shoal quota set --for-user ann --produce 1000000
for round in 1 2; do
    for partition in 0 1; do
        for _ in 1 2 3; do seq -f "$round-$partition-%g" 20 | shoal produce plain -p $partition; done
        seq -f %0100000g $((round == 1 ? 20 : 2)) | shoal produce large -p $partition
    done
    for value in 1 2 3; do seq -f "%g=$round$value" $((10 - 3 * round)) | shoal produce keyed -s = && sleep 2; done
    PYTHONPATH=$here/../../../../../target/python-client python3 "$here/transact.py" $round
    if [ $round = 1 ]; then
        echo a | shoal produce gone
        shoal topic delete gone --yes
        shoal group seek g plain end
        sleep 20
    fi
done
bash "$here/look.sh" > "$work/seen"
kill -9 $!
wait || true
tar -czf "$here/$2.tar.gz" -C "$work" data seen
