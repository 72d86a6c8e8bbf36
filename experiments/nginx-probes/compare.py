"""Counts the requests that nginx loses to one paused gateway of two, with variants of the shipped configuration.

Run it from the repository's root. It uses the loopback ports from 18000.
"""

import http.server
import pathlib
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

RATE, DETECTION_SECONDS, MEASURED_SECONDS = 20, 3, 30
# Status 404 passes a probe to the next gateway, and is no failure. A timeout is one, and disables its gateway.
PROBE_LOCATION = """location = /probe {
    proxy_pass http://floorguard; proxy_read_timeout 1s; proxy_next_upstream error timeout http_404;
    proxy_pass_request_body off; proxy_set_header Content-Length ""; proxy_method GET;
}
"""
VARIANTS = {
    "shipped": {},
    "least_conn": {"upstream floorguard {": "upstream floorguard { least_conn;"},
    "mirror": {"location / {": PROBE_LOCATION + "location / { mirror /probe; mirror_request_body off;"},
    "prober": {"location / {": PROBE_LOCATION + "location / {"},
}


class Gateway(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.send_response(200)
        self.end_headers()

    def do_GET(self):
        self.send_error(404)

    def log_message(self, *_):
        pass


def send_request(url, timeout, body=None):
    try:
        return urllib.request.urlopen(url, body, timeout).status == 200
    except OSError:
        return False


def measure_variant(index, name):
    port = 18000 + 3 * index
    healthy = http.server.ThreadingHTTPServer(("127.0.0.1", port + 1), Gateway)
    threading.Thread(target=healthy.serve_forever, daemon=True).start()
    site = pathlib.Path("deploy/nginx/floorguard.conf").read_text()
    for old, new in {"listen 8000": f"listen 127.0.0.1:{port}", "gateway-1.internal:8080": f"127.0.0.1:{port + 1}",
                     "gateway-2.internal:8080": f"127.0.0.1:{port + 2}", **VARIANTS[name]}.items():
        site = site.replace(old, new)
    paths = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    with tempfile.TemporaryDirectory() as directory, socket.create_server(("127.0.0.1", port + 2), backlog=4096):
        pathlib.Path(directory, "nginx.conf").write_text(
            f"daemon off; master_process off; pid nginx.pid; events {{}} http {{ access_log off; {paths}\n{site}}}")
        nginx = subprocess.Popen(["nginx", "-e", "errors.log", "-p", directory, "-c", "nginx.conf"])
        time.sleep(1)
        results = []
        with ThreadPoolExecutor(64) as pool:
            for count in range(RATE * (DETECTION_SECONDS + MEASURED_SECONDS)):
                if name == "prober" and count % (RATE // 2) == 0:
                    pool.submit(send_request, f"http://127.0.0.1:{port}/probe", 5)
                results.append(pool.submit(send_request, f"http://127.0.0.1:{port}/", 1, b""))
                time.sleep(1 / RATE)
        nginx.terminate()
        nginx.wait()
    measured = results[RATE * DETECTION_SECONDS:]
    return f"{name}: {sum(not result.result() for result in measured)} of {len(measured)} lost"


with ThreadPoolExecutor(len(VARIANTS)) as variants:
    print(*variants.map(measure_variant, range(len(VARIANTS)), VARIANTS), sep="\n")
