#!/usr/bin/env python3
"""Has a released program write a data folder with used idempotency keys, and an outbox that has yet to be sent.

    write.py PROGRAM NAME.zip

The archive holds the folder, and in told.json what was sent and answered. Never rewrite one.
"""
import json, shutil, subprocess, sys, tempfile, threading, time, urllib.error, urllib.request
from pathlib import Path

OVERDRAW = "SELECT require(0, 'no')"


def pay(key):
    return f"INSERT INTO payments VALUES ('{key}')"


def each(*texts):
    return [{"type": "execute", "stmt": {"sql": sql}} for sql in texts]


def steps(*pairs):
    condition = lambda after: None if after is None else {"type": "ok", "step": after}
    return [{"type": "batch", "batch": {"steps": [{"stmt": {"sql": sql}, "condition": condition(after)} for after, sql in pairs]}}]


def script(*texts):
    return [{"type": "sequence", "sql": ";".join(texts)}]


# Each makes the pipelines of one stream.
REQUESTS = {
    "alone": lambda p: [each(p)],
    "chain": lambda p: [steps((None, "BEGIN"), (0, p), (1, p), (2, "COMMIT"))],
    "rejected": lambda p: [each("INSERT INTO payments " + OVERDRAW)],
    "twins": lambda p: [each(p, p, p)],
    "after a read": lambda p: [each("BEGIN", "SELECT 1", "COMMIT", p)],
    "after many reads": lambda p: [each(*["BEGIN", "SELECT 1", "COMMIT"] * 100, p)],
    "after a rejection": lambda p: [each("INSERT INTO payments " + OVERDRAW, p)],
    "after a rollback": lambda p: [each("BEGIN", p, "ROLLBACK", p)],
    "after a skip": lambda p: [steps((None, OVERDRAW), (0, p), (None, p))],
    "script": lambda p: [script(p, p)],
    "failed script": lambda p: [script(p, p, OVERDRAW, p)],
    "one transaction": lambda p: [each("BEGIN", p, "COMMIT")],
    "two requests": lambda p: [each("BEGIN IMMEDIATE", p), each("COMMIT")],
    "last statements": lambda p: [each("BEGIN IMMEDIATE", p), steps((None, p), (0, "COMMIT"))],
    "survivor": lambda p: [each("BEGIN IMMEDIATE", OVERDRAW, p), each("COMMIT")],
    "withdrawn late": lambda p: [each(p, p)],
    "withdrawn early": lambda p: [each(p)],
}


def call(path, body, **headers):
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    request = urllib.request.Request(url + path, json.dumps(body).encode(), {"Authorization": "Bearer " + token, **headers})
    try:
        return json.load(urllib.request.urlopen(request))
    except urllib.error.HTTPError as refusal:
        return json.load(refusal)
    except OSError:
        return None  # the node has been killed


def sql(text):
    return call("/v1/strands/bank/sql", {"sql": text})


def send(key, pipelines, **headers):
    baton, replies = None, []
    for requests in pipelines:
        reply = call("/strands/bank/v3/pipeline", {"baton": baton, "requests": requests}, Idempotency_Key=key, **headers)
        baton = reply["baton"]
        replies.append(reply["results"])
    return replies


def use(key):
    pipelines, withdraw = REQUESTS[key](pay(key)), lambda: call("/v1/strands/bank/withdraw", {"key": key})
    if key == "withdrawn early":
        withdraw()
    replies = send(key, pipelines)
    after = sql(f"SELECT count(*) FROM payments WHERE key = '{key}'")
    if key == "withdrawn late":
        withdraw()
    return {"key": key, "pipelines": pipelines, "replies": replies, "payments": after["rows"][0][0], "position": after["position"]}


def fill_outbox():
    """Gives each entry's id, and the key whose payments it adds to or stands for."""
    slow = "INSERT INTO payments SELECT count(*) FROM generate_series(1, 1e12)"  # the member's other writes wait behind it
    threading.Thread(target=sql, args=[slow]).start()
    time.sleep(0.3)
    ids = {}
    for key, pipelines in ("twins", REQUESTS["twins"](pay("twins"))), ("never ran", [each(pay("never ran"), pay("never ran"))]):
        for result in send(key, pipelines, Strandline_Timeout="300")[0]:
            if "id" in result.get("error", {}):
                ids["doubt " + key] = result["error"]["id"]
    for key in "queued", "alone":
        ids["queued " + key] = call("/v1/strands/bank/outbox", {"sql": pay(key), "key": key})["id"]
    return ids


with tempfile.TemporaryDirectory() as folder:
    data = Path(folder, "data")
    node = subprocess.Popen([sys.argv[1], "node", "--data", data, "--json", "--listen", "127.0.0.1:0"], stdout=subprocess.PIPE)
    try:
        node.stdout.readline()
        url, token = (data.joinpath(name).read_text().strip() for name in ("api.address", "api.token"))
        call("/v1/strands", {"name": "bank", "as": "ada", "device_name": "laptop"})
        sql("CREATE TABLE payments(key TEXT)")
        told = {"uses": [use(key) for key in REQUESTS], "outbox": fill_outbox()}
    finally:
        node.kill()
        node.wait()
    for file in data.glob("api.*"):
        file.unlink()
    Path(folder, "told.json").write_text(json.dumps(told))
    shutil.make_archive(sys.argv[2].removesuffix(".zip"), "zip", folder)
