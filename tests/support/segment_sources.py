"""A source that offers segments to passes, as a worker does."""

from fewround.passes.contract import SegmentSelection, SegmentSource
from fewround.passes.row_cache import RowCache
from fewround.passes.segment_selection import RemainingRows
from fewround.protocol.messages import count_rows


class SegmentedSource(SegmentSource):
    """The rows of `ranges`, or all rows of the `TableSource`s `sources`.

    `segments` may also have other rows. `file_row_count` counts the rows that passes have read
    from `sources` instead.
    """

    borrowed_block_ids = new_block_ids = ()
    slots_id = b""  # of every segment

    def __init__(self, sources, segments, ranges=None, parent=None):
        self.sources, self.segments, self._root = sources, segments, parent or self
        self.ranges = (
            [rows for item in sources for rows in item.ranges] if ranges is None else ranges
        )
        self.row_count = count_rows(self.ranges)
        self.block_id, self.sketch_key = sources[0].block_id, sources[0].sketch_key
        self.open_results = sources[0].open_results
        self.cache = RowCache()
        self.file_row_count = 0

    def split_rows(self, can_use):
        remaining, selections = RemainingRows(self.ranges), []
        for segment in self.segments:
            is_selected = remaining.select_sources(segment.sources)
            selection = SegmentSelection(
                segment, is_selected, str(id(segment)), self._root.slots_id
            )
            if is_selected.any() and can_use(selection):
                selections.append(selection)
                remaining.remove_ranges(selection.ranges)
        if not selections:
            return [], self
        return selections, SegmentedSource(self.sources, [], remaining.list_ranges(), self._root)

    def select_ranges(self, ranges, next_range):
        return SegmentedSource(self.sources, self.segments, ranges, self._root)

    def iterate_batches(self, column_names, merges_blocks=True):
        by_id = {source.block_id: source for source in self.sources}
        for rows in self.ranges:
            for batch in by_id[rows[0]].select_ranges([rows], None).iterate_batches(column_names):
                self._root.file_row_count += batch.row_count * bool(column_names)
                yield batch

    def check_interrupt(self):
        pass

    start_read = check_interrupt
