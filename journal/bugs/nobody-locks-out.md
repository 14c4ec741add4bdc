# nobody-locks-out

**Status:** partly fixed. **Kind:** D.

**Feature:** security. **Title:** Strangers at very many addresses can keep slow logins out.

**What is left:** Strangers at more addresses than there are places (an eighth of a full broker's connections) still push out a login or TLS handshake that is slower than they are, if the broker has seen no login from its address since it started. Nothing is lost, and standing connections go on; a firewall avoids it. `nor_does_a_flood_from_more_addresses_than_there_are_places` is expected to fail.

**Met:** under attack.

**Test:** `nor_does_a_flood_from_more_addresses_than_there_are_places`.

**Found by:** not recorded. The survey of `a6a1108` lists it as reported of later work.

A user without rights filled a broker with idle connections, and strangers that connected over and over then pushed out every login. At the limit, strangers evicted each other whatever their address.

The address that has most now loses its oldest, as [at every other door](crowd-lock-out.md). The test is `at_a_full_broker_a_flood_of_strangers_does_not_push_out_a_login_from_another_address`,
which failed without that. The case failed, and holds. It cost nothing.

Among addresses that have as many, those from which somebody has logged in go last, and on the peer port those of brokers that have proved the secret (`base/src/strangers.rs`). So no number of unfamiliar addresses takes a familiar one's last place.
The test is `no_number_of_addresses_pushes_out_a_login_from_where_…`, which failed without that. A broker remembers 65,536 addresses at each of these doors, for a few MB. Giving familiar addresses more places than others would let
one user without rights keep out every newcomer.

The threads for TLS handshakes were not told of logins, so such a flood pushed out any handshake. They now hear of each login and each client's certificate (`server/src/data/clients.rs`). A handshake alone proves nothing, and does not count.
The case `strangers-push-out-a-familiar-handshake` failed without that, and holds. It costs one more list of addresses for each port with TLS.

The rest cannot be closed for a newcomer: until it speaks, it differs in nothing from one more address of the flood, and there are only so many places.
Let one more unfamiliar address call than there are places, and let none have spoken yet. The broker must drop one. It has seen the same whichever of them is honest, so for every rule there is an order of arrival in which it drops that one.
