# An outage of over 5 minutes raised no floor alert

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After 320 s without guards, `report` and the counter had 1,500 missed requests, and no floor alert fired.
- **Cause.** The restarted guards' first sample had all misses, and `increase()` had no earlier one within its 5 minutes.
- **Fix.** Guards export `floorguard_floor_missed_age_seconds` and `floorguard_floor_unknown_age_seconds`, and the alerts also fire on an age under 5 minutes.
  An age needs no agreement of clocks and no stable `instance` label.
- **Test.** `TestMissAgesCountFromTheLastIncrease`, `TestAlertRules`.
- **Cost.** Two more series for each contract. A guard reads its replicas' counts every 10 s, as a scrape does. The age is from when a guard counted a miss, so one that catches up after a long pause can repeat an alert for real misses.
