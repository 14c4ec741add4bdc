# A fresh clone for the README's commands, in which `shoal` is already built. What would run until Ctrl-C
# runs until it answers, and then in the background, on the test's own address.
set -e

cargo() {
  if [ "$1" = run ]; then
    while [ "$1" != -- ]; do shift; done
    shift
    shoal "$@"
  fi
}

shoal() {
  case $1 in
    up) setpriv --pdeathsig KILL shoal "$@" --listen "$SHOAL_BOOTSTRAP" >up.log &
        until grep 'The cluster is up' up.log; do kill -0 $!; sleep 0.1; done ;;
    broker) setpriv --pdeathsig KILL shoal "$@" &
        until command shoal status --bootstrap "$MACHINE:9092" 2>/dev/null; [ $? != 1 ]; do kill -0 $!; sleep 0.1; done ;;
    *) command shoal "$@" ;;
  esac
}

# The other machines of the --join list.
seeds() {
  local id=0
  for host in "$@"; do
    setpriv --pdeathsig KILL shoal broker --id $id --rack "rack$id" --data-dir "seed$id" \
      --listen "$host:9092" --peer-listen "$host:9093" --join "$1:9093,$2:9093,$3:9093" &
    id=$((id + 1))
  done
}
