"""Old topics that a standby takes for new ones, so that another copy's cut vouches for their first copy."""

import time

from support.commands import addresses, do
from support.first_copies import fill_billing, lose_site_amid_billing
from support.logins import as_user
from support.rig import FAULT, case
from support.sites import await_cut, sites_with_logins
from support.standbys import mirror
from support.stock_clients import servers


@case(ci=True)
def new_super_user_takes_old_topics_for_new(cluster):
    """The mirror's user becomes a super user, and the site is lost amid the first copy of an old topic. The control grants by an ACL."""
    source, standby = sites_with_logins(cluster, "orders", "billing")
    fill_billing(servers(source) | as_user("admin")), do(source, "quota set --for-user mirror --consume 1000000")
    mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    time.sleep(5)
    source.flags[1] = "--super-users User:admin;User:mirror" * FAULT
    source.stop(1), source.start(1)
    assert source.healthy()
    FAULT or do(source, "acl allow mirror read,describe-configs --topic billing")
    return lose_site_amid_billing(source, standby)
