"""The requests with which a producer states a delivery: delivery files, or options of a scan."""


def count_rows(blocks):
    return sum(block.row_count for block in blocks)


def list_changes(previous_blocks, blocks):
    """Return the added blocks, and the removed ones."""
    added = [block for block in blocks if block not in previous_blocks]
    return added, [block for block in previous_blocks if block not in blocks]


def list_scan_statements(previous_blocks, blocks):
    """Return each set of commit options that must suffice once `blocks` are delivered."""
    hashes = {"files": {block.path: block.id for block in blocks}}
    statements = [
        {"expect_rows": count_rows(blocks)},
        {"files": dict.fromkeys(sorted(hashes["files"]))},
        hashes,
    ]
    if removed := [block.path for block in list_changes(previous_blocks, blocks)[1]]:
        return [hashes, *(statement | {"remove": removed} for statement in statements)]
    return [*statements, {}, {}, {}]


def create_file_statement(header, previous_blocks, blocks, generator):
    """Return a request with one delivery, as ids, globs or a full list, in one or two parts.

    `header` has the `parent` snapshot, which a delivery of ids omits if it has a `previous`.
    """
    added, removed = list_changes(previous_blocks, blocks)
    form, part_count = generator.choice(["ids", "ids", "globs", "full"]), generator.randint(1, 2)
    fields = {**header, "part_count": part_count}
    if generator.random() < 0.5:
        fields["row_count"] = count_rows(blocks)
    if form == "full":
        fields["is_full_list"], added = True, blocks
    elif form == "globs":
        fields["remove_globs"] = [block.path for block in removed]
    elif header.get("previous"):
        del fields["parent"]
    additions = [[block.id, block.path] for block in added]
    removals = [block.id for block in removed if form == "ids"]
    parts = [
        {"additions": additions[index::part_count], "removals": removals[index::part_count]}
        for index in range(part_count)
    ]
    return {"deliveries": [fields | part | {"part_index": n} for n, part in enumerate(parts)]}


def get_commit_name(request):
    """Return the name under which every repetition of `request` has one snapshot, if any."""
    if deliveries := request.get("deliveries"):
        return deliveries[0]["name"]
    return request.get("name") or request.get("idempotency_key")
