"""Fails if a file in src/ includes or imports one that src/modules.txt does not allow it, or if two
types have one name."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

SOURCES = Path(__file__).resolve().parent.parent / "src"
PROGRAMS = ("cluster/worker", "cluster/coordinator", "cluster/client")


def read_graph() -> dict[str, set[str]]:
    """Each module, and all that it may include. A module is listed after those that it uses."""
    reach: dict[str, set[str]] = {}
    for module, uses in re.findall(r"^(\w\S*):(.*)", (SOURCES / "modules.txt").read_text(), re.M):
        reach[module] = {module}.union(*(reach[used] for used in uses.split()))
    return reach


def must_stay_apart(module: str, used: str) -> bool:
    if module == "local":
        return used.startswith("cluster/")
    return any(
        module.startswith(one) and used.startswith(other)
        for one in PROGRAMS
        for other in PROGRAMS
        if one != other
    )


def violations() -> Iterator[str]:
    reach = read_graph()
    for module, allowed in reach.items():
        for used in sorted(allowed):
            if must_stay_apart(module, used):
                yield f"src/modules.txt: {module} must not use {used}"

    def module_of(path: Path) -> str | None:
        return next((str(folder) for folder in path.parents if str(folder) in reach), None)

    for path in sorted(p for p in SOURCES.rglob("*") if p.suffix in (".h", ".cc", ".proto")):
        name = path.relative_to(SOURCES)
        owner = module_of(name)
        if owner is None:
            yield f"src/{name}: its folder is not in src/modules.txt"
            continue
        for included in re.findall(r'^(?:#include|import) "([^"]+)"', path.read_text(), re.M):
            if module_of(Path(included)) not in reach[owner]:
                yield f"src/{name}: {owner} may not include {included}"


def namesakes() -> Iterator[str]:
    """The linker would give one of them the other's destructor, without a word."""
    places: dict[str, Path] = {}
    for path in sorted(p for p in SOURCES.rglob("*") if p.suffix in (".h", ".cc")):
        text = re.sub(r"(?ms)^namespace \{.*?^\}  // namespace$", "", path.read_text())
        for name in re.findall(
            r"(?m)^(?:class|struct|enum class) (\w+)(?: final)?(?: : .*)? \{", text
        ):
            if places.setdefault(name, path) != path:
                yield f"{path}: {places[name]} also defines {name}"


if __name__ == "__main__":
    sys.exit("\n".join([*violations(), *namesakes()]) or None)
