"""The checks that a writer's renames can all be made, and stay within its own directory."""

import os
from collections.abc import Collection, Iterable
from pathlib import Path, PurePosixPath

from fewround.blocks.path_encoding import join_path
from fewround.producer.listing import find_files


def find_directory_link(root: Path, path: str) -> str | None:
    """Return the first directory of the relative `path` that is a symbolic link."""
    directories = map(str, reversed(PurePosixPath(path).parents[:-1]))
    is_link = os.path.islink  # unlike `Path.is_symlink`, it takes a name that is too long
    return next((item for item in directories if is_link(join_path(root, item))), None)


def list_removed_links(
    root: Path, removed_paths: Collection[str], new_paths: Iterable[str]
) -> tuple[str, ...]:
    """Return the links to directories that leave with `removed_paths`.

    Raise `ValueError` if a change would instead have to be made in the target of a link.
    """
    links = {link for path in removed_paths if (link := find_directory_link(root, path))}
    changed = {link for link in links if set(find_files(root, [link])).difference(removed_paths)}
    changed |= {link for path in new_paths if (link := find_directory_link(root, path))} - links
    if changed:
        raise ValueError(
            f"{min(changed)} in {root} is a symbolic link to a directory, which a writer never "
            "changes. Remove all of its files with `remove_files`, or replace the link with a "
            "directory of links to the files."
        )
    return tuple(sorted(links))


def check_renames(
    root: Path, sources: Iterable[Path], targets: Collection[Path], removed_links: Collection[Path]
) -> None:
    """Raise `OSError` unless each of `sources` can leave, and each of `targets` can be created."""
    name_limit, path_limit = os.pathconf(root, "PC_NAME_MAX"), os.pathconf(root, "PC_PATH_MAX")
    for target in targets:
        name_lengths = (len(os.fsencode(name)) for name in target.parts)
        if max(name_lengths) > name_limit or len(os.fsencode(target)) >= path_limit:
            raise OSError(
                f"Cannot write {target}: its file system allows {name_limit} bytes in a name, and "
                f"{path_limit - 1} in a path. Shorten the partition value or the file's name."
            )
    directories = {path.parent for path in (*sources, *targets)}
    ancestors = {parent for path in directories for parent in (path, *path.parents)}
    if conflicts := ancestors.intersection(targets):
        raise NotADirectoryError(f"{min(conflicts)} would be both a file and a directory.")
    for directory in directories:
        start = next((x.parent for x in removed_links if directory.is_relative_to(x)), directory)
        existing = next(filter(os.path.lexists, (start, *start.parents)))
        if not existing.is_dir():
            raise NotADirectoryError(f"Cannot write in {directory}: {existing} is not a directory.")
        if not os.access(existing, os.W_OK | os.X_OK):
            raise PermissionError(f"Cannot change {existing}. Give the producer write permission.")
        if existing.stat().st_dev != root.stat().st_dev:
            raise OSError(
                f"{existing} is on another file system than {root}, so no rename can reach it. "
                "Write its files in place, and state them with `fewround delivery create`."
            )
