credentials: /etc/floorguard/guard
data-dir: /var/lib/floorguard/guard
# On another disk than data-dir, so that it reveals a rollback of that disk.
watermark-dir: /var/lib/floorguard-watermarks
listen: ":7000"
admin-listen: ":7001"
ops-listen: ":9100"
peers: [guard-1.internal:7000, guard-2.internal:7000, guard-3.internal:7000]
learners: [learner-1.internal:7300]
