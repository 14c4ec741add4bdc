"""What is left of abandoned-commit."""


from given_up_groups import call, commit, late
from rig import case, frame
from shoal_rig.codec import about, string


@case
def late_reset_after_the_application_resumed(cluster):
    """A tool sets 100, gives up, and sets 70 over a new connection. The application, which is no member, then commits 75."""
    def meanwhile(broker):
        assert call(broker, 8, 2, commit(70)).partition("h") == 0 and call(broker, 8, 2, commit(75), "app").partition("h") == 0
        return 75
    return late(cluster, frame(8, 2, commit(100)), meanwhile, 0.1)


@case
def late_reset_after_a_deletion(cluster):
    """A tool sets 100, gives up, deletes the offset, and sets 70, over new connections."""
    def meanwhile(broker):
        call(broker, 47, 0, string("g") + about("t", b""))
        assert call(broker, 8, 2, commit(70)).partition("h") == 0
        return 70
    return late(cluster, frame(8, 2, commit(100)), meanwhile, 0.1)
