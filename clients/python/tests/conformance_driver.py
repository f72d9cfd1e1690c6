"""The driver for clients/conformance, which defines the requests and responses. With --asyncio, it uses tidemark.aio."""

import asyncio
import inspect
import json
import re
import sys
from collections.abc import AsyncIterator
from typing import Any

import tidemark
import tidemark.aio
from tidemark import Batch, Row, Span

Message = dict[str, Any]


async def resolve_result(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def iterate_results(results: Any) -> AsyncIterator[Any]:
    if isinstance(results, AsyncIterator):
        async for result in results:
            yield result
    else:
        for result in results:
            yield result


def add_operation(batch: Batch, operation: Message) -> None:
    key, value, number = operation["key"].encode(), operation["value"].encode(), int(operation["number"])
    {
        "put": lambda: batch.put(key, value),
        "put_stamped": lambda: batch.put_stamped(key, value),
        "add": lambda: batch.add(key, number),
        "delete": lambda: batch.delete(key),
        "delete_range": lambda: batch.delete_range(Span.from_prefix(key)),
        "require_absent": lambda: batch.require_absent(key),
        "require_timestamp": lambda: batch.require_timestamp(key, number),
        "set_cutoff": lambda: batch.set_cutoff(number),
        "set_purge_name": lambda: batch.set_purge_name(operation["value"]),
        "seal_spans": batch.seal_spans,
    }[operation["type"]]()


def convert_row(row: Row | None) -> Message | None:
    return row and {"key": row.key.decode("latin-1"), "value": row.value.decode("latin-1"), "timestamp": str(row.timestamp)}


def convert_error(error: tidemark.TidemarkError) -> Message:
    return {
        "error": re.sub(r"(?<=[a-z])(?=[A-Z])", "_", type(error).__name__.removesuffix("Error")).upper(),
        "message": str(error),
        "timestamp": str(error.timestamp or 0),
        "cutoff": str(error.cutoff or 0),
        "precondition_index": error.precondition_index,
    }


class Driver:
    db: Any = None
    feed: AsyncIterator[Any] | None = None

    async def call_method(self, request: Message) -> Message:
        db, key, timestamp = self.db, request["key"].encode(), int(request.get("timestamp", 0)) or None
        match request["method"]:
            case "connect":
                connect = tidemark.aio.connect if "--asyncio" in sys.argv else tidemark.Client
                options = {name: request[f"{name}_ms"] / 1000 for name in ("timeout", "cutoff_timeout")}
                self.db = await resolve_result(connect(request["endpoints"], **options))
            case "write":
                batch = Batch()
                for operation in request.get("operations", []):
                    add_operation(batch, operation)
                result = await resolve_result(db.write(batch))
                return {
                    "timestamp": str(result.commit_timestamp),
                    "cutoff": str(result.cutoff or 0),
                    "purge_id": result.purge_id,
                    "already_run": result.already_run,
                }
            case "get":
                return {"rows": [convert_row(await resolve_result(db.get(key, read_timestamp=timestamp)))]}
            case "multi_get":
                result = await resolve_result(db.multi_get([text.encode() for text in request["keys"]]))
                return {"rows": [convert_row(row) for row in result.rows]}
            case "scan":
                rows = db.scan(Span.from_prefix(key), read_timestamp=timestamp, limit=request.get("limit"), reverse=request["reverse"])
                return {"rows": [convert_row(row) async for row in iterate_results(rows)]}
            case "count_rows":
                return {"count": str(await resolve_result(db.count_rows(Span.from_prefix(key))))}
            case "get_counter":
                counter = await resolve_result(db.get_counter(key))
                return {"count": str(counter.total), "timestamp": str(counter.since or 0)}
            case "get_receipt":
                receipt = await resolve_result(db.get_named_purge(request["name"]))
                return {"timestamp": str(receipt.commit_timestamp), "cutoff": str(receipt.cutoff), "purge_id": receipt.id}
            case "create_hold":
                await resolve_result(db.create_hold(Span.from_prefix(key), name=request["name"]))
            case "release_hold":
                await resolve_result(db.release_hold(request["name"]))
            case "list_holds":
                return {"names": [hold.name for hold in await resolve_result(db.list_holds())]}
            case "read_feed":
                return await self.read_feed(Span.from_prefix(key), timestamp or 0)
            case method:
                raise ValueError(f"unknown method {method!r}")
        return {}

    async def read_feed(self, span: Span, timestamp: int) -> Message:
        self.feed = self.feed or iterate_results(self.db.watch(span))
        changes: list[tuple[str, Row]] = []
        async for event in self.feed:
            match event:
                case tidemark.PutEvent():
                    changes.append(("put", Row(event.key, event.value, event.timestamp)))
                case tidemark.DeleteEvent():
                    changes.append(("delete", Row(event.key, b"", event.timestamp)))
                case tidemark.DeleteRangeEvent():
                    changes.append(("delete_range", Row(event.span.start, event.purge_id.encode(), event.timestamp)))
                case _ if event.timestamp >= timestamp:
                    break
        return {"events": [{"type": kind, **(convert_row(row) or {})} for kind, row in changes]}


async def serve_requests() -> None:
    driver = Driver()
    for line in sys.stdin:
        try:
            response = await driver.call_method(json.loads(line))
        except tidemark.TidemarkError as error:
            response = convert_error(error)
        print(json.dumps(response), flush=True)


if __name__ == "__main__":
    asyncio.run(serve_requests())
