credentials: /etc/floorguard/learner
data-dir: /var/lib/floorguard/learner
listen: ":7300"
ops-listen: ":9103"
