"""Promise 1 in a compacted topic: a record may go only once a later one has its key."""


def compaction_keeps_each_keys_last_record(history):
    writes = [write for note in history.notes["keyed writes"] for write in note["writes"]]
    reads = [read for note in history.notes["keyed reads"] for read in note["reads"]]
    # librdkafka may acknowledge without an offset. The writer's order still says which record is a key's last.
    written = {(partition, key, name): offset for partition, offset, key, name in writes}
    last, kept = ({key: name for _, _, key, name in records} for records in (writes, reads))
    for key, name in history.counted(compaction_keeps_each_keys_last_record, last.items()):
        if kept.get(key) != name:
            yield f"key {key} ends with {kept.get(key)}, and not with {name}"
    for partition, offset, key, name in reads:
        if (acknowledged := written.get((partition, key, name), "no offset")) not in (offset, None):
            yield f"{name} was read at {partition}@{offset}, and acknowledged at {acknowledged}"


def compaction_keeps_the_order(history):
    last = {}
    for partition, offset, _, name in history.counted(compaction_keeps_the_order, (r for n in history.notes["keyed reads"] for r in n["reads"])):
        if offset <= last.get(partition, -1):
            yield f"{name} was read at {partition}@{offset}, after offset {last[partition]}"
        last[partition] = offset
