import unittest

from verdict import Run, losses


def judge(figure: str, old: list[float | None], new: list[float | None]) -> list[str]:
    """None stands for a run that failed."""
    sides = {"old": old, "new": new}
    runs = [Run(name, "row", {} if it is None else {figure: it}) for name, side in sides.items() for it in side]
    return losses(runs, "old", "new")


class Verdicts(unittest.TestCase):
    def test_a_rate_may_fall_by_less_than_a_fifth(self) -> None:
        self.assertEqual(judge("write_mb_s", [100], [81]), [])
        self.assertEqual(judge("write_mb_s", [100], [300]), [])
        self.assertEqual(judge("write_mb_s", [100], [80]), ["row: write_mb_s went from 100 to 80"])

    def test_a_wait_may_grow_by_less_than_a_fifth(self) -> None:
        self.assertEqual(judge("p99_ms", [100], [119]), [])
        self.assertEqual(judge("p99_ms", [100], [30]), [])
        self.assertEqual(judge("p99_ms", [100], [120]), ["row: p99_ms went from 100 to 120"])

    def test_one_odd_run_of_the_new_build_decides_nothing(self) -> None:
        self.assertEqual(judge("p99_ms", [10, 10, 10], [10, 900, 10]), [])
        self.assertEqual(judge("p99_ms", [10, 10, 10], [20, 1, 20]), ["row: p99_ms went from 10 to 20"])

    def test_what_the_old_build_also_did_is_no_loss(self) -> None:
        self.assertEqual(judge("p99_ms", [10, 30, 10], [30, 30, 30]), [])
        self.assertEqual(judge("read_mb_s", [100, 50, 100], [50, 50, 50]), [])

    def test_a_longest_wait_is_not_judged(self) -> None:
        self.assertEqual(judge("max_ms", [10], [100]), [])

    def test_a_row_that_cannot_be_compared_does_not_pass(self) -> None:
        self.assertEqual(judge("p99_ms", [10, 10], [10, None]), ["row: a run of new is missing, or failed"])
        self.assertEqual(judge("p99_ms", [10], []), ["row: a run of new is missing, or failed"])
        self.assertEqual(judge("p99_ms", [None], [10]), ["row: no run of old finished"])
        self.assertEqual(judge("p99_ms", [None, 10], [10, 10]), [])
