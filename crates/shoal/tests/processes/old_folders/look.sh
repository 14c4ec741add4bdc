# Prints all that `make.sh` has put into a broker. Every version must print the same.
set -eo pipefail
export SHOAL_USER=admin SHOAL_PASSWORD=admins-password
shoal status --wait 100 > /dev/null
for topic in plain large; do
    for partition in 0 1; do
        shoal consume $topic -p $partition --json | cksum
    done
done
shoal consume keyed -s = | awk -F= '{ last[$1] = $0 } END { for (key in last) print last[key] }' | LC_ALL=C sort
shoal topic settings keyed --json | tr -d ' \n' | grep -o '"value":"compact"'
shoal settings list --json | tr -d ' \n' | grep -o '"value":"400001"'
for what in topic group user acl quota; do
    shoal $what list
done
SHOAL_USER=ann SHOAL_PASSWORD=anns-password shoal consume plain -p 0 -n 1 | cksum
# Folders have transactions from format 10 on.
if [[ $(shoal topic list) = *billed* ]]; then
    shoal consume billed
    shoal consume billed --uncommitted
fi
