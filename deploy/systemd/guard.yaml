credentials: /etc/floorguard/guard
data-dir: /var/lib/floorguard/guard
listen: ":7000"
admin-listen: ":7001"
ops-listen: ":9100"
peers: [guard-1.internal:7000, guard-2.internal:7000, guard-3.internal:7000]
learners: [learner-1.internal:7300]
