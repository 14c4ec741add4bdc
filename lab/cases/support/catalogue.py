"""Which cases there are, and their marks. They are read from the source, so a list needs no Kafka client."""

import ast
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[1]
NO_CASES = {"support", "programs", "shoal_rig"}


@dataclass(frozen=True)
class Case:
    """`rig.case` says what each mark means."""

    function: str
    file: str
    story: str
    ci: bool = False
    fails: str | None = None
    flaky: bool = False
    in_memory: bool = False
    needs: str | None = None

    @property
    def name(self) -> str:
        return self.function.replace("_", "-")

    def is_named_by(self, word: str) -> bool:
        """A word is a case's name, its file as `groups/offsets`, or its subject as `groups`."""
        return word.rstrip("/").removesuffix(".py") in (self.name, self.file, self.file.partition("/")[0])


def cases_in(path: Path) -> Iterator[Case]:
    tree, file = ast.parse(path.read_text(), path), str(path.relative_to(ROOT).with_suffix(""))
    for node in tree.body:
        if isinstance(node, ast.ImportFrom):
            folder = (node.module or "").partition(".")[0]
            assert folder in NO_CASES or not (ROOT / folder).is_dir(), f"{file} imports cases: share by support"
        if not isinstance(node, ast.FunctionDef):
            continue
        for mark in node.decorator_list:
            if ast.unparse(getattr(mark, "func", mark)) == "case":
                marks = {it.arg: ast.literal_eval(it.value) for it in getattr(mark, "keywords", [])}
                yield Case(node.name, file, ast.get_docstring(node) or "", **marks)


def every_case() -> list[Case]:
    files = [path for path in sorted(ROOT.glob("*/*.py")) if path.parent.name not in NO_CASES]
    cases: dict[str, Case] = {}
    for case in (case for path in files for case in cases_in(path)):
        assert case.name not in cases, f"there are two cases called {case.name}"
        cases[case.name] = case
    return [case for case in cases.values() if not case.needs or case.needs in os.environ]
