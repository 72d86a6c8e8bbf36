"""Measures how a build treats keys in the form of a ULID. Usage: ambiguous-keys.py BINARY"""

import collections
import http.client
import json
import pathlib
import random
import subprocess
import sys
import tempfile
import time
import urllib.parse

ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
RETENTION_S, YEAR_S, KEY_COUNT = 40, 365 * 86400, 20
BODY = json.dumps({"model": "sim", "prompt": "a", "max_tokens": 1})
generator = random.Random(1)


def encode_key(value):
    return "".join(ALPHABET[value >> shift & 31] for shift in range(125, -1, -5))


def create_ulids(lead_s):
    return [encode_key(int((time.time() + lead_s) * 1000) << 80 | generator.getrandbits(80)) for _ in range(KEY_COUNT)]


def measure_keys(cluster):
    url = next(node["url"] for node in cluster["nodes"] if node["name"] == "gateway-1")
    tickets = {}

    def send_keys(label, keys):
        connection, counts = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc), collections.Counter()
        for key in keys:
            headers = {"Authorization": "Bearer " + cluster["api_keys"]["acme"], "Idempotency-Key": key}
            connection.request("POST", "/v1/completions", BODY, headers)
            response = connection.getresponse()
            body, ticket = json.load(response), response.getheader("Floorguard-Ticket")
            if response.status != 200:
                counts[body["error"]["code"]] += 1
            elif key in tickets:
                counts["replayed" if tickets[key] == ticket else "ran again"] += 1
            else:
                tickets[key] = ticket
                counts["ran"] += 1
        print(f"{label}: {dict(counts)}", flush=True)

    # Only keys that start with 01 or 02 are dated before 2060, so 2,000 of those stand for 1,024,000.
    send_keys("random keys", [encode_key(generator.randrange(1 << 120, 3 << 120)) for _ in range(2000)])
    current, ahead = create_ulids(0), create_ulids(YEAR_S + 3)
    send_keys("new ULIDs", current)
    send_keys("keys dated a year and 3 s ahead", ahead)
    time.sleep(RETENTION_S / 2)
    send_keys("those again, within the retention", ahead)
    time.sleep(RETENTION_S * 2)
    send_keys("the ULIDs again, after the retention", current)


with tempfile.TemporaryDirectory() as directory:
    tenants, cluster_path = pathlib.Path(directory, "tenants.yaml"), pathlib.Path(directory, "dev", "cluster.json")
    tenants.write_text(
        f"settings: {{request_timeout: 10s, request_id_retention: {RETENTION_S}s}}\ntenants: [{{name: acme}}]\n"
    )
    command = [sys.argv[1], "dev", "--dir", cluster_path.parent, "--tenants", tenants, "--guards", "1", "--workers", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            next(line for line in process.stdout if "curl" in line)
            measure_keys(json.loads(cluster_path.read_text()))
        finally:
            process.terminate()
