"""Adds the native library to the wheel.

LEASEHOLD_LIBRARY is the path of a built library, and LEASEHOLD_WHEEL_PLATFORM its platform tag.
Without them, Cargo builds one for this machine from the surrounding checkout.
"""

import json
import os
import shutil
import subprocess
import sysconfig
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


def build_library(checkout: Path) -> str:
    if shutil.which("cargo") is None:
        raise RuntimeError(
            "building leasehold from source needs Rust 1.95 and a C compiler: install them, "
            "or install a wheel of scripts/build-release"
        )
    # These would replace the compiler workaround of .cargo/config.toml.
    ignored_names = ("RUSTFLAGS", "CARGO_ENCODED_RUSTFLAGS")
    environment = {name: value for name, value in os.environ.items() if name not in ignored_names}
    command = ["cargo", "build", "--locked", "--release", "--package=leasehold-ffi"]
    command.append("--message-format=json-render-diagnostics")
    output = subprocess.check_output(command, cwd=checkout, env=environment)
    return next(
        message["filenames"][0]
        for message in map(json.loads, output.splitlines())
        if message["reason"] == "compiler-artifact" and message["target"]["name"] == "leasehold_ffi"
    )


class NativeLibraryHook(BuildHookInterface):
    def initialize(self, version, build_data):
        library = os.environ.get("LEASEHOLD_LIBRARY") or build_library(Path(self.root).parents[1])
        host_platform = sysconfig.get_platform().replace("-", "_").replace(".", "_")
        platform = os.environ.get("LEASEHOLD_WHEEL_PLATFORM", host_platform)
        build_data["force_include"][library] = f"leasehold/{Path(library).name}"
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-{platform}"
