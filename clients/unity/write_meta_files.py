"""Writes a .meta file for each asset of a package, because Unity ignores one that has none.

Usage: write_meta_files.py PACKAGE_DIRECTORY
"""

import sys
import uuid
from pathlib import Path

# For each directory of Plugins: Unity's names of the build target, the system and the processor.
NATIVE_TARGETS = {
    "linux-x64": ("Linux64", "Linux", "x86_64"),
    "osx": ("OSXUniversal", "OSX", "AnyCPU"),
    "win-x64": ("Win64", "Windows", "x86_64"),
}

IMPORTERS = {
    ".asmdef": "AssemblyDefinitionImporter",
    ".cs": "MonoImporter",
    ".json": "PackageManifestImporter",
    ".md": "TextScriptImporter",
    ".xml": "TextScriptImporter",
}


def format_platform(group, name, is_enabled, **settings):
    lines = "".join(f"\n        {key}: {value}" for key, value in settings.items())
    return (
        f"  - first:\n      {group}: {name}\n"
        f"    second:\n      enabled: {int(is_enabled)}\n      settings:{lines or ' {}'}\n"
    )


def format_plugin_importer(path):
    if path.parent.name in NATIVE_TARGETS:
        target, system, processor = NATIVE_TARGETS[path.parent.name]
        editor_settings = {"CPU": processor, "DefaultValueInitialized": "true", "OS": system}
        platforms = (
            format_platform("Any", "", False)
            + format_platform("Editor", "Editor", True, **editor_settings)
            + format_platform("Standalone", target, True, CPU=processor)
        )
    else:
        platforms = format_platform("Any", "", True)
    return (
        "PluginImporter:\n  externalObjects: {}\n  serializedVersion: 2\n  isPreloaded: 0\n"
        f"  isExplicitlyReferenced: 0\n  validateReferences: 1\n  platformData:\n{platforms}"
    )


def format_importer(path):
    if path.is_dir():
        return "folderAsset: yes\nDefaultImporter:\n  externalObjects: {}\n"
    if path.suffix in (".dll", ".dylib", ".so"):
        return format_plugin_importer(path)
    return f"{IMPORTERS[path.suffix]}:\n  externalObjects: {{}}\n"


def main(package_directory):
    for path in sorted(package_directory.rglob("*")):
        name = path.relative_to(package_directory).as_posix()
        # Unity hides a directory whose name ends with ~. It imports only its contents, as a sample.
        if name.endswith("~"):
            continue
        # Scenes refer to a script by its GUID, so that must be the same in every release.
        guid = uuid.uuid5(uuid.NAMESPACE_URL, f"com.leasehold.client/{name}").hex
        contents = f"fileFormatVersion: 2\nguid: {guid}\n{format_importer(path)}"
        path.with_name(f"{path.name}.meta").write_text(contents)


main(Path(sys.argv[1]))
