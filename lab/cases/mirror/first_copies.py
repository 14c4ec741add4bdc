"""The source is lost amid the first copy of a topic that is older than the last cut."""

from support.commands import addresses, do
from support.first_copies import fill_billing, lose_site_amid_billing
from support.logins import as_user
from support.rig import FAULT, case
from support.sites import (
    await_cut,
    sites_with_logins,
    two_sites,
)
from support.standbys import mirror, take_over
from support.stock_clients import servers


@case
def rehearsed_topic_passes_for_whole(cluster):
    """In a drill one topic is promoted by force, and deleted. The site is lost while it is copied again. The control only deletes it."""
    source, standby = two_sites(cluster, "orders", "billing")
    fill_billing(servers(source)), mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    FAULT and take_over(standby, "--topics billing")
    assert await_cut(standby), "the mirror does not go on"
    do(source, "quota set --for-client * --consume 1000000"), do(standby, "topic delete billing --yes")
    return lose_site_amid_billing(source, standby)


@case
def newly_granted_topic_passes_for_whole(cluster):
    """The mirror gets its rights to an old topic, and the site is lost amid that first copy. The control widens --topics too."""
    source, standby = sites_with_logins(cluster, "orders", "billing")
    fill_billing(servers(source) | as_user("admin")), do(source, "quota set --for-user mirror --consume 1000000")
    running = mirror(addresses(source), standby, "" if FAULT else "--topics orders")
    assert await_cut(standby), "there is no first cut"
    do(source, "acl allow mirror read,describe-configs --topic billing")
    FAULT or (running.kill(), mirror(addresses(source), standby))
    return lose_site_amid_billing(source, standby)
