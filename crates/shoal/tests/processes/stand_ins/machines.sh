# Machines for the runbook's commands: each is a loopback address, with its files under $ROOT/ADDRESS.
set -e
declare -A running binary

ssh() {
  local host=$1 line
  shift
  line="$*"
  line=${line//\/etc\/shoal/$ROOT/$host/etc}
  eval "${line//\/var\/lib\/shoal/$ROOT/$host/data}"
}

systemctl() {
  case $1 in
    start | enable)
      sed -i "s|=/etc/shoal|=$ROOT/$host/etc|" "$ROOT/$host/etc/shoal.env"
      setpriv --pdeathsig KILL "${binary[$host]:-${INSTALLED:-shoal}}" broker --config "$ROOT/$host/etc/shoal.env" --data-dir "$ROOT/$host/data" \
        >>"$ROOT/$host.log" 2>&1 &
      running[$host]=$! ;;
    stop | disable)
      if [ "${running[$host]}" ]; then kill "${running[$host]}" && wait "${running[$host]}"; fi
      running[$host]= ;;
    restart) systemctl stop && systemctl start ;;
    *) return 1 ;;
  esac
}

# A machine has the binary $INSTALLED until it installs the one under test.
dpkg() {
  binary[$host]=shoal
}

# Brokers run as the user of the test.
chown() { :; }

crash() {
  for victim; do
    kill -KILL "${running[$victim]}"
    running[$victim]=
  done
}

# For brokers that are down: their machines forget what they kept in memory.
lose_memos() {
  rm /dev/shm/shoal"${ROOT//[^a-zA-Z0-9]/-}"*
}

status_becomes() {
  until shoal status >/dev/null; [ $? = "$1" ]; do sleep 0.1; done
}
