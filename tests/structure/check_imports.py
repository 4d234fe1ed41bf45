"""Fails if the source files of a Rust crate import each other in a cycle.

Usage: check_imports.py CRATE_DIRECTORY...

A file imports the file that defines a name, so declaring a module or re-exporting a name is no import.
Rust splits a large module into children, and a large type into `impl` blocks. So a file may also use
the names that its ancestors define, and a type that it extends.
"""

import graphlib
import itertools
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ModulePath = tuple[str, ...]

COMMENT_OR_STRING = re.compile(r'//[^\n]*|\'"\'|"(?:\\.|[^"\\])*"', re.DOTALL)
TEST_MODULE = re.compile(
    r"^#\[cfg\(test\)\]\n(pub\S* )?mod \w+ \{.*", re.DOTALL | re.MULTILINE
)
USE = re.compile(r"^\s*(pub\S* )?use ([^;]+);", re.MULTILINE)
QUALIFIED_NAME = re.compile(r"\b[a-z_]\w*(?:::\w+)+")
INNERMOST_GROUP = re.compile(r"([\w:]*)\{([^{}]*)\}")


def expand_use(tree: str) -> list[ModulePath]:
    """Returns the paths in `tree`, such as a::b and a::c for `a::{b, c}`."""
    tree = re.sub(r"\s+as\s+\w+|\s", "", tree)
    while "{" in tree:
        tree = INNERMOST_GROUP.sub(
            lambda group: ",".join(
                group[1] + item for item in group[2].split(",") if item
            ),
            tree,
        )
    return [tuple(path.removesuffix("::self").split("::")) for path in tree.split(",")]


class Crate:
    def __init__(self, directory: Path) -> None:
        self.files: dict[ModulePath, Path] = {}
        self.texts: dict[ModulePath, str] = {}
        for file in sorted((directory / "src").rglob("*.rs")):
            if file.stem == "tests" or file.stem.endswith("_test"):
                continue
            parts = file.relative_to(directory / "src").with_suffix("").parts
            module = parts[:-1] if parts[-1] in ("mod", "lib") else parts
            self.files[module] = file
            self.texts[module] = TEST_MODULE.sub(
                "", COMMENT_OR_STRING.sub("", file.read_text())
            )
        self.uses = {
            module: [path for use in USE.finditer(text) for path in expand_use(use[2])]
            for module, text in self.texts.items()
        }

    def find_definition(
        self, module: ModulePath, path: ModulePath
    ) -> ModulePath | None:
        """Returns the module that defines `path` as seen from `module`, if this crate does."""
        current = module
        for index, name in enumerate(path):
            if name == "crate":
                current = ()
            elif name == "super":
                current = current[:-1]
            elif (*current, name) in self.files:
                current = (*current, name)
            elif name != "self":
                for use in self.uses[current]:
                    if use[-1] == name != use[0]:
                        return self.find_definition(current, (*use, *path[index + 1 :]))
                return current if index > 0 else None
        return None

    def iterate_imports(self, module: ModulePath) -> Iterator[tuple[ModulePath, str]]:
        text = self.texts[module]
        body = USE.sub("", text)
        paths = [tuple(name.split("::")) for name in QUALIFIED_NAME.findall(body)]
        for use in USE.finditer(text):
            is_public = use[1] is not None
            for path in expand_use(use[2]):
                if not is_public or re.search(rf"\b{re.escape(path[-1])}\b", body):
                    paths.append(path)
        for path in paths:
            definition = self.find_definition(module, path)
            if definition is None or definition == module[: len(definition)]:
                continue
            if not re.search(rf"^impl {re.escape(path[-1])} ", body, re.MULTILINE):
                yield definition, path[-1]


def check_crate(directory: Path) -> bool:
    crate = Crate(directory)
    graph = {module: dict(crate.iterate_imports(module)) for module in crate.files}
    try:
        graphlib.TopologicalSorter(graph).prepare()
    except graphlib.CycleError as error:
        cycle = error.args[1]
        for imported, importer in itertools.pairwise(cycle):
            print(
                f"{crate.files[importer]} imports {graph[importer][imported]} from {crate.files[imported]}"
            )
        return False
    return True


if __name__ == "__main__":
    sys.exit(not all(check_crate(Path(argument)) for argument in sys.argv[1:]))
