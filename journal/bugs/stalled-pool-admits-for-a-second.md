# A pool in which no request ends admitted best-effort requests for a second

- **Found by:** a run of the whole CI on another machine, where `TestOfficialSDKs/direct/go/refusal` failed five times of five.
- **Symptom:** With the only slot held, 200 asynchronous best-effort requests were admitted without a 429. The slot then stayed held, and the later subtests took 9 minutes to time out.
  It needs fast commits. With the guards' data on tmpfs, three runs admitted 200 (the test's end), 167 and 160 requests; on a disk the test passed.
- **Cause:** The product. A tenant's queue holds 100 ms of work at the rate that Little's law gives, and that rate came only from requests that had ended: 0.3 ms each, plus a commit.
  While nothing ended, only the head's age of one second stopped admissions. So the queue held requests that would wait far longer than the documented 100 ms.
- **Fix:** The time since the last completion, up to the wait of the queue's head, is a lower bound on the time for which a slot is held (`checkQueueRoom`). The limit falls as a stall goes on.
  In a pool where requests end, that time is below the mean, and nothing changes.
  The test's workload and limits are unchanged. Its fixture now releases the slot after a failure.
- **Cost:** Two subtractions for each queued best-effort request.
- **Test:** `TestBestEffortQueueShrinksWhileNoJobEnds`, in virtual time: admissions went on for 1.02 s without the fix.
