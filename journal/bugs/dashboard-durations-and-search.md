# The dashboard gave changes a duration, and smaller faults

- **Found by** an independent tester (a model) of the dashboard.

| Symptom | Cause | Fix |
|---|---|---|
| Two workers that were down for 12 s were listed as "1 s" | The event was the change, not the state | A change has no duration, and the workers' return is listed too. A state would need a count of workers that should be live, which nothing declares |
| A learner that was dead for 40 s was listed as 12 s and 1 s | The log has a fallback only after a request | The shard's leader lists a learner without a connection, as `status` does |
| A search kept the charts of the tenant selected before | | A search clears the selection |
| A decomposed "Müller" found nothing | Names were compared by bytes | Both sides are normalized to NFC |
| A badge pushed a column under the sticky ones at 1280 px; badges had a contrast of 3.1 to 3.4 | | Less padding, and darker text |
| "0 in-floor requests were not admitted", "guard guard-1 is down", and no date on yesterday's events | | One row for each kind of miss; quoted names; a date |

- **Test.** `TestDashboardHistoryEqualsTheReport`, `TestDashboardInChromium`, `TestSearchFindsADecomposedName`.
