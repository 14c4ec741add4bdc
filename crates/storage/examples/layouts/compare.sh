#!/usr/bin/env bash
# compare.sh PROGRAM NEW_FOLDER floods|paced|long-fio|long-once|long-runs|volume: the tables of journal/two-layouts.md.
set -euo pipefail
program=$1 folder=$2

row() { echo "$*: $("$program" "$folder" "$@")"; }

# One writer that syncs each 4 MiB, as the layouts' do, and then readers of the same file.
limit() {
    job() { fio --name=limit --filename="$folder" --direct=1 --output-format=terse "$@"; }
    echo -n "fio $1: mb_s=$(job --size="$1" --rw=write --bs=4m --fdatasync=1 --fallocate=none | awk -F';' '{ print int($48 * 1.024e-3) }')"
    if [ "$1" = 2g ]; then
        echo -n " over_mb_s=$(job --rw=write --bs=4m --fdatasync=1 | awk -F';' '{ print int($48 * 1.024e-3) }')"
        echo -n " all_mb_s=$(job --rw=read --bs=4m | awk -F';' '{ print int($7 * 1.024e-3) }')"
        echo -n " reads_s=$(job --rw=randread --bs=4k --numjobs=8 --group_reporting --runtime=1 | cut -d';' -f8)"
    fi
    echo
    rm "$folder"
}

case $3 in
floods)
    limit 2g
    for batch in 200 1600 65536; do
        for traffic in "" --uneven; do
            for layout in once runs; do row $layout --total 2100 --batch $batch $traffic; done
        done
    done
    row later --total 2100
    row minority --total 2100
    row once --total 130 --punch
    ;;
paced) for layout in once later runs minority; do row $layout --rate 300 --total 3000 --keep 800 --brief; done ;;
long-fio) limit 20g ;;
long-once | long-runs) row "${3#long-}" --total 21500 --brief ;;
volume) for layout in once later runs minority; do row $layout --volume --logs 2000 --rate 80 --total 2400 --keep 400 --run 128 --brief; done ;;
esac
