name: worker-1 # different on each machine
credentials: /etc/floorguard/worker
guards: [guard-1.internal:7000, guard-2.internal:7000, guard-3.internal:7000]
listen: ":7200"
advertise: worker-1.internal:7200
ops-listen: ":9102"
backend: http://127.0.0.1:8000
model: llama
slots: 16
capacity-rps: 20
data-dir: /var/lib/floorguard/worker
# On SIGTERM the worker drains itself, so a restart causes no shortfall.
drain-timeout: 5m
# zone: a
