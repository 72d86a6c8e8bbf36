name: gateway-1 # different on each machine
credentials: /etc/floorguard/gateway
guards: [guard-1.internal:7000, guard-2.internal:7000, guard-3.internal:7000]
# Behind the shipped HAProxy or nginx file, replace the next three lines with listen: ":8080" and allow-plaintext: true.
listen: ":8443"
tls-cert: /etc/floorguard/tenant-api/cert.pem
tls-key: /etc/floorguard/tenant-api/key.pem
ops-listen: ":9101"
drain-delay: 10s
drain-timeout: 10m
