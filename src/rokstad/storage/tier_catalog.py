"""The tier sets of a store, in a directory per link."""

import functools
import shutil
import threading
from collections.abc import Collection, Iterable
from pathlib import Path

import structlog

from rokstad.storage.catalog import Catalog
from rokstad.storage.errors import DamagedDataError, UnsupportedFormatError, translate_os_errors
from rokstad.storage.files import TIERS_DIRECTORY
from rokstad.storage.tier_set import LAYOUT_SUFFIX, TierSet, TierSetReader, list_tier_paths

# The layout of 120 days of 300 sensors takes 200 kB.
_CACHED_READER_COUNT = 128

_logger = structlog.get_logger()


class TierCatalog:
    """A tier set is current while the link's `Catalog` has all of its sources.

    Segments are immutable, and their names are not reused for other content. So the removal of a
    segment, for any reason, withdraws what was derived from it in the same instant.
    """

    def __init__(self, store_directory: Path) -> None:
        self._directory = store_directory / TIERS_DIRECTORY
        self._lock = threading.Lock()
        # By directory name, once it has been listed. A value is replaced, never mutated.
        self._tier_sets: dict[str, tuple[TierSet, ...]] = {}
        self._open_reader = functools.lru_cache(_CACHED_READER_COUNT)(
            lambda link_name, name: TierSetReader(self._directory / link_name, name)
        )

    def list_tier_sets(self, catalog: Catalog) -> tuple[TierSet, ...]:
        """Return all the tier sets of a link, oldest first."""
        link_name = catalog.directory.name
        if (tier_sets := self._tier_sets.get(link_name)) is None:
            with self._lock, translate_os_errors():
                if (tier_sets := self._tier_sets.get(link_name)) is None:
                    tier_sets = self._publish_tier_sets(link_name, self._load_tier_sets(link_name))
        return tier_sets

    def find_current_sets(self, catalog: Catalog, start: int, end: int) -> list[TierSet]:
        """Return the current tier sets that have seconds of `[start, end)`, oldest first."""
        names = catalog.segments.keys()
        return [
            each
            for each in self.list_tier_sets(catalog)
            if each.start < end and start < each.source_end and each.sources <= names
        ]

    def get_directory(self, catalog: Catalog) -> Path:
        """Return the directory of a link's tier sets."""
        return self._directory / catalog.directory.name

    def open_reader(self, catalog: Catalog, tier_set: TierSet) -> TierSetReader:
        """Return the reader of `tier_set`, or raise `DamagedDataError`."""
        return self._open_reader(catalog.directory.name, tier_set.name)

    def install_tier_set(self, catalog: Catalog, tier_set: TierSet, source_directory: Path) -> None:
        """Move the files of `tier_set` here, and remove the tier sets within its period."""
        replaced = [
            each
            for each in self.list_tier_sets(catalog)
            if tier_set.start <= each.start and each.end <= tier_set.end
        ]
        link_name = catalog.directory.name
        (self._directory / link_name).mkdir(parents=True, exist_ok=True)
        for path in list_tier_paths(source_directory, tier_set.name):
            path.rename(self._directory / link_name / path.name)
        with self._lock:
            self._publish_tier_sets(link_name, [*self._tier_sets[link_name], tier_set])
        self.remove_tier_sets(catalog, replaced)

    def remove_tier_sets(self, catalog: Catalog, removed: Collection[TierSet]) -> None:
        """Delete tier sets. A read that is using one then finds it damaged, and continues."""
        link_name = catalog.directory.name
        with self._lock:
            if not removed or link_name not in self._tier_sets:
                return
            kept = [each for each in self._tier_sets[link_name] if each not in removed]
            self._publish_tier_sets(link_name, kept)
        for tier_set in removed:
            self._delete_files(link_name, tier_set.name)

    def remove_other_links(self, catalogs: Iterable[Catalog]) -> None:
        """Delete the directories of all links but those of `catalogs`."""
        link_names = {catalog.directory.name for catalog in catalogs}
        for directory in self._directory.glob("*"):
            if directory.name not in link_names:
                with self._lock:
                    self._tier_sets.pop(directory.name, None)
                shutil.rmtree(directory, ignore_errors=True)

    def _load_tier_sets(self, link_name: str) -> list[TierSet]:
        directory, tier_sets = self._directory / link_name, []
        paths = set(directory.glob("*"))
        for name in {path.name.partition(".")[0] for path in paths}:
            try:
                if not paths.issuperset(list_tier_paths(directory, name)):
                    raise DamagedDataError(f"{directory / name}{LAYOUT_SUFFIX}: a file is missing")
                tier_sets.append(TierSetReader(directory, name).tier_set)
            except (DamagedDataError, UnsupportedFormatError) as error:
                _logger.warning("tier_set_discarded", error=str(error))
                self._delete_files(link_name, name)
        return tier_sets

    def _publish_tier_sets(self, link_name: str, tier_sets: list[TierSet]) -> tuple[TierSet, ...]:
        self._tier_sets[link_name] = tuple(sorted(tier_sets, key=lambda each: each.start))
        return self._tier_sets[link_name]

    def _delete_files(self, link_name: str, name: str) -> None:
        with translate_os_errors():
            for path in reversed(list_tier_paths(self._directory / link_name, name)):
                path.unlink(missing_ok=True)
