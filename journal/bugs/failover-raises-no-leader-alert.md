# A failover raised `FloorguardNoLeader`

- **Found by** a developer (a model), while checking the alert for [a partitioned majority](partitioned-majority-raises-no-alert.md).
- **Symptom.** Prometheus scraped every 15 s and evaluated every second. Six guards were killed in turn, and every request succeeded, but the rule's first condition held for 10 s in 2 of 3 runs.
- **Cause.** The old leader's series ended over 10 s before the new leader was scraped, so the maximum of `floorguard_is_leader` was 0.
- **Fix.** That condition ignores a group that had a leader's sample in the last 2 minutes. The alert fired in none of those runs, and still fires for a killed or partitioned majority.
- **Cost.** If replicas know a leader, but none reports that it leads, the alert comes 2 minutes later.
- **Test.** `TestAlertRules`.
