"""Runs the calls of clients/conformance, whose driver_test.go describes the protocol."""

import json
import ssl
import sys
from typing import Any

import feeddb


def connect(connection: dict[str, Any]) -> feeddb.Client:
    return feeddb.Client(
        connection["urls"],
        fallback_urls=connection["fallback_urls"],
        token=connection["token"],
        ssl_context=ssl.create_default_context(cafile=connection.get("ca_file")),
        request_timeout_s=connection["request_timeout_ms"] / 1000,
        retry_timeout_s=connection["retry_timeout_ms"] / 1000,
    )


def list_hidden_ops(result: feeddb.WriteResult) -> object:
    return [{"index": index, "entity": state} for index, state in result.hidden.items()]


def describe_error(error: Exception | None) -> str:
    if isinstance(error, feeddb.WriteError):
        cause = next(failure.cause for failure in error.failures if failure.cause)
        return " ".join([*(f"{failure.index}:{failure.outcome}" for failure in error.failures), describe_error(cause)])
    if isinstance(error, feeddb.AmbiguousReuseError):
        return "ambiguous"
    if isinstance(error, feeddb.DegradedError):
        return "degraded"
    return error.code if isinstance(error, feeddb.ApiError) else "transport"


class Driver:
    def __init__(self) -> None:
        self.clients: dict[str, feeddb.Client] = {}
        self.last_ops: list[feeddb.Op] = []

    def run_call(self, call: dict[str, Any]) -> object:
        if call["method"] == "connect":
            self.clients[call["client"]] = connect(call["connection"])
            return None
        client, visibility = self.clients[call["client"]], call.get("visibility")
        allow_degraded = call.get("allow_degraded", False)
        match call["method"]:
            case "put_schema":
                return client.put_schema(call["collection"], call["schema"])["version"]
            case "write":
                self.last_ops = call["ops"]
                return list_hidden_ops(client.write(self.last_ops, visibility=visibility))
            case "repeat":
                return list_hidden_ops(client.write(self.last_ops[index] for index in call["indexes"]))
            case "write_each":
                with client.create_writer(visibility=visibility) as writer:
                    futures = [writer.write(op) for op in call["ops"]]
                    return [index for index, future in enumerate(futures) if future.exception()]
            case "create_batch":
                return client.create_batch(call["ops"], visibility=visibility).to_json()
            case "write_batch":
                return list_hidden_ops(client.write_batch(feeddb.Batch.from_json(call["text"])))
            case "get_token":
                return client.after_token
            case "observe_token":
                client.observe_token(call["text"])
                return None
            case "get_fields":
                arguments = (call["collection"], call["id"])
                return client.get_entity(*arguments, deadline_ms=10_000, allow_degraded=allow_degraded).fields
            case "query":
                hits = client.query(**call["query"], allow_degraded=allow_degraded).hits
                return [{"id": hit.id, "fields": hit.fields} for hit in hits]
            case "scroll":
                pages = client.scroll_pages(**call["query"], allow_degraded=allow_degraded)
                return [[hit.id for hit in page.hits] for page in pages]
            case "export":
                return list(map(json.loads, client.export_lines(call["collection"], allow_degraded=allow_degraded)))
        raise ValueError(f"method {call['method']!r} is unknown")


if __name__ == "__main__":
    driver = Driver()
    for line in sys.stdin.buffer:
        try:
            reply = {"result": driver.run_call(json.loads(line))}
        except feeddb.FeedDBError as error:
            reply = {"error": describe_error(error), "message": str(error)}
        print(json.dumps(reply), flush=True)
