"""Jobs on the keys of docs/data-modelling.md: erasing or holding one person, and the migration of a tenant.

It needs the command `tidemark`, and the module `tuples` of the Python client.
"""

import argparse
import json
import re
import subprocess
from collections.abc import Iterator
from typing import NamedTuple

from tidemark import tuples

Identifier = int | str
Key = tuple[tuples.Element, ...]

EXIT_PRECONDITION_FAILED = 5


class Row(NamedTuple):
    key: Key
    value: bytes
    timestamp: int


def export_rows(prefix: Key, *flags: str, containing: Key = ()) -> Iterator[Row]:
    """Yields the rows under prefix whose keys have the encoding of containing. It exits if the export fails."""
    start, pattern = tuples.pack(prefix), tuples.pack(containing)
    command = ["tidemark", "export", *flags, "--hex", "--start", start.hex(), "--end", start.hex() + "ff"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as export:
        for line in map(json.loads, export.stdout or ()):
            key, value = (bytes.fromhex(line.get(name + "_hex", "")) or line.get(name, "").encode() for name in ("key", "value"))
            if key and pattern in key:
                yield Row(tuples.unpack(key), value, int(line["timestamp"]))
    if export.returncode:
        raise SystemExit(export.returncode)


def format_line(key: Key, **fields: str) -> str:
    return json.dumps({"key_hex": tuples.pack(key).hex(), **fields})


def write_batch(*lines: str) -> bool:
    """Returns False if a precondition fails, and exits after any other failure."""
    command = subprocess.run(["tidemark", "batch", "-"], input="\n".join(lines).encode(), stdout=subprocess.DEVNULL, check=False)
    if command.returncode not in (0, EXIT_PRECONDITION_FAILED):
        raise SystemExit(command.returncode)
    return command.returncode == 0


def list_member_keys(tenant: Identifier, user: Identifier) -> list[Key]:
    entries = export_rows(("author", tenant, user))
    return [(tenant, channel, "state", "member", user) for entry in entries for channel in entry.key[3:]]


def split_key(key: Key) -> tuple[Key, Key]:
    """Returns the prefix of a channel's messages, which lacks "data" in a migrated tenant, and the other elements."""
    length = 3 if key[2:3] == ("data",) else 2
    return key[:length], key[length:]


def leave_channels(tenant: Identifier, user: Identifier) -> None:
    """Deletes the person's member rows, which makes their posts and edits fail."""
    for key in list_member_keys(tenant, user):
        write_batch(format_line(key, op="delete"))


def list_deletes(tenant: Identifier, user: Identifier) -> None:
    """Prints a batch that deletes every key which the person has had, the author entries last."""
    keys: set[Key] = set()
    author_keys: set[Key] = set()
    for row in export_rows((tenant,), "--versions", containing=(user,)):
        prefix, suffix = split_key(row.key)
        match suffix:
            case ("message", _, owner) | ("index", _, _, owner) | ("nonce", owner, _) | ("state", "member", owner) if owner == user:
                keys.add(row.key)
            case ("author", owner, sequence) if owner == user and prefix[2:]:
                author_keys.add(row.key)
                keys.add((*prefix, "message", sequence, user))
                keys.update((*prefix, "index", term_hash, sequence, user) for term_hash in row.value.decode().split())
            case ("author", owner, _) if owner == user:  # In a migrated tenant, the value lists the keys in hexadecimal.
                author_keys.add(row.key)
                keys.update(tuples.unpack(bytes.fromhex(text)) for text in row.value.decode().split())
    for key in sorted(keys - author_keys, key=tuples.pack) + sorted(author_keys, key=tuples.pack):
        print(format_line(key, op="delete"))
    print(json.dumps({"op": "delete_range", "tuple": ["author", tenant, user]}))


def read_other_case(person_key: Key, case: str) -> str:
    """Returns the case in the person's row, or "" if it is case or there is none."""
    return "".join(row.value.decode() for row in export_rows(person_key) if row.key == person_key and row.value != case.encode())


def mark_person(tenant: Identifier, user: Identifier, case: str) -> None:
    """Stores case in the person's row and member rows. A join or post that has read an earlier value then fails."""
    person_key = ("author", tenant, user)
    # Replacing an open case would end its copies.
    if case and (open_case := read_other_case(person_key, case)):
        raise SystemExit(f"the person has the open case {open_case!r}; close it before marking {case!r}, or share its copies")
    write_batch(format_line(person_key, op="put", value=case))
    for key in list_member_keys(tenant, user):
        while members := list(export_rows(key)):  # The precondition keeps a member who has left from returning.
            precondition = format_line(key, op="require", if_timestamp=str(members[0].timestamp))
            if write_batch(precondition, format_line(key, op="put", value=case)):
                break


def list_copies(tenant: Identifier, user: Identifier, case: str) -> None:
    """Prints a copy of each version of the person's messages, for `tidemark import`."""
    for row in export_rows((tenant,), "--versions", containing=(user,)):
        match split_key(row.key):
            case ((_, channel, *_), ("message", sequence, owner)) if owner == user:
                print(format_line(("held", tenant, case, user, channel, row.timestamp, sequence), value_hex=row.value.hex()))


def list_state_spans(tenant: Identifier) -> None:
    """Prints the tuple of the state of each channel that has settings, for `tidemark retention set`."""
    for channel in dict.fromkeys(row.key[2] for row in export_rows(("settings", tenant))):
        print(",".join(json.dumps(element, ensure_ascii=False) for element in (tenant, channel, "state")))


def list_state_rows(tenant: Identifier) -> None:
    """Prints the tenant's settings under their new keys, with the rows that a creation and a join write, for `tidemark import`."""
    previous_channel: tuples.Element = None
    for row in export_rows(("settings", tenant)):
        _, _, channel, *suffix = row.key
        print(format_line((tenant, channel, "state", *suffix), value_hex=row.value.hex()))
        if channel != previous_channel:
            print(format_line((tenant, channel, "state", "created"), value=""))
        previous_channel = channel
        match suffix:
            case ["member", user]:
                print(format_line(("author", tenant, user, channel), value=""))


def parse_identifiers(text: str) -> list[Identifier]:
    """Parses TENANT or TENANT,USER as `--tuple` does: a string that looks like an integer needs double quotes."""
    return [json.loads(element) if re.fullmatch(r'-?\d+|".*"', element) else element for element in text.split(",", 1)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    jobs = parser.add_subparsers(required=True)
    for job, owner, has_case in (
        (leave_channels, "TENANT,USER", False),
        (list_deletes, "TENANT,USER", False),
        (mark_person, "TENANT,USER", True),
        (list_copies, "TENANT,USER", True),
        (list_state_spans, "TENANT", False),
        (list_state_rows, "TENANT", False),
    ):
        job_parser = jobs.add_parser(job.__name__.replace("_", "-"), help=job.__doc__)
        job_parser.set_defaults(job=job, owner=owner)
        job_parser.add_argument("identifiers", metavar=owner, type=parse_identifiers)
        if has_case:
            job_parser.add_argument("case")
    arguments = vars(parser.parse_args())
    job, owner, identifiers = (arguments.pop(name) for name in ("job", "owner", "identifiers"))
    if len(identifiers) != len(owner.split(",")):
        parser.error(f"the job's argument is {identifiers}, expected {owner}")
    job(*identifiers, **arguments)


if __name__ == "__main__":
    main()
